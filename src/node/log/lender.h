// Lends a log's records to the pool beside it, whose scattered segments point into the log. Belongs
// to the log's thread.
//
// A pin keeps one chunk from being reused. It is a hash of the log's secret, the chunk's
// generation, and the name and place of the last record that its segment needs there. So a start
// finds a pin again only if the chunk is as it was, up to that record: a wiped, old or reused log
// has none.
//
// What a start cannot match to a pin may still be needed. So while any pin is missing it keeps the
// chunks in which the pool finds sound blocks, and the damaged ones. It keeps all its chunks until
// the pool has looked, and while the pool holds kEveryChunk.
//
// A blank pool knows no pins of the one before it, which may only have failed to mount. So the
// chunks that were in use then are kept, until the cluster is known to be whole without it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/log/bottleneck.h"
#include "node/log/index.h"

namespace millpond::logstore {

using Pins = std::vector<uint64_t>;
// Stands for pins that the pool could not read.
inline constexpr uint64_t kEveryChunk = 0;

class Lender {
 public:
  struct Wanted {
    log::EpochId epoch;
    Seq seq;
  };
  struct Loan {
    std::vector<std::optional<Entry>> records;  // as asked for; nothing if it is not held intact
    Pins pins;
  };

  // What the pool goes by, to decide when to settle.
  struct Demand {
    uint64_t stored_bytes = 0;  // how much the log has ever taken
    // For these see Space.
    uint64_t whole_bytes = 0;
    uint64_t filled_bytes = 0;
    uint64_t slack_bytes = 0;
    uint64_t headroom_bytes = 0;
    bool needs_room = false;
    bool is_overlent = false;
    Bottleneck::Reading waits;
  };

  // `held` are the pins of the pool's segments, of which recovery has yet to find any.
  Lender(const Layout& layout, Space& space, const Index& index, const Pins& held);

  // Before recovery, and with zero to let them go. See Device::kept_through.
  void keep_through(Generation generation);

  // Recovery calls this for every record of a chunk, while it holds that chunk.
  void recognise(const Listing& listing);
  // And this for the chunk itself. It calls free_unneeded after the last.
  void keep_if_needed(ChunkId chunk, bool is_damaged);
  void free_unneeded();
  // Those that recovery did not find.
  Pins missing() const;
  // Where the segments of those have blocks that may be sound.
  void keep_only(const std::vector<uint64_t>& positions);

  // Finds and pins in one step. Nothing while the log needs its room back.
  std::optional<Loan> lend(DiskId disk, std::span<const Wanted> wanted);
  void give_back(const Pins& pins);
  void stop_lending() { lends_ = false; }
  bool is_floor_stored() const { return space_.is_floor_stored(); }

  Demand demand() const;
  void note_settling(bool keeps_up) { space_.note_settling(keeps_up); }
  Bottleneck& bottleneck() { return bottleneck_; }

 private:
  struct Held {
    ChunkId chunk = kNoChunk;  // until it is found
    uint32_t count = 0;
  };
  struct Kept {
    ChunkId chunk;
    bool is_damaged;
    bool may_have_blocks = true;
  };

  uint64_t pin_of(const Listing& listing) const;

  Layout layout_;
  Space& space_;
  Bottleneck bottleneck_;
  bool lends_ = true;
  const Index& index_;
  absl::flat_hash_map<uint64_t, Held> held_;
  std::vector<Kept> kept_;
  Generation kept_through_ = 0;
  std::vector<ChunkId> kept_for_former_pool_;
};

}  // namespace millpond::logstore
