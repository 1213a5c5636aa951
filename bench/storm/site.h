// The storage that a storm is aimed at: a Millpond cluster, some NBD exports, or a peer.
//
// Each thread of the storm makes a Site of its own, which outlives its Links.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/io/env.h"
#include "storm/pattern.h"

namespace millpond::bench {

// One connection to a disk. Calls may overlap. They throw kUnavailable if the connection breaks,
// and kIo if the storage answers with an error.
class Link {
 public:
  virtual ~Link() = default;

  virtual uint64_t size() const = 0;
  virtual Task<Bytes> read(Range range) = 0;
  // Durable on return.
  virtual Task<> write(uint64_t offset, Bytes data) = 0;
  virtual Task<> zero(Range range) = 0;
  virtual Task<> trim(Range range) = 0;
  virtual Task<> flush() = 0;
  // Breaks the connection.
  virtual void close() = 0;
};

// A process whose use of this machine is reported.
struct Watched {
  std::string role;
  pid_t pid = 0;
};

// What a storage node has written to its devices since it started.
struct NodeCounters {
  std::string name;
  uint64_t log_capacity_bytes = 0;
  uint64_t log_written_bytes = 0;
  uint64_t pool_written_bytes = 0;
  uint64_t pool_used_bytes = 0;
};

// Of the whole pool, counting every copy.
struct Space {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint32_t copies = 1;
};

// Disks are named DISK, and snapshots DISK@SNAPSHOT.
class DiskMaker {
 public:
  virtual ~DiskMaker() = default;

  virtual Task<> create(std::string name, uint64_t size) = 0;
  virtual Task<> snapshot(std::string name) = 0;
  virtual Task<> remove_snapshot(std::string name) = 0;
  virtual Task<Space> space() = 0;
  // Gives the new names, which begin with `stem`.
  virtual Task<std::vector<std::string>> clone(std::string snapshot, std::string stem,
                                               uint32_t count) = 0;
  // Removes the disks whose names begin with `prefix`, and their snapshots.
  virtual Task<> remove_all(std::string prefix) = 0;
};

// The calls with a body suit storage that has no hosts, where a disk's address is its name.
class Site {
 public:
  using Names = std::vector<std::string>;

  virtual ~Site() = default;

  virtual Task<std::unique_ptr<Link>> connect(std::string address) = 0;

  // Null if the storm cannot make disks here, and must use the given ones.
  virtual DiskMaker* maker() = 0;
  virtual Names given_disks() const { return {}; }

  // Whether it promises that what is trimmed reads as zeros.
  virtual bool trims_to_zeros() const { return false; }

  // Those that are up and that this machine can reach.
  virtual Task<Names> hosts() { co_return {}; }
  // Gives their addresses.
  virtual Task<Names> attach(Names names, std::string /*host*/) { co_return names; }
  // The address of an attached disk, which may have moved since it was at `last`.
  virtual Task<std::string> locate(std::string /*name*/, std::string last) { co_return last; }
  // Returns once all that the disks hold is in its final place.
  virtual Task<> detach(Names /*names*/) { co_return; }

  // False if they are not the storm's to restart.
  virtual Task<bool> restart_hosts() { co_return true; }

  // How many requests to nodes the guests of this machine's hosts have waited for, if they say.
  virtual Task<uint64_t> node_reads() { co_return 0; }
  virtual Task<std::vector<NodeCounters>> counters() { co_return {}; }
  // What the nodes have yet to move to its final place.
  virtual Task<uint64_t> unsettled_bytes() { co_return 0; }
  virtual std::vector<Watched> processes() { return {}; }
};

// Called on any thread.
using SiteFactory = std::function<std::unique_ptr<Site>(Env&)>;

}  // namespace millpond::bench
