// A raw image has no header, but what is on the disk usually says how long it is.
#include "runtime/base/units.h"
#include "tools/image/formats.h"

namespace millpond::image {
namespace {

uint64_t length_by_mbr(std::string_view start) {
  constexpr uint64_t kProtective = 0xee;
  if (little<uint16_t>(start, 510) != 0xaa55) return 0;
  uint64_t sectors = 0;
  for (size_t entry = 446; entry < 510; entry += 16) {
    // A file system's boot sector has the same mark, and code here.
    if ((little<uint8_t>(start, entry) & 0x7f) != 0) return 0;
    const uint64_t type = little<uint8_t>(start, entry + 4);
    if (type == 0 || type == kProtective) continue;
    sectors =
        std::max(sectors, little<uint32_t>(start, entry + 8) + little<uint32_t>(start, entry + 12));
  }
  return sectors * kSectorBytes;
}

uint64_t length_by_gpt(std::string_view start) {
  // The header is in the second sector, of either size, and says which one holds its twin.
  for (const uint64_t sector : {kSectorBytes, kBlockBytes}) {
    if (start.size() < sector || !start.substr(sector).starts_with("EFI PART")) continue;
    return (little<uint64_t>(start, sector + 32) + 1) * sector;
  }
  return 0;
}

uint64_t length_by_ext4(std::string_view start) {
  constexpr size_t kSuper = 1024;
  constexpr uint64_t kLargeCounts = 0x80;
  const uint64_t shift = little<uint32_t>(start, kSuper + 24);
  if (little<uint16_t>(start, kSuper + 56) != 0xef53 || shift > 6) return 0;
  uint64_t blocks = little<uint32_t>(start, kSuper + 4);
  if ((little<uint32_t>(start, kSuper + 96) & kLargeCounts) != 0) {
    blocks |= little<uint32_t>(start, kSuper + 336) << 32;
  }
  return blocks * (kKiB << shift);
}

uint64_t length_by_xfs(std::string_view start) {
  return start.starts_with("XFSB") ? big<uint32_t>(start, 4) * big<uint64_t>(start, 8) : 0;
}

}  // namespace

nlohmann::json bytes_of(const File& file) {
  return {{"driver", file.is_device() ? "host_device" : "file"}, {"filename", file.handle()}};
}

Layer examine_raw(const File& file) {
  return {.node = {{"driver", "raw"}, {"file", bytes_of(file)}}};
}

uint64_t length_claimed_by_contents(const File& file) {
  const std::string start = file.peek(0, 2 * kBlockBytes);
  for (const auto length_by : {length_by_gpt, length_by_mbr, length_by_ext4, length_by_xfs}) {
    if (const uint64_t length = length_by(start); length != 0) return length;
  }
  return 0;
}

}  // namespace millpond::image
