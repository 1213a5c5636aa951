#include "node/log/note.h"

#include "protocol/log/protocol.h"

namespace millpond::logstore {
namespace {

// All that releases before 0.8.2 read and write. They leave zeros after it.
struct FloorNote {
  Generation generation = 0;
  uint32_t log = 0;       // its id
  uint32_t checksum = 0;  // of the whole, with this field zero

  static FloorNote of(Generation generation, uint32_t log) {
    FloorNote note{generation, log};
    note.checksum = millpond::checksum(bytes_of(note));
    return note;
  }
  bool operator==(const FloorNote&) const = default;
};
static_assert(sizeof(FloorNote) == 16);

struct NoteBlock {
  FloorNote floor;
  Counts counts;
  std::array<uint32_t, 3> unused{};
  uint32_t checksum = 0;  // of all before it

  uint32_t expected_checksum() const {
    return millpond::checksum(bytes_of(*this).first(kBlockBytes - sizeof checksum));
  }
};
static_assert(sizeof(NoteBlock) == kBlockBytes);

}  // namespace

Task<> Note::read(Device& device) {
  for (const uint64_t home : {drive::kNoteBlock, drive::kTrialBlock}) {
    const auto bytes = co_await attempt(device.drive().read(home * kBlockBytes, kBlockBytes));
    if (!bytes) continue;
    const auto block = load<NoteBlock>(*bytes);
    if (block.floor != FloorNote::of(block.floor.generation, device.id())) continue;
    live_floor_ = std::max(live_floor_, block.floor.generation);
    if (block.checksum != block.expected_checksum()) continue;
    counts_ = block.counts;
    break;
  }
}

Task<> Note::keep(Env& env, Device& device, const Space& space, uint64_t boot) {
  drive::WatchedFile& file = device.drive();
  for (;;) {
    const bool was_used = std::exchange(is_used_, false);
    co_await env.sleep(log::kCountEvery);
    // With nothing pinned before it, the batches say as much.
    const bool has_risen = space.live_floor() > std::max(live_floor_, space.floor());
    if (!was_used && !has_risen) continue;
    NoteBlock block{FloorNote::of(has_risen ? space.live_floor() : live_floor_, device.id()),
                    counts_};
    const uint64_t count = counts_.of(boot) + 1;
    block.counts.raise(boot, count);
    block.checksum = block.expected_checksum();
    // One after the other, so that a power cut tears only one.
    if (co_await file.keep_note(bytes_of(block), drive::kTrialBlock) &&
        co_await file.keep_note(bytes_of(block))) {
      live_floor_ = block.floor.generation;
      counts_.raise(boot, count);
    }
  }
}

}  // namespace millpond::logstore
