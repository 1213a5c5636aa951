// The cleaning of segments: deletes those that are dead, and empties those that are worth it.
#pragma once

#include "storage/cleaner/account.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/stock.h"

namespace millpond::cleaner {

// The blocks of one copy that guests can still write. Nothing while too few nodes are up to tell.
std::optional<uint64_t> guest_room(const pb::ClusterView& view);

class Collector {
 public:
  Collector(Tools tools, Executor& executor, const cluster::Directory& directory,
            std::function<bool(LayerId)> is_mine)
      : tools_(tools), executor_(executor), directory_(directory), is_mine_(std::move(is_mine)) {}

  // One round. The stock must be older than the census: only then is a layer that the census
  // lacks gone for good, and not yet to come. Scanning and moving each start nothing after `slice`.
  // Returns whether more work may be waiting.
  Task<bool> collect(const Stock& stock, const Census& census, Duration slice);
  // Whether guests had used up half of their headroom by the last round.
  bool is_behind() const { return urgency_ > 0.5; }

 private:
  struct Round;

  Task<std::vector<pool::StoredSegment>> restock(const Stock& stock, Round& round);
  void watch_inflow(uint64_t fresh_blocks, Round& round);
  Task<> scan_layers(Round& round);
  Task<> scan(Round& round, const Census::Layer& layer);
  Task<> clean_layers(Round& round);
  Task<> clean(Round& round, Holding victims);
  void rest(LayerId layer, const Error& error);

  Tools tools_;
  Executor& executor_;
  const cluster::Directory& directory_;
  std::function<bool(LayerId)> is_mine_;

  std::map<LayerId, Account> accounts_;  // of this manager's layers that are in use
  uint64_t own_page_blocks_ = 0;         // written by orders since the last inventory
  std::optional<Time> last_round_;
  Time busy_until_{};
  double urgency_ = 0;
  double inflow_ = 0;  // blocks a second, smoothed
};

}  // namespace millpond::cleaner
