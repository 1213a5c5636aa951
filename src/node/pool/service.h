// A node's pool as the cluster sees it. It belongs to the thread of the Network that opened it.
#pragma once

#include <memory>
#include <string>

#include "node/drive/watched_file.h"
#include "node/log/lender.h"
#include "node/pool/reads.h"
#include "node/pool/superblock.h"
#include "node/pool/throttle.h"
#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "runtime/io/remote.h"
#include "runtime/rpc/network.h"

namespace millpond::poolstore {

struct Options {
  std::string path;  // a file or a block device
  uint64_t size_if_new = 16 * kGiB;
  Pace pace = {};
  Duration scrub_period = 7 * 24h;  // in which every block is read once
  IdSource id_if_new = {};
  ShardReader shards = {};
  SegmentTaker cache = {};
  Remote<Reads> reads = {};  // which the pool answers while it serves
  // The drive's log, which must be opened with pins(). Without one, every write is by value.
  Remote<logstore::Lender> lender = {};
  std::string log_path = {};
  // Mends what only a start would read in the rest of the drive, and gives how much was bad.
  std::function<Task<uint64_t>()> audit_rest = {};
  std::function<Task<>(NodeId)> await_unneeded = {};  // see leaving.h
};

class Store;

class Service {
 public:
  // Opens the pool, or formats it if it is blank. Throws kInvalid if it holds something else.
  static Task<std::unique_ptr<Service>> open(rpc::Network& network, Options options, BootId boot);
  ~Service();

  NodeId id() const;
  logstore::Pins pins() const;
  // Tells it from other pools that have had its id.
  uint64_t salt() const;
  drive::WatchedFile& drive() const;
  Store& store() const;
  pb::PoolReport report() const;
  // See Settler::finish. Throws kUnavailable unless it serves.
  Task<> finish_settling() const;

  bool has_older_format() const;
  // Waits to hear which cluster this is. Throws kInvalid if the pool belongs to another.
  Task<> join(cluster::Directory& directory);
  // Joins, and serves until cancelled. `route_rest` adds what else the drive answers at this port.
  Task<> serve(std::unique_ptr<Listener> listener, cluster::Directory& directory, meta::Client meta,
               std::function<void(rpc::Router&)> route_rest = {});

 private:
  struct State;
  explicit Service(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace millpond::poolstore
