// The reads that arrive at a pool's own port, and what shards ask of the pool's thread.
//
// Upkeep reads the store. Guests' reads come here from hosts that cannot reach a shard, and are
// passed on to one, so that a block is cached once whichever way it is asked for.
#pragma once

#include <functional>

#include "protocol/pool/protocol.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/connection.h"
#include "storage/pool/extent_cache.h"

namespace millpond::poolstore {

class Repairer;
class Store;
struct Location;
struct Name;

// Gives no runs if the segment is missing or shorter.
using ShardReader = std::function<Task<pool::SealedRuns>(NodeId, pool::Step)>;

using SegmentTaker = std::function<void(pool::Address, const pool::SealedBlocks&)>;

// The answer to pool::kRead.
Rope answer_with(const pool::SealedRuns& runs, const BootId& boot);
// The answer to pool::kReadSteps.
Task<Rope> answer_steps(Env& env, ShardReader reader, pb::ReadStepsRequest request);
[[noreturn]] void refuse_addressee(NodeId node);

class Reads {
 public:
  // With no `shards`, every read goes to the store.
  Reads(Env& env, Store& store, Repairer& repairer, BootId boot, ShardReader shards);

  void route(rpc::Router& router);

  // Null if there is no such segment.
  std::shared_ptr<const Location> locate(const Name& name) const;
  // As locate, after a read under the Location of this `serial` has failed its seals.
  std::shared_ptr<const Location> relocate(const Name& name, uint64_t serial);
  void count_guest_requests(uint64_t count);

 private:
  Task<Rope> read(Bytes request);
  Task<Rope> read_steps(pb::ReadStepsRequest request);
  Task<pool::SealedRuns> read_for_guest(pool::Step step);
  Task<pool::SealedRuns> scan(pool::Address address, uint32_t count);

  Env& env_;
  Store& store_;
  Repairer& repairer_;
  BootId boot_;
  ShardReader shards_;
  Semaphore scans_{2};
};

}  // namespace millpond::poolstore
