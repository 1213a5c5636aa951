// How a Disk stores its boot list: as the cleaner's orders do, between two destages.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "storage/pool/unpacking.h"
#include "storage/pool/writer.h"

namespace millpond::disk {
namespace {

static_assert(meta::kMaxDiskBytes / kBlockBytes < map::kBootListBlocks.first);

// Destage and a detach wait meanwhile.
constexpr Duration kBootListPatience = 1s;

Task<map::LayerMap> with_boot_list(Env& env, map::LayerMap map, map::BootList list,
                                   packing::Key key, pool::Writer& writer) {
  std::vector<pool::Block> blocks = co_await compute(env, [list = std::move(list), key] {
    const Bytes bytes = map::encode_boot_list(list);
    std::vector<pool::Block> packed;
    for (uint64_t i = 0; i < bytes.size() / kBlockBytes; ++i) {
      const Bytes data = bytes.slice(i * kBlockBytes, kBlockBytes);
      packed.push_back(pool::pack({map::kBootListBlocks.first + i, data, checksum(data)}, key,
                                  packing::Effort::kThorough));
    }
    return packed;
  });
  const map::BlockRange used{map::kBootListBlocks.first, blocks.size()};
  const map::Extents written{{used, co_await writer.write(std::move(blocks))}};
  const map::Extents zeros{{map::kBootListBlocks, std::nullopt}};
  co_return co_await map.apply(map::overlay(zeros, written), writer);
}

}  // namespace

Task<> Disk::store_boot_list(map::BootList list) {
  Env& env = context_.env;
  if (context_.directory.view().level() < cluster::kTenantsLevel || list.empty() ||
      is_on_detour()) {
    co_return;
  }
  const packing::Key key = ownership_.key();
  const Semaphore::Permit writing =
      co_await with_timeout(env, kBootListPatience, destager_.exclude());
  ownership_.check();
  const uint64_t most_bytes = map::kBootListBlocks.count * kBlockBytes;
  if (!context_.room.try_take(most_bytes, admission::Need::kData)) co_return;
  const absl::Cleanup redeem = [&] { context_.room.redeem(most_bytes); };

  pool::Writer writer(context_.pool, stack_.next_segment(), pool::Purpose::kDestage);
  pb::Layer layer = stack_.filling().record;
  const map::LayerMap map = co_await with_timeout(
      env, kBootListPatience,
      with_boot_list(env, {context_.pages, layer}, std::move(list), key, writer));
  map.store_in(layer);
  keys::add_to(layer, key.name);
  meta::Transaction prepared(context_.meta);
  co_await commit_filling(std::move(layer), writer, prepared);
  probe("disk.boot_list_stored");
}

}  // namespace millpond::disk
