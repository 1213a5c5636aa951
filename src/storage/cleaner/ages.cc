#include "storage/cleaner/ages.h"

namespace millpond::cleaner {

void Ages::note(const Census& census, const LayerSet& touched) {
  for (const LayerId id : touched) {
    if (census.find(id) != nullptr) floors_.try_emplace(id);
  }
}

std::optional<LayerSet> Ages::advance(const Census& census, Time now) {
  if (now < next_) return std::nullopt;
  next_ = now + interval_;
  ++advances_;
  constexpr Floor kTop{UINT32_MAX, UINT32_MAX};
  LayerSet colder;
  for (auto& [id, kept] : floors_) {
    const Floors was_cold = kept.back();
    std::shift_right(kept.begin(), kept.end(), 1);
    kept.front() = {kTop, kTop};
    if (const Census::Layer* layer = census.find(id)) {
      const pb::Layer& record = layer->record;
      kept.front().ordinary = {record.term(), record.floor()};
      if (record.disk() != 0)
        kept.front().straight = {record.straight_term(), record.straight_floor()};
    }
    const Census::Layer* heir = census.heir_of(id);
    if (heir != nullptr && kept.back() != was_cold) colder.insert(heir->record.id());
  }
  absl::erase_if(floors_, [&](const auto& entry) { return entry.second.back().ordinary == kTop; });
  return colder;
}

bool Ages::is_cold(pool::SegmentId segment) const {
  const auto found = floors_.find(segment.layer);
  if (found == floors_.end()) return advances_ >= kKept;
  const Floors& cold = found->second.back();
  return Floor(segment.writer_term(), segment.counter) <
         (segment.is_straight() ? cold.straight : cold.ordinary);
}

}  // namespace millpond::cleaner
