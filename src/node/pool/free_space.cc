#include "node/pool/free_space.h"

namespace millpond::poolstore {

namespace {

// Shorter warm runs are left for small segments, so that large ones are not written in crumbs.
constexpr uint64_t kMinPieceBlocks = 32;

}  // namespace

void FreeSpace::insert(Run run) {
  if (run.count == 0) return;
  by_start_.emplace(run.first, run.count);
  by_length_.emplace(run.count, run.first);
  blocks_ += run.count;
}

void FreeSpace::erase(Run run) {
  by_start_.erase(run.first);
  by_length_.erase({run.count, run.first});
  blocks_ -= run.count;
}

void FreeSpace::add(Run run) {
  if (const auto next = by_start_.lower_bound(run.first); next != by_start_.end()) {
    const Run after{next->first, next->second};
    CHECK(run.end() <= after.first);
    if (run.end() == after.first) {
      erase(after);
      run.count += after.count;
    }
  }
  if (const auto next = by_start_.lower_bound(run.first); next != by_start_.begin()) {
    const Run before{std::prev(next)->first, std::prev(next)->second};
    CHECK(before.end() <= run.first);
    if (before.end() == run.first) {
      erase(before);
      run = {before.first, before.count + run.count};
    }
  }
  insert(run);
}

bool FreeSpace::contains(Run run) const {
  const auto next = by_start_.upper_bound(run.first);
  return next != by_start_.begin() && run.end() <= std::prev(next)->first + std::prev(next)->second;
}

Run FreeSpace::first_from(uint64_t block) const {
  auto found = by_start_.upper_bound(block);
  if (contains({block, 1})) --found;
  if (found == by_start_.end()) return {};
  const uint64_t first = std::max(block, found->first);
  return {first, found->first + found->second - first};
}

void FreeSpace::remove(Run run) {
  CHECK(contains(run));
  const auto found = std::prev(by_start_.upper_bound(run.first));
  const Run around{found->first, found->second};
  erase(around);
  insert({around.first, run.first - around.first});
  insert({run.end(), around.end() - run.end()});
}

Run FreeSpace::take(uint64_t count) {
  CHECK(blocks_ > 0);
  count = std::min(count, longest());
  const Run run{by_length_.lower_bound({count, 0})->second, count};
  remove(run);
  return run;
}

std::pair<FreeSpace*, Run> Allocator::first_from(uint64_t block, uint64_t most) {
  std::pair<FreeSpace*, Run> best{nullptr, {UINT64_MAX, 0}};
  for (FreeSpace* space : {&warm, &cold, &held}) {
    const Run run = space->first_from(block);
    if (run.count > 0 && run.first < best.second.first) {
      best = {space, {run.first, std::min(run.count, most)}};
    }
  }
  return best;
}

Runs Allocator::allocate(uint64_t count, bool avoid_cold) {
  CHECK(count <= free_blocks());
  Runs runs;
  while (count > 0) {
    const uint64_t worthwhile = avoid_cold ? 1 : std::min({count, kMinPieceBlocks, cold.longest()});
    const bool use_warm = warm.blocks() > 0 && warm.longest() >= worthwhile;
    const bool use_held = held.blocks() > 0 && (avoid_cold || cold.blocks() == 0);
    FreeSpace& rest = use_held ? held : cold;
    runs.push_back((use_warm ? warm : rest).take(count));
    count -= runs.back().count;
  }
  return runs;
}

}  // namespace millpond::poolstore
