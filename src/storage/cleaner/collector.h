// The cleaning of segments: deletes those that are dead, and empties those that are worth it.
#pragma once

#include "storage/cleaner/accounts.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/gaps.h"
#include "storage/cleaner/headroom.h"
#include "storage/cleaner/relocator.h"

namespace millpond::cleaner {

// The blocks of one copy that guests can still write. Nothing while too few nodes are up to tell.
std::optional<uint64_t> guest_room(const pb::ClusterView& view);

class Collector {
 public:
  Collector(Tools tools, Executor& executor, const cluster::Directory& directory,
            Accounts& accounts, Relocator& relocator)
      : tools_(tools),
        executor_(executor),
        directory_(directory),
        accounts_(accounts),
        relocator_(relocator) {}

  // One round. The segment inventory must be older than the census: only then is a layer that the
  // census lacks gone for good, and not yet to come. Scanning and moving each start nothing after
  // `slice`. Returns whether more work may be waiting.
  Task<bool> collect(const SegmentInventory& segment_inventory, const Census& census,
                     Duration slice);
  // Whether guests had used up half of their headroom by the last round.
  bool is_behind() const { return urgency_ > 0.5; }
  // Whether they were writing so fast that hosts slow them for room.
  bool are_guests_paced() const { return are_guests_paced_; }
  // How long the last round took to choose its victims.
  Duration ranking_time() const { return ranking_time_; }

 private:
  struct Round;

  void watch_inflow(uint64_t fresh_blocks, Round& round);
  Goal own_goal(const Round& round) const;
  Task<> erase_dead(Round& round);
  Task<> clean_layers(Round& round);
  Task<std::vector<Holding>> choose_work(const Census& census, Goal goal, Gaps gaps);
  bool may_order(const Census::Layer& layer) const;
  Task<> clean(Round& round, Holding victims);

  Tools tools_;
  Executor& executor_;
  const cluster::Directory& directory_;
  Accounts& accounts_;
  Relocator& relocator_;
  Headroom headroom_{tools_.meta.env, directory_};

  Budget budget_;
  uint64_t own_page_blocks_ = 0;  // written by orders since the last inventory
  Duration ranking_time_{};
  std::optional<Time> last_round_;
  Time busy_until_{};
  double urgency_ = 0;
  bool are_guests_paced_ = false;
  double inflow_ = 0;  // blocks a second, smoothed
};

}  // namespace millpond::cleaner
