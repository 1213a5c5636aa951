// Which segments are cold. A layer's names only rise, so its floors of two days ago tell, though
// its segments may not be in memory. A manager that restarts waits that long again.
#pragma once

#include <array>

#include "storage/cleaner/census.h"

namespace millpond::cleaner {

class Ages {
 public:
  // A segment is cold from between one and one and a half times `cold_after`.
  explicit Ages(Duration cold_after) : interval_(cold_after / 2) {}

  // To be told of every change to the census.
  void note(const Census& census, const LayerSet& touched);
  // Notes all floors, if that is due. It then gives the layers in which more has gone cold.
  std::optional<LayerSet> advance(const Census& census, Time now);
  Duration cold_after() const { return 2 * interval_; }
  bool is_cold(pool::SegmentId segment) const;

 private:
  using Floor = std::pair<uint32_t, uint32_t>;  // a term and a counter
  struct Floors {
    Floor ordinary;
    Floor straight;

    bool operator==(const Floors&) const = default;
  };
  static constexpr size_t kKept = 3;

  const Duration interval_;
  Time next_ = Time::min();
  size_t advances_ = 0;
  // The newest first. A layer that has been merged away leaves once all of it is cold.
  absl::flat_hash_map<LayerId, std::array<Floors, kKept>> floors_;
};

}  // namespace millpond::cleaner
