// A file system that treats writes as a drive's volatile cache does. It covers the working
// directory, and passes everything through to the files that were there. For each sector that is
// not yet durable it remembers what that replaced, and a loss of power keeps, undoes or garbles it.
//
// A write is durable once it has returned with O_DSYNC, which covers no other write, or once a sync
// that began after it has returned. Names, sizes and holes are durable at once.
//
// It takes orders on its standard input, answers each with a line, and unmounts at the input's end:
//   cut           no write or sync returns after the answer
//   restore       those fail, as do all files that are open; answers how many sectors were harmed
//   fail /PATH    the same harm to a file, or those in a folder, and then I/O errors; `fail` mends
//   unreadable F  reads of the files named F fail, and nothing is harmed; `unreadable` mends
//   slow MS       each read, write and sync takes that much longer, until `slow 0`
#define FUSE_USE_VERSION 312
#include <fcntl.h>
#include <fuse.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <ranges>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

constexpr off_t kSectorBytes = 512;
// Long enough for a cut to find writes and syncs under way.
constexpr std::chrono::microseconds kTimeToLand(500);
// A cut aims at one of the next writes.
constexpr uint64_t kMostWritesBeforeCut = 8;
constexpr std::chrono::milliseconds kLongestAim(100);
// So that a slow drive still works on many requests at once.
constexpr unsigned kMostThreads = 128;
// Beyond this many, the kernel stops the very thread that submits one. Its default is 12.
constexpr unsigned kMostQueued = 8192;

using Sector = std::array<char, kSectorBytes>;

int or_errno(int64_t result) { return result < 0 ? -errno : static_cast<int>(result); }
std::string relative(const char* path) { return std::string(".") + path; }

// One file's sectors that are not durable.
struct Cached {
  int fd = -1;
  std::filesystem::path path;
  std::map<std::pair<off_t, uint64_t>, Sector> replaced;  // by place, and number of the write

  ~Cached() { close(fd); }

  void forget(off_t from, off_t to, uint64_t last_write) {
    for (auto at = replaced.lower_bound({from, 0}); at != replaced.end() && at->first.first < to;) {
      at = at->first.second <= last_write ? replaced.erase(at) : std::next(at);
    }
  }

  // Of the writes, a quarter stay, half vanish, and a quarter are torn.
  size_t harm(std::mt19937_64& random) {
    std::map<uint64_t, uint64_t> fates;
    size_t harmed = 0;
    for (auto& [key, old] : std::views::reverse(replaced)) {
      const uint64_t fate = fates.try_emplace(key.second, random() % 4).first->second;
      const bool torn = fate == 3;
      if (fate == 0 || (torn && random() % 2 == 0)) continue;
      if (torn && random() % 4 == 0) std::ranges::generate(old, std::ref(random));
      harmed += pwrite(fd, old.data(), kSectorBytes, key.first) == kSectorBytes ? 1 : 0;
    }
    replaced.clear();
    return harmed;
  }
};

struct Handle {
  std::shared_ptr<Cached> file;
  uint64_t era = 0;
};

Handle* handle_of(const fuse_file_info* info) {
  return reinterpret_cast<Handle*>(info->fh);  // NOLINT(performance-no-int-to-ptr): FUSE's way
}

class Drive {
 public:
  int open(const char* path, int flags, fuse_file_info* info) {
    const std::scoped_lock lock(mutex_);
    const int fd = ::open(relative(path).c_str(), O_RDWR | flags, 0600);
    struct stat status{};
    if (fd < 0 || fstat(fd, &status) != 0) return -errno;
    std::shared_ptr<Cached>& file = files_[status.st_ino];
    if (!file) file = std::make_shared<Cached>();
    close(std::exchange(file->fd, fd));
    file->path = path;
    info->fh = reinterpret_cast<uint64_t>(new Handle{file, era_});
    info->direct_io = 1;
    return 0;
  }

  int read(const Handle& handle, char* data, size_t size, off_t offset) {
    std::unique_lock lock(mutex_);
    dawdle(lock);
    if (is_broken(handle) || handle.file->path.filename() == unreadable_) return -EIO;
    return or_errno(pread(handle.file->fd, data, size, offset));
  }

  int write(const Handle& handle, const char* data, size_t size, off_t offset, bool durable) {
    std::unique_lock lock(mutex_);
    if (!durable) dawdle(lock);
    if (!works(lock, handle)) return -EIO;
    Cached& file = *handle.file;
    const uint64_t number = ++writes_;
    changed_.notify_all();
    const off_t from = offset / kSectorBytes * kSectorBytes;
    const off_t to = offset + static_cast<off_t>(size);
    std::vector<Sector> old((to - from + kSectorBytes - 1) / kSectorBytes);
    if (pread(file.fd, old.data(), old.size() * kSectorBytes, from) < 0) return -errno;
    for (off_t at = from; at < to; at += kSectorBytes) {
      file.replaced[{at, number}] = old[(at - from) / kSectorBytes];
    }
    const int written = or_errno(pwrite(file.fd, data, size, offset));
    return durable && !land(lock, handle, from, to) ? -EIO : written;
  }

  int sync(const Handle& handle) {
    std::unique_lock lock(mutex_);
    return land(lock, handle, 0, INT64_MAX) ? 0 : -EIO;
  }

  int allocate(const Handle& handle, int mode, off_t offset, off_t size) {
    std::unique_lock lock(mutex_);
    if (!works(lock, handle)) return -EIO;
    if ((mode & FALLOC_FL_PUNCH_HOLE) != 0) handle.file->forget(offset, offset + size, writes_);
    return or_errno(fallocate(handle.file->fd, mode, offset, size));
  }

