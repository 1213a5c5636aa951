// Brings a node's copies up to its partners', on the pool's thread. Segments never change and their
// names are never reused, so a copy from anywhere, at any time, is at worst garbage.
#pragma once

#include <set>

#include "node/pool/repair_pace.h"
#include "node/pool/store.h"
#include "storage/pool/copy_reader.h"

namespace millpond::poolstore {

// Mends what only a start of the drive would read, and gives how much was bad.
using Audit = std::function<Task<uint64_t>()>;

class Repairer {
 public:
  Repairer(Store& store, pool::Peers& peers, meta::Client meta, Audit audit_rest);

  // See pool::kCatchUp. The reply lacks the node's own boot id.
  Task<pb::CatchUpReply> catch_up(pb::CatchUpRequest request);

  // Has the segment checked and mended soon. If that fails, it is tried again until it works, or no
  // copy is left to try.
  void suspect(const Name& name);

  // Reads every copy about once a `period`, for ever.
  Task<> scrub(Duration period);

  uint64_t repaired_bytes() const { return repaired_bytes_; }

  // Upkeep slows down while guests keep the node busy.
  void count_guest_request(uint64_t count = 1) { pace_.count_guest_requests(count); }

 private:
  // kPartial: every block is as it was written, but some were written with lost sectors.
  enum class Outcome : uint8_t { kWhole, kRestored, kGone, kPartial, kDamaged, kUnreadable };

  struct Order {
    Name name;
    uint32_t blocks = 0;
    uint64_t block_bytes = kBlockBytes;  // on average
    uint32_t group_version = 0;
    pool::Nodes sources;
    uint64_t fill_limit = UINT64_MAX;
    bool accept_damage = false;
    bool awaits_unreadable = false;
  };
  struct CopyState;
  struct Slice;

  Task<std::vector<pool::StoredSegment>> list_all(const pb::CatchUpRequest& request, Slice& slice);
  Task<> catch_up_on(const pb::CatchUpRequest& request, pool::StoredSegment segment, Slice& slice);
  Task<Outcome> restore(Order order);
  Task<> fetch(const Order& order, CopyState& copy_state);
  Task<pool::SealedBlocks> read_own(const Name& name, uint32_t count);
  Task<uint64_t> audit();
  Task<> ping(NodeId node);
  Task<> mend_suspects();
  Task<> retry_bad_blocks();
  Task<> mend(Name name);

  Store& store_;
  Audit audit_rest_;  // of the drive, beside the pool
  pool::Peers& peers_;
  pool::GroupRecords groups_;
  pool::CopyReader copies_;
  RepairPace pace_;
  Semaphore window_{16 * kMiB};

  uint64_t repaired_bytes_ = 0;

  std::set<Name> suspects_;
  Condition suspected_;
  TaskGroup tasks_;
};

}  // namespace millpond::poolstore
