// VMDK: a descriptor in text that lists extents, or one sparse extent with its descriptor inside.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>
#include <vector>

#include "runtime/base/units.h"
#include "tools/image/formats.h"

namespace millpond::image {
namespace {

constexpr uint64_t kLongestDescriptor = kMiB;
constexpr std::string_view kNoParent = "ffffffff";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

struct Extent {
  uint64_t sectors = 0;
  std::string type;
  std::string name;
  uint64_t first_sector = 0;
};

struct Descriptor {
  std::map<std::string, std::string> values;  // by key, in lower case
  std::vector<Extent> extents;

  // In the form in which it is compared.
  std::string id(const std::string& key) const {
    uint32_t number = UINT32_MAX;
    if (values.contains(key) && !absl::SimpleHexAtoi(values.at(key), &number)) number = 0;
    return fmt::format("{:08x}", number);
  }
};

std::vector<std::string> words_of(absl::string_view text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \t"), absl::SkipEmpty());
}

// ACCESS SECTORS TYPE "NAME" FIRST_SECTOR
std::optional<Extent> parse_extent(const std::string& line) {
  const std::vector<std::string> parts = absl::StrSplit(line, '"');
  const std::vector<std::string> words = words_of(parts.front());
  Extent extent;
  if (words.size() != 3 || (words[0] != "RW" && words[0] != "RDONLY")) return {};
  if (!absl::SimpleAtoi(words[1], &extent.sectors) || extent.sectors > INT64_MAX / kSectorBytes) {
    return {};
  }
  extent.type = words[2];
  if (extent.type == "ZERO") return extent;
  if (parts.size() != 3) return {};
  extent.name = parts[1];
  const std::vector<std::string> rest = words_of(parts[2]);
  if (!rest.empty() && !absl::SimpleAtoi(rest[0], &extent.first_sector)) return {};
  return extent.first_sector <= INT64_MAX / kSectorBytes ? std::optional(extent) : std::nullopt;
}

std::string descriptor_text(const File& file) {
  const std::string header = file.peek(0, kSectorBytes);
  if (header.starts_with("COWD")) return "";
  if (header.starts_with("KDMV")) {
    file.require(0, kSectorBytes);
    const uint64_t sector = little<uint64_t>(header, 28);
    const uint64_t length = little<uint64_t>(header, 36) * kSectorBytes;
    return sector == 0 ? "" : file.read(sector * kSectorBytes, length);
  }
  if (file.size() > kLongestDescriptor) throw file.damaged("its descriptor is absurdly long");
  return file.read(0, file.size());
}

Descriptor read_descriptor(const File& file) {
  std::string text = descriptor_text(file);
  text.resize(std::min(text.size(), text.find('\0')));
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  Descriptor descriptor;
  for (const absl::string_view whole : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
    const std::string line(absl::StripAsciiWhitespace(whole));
    if (line.empty() || line.starts_with('#')) continue;
    if (const size_t equals = line.find('='); equals < line.find('"')) {
      const std::string key(absl::StripAsciiWhitespace(line.substr(0, equals)));
      std::string value(absl::StripAsciiWhitespace(line.substr(equals + 1)));
      std::erase(value, '"');
      descriptor.values[absl::AsciiStrToLower(key)] = value;
    } else if (const std::optional<Extent> extent = parse_extent(line)) {
      descriptor.extents.push_back(*extent);
    } else {
      throw file.damaged(fmt::format("the line '{}' cannot be read", printable(line)));
    }
  }
  return descriptor;
}

// The tables of a sparse extent. Places and lengths are in sectors.
struct Grains {
  uint64_t capacity;
  uint64_t grain;
  uint64_t directory;
  uint64_t table_entries;
  bool compressed = false;
};

Grains read_grains(const File& file) {
  std::string header = file.read(0, kSectorBytes);
  if (header.starts_with("COWD")) {
    return {.capacity = little<uint32_t>(header, 12),
            .grain = little<uint32_t>(header, 16),
            .directory = little<uint32_t>(header, 20),
            .table_entries = 4096};
  }
  if (!header.starts_with("KDMV")) throw file.damaged("it does not start as a sparse extent does");
  // qemu-img would take it for a descriptor, and open the files that that names.
  if (little<uint64_t>(header, 12) == 0) throw file.damaged("it has no capacity");
  if (little<uint64_t>(header, 56) == UINT64_MAX) {
    // A stream's tables are known only at its end, where its header is repeated.
    file.require(0, 4 * kSectorBytes);
    header = file.read(file.size() - 2 * kSectorBytes, kSectorBytes);
    if (!header.starts_with("KDMV")) {
      throw Error(Code::kInvalid, "{} is cut short: its footer is missing", file.name());
    }
  }
  return {.capacity = little<uint64_t>(header, 12),
          .grain = little<uint64_t>(header, 20),
          .directory = little<uint64_t>(header, 56),
          .table_entries = little<uint32_t>(header, 44),
          .compressed = little<uint16_t>(header, 77) != 0};
}

// Returns its capacity.
uint64_t require_grains(const File& file) {
  const Grains grains = read_grains(file);
  if (grains.grain == 0 || grains.grain > UINT32_MAX || grains.table_entries == 0 ||
      grains.capacity > INT64_MAX / kSectorBytes) {
    throw file.damaged("its grains have an impossible size");
  }
  const uint64_t span = grains.grain * grains.table_entries;
  const std::string directory =
      file.read(grains.directory * kSectorBytes, 4 * ceil_div(grains.capacity, span));
  uint64_t last = 0;
  for (uint64_t i = 0; i < directory.size() / 4; ++i) {
    const uint64_t place = little<uint32_t>(directory, 4 * i);
    if (place == 0) continue;
    const std::string table = file.read(place * kSectorBytes, 4 * grains.table_entries);
    for (uint64_t j = 0; j < grains.table_entries; ++j) {
      const uint64_t sector = little<uint32_t>(table, 4 * j);
      const uint64_t start = i * span + j * grains.grain;
      if (sector <= 1 || start >= grains.capacity) continue;  // absent, or zeros
      last = std::max(last, sector * kSectorBytes);
      if (grains.compressed) continue;
      file.require(sector * kSectorBytes,
                   std::min(grains.grain, grains.capacity - start) * kSectorBytes);
    }
  }
  if (grains.compressed && last != 0) {
    file.require(last + 12, little<uint32_t>(file.read(last, 12), 8));
  }
  return grains.capacity;
}

// The extent's line in the descriptor that qemu-img is given.
std::string checked_line(const File& file, const Extent& extent, bool is_last,
                         Relatives& relatives) {
  const uint64_t bytes = extent.sectors * kSectorBytes;
  if (extent.type == "SPARSE" || extent.type == "VMFSSPARSE") {
    const FilePtr part = relatives.open(file, extent.name);
    const uint64_t capacity = require_grains(*part);
    if (capacity < extent.sectors || (capacity > extent.sectors && !is_last)) {
      throw file.damaged(fmt::format("{} is not of the size that it lists", part->name()));
    }
    return fmt::format("RW {} SPARSE \"{}\"\n", extent.sectors, part->handle());
  }
  if (extent.type != "FLAT" && extent.type != "VMFS" && extent.type != "ZERO") {
    throw Error(Code::kInvalid,
                "{} has an extent of type {}, which cannot be imported. Have VMware clone or "
                "export the disk first",
                file.name(), printable(extent.type));
  }
  const FilePtr part = extent.type == "ZERO" ? relatives.keep(File::in_memory("", bytes))
                                             : relatives.open(file, extent.name);
  part->require(extent.first_sector * kSectorBytes, bytes);
  return fmt::format("RW {} FLAT \"{}\" {}\n", extent.sectors, part->handle(), extent.first_sector);
}

FilePtr rewrite_descriptor(const File& file, const Descriptor& descriptor, Relatives& relatives) {
  if (descriptor.extents.empty()) throw file.damaged("it lists no extents");
  // A cut at the end of a line leaves a good descriptor of a smaller disk. Those of several extents
  // are written by programs, which all go on to the disk's geometry.
  const auto after = descriptor.values.lower_bound("ddb.");
  const auto type = descriptor.values.find("createtype");
  if (type != descriptor.values.end() && type->second.starts_with("twoGb") &&
      (after == descriptor.values.end() || !after->first.starts_with("ddb."))) {
    throw Error(Code::kInvalid, "{} is cut short: it ends in its list of extents", file.name());
  }
  std::string text = fmt::format("version=1\nCID={}\nparentCID={}\ncreateType=\"vmfs\"\n",
                                 descriptor.id("cid"), descriptor.id("parentcid"));
  for (const Extent& extent : descriptor.extents) {
    text += checked_line(file, extent, &extent == &descriptor.extents.back(), relatives);
  }
  return relatives.keep(File::in_memory(text, text.size()));
}

}  // namespace

Layer examine_vmdk(const File& file, Relatives& relatives) {
  Descriptor descriptor = read_descriptor(file);
  Layer layer{.node = {{"driver", "vmdk"}, {"file", bytes_of(file)}, {"backing", nullptr}},
              .parent = descriptor.values["parentfilenamehint"],
              .parent_format = "vmdk"};
  if (layer.parent.empty() && descriptor.id("parentcid") != kNoParent) {
    throw Error(Code::kInvalid, "{} holds only the changes to a parent, and does not name it",
                file.name());
  }
  if (starts_a_vmdk_descriptor(file.peek(0, kBlockBytes))) {
    layer.node["file"] = bytes_of(*rewrite_descriptor(file, descriptor, relatives));
  } else if (require_grains(file); descriptor.extents.size() != 1) {
    throw Error(Code::kInvalid,
                "{} is only one extent of a disk. Import the small .vmdk file that lists it",
                file.name());
  }
  return layer;
}

bool starts_a_vmdk_descriptor(std::string_view start) {
  if (start.starts_with(kByteOrderMark)) start.remove_prefix(kByteOrderMark.size());
  if (start.starts_with("KDMV") || start.starts_with("COWD")) return false;
  const std::string text = absl::AsciiStrToLower(std::string(start.substr(0, start.find('\0'))));
  return text.starts_with("# disk descriptorfile") ||
         (text.contains("createtype") && text.contains("version"));
}

void require_same_vmdk_parent(const File& child, const File& parent) {
  if (read_descriptor(child).id("parentcid") == read_descriptor(parent).id("cid")) return;
  throw Error(Code::kInvalid, "{} has changed since {} was made from it, or is another disk",
              parent.name(), child.name());
}

}  // namespace millpond::image
