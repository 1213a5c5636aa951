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
constexpr uint64_t kWindowBytes = 32 * kMiB;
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

// The last record that a snapshot keeps, if any is still in the log.
std::optional<Seq> last_cut(const Reading& reading) {
  const auto& cuts = reading.ownership.record().cuts();
  return cuts.empty() ? std::nullopt : std::optional(cuts.rbegin()->through());
}

// How much of the data in `range` the disk has written since its last snapshot. It stops counting
// at `enough`.
Task<uint64_t> own_bytes_in(const Reading& reading, Piece range, uint64_t enough) {
  constexpr Seq kOther = 0;
  constexpr Seq kOwn = 1;
  uint64_t own = 0;
  for (uint64_t at = range.offset; at < range.end() && own < enough; at += kWindowBytes) {
    const uint64_t length = std::min(kWindowBytes, range.end() - at);
    const auto look_up = [blocks = blocks_of(at, length)](const LayerView& view) {
      return view.top->lookup(blocks);
    };
    const map::Extents top = co_await with_fresh_view(reading.context.env, reading.stack, look_up);
    const std::optional<Seq> cut = last_cut(reading);
    Overlay kinds;
    for (const auto& [blocks, address] : top) {
      if (address && !cut)
        kinds.add({blocks.first * kBlockBytes, blocks.count * kBlockBytes, kOwn});
    }
    for (const Piece piece : reading.tail.find(at, length)) {
      const bool is_own = piece.seq > cut.value_or(0) && !reading.tail.at(piece.seq).zero;
      kinds.add({piece.offset, piece.length, is_own ? kOwn : kOther});
    }
    for (const Piece piece : kinds.find(at, length)) own += piece.seq == kOwn ? piece.length : 0;
  }
  co_return own;
}

// Whether the disk has written to any of its blocks since its last snapshot.
Task<bool> is_own(const Reading& reading, Piece range) {
  const map::BlockRange blocks = blocks_of(range.offset, range.length);
  const Piece whole{blocks.first * kBlockBytes, blocks.count * kBlockBytes};
  const Seq shared = last_cut(reading).value_or(0);
  const Pieces logged = reading.tail.find(whole.offset, whole.length);
  if (std::ranges::any_of(logged, [&](Piece piece) { return piece.seq > shared; })) co_return true;
  co_return co_await own_bytes_in(reading, whole, 1) > 0;
}

// Nothing if the range reads as zeros already.
Task<std::optional<Need>> need_of(const Reading& reading, Piece range) {
  if (range.length < kLargeZeroing && co_await is_hole(reading, range)) co_return std::nullopt;
  Need need = Need::kNone;
  for (const Piece end : ends_of(range)) {
    if (end.length == 0) continue;
    const bool shared = !co_await is_own(reading, end) && !co_await is_hole(reading, end);
    need = std::min(need, shared ? Need::kHiding : Need::kPatching);
  }
  const Piece middle = whole_blocks_of(range);
  if (middle.length == 0 || middle.length >= kLargeZeroing) co_return need;
  co_return co_await is_own(reading, middle) || co_await is_hole(reading, middle) ? need
                                                                                  : Need::kHiding;
}

// The ends of `range` that are not zeros already, if its whole blocks free as much as those take.
Task<std::optional<Pieces>> ends_paid_for(const Reading& reading, Piece range) {
  Pieces ends;
  for (const Piece end : ends_of(range)) {
    if (end.length > 0 && !co_await is_hole(reading, end)) ends.push_back(end);
  }
  const uint64_t cost = ends.size() * kBlockBytes;
  if (co_await own_bytes_in(reading, whole_blocks_of(range), cost) < cost) co_return std::nullopt;
  co_return ends;
}

bool is_refused(const Result<>& done) { return !done && done.error().code() == Code::kNoSpace; }

// Until they are destaged, a disk's earlier zeroings have taken room and freed none.
Task<> keep_hurrying(Env& env, Destager& destager) {
  for (;;) {
    co_await env.sleep(kHurryEvery);
    destager.hurry();
  }
}

}  // namespace

Task<> Disk::zero(uint64_t offset, uint64_t length) {
  Meter::Request request = meter_.begin_write();
  const Piece range{offset, length};
  Result<> done;
  const bool roomy = context_.room.has_room(Need::kData);
  if (roomy) done = co_await attempt(append_zeroing(range, request, {}, Need::kHiding));
  if (!roomy || is_refused(done)) done = co_await attempt(zero_sparingly(range, request));
  unwrap(std::move(done));
  request.finish(0);
}

// It is one record, which may be refused, or else several of which only the first may be.
Task<> Disk::zero_sparingly(Piece range, Meter::Request& request) {
  const Piece middle = whole_blocks_of(range);
  if (middle == range && range.length >= kLargeZeroing)
    co_return co_await append_zeroing(range, request, {}, Need::kNone);
  // Its own view is not that of the layers which it shows.
  if (is_on_detour()) co_return co_await append_zeroing(range, request, {}, Need::kHiding);
  // A range may be a hole only until a broken connection's write is acknowledged.
  co_await appender_->wait_for(numbered());
  co_await appender_->wait_for_lease();
  const std::optional<Pieces> ends =
      range.length <= log::kMaxRecordBytes
          ? std::nullopt
          : (co_await attempt(ends_paid_for(reading_, range))).value_or(std::nullopt);
  Result<std::optional<Need>> need = co_await attempt(need_of(reading_, ends ? middle : range));
  if (!need && need.error().code() == Code::kDamaged) need = Need::kHiding;
  if (!unwrap(need)) probe("disk.zeroed_nothing");

  TaskGroup meanwhile(context_.env);
  meanwhile.spawn(keep_hurrying(context_.env, destager_));
  if (*need) co_await append_zeroing(ends ? middle : range, request, {}, **need);
  const Seq freeing = numbered();
  const admission::Position rest{.before = middle.length};
  for (const Piece end : ends.value_or(Pieces())) {
    Result<> done = co_await attempt(append_zeroing(end, request, rest, Need::kPatching));
    if (is_refused(done)) {
      probe("disk.zeroing_overdrew");
      // Once the cleaner can see what the middle has freed, this takes no more than that.
      while (tail_.destaged() < freeing && !destager_.obstacle() && !has_ended())
        co_await progress_.wait_until(context_.env.now() + kHurryEvery);
      done = co_await attempt(append_zeroing(end, request, rest, Need::kNone));
    }
    unwrap(std::move(done));
  }
}

Task<> Disk::append_zeroing(Piece range, Meter::Request& request, admission::Position position,
                            Need need) {
  const log::RecordHeader header{
      .offset = range.offset, .length = range.length, .kind = log::Kind::kZero};
  if (!admission_gate_.writes_are_free()) {
    co_await admission_gate_.pass(header, position);
    request.note_admitted();
  }
  const Seq seq = co_await append({.header = header}, request, position, need);
  // The blocks that paid for this end may have been far smaller than its own would be if completed.
  if (position.before > 0) destager_.patch_through(seq);
  co_await appender_->wait_for(seq);
}

}  // namespace millpond::disk
