#include "storage/cleaner/rekeying.h"

#include <spdlog/spdlog.h>

#include "protocol/keys/names.h"
#include "protocol/pool/lost_sectors.h"
#include "runtime/base/probe.h"
#include "storage/pool/copier.h"

namespace millpond::cleaner {
namespace {

// Longer reads would hold up the guests' behind them.
constexpr uint64_t kRekeyedAtOneRead = 128;
constexpr Duration kRekeyingRest = 5s;

// Live blocks, in the order of the map. Even those that have a new key move, since they would keep
// the dead blocks beside them.
using FormerBlocks = std::vector<pool::Block>;

// A block that has no good copy stays where it is, since no key is ever dropped.
Task<> read_former(pool::Client& pool, uint64_t first, pool::Address address, uint32_t count,
                   FormerBlocks& found) {
  Result<std::vector<pool::Block>> read = co_await attempt(pool.read_blocks(address, count));
  if (!read && read.error().code() == Code::kDamaged) {
    for (uint32_t i = 0; count > 1 && i < count; ++i) {
      co_await read_former(pool, first + i, address + i, 1, found);
    }
    co_return;
  }
  for (const pool::Block& block : unwrap(std::move(read))) {
    if (pool::block_of(block.tag) != first++) {
      throw Error(Code::kDamaged, "a map names another block's slot");
    }
    found.push_back(block);
  }
}

// Returns where to go on, or zero at the map's end.
Task<uint64_t> find_former(Tools tools, map::LayerMap map, uint64_t next, FormerBlocks& found) {
  for (uint64_t left = kRekeyedBlocks; next < map::kAllBlocks.end();) {
    const map::BlockRange range = co_await map.next_range(next);
    for (const auto& [blocks, address] : co_await map.lookup(range)) {
      for (uint64_t done = 0; address && done < blocks.count;) {
        if (left == 0) co_return blocks.first + done;
        const uint64_t count = std::min({kRekeyedAtOneRead, blocks.count - done, left});
        co_await read_former(tools.pool, blocks.first + done, *address + done, count, found);
        done += count;
        left -= count;
      }
    }
    next = range.end();
  }
  co_return 0;
}

}  // namespace

Task<packing::KeyName> current_key(meta::Reader& reader, uint64_t owner, uint32_t tenant) {
  const auto cluster = co_await reader.get(meta::cluster_key());
  co_return {owner, packing::current_key_tenant(tenant,
                                                cluster ? cluster->record.keystore().tenant() : 0)};
}

Task<> rekey(Tools tools, pb::Layer& layer, pool::SegmentSink& sink, pb::Cleaned& cleaned) {
  if (std::ranges::none_of(layer.keys(), keys::is_of_default)) co_return;
  const map::LayerMap map(tools.pages, layer);
  const packing::KeyName name{.owner = layer.id(), .tenant = packing::kSecondTenant};
  FormerBlocks found;
  layer.set_rekeyed_blocks(co_await find_former(tools, map, layer.rekeyed_blocks(), found));
  if (layer.rekeyed_blocks() == 0) {
    auto& names = *layer.mutable_keys();
    names.erase(std::remove_if(names.begin(), names.end(), keys::is_of_default), names.end());
  }
  if (found.empty()) co_return;

  pb::Repacking how;
  *how.mutable_key() = keys::stored(name);
  how.set_thorough(true);
  const std::vector<pool::Block> blocks = co_await pool::repack(tools.pool, std::move(found), how);
  const pool::Address first = co_await sink.write(blocks);
  map::Extents moves;
  for (size_t i = 0; i < blocks.size(); ++i) {
    map::append(moves, {{pool::block_of(blocks[i].tag), 1}, first + i});
  }
  (co_await map.apply(std::move(moves), sink)).store_in(layer);
  keys::add_to(layer, name);
  *cleaned.add_survivors() = to_message(pool::segment_of(first, blocks));
  probe("cleaner.rekeyed");
}

void Rekeyer::note(const Census& census, const LayerSet& touched) {
  for (const LayerId id : touched) {
    const Census::Layer* layer = census.find(id);
    if (layer != nullptr && std::ranges::any_of(layer->record.keys(), keys::is_of_default)) {
      rest_until_.try_emplace(id);
    } else {
      rest_until_.erase(id);
    }
  }
}

// One order for each layer, since only the next census tells whether it needs another.
Task<bool> Rekeyer::advance(const Census& census, uint64_t room, Time deadline) {
  bool got_on = false;
  for (auto& [id, rest_until] : rest_until_) {
    const Census::Layer& layer = *census.find(id);
    const Time began = env_.now();
    if (began > deadline) break;
    if (!is_mine_(id) || !layer.in_use || !layer.can_clean || began < rest_until ||
        std::min<uint64_t>(layer.record.data_blocks(), kRekeyedBlocks) > room ||
        executor_.change_notifier().spares(id)) {
      continue;
    }
    pb::Cleaning order;
    order.set_rekeys(true);
    if (const auto cleaned = co_await attempt(executor_.carry_out(layer, order))) {
      room -= std::min(room, cleaned->written_blocks());
      got_on = true;
    } else {
      spdlog::debug("cannot change the keys of layer {:016x} now: {}", id, cleaned.error().what());
      rest_until = env_.now() + kRekeyingRest + 4 * failing_.after(env_.now() - began);
    }
  }
  co_return got_on;
}

}  // namespace millpond::cleaner
