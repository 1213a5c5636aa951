#include "sim/checker/stamp.h"

#include <array>

#include "runtime/base/units.h"

namespace millpond::sim {

namespace {

// A sector's first word is this, with its stamp in the low half.
constexpr uint64_t kMark = uint64_t{0xd15c'7a6e} << 32;

using Sector = std::array<uint64_t, kSectorBytes / sizeof(uint64_t)>;

Sector contents(Stamp stamp, uint64_t number) {
  Sector sector{};
  if (stamp == kZeros) return sector;
  const uint64_t base = (number + 1) * 0x9e3779b97f4a7c15 ^ stamp * 0xc2b2ae3d27d4eb4f;
  // No word but the first has its top bit set, so none can pass for the mark.
  // Every third write compresses well, but half of those have one block in eight that does not.
  const bool is_odd_one = stamp % 2 == 0 && (number * kSectorBytes / kBlockBytes) % 8 == 7;
  const uint64_t step = stamp % 3 == 0 && !is_odd_one ? 0 : 0x2545f4914f6cdd1d;
  for (size_t i = 1; i < sector.size(); ++i) sector[i] = (base + i * step) >> 1;
  sector[0] = kMark | stamp;
  return sector;
}

}  // namespace

Bytes stamped_sectors(Stamp stamp, uint64_t first, uint32_t count) {
  Bytes data = Bytes::allocate(count * kSectorBytes);
  for (uint32_t i = 0; i < count; ++i) {
    std::memcpy(data.mutable_data() + i * kSectorBytes, contents(stamp, first + i).data(),
                kSectorBytes);
  }
  return data;
}

std::vector<Stamp> read_stamps(ByteSpan data, uint64_t first) {
  std::vector<Stamp> stamps(data.size() / kSectorBytes);
  for (size_t i = 0; i < stamps.size(); ++i) {
    const auto sector = load<Sector>(data, i * kSectorBytes);
    const auto claimed = static_cast<Stamp>(sector[0]);
    stamps[i] = sector == contents(claimed, first + i) ? claimed : kGarbage;
  }
  return stamps;
}

std::vector<Stamp> find_stamps(ByteSpan stored) {
  std::vector<Stamp> stamps;
  for (size_t at = 0; at + sizeof(uint64_t) <= stored.size(); at += sizeof(uint64_t)) {
    // A packed record starts with two bytes of LZ4's own, and then its first word as it is.
    const bool packed =
        at % kSectorBytes == 0 && load<uint64_t>(stored, at + 2) >> 32 == kMark >> 32;
    const auto word = load<uint64_t>(stored, packed ? at + 2 : at);
    if (word >> 32 != kMark >> 32) continue;
    stamps.push_back(static_cast<Stamp>(word));
    // A packed record may show a mark anywhere, and the next record begins with the next sector.
    at = round_down(at, kSectorBytes) + kSectorBytes - sizeof(uint64_t);
  }
  return stamps;
}

}  // namespace millpond::sim
