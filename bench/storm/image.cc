#include "storm/image.h"

#include <algorithm>

namespace millpond::bench {
namespace {

// A boot reads a file in up to this many neighbouring requests, and then goes elsewhere.
constexpr uint64_t kMaxReadsOfFile = 8;
constexpr size_t kPatchEvery = 10;

}  // namespace

Image::Image(uint64_t seed, uint64_t size, uint64_t data_bytes, const Mix& mix, Texture texture)
    : seed_(seed), size_(size), texture_(texture) {
  const uint64_t count = std::min(ceil_div(data_bytes, kExtentBytes), size / kExtentBytes);
  CHECK(count > 0);
  const uint64_t stride = round_down(size / count, kBlockBytes);
  Rng rng(derive(seed, 1));
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t slack = rng.below(stride - kExtentBytes + 1);
    extents_.push_back({i * stride + round_down(slack, kBlockBytes), kExtentBytes});
  }
  plan_boot(mix.read_sizes, rng);
}

Image::Image(uint64_t seed, uint64_t size, const System& system, Duration time)
    : seed_(seed),
      size_(size),
      texture_(Texture::kImage),
      extents_(extents_read(system, time)),
      boot_reads_(reads_of_image(system.for_tuning.front(), time)) {}

void Image::plan_boot(const Sizes& sizes, Rng& rng) {
  std::vector<std::vector<Range>> files(1);
  uint64_t left_in_file = 1;
  for (const Range extent : extents_) {
    for (uint64_t at = extent.offset; at < extent.end();) {
      Range read = draw_shape(sizes, rng);
      read.offset += at;
      read.length = std::min<uint64_t>(read.length, extent.end() - read.offset);
      at = round_up(read.end(), kBlockBytes);
      files.back().push_back(read);
      if (--left_in_file == 0) {
        files.emplace_back();
        left_in_file = 1 + rng.below(kMaxReadsOfFile);
      }
    }
  }
  std::ranges::shuffle(files, rng);
  for (const auto& file : files) boot_reads_.insert(boot_reads_.end(), file.begin(), file.end());
}

Image Image::patched() const {
  Image image = *this;
  image.patched_ = true;
  return image;
}

bool Image::is_patched(size_t extent) const { return patched_ && extent % kPatchEvery == 0; }

std::vector<Range> Image::patched_extents() const {
  std::vector<Range> patch;
  for (size_t i = 0; i < extents_.size(); ++i) {
    if (is_patched(i)) patch.push_back(extents_[i]);
  }
  return patch;
}

std::optional<Author> Image::author_at(uint64_t offset) const {
  const auto extent = std::ranges::upper_bound(extents_, offset, {}, &Range::end);
  if (extent == extents_.end() || !extent->contains(offset)) return std::nullopt;
  return Author{is_patched(extent - extents_.begin()) ? derive(seed_, 2) : seed_, texture_};
}

bool Image::matches(uint64_t offset, ByteSpan sectors) const {
  const std::optional<Author> author = author_at(offset);
  return author ? matches_pattern(*author, offset, sectors) : holds_zeros(sectors);
}

}  // namespace millpond::bench
