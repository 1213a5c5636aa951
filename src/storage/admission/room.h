// The one account of the pool's room, for admission, the cleaner and `status`. Room is what destage
// can write now: none of it is on a node that is down, out of reach or being emptied. Nor is any
// beyond the view's limit, which keeps back the room to rebuild a failure domain.
//
// What the logs owe the pool is only an upper bound: a block counts each time that it is written,
// a sector counts as a block, and a batch counts twice until it is committed. So a large debt is
// first paid, and is no reason to refuse a write. Nor is a node's absence, until repair gives the
// node up or if the pool was full before. Views then show that node's pool as full.
#pragma once

#include <optional>

#include "protocol/cluster/cluster.pb.h"
#include "protocol/pool/space.h"
#include "runtime/base/units.h"

namespace millpond::admission {

// A pool that the cleaner keeps just short of full slows writes down, and refuses none.
inline constexpr Duration kRefuseAfter = 3s;

// What a record will do to the pool. Each may fill it further than the one before.
enum class Need : uint8_t {
  kData,
  kHiding,    // a zeroing of what snapshots share: it takes room for good, and may use half the
              // reserve
  kPatching,  // of a part of the disk's own block: the cleaner gets its room back. It may use all
  kNone,      // it frees more than it takes, or takes next to nothing for its length
};

// All in bytes, for one copy. No `need` below is kNone.
struct Room {
  // Nothing while too few nodes take writes to tell.
  static std::optional<Room> of(const pb::ClusterView& view, const pool::Takers& takers);
  static std::optional<Room> of(const pb::ClusterView& view) {
    return of(view, pool::takers_in(view));
  }
  static std::optional<Room> without_limit(const pb::ClusterView& view);

  // How many more may be admitted; zero or less once none may.
  int64_t slack(Need need = Need::kData) const;
  // Whether there is no slack, and not merely for the logs' debt.
  bool is_spent(Need need = Need::kData) const;
  // Whether the logs' debt takes most of what is left, so that disks should destage soon.
  bool wants_destage() const;
  // With less slack than this the pool is nearly full.
  int64_t little() const { return static_cast<int64_t>(capacity / 5); }

  uint64_t free = 0;
  uint64_t capacity = 0;
  uint64_t debt = 0;       // what the records in all the logs will take
  uint64_t margin = 0;     // what cannot be counted on
  uint64_t reserve = 0;    // for zeroings
  uint64_t kept_back = 0;  // for a rebuild. It is no part of the capacity
};

// What the view's limit should become: see manager/membership/pool_limit.h.
uint64_t next_pool_limit(const pb::ClusterView& view);
// Whether the limit is too high for these nodes, and stays so because the pool is too full, or they
// are so unequal that over two thirds of it would be kept back.
bool is_limit_waived(const pb::ClusterView& view);

// One pool's part of the margin and the reserve.
uint64_t withheld_from_guests(uint64_t capacity);
std::optional<int64_t> pool_slack(const pb::ClusterView& view, Need need = Need::kData);
// Whether it is absent, and its return may bring room. How much cannot be told from its last
// report: that has missed the deletions since, and the garbage in its groups waits for it too.
bool is_awaited(const pb::NodeView& node);
// Whether the room is spent, no node is awaited, and no third copy is left to give up.
bool is_full(const pb::ClusterView& view, Need need = Need::kData);
// Whether a node is absent, and the slack is no more than its margins, which have gone with it.
bool is_full_but_for_margins(const pb::ClusterView& view);

// The drives of one process stop together, and have the same shards.
std::string_view process_of(const pb::Node& node);
// The least slack that the stop of one node would leave, whatever the logs owe at the moment.
// Nothing if any such stop leaves too few nodes.
std::optional<int64_t> slack_after_a_stop(const pb::ClusterView& view);

}  // namespace millpond::admission
