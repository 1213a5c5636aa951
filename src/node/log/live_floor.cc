#include "node/log/live_floor.h"

namespace millpond::logstore {
namespace {

constexpr Duration kFloorNoteInterval = 1s;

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

}  // namespace

Task<> LiveFloor::run() {
  drive::WatchedFile& file = device_.drive();
  if (const auto read = co_await attempt(file.read(drive::kNoteBlock * kBlockBytes, kBlockBytes))) {
    const auto note = load<FloorNote>(*read);
    if (note == FloorNote::of(note.generation, device_.id())) stored_ = note.generation;
  }
  for (;; co_await env_.sleep(kFloorNoteInterval)) {
    // With nothing pinned before it, the batches say as much.
    const Generation floor = space_.live_floor();
    if (floor <= std::max(stored_, space_.floor())) continue;
    if (co_await file.keep_note(bytes_of(FloorNote::of(floor, device_.id())))) stored_ = floor;
  }
}

}  // namespace millpond::logstore
