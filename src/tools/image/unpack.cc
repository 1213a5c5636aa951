#include "tools/image/unpack.h"

#include <absl/cleanup/cleanup.h>
#include <archive.h>
#include <archive_entry.h>
#include <lz4frame.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <clocale>
#include <regex>

#include "runtime/base/units.h"

namespace millpond::image {
namespace {

// A VMDK of 2 TB has a thousand extents.
constexpr size_t kMostMembers = 2'000;

Error unreadable(const File& file, const Kind& kind, const char* why) {
  return {Code::kInvalid, "{} is cut short or damaged ({}: {})", file.name(), kind.name,
          why != nullptr && *why != '\0' ? printable(why) : "it cannot be unpacked"};
}

// Programs that compress in parallel write many streams, and a file may be cut in the mark of one.
void require_only_zeros_from(const File& file, const Kind& kind, uint64_t offset) {
  if (first_nonzero_from(file, offset) < file.size()) {
    throw unreadable(file, kind, "something else follows the compressed data");
  }
}

// libarchive does not check gzip's checksums.
void gunzip(const File& file, const Kind& kind, File& out, const OnProgress& on_progress) {
  z_stream stream{};
  CHECK(inflateInit2(&stream, MAX_WBITS + 16) == Z_OK);
  const absl::Cleanup end = [&] { inflateEnd(&stream); };
  std::string packed;
  std::string plain(kMiB, '\0');
  for (uint64_t fetched = 0;;) {
    if (stream.avail_in == 0) {
      packed = file.peek(fetched, kMiB);
      fetched += packed.size();
      stream.next_in = reinterpret_cast<Bytef*>(packed.data());
      stream.avail_in = packed.size();
    }
    stream.next_out = reinterpret_cast<Bytef*>(plain.data());
    stream.avail_out = plain.size();
    const int result = inflate(&stream, Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END) {
      throw unreadable(file, kind, result == Z_BUF_ERROR ? "it ends too soon" : stream.msg);
    }
    out.append({plain.data(), plain.size() - stream.avail_out});
    const uint64_t used = fetched - stream.avail_in;
    on_progress(static_cast<double>(used) / static_cast<double>(file.size()));
    if (result == Z_OK) continue;
    if (file.peek(used, 1) != "\x1f") return require_only_zeros_from(file, kind, used);
    inflateReset(&stream);
  }
}

// libarchive refuses what `zstd --long` makes.
void unzstd(const File& file, const Kind& kind, File& out, const OnProgress& on_progress) {
  const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> stream(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_setParameter(stream.get(), ZSTD_d_windowLogMax,
                         ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  std::string plain(kMiB, '\0');
  size_t awaited = 0;  // is zero between frames
  for (uint64_t fetched = 0; fetched < file.size(); fetched += kMiB) {
    const std::string packed = file.peek(fetched, kMiB);
    // It keeps a frame's last byte unread until all of the frame has come out.
    for (ZSTD_inBuffer in{packed.data(), packed.size(), 0}; in.pos < in.size;) {
      ZSTD_outBuffer filled{plain.data(), plain.size(), 0};
      awaited = ZSTD_decompressStream(stream.get(), &filled, &in);
      if (ZSTD_isError(awaited) != 0) throw unreadable(file, kind, ZSTD_getErrorName(awaited));
      out.append({plain.data(), filled.pos});
      on_progress(static_cast<double>(fetched) / static_cast<double>(file.size()));
    }
  }
  if (awaited != 0) throw unreadable(file, kind, "it ends too soon");
}

// libarchive gives zeros for what a block takes from any but the one before it.
void unlz4(const File& file, const Kind& kind, File& out, const OnProgress& on_progress) {
  LZ4F_dctx* stream = nullptr;
  CHECK(LZ4F_createDecompressionContext(&stream, LZ4F_VERSION) == 0);
  const absl::Cleanup end = [&] { LZ4F_freeDecompressionContext(stream); };
  std::string packed;
  std::string_view unread;
  std::string plain(kMiB, '\0');
  for (uint64_t used = 0; used < file.size();) {
    if (unread.empty()) unread = packed = file.peek(used, kMiB);
    size_t taken = unread.size();
    size_t given = plain.size();
    const size_t awaited =
        LZ4F_decompress(stream, plain.data(), &given, unread.data(), &taken, nullptr);
    if (LZ4F_isError(awaited) != 0) throw unreadable(file, kind, LZ4F_getErrorName(awaited));
    out.append({plain.data(), given});
    unread.remove_prefix(taken);
    used += taken;
    on_progress(static_cast<double>(used) / static_cast<double>(file.size()));
    if (awaited == 0 && little<uint8_t>(file.peek(used, 1), 0) == 0) {
      return require_only_zeros_from(file, kind, used);
    }
  }
  throw unreadable(file, kind, "it ends too soon");
}

class Unpacker {
 public:
  Unpacker(const File& file, const Kind& kind, const OnProgress& on_progress)
      : file_(file), kind_(kind), on_progress_(on_progress) {
    archive* reader = reader_.get();
    if (kind.name == "xz") archive_read_support_filter_xz(reader);
    if (kind.name == "bzip2") archive_read_support_filter_bzip2(reader);
    if (kind.name == "tar") archive_read_support_format_tar(reader);
    if (kind.name == "zip") archive_read_support_format_zip_seekable(reader);
    if (kind.name == "7z") archive_read_support_format_7zip(reader);
    if (kind.family == Kind::Family::kCompressed) archive_read_support_format_raw(reader);
    os::must(lseek(file.fd(), 0, SEEK_SET), "read", file.name());
    if (archive_read_open_fd(reader, file.fd(), kMiB) != ARCHIVE_OK) throw failure();
    if (kind.family == Kind::Family::kCompressed && archive_filter_count(reader) != 2) {
      throw unreadable(file, kind, "its header is wrong");
    }
  }

  // Null after the last. A warning is about a name or an attribute.
  archive_entry* next() {
    archive_entry* entry = nullptr;
    const int result = archive_read_next_header(reader_.get(), &entry);
    if (result == ARCHIVE_EOF) return nullptr;
    if (result != ARCHIVE_OK && result != ARCHIVE_WARN) throw failure();
    return entry;
  }

  // Here a warning is about a checksum.
  void copy_to(File& out) {
    for (int result = ARCHIVE_OK; result != ARCHIVE_EOF;) {
      const void* data = nullptr;
      size_t size = 0;
      la_int64_t offset = 0;
      result = archive_read_data_block(reader_.get(), &data, &size, &offset);
      if (result != ARCHIVE_OK && result != ARCHIVE_EOF) throw failure();
      if (size == 0) continue;
      if (std::cmp_less(offset, out.size())) throw unreadable(file_, kind_, "its parts overlap");
      out.extend_to(offset);
      out.append({static_cast<const char*>(data), size});
      on_progress_(static_cast<double>(used()) / static_cast<double>(file_.size()));
    }
  }

  // Where the last call of next() began to read.
  uint64_t header_position() const { return archive_read_header_position(reader_.get()); }
  uint64_t used() const { return archive_filter_bytes(reader_.get(), -1); }

 private:
  Error failure() const { return unreadable(file_, kind_, archive_error_string(reader_.get())); }

  const File& file_;
  Kind kind_;
  const OnProgress& on_progress_;
  std::unique_ptr<archive, int (*)(archive*)> reader_{archive_read_new(), archive_read_free};
};

// "disk.img" for "disk.img.xz", and "vm.tar" for "vm.tgz".
std::filesystem::path unpacked_path(std::filesystem::path path) {
  const std::optional<Kind> named = kind_named_by(path);
  if (!named || named->family != Kind::Family::kCompressed) return path;
  return path.replace_extension(ending_of(path).starts_with('t') ? "tar" : "");
}

// Whether they have the description of a VM, and as many files as it lists.
bool are_a_whole_ova(const std::vector<FilePtr>& members) {
  const auto ending = [](const FilePtr& member) { return ending_of(member->path()); };
  const auto description = std::ranges::find(members, "ovf", ending);
  if (description == members.end()) return false;
  std::string text = (*description)->peek(0, kMiB);
  std::erase(text, '\0');  // It may be in UTF-16.
  const std::regex file(R"(<(\w{1,16}:)?File\s)");
  const auto listed = std::distance(std::sregex_iterator(text.begin(), text.end(), file), {});
  return listed <= std::ranges::count_if(members, [&](const FilePtr& member) {
           return ending(member) != "ovf" && ending(member) != "mf" && ending(member) != "cert";
         });
}

// libarchive stops at an end mark whatever follows, and takes the end of the file for one. Some
// OVAs are written without.
void require_one_whole_tar(const File& file, const Kind& kind, uint64_t end,
                           const std::vector<FilePtr>& members) {
  if (end >= file.size() && !are_a_whole_ova(members)) {
    throw unreadable(file, kind, "it has no end mark");
  }
  const uint64_t next = round_down(first_nonzero_from(file, end), kSectorBytes);
  if (is_tar_header(file.peek(next, kSectorBytes))) {
    throw Error(Code::kInvalid, "{} is several archives in a row: unpack it with `tar -i`",
                file.name());
  }
}

// GNU tar marks the rest of a file by its type, or in the pax format by its name. libarchive heeds
// neither. The member's data begins at `start`.
void require_no_later_volume(const File& file, const std::filesystem::path& path, uint64_t start) {
  constexpr size_t kTypeOffset = 156;
  const std::string header = file.peek(start - kSectorBytes, kSectorBytes);
  if ((is_tar_header(header) && header[kTypeOffset] == 'M') ||
      path.parent_path().filename().string().starts_with("GNUFileParts")) {
    throw Error(Code::kInvalid, "{} is one volume of several: unpack them with `tar -M`",
                file.name());
  }
}

}  // namespace

FilePtr decompress(const File& file, const Kind& kind, const OnProgress& on_progress) {
  FilePtr out = File::scratch(unpacked_path(file.path()), "the file in " + file.name());
  if (kind.name == "gzip") {
    gunzip(file, kind, *out, on_progress);
  } else if (kind.name == "zstd") {
    unzstd(file, kind, *out, on_progress);
  } else if (kind.name == "lz4") {
    unlz4(file, kind, *out, on_progress);
  } else {
    Unpacker unpacker(file, kind, on_progress);
    if (unpacker.next() != nullptr) unpacker.copy_to(*out);
    require_only_zeros_from(file, kind, unpacker.used());
  }
  out->sync();
  return out;
}

std::vector<FilePtr> extract(const File& file, const Kind& kind, const OnProgress& on_progress) {
  // libarchive converts names to the thread's encoding, which would be ASCII.
  const std::unique_ptr<std::remove_pointer_t<locale_t>, void (*)(locale_t)> utf8(
      newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr), freelocale);
  const absl::Cleanup restore = [before = uselocale(utf8.get())] { uselocale(before); };

  Unpacker unpacker(file, kind, on_progress);
  std::vector<FilePtr> members;
  while (archive_entry* entry = unpacker.next()) {
    const char* name = archive_entry_pathname(entry);
    const auto path = std::filesystem::path(name != nullptr ? name : "?").lexically_normal();
    if (kind.name == "tar") require_no_later_volume(file, path, unpacker.used());
    if (archive_entry_filetype(entry) != AE_IFREG) continue;
    if (path.filename().string().starts_with("._")) continue;  // macOS keeps attributes in these
    if (archive_entry_is_encrypted(entry) != 0) {
      throw Error(Code::kInvalid, "{} needs a password: unpack it first", file.name());
    }
    if (members.size() == kMostMembers) {
      throw Error(Code::kInvalid, "{} holds over {} files, and so is no image of a disk",
                  file.name(), kMostMembers);
    }
    // Of two with one name, the later counts.
    std::erase_if(members, [&](const FilePtr& member) { return member->path() == path; });
    members.push_back(
        File::scratch(path, fmt::format("{} in {}", printable(path.string()), file.name())));
    unpacker.copy_to(*members.back());
    members.back()->extend_to(archive_entry_size(entry));
    members.back()->sync();
  }
  if (kind.name == "tar") require_one_whole_tar(file, kind, unpacker.header_position(), members);
  return members;
}

}  // namespace millpond::image
