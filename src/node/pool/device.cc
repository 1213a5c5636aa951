#include "node/pool/device.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::poolstore {

namespace {

constexpr uint64_t kBlocksPerPiece = 64;
constexpr uint64_t kBlocksInFlight = 128;
// A batch ends with a few pages of its map, and its disk sends no more until they are written. So
// they pass the large segments of other disks.
constexpr uint64_t kSmallSegmentBlocks = 16;
constexpr Duration kStall = 2s;

// Fills `out` with the segment's stored bytes from `position` on.
void lay_out(const pool::SealedBlocks& blocks, uint64_t position, std::span<uint8_t> out) {
  const uint64_t record = record_bytes(static_cast<uint32_t>(blocks.size()));
  uint64_t skip = position % record;
  const auto put = [&](ByteSpan bytes) {
    const uint64_t skipped = std::min<uint64_t>(skip, bytes.size());
    const size_t size = std::min(bytes.size() - skipped, out.size());
    std::memcpy(out.data(), bytes.data() + skipped, size);
    out = out.subspan(size);
    skip -= skipped;
  };
  for (size_t i = position / record; i < blocks.size() && !out.empty(); ++i) {
    put(bytes_of(blocks[i].seal).first(record - kBlockBytes));
    put(blocks[i].data.empty() ? Bytes::zeros(kBlockBytes) : blocks[i].data);
  }
  std::ranges::fill(out, 0);
}

}  // namespace

Device::Device(Env& env, File& file, Pace pace)
    : env_(env), file_(file), throttle_(env, std::move(pace)), in_flight_(kBlocksInFlight) {}

Task<> Device::watch(Task<> operation) {
  if (watched_++ == 0) last_progress_ = env_.now();
  Result<> result = co_await attempt(std::move(operation));
  --watched_;
  last_progress_ = env_.now();
  unwrap(std::move(result));
}

bool Device::is_stalled() const { return watched_ > 0 && env_.now() > last_progress_ + kStall; }

Task<> Device::write_blocks(uint64_t first, Bytes bytes) {
  bytes_written_ += bytes.size();
  return watch(file_.write(first * kBlockBytes, std::move(bytes), File::Durability::kAtNextSync));
}

Task<> Device::write(const Runs& runs, const pool::SealedBlocks& blocks) {
  for (const Run& run : runs) throttle_.expect(run.count * kBlockBytes);
  Semaphore::Permit turn;
  if (blocks.size() > kSmallSegmentBlocks) turn = co_await order_.acquire();
  // A failure cancels nothing: a cancelled write could land after its space had been reused.
  Result<> outcome;
  TaskGroup pieces(env_);
  uint64_t position = 0;
  for (const Run& run : runs) {
    const uint64_t step = ceil_div(run.count, ceil_div(run.count, kBlocksPerPiece));
    for (uint64_t first = run.first; first < run.end(); first += step) {
      const uint64_t count = std::min(step, run.end() - first);
      co_await throttle_.pass(count * kBlockBytes);
      Semaphore::Permit room = co_await in_flight_.acquire(count);
      Bytes piece = file_.write_buffer(count * kBlockBytes);
      lay_out(blocks, position, {piece.mutable_data(), piece.size()});
      position += piece.size();
      pieces.spawn(holding(std::move(room), write_blocks(first, std::move(piece)), outcome));
    }
  }
  turn = {};
  co_await pieces.join();
  unwrap(std::move(outcome));
}

Task<Bytes> Device::read_range(const Runs& runs, uint64_t begin, uint64_t end) {
  const uint64_t first = begin / kBlockBytes;
  const uint64_t last = ceil_div(end, kBlockBytes);
  Rope pieces;
  uint64_t at = 0;
  for (const Run& run : runs) {
    const uint64_t from = std::max(first, at);
    const uint64_t to = std::min(last, at + run.count);
    if (from < to) pieces.push_back(co_await read_blocks({run.first + from - at, to - from}));
    at += run.count;
  }
  co_return flatten(pieces).slice(begin % kBlockBytes, end - begin);
}

Task<pool::SealedBlocks> Device::read(Layout layout, pool::Address address, uint32_t count) {
  const uint64_t record = record_bytes(layout.blocks);
  const Result<Bytes> bytes = co_await attempt(
      read_range(layout.runs, address.slot * record, (address.slot + count) * record));
  pool::SealedBlocks blocks(count);
  if (!bytes) {
    probe("poolstore.read_error");
    co_return blocks;
  }
  for (size_t i = 0; i < count; ++i) {
    pool::SealedBlock block{
        layout.blocks == 1 ? layout.only_seal : load<pool::Seal>(*bytes, i * record),
        bytes->slice((i + 1) * record - kBlockBytes, kBlockBytes)};
    if (is_intact(address + i, block)) blocks[i] = std::move(block);
  }
  co_return blocks;
}

}  // namespace millpond::poolstore
