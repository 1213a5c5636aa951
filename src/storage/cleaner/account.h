// What a manager's cleaner remembers about a layer's segments from one round to the next. It spares
// scans and guides the choice of victims, and may be lost at any time.
#pragma once

#include <absl/container/btree_map.h>

#include "storage/cleaner/liveness.h"
#include "storage/cleaner/policy.h"

namespace millpond::cleaner {

// One layer's segments, with those of the layers that it has absorbed.
class Account {
 public:
  // Returns the size of the segments that were not there before, and that no merge has brought.
  uint64_t restock(LayerId layer, std::span<const pool::StoredSegment> segments, Time now);

  // The most blocks that can have died since the last scan, by the layer's counts, and so about the
  // most room that they can take. Nothing if another scan would tell nothing new.
  std::optional<uint64_t> drift(const Census::Layer& layer, Time now) const;
  // Gives `tally` the last scan's sizes that still hold. Returns the segments that need weighing.
  std::vector<pool::SegmentId> pass_on_sizes(Tally& tally) const;
  // Whether to scan because some could not be weighed.
  bool wants_weighing(Time now) const { return now >= next_weighing_; }
  void record_scan(const Census::Layer& layer, Tally tally, Time now);

  // Forgets the segments that the last scan proves dead, and returns them.
  std::vector<pool::StoredSegment> take_dead();
  // The absorbed layers that the last scan proves to have no live segment.
  std::vector<LayerId> spent_layers(const Census::Layer& layer) const;
  // Whether a segment has been waiting for its commit since before `time`.
  bool has_pending(const Census::Layer& layer, Time time) const;
  bool has_many_small() const;
  // What the last scan found live, and all that has come since.
  Sample believed_live() const;

  // Whether the last scan found guests' data in a segment that has plain blocks.
  bool is_unconverted(const pool::StoredSegment& segment) const;
  bool has_unconverted() const;
  // Whether to scan in search of those. Pages of maps are plain too, so the gaps grow.
  bool wants_search(const Census::Layer& layer, Time now) const;

  // The final segments that can be moved. One that has not been scanned counts as all live.
  Holding holding(const Census::Layer& layer, Time now) const;
  size_t size() const { return segment_inventory_.size(); }
  uint64_t page_blocks() const { return scan_ ? scan_->tally.page_blocks : 0; }

  void record_cleaning(std::span<const Candidate> victims, const pb::Cleaned& cleaned, Time now);

  Time opened_at{};
  Time cleaned_at = Time::min();
  Time rest_until{};      // after a failure
  uint64_t editions = 0;  // a hash of those of the shelves that it was last stocked from

 private:
  struct Origin {
    Time time;  // when it was first seen
    bool survivors = false;
    Time spared_until{};  // after a live block of it could not be read
  };
  struct Scan {
    pb::Layer record;
    Revision revision = 0;
    Tally tally;
  };

  uint32_t live_in(const pool::StoredSegment& segment) const;
  uint32_t weight_of(const pool::StoredSegment& segment) const;
  uint64_t overcount(const pb::Layer& layer) const;

  absl::btree_map<pool::StoredSegment, Origin> segment_inventory_;
  std::optional<Scan> scan_;
  Time first_scanned_ = kNever;
  Time unweighed_since_ = kNever;
  Time next_weighing_ = kNever;
  Time next_search_ = Time::min();
};

}  // namespace millpond::cleaner
