// A golden image: where its data lies, what that data is, and the order in which a boot reads it.
// It does not change, so threads share it.
#pragma once

#include <vector>

#include "tools/storm/mix.h"

namespace millpond::bench {

class Image {
 public:
  static constexpr uint32_t kExtentBytes = kMiB;

  // The data is in whole extents, scattered over the disk. The rest is a hole.
  Image(uint64_t seed, uint64_t size, uint64_t data_bytes, const Mix& mix = kSyntheticMix);

  uint64_t size() const { return size_; }
  const std::vector<Range>& extents() const { return extents_; }
  // Reads no block twice, since a guest has a cache of its own.
  const std::vector<Range>& boot_reads() const { return boot_reads_; }

  Bytes contents(Range extent) const { return make_pattern(seed_, extent); }
  bool matches(uint64_t offset, ByteSpan sector) const;

 private:
  void plan_boot(const Sizes& sizes, Dice& dice);

  uint64_t seed_;
  uint64_t size_;
  uint64_t stride_;  // there is one extent in each stretch of this many bytes
  std::vector<Range> extents_;
  std::vector<Range> boot_reads_;
};

}  // namespace millpond::bench
