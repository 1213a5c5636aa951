#include "node/drive/watched_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "runtime/base/probe.h"
#include "runtime/base/timing.h"

namespace millpond::drive {
namespace {

constexpr Duration kTrialInterval = 1s;
constexpr Duration kStalledAfter = 3s;
constexpr Duration kRoomRetry = 200ms;
constexpr uint32_t kFailedReadsAllowed = 3;
// Less than a segment is as good as nothing. The gap between the two keeps the verdict steady.
constexpr uint64_t kFullBelow = 4 * kMiB;
constexpr uint64_t kRoomyAbove = 12 * kMiB;

auto begin_to_await_room(int& awaiting) {
  probe("drive.waited_for_room");
  ++awaiting;
  return absl::Cleanup([&awaiting] { --awaiting; });
}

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
  vitals.set_unwritable(awaits_room());
  vitals.set_file_system_full(file_system_is_full_ || vitals.unwritable());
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
    // A trial that begins from now on cannot have taken this one's error.
    const uint64_t later = next_trial_;
    while (!trying_.empty() && *trying_.begin() < later) co_await tried_.wait();
  }
  if (!failure_.empty()) throw Error(Code::kIo, "{}", failure_);
}

Task<> WatchedFile::rewrite(uint64_t offset, Bytes bytes, Durability durability) {
  Result<> written = co_await attempt(write(offset, bytes, durability));
  const auto lacks_room = [&] { return !written && written.error().code() == Code::kNoSpace; };
  if (lacks_room()) {
    if (!awaits_room()) spdlog::warn("a drive waits for room: {}", written.error().what());
    const auto waiting = begin_to_await_room(awaiting_room_);
    while (lacks_room()) {
      co_await env_.sleep(kRoomRetry);
      written = co_await attempt(write(offset, bytes, durability));
    }
  }
  unwrap(std::move(written));
}

Task<bool> WatchedFile::try_write(uint64_t block, Bytes bytes) {
  co_return !refused_ && failure_.empty() && co_await write_on_trial(block, std::move(bytes));
}

Task<bool> WatchedFile::try_rewrite(uint64_t block, Bytes bytes, Duration patience) {
  bool is_written = co_await try_write(block, bytes);
  const auto lacks_room = [&] { return !is_written && !refused_ && failure_.empty(); };
  if (!lacks_room()) co_return is_written;
  const auto waiting = begin_to_await_room(awaiting_room_);
  for (const Time deadline = env_.now() + patience; lacks_room() && env_.now() < deadline;) {
    co_await env_.sleep(kRoomRetry);
    is_written = co_await try_write(block, bytes);
  }
  co_return is_written;
}

Task<bool> WatchedFile::works_again() {
  if (!co_await attempt(file_->read(round_down(size(), kBlockBytes) - kBlockBytes, kBlockBytes)))
    co_return false;
  co_return co_await write_on_trial(kTrialBlock, Bytes::zeros(kBlockBytes));
}

Task<bool> WatchedFile::write_on_trial(uint64_t block, Bytes bytes) {
  const Waits::Timing timing(writes_);
  const uint64_t trial = next_trial_++;
  trying_.insert(trial);
  const absl::Cleanup tried = [this, trial] {
    trying_.erase(trial);
    tried_.notify_all();
  };
  const Result<> result =
      co_await attempt(file_->write(block * kBlockBytes, std::move(bytes), Durability::kOnReturn));
  if (result || result.error().code() == Code::kNoSpace || !failure_.empty()) {
    co_return result.has_value();
  }
  probe("drive.trial_write_failed");
  failure_ = result.error().what();
  spdlog::error("a drive takes no more writes until it is started again: {}", failure_);
  co_return false;
}

Task<bool> WatchedFile::keep_note(ByteSpan note) {
  Bytes block = Bytes::allocate_aligned(kBlockBytes);
  std::memset(block.mutable_data(), 0, kBlockBytes);
  std::ranges::copy(note, block.mutable_data());
  return try_write(kNoteBlock, std::move(block));
}

Task<pb::Echo> WatchedFile::try_now(pb::Echo request) {
  co_await try_write(kTrialBlock, Bytes::zeros(kBlockBytes));
  if (!failure_.empty()) throw Error(Code::kIo, "{}", failure_);
  if (refused_) throw Error(Code::kIo, "its drive has refused the last write");
  co_await file_->read(0, kBlockBytes);
  co_return request;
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
  const uint64_t in_use = in_use_();
  const std::optional<Footprint> now = co_await file_->footprint();
  const bool would_grow = now && size() > now->taken_bytes + kFullBelow;
  file_system_is_full_ =
      would_grow && now->spare_bytes < (file_system_is_full_ ? kRoomyAbove : kFullBelow);
  confined_to_.reset();
  if (!would_grow) co_return;
  const uint64_t held = std::max(now->taken_bytes, in_use);
  const uint64_t spare = file_system_is_full_ ? 0 : std::min(now->spare_bytes - kFullBelow, size());
  // In steps, since every change of a pool's capacity goes out to all hosts.
  const uint64_t step = std::max(std::bit_floor(held + spare) / 128, kBlockBytes);
  confined_to_ = std::max(held, round_down(held + spare, step));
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
