#include "node/log/wiper.h"

#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

// Closing a chunk is one long write, for which an append would have to wait.
constexpr Duration kIdleBeforeWiping = 500ms;
constexpr int kRestPerWipe = 4;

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

Task<> Wiper::run() {
  for (; unexamined_ > 0; --unexamined_) {
    const Time began = env_.now();
    if (co_await may_be_plain(unexamined_ - 1)) writer_.note_plain(unexamined_ - 1);
    co_await env_.sleep(env_.now() - began);
  }
  const auto is_plain = [this](std::optional<ChunkId> chunk) {
    return chunk && writer_.plain_chunks().contains(*chunk);
  };
  for (Duration rest = kIdleBeforeWiping;;) {
    const uint64_t added = space_.added_bytes();
    co_await env_.sleep(std::exchange(rest, kIdleBeforeWiping));
    const Writer::Landed head = writer_.landed();
    if (space_.added_bytes() != added) continue;
    if (!is_plain(head.chunk) && !is_plain(writer_.next_free())) {
      co_await free_next_chunk();
      continue;
    }
    probe("log.chunk_wiped");
    const Time began = env_.now();
    co_await writer_.close_head();
    if (writer_.landed().generation != head.generation && space_.added_bytes() == added) {
      rest = kRestPerWipe * (env_.now() - began);
    }
  }
}

}  // namespace millpond::logstore
