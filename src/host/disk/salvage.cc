#include "host/disk/salvage.h"

#include "host/disk/patches.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

constexpr size_t kSalvagedAtOnce = 16;

// Nothing if no copy is good.
Task<std::optional<Remains>> read_entry(pool::Client& pool, map::Extent entry, Missing missing) {
  const auto read = co_await attempt(pool.read_blocks(*entry.address, 1));
  if (!read && !means_lost(read.error(), missing)) throw Error(read.error());
  if (!read || pool::block_of(read->front().tag) != entry.blocks.first) co_return std::nullopt;
  co_return Remains{co_await pool.unpack(read->front()), pool::lost_in(read->front().tag)};
}

Task<Bytes> salvage_part(pool::Client& pool, const LayerView& view, uint64_t offset,
                         uint64_t length, Missing missing) {
  // What a patch has does not wait for the block under it.
  for (const map::Extent& entry : co_await view.locate_patches({offset / kBlockBytes, 1})) {
    const std::optional<Remains> patch = co_await read_entry(pool, entry, missing);
    if (patch && (patch->lost & pool::sectors_of(offset, length)) == 0) {
      co_return patch->data.slice(offset % kBlockBytes, length);
    }
  }
  const Remains remains = co_await salvage_block(pool, view, offset / kBlockBytes, missing);
  if ((remains.lost & pool::sectors_of(offset, length)) != 0) {
    throw Error(Code::kDamaged, "no good copy is left of the block at byte {}",
                round_down(offset, kBlockBytes));
  }
  co_return remains.data.slice(offset % kBlockBytes, length);
}

}  // namespace

bool means_lost(const Error& error, Missing missing) {
  return error.code() == Code::kDamaged ||
         (error.code() == Code::kStale && missing == Missing::kLost);
}

Task<Remains> salvage_block(pool::Client& pool, const LayerView& view, uint64_t block,
                            Missing missing) {
  probe("disk.salvaged");
  const map::Extents found = co_await view.locate({block, 1});
  if (found.empty()) co_return {Bytes::zeros(kBlockBytes)};
  const Remains nothing{Bytes::zeros(kBlockBytes), pool::kAllSectors};
  const Remains base = (co_await read_entry(pool, found.front(), missing)).value_or(nothing);
  const map::Extents entries = co_await view.locate_patches({block, 1});
  if (entries.empty()) co_return base;
  // Only the patch itself says which sectors it replaces.
  const std::optional<Remains> patch = co_await read_entry(pool, entries.front(), missing);
  if (!patch) co_return nothing;
  co_return {with_patches({base.data}, block * kBlockBytes, {{block, patch->lost, patch->data}}),
             static_cast<pool::Sectors>(base.lost & patch->lost)};
}

Task<Rope> salvage_range(Env& env, pool::Client& pool, const LayerView& view, uint64_t offset,
                         uint64_t length, Missing missing) {
  std::vector<Task<Bytes>> parts;
  for (const uint64_t end = offset + length; offset < end;) {
    const uint64_t next = std::min(round_up(offset + 1, kBlockBytes), end);
    parts.push_back(salvage_part(pool, view, offset, next - offset, missing));
    offset = next;
  }
  const std::vector<Bytes> read = co_await gather(env, std::move(parts), kSalvagedAtOnce);
  co_return Rope(read.begin(), read.end());
}

}  // namespace millpond::disk
