// VHD, VHDX and VDI: a header, and one table of large blocks. qemu-img follows none to a parent.
#include "runtime/base/units.h"
#include "tools/image/formats.h"

namespace millpond::image {
namespace {

using namespace std::string_view_literals;

constexpr uint64_t kFixedVhd = 2;
constexpr uint64_t kDynamicVhd = 3;
constexpr uint64_t kDifferencingVhd = 4;

constexpr auto kVhdxTable = "\x66\x77\xc2\x2d\x23\xf6\x00\x42\x9d\x64\x11\x5e\x9b\xfd\x4a\x08"sv;
constexpr auto kVhdxMetadata = "\x06\xa2\x7c\x8b\x90\x47\x9a\x4b\xb8\xfe\x57\x5f\x05\x0f\x88\x6e"sv;
constexpr auto kVhdxBlocks = "\x37\x67\xa1\xca\x36\xfa\x43\x4d\xb3\xb6\x33\xf0\xaa\x44\xe7\x6b"sv;
constexpr auto kVhdxSize = "\x24\x42\xa5\x2f\x1b\xcd\x76\x48\xb2\x11\x5d\xbe\xd8\x3b\xf4\xb8"sv;

Error only_changes(const File& file, std::string_view remedy) {
  return {Code::kInvalid,
          "{} is a differencing image: it holds only the changes to a parent. Merge the two first, "
          "with {}",
          file.name(), remedy};
}

// Requires each block of a disk of `size` that `place_of` finds, given its number.
void require_blocks(const File& file, uint64_t size, uint64_t block, uint64_t listed,
                    const std::function<std::optional<uint64_t>(uint64_t)>& place_of) {
  if (block == 0 || size > INT64_MAX || ceil_div(size, block) > listed) {
    throw file.damaged("its table of blocks is too short for its size");
  }
  for (uint64_t i = 0; i * block < size; ++i) {
    if (const auto place = place_of(i)) file.require(*place, std::min(block, size - i * block));
  }
}

// Early programs left off its last byte.
std::string fixed_vhd_footer(const File& file) {
  if (file.size() < kSectorBytes) return "";
  const std::string footer = file.peek(round_down(file.size() - 1, kSectorBytes), kSectorBytes);
  return footer.starts_with("conectix") && big<uint32_t>(footer, 60) == kFixedVhd ? footer : "";
}

// The entry with that identifier, in a VHDX's table of regions or of metadata.
std::string vhdx_entry(const File& file, std::string_view table, size_t first,
                       std::string_view identifier) {
  for (size_t at = first; at + 32 <= table.size(); at += 32) {
    if (table.substr(at).starts_with(identifier)) return std::string(table.substr(at, 32));
  }
  throw file.damaged("a part of its header is missing");
}

std::string vhdx_region(const File& file, std::string_view identifier) {
  const std::string entry = vhdx_entry(file, file.read(192 * kKiB, 64 * kKiB), 16, identifier);
  return file.read(little<uint64_t>(entry, 16), little<uint32_t>(entry, 24));
}

}  // namespace

bool is_fixed_vhd(const File& file) { return !fixed_vhd_footer(file).empty(); }

Layer examine_vhd(const File& file) {
  if (const std::string footer = fixed_vhd_footer(file); !footer.empty()) {
    // Its first bytes are the guest's, and qemu-img would believe them.
    const uint64_t size = round_down(big<uint64_t>(footer, 48), kSectorBytes);
    file.require(size, kSectorBytes - 1);
    Layer layer = examine_raw(file);
    layer.node["size"] = size;
    return layer;
  }
  const std::string footer = file.read(0, kSectorBytes);
  const uint64_t type = big<uint32_t>(footer, 60);
  if (type == kDifferencingVhd) throw only_changes(file, "Hyper-V's Merge-VHD");
  if (type != kDynamicVhd) throw file.damaged("its header is of no known type");
  const std::string header = file.read(big<uint64_t>(footer, 16), 2 * kSectorBytes);
  const std::string table = file.read(big<uint64_t>(header, 16), 4 * big<uint32_t>(header, 28));
  const uint64_t block = big<uint32_t>(header, 32);
  const uint64_t bitmap = round_up(block / kSectorBytes / 8, kSectorBytes);
  require_blocks(file, big<uint64_t>(footer, 48), block, table.size() / 4, [&](uint64_t i) {
    const uint64_t sector = big<uint32_t>(table, 4 * i);
    return sector == UINT32_MAX ? std::nullopt : std::optional(sector * kSectorBytes + bitmap);
  });
  // Unless it knows the maker, qemu-img goes by cylinders and heads, and drops the disk's end.
  return {
      .node = {{"driver", "vpc"}, {"file", bytes_of(file)}, {"force_size_calc", "current_size"}}};
}

Layer examine_vhdx(const File& file) {
  constexpr uint64_t kHasParent = 2;
  constexpr uint64_t kPresent = 6;
  const std::string metadata = vhdx_region(file, kVhdxMetadata);
  const auto item = [&](std::string_view identifier) {
    const std::string entry = vhdx_entry(file, metadata, 32, identifier);
    return little<uint64_t>(metadata, little<uint32_t>(entry, 16));
  };
  if ((item(kVhdxBlocks) >> 32 & kHasParent) != 0) throw only_changes(file, "Hyper-V's Merge-VHD");
  const uint64_t block = item(kVhdxBlocks) & UINT32_MAX;
  const std::string table = vhdx_region(file, kVhdxTable);
  require_blocks(file, item(kVhdxSize), block, table.size() / 8, [&](uint64_t i) {
    // The entries for each 4 GiB are followed by one for a bitmap.
    const uint64_t entry = little<uint64_t>(table, 8 * (i + i * block / (4 * kGiB)));
    return (entry & 7) == kPresent ? std::optional(round_down(entry, kMiB)) : std::nullopt;
  });
  return {.node = {{"driver", "vhdx"}, {"file", bytes_of(file)}}};
}

Layer examine_vdi(const File& file) {
  constexpr uint64_t kLastWholeType = 2;
  constexpr uint64_t kFirstAbsent = 0xffff'fffe;
  const std::string header = file.read(0, kSectorBytes);
  if (little<uint32_t>(header, 76) > kLastWholeType) {
    throw only_changes(file, "`VBoxManage clonemedium`");
  }
  if (little<uint32_t>(header, 380) != 0) {
    throw Error(Code::kInvalid, "{} has extra data with each block, which cannot be imported",
                file.name());
  }
  const uint64_t block = little<uint32_t>(header, 376);
  const std::string table =
      file.read(little<uint32_t>(header, 340), 4 * little<uint32_t>(header, 384));
  require_blocks(file, little<uint64_t>(header, 368), block, table.size() / 4, [&](uint64_t i) {
    const uint64_t number = little<uint32_t>(table, 4 * i);
    return number >= kFirstAbsent ? std::nullopt
                                  : std::optional(little<uint32_t>(header, 344) + number * block);
  });
  return {.node = {{"driver", "vdi"}, {"file", bytes_of(file)}}};
}

}  // namespace millpond::image
