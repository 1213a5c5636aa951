#include "host/disk/own_blocks.h"

#include <algorithm>

#include "runtime/base/pieces.h"
#include "runtime/io/task_group.h"
#include "storage/pool/steps.h"

namespace millpond::disk {
namespace {

constexpr size_t kCountersAtOnce = 8;
// What a range costs, in rows of a map.
constexpr size_t kRowsForARange = 32;

}  // namespace

Task<map::BootList> OwnBlocks::read_boot_list() const {
  co_return co_await map::read_boot_list(
      context_.pool, co_await view_->locate(map::kBootListBlocks), pool::Purpose::kPage);
}

Task<std::vector<pool::Step>> OwnBlocks::locate(map::BlockRange range) const {
  map::Extents own;
  for (const map::BlockRange part : {range, map::patches_of(range)}) {
    if (part != range && !view_->has_patches()) break;
    map::Extents all;
    if (!view_->try_locate(part, all)) all = co_await view_->locate(part);
    map::Extents shared;
    if (!all.empty() && !image_.try_lookup(part, shared)) shared = co_await image_.lookup(part);
    for (const map::Extent& extent : all) {
      const auto is_its_segment = [&](const map::Extent& other) {
        return other.address && other.address->segment == extent.address->segment;
      };
      if (std::ranges::none_of(shared, is_its_segment)) own.push_back(extent);
    }
  }
  co_return steps_of(own);
}

Task<> OwnBlocks::count_part(std::span<const map::BlockRange> ranges, uint32_t* counts) const {
  for (const map::BlockRange range : ranges) {
    *counts++ = pool::blocks_in(co_await locate(range));
    if (context_.pages.tired(kRowsForARange)) co_await context_.pages.rest();
  }
}

Task<std::vector<uint32_t>> OwnBlocks::count(std::span<const map::BlockRange> ranges) const {
  std::vector<uint32_t> counts(ranges.size());
  std::vector<Task<>> parts;
  for (const auto part : in_pieces(ranges, 1 + ranges.size() / kCountersAtOnce)) {
    parts.push_back(count_part(part, counts.data() + (part.data() - ranges.data())));
  }
  co_await run_all(context_.env, std::move(parts));
  co_return counts;
}

Task<> OwnBlocks::fetch(std::vector<map::BlockRange> ranges) const {
  pool::ExtentCache& memory = context_.pool.cache();
  std::vector<pool::Step> steps;
  for (const map::BlockRange range : ranges) {
    for (const pool::Step& step : co_await locate(range)) {
      const auto [skip, count] = memory.gap(step.address, step.count);
      pool::append_steps(steps, step.address + skip, count);
    }
  }
  context_.pool.counts().ahead += pool::blocks_in(steps);
  const auto runs = co_await context_.pool.fetch_unpacked(steps, pool::Purpose::kUpkeep);
  for (size_t i = 0; i < steps.size(); ++i) memory.insert(steps[i].address, runs[i]);
}

}  // namespace millpond::disk
