#include "tools/cli/image.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/base/units.h"
#include "runtime/process/spawn.h"
#include "tools/cli/output.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kLongestChain = 1'000;

// qemu-img calls VHD "vpc".
std::string qemu_name(const std::string& format) { return format == "vhd" ? "vpc" : format; }

bool is_supported(const std::string& qemu_format) {
  return std::ranges::any_of(image_formats(),
                             [&](const std::string& f) { return qemu_name(f) == qemu_format; });
}

// Reads the file's header, and follows nothing. An empty `format` is guessed.
Json describe(const std::string& file, const std::string& format) {
  process::Command command{"qemu-img", "info", "--output=json", file};
  if (!format.empty()) command.insert(command.end(), {"-f", format});
  return Json::parse(process::output_of(command));
}

std::string backing_file(const Json& info) {
  return info.value("full-backing-filename", info.value("backing-filename", ""));
}

// The files, other than itself, that hold this image's contents.
std::vector<std::string> other_files(const Json& info) {
  const Json details = info.value("/format-specific/data"_json_pointer, Json::object());
  std::vector<std::string> files{backing_file(info), details.value("data-file", "")};
  for (const Json& extent : details.value("extents", Json::array()))
    files.push_back(extent.at("filename"));
  std::erase(files, "");
  std::erase(files, info.at("filename").get<std::string>());
  return files;
}

bool is_inside(const fs::path& file, const fs::path& folder) {
  return file.is_absolute() &&
         *fs::weakly_canonical(file).lexically_relative(folder).begin() != "..";
}

void require_confined(const fs::path& image, Json info) {
  const fs::path folder = fs::canonical(image.parent_path());
  for (int depth = 0; depth < kLongestChain; ++depth) {
    for (const std::string& file : other_files(info)) {
      if (!is_inside(file, folder)) {
        throw Error(Code::kInvalid,
                    "{} refers to '{}', outside its folder. Give --trust to import that too",
                    image.string(), file);
      }
    }
    if (backing_file(info).empty()) return;
    info = describe(backing_file(info), info.value("backing-filename-format", ""));
  }
  throw Error(Code::kInvalid, "the backing files of {} go round in a circle", image.string());
}

void require_unambiguous(const fs::path& file, const Json& info) {
  const std::string format = info.at("format");
  if (!is_supported(format)) {
    throw Error(
        Code::kInvalid,
        "{} looks like {}, which is none of {}. Give --format raw to import its bytes as they are",
        file.string(), format, fmt::join(image_formats(), ", "));
  }
  if (const std::vector<std::string> others = other_files(info); !others.empty()) {
    throw Error(Code::kInvalid,
                "{0} looks like a {1} image that refers to '{2}', but a guest can make a raw "
                "image look so. Say which it is, with --format raw or --format {1}",
                file.string(), format, others.front());
  }
}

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

const std::vector<std::string>& image_formats() {
  static const std::vector<std::string> formats{"raw", "qcow2", "vmdk", "vhdx", "vhd", "vdi"};
  return formats;
}

std::optional<std::string> declared_format(const fs::path& file, const std::string& format) {
  if (!format.empty()) return qemu_name(format);
  for (const std::string& known : image_formats()) {
    if (absl::AsciiStrToLower(file.extension().string()) == "." + known) return qemu_name(known);
  }
  return {};
}

Image inspect_image(const fs::path& file, const std::string& format, bool trust) {
  if (!fs::exists(file)) throw Error(Code::kNotFound, "there is no file {}", file.string());
  if (!fs::is_regular_file(file) && !fs::is_block_file(file)) {
    throw Error(Code::kInvalid, "{} is neither a file nor a block device", file.string());
  }
  const fs::path absolute = fs::absolute(file);
  std::optional<std::string> declared = declared_format(file, format);
  if (!declared && fs::is_block_file(file)) declared = "raw";

  Json info;
  try {
    info = describe(absolute, declared.value_or(""));
  } catch (const Error& error) {
    if (error.code() != Code::kIo || declared == "raw") throw;
    throw Error(Code::kInvalid, "{}\nIf it is a raw image, give --format raw", error.what());
  }
  if (!declared) require_unambiguous(file, info);
  if (!trust) require_confined(absolute, info);
  return {.location = absolute,
          .format = info.at("format"),
          .size = round_up(info.at("virtual-size"), kSectorBytes)};
}

void convert_image(const Image& from, const Image& to, Target target,
                   const std::function<void(double)>& on_progress) {
  process::Command command{
      "qemu-img", "convert",   "-p", "-m",     "16", "-t", cache_mode(from, to, target),
      "-f",       from.format, "-O", to.format};
  // Writes out of order would scatter the clusters of a new image.
  if (to.format == "raw") command.emplace_back("-W");
  if (target != Target::kNewFile) command.emplace_back("-n");
  if (target == Target::kZeroedDisk) command.emplace_back("--target-is-zero");
  if (to.format == "vpc") command.insert(command.end(), {"-o", "force_size=on"});
  command.insert(command.end(), {from.location, to.location});

  double done = 0;
  process::run(command, [&](std::string_view output) {
    // Each report reads "    (12.34/100%)\r", and is written whole.
    if (const size_t open = output.rfind('('); open != std::string_view::npos) {
      done = std::strtod(std::string(output.substr(open + 1)).c_str(), nullptr) / 100;
    }
    on_progress(done);
  });
}

}  // namespace millpond::cli
