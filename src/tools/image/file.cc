#include "tools/image/file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "runtime/base/units.h"
#include "runtime/base/wording.h"

namespace millpond::image {
namespace {

namespace fs = std::filesystem;

// Far more than any table of a real image.
constexpr uint64_t kLongestRead = 512 * kMiB;

std::string scratch_folder() {
  const char* variable = std::getenv("TMPDIR");
  return variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
}

// A node's sparse pool, or etcd, may be on the same file system.
bool has_room_to_spare(int fd, uint64_t bytes) {
  struct statvfs space{};
  if (fstatvfs(fd, &space) != 0 || space.f_blocks == 0) return true;
  const uint64_t reserve = std::min<uint64_t>(space.f_blocks * space.f_frsize / 20, 2 * kGiB);
  return space.f_bavail * space.f_frsize >= reserve + bytes;
}

bool is_zeros(std::string_view data) {
  return data.front() == '\0' && data.substr(1) == data.substr(0, data.size() - 1);
}

}  // namespace

FilePtr File::open(const fs::path& path, std::string name) {
  if (!fs::exists(path)) throw Error(Code::kNotFound, "there is no file {}", name);
  if (!fs::is_regular_file(path) && !fs::is_block_file(path)) {
    throw Error(Code::kInvalid, "{} is neither a file nor a block device", name);
  }
  os::Descriptor fd(os::must(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "read", name));
  return std::make_shared<File>(std::move(fd), path, std::move(name));
}

FilePtr File::scratch(fs::path path, std::string name) {
  std::string pattern = scratch_folder() + "/millpond-XXXXXX";
  os::Descriptor fd(os::must(mkostemp(pattern.data(), O_CLOEXEC), "unpack in", scratch_folder()));
  os::must(unlink(pattern.c_str()), "unpack in", scratch_folder());
  return std::make_shared<File>(std::move(fd), std::move(path), std::move(name));
}

FilePtr File::from_standard_input() {
  if (isatty(STDIN_FILENO) == 1) throw Error(Code::kInvalid, "standard input is a terminal");
  FilePtr file = scratch(fs::absolute("-"), "standard input");
  std::string piece(kMiB, '\0');
  while (const size_t size = std::fread(piece.data(), 1, piece.size(), stdin)) {
    file->append({piece.data(), size});
  }
  if (std::ferror(stdin) != 0) throw os::failure(errno, "read", file->name());
  file->sync();
  return file;
}

FilePtr File::in_memory(std::string_view contents, uint64_t size) {
  os::Descriptor fd(os::must(memfd_create("image", MFD_CLOEXEC), "make", "a file in memory"));
  auto file = std::make_shared<File>(std::move(fd), "", "a file in memory");
  file->append(contents);
  file->extend_to(size);
  return file;
}

File::File(os::Descriptor fd, fs::path path, std::string name)
    : fd_(std::move(fd)),
      path_(std::move(path)),
      name_(std::move(name)),
      size_(os::must(lseek(fd_.get(), 0, SEEK_END), "examine", name_)) {}

std::string File::handle() const {
  return fmt::format("{}/fd/{}", fs::canonical("/proc/self").string(), fd());
}

bool File::is_device() const {
  struct stat status{};
  os::must(fstat(fd(), &status), "examine", name_);
  return S_ISBLK(status.st_mode);
}

void File::require(uint64_t offset, uint64_t length) const {
  if (length == 0 || (offset <= size_ && length <= size_ - offset)) return;
  throw Error(Code::kInvalid, "{} is cut short: it has {} bytes, and should have at least {}",
              name_, size_, std::max(offset + length, offset));
}

std::string File::read(uint64_t offset, uint64_t length) const {
  if (length > kLongestRead) throw damaged("a table is absurdly long");
  require(offset, length);
  std::string bytes(length, '\0');
  for (uint64_t done = 0; done < length;) {
    const ssize_t size = os::must(
        pread(fd(), &bytes[done], length - done, static_cast<off_t>(offset + done)), "read", name_);
    if (size == 0) throw Error(Code::kIo, "{} has shrunk while it was read", name_);
    done += size;
  }
  return bytes;
}

std::string File::peek(uint64_t offset, uint64_t length) const {
  return offset < size_ ? read(offset, std::min(length, size_ - offset)) : "";
}

void File::append(std::string_view data) {
  size_t start = 0;  // of the run of blocks that is not stored yet
  for (size_t at = 0; at < data.size(); at += kBlockBytes) {
    const std::string_view block = data.substr(at, kBlockBytes);
    if (!is_zeros(block)) continue;
    store(size_ + start, data.substr(start, at - start));
    start = at + block.size();
  }
  store(size_ + start, data.substr(start));
  extend_to(size_ + data.size());
}

void File::store(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    if (!has_room_to_spare(fd(), data.size())) {
      throw Error(Code::kNoSpace,
                  "{} has no room to unpack {}, after {} of it. Name another folder in $TMPDIR",
                  scratch_folder(), name_, human_size(offset));
    }
    const ssize_t size = os::must(
        pwrite(fd(), data.data(), data.size(), static_cast<off_t>(offset)), "unpack", name_);
    data.remove_prefix(size);
    offset += size;
  }
}

void File::extend_to(uint64_t size) {
  if (size <= size_) return;
  os::must(ftruncate(fd(), static_cast<off_t>(size)), "unpack", name_);
  size_ = size;
}

void File::sync() const { os::must(fdatasync(fd()), "unpack", name_); }

Error File::damaged(std::string_view what) const {
  return {Code::kInvalid, "{} is damaged: {}", name_, what};
}

std::string printable(std::string_view name) {
  constexpr size_t kLongestShown = 300;
  const std::string quoted = nlohmann::json(name.substr(0, kLongestShown))
                                 .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return quoted.substr(1, quoted.size() - 2);
}

uint64_t first_nonzero_from(const File& file, uint64_t offset) {
  for (; offset < file.size(); offset += kMiB) {
    const size_t found = file.peek(offset, kMiB).find_first_not_of('\0');
    if (found != std::string::npos) return offset + found;
  }
  return file.size();
}

}  // namespace millpond::image
