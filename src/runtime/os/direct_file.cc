#include "runtime/os/direct_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <system_error>
#include <thread>
#include <utility>

#include "runtime/io/part.h"
#include "runtime/os/file_calls.h"
#include "runtime/os/files.h"
#include "runtime/os/write_buffers.h"

namespace millpond::os {

namespace {

// The kernel lets go of a killed process's files a moment after the process is gone.
constexpr Duration kLockPatience = 2s;

struct Opened {
  Descriptor fd;
  uint64_t size = 0;
  uint64_t start = 0;
  Medium medium = Medium::kDrive;
  DeviceLoad* load = nullptr;
};

// A file system that cannot refuse to wait, such as FUSE, would hold up the loop in io_uring.
bool always_waits(const Descriptor& fd, off_t end) {
  char byte = 0;
  const iovec past_the_end{&byte, 1};
  return preadv2(fd.get(), &past_the_end, 1, end, RWF_NOWAIT) < 0 && errno == EOPNOTSUPP;
}

// A device's node is on a file system in memory too.
bool lies_in_memory(const Descriptor& fd) {
  struct stat file{};
  struct statfs system{};
  return fstat(fd.get(), &file) == 0 && S_ISREG(file.st_mode) && fstatfs(fd.get(), &system) == 0 &&
         system.f_type == TMPFS_MAGIC;
}

Medium medium_of(const Descriptor& fd, off_t end) {
  if (lies_in_memory(fd)) return Medium::kMemory;
  return always_waits(fd, end) ? Medium::kMayBlock : Medium::kDrive;
}

Opened measure(Descriptor fd, const std::string& path) {
  const off_t size = must(lseek(fd.get(), 0, SEEK_END), "measure", path);
  // A read would wait to write the time of access. Only the file's owner can spare it that.
  fcntl(fd.get(), F_SETFL, fcntl(fd.get(), F_GETFL) | O_NOATIME);
  const Medium medium = medium_of(fd, size);
  DeviceLoad& load = DeviceLoad::under(fd);
  return {
      .fd = std::move(fd), .size = round_down(size, kBlockBytes), .medium = medium, .load = &load};
}

void create_if_missing(const std::string& path, uint64_t size) {
  if (access(path.c_str(), F_OK) == 0 || errno != ENOENT) return;
  // A misspelt device must not become a file in memory.
  if (path.starts_with("/dev/") && !path.starts_with("/dev/shm/")) {
    throw Error(Code::kNotFound, "there is no device {}", path);
  }
  try {
    create_sparse_file(path, size);
  } catch (const Error& error) {
    if (error.code() != Code::kExists) throw;
  }
}

Opened open_alone(const std::string& path, uint64_t size_if_new) {
  create_if_missing(path, size_if_new);
  struct stat status{};
  must(stat(path.c_str(), &status), "examine", path);
  const bool is_device = S_ISBLK(status.st_mode);
  if (!is_device && !S_ISREG(status.st_mode)) {
    throw Error(Code::kInvalid, "{} is neither a file nor a block device", path);
  }
  // O_EXCL refuses a device that is mounted or claimed.
  const int flags = O_RDWR | O_CLOEXEC | (is_device ? O_EXCL : 0);
  Descriptor fd(must(::open(path.c_str(), flags), "open", path));
  if (!is_device && !lock_if_free(fd, path)) {
    throw Error(Code::kBusy, "{} is in use by another process", path);
  }
  if (fcntl(fd.get(), F_SETFL, O_DIRECT) != 0) {
    spdlog::warn("{} is on a file system without direct I/O: using the page cache", path);
  }
  // What a killed process left in the device's cache must be durable before anyone relies on it.
  must(fdatasync(fd.get()), "sync", path);
  // Pages that could not be written stay in the page cache, as if they had been.
  posix_fadvise(fd.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (!is_device) sync_parent(path);
  return measure(std::move(fd), path);
}

// What the process has open already, or a part of it.
Opened open_again(const std::string& name, int access) {
  const auto [path, part] = split_part(name);
  Descriptor fd(must(::open(path.c_str(), access | O_CLOEXEC), "open", path));
  // If this fails, it did for the first handle too, and both go through the page cache.
  fcntl(fd.get(), F_SETFL, O_DIRECT);
  Opened whole = measure(std::move(fd), path);
  if (!part) return whole;
  if (part->offset > whole.size || part->size > whole.size - part->offset) {
    throw Error(Code::kInvalid, "{} is shorter than it was", path);
  }
  return {std::move(whole.fd), part->size, part->offset, whole.medium, whole.load};
}

// The lock lasts until the last write of an earlier handle has landed.
Opened open_part_alone(const std::string& name) {
  Opened part = open_again(name, O_RDWR);
  const struct flock range{.l_type = F_WRLCK,
                           .l_start = static_cast<off_t>(part.start),
                           .l_len = static_cast<off_t>(part.size)};
  if (fcntl(part.fd.get(), F_OFD_SETLK, &range) != 0) {
    if (errno != EAGAIN && errno != EACCES) throw failure(errno, "lock", name);
    throw Error(Code::kBusy, "{} is in use", name);
  }
  must(fdatasync(part.fd.get()), "sync", name);
  return part;
}

std::optional<File::Footprint> footprint_of(const Descriptor& fd) {
  struct stat file{};
  struct statvfs system{};
  if (fstat(fd.get(), &file) != 0 || !S_ISREG(file.st_mode) || fstatvfs(fd.get(), &system) != 0 ||
      system.f_blocks == 0) {
    return std::nullopt;
  }
  // The blocks that are kept for root are left out even for root, which needs them for other
  // things.
  return File::Footprint{.taken_bytes = file.st_blocks * kSectorBytes,
                         .spare_bytes = system.f_bavail * system.f_frsize};
}

// Closing waits for such a file system too, and the loop has other drives to serve.
std::shared_ptr<const Descriptor> share(Descriptor fd, Medium medium) {
  if (medium == Medium::kDrive) return std::make_shared<Descriptor>(std::move(fd));
  const auto close_aside = [](const Descriptor* last) {
    try {
      std::thread([owned = std::unique_ptr<const Descriptor>(last)] {}).detach();
    } catch (const std::system_error&) {
      spdlog::debug("there was no thread to close a file on");
    }
  };
  return {new Descriptor(std::move(fd)), close_aside};
}

class DirectFile final : public File {
 public:
  DirectFile(Loop& loop, std::string path, Opened opened)
      : loop_(loop),
        path_(std::move(path)),
        fd_(share(std::move(opened.fd), opened.medium)),
        size_(opened.size),
        start_(opened.start),
        calls_(loop, *opened.load, opened.medium) {}

  uint64_t size() const override { return size_; }

  Task<Bytes> read(uint64_t offset, size_t size) override {
    check_range("read", offset, size);
    Bytes bytes = Bytes::allocate_aligned(size);
    co_await transfer("read", {FileCall::Kind::kRead, fd_, offset, bytes});
    co_return bytes;
  }

  Task<> read_into(uint64_t offset, Bytes buffer) override {
    check_range("read", offset, buffer.size());
    CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes == 0);
    co_await transfer("read", {FileCall::Kind::kRead, fd_, offset, std::move(buffer)});
  }

  Task<> write(uint64_t offset, Bytes bytes, Durability durability) override {
    check_range("write", offset, bytes.size());
    CHECK(reinterpret_cast<uintptr_t>(bytes.data()) % kBlockBytes == 0);
    const auto kind = durability == Durability::kOnReturn ? FileCall::Kind::kDurableWrite
                                                          : FileCall::Kind::kWrite;
    co_await transfer("write", {kind, fd_, offset, std::move(bytes)});
  }

  Bytes write_buffer(size_t size) override {
    if (!buffers_) buffers_.emplace();
    if (size > kBlockBytes) calls_.expect_streams();
    return buffers_->take(size);
  }

  Task<> sync() override {
    const ssize_t result = co_await calls_.perform({.kind = FileCall::Kind::kSync, .fd = fd_});
    if (result < 0) throw failed(-result, "sync");
  }

  // On a block device, punching a hole zeroes the range, and only if the device can do that without
  // writing.
  Task<> discard(uint64_t offset, uint64_t size) override {
    return change_space("discard in", FALLOC_FL_PUNCH_HOLE, offset, size);
  }
  Task<> allocate(uint64_t offset, uint64_t size) override {
    return change_space("allocate in", 0, offset, size);
  }

  Task<std::optional<Footprint>> footprint() override {
    const auto found = std::make_shared<std::optional<Footprint>>();
    co_await calls_.on_a_thread([fd = fd_, found] { *found = footprint_of(*fd); });
    co_return *found;
  }

 private:
  void check_range(std::string_view action, uint64_t offset, uint64_t size) const {
    CHECK(offset % kBlockBytes == 0 && size % kBlockBytes == 0);
    if (offset <= size_ && size <= size_ - offset) return;
    throw Error(Code::kIo, "cannot {} {} bytes at {}: {} ends at {}", action, size, offset, path_,
                size_);
  }

  Task<> change_space(std::string_view action, int mode, uint64_t offset, uint64_t size) {
    check_range(action, offset, size);
    if (size == 0) co_return;
    const auto error = std::make_shared<int>(0);
    co_await calls_.on_a_thread([fd = fd_, mode, offset = start_ + offset, size, error] {
      if (fallocate(fd->get(), mode | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                    static_cast<off_t>(size)) != 0) {
        *error = errno;
      }
    });
    if (*error != 0 && *error != EOPNOTSUPP) throw failed(*error, action);
  }

  Task<> transfer(std::string_view action, FileCall call) {
    call.offset += start_;
    // Writes are noted by the node's WatchedFile, which the simulator runs too.
    std::optional<TimedWait> timed;
    if (call.kind == FileCall::Kind::kRead) timed.emplace(loop_, Wait{.queue = Queue::kDriveRead});
    while (!call.buffer.empty()) {
      const ssize_t result = co_await calls_.perform(call);
      if (result == -EINTR || result == -EAGAIN) {
        co_await loop_.sleep(1ms);
        continue;
      }
      // A device answers a write past its end as a full file system would, but it has failed.
      if (result == -ENOSPC && std::cmp_less(lseek(fd_->get(), 0, SEEK_END), start_ + size_)) {
        lost_its_end_ = true;
      }
      if (result == 0 || lost_its_end_) {
        throw Error(Code::kIo, "cannot {} {}: it has shrunk", action, path_);
      }
      if (result < 0) throw failed(-result, action);
      call.offset += result;
      call.buffer = call.buffer.slice(result);
    }
  }

  Error failed(ssize_t number, std::string_view action) const {
    const Error error = failure(static_cast<int>(number), action, path_);
    return {error.code() == Code::kNoSpace ? Code::kNoSpace : Code::kIo, "{}", error.what()};
  }

  Loop& loop_;
  std::string path_;
  // Shared with the calls in flight, so the lock is held until the last write has landed.
  std::shared_ptr<const Descriptor> fd_;
  uint64_t size_;
  uint64_t start_;  // of a Part
  FileCalls calls_;
  bool lost_its_end_ = false;
  std::optional<WriteBuffers> buffers_;  // most files never need them
};

}  // namespace

Task<std::unique_ptr<File>> open_direct(Loop& loop, std::string path, uint64_t size_if_new) {
  const Time deadline = loop.now() + kLockPatience;
  const auto opened = std::make_shared<Opened>();
  while (true) {
    const Result<> result = co_await attempt(loop.blocking().run([opened, path, size_if_new] {
      *opened = split_part(path).second ? open_part_alone(path) : open_alone(path, size_if_new);
    }));
    if (result) co_return std::make_unique<DirectFile>(loop, std::move(path), std::move(*opened));
    if (result.error().code() != Code::kBusy || loop.now() >= deadline) throw Error(result.error());
    co_await loop.sleep(20ms);
  }
}

Task<std::unique_ptr<File>> open_direct_to_read(Loop& loop, std::string path) {
  const auto opened = std::make_shared<Opened>();
  co_await loop.blocking().run([opened, path] { *opened = open_again(path, O_RDONLY); });
  co_return std::make_unique<DirectFile>(loop, std::move(path), std::move(*opened));
}

}  // namespace millpond::os
