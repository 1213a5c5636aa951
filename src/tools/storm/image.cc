#include "tools/storm/image.h"

#include <algorithm>

namespace millpond::bench {
namespace {

// A boot reads a file in up to this many neighbouring requests, and then goes elsewhere.
constexpr uint64_t kMaxReadsOfFile = 8;

}  // namespace

Image::Image(uint64_t seed, uint64_t size, uint64_t data_bytes, const Mix& mix)
    : seed_(seed), size_(size) {
  const uint64_t count = std::min(ceil_div(data_bytes, kExtentBytes), size / kExtentBytes);
  CHECK(count > 0);
  stride_ = round_down(size / count, kBlockBytes);
  Dice dice(derive(seed, 1));
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t slack = dice.below(stride_ - kExtentBytes + 1);
    extents_.push_back({i * stride_ + round_down(slack, kBlockBytes), kExtentBytes});
  }
  plan_boot(mix.read_sizes, dice);
}

void Image::plan_boot(const Sizes& sizes, Dice& dice) {
  std::vector<std::vector<Range>> files(1);
  uint64_t left_in_file = 1;
  for (const Range extent : extents_) {
    for (uint64_t at = extent.offset; at < extent.end();) {
      Range read = draw_shape(sizes, dice);
      read.offset += at;
      read.length = std::min<uint64_t>(read.length, extent.end() - read.offset);
      at = round_up(read.end(), kBlockBytes);
      files.back().push_back(read);
      if (--left_in_file == 0) {
        files.emplace_back();
        left_in_file = 1 + dice.below(kMaxReadsOfFile);
      }
    }
  }
  std::ranges::shuffle(files, dice);
  for (const auto& file : files) boot_reads_.insert(boot_reads_.end(), file.begin(), file.end());
}

bool Image::matches(uint64_t offset, ByteSpan sector) const {
  const uint64_t stretch = offset / stride_;
  if (stretch < extents_.size() && extents_[stretch].contains(offset)) {
    return matches_pattern(seed_, offset, sector);
  }
  static constexpr std::array<uint8_t, kSectorBytes> kHole{};
  return std::memcmp(sector.data(), kHole.data(), kHole.size()) == 0;
}

}  // namespace millpond::bench
