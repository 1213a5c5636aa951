#include "node/pool/device.h"

#include <absl/cleanup/cleanup.h>

#include "node/drive/salvage.h"
#include "node/drive/wiping.h"
#include "runtime/io/task_group.h"

namespace millpond::poolstore {

namespace {

// A batch ends with a few pages of its map, and its disk sends no more until they are written. So
// they pass the large segments of other disks.
constexpr int64_t kSmallSegmentBlocks = 16;
// While destage is waiting, it writes this much for each byte that upkeep does.
constexpr int64_t kDestagePerUpkeep = 9;
constexpr int kPiecesAveraged = 64;

}  // namespace

Device::Device(Env& env, drive::WatchedFile& file, Pace pace)
    : env_(env), file_(file), throttle_(env, std::move(pace)) {}

Task<Bytes> Device::salvage_blocks(Run run) {
  const Bytes bytes = Bytes::allocate_aligned(run.count * kBlockBytes);
  co_await drive::salvage_into(file_, run.first * kBlockBytes, bytes);
  co_return bytes;
}

Task<> Device::write_blocks(uint64_t first, Bytes bytes) {
  bytes_written_ += bytes.size();
  return file_.write(first * kBlockBytes, std::move(bytes), File::Durability::kAtNextSync);
}

Task<> Device::zero_out(Run run) {
  const uint64_t written =
      co_await drive::zero_out(file_, run.first * kBlockBytes, run.count * kBlockBytes);
  bytes_written_ += written;
}

Task<> Device::rewrite_blocks(uint64_t first, Bytes bytes) {
  bytes_written_ += bytes.size();
  return file_.rewrite(first * kBlockBytes, std::move(bytes), File::Durability::kAtNextSync);
}

Task<Semaphore::Permit> Device::take_turn(int64_t blocks, bool is_upkeep) {
  if (is_upkeep) {
    const Semaphore::Permit first = co_await upkeep_order_.acquire();
    while (destages_waiting_ > 0 && owed_to_destage_ > 0) co_await destage_began_.wait();
    owed_to_destage_ = kDestagePerUpkeep * blocks;
    throttle_.expect(blocks * kBlockBytes);
    co_return co_await order_.acquire();
  }
  throttle_.expect(blocks * kBlockBytes);
  ++destages_waiting_;
  const absl::Cleanup began = [&] {
    --destages_waiting_;
    owed_to_destage_ -= blocks;
    destage_began_.notify_all();
  };
  if (blocks <= kSmallSegmentBlocks) co_return {};
  co_return co_await order_.acquire();
}

Task<> Device::write_piece(uint64_t first, Bytes piece, Duration limited) {
  const uint64_t blocks = piece.size() / kBlockBytes;
  const Time began = env_.now();
  co_await write_blocks(first, std::move(piece));
  const Duration took = env_.now() - began;
  window_.note_write(blocks, took);
  write_wait_ += (limited + took - write_wait_) / kPiecesAveraged;
}

Task<> Device::write(const Runs& runs, const std::vector<Bytes>& image, bool is_upkeep) {
  Semaphore::Permit turn = co_await take_turn(static_cast<int64_t>(blocks_of(runs)), is_upkeep);
  // A failure cancels nothing: a cancelled write could land after its space had been reused.
  Result<> outcome;
  TaskGroup pieces(env_);
  const uint64_t window = is_upkeep || log_is_busy() ? WriteWindow::kLeastBlocks : window_.blocks();
  auto next = image.begin();
  ByteSpan rest;
  for (const Run& run : runs) {
    const uint64_t step = ceil_div(run.count, ceil_div(run.count, window / 2));
    for (uint64_t first = run.first; first < run.end(); first += step) {
      const uint64_t count = std::min(step, run.end() - first);
      const Duration limited = co_await throttle_.pass(count * kBlockBytes);
      Semaphore::Permit room =
          co_await in_flight_.acquire(count * WriteWindow::kMostBlocks / window);
      Bytes piece = file_.write_buffer(count * kBlockBytes);
      for (size_t at = 0, size = 0; at < piece.size(); at += size, rest = rest.subspan(size)) {
        if (rest.empty()) rest = *next++;
        size = std::min(rest.size(), piece.size() - at);
        std::copy_n(rest.data(), size, piece.mutable_data() + at);
      }
      pieces.spawn(
          holding(std::move(room), write_piece(first, std::move(piece), limited), outcome));
    }
  }
  turn = {};
  co_await pieces.join();
  unwrap(std::move(outcome));
}

}  // namespace millpond::poolstore
