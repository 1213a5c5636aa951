#include "storage/cleaner/rotation.h"

#include "runtime/base/probe.h"

namespace millpond::cleaner {
namespace {

// A turn goes through all closed layers.
constexpr Duration kRestPerLayer = 10us;
// A layer stays open while it is cleaned or waits for its scan, but no longer than this.
constexpr Duration kLongestStay = 30s;
constexpr Duration kStayAfterWork = 500ms;
constexpr Duration kLeastAbsence = 4s;
constexpr Duration kLongestAbsence = 1h;
// A layer that has changed need not rest if this share of it has died since.
constexpr uint64_t kGrowthDivisor = 8;
constexpr uint64_t kLeastGarbageDivisor = 32;
// One turn in so many is for those that have waited longest.
constexpr uint64_t kTurnsPerFairOne = 4;

}  // namespace

bool Rotation::turn(const Census& census, bool wants_all) {
  if (!segment_inventory_.has_closed() && segment_inventory_.open_count() <= most_open_)
    return false;
  if (env_.now() < next_turn_) return has_waiting_;
  next_turn_ = env_.now() + kRestPerLayer * std::ssize(accounts_.closed());
  absl::erase_if(visits_, [&](const auto& visit) { return census.find(visit.first) == nullptr; });

  has_waiting_ = false;
  const uint64_t of_images = open_images(census);
  const std::vector<Waiting> chosen = choose(census, wants_all);
  uint64_t needed = 0;
  for (const Waiting& each : chosen) needed += each.segments;
  close_down_to(census, of_images + most_open_ - std::min(most_open_, needed));
  // New layers start open, so there may never be a moment with no other.
  if (!chosen.empty() && segment_inventory_.open_count() <=
                             of_images + most_open_ - std::min(most_open_ / 2, needed)) {
    probe("cleaner.shelves_opened");
    ++turns_;
    for (const Waiting& each : chosen) {
      for (const LayerId name : each.names) segment_inventory_.open(name);
    }
  }
  has_waiting_ |= !chosen.empty();
  return has_waiting_;
}

// Returns how many of their segments are open.
uint64_t Rotation::open_images(const Census& census) {
  uint64_t count = 0;
  for (const LayerId id : images_.layers()) {
    const Census::Layer* layer = census.find(id);
    if (layer == nullptr) continue;
    const SegmentInventory::Totals totals = segment_inventory_.totals_of(layer->record);
    count += totals.count - std::min(totals.count, totals.closed_count);
    if (totals.closed_count == 0) continue;
    has_waiting_ = true;
    for (const LayerId name : names_of(layer->record)) segment_inventory_.open(name);
  }
  return count;
}

bool Rotation::is_due(const Census::Layer& layer, uint64_t segments, bool wants_all) const {
  const auto found = visits_.find(layer.record.id());
  if (found == visits_.end()) return true;
  const Visit& visit = found->second;
  const Accounts::Totals share = accounts_.share_of(layer.record.id());
  const Goal& goal = accounts_.goal();
  const bool has_changed = visit.revision != layer.revision || visit.segments != segments;
  const uint64_t most_garbage = share.garbage + share.doubt;
  if (has_changed && most_garbage > visit.most_garbage + share.live / kGrowthDivisor) return true;
  const uint64_t least_garbage = goal.urgency >= 1 ? 0 : share.live / kLeastGarbageDivisor;
  const bool has_wanted_garbage =
      goal.is_thorough() ? share.garbage > share.live / 7
                         : goal.blocks > 0 && !goal.budget && most_garbage > least_garbage;
  const bool has_work = visit.was_pressing || (visit.was_untidy && goal.idle);
  const bool hurries = (has_changed && goal.idle) || (has_wanted_garbage && goal.urgency >= 1);
  return (has_changed || has_wanted_garbage || has_work || wants_all) &&
         env_.now() >= visit.time + (hurries ? kLeastAbsence : visit.rest);
}

// At least one, if any is due, and no more than a quarter of the room.
std::vector<Rotation::Waiting> Rotation::choose(const Census& census, bool wants_all) {
  std::vector<Waiting> due;
  for (const LayerId id : accounts_.closed_orphans()) {
    due.push_back({{id}, segment_inventory_.shelves().at(id).count, 2, env_.now()});
  }
  const LayerSet wanted = accounts_.take_wanted();
  for (const LayerId id : accounts_.closed()) {
    const Census::Layer& layer = *census.find(id);
    const uint64_t segments = segment_inventory_.totals_of(layer.record).count;
    if (!wanted.contains(id) && !is_due(layer, segments, wants_all)) continue;
    const Accounts::Totals share = accounts_.share_of(id);
    const double garbage =
        static_cast<double>(share.garbage) / static_cast<double>(share.garbage + share.live + 1);
    due.push_back({names_of(layer.record), segments, wanted.contains(id) ? 1 : garbage,
                   visits_.contains(id) ? visits_.at(id).time : Time::min()});
  }
  if (turns_ % kTurnsPerFairOne == kTurnsPerFairOne - 1) {
    std::ranges::stable_sort(due, {}, &Waiting::since);
  } else {
    std::ranges::stable_sort(due, std::greater(), &Waiting::garbage_share);
  }
  size_t count = 0;
  for (uint64_t segments = 0; count < due.size(); ++count) {
    segments += due[count].segments;
    if (count > 0 && segments > most_open_ / 4) break;
  }
  due.resize(count);
  return due;
}

void Rotation::close_down_to(const Census& census, uint64_t most) {
  if (segment_inventory_.open_count() <= most) return;
  for (const auto& [id, shelf] : segment_inventory_.shelves()) {
    if (!shelf.is_open) continue;
    const Census::Layer* heir = census.heir_of(id);
    const LayerId owner = heir == nullptr ? id : heir->record.id();
    if (!images_.is_of_image(owner) && !accounts_.all().contains(owner))
      segment_inventory_.close(id);
  }
  std::vector<std::pair<Time, LayerId>> idle;
  const Time now = env_.now();
  for (const auto& [id, account] : accounts_.all()) {
    const bool is_busy = accounts_.awaits_scan(id) || now < account.cleaned_at + kStayAfterWork;
    if (images_.is_of_image(id) || (is_busy && now < account.opened_at + kLongestStay)) continue;
    idle.emplace_back(std::max(account.opened_at, account.cleaned_at), id);
  }
  std::ranges::sort(idle);
  for (const auto& [time, id] : idle) {
    if (segment_inventory_.open_count() <= most) break;
    const Census::Layer& layer = *census.find(id);
    if (segment_inventory_.totals_of(layer.record).count == 0) continue;
    note_visit(layer, accounts_.at(id));
    for (const LayerId name : names_of(layer.record)) segment_inventory_.close(name);
  }
}

void Rotation::note_visit(const Census::Layer& layer, const Account& account) {
  const LayerId id = layer.record.id();
  Visit& visit = visits_[id];
  const Accounts::Totals share = accounts_.share_of(id);
  const bool has_moved_some = account.cleaned_at >= account.opened_at;
  visit = {.revision = layer.revision,
           .segments = account.size(),
           .most_garbage = share.garbage + share.doubt,
           .was_pressing = accounts_.is_pressing(id),
           .was_untidy = accounts_.is_untidy(id),
           .time = std::max(env_.now(), account.rest_until),
           .rest = has_moved_some ? kLeastAbsence
                                  : std::clamp(2 * visit.rest, kLeastAbsence, kLongestAbsence)};
}

}  // namespace millpond::cleaner
