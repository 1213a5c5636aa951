// Copying a disk from one format to another, with qemu-img.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace millpond::image {

struct Image {
  // An absolute path, which qemu-img never takes for a protocol, or a block graph.
  std::string location;
  std::string format;  // empty if the graph has it
  uint64_t size = 0;   // whole sectors
};

// An export, to which qemu-img reconnects for so long after a break.
Image nbd_export(const std::string& socket, const std::string& name, std::chrono::seconds patience);

// Is given the share that is done, and may throw.
using OnProgress = std::function<void(double)>;

const std::vector<std::string>& formats();

// `format` if it is not empty, else the one that the ending of `file` names, else raw. Throws
// kInvalid if `file` cannot hold it, or its name would say that it holds something else.
std::string export_format(const std::filesystem::path& file, const std::string& format);

enum class Target : uint8_t { kNewFile, kZeroedDisk, kUsedDevice };

void convert(const Image& from, const Image& to, Target target, const OnProgress& on_progress);

}  // namespace millpond::image
