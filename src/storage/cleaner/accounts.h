// The accounts of one manager's layers, and the pool's totals. It finds the segments that are dead.
// Only a layer whose shelves are open has an account: see rotation.h.
#pragma once

#include "storage/cleaner/account.h"
#include "storage/cleaner/change_notifier.h"
#include "storage/cleaner/image_layout.h"
#include "storage/cleaner/live_bytes_query.h"
#include "storage/cleaner/segment_inventory.h"

namespace millpond::cleaner {

// Beyond this many absorbed layers, the smallest are emptied, to keep the layer's record small.
inline constexpr size_t kMaxAbsorbed = 64;

class Accounts {
 public:
  // In blocks, of the pool or of one layer.
  struct Totals {
    uint64_t live = 0;
    uint64_t garbage = 0;
    uint64_t own_live = 0;  // in this manager's layers
    uint64_t own_garbage = 0;
    uint64_t doubt = 0;  // how much of `own_live` a scan may prove to be garbage
  };

  Accounts(Tools tools, LiveBytesQuery& live_bytes_query, std::function<bool(LayerId)> is_mine,
           ImageLayout& images)
      : tools_(tools),
        live_bytes_query_(live_bytes_query),
        is_mine_(std::move(is_mine)),
        images_(images) {}

  // To be told of every change to the census and the segment inventory. Only those layers are
  // looked at again.
  void note(const LayerSet& touched) { touched_.insert(touched.begin(), touched.end()); }
  // Returns the blocks in segments that are new.
  Task<uint64_t> restock(const SegmentInventory& segment_inventory, const Census& census);
  // The segments whose layer is gone.
  std::vector<pool::StoredSegment> orphans(const SegmentInventory& segment_inventory,
                                           const Census& census);
  // Reads the maps of the layers in which enough has died, or that may have data to convert.
  // Starts none after `slice`, and returns whether it left any.
  Task<bool> scan(const Census& census, Space space, bool converts, Duration slice);
  // Forgets the segments that scans have proved dead, and returns them.
  Task<std::vector<pool::StoredSegment>> take_dead(const ChangeNotifier& change_notifier);
  // Leaves a layer alone for a while, after work on it has failed.
  void rest(LayerId layer, const Error& error, Time began);

  Account& at(LayerId id) { return accounts_.at(id); }
  // If it has no account because it is closed, it is opened for a later round.
  bool has_or_wants(LayerId id);
  const std::map<LayerId, Account>& all() const { return accounts_; }
  const Totals& totals() const { return total_; }
  // Those that may be worth cleaning when the pool is idle. The caller takes out those that are
  // not.
  LayerSet& untidy() { return untidy_; }
  // Those that may be when it is busy, with room to spare.
  const LayerSet& pressing() const { return pressing_; }
  // Those that have plain blocks of guests.
  const LayerSet& unconverted() const { return unconverted_; }

  // These are for the rotation, and are as of the last round.
  const LayerSet& closed() const { return closed_; }
  const LayerSet& closed_orphans() const { return closed_orphans_; }
  LayerSet take_wanted() { return std::exchange(wanted_, {}); }
  Totals share_of(LayerId id) const { return shares_.contains(id) ? shares_.at(id) : Totals(); }
  const Goal& goal() const { return goal_; }
  // Or for the next round to act on its scan.
  bool awaits_scan(LayerId id) const { return unscanned_.contains(id) || touched_.contains(id); }
  bool is_pressing(LayerId id) const {
    return pressing_.contains(id) || reviewed_.contains(id) || awaits_scan(id);
  }
  bool is_untidy(LayerId id) const { return untidy_.contains(id) || drifts_.contains(id); }

 private:
  // What is kept of one of this manager's layers while it is closed, from when it was last open.
  struct Memory {
    uint64_t page_blocks = 0;  // by its last scan
    uint64_t garbage = 0;
    uint64_t doubt = 0;
    int64_t deaths = 0;
  };

  void notice_new_split(const Census& census);
  uint64_t review(const SegmentInventory& segment_inventory, const Census& census, LayerId id);
  uint64_t restock(const SegmentInventory& segment_inventory, const Census::Layer& layer,
                   Time seen);
  Totals own_share(const pb::Layer& layer, const SegmentInventory::Totals& totals);
  void set_share(LayerId id, Totals share);
  Task<> scan(const Census::Layer& layer, Time deadline);
  Task<Tally> read_and_weigh(const Census::Layer& layer);

  Tools tools_;
  LiveBytesQuery& live_bytes_query_;
  std::function<bool(LayerId)> is_mine_;
  ImageLayout& images_;

  std::map<LayerId, Account> accounts_;          // of this manager's open layers that are in use
  absl::flat_hash_map<LayerId, Totals> shares_;  // of all that are in use
  Totals total_;
  uint64_t split_ = 0;  // a sample of what is_mine_ said last time
  LayerSet touched_;
  LayerSet orphaned_;                   // layers that are gone, and may have left segments
  std::map<LayerId, uint64_t> drifts_;  // of the accounts whose layers are not as they were scanned
  LayerSet reviewed_;                   // accounts that may have dead segments
  LayerSet untidy_;
  LayerSet pressing_;
  LayerSet unconverted_;
  LayerSet unscanned_;  // for want of time

  LayerSet closed_;  // of this manager's layers that are in use
  LayerSet closed_orphans_;
  LayerSet wanted_;
  absl::flat_hash_map<LayerId, Memory> memories_;
  Goal goal_;
};

}  // namespace millpond::cleaner
