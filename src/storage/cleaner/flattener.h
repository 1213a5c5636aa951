// Frees disks, with their snapshots, from the layers of other disks.
//
// A disk's lowest layers are its bottoms, and the parent of some of them is a source. The flattener
// fills a new layer, the copy, with what shows of the source's chain through those bottoms, under
// the disk's own key. Then it makes the copy their parent. Guests' writes, snapshots and takeovers
// all happen above, and every layer reads as before. The cleaner merges the copy like any layer.
// The record names the source until hosts have heard: see change_notifier.h.
//
// A layer that has a parent never gives up an entry. So once a pass over all blocks has left
// nothing lacking for some bottoms, the copy will do for those for ever. What is lacking is worked
// out from the maps, so a manager that takes the work over loses nothing but its place.
#pragma once

#include "storage/cleaner/executor.h"

namespace millpond::cleaner {

class Flattener {
 public:
  Flattener(meta::Client meta, const cluster::Directory& directory, Executor& executor,
            std::function<bool(DiskId)> is_mine)
      : meta_(meta), directory_(directory), executor_(executor), is_mine_(std::move(is_mine)) {}

  // Until cancelled.
  Task<> run();
  // For when the metadata has changed.
  void wake() {
    is_woken_ = true;
    woken_.notify_all();
  }

 private:
  struct Pass {
    LayerId copy = 0;
    std::vector<LayerId> bottoms;
    uint64_t next_block = 0;
  };
  struct Work {
    Pass pass;
    Time moved_by = kNever;  // when no bottom was seen to be left for the pass's copy
    Time failing_since = kNever;
    Time rest_until = Time::min();
  };
  using Record = meta::Versioned<pb::Flattening>;

  // Returns whether any disk is being flattened.
  Task<bool> work_for_a_while();
  Task<> work_on(DiskId disk, uint64_t blocks, Time deadline);
  // Takes what it copies from `blocks`. Returns whether there is more to do.
  Task<bool> step(DiskId disk, uint64_t& blocks);
  // Throws kBusy until hosts read the copy in place of the source.
  void require_announced(const pb::Flattening& flattening);
  bool awaits_round(const pb::Flattening& flattening);
  Task<> begin_copy(meta::Reader& reader, Record flattening, const meta::Ties& ties) const;
  Task<> clear_origins(meta::Ties ties) const;
  Task<> note_trouble(DiskId disk, std::string trouble) const;

  meta::Client meta_;
  const cluster::Directory& directory_;
  Executor& executor_;
  std::function<bool(DiskId)> is_mine_;
  std::map<DiskId, Work> work_;
  bool is_woken_ = false;
  Condition woken_;
};

}  // namespace millpond::cleaner
