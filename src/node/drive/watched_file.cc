#include "node/drive/watched_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"
#include "runtime/base/timing.h"

namespace millpond::drive {
namespace {

constexpr Duration kTrialInterval = 1s;
constexpr Duration kStalledAfter = 3s;
constexpr uint32_t kFailedReadsAllowed = 3;
// Less than a segment is as good as nothing. The gap between the two keeps the verdict steady.
constexpr uint64_t kFullBelow = 4 * kMiB;
constexpr uint64_t kRoomyAbove = 12 * kMiB;

}  // namespace

void WatchedFile::watch() {
  tasks_.spawn(keep_trying_writes());
  tasks_.spawn(keep_trying_reads());
  tasks_.spawn(keep_time());
}

bool WatchedFile::is_stalled() const {
  return std::max(writes_.stuck_for(), reads_.stuck_for()) > kStalledAfter ||
         failed_reads_ > kFailedReadsAllowed;
}

pb::Vitals WatchedFile::vitals() const {
  pb::Vitals vitals;
  vitals.set_stalled(is_stalled());
  vitals.set_file_system_full(confined_to_.has_value());
  vitals.set_write_microseconds(
      in_microseconds(std::max(writes_.typical(), std::min(found_, real_writes_.typical()))));
  vitals.set_segment_microseconds(in_microseconds(segments_.typical()));
  return vitals;
}

Task<> WatchedFile::timed(Task<> operation) {
  if (failure_.empty()) {
    const Waits::Timing timing(writes_);
    const Waits::Timing real(real_writes_);
    const TimedWait wait(env_, {.queue = Queue::kDriveWrite});
    written_ = true;
    Result<> result = co_await attempt(std::move(operation));
    refused_ = !result && result.error().code() != Code::kNoSpace;
    unwrap(std::move(result));
    while (trying_ > 0) co_await tried_.wait();
  }
  if (!failure_.empty()) throw Error(Code::kIo, "{}", failure_);
}

Task<bool> WatchedFile::try_write(uint64_t block, Bytes bytes) {
  if (refused_ || !failure_.empty()) co_return false;
  const Waits::Timing timing(writes_);
  ++trying_;
  const absl::Cleanup tried = [this] {
    --trying_;
    tried_.notify_all();
  };
  const Result<> result =
      co_await attempt(file_->write(block * kBlockBytes, std::move(bytes), Durability::kOnReturn));
  if (result || result.error().code() == Code::kNoSpace) co_return result.has_value();
  probe("drive.trial_write_failed");
  failure_ = result.error().what();
  spdlog::error("a drive takes no more writes until this node restarts: {}", failure_);
  co_return false;
}

Task<> WatchedFile::keep_trying_writes() {
  while (failure_.empty()) {
    co_await env_.sleep(kTrialInterval);
    if (std::exchange(written_, false) || !writes_.is_idle()) continue;
    co_await try_write(kTrialBlock, Bytes::zeros(kBlockBytes));
  }
}

Task<> WatchedFile::keep_trying_reads() {
  for (;; co_await env_.sleep(kTrialInterval)) {
    const Waits::Timing timing(reads_);
    co_await attempt(measure_room());
    const Result<Bytes> block = co_await attempt(file_->read(0, kBlockBytes));
    failed_reads_ = block ? 0 : failed_reads_ + 1;
  }
}

Task<> WatchedFile::measure_room() {
  const std::optional<Footprint> now = co_await file_->footprint();
  const uint64_t wanted = now ? size() - std::min(size(), now->taken_bytes) : 0;
  const bool full =
      wanted > kFullBelow && now->spare_bytes < (confined_to_ ? kRoomyAbove : kFullBelow);
  confined_to_ = full ? std::optional(now->taken_bytes) : std::nullopt;
}

Task<> WatchedFile::keep_time() {
  for (;;) {
    co_await env_.sleep(kTrialInterval);
    writes_.close_period();
    real_writes_.close_period();
    found_ = std::max(found_, writes_.typical());
    segments_.close_period();
  }
}

}  // namespace millpond::drive
