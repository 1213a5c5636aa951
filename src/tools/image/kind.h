// What a file is, by its name and by its contents. Private to src/tools/image.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "tools/image/file.h"

namespace millpond::image {

struct Kind {
  enum class Family : uint8_t { kImage, kCompressed, kArchive, kForeign };

  std::string_view name;  // of an image, as --format takes it
  Family family;

  bool is_wrapper() const { return family == Family::kCompressed || family == Family::kArchive; }
  bool operator==(const Kind&) const = default;
};

inline constexpr Kind kRaw{"raw", Kind::Family::kImage};
inline constexpr Kind kVhd{"vhd", Kind::Family::kImage};

// In lower case, and without its dot.
std::string ending_of(const std::filesystem::path& path);
// `.img` names nothing: it is used for every format.
std::optional<Kind> kind_named_by(const std::filesystem::path& path);
// Whether the ending is one that disks' images have.
bool is_named_like_an_image(const std::filesystem::path& path);

// By its first bytes alone. What has no known mark is raw.
Kind kind_at_start(const File& file);
// Likewise, but a fixed VHD is told by its last bytes.
Kind kind_of(const File& file);

// The oldest kind has no mark but its header's checksum, in octal, which counts itself as spaces.
bool is_tar_header(std::string header);

}  // namespace millpond::image
