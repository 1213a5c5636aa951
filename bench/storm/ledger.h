// Every write that one desktop has issued, and so what any read of it, or of a snapshot of it, may
// return. One thread uses it at a time.
//
// No two writes that overlap are in flight together, as in a guest. So the order in which writes
// were issued is the order in which each sector must take them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "storm/image.h"

namespace millpond::bench {

class Ledger {
 public:
  using Version = uint32_t;  // counts a desktop's writes, from 0

  // The time that a read or a snapshot took. It must hold the writes that were acknowledged before
  // it opened, must not hold those that were issued after it closed, and may hold the others.
  struct Window {
    Version issued_at_open = 0;
    absl::InlinedVector<Version, 4> in_flight_at_open;
    Version issued_at_close = 0;
  };

  // What a change leaves. After a trim, some storage may still hold what was there.
  enum class Effect : uint8_t { kData, kZeros, kZerosOrNone };

  Ledger(const Image& image, uint64_t seed) : image_(image), seed_(seed) {}

  const Image& image() const { return image_; }
  const std::vector<Range>& writes() const { return writes_; }
  bool being_written(Range range) const;
  // Whether a read there is of the image's data.
  bool shows_image(uint64_t offset) const;
  // Every block that a write has touched, in order.
  std::vector<Range> written_blocks() const;

  Version issue(Range range, Effect effect = Effect::kData);
  Bytes contents(Version version) const;
  void acknowledge(Version version);

  Window open_window() const;
  void close_window(Window& window) const { window.issued_at_close = writes_.size(); }

  // Nothing if `data` is right. Else what its first wrong sector holds instead.
  std::optional<std::string> check(uint64_t offset, ByteSpan data, const Window& window) const;

 private:
  using History = std::span<const Version>;

  Author author_of(Version version) const;
  bool shows(Version version, uint64_t offset, ByteSpan sector) const;
  History history_of(uint64_t block) const;
  bool permitted(uint64_t offset, ByteSpan sector, History history, const Window& window) const;
  std::string identify(uint64_t offset, ByteSpan sector, const Window& window) const;

  const Image& image_;
  uint64_t seed_;
  std::vector<Range> writes_;    // by version
  std::vector<Effect> effects_;  // by version
  absl::InlinedVector<Version, 4> in_flight_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Version, 4>> histories_;  // by block
};

}  // namespace millpond::bench
