// Image files, read and written by qemu-img.
//
// An image's header can name other files, which qemu-img would read into the disk. A guest chooses
// the first bytes of a raw image, and a stranger those of a downloaded one. So other files are
// followed only if the operator has said what the format is, and only in the image's own folder.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace millpond::cli {

struct Image {
  std::string
      location;        // an absolute path, which qemu-img never takes for a protocol, or an NBD URI
  std::string format;  // as qemu-img names it
  uint64_t size = 0;   // whole sectors
};

const std::vector<std::string>& image_formats();

// `format` if it is not empty, else the one that the ending of `file` names, if any.
std::optional<std::string> declared_format(const std::filesystem::path& file,
                                           const std::string& format);

// Throws kInvalid if the image refers to a file that it should not, unless `trust` is set.
Image inspect_image(const std::filesystem::path& file, const std::string& format, bool trust);

enum class Target : uint8_t { kNewFile, kZeroedDisk, kUsedDevice };

// Copies `from` to `to`. `on_progress` is given the share that is done, and may throw.
void convert_image(const Image& from, const Image& to, Target target,
                   const std::function<void(double)>& on_progress);

}  // namespace millpond::cli
