// The blocks of an image that its clones read at boot, worked out from the boots on record.
//
// Order is only a guide to what should be fetched first. So boots may differ in it, and what only
// one of them read is left out.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "protocol/images/images.pb.h"
#include "storage/map/extent.h"

namespace millpond::cache {

// Distinct blocks, in the order in which they were first added.
class Trail {
 public:
  static constexpr uint64_t kLongestRange = 64;

  // Passes to `known`, if there is one, the parts that it had already.
  void add(map::BlockRange range);
  void add(map::BlockRange range, absl::FunctionRef<void(map::BlockRange)> known);
  // The ranges so far will not change, though the last could have grown.
  void seal() { sealed_ = ranges_.size(); }

  const std::vector<map::BlockRange>& ranges() const { return ranges_; }
  uint64_t blocks() const { return blocks_; }
  // If it has `block`: the index of its range.
  std::optional<uint32_t> place_of(uint64_t block) const;

 private:
  struct Row {
    uint64_t blocks = 0;                      // a bit for each
    absl::InlinedVector<uint32_t, 4> ranges;  // those that touch it
  };

  void append(map::BlockRange range);

  absl::flat_hash_map<uint64_t, Row> rows_;
  std::vector<map::BlockRange> ranges_;
  uint64_t blocks_ = 0;
  size_t sealed_ = 0;
};

// The most that counts as one boot.
inline constexpr uint64_t kMostBootBlocks = 2 * kGiB / kBlockBytes;
inline constexpr size_t kMostBootRanges = 32768;
inline constexpr Duration kLongestBoot = 10min;
inline constexpr Duration kLongestLull = 1min;

// What no guest is about to read is fetched at no more than 250 MiB a second.
inline constexpr Duration kLeastTimePerBlock = 16us;

pb::BootPart encode_part(std::span<const map::BlockRange> ranges);

class BootSet {
 public:
  // A block belongs once two boots have read it, or one that is `believed`. The parts of one
  // boot never overlap. Ranges that make no sense are left out.
  void count(const pb::BootPart& part, bool believed);
  void add(map::BlockRange range);

  // It only grows.
  const Trail& members() const { return members_; }

 private:
  Trail seen_;
  Trail members_;
};

}  // namespace millpond::cache
