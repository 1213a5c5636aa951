#include "runtime/os/file_calls.h"

#include <sys/uio.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "runtime/os/block_device.h"

namespace millpond::os {
namespace {

constexpr uint64_t kThreadsPerFile = 32;
// A longer transfer may take several places in a device's queue.
constexpr uint64_t kBytesPerRequest = 128 * kKiB;
// At a time, by a loop, to or from a file in memory.
constexpr size_t kLongestCopyOnLoop = 256 * kKiB;
constexpr size_t kMostCopiedInATurn = kMiB;
// Threads could only take turns at a stream, since each write has the file's lock.
constexpr size_t kLongerForAStream = 8;
constexpr uint64_t kUsualQueueDepth = 64;
constexpr uint64_t kGreatestQueueDepth = 4096;

// Counts a call among its device's requests until the last copy of the result is gone.
std::shared_ptr<void> add_load(DeviceLoad& load, const FileCall& call) {
  const uint64_t requests = ceil_div(call.buffer.size(), kBytesPerRequest);
  load.requests += requests;
  return {&load, [requests](DeviceLoad* of) { of->requests -= requests; }};
}

ssize_t perform_now(FileCall& call) {
  const int fd = call.fd->get();
  const iovec buffer{call.buffer.mutable_data(), call.buffer.size()};
  const auto offset = static_cast<off_t>(call.offset);
  switch (call.kind) {
    case FileCall::Kind::kRead:
      return preadv(fd, &buffer, 1, offset);
    case FileCall::Kind::kWrite:
      return pwritev(fd, &buffer, 1, offset);
    case FileCall::Kind::kDurableWrite:
      return pwritev2(fd, &buffer, 1, offset, RWF_DSYNC);
    case FileCall::Kind::kSync:
      return fdatasync(fd);
  }
  std::unreachable();
}

// In memory there is nothing to sync.
ssize_t copy_now(FileCall& call) {
  if (call.kind == FileCall::Kind::kSync) return 0;
  const int fd = call.fd->get();
  const auto offset = static_cast<off_t>(call.offset);
  const ssize_t done = call.kind == FileCall::Kind::kRead
                           ? pread(fd, call.buffer.mutable_data(), call.buffer.size(), offset)
                           : pwrite(fd, call.buffer.data(), call.buffer.size(), offset);
  return done < 0 ? -errno : done;
}

}  // namespace

DeviceLoad& DeviceLoad::under(const Descriptor& file) {
  static auto& mutex = *new std::mutex;
  static auto& loads = *new std::map<dev_t, DeviceLoad>;
  struct stat status{};
  must(fstat(file.get(), &status), "examine", "an open file");
  const uint64_t depth = queue_setting(status, "nr_requests").value_or(kUsualQueueDepth);
  // The rest is left to the file system, and to other processes.
  const uint64_t limit = std::min(depth, kGreatestQueueDepth) / 2;
  const std::lock_guard lock(mutex);
  return loads.try_emplace(device_of(status), limit).first->second;
}

FileCalls::FileCalls(Loop& loop, DeviceLoad& load, Medium medium)
    : loop_(loop),
      load_(load),
      medium_(medium),
      threads_(std::make_shared<Semaphore>(kThreadsPerFile)) {}

// A write would wait for the file's lock while a thread has that. As for a drive, only a loop on
// io_uring makes any transfer itself.
bool FileCalls::is_left_to_loop(const FileCall& call) const {
  if (medium_ != Medium::kMemory || loop_.backend() != Backend::kIoUring) return false;
  if (call.kind == FileCall::Kind::kSync) return true;
  const bool is_read = call.kind == FileCall::Kind::kRead;
  const size_t times = !is_read && takes_streams_ ? kLongerForAStream : 1;
  return call.buffer.size() <= times * kLongestCopyOnLoop && copied_ < times * kMostCopiedInATurn &&
         (is_read || threads_->held() == 0);
}

Task<> FileCalls::forget_copies_next_turn() {
  co_await loop_.sleep(0ns);
  copied_ = 0;
}

Task<ssize_t> FileCalls::perform(FileCall call) {
  if (is_left_to_loop(call)) {
    copied_ += call.buffer.size();
    if (copied_ > kMostCopiedInATurn / 4 && tasks_.empty()) tasks_.spawn(forget_copies_next_turn());
    co_return copy_now(call);
  }
  // Pinning and mapping the pages of a larger transfer would hold up the loop.
  constexpr size_t kMaxInlineBytes = kMiB;
  call.load = add_load(load_, call);
  if (medium_ == Medium::kDrive && call.kind != FileCall::Kind::kSync &&
      call.buffer.size() <= kMaxInlineBytes && load_.requests <= load_.limit) {
    const ssize_t result = co_await loop_.driver().try_transfer(call);
    // The last two come from a file system that cannot promise that for writes to its page cache.
    if (result != -EAGAIN && result != -EOPNOTSUPP && result != -EINVAL) co_return result;
  }
  const auto result = std::make_shared<ssize_t>();
  co_await on_a_thread([result, call = std::move(call)]() mutable {
    const ssize_t done = perform_now(call);
    *result = done < 0 ? -errno : done;
  });
  co_return *result;
}

Task<> FileCalls::on_a_thread(std::function<void()> work) {
  using Turn = std::pair<std::shared_ptr<Semaphore>, Semaphore::Permit>;
  Semaphore::Permit permit = co_await threads_->acquire();
  auto turn = std::make_shared<Turn>(threads_, std::move(permit));
  co_await loop_.blocking().run([turn = std::move(turn), work = std::move(work)] { work(); });
}

}  // namespace millpond::os
