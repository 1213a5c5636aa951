// A golden image: where its data lies, what that data is, and the order in which a boot reads it.
// It does not change, so threads share it.
#pragma once

#include <optional>
#include <vector>

#include "storm/mix.h"
#include "storm/recording.h"

namespace millpond::bench {

class Image {
 public:
  static constexpr uint32_t kExtentBytes = kMiB;

  // The data is in whole extents, scattered over the disk. The rest is a hole.
  Image(uint64_t seed, uint64_t size, uint64_t data_bytes, const Mix& mix = kSyntheticMix,
        Texture texture = Texture::kNoise);
  // The data is around what the system's recordings read in that much of their time.
  Image(uint64_t seed, uint64_t size, const System& system, Duration time);

  // The same, with other data in a tenth of its extents.
  Image patched() const;

  uint64_t size() const { return size_; }
  uint64_t data_bytes() const { return extents_.size() * extents_.front().length; }
  // In order, and all of one length.
  const std::vector<Range>& extents() const { return extents_; }
  std::vector<Range> patched_extents() const;
  // Reads hardly any block twice, since a guest has a cache of its own.
  const std::vector<Range>& boot_reads() const { return boot_reads_; }
  // Of what its clones write.
  Texture texture_of_writes() const {
    return texture_ == Texture::kImage ? Texture::kWrites : texture_;
  }

  bool has_data_at(uint64_t offset) const { return author_at(offset).has_value(); }
  Bytes contents(Range extent) const { return make_pattern(*author_at(extent.offset), extent); }
  // The sectors are within one block.
  bool matches(uint64_t offset, ByteSpan sectors) const;

 private:
  void plan_boot(const Sizes& sizes, Rng& rng);
  bool is_patched(size_t extent) const;
  std::optional<Author> author_at(uint64_t offset) const;

  uint64_t seed_;
  uint64_t size_;
  Texture texture_;
  bool patched_ = false;
  std::vector<Range> extents_;
  std::vector<Range> boot_reads_;
};

}  // namespace millpond::bench
