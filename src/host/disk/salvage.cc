#include "host/disk/salvage.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

constexpr size_t kSalvagedAtOnce = 16;

Task<Bytes> salvage_part(pool::Client& pool, const LayerView& view, uint64_t offset,
                         uint64_t length) {
  const Remains remains = co_await salvage_block(pool, view, offset / kBlockBytes);
  if ((remains.lost & pool::sectors_of(offset, length)) != 0) {
    throw Error(Code::kDamaged, "no good copy is left of the block at byte {}",
                round_down(offset, kBlockBytes));
  }
  co_return remains.data.slice(offset % kBlockBytes, length);
}

}  // namespace

Task<Remains> salvage_block(pool::Client& pool, const LayerView& view, uint64_t block) {
  probe("disk.salvaged");
  const map::Extents found = co_await view.locate({block, 1});
  if (found.empty()) co_return {Bytes::zeros(kBlockBytes)};
  const auto read = co_await attempt(pool.read_blocks(*found.front().address, 1));
  if (!read && read.error().code() != Code::kDamaged) throw Error(read.error());
  if (!read || pool::block_of(read->front().tag) != block) {
    co_return {Bytes::zeros(kBlockBytes), pool::kAllSectors};
  }
  co_return {read->front().data, pool::lost_in(read->front().tag)};
}

Task<Rope> salvage_range(Env& env, pool::Client& pool, const LayerView& view, uint64_t offset,
                         uint64_t length) {
  std::vector<Task<Bytes>> parts;
  for (const uint64_t end = offset + length; offset < end;) {
    const uint64_t next = std::min(round_up(offset + 1, kBlockBytes), end);
    parts.push_back(salvage_part(pool, view, offset, next - offset));
    offset = next;
  }
  const std::vector<Bytes> read = co_await gather(env, std::move(parts), kSalvagedAtOnce);
  co_return Rope(read.begin(), read.end());
}

}  // namespace millpond::disk
