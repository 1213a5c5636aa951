#include "tools/image/kind.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "runtime/base/units.h"
#include "tools/image/formats.h"

namespace millpond::image {
namespace {

using namespace std::string_view_literals;
using enum Kind::Family;

struct Mark {
  Kind kind;
  std::string_view endings;
  std::string_view magic;
  size_t offset = 0;
};

// The first that fits counts. A tar starts with a name, which may look like anything.
constexpr auto kMarks = std::to_array<Mark>({
    {{"tar", kArchive}, "tar ova", "ustar\0"sv, 257},
    {{"tar", kArchive}, "", "ustar  \0"sv, 257},
    {{"zip", kArchive}, "zip", "PK\3\4"},
    {{"7z", kArchive}, "7z", "7z\xbc\xaf\x27\x1c"},
    {{"gzip", kCompressed}, "gz tgz", "\x1f\x8b\x08"},
    {{"xz", kCompressed}, "xz txz", "\xfd\x37zXZ\0"sv},
    {{"zstd", kCompressed}, "zst zstd tzst", "\x28\xb5\x2f\xfd"},
    {{"zstd", kCompressed}, "", "\x50\x2a\x4d\x18"},  // as pzstd starts
    {{"bzip2", kCompressed}, "bz2 tbz tbz2", "1AY&SY", 4},
    {{"lz4", kCompressed}, "lz4", "\x04\x22\x4d\x18"},
    {{"a qcow image of version 1", kForeign}, "", "QFI\xfb\0\0\0\1"sv},
    {{"qcow2", kImage}, "qcow2", "QFI\xfb"},
    {{"vmdk", kImage}, "vmdk", "KDMV"},
    {{"vmdk", kImage}, "", "COWD"},
    {{"vhdx", kImage}, "vhdx avhdx", "vhdxfile"},
    {kVhd, "vhd avhd", "conectix"},
    {{"vdi", kImage}, "vdi", "\x7f\x10\xda\xbe", 64},
    {kRaw, "raw", ""},
    {{"a QED image", kForeign}, "qed", "QED\0"sv},
    {{"a Parallels image", kForeign}, "hds", "WithoutFreeSpace"},
    {{"a Parallels image", kForeign}, "", "WithouFreSpacExt"},
    {{"a Bochs image", kForeign}, "", "Bochs Virtual HD Image"},
    {{"a cloop image", kForeign}, "", "#!/bin/sh\n#V2.0 Format"},
    {{"an Apple disk image", kForeign}, "dmg", ""},
    {{"a SESparse snapshot", kForeign}, "", "\xbe\xba\xfe\xca\0\0\0\0"sv},
    {{"an encrypted LUKS volume", kForeign}, "", "LUKS\xba\xbe"},
    {{"an Android sparse image", kForeign}, "", "\x3a\xff\x26\xed"},
    {{"an EWF image", kForeign}, "e01", "EVF\x09\x0d\x0a\xff"},
    {{"a Windows image of files", kForeign}, "wim esd", "MSWIM\0"sv},
    {{"a Proxmox backup", kForeign}, "vma", "VMA\0"sv},
    {{"a XenServer export", kForeign}, "xva", ""},
    {{"a partclone image", kForeign}, "", "partclone-image"},
    {{"an rbd diff", kForeign}, "", "rbd diff v"},
    {{"an rbd export of format 2", kForeign}, "", "rbd image v"},
    {{"a backup, for `disk import-diff`", kForeign}, "", "MPBACKUP"},
    {{"a RAR archive", kForeign}, "rar", "Rar!\x1a\x07"},
    {{"a cpio archive", kForeign}, "cpio", "07070"},
    {{"a cabinet archive", kForeign}, "cab", "MSCF\0\0\0\0"sv},
    {{"a part of a split zip archive", kForeign}, "z01", "PK\7\x08"},
    {{"an lzip file", kForeign}, "lz", "LZIP"},
    {{"an lzop file", kForeign}, "lzo", "\x89LZO\0"sv},
    {{"an LZMA file", kForeign}, "lzma", "\x5d\0\0\x80\0"sv},
    {{"an LZ4 file of the legacy kind", kForeign}, "", "\x02\x21\x4c\x18"},
    {{"a Brotli file", kForeign}, "br", ""},
    {{"a file made by compress", kForeign}, "z", "\x1f\x9d\x90"},
    {{"an encrypted file", kForeign}, "gpg age", "age-encryption.org/"},
    {{"a pointer of Git LFS", kForeign}, "", "version https://git-lfs"},
    {{"a description of a VM", kForeign}, "ovf vmx vbox", ""},
});

// What a server sends in place of a download.
bool is_markup(std::string_view start) {
  const absl::string_view text = absl::StripLeadingAsciiWhitespace({start.data(), start.size()});
  return std::ranges::any_of(std::array{"<!doctype", "<html", "<?xml"}, [&](const char* opening) {
    return absl::StartsWithIgnoreCase(text, opening);
  });
}

}  // namespace

bool is_tar_header(std::string header) {
  if (header.size() < kSectorBytes) return false;
  const uint64_t recorded = std::strtoul(header.substr(148, 8).c_str(), nullptr, 8);
  header.replace(148, 8, 8, ' ');
  uint64_t sum = 0;
  for (size_t i = 0; i < kSectorBytes; ++i) sum += little<uint8_t>(header, i);
  return sum == recorded;
}

std::string ending_of(const std::filesystem::path& path) {
  return absl::AsciiStrToLower(path.extension().string()).erase(0, 1);
}

std::optional<Kind> kind_named_by(const std::filesystem::path& path) {
  const std::string ending = ending_of(path);
  for (const Mark& mark : kMarks) {
    for (const auto known : absl::StrSplit(std::string(mark.endings), ' ', absl::SkipEmpty())) {
      if (known == ending) return mark.kind;
    }
  }
  return {};
}

bool is_named_like_an_image(const std::filesystem::path& path) {
  const std::optional<Kind> named = kind_named_by(path);
  return named ? named->family == kImage : ending_of(path) == "img";
}

Kind kind_at_start(const File& file) {
  const std::string start = file.peek(0, 4096);
  if (is_tar_header(start)) return kMarks.front().kind;
  for (const Mark& mark : kMarks) {
    if (mark.magic.empty() || mark.offset > start.size()) continue;
    if (std::string_view(start).substr(mark.offset).starts_with(mark.magic)) return mark.kind;
  }
  if (is_markup(start)) return {"a web page or an XML document", kForeign};
  return starts_a_vmdk_descriptor(start) ? Kind{"vmdk", kImage} : kRaw;
}

Kind kind_of(const File& file) {
  const Kind kind = kind_at_start(file);
  return kind == kRaw && is_fixed_vhd(file) ? kVhd : kind;
}

}  // namespace millpond::image
