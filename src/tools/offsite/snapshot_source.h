// A snapshot as a backup reads it: past the caches, behind guests' reads, and with the unpacking
// left to the threads that compress.
#pragma once

#include "host/disk/patches.h"
#include "tools/bucket/repository.h"

namespace millpond::offsite {

// What the sources of one loop share.
struct SourceTools {
  SourceTools(rpc::Network& network, cluster::Directory& directory, meta::Client client);

  meta::Client meta;
  pool::Client pool;
  map::PageCache pages;
  map::Chains chains;
};

// Ranges of a snapshot as the pool stores them. For any thread.
struct PackedRanges {
  struct Part {
    bucket::Range range;
    map::Extents extents{};
    Rope plain{};  // all of it, in place of the extents
  };

  // Fills `to` with them, end to end.
  void unpack(std::span<uint8_t> to) const;

  std::vector<Part> parts;
  std::vector<pool::SealedRun> runs;  // one for each extent
  disk::Patches patches;              // by block
  packing::Keys keys;
};

// Calls throw kNotFound once a snapshot that they need has been removed and cleaned.
class SnapshotSource {
 public:
  // One with no name is a removed image that is still whole: see storage/cleaner/reshaper.h.
  SnapshotSource(SourceTools& tools, pb::Snapshot snapshot)
      : tools_(tools), snapshot_(std::move(snapshot)) {}

  // Waits until the snapshot is destaged.
  Task<> open() { return reload(nullptr); }

  // A base is another snapshot, or any layer below this one. No layer stands for an empty disk.
  bool lies_on(LayerId layer) const { return view_->below.from(layer) != map::Chain(); }
  // About how many blocks differ.
  Task<uint64_t> distance_from(pb::Snapshot base);
  Task<std::vector<bucket::Change>> changes_since(pb::Snapshot base);

  Task<PackedRanges> fetch(std::vector<bucket::Range> ranges);

  // For with_fresh_view.
  const std::shared_ptr<const disk::LayerView>& view() const { return view_; }
  Task<> reload(std::shared_ptr<const disk::LayerView> stale);

 private:
  struct Comparison;

  Task<> require_whole(meta::Reader& reader, const pb::Snapshot& snapshot) const;
  Task<map::Chain> load(pb::Snapshot snapshot);
  Task<map::Chain> chain_of(pb::Snapshot base, map::Chain own);
  Task<> compare_next(Comparison& comparison, const disk::LayerView& view);
  Task<PackedRanges> fetch_packed(const std::vector<bucket::Range>& ranges,
                                  const disk::LayerView& view);
  Task<PackedRanges> fetch_as_guest(const std::vector<bucket::Range>& ranges);

  SourceTools& tools_;
  const pb::Snapshot snapshot_;
  std::shared_ptr<const disk::LayerView> view_;
  Semaphore reloading_;
};

// Adds it at the end, as a part of the last one if it continues that.
void append(std::vector<bucket::Change>& changes, const bucket::Change& change);

}  // namespace millpond::offsite
