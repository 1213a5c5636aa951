#include "tools/image/source.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "runtime/base/units.h"
#include "runtime/process/spawn.h"
#include "tools/image/chain.h"
#include "tools/image/checksums.h"
#include "tools/image/unpack.h"

namespace millpond::image {
namespace {

// A compressed disk in a compressed archive has three. Some files unpack to themselves.
constexpr int kMostWrappers = 4;
constexpr std::string_view kAsItIs = "Give --format raw to import its bytes as they are";

// A file, and those that it came with if it is out of an archive.
struct Found {
  FilePtr file;
  std::vector<FilePtr> members;
};

// A program or a kernel, for any firmware, or the files that a kernel starts with.
bool is_for_booting(const File& member) {
  constexpr auto kMarks = std::to_array<std::pair<size_t, std::string_view>>(
      {{0, "\177ELF"}, {0x202, "HdrS"}, {0x38, "ARM\x64"}, {0x38, "RSC\5"}, {0, "07070"}});
  return std::ranges::any_of(kMarks, [&](const auto& mark) {
    return member.peek(mark.first, mark.second.size()) == mark.second;
  });
}

// What comes with a VM and may look like a disk: a CD, its firmware, its memory, its kernel.
bool is_accessory(const File& member) {
  constexpr std::array kEndings{"iso", "fd", "nvram", "vmem", "vmss", "vmsn"};
  return std::ranges::count(kEndings, ending_of(member.path())) != 0 || is_for_booting(member);
}

bool looks_like_a_disk(const File& member) {
  const Kind kind = kind_of(member);
  if (kind.is_wrapper()) {
    return is_named_like_an_image(member.path().stem()) || ending_of(member.path()) == "ova";
  }
  if (is_named_like_an_image(member.path())) return true;
  if (kind != kRaw) return kind.family == Kind::Family::kImage;
  return !is_accessory(member) && length_claimed_by_contents(member) != 0;
}

// A raw disk need have no mark and no ending. What is packed is judged by what it holds.
bool may_be_another_disk(const File& member, const File& disk, int depth = 0) {
  constexpr uint64_t kLeastDiskBytes = 64 * kKiB;
  if (is_accessory(member)) return false;
  const Kind kind = kind_of(member);
  if (!kind.is_wrapper()) {
    return looks_like_a_disk(member) ||
           (member.size() >= std::min(kLeastDiskBytes, disk.size() + 1) &&
            member.size() % kSectorBytes == 0);
  }
  if (depth == kMostWrappers) return true;
  const OnProgress quietly = [](double /*part*/) {};
  const std::vector<FilePtr> inside = kind.family == Kind::Family::kCompressed
                                          ? std::vector{decompress(member, kind, quietly)}
                                          : extract(member, kind, quietly);
  return std::ranges::any_of(
      inside, [&](const FilePtr& each) { return may_be_another_disk(*each, disk, depth + 1); });
}

// The one that looks like a disk, and is not a part of another.
FilePtr disk_among(const std::vector<FilePtr>& members, const File& archive) {
  std::vector<FilePtr> disks = members;
  std::erase_if(disks, [](const FilePtr& member) { return !looks_like_a_disk(*member); });
  if (disks.empty() && members.size() == 1 && members.front()->size() % kSectorBytes == 0) {
    return members.front();
  }
  std::set<FilePtr> parts;
  std::optional<Error> fault;
  for (const FilePtr& disk : disks) {
    Chain chain(disk, kind_of(*disk), Chain::Reach::kArchive, members);
    try {
      chain.examine();
    } catch (const Error& error) {
      if (!fault && chain.files().size() > 1) fault = error;
    }
    parts.insert(chain.files().begin() + 1, chain.files().end());
  }
  std::erase_if(disks, [&](const FilePtr& disk) { return parts.contains(disk); });
  if (disks.size() == 1) {
    for (const FilePtr& member : members) {
      if (member != disks.front() && !parts.contains(member) &&
          may_be_another_disk(*member, *disks.front())) {
        disks.push_back(member);
      }
    }
  }
  if (disks.size() == 1) return disks.front();
  if (fault) throw Error(*fault);
  if (disks.empty()) throw Error(Code::kInvalid, "{} holds no image of a disk", archive.name());
  std::vector<std::string> names;
  names.reserve(disks.size());
  for (const FilePtr& disk : disks) names.push_back(printable(disk->path().string()));
  throw Error(Code::kInvalid, "{} holds {} disks: {}. Unpack it, and import each", archive.name(),
              names.size(), fmt::join(names, ", "));
}

// The wrapper to take off, if there is one. Where the operator has said raw, or the name does, the
// first bytes may be a guest's.
std::optional<Kind> wrapper_of(const File& file, const std::string& format) {
  const Kind kind = kind_at_start(file);
  const std::optional<Kind> named = kind_named_by(file.path());
  if (!kind.is_wrapper() || file.is_device()) return {};
  if (named && named->is_wrapper()) return kind;
  if (format == kRaw.name || named == kRaw || is_fixed_vhd(file)) return {};
  return kind;
}

Found unwrap(Found found, const std::string& format, Manifests& manifests,
             const OnProgress& on_progress) {
  for (int depth = 0; const auto wrapper = wrapper_of(*found.file, format); ++depth) {
    if (depth == kMostWrappers) throw found.file->damaged("it is packed over and over");
    manifests.unwrap(found.file);
    if (wrapper->family == Kind::Family::kCompressed) {
      found.file = decompress(*found.file, *wrapper, on_progress);
    } else {
      found.members = extract(*found.file, *wrapper, on_progress);
      manifests.add_archive(found.members);
      found.file = disk_among(found.members, *found.file);
    }
  }
  return found;
}

// The format, on which what the operator says, the name and the contents must not disagree.
Kind decide_kind(const File& file, const std::string& format) {
  if (format == kRaw.name || (format.empty() && file.is_device())) return kRaw;
  const std::optional<Kind> named =
      format.empty() ? kind_named_by(file.path()) : kind_named_by("disk." + format);
  if (named == kVhd && is_fixed_vhd(file)) return kVhd;
  const Kind kind = kind_of(file);
  for (const Kind& each : {kind, kind == kRaw ? named.value_or(kRaw) : kind}) {
    if (each.family != Kind::Family::kForeign) continue;
    throw Error(Code::kInvalid, "{} looks like {}, which is none of {}. {}", file.name(), each.name,
                fmt::join(formats(), ", "), kAsItIs);
  }
  if (!named && kind != kVhd && is_fixed_vhd(file)) {
    throw Error(Code::kInvalid, "{} starts like {} and ends like vhd. Say which, with --format",
                file.name(), kind.name);
  }
  if (!named && kind.name == "qcow2" && is_mostly_outside_its_qcow2(file)) {
    throw Error(Code::kInvalid,
                "{} starts like qcow2, but most of it is not. Say which, with --format: qcow2 for "
                "a file that has been trimmed, or raw for a disk whose guest wrote a qcow2",
                file.name());
  }
  if (named && kind == kRaw && named != kRaw) {
    throw Error(Code::kInvalid, "{} is no {} file, or is {}. {}", file.name(), named->name,
                named == kVhd ? "cut short" : "damaged", kAsItIs);
  }
  // A browser may have unpacked it, and kept its name.
  if (named && named != kind && (named->family == Kind::Family::kImage || kind.is_wrapper())) {
    throw Error(
        Code::kInvalid, "{} should be {}, but looks like {}. If it is, {}. {}", file.name(),
        named->name, kind.name,
        kind.is_wrapper() ? "give it that ending" : fmt::format("give --format {}", kind.name),
        kAsItIs);
  }
  if (kind == kRaw) require_whole_raw(file, "--format raw");
  return kind;
}

uint64_t size_of(nlohmann::json graph) {
  // `info` opens no parent, and objects to being told of one.
  if (graph.contains("backing")) graph["backing"] = nullptr;
  const std::string info =
      process::output_of({"qemu-img", "info", "--output=json", "json:" + graph.dump()});
  return round_up(nlohmann::json::parse(info).at("virtual-size"), kSectorBytes);
}

}  // namespace

Source::Source(const std::filesystem::path& path, const std::string& format,
               const std::string& sha256, const Consent& consent, const OnProgress& on_unpacking) {
  FilePtr given = path == "-" ? File::from_standard_input() : File::open(absolute(path), path);
  given_name_ = given->name();
  if (!sha256.empty()) require_sha256(*given, sha256, on_unpacking);
  Manifests manifests(on_unpacking);
  auto [file, members] = unwrap({.file = std::move(given)}, format, manifests, on_unpacking);
  if (file->size() == 0) throw Error(Code::kInvalid, "{} is empty", file->name());
  const bool may_be_a_stream =
      format.empty() && !file->is_device() && !is_named_like_an_image(file->path());
  if (may_be_a_stream && RbdDiff::starts(*file)) {
    manifests.require_sound(file);
    size_ = rbd_diff_.emplace(file).size;
    format_ = "rbd diff";
    files_ = {file};
    return;
  }
  const Kind kind = decide_kind(*file, format);
  Chain::Reach reach = consent.any_file ? Chain::Reach::kAnywhere : Chain::Reach::kOwn;
  if (format.empty() && kind_named_by(file->path()) != kind) reach = Chain::Reach::kNowhere;
  if (!members.empty()) reach = Chain::Reach::kArchive;
  if (reach == Chain::Reach::kOwn) {
    for (const std::string& other : consent.files) members.push_back(File::open(other, other));
  }

  Chain chain(file, kind, reach, std::move(members));
  nlohmann::json graph = chain.examine();
  graph_ = "json:" + graph.dump();
  files_ = chain.files();
  for (const FilePtr& each : files_) {
    if (each == file || !each->path().empty()) manifests.require_sound(each);
  }
  format_ = kind.name;
  try {
    size_ = size_of(std::move(graph));
  } catch (const Error& error) {
    throw explained(error);
  }
  if (size_ == 0) throw Error(Code::kInvalid, "{} is empty", file->name());
}

std::string Source::describe() const {
  constexpr size_t kMostNamed = 4;
  std::vector<std::string> names;
  for (const FilePtr& file : files_) {
    if (!file->path().empty()) names.push_back(file->name());
  }
  if (names == std::vector{given_name_}) return format_;
  if (const size_t count = names.size(); count > kMostNamed) {
    names.resize(kMostNamed - 1);
    names.push_back(fmt::format("{} more", count - names.size()));
  }
  return fmt::format("{}, from {}", format_, fmt::join(names, ", "));
}

void Source::copy_to(const Image& disk, const OnProgress& on_progress) const {
  try {
    convert({.location = graph_}, disk, Target::kZeroedDisk, on_progress);
  } catch (const Error& error) {
    throw explained(
        {error.code(), "{}", absl::StrReplaceAll(error.what(), {{disk.location, "the new disk"}})});
  }
}

Error Source::explained(const Error& error) const {
  std::string said = error.what();
  const size_t graph = said.find("json:{");
  if (const size_t end = said.rfind('}'); graph < end && end != std::string::npos) {
    said.replace(graph, end + 1 - graph, files_.front()->handle());
  }
  std::vector<std::pair<std::string, std::string>> names;
  names.reserve(files_.size());
  for (const FilePtr& file : files_) names.emplace_back(file->handle(), file->name());
  // It may quote the image.
  const auto is_control = [](unsigned char c) { return c != '\n' && absl::ascii_iscntrl(c); };
  std::ranges::replace_if(said, is_control, '?');
  return {error.code(), "{}", absl::StrReplaceAll(said, names)};
}

}  // namespace millpond::image
