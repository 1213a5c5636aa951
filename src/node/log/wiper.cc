#include "node/log/wiper.h"

#include "node/drive/wiping.h"
#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::logstore {
namespace {

constexpr Duration kBusyFor = 500ms;  // after an append
// Closing a chunk is one long write, for which an append would have to wait.
constexpr int kRestPerWipe = 4;
constexpr int kRestPerWipeWhenBusy = 30;
// A chunk that is closed early stays in use for its few records, and a full log slows its guests.
constexpr double kMostFillWhenBusy = 0.5;

}  // namespace

Task<bool> Wiper::may_be_plain(ChunkId chunk) {
  const uint64_t end = device_.layout().end_of(chunk);
  const Result<Window> last = co_await attempt(device_.read(end - kBlockBytes, end));
  const std::optional<Header> header = last ? last->summary_header() : std::nullopt;
  if (!header) co_return true;
  if (header->count == 0) co_return false;
  const auto listings = co_await device_.read_summary(chunk, header->generation);
  co_return !listings || any_plain(*listings);
}

// A quiet disk's records may stay for long, and with them the plain ones that lay beside them.
Task<> Wiper::free_next_chunk() {
  const auto& plain = writer_.plain_chunks();
  const auto found =
      std::find_if(plain.lower_bound(next_to_free_), plain.end(), [this](ChunkId id) {
        const Space::Chunk& chunk = space_.chunk(id);
        return !chunk.held && chunk.pins == 0 && chunk.live_bytes > 0;
      });
  next_to_free_ = found == plain.end() ? 0 : *found + 1;
  if (found != plain.end() && writer_.failure().empty() && space_.allows(Claim::kOrdinary, 1)) {
    co_await compactor_.evacuate_unless_plain(*found);
  }
}

Task<> Wiper::wipe_chunks() {
  UsualTime wiping;
  for (; unexamined_ > 0; --unexamined_) {
    const Time began = env_.now();
    if (co_await may_be_plain(unexamined_ - 1)) writer_.note_plain(unexamined_ - 1);
    co_await env_.sleep(wiping.after(env_.now() - began));
  }
  const auto is_plain = [this](std::optional<ChunkId> chunk) {
    return chunk && writer_.plain_chunks().contains(*chunk);
  };
  uint64_t added = space_.added_bytes();
  Time busy_until = env_.now();
  for (Duration rest = kBusyFor;;) {
    co_await env_.sleep(std::exchange(rest, kBusyFor));
    const Time began = env_.now();
    if (std::exchange(added, space_.added_bytes()) != space_.added_bytes())
      busy_until = began + kBusyFor;
    const bool is_busy = began < busy_until;
    const Writer::Landed head = writer_.landed();
    if (!is_plain(head.chunk) && !is_plain(writer_.next_free())) {
      co_await free_next_chunk();
      continue;
    }
    if (is_busy && space_.fill() > kMostFillWhenBusy) continue;
    probe("log.chunk_wiped");
    co_await writer_.close_head();
    if (writer_.landed().generation != head.generation) {
      rest = (is_busy ? kRestPerWipeWhenBusy : kRestPerWipe) * wiping.after(env_.now() - began);
    }
  }
}

Task<> Wiper::wipe_past_the_chunks() {
  UsualTime wiping;
  File& file = device_.drive();
  const uint64_t end = round_down(file.size(), kBlockBytes);
  for (uint64_t at = device_.layout().start_of(device_.layout().chunks); at < end; at += kMiB) {
    const Time began = env_.now();
    if (co_await drive::zero_out(file, at, std::min(kMiB, end - at)) > 0) co_await file.sync();
    co_await env_.sleep(kRestPerWipe * wiping.after(env_.now() - began));
  }
}

// The chunks for which a full file system has no room are holes.
Task<> Wiper::wipe_older_data() {
  while (!co_await attempt(wipe_past_the_chunks())) co_await env_.sleep(5s);
  while (uint64_t{space_.prepared()} * device_.layout().chunk_bytes < space_.capacity_bytes()) {
    co_await env_.sleep(kBusyFor);
  }
  may_hold_older_data_ = false;
}

Task<> Wiper::run() {
  TaskGroup older(env_);
  if (may_hold_older_data_) older.spawn(wipe_older_data());
  co_await wipe_chunks();
}

}  // namespace millpond::logstore
