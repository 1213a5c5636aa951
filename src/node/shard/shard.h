// One thread's share of guests' reads, for all the drives of a node process. It has its own cache
// and its own handles on the drives' files, and reads them itself.
//
// It asks a drive's store only where a segment lies. Blocks never change, so the worst that old
// knowledge can give is a read that fails its seals. Only the store says that a segment is missing,
// or that such a read was damage.
#pragma once

#include <string>
#include <vector>

#include "node/pool/reads.h"
#include "node/shard/locations.h"
#include "runtime/io/remote.h"
#include "storage/pool/cached_reader.h"

namespace millpond::shard {

// One run of one drive.
struct Source {
  NodeId node = 0;
  BootId boot;
  std::string pool_path;
  std::string log_path{};
  Remote<poolstore::Reads> store;
};

class Shard {
 public:
  // `reads_at_once` is for each drive. Others wait their turn here.
  Shard(Env& env, uint64_t cache_bytes, uint64_t reads_at_once, std::string address);

  const std::string& address() const { return address_; }
  void commit_memory() { cached_.cache().commit_memory(); }
  void route(rpc::Router& router);

  void attach(Source source);
  void detach(const BootId& boot);

  // Gives no runs if the segment is missing or shorter. Throws kUnavailable if the drive is not
  // serving.
  Task<pool::SealedRuns> read(NodeId node, pool::Step step);

  // Blocks that have just been stored. They displace nothing, but memory that is idle may as well
  // spare the drive the first boots of a new image.
  void offer(pool::Address address, const pool::SealedBlocks& blocks);

 private:
  struct Drive;
  using DrivePtr = std::shared_ptr<Drive>;

  DrivePtr admit(NodeId node);
  Task<Rope> answer(Bytes request);
  Task<pool::SealedRuns> read_from(Drive& drive, pool::Step step);
  // Sets `missing`, and throws kNotFound, if the store has no such blocks.
  Task<pool::SealedRun> load(Drive& drive, pool::Address address, uint32_t count, bool& missing);
  Task<> open_files(Drive& drive, bool log_too);
  Task<> open_ahead(DrivePtr drive);
  Task<> report_requests();

  Env& env_;
  uint64_t reads_at_once_;
  std::string address_;
  Locations locations_;
  pool::CachedReader cached_;
  std::vector<DrivePtr> drives_;
  uint64_t drives_attached_ = 0;
  Condition requested_;
  TaskGroup tasks_;
};

}  // namespace millpond::shard
