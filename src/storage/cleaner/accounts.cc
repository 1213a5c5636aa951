#include "storage/cleaner/accounts.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include "runtime/base/mix.h"
#include "runtime/io/task_group.h"
#include "storage/cleaner/executor.h"
#include "storage/pool/reach.h"

namespace millpond::cleaner {
namespace {

// A layer is scanned again once this share of its stored bytes may have died, so scans cost a
// bounded amount for each block that they find dead. The share is smaller when the result is
// needed.
constexpr uint64_t kScanDivisorAtLeisure = 8;
constexpr uint64_t kScanDivisorWhenShort = 64;
constexpr size_t kScansInFlight = 16;

constexpr Duration kRestAfterFailure = 2s;
constexpr Duration kRestAfterDamage = 1min;

uint64_t all_but(uint64_t amount, uint64_t part) { return amount - std::min(amount, part); }

Accounts::Totals share_with(const SegmentInventory::Totals& totals, uint64_t live) {
  return {.live = live, .garbage = all_but(totals.footprint, live)};
}

using Shelves = absl::InlinedVector<const SegmentInventory::Shelf*, 1>;

Shelves shelves_of(const SegmentInventory& segment_inventory, const pb::Layer& layer) {
  Shelves shelves;
  for (const LayerId id : names_of(layer)) {
    const auto shelf = segment_inventory.shelves().find(id);
    if (shelf != segment_inventory.shelves().end()) shelves.push_back(&shelf->second);
  }
  return shelves;
}

std::vector<pool::StoredSegment> segments_on(const Shelves& shelves) {
  std::vector<pool::StoredSegment> segments;
  for (const SegmentInventory::Shelf* shelf : shelves) {
    segments.insert(segments.end(), shelf->segments.begin(), shelf->segments.end());
  }
  return segments;
}

}  // namespace

Task<uint64_t> Accounts::restock(const SegmentInventory& segment_inventory, const Census& census) {
  notice_new_split(census);
  note(images_.follow(census));
  LayerSet due = touched_;
  for (const LayerId id : std::exchange(touched_, {})) {
    if (const Census::Layer* heir = census.heir_of(id)) {
      due.insert(heir->record.id());
    } else {
      orphaned_.insert(id);
    }
  }
  uint64_t fresh = 0;
  for (const auto& [id, blocks] : segment_inventory.closed_inflow())
    fresh += is_mine_(id) ? blocks : 0;
  for (const LayerId id : due) {
    fresh += review(segment_inventory, census, id);
    const auto account = accounts_.find(id);
    const size_t segments = account == accounts_.end() ? 0 : account->second.size();
    if (tools_.pages.tired(8 + 4 * segments)) co_await tools_.pages.rest();
  }
  co_return fresh;
}

std::vector<pool::StoredSegment> Accounts::orphans(const SegmentInventory& segment_inventory,
                                                   const Census& census) {
  std::erase_if(orphaned_, [&](LayerId id) {
    return census.heir_of(id) != nullptr || !segment_inventory.shelves().contains(id);
  });
  std::vector<pool::StoredSegment> orphans;
  closed_orphans_.clear();
  for (const LayerId id : orphaned_) {
    if (!is_mine_(id)) continue;
    const SegmentInventory::Shelf& shelf = segment_inventory.shelves().at(id);
    if (!shelf.is_open) closed_orphans_.insert(id);
    std::ranges::copy(shelf.segments, back_inserter(orphans));
  }
  return orphans;
}

// When a manager comes or goes, any layer may become this one's or cease to be.
void Accounts::notice_new_split(const Census& census) {
  uint64_t split = 0;
  for (uint64_t bit = 0; bit < 64; ++bit) split |= uint64_t{is_mine_(mix(1, bit))} << bit;
  if (std::exchange(split_, split) == split) return;
  for (const auto& [id, layer] : census.layers) touched_.insert(id);
}

// Works out again all that is kept about one layer. Returns the blocks in segments that are new.
uint64_t Accounts::review(const SegmentInventory& segment_inventory, const Census& census,
                          LayerId id) {
  drifts_.erase(id);
  pressing_.erase(id);
  unconverted_.erase(id);
  const Census::Layer* layer = census.find(id);
  const bool in_use = layer != nullptr && layer->in_use;
  const bool mine = in_use && is_mine_(id);
  const bool is_open = in_use && segment_inventory.is_open(layer->record);
  const bool was_closed = closed_.erase(id) != 0;
  if (!mine || !is_open) {
    accounts_.erase(id);
    reviewed_.erase(id);
    untidy_.erase(id);
  }
  if (!mine) {
    memories_.erase(id);
    images_.forget(id);
  }
  if (!in_use) {
    set_share(id, {});
    return 0;
  }

  const SegmentInventory::Totals totals = segment_inventory.totals_of(layer->record);
  uint64_t fresh = 0;
  if (is_open) {
    images_.count(layer->record, shelves_of(segment_inventory, layer->record), mine);
  } else if (images_.is_of_image(id)) {
    images_.forget(id);
  }
  if (mine && is_open) {
    // What was there while it was closed is no news, and is at least as old as its last change.
    const uint64_t added =
        restock(segment_inventory, *layer, was_closed ? totals.changed_at : tools_.meta.env.now());
    fresh = was_closed ? 0 : added;
  } else if (mine) {
    closed_.insert(id);
  }
  set_share(id, mine ? own_share(layer->record, totals)
                     : share_with(totals, totals.contents.size_of(layer->record.data_blocks())));
  return fresh;
}

Accounts::Totals Accounts::own_share(const pb::Layer& layer,
                                     const SegmentInventory::Totals& totals) {
  const LayerId id = layer.id();
  Memory& memory = memories_[id];
  const uint64_t counted = layer.data_blocks() + memory.page_blocks;
  // It rises by at least one for each block that dies, and each of those may be a large one.
  const auto deaths =
      static_cast<int64_t>(totals.contents.slots + layer.uncounted_blocks() - counted);
  Totals share;
  uint64_t least_live = 0;
  if (accounts_.contains(id)) {
    const Sample sample = accounts_.at(id).believed_live();
    share = share_with(totals, sample.size_of(counted));
    least_live = drifts_.contains(id) ? all_but(sample.size, drifts_.at(id)) : share.live;
    memory = {memory.page_blocks, share.garbage, all_but(share.live, least_live), deaths};
  } else {
    const uint64_t most_live = all_but(totals.footprint, memory.garbage);
    share = share_with(totals, std::min(totals.contents.size_of(counted), most_live));
    least_live = all_but(most_live, memory.doubt + std::max<int64_t>(deaths - memory.deaths, 0));
  }
  share.own_live = share.live;
  share.own_garbage = share.garbage;
  share.doubt = all_but(share.live, least_live);
  return share;
}

uint64_t Accounts::restock(const SegmentInventory& segment_inventory, const Census::Layer& layer,
                           Time seen) {
  const LayerId id = layer.record.id();
  const Shelves shelves = shelves_of(segment_inventory, layer.record);
  uint64_t editions = 1;
  for (const SegmentInventory::Shelf* shelf : shelves) editions = mix(editions, shelf->edition);
  if (!accounts_.contains(id)) accounts_[id].opened_at = tools_.meta.env.now();
  Account& account = accounts_.at(id);
  uint64_t fresh = 0;
  if (std::exchange(account.editions, editions) != editions) {
    fresh = account.restock(id, segments_on(shelves), seen);
  }
  if (account.has_unconverted()) unconverted_.insert(id);
  if (const std::optional<uint64_t> drift = account.drift(layer, tools_.meta.env.now())) {
    drifts_[id] = *drift;
  }
  reviewed_.insert(id);
  untidy_.insert(id);
  if (std::cmp_greater(layer.record.absorbed_size(), kMaxAbsorbed / 4) ||
      account.has_pending(layer, kNever) || account.has_many_small()) {
    pressing_.insert(id);
  }
  return fresh;
}

bool Accounts::has_or_wants(LayerId id) {
  if (closed_.contains(id)) wanted_.insert(id);
  return accounts_.contains(id);
}

void Accounts::set_share(LayerId id, Totals share) {
  const Totals old = std::exchange(shares_[id], share);
  total_.live += share.live - old.live;
  total_.garbage += share.garbage - old.garbage;
  total_.own_live += share.own_live - old.own_live;
  total_.doubt += share.doubt - old.doubt;
  total_.own_garbage += share.own_garbage - old.own_garbage;
  if (share.live + share.garbage == 0) shares_.erase(id);
}

Task<bool> Accounts::scan(const Census& census, Space space, bool converts, Duration slice) {
  Env& env = tools_.meta.env;
  const Goal former =
      std::exchange(goal_, set_own_goal(space, total_.own_live, total_.own_garbage));
  // The budget may not have reached them.
  if (goal_.is_thorough() && !former.is_thorough()) {
    for (const auto& [id, account] : accounts_) untidy_.insert(id);
  }
  unscanned_.clear();
  const Goal at_worst =
      set_own_goal(space, total_.own_live - total_.doubt, total_.own_garbage + total_.doubt);
  const bool is_short = set_goal(space).blocks > 0 || at_worst.blocks > 0;
  const uint64_t divisor = is_short ? kScanDivisorWhenShort : kScanDivisorAtLeisure;
  std::vector<std::pair<uint64_t, const Census::Layer*>> due;
  for (const auto& [id, drift] : drifts_) {
    const Census::Layer& layer = *census.find(id);
    if (tools_.pages.tired(8)) co_await tools_.pages.rest();
    const bool wanted = space.idle || space.overdrawn || drift > share_of(id).live / divisor ||
                        accounts_.at(id).wants_weighing(env.now()) ||
                        std::cmp_greater(layer.record.absorbed_size(), kMaxAbsorbed) ||
                        (converts && accounts_.at(id).wants_search(layer, env.now()));
    if (wanted && env.now() >= accounts_.at(id).rest_until) due.emplace_back(drift, &layer);
  }
  std::ranges::sort(due, std::greater(), [](const auto& entry) { return entry.first; });
  const Time deadline = env.now() + slice;
  std::vector<Task<>> scans;
  scans.reserve(due.size());
  for (const auto& [drift, layer] : due) scans.push_back(scan(*layer, deadline));
  co_await run_all(env, std::move(scans), kScansInFlight);
  co_return !unscanned_.empty();
}

Task<std::vector<pool::StoredSegment>> Accounts::take_dead(const ChangeNotifier& change_notifier) {
  std::vector<pool::StoredSegment> dead;
  for (const LayerId id : std::exchange(reviewed_, {})) {
    if (change_notifier.spares(id)) {
      reviewed_.insert(id);
      continue;
    }
    Account& account = accounts_.at(id);
    std::ranges::copy(account.take_dead(), back_inserter(dead));
    if (tools_.pages.tired(8 + 2 * account.size())) co_await tools_.pages.rest();
  }
  co_return dead;
}

Task<> Accounts::scan(const Census::Layer& layer, Time deadline) {
  Env& env = tools_.meta.env;
  if (env.now() > deadline) {
    unscanned_.insert(layer.record.id());
    co_return;
  }
  const Time began = env.now();
  Result<Tally> tally = co_await attempt(with_timeout(env, kWorkTimeout, read_and_weigh(layer)));
  if (tally) {
    const LayerId id = layer.record.id();
    drifts_.erase(id);
    memories_[id].page_blocks = tally->page_blocks;
    accounts_.at(id).record_scan(layer, std::move(*tally), env.now());
    // By the next round the layer may have been closed, and this scan forgotten.
    if (accounts_.at(id).has_unconverted()) unconverted_.insert(id);
    for (LayerSet* set : {&touched_, &reviewed_, &untidy_}) set->insert(id);
  } else {
    rest(layer.record.id(), tally.error(), began);
  }
}

Task<Tally> Accounts::read_and_weigh(const Census::Layer& layer) {
  Tally tally = co_await tools_.pool.reach().unless_stuck(take_tally(tools_.pages, layer.record));
  co_await live_bytes_query_.weigh(tally, accounts_.at(layer.record.id()).pass_on_sizes(tally));
  co_return tally;
}

void Accounts::rest(LayerId layer, const Error& error, Time began) {
  const bool damaged = error.code() == Code::kDamaged;
  spdlog::log(damaged ? spdlog::level::warn : spdlog::level::debug,
              "cannot clean layer {:016x} now: {}", layer, error.what());
  // After kStale, the next round's census is all that is needed.
  if (error.code() == Code::kStale) return;
  const Time now = tools_.meta.env.now();
  // Each failure has held up the round, and so the other layers. A late owner will not do so again.
  const Duration held_up = error.code() == Code::kBusy ? 0s : now - began;
  accounts_.at(layer).rest_until =
      now +
      (damaged ? kRestAfterDamage : std::clamp(4 * held_up, kRestAfterFailure, kRestAfterDamage));
}

}  // namespace millpond::cleaner
