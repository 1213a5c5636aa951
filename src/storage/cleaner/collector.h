// The cleaning of segments: deletes those that are dead, and empties those that are worth it.
#pragma once

#include "storage/cleaner/account.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/gaps.h"
#include "storage/cleaner/image_layout.h"
#include "storage/cleaner/leeway.h"
#include "storage/cleaner/scales.h"
#include "storage/cleaner/stock.h"
#include "storage/cleaner/surplus.h"

namespace millpond::cleaner {

// The blocks of one copy that guests can still write. Nothing while too few nodes are up to tell.
std::optional<uint64_t> guest_room(const pb::ClusterView& view);

class Collector {
 public:
  Collector(Tools tools, Executor& executor, Scales& scales, const cluster::Directory& directory,
            std::function<bool(LayerId)> is_mine, ImageLayout& images)
      : tools_(tools),
        executor_(executor),
        scales_(scales),
        directory_(directory),
        is_mine_(std::move(is_mine)),
        images_(images) {}

  // To be told of every change to the census and the stock. Only those layers are looked at again,
  // unless room is short: then all segments are ranked.
  void note(const LayerSet& touched) { touched_.insert(touched.begin(), touched.end()); }
  void set_surplus(Surplus surplus) { surplus_ = std::move(surplus); }
  void set_converting(bool converts) { converts_ = converts; }
  bool has_surplus() const { return !surplus_.bytes.empty(); }
  bool has_images_to_move() const { return !images_.due(surplus_.for_images).empty(); }
  // One round. The stock must be older than the census: only then is a layer that the census
  // lacks gone for good, and not yet to come. Scanning and moving each start nothing after `slice`.
  // Returns whether more work may be waiting.
  Task<bool> collect(const Stock& stock, const Census& census, Duration slice);
  // Whether guests had used up half of their headroom by the last round.
  bool is_behind() const { return urgency_ > 0.5; }
  // How long the last round took to choose its victims.
  Duration ranking_time() const { return ranking_time_; }

 private:
  struct Round;
  // A layer's part in the totals, in blocks.
  struct Share {
    uint64_t live = 0;
    uint64_t garbage = 0;
    uint64_t own_live = 0;
    uint64_t own_garbage = 0;
    uint64_t doubt = 0;  // how much of `own_live` a scan may prove to be garbage
  };

  Task<std::vector<pool::StoredSegment>> restock(const Stock& stock, Round& round);
  void notice_new_split(const Census& census);
  uint64_t review(const Stock& stock, const Census& census, LayerId id);
  void set_share(LayerId id, Share share);
  void watch_inflow(uint64_t fresh_blocks, Round& round);
  Task<> scan_layers(Round& round);
  Task<> scan(Round& round, const Census::Layer& layer);
  Task<Tally> read_and_weigh(const Census::Layer& layer);
  Task<> clean_layers(Round& round);
  Task<std::vector<Holding>> choose_work(const Census& census, Goal goal, Gaps gaps);
  bool may_order(const Census::Layer& layer) const;
  Task<> add_surplus(const Census& census, Goal goal, std::vector<Holding>& work);
  bool add_misplaced(const Census& census, std::vector<Holding>& work);
  void add_excess(const Census& census, ImageLayout::Excess& excess, uint64_t left,
                  std::vector<Holding>& work);
  void add_unconverted(const Round& round, bool images_may_move, std::vector<Holding>& work);
  Task<> clean(Round& round, Holding victims);
  void rest(LayerId layer, const Error& error, Time began);

  Tools tools_;
  Executor& executor_;
  Scales& scales_;
  const cluster::Directory& directory_;
  std::function<bool(LayerId)> is_mine_;
  ImageLayout& images_;
  Leeway leeway_{tools_.meta.env, directory_};

  std::map<LayerId, Account> accounts_;         // of this manager's layers that are in use
  absl::flat_hash_map<LayerId, Share> shares_;  // of all that are in use
  Share total_;
  uint64_t split_ = 0;  // a sample of what is_mine_ said last time
  LayerSet touched_;
  LayerSet orphaned_;                   // layers that are gone, and may have left segments
  std::map<LayerId, uint64_t> drifts_;  // of the accounts whose layers are not as they were scanned
  LayerSet reviewed_;                   // accounts that may have dead segments
  LayerSet untidy_;                     // those that may be worth cleaning when the pool is idle
  LayerSet pressing_;                   // and when it is busy, with room to spare
  Surplus surplus_;
  LayerSet unconverted_;  // accounts that have plain blocks of guests
  bool converts_ = false;
  Time next_busy_conversion_{};

  uint64_t own_page_blocks_ = 0;  // written by orders since the last inventory
  Duration ranking_time_{};
  std::optional<Time> last_round_;
  Time busy_until_{};
  double urgency_ = 0;
  double inflow_ = 0;  // blocks a second, smoothed
};

}  // namespace millpond::cleaner