  size_t obey(const std::string& order) {
    std::unique_lock lock(mutex_);
    if (order == "cut") {
      const uint64_t last_write = writes_ + 1 + random_() % kMostWritesBeforeCut;
      changed_.wait_for(lock, kLongestAim, [&] { return writes_ >= last_write; });
    }
    powered_ = order != "cut";
    if (order.starts_with("slow")) delay_ = std::chrono::milliseconds(std::stoi(order.substr(5)));
    changed_.notify_all();
    if (order == "restore") ++era_;
    if (order.starts_with("fail")) failed_ = order == "fail" ? "" : order.substr(5);
    if (order.starts_with("unreadable"))
      unreadable_ = order == "unreadable" ? "" : order.substr(11);
    size_t harmed = 0;
    for (const auto& [inode, file] : files_) {
      if (order == "restore" || has_failed(*file)) harmed += file->harm(random_);
    }
    return harmed;
  }

 private:
  bool has_failed(const Cached& file) const {
    return file.path == failed_ || file.path.parent_path() == failed_;
  }
  bool is_broken(const Handle& handle) const {
    return handle.era != era_ || has_failed(*handle.file);
  }

  bool works(std::unique_lock<std::mutex>& lock, const Handle& handle) {
    changed_.wait(lock, [&] { return powered_; });
    return !is_broken(handle);
  }

  void dawdle(std::unique_lock<std::mutex>& lock) {
    changed_.wait_for(lock, delay_, [&] { return delay_.count() == 0; });
  }

  // Makes durable what has been written there so far.
  bool land(std::unique_lock<std::mutex>& lock, const Handle& handle, off_t from, off_t to) {
    const uint64_t last_write = writes_;
    lock.unlock();
    std::this_thread::sleep_for(kTimeToLand);
    lock.lock();
    dawdle(lock);
    if (!works(lock, handle)) return false;
    handle.file->forget(from, to, last_write);
    return true;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<ino_t, std::shared_ptr<Cached>> files_;
  std::mt19937_64 random_{std::random_device()()};
  bool powered_ = true;
  std::chrono::milliseconds delay_{0};
  std::string failed_;
  std::string unreadable_;
  uint64_t era_ = 0;  // how often power has been lost
  uint64_t writes_ = 0;
};

Drive& drive() { return *static_cast<Drive*>(fuse_get_context()->private_data); }

void pass_names_through(fuse_operations& on) {
  on.getattr = [](const char* path, struct stat* status, fuse_file_info* info) {
    if (info != nullptr) return or_errno(fstat(handle_of(info)->file->fd, status));
    return or_errno(lstat(relative(path).c_str(), status));
  };
  on.mkdir = [](const char* path, mode_t mode) {
    return or_errno(mkdir(relative(path).c_str(), mode));
  };
  on.unlink = [](const char* path) { return or_errno(unlink(relative(path).c_str())); };
  on.link = [](const char* from, const char* to) {
    return or_errno(link(relative(from).c_str(), relative(to).c_str()));
  };
  on.chmod = [](const char* path, mode_t mode, fuse_file_info*) {
    return or_errno(chmod(relative(path).c_str(), mode));
  };
  on.truncate = [](const char* path, off_t size, fuse_file_info*) {
    return or_errno(truncate(relative(path).c_str(), size));
  };
  on.statfs = [](const char*, struct statvfs* status) { return or_errno(statvfs(".", status)); };
}

void cache_contents(fuse_operations& on) {
  on.init = [](fuse_conn_info* connection, fuse_config* config) {
    connection->max_background = connection->congestion_threshold = kMostQueued;
    config->entry_timeout = config->attr_timeout = config->negative_timeout = 0;
    config->hard_remove = config->use_ino = 1;
    return fuse_get_context()->private_data;
  };
  on.open = [](const char* path, fuse_file_info* info) { return drive().open(path, 0, info); };
  on.create = [](const char* path, mode_t, fuse_file_info* info) {
    return drive().open(path, O_CREAT, info);
  };
  on.release = [](const char*, fuse_file_info* info) {
    delete handle_of(info);
    return 0;
  };
  on.read = [](const char*, char* data, size_t size, off_t offset, fuse_file_info* info) {
    return drive().read(*handle_of(info), data, size, offset);
  };
  on.write = [](const char*, const char* data, size_t size, off_t offset, fuse_file_info* info) {
    return drive().write(*handle_of(info), data, size, offset, (info->flags & O_DSYNC) != 0);
  };
  on.fsync = [](const char*, int, fuse_file_info* info) { return drive().sync(*handle_of(info)); };
  on.fallocate = [](const char*, int mode, off_t offset, off_t size, fuse_file_info* info) {
    return drive().allocate(*handle_of(info), mode, offset, size);
  };
}

}  // namespace

// The arguments are those of FUSE.
int main(int count, char** words) {
  fuse_operations operations{};
  pass_names_through(operations);
  cache_contents(operations);
  Drive drive;
  fuse_args arguments = FUSE_ARGS_INIT(count, words);
  fuse* system = fuse_new(&arguments, &operations, sizeof(operations), &drive);
  if (system == nullptr || fuse_mount(system, std::filesystem::current_path().c_str()) != 0) {
    return 1;
  }
  fuse_loop_config* loop = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(loop, kMostThreads);
  std::thread([system, loop] { fuse_loop_mt(system, loop); }).detach();
  std::cout << "mounted\n" << std::flush;
  for (std::string order; std::getline(std::cin, order);) {
    std::cout << drive.obey(order) << '\n' << std::flush;
  }
  fuse_set_log_func([](fuse_log_level, const char*, va_list) {});  // the loop still reads
  fuse_unmount(system);
  _exit(0);
}
