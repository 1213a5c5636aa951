#include "tools/image/convert.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/base/units.h"
#include "runtime/process/spawn.h"
#include "tools/image/kind.h"

namespace millpond::image {
namespace {

namespace fs = std::filesystem;

// Whether a new file in `folder` takes direct writes of one sector, and so an image of any size.
bool takes_direct_sectors(const fs::path& folder) {
  const int fd = ::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600);
  if (fd < 0) return false;
  const Bytes sector = Bytes::zeros(kSectorBytes);
  const bool taken = ::pwrite(fd, sector.data(), sector.size(), kSectorBytes) == kSectorBytes;
  ::close(fd);
  return taken;
}

// Filling the page cache costs several times the copy, and takes the memory of running guests. The
// other formats make small writes, which need it. Without it, QEMU pads a file to whole blocks.
std::string cache_mode(const Image& from, const Image& to, Target target) {
  const bool direct = target == Target::kNewFile && to.format == "raw" &&
                      from.size % kBlockBytes == 0 &&
                      takes_direct_sectors(fs::path(to.location).parent_path());
  return direct ? "none" : "writeback";
}

}  // namespace

Image nbd_export(const std::string& socket, const std::string& name,
                 std::chrono::seconds patience) {
  // QEMU doubles its pauses, so its first try after that long can be twice as late.
  patience *= 2;
  const nlohmann::json graph{{"driver", "nbd"},
                             {"server", {{"type", "unix"}, {"path", socket}}},
                             {"export", name},
                             {"open-timeout", patience.count()},
                             {"reconnect-delay", patience.count()}};
  return {.location = "json:" + nlohmann::json{{"file", graph}}.dump(), .format = "raw"};
}

const std::vector<std::string>& formats() {
  static const std::vector<std::string> names{"raw", "qcow2", "vmdk", "vhdx", "vhd", "vdi"};
  return names;
}

std::string export_format(const fs::path& file, const std::string& format) {
  const Kind named = kind_named_by(file).value_or(kRaw);
  if (named.is_wrapper() || (named.family == Kind::Family::kForeign && format.empty())) {
    throw Error(Code::kInvalid, "an export is one of {}, and cannot be a .{} file",
                fmt::join(formats(), ", "), ending_of(file));
  }
  std::string chosen = format.empty() ? std::string(named.name) : format;
  // The others count on a file that starts empty and ends where the image does.
  if (fs::is_block_file(file) && chosen != "raw" && chosen != "qcow2") {
    throw Error(Code::kInvalid, "a block device can hold raw or qcow2, but not {}", chosen);
  }
  return chosen;
}

void convert(const Image& from, const Image& to, Target target, const OnProgress& on_progress) {
  process::Command command{"qemu-img", "convert", "-p", "-m", "16"};
  command.insert(command.end(), {"-t", cache_mode(from, to, target)});
  if (!from.format.empty()) command.insert(command.end(), {"-f", from.format});
  command.insert(command.end(), {"-O", to.format == "vhd" ? "vpc" : to.format});
  // Writes out of order would scatter the clusters of a new image.
  if (to.format == "raw") command.emplace_back("-W");
  if (target != Target::kNewFile) command.emplace_back("-n");
  if (target == Target::kZeroedDisk) command.emplace_back("--target-is-zero");
  if (to.format == "vhd") command.insert(command.end(), {"-o", "force_size=on"});
  command.insert(command.end(), {from.location, to.location});

  double done = 0;
  const std::string said = process::run(command, [&](std::string_view output) {
    // Each report reads "    (12.34/100%)\r", and is written whole.
    if (const size_t open = output.rfind('('); open != std::string_view::npos) {
      done = std::strtod(std::string(output.substr(open + 1)).c_str(), nullptr) / 100;
    }
    on_progress(done);
  });
  // It writes an image's last tables as it closes the file. If that fails it says so, and exits 0.
  if (target == Target::kNewFile && said.contains("qemu-img: ")) {
    throw Error(Code::kIo, "the image could not be finished: {}", said);
  }
}

}  // namespace millpond::image
