#include "storage/cleaner/account.h"

namespace millpond::cleaner {
namespace {

bool needs_weighing(const pool::StoredSegment& segment, uint32_t live) {
  return segment.packed_size != 0 && live > 0 && live < segment.blocks;
}

}  // namespace

uint64_t Account::restock(LayerId layer, std::span<const pool::StoredSegment> segments, Time now) {
  absl::btree_map<pool::StoredSegment, Origin> segment_inventory;
  uint64_t fresh = 0;
  for (const pool::StoredSegment& segment : segments) {
    const auto known = segment_inventory_.find(segment);
    if (known == segment_inventory_.end()) {
      if (segment.id.layer == layer) fresh += size_of(segment, segment.blocks);
      // The last scan may have named it before any node did.
      if (needs_weighing(segment, live_in(segment))) next_weighing_ = now;
    }
    segment_inventory.emplace_hint(
        segment_inventory.end(), segment,
        known == segment_inventory_.end() ? Origin{.time = now} : known->second);
  }
  segment_inventory_ = std::move(segment_inventory);
  return fresh;
}

uint32_t Account::live_in(const pool::StoredSegment& segment) const {
  if (!scan_ || !is_final(scan_->record, segment.id)) return segment.blocks;
  const auto use = scan_->tally.segments.find(segment.id);
  return use == scan_->tally.segments.end() ? 0 : std::min(use->second.blocks, segment.blocks);
}

uint32_t Account::weight_of(const pool::StoredSegment& segment) const {
  if (!scan_ || !is_final(scan_->record, segment.id)) return 0;
  const auto use = scan_->tally.segments.find(segment.id);
  return use == scan_->tally.segments.end() ? 0 : use->second.size;
}

std::optional<uint64_t> Account::drift(const Census::Layer& layer, Time now) const {
  if (scan_ && scan_->revision == layer.revision && !wants_weighing(now)) return std::nullopt;
  uint64_t believed = 0;
  for (const auto& [segment, origin] : segment_inventory_) {
    if (is_final(layer.record, segment.id)) believed += live_in(segment);
  }
  const uint64_t counted = layer.record.data_blocks() + page_blocks();
  const uint64_t surely_live = counted - std::min(counted, overcount(layer.record));
  return believed - std::min(believed, surely_live);
}

// The most by which the layer's count of its data is too high.
uint64_t Account::overcount(const pb::Layer& layer) const {
  const uint64_t in_all = layer.uncounted_blocks();
  // A merge goes on from its parent's counts.
  if (!scan_ || scan_->record.parent() != layer.parent()) return in_all;
  const uint64_t then = scan_->record.data_blocks();
  return then - std::min(then, scan_->tally.data_blocks) + in_all -
         std::min(in_all, scan_->record.uncounted_blocks());
}

// A segment's live slots only get fewer, so the same number are the same ones.
std::vector<pool::SegmentId> Account::pass_on_sizes(Tally& tally) const {
  std::vector<pool::SegmentId> unweighed;
  for (const auto& [segment, origin] : segment_inventory_) {
    const auto named = tally.segments.find(segment.id);
    if (named == tally.segments.end() || !needs_weighing(segment, named->second.blocks)) continue;
    Tally::Use& use = named->second;
    if (use.size == 0 && use.blocks == live_in(segment)) use.size = weight_of(segment);
    if (use.size == 0) unweighed.push_back(segment.id);
  }
  return unweighed;
}

void Account::record_scan(const Census::Layer& layer, Tally tally, Time now) {
  first_scanned_ = std::min(first_scanned_, now);
  next_search_ = now + std::min<Duration>(now - first_scanned_, 1h);
  // The gaps grow, since its nodes may be away for long.
  const bool weighed = pass_on_sizes(tally).empty();
  unweighed_since_ = weighed ? kNever : std::min(unweighed_since_, now);
  next_weighing_ = weighed ? kNever : now + std::clamp<Duration>(now - unweighed_since_, 2s, 10min);
  tally.slots.clear();
  scan_ = {layer.record, layer.revision, std::move(tally)};
}

std::vector<pool::StoredSegment> Account::take_dead() {
  std::vector<pool::StoredSegment> dead;
  for (const auto& [segment, origin] : segment_inventory_) {
    if (scan_ && is_final(scan_->record, segment.id) &&
        !scan_->tally.segments.contains(segment.id)) {
      dead.push_back(segment);
    }
  }
  for (const pool::StoredSegment& segment : dead) segment_inventory_.erase(segment);
  return dead;
}

std::vector<LayerId> Account::spent_layers(const Census::Layer& layer) const {
  std::vector<LayerId> spent;
  for (const LayerId id : layer.record.absorbed()) {
    if (!scan_ || !is_final(scan_->record, {.layer = id})) continue;
    const auto named = scan_->tally.segments.lower_bound({.layer = id});
    if (named == scan_->tally.segments.end() || named->first.layer != id) spent.push_back(id);
  }
  return spent;
}

bool Account::has_pending(const Census::Layer& layer, Time time) const {
  return std::ranges::any_of(segment_inventory_, [&](const auto& entry) {
    // No order can finalize a segment of a later term, which only a restored record could face.
    return entry.second.time < time && entry.first.id.term == layer.record.term() &&
           !is_final(layer.record, entry.first.id);
  });
}

bool Account::has_many_small() const {
  const auto is_small = [this](const auto& entry) { return live_in(entry.first) < kSmallBlocks; };
  return std::ssize(segment_inventory_) >= kMergeCountWhenBusy &&
         std::ranges::count_if(segment_inventory_, is_small) >= kMergeCountWhenBusy;
}

Sample Account::believed_live() const {
  Sample sample;
  for (const auto& [segment, origin] : segment_inventory_) {
    const Candidate each{
        .segment = segment, .live = live_in(segment), .weight = weight_of(segment)};
    sample = {sample.slots + each.live, sample.size + each.live_size()};
  }
  return sample;
}

bool Account::is_unconverted(const pool::StoredSegment& segment) const {
  if (!scan_ || !segment.has_plain_blocks()) return false;
  const auto use = scan_->tally.segments.find(segment.id);
  return use != scan_->tally.segments.end() && use->second.has_data;
}

bool Account::has_unconverted() const {
  return std::ranges::any_of(segment_inventory_,
                             [this](const auto& entry) { return is_unconverted(entry.first); });
}

bool Account::wants_search(const Census::Layer& layer, Time now) const {
  return now >= next_search_ && std::ranges::any_of(segment_inventory_, [&](const auto& entry) {
           const pool::StoredSegment& segment = entry.first;
           return segment.has_plain_blocks() && is_final(layer.record, segment.id) &&
                  !(scan_ && is_final(scan_->record, segment.id));
         });
}

Holding Account::holding(const Census::Layer& layer, Time now) const {
  Holding holding{.layer = layer.record.id()};
  for (const auto& [segment, origin] : segment_inventory_) {
    if (is_final(layer.record, segment.id) && now >= origin.spared_until) {
      holding.segments.push_back(
          {segment, live_in(segment), now - origin.time, origin.survivors, weight_of(segment)});
    }
  }
  return holding;
}

void Account::record_cleaning(std::span<const Candidate> victims, const pb::Cleaned& cleaned,
                              Time now) {
  cleaned_at = now;
  for (const Candidate& victim : victims)
    segment_inventory_[victim.segment].spared_until = now + 10min;
  for (const pb::Segment& segment : cleaned.out_of_reach())
    segment_inventory_[from_message(segment)].spared_until = now + 5s;
  for (const pb::Segment& segment : cleaned.emptied())
    segment_inventory_.erase(from_message(segment));
  for (const pb::Segment& segment : cleaned.survivors())
    segment_inventory_[from_message(segment)] = {.time = now, .survivors = true};
}

}  // namespace millpond::cleaner
