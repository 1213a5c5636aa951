// A disk's zeroings and trims, which go on in a pool that refuses writes.
//
// What one costs depends on what lies under it, which is looked up only when room is short.
#include "host/disk/disk.h"
#include "host/disk/fresh_view.h"

namespace millpond::disk {
namespace {

using admission::Need;

// However many of these a disk has, they add at most one entry for each MiB to its map.
constexpr uint64_t kLargeZeroing = kMiB;
constexpr Duration kHurryEvery = 500ms;

// What is left of `range` without the parts of blocks at its ends. It may be empty.
Piece whole_blocks_of(Piece range) {
  const uint64_t from = std::min(round_up(range.offset, kBlockBytes), range.end());
  return {from, std::max(round_down(range.end(), kBlockBytes), from) - from};
}

std::array<Piece, 2> ends_of(Piece range) {
  const Piece middle = whole_blocks_of(range);
  return {
      {{range.offset, middle.offset - range.offset}, {middle.end(), range.end() - middle.end()}}};
}

Task<bool> is_hole(const Reading& reading, Piece range) {
  const std::vector<nbd::Run> runs = co_await reading.allocation(range.offset, range.length);
  co_return runs.front().hole&& runs.front().length == range.length;
}

// Whether the disk has written to any of its blocks since its last snapshot.
Task<bool> is_own(const Reading& reading, Piece range) {
  const map::BlockRange blocks = blocks_of(range.offset, range.length);
  const auto& cuts = reading.tenure.record().cuts();
  const Seq shared = cuts.empty() ? 0 : cuts.rbegin()->through();
  const Pieces logged = reading.tail.find(blocks.first * kBlockBytes, blocks.count * kBlockBytes);
  if (std::ranges::any_of(logged, [&](Piece piece) { return piece.seq > shared; })) co_return true;
  if (!cuts.empty()) co_return false;
  const auto look_up = [blocks](const LayerView& view) { return view.top->lookup(blocks); };
  co_return map::count_data(co_await with_fresh_view(reading.context.env, reading.stack, look_up)) >
      0;
}

// Nothing if the range reads as zeros already.
Task<std::optional<Need>> need_of(const Reading& reading, Piece range) {
  if (co_await is_hole(reading, range)) co_return std::nullopt;
  Need need = Need::kNone;
  for (const Piece end : ends_of(range)) {
    if (end.length == 0) continue;
    const bool shared = !co_await is_own(reading, end) && !co_await is_hole(reading, end);
    need = std::min(need, shared ? Need::kHiding : Need::kPatching);
  }
  const Piece middle = whole_blocks_of(range);
  if (middle.length > 0 && !co_await is_own(reading, middle) && !co_await is_hole(reading, middle))
    need = Need::kHiding;
  co_return need;
}

}  // namespace

Task<> Disk::zero(uint64_t offset, uint64_t length) {
  Meter::Request request = meter_.begin_write();
  const Piece range{offset, length};
  Result<> done;
  const bool roomy = context_.pool_guard.has_room(Need::kData);
  if (roomy) done = co_await attempt(append_zeroing(range, request, {}, Need::kHiding));
  if (roomy && (done || done.error().code() != Code::kNoSpace)) {
    unwrap(std::move(done));
  } else if (length <= log::kMaxRecordBytes) {
    co_await zero_sparingly(range, request);
  } else {
    // The middle may be what makes room for the ends.
    const Piece middle = whole_blocks_of(range);
    co_await zero_sparingly(middle, request);
    for (const Piece end : ends_of(range)) {
      if (end.length > 0) co_await zero_sparingly(end, request, {.before = middle.length});
    }
  }
  request.finish(0);
}

Task<> Disk::zero_sparingly(Piece range, Meter::Request& request, admission::Position position) {
  Result<std::optional<Need>> need = Need::kNone;
  if (range.length < kLargeZeroing) {
    // The range may be a hole only until a broken connection's write is acknowledged.
    co_await appender_->wait_for(numbered());
    co_await appender_->wait_for_lease();
    need = co_await attempt(need_of(reading_, range));
  }
  if (!need && need.error().code() == Code::kDamaged) need = Need::kHiding;
  if (!unwrap(need)) co_return probe("disk.zeroed_nothing");
  // Until they are destaged, this disk's earlier zeroings have taken room and freed none.
  const auto keep_hurrying = [](Env& env, Destager& destager) -> Task<> {
    for (;;) {
      co_await env.sleep(kHurryEvery);
      destager.hurry();
    }
  };
  TaskGroup meanwhile(context_.env);
  meanwhile.spawn(keep_hurrying(context_.env, destager_));
  co_await append_zeroing(range, request, position, **need);
}

Task<> Disk::append_zeroing(Piece range, Meter::Request& request, admission::Position position,
                            Need need) {
  const log::RecordHeader header{
      .offset = range.offset, .length = range.length, .kind = log::Kind::kZero};
  co_await appender_->wait_for(co_await append({.header = header}, request, position, need));
}

}  // namespace millpond::disk
