// What the records of all disks say about the cluster's health.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "manager/commands/context.h"
#include "runtime/io/single_flight.h"

namespace millpond::manager {

// Reading every disk takes seconds at a large site. So it keeps the little that it needs of each,
// and follows their changes, whether or not anybody asks.
class Census {
 public:
  struct Tally {
    size_t disks = 0;
    std::string example;  // the name of one

    // Returns whether it is now the example.
    bool add(const std::string& name);
  };

  struct Count {
    uint64_t provisioned_bytes = 0;
    Tally exposed;   // an epoch names a boot that is not up, so log records lack a copy
    Tally stranded;  // the owner is not up
    Tally lost;      // down until an operator accepts a loss
    std::string loss;
    Tally doubtful;   // it may lack an acknowledged write
    Tally first_key;  // its owner may write, or have logged, under the first master key
    Tally stuck;      // its log cannot be destaged
    std::string obstacle;
    Tally shut;  // its takeover waits for a log
    std::string wait;
    std::set<std::string> awaited;  // the machines of such disks' logs that are down
    absl::flat_hash_map<NodeId, uint32_t> log_disks;  // how many have an epoch that names each
    absl::flat_hash_set<std::string> needed_hosts;    // where a disk is in use
  };

  explicit Census(Context& context);

  // Reads the records as they are after this call. That begins at once, awaited or not.
  Task<std::monostate> update() { return updates_.next(); }
  // Of the records that were last read, and the nodes and hosts that are up now.
  Count count() const;

 private:
  struct Summary {
    std::string name;
    uint64_t size = 0;
    std::optional<SessionId> owner;
    absl::InlinedVector<std::pair<NodeId, size_t>, 3> logs;  // with a hash of the boot; sorted
    absl::InlinedVector<size_t, 1> users;  // hashes of the names of the hosts where it is in use
    bool lost = false;
    bool doubtful = false;
    bool awaits_log = false;
    bool first_key = false;
    std::string trouble;   // the loss, or else the obstacle
    uint64_t reading = 0;  // the last that found it
  };

  Task<> keep_following();
  Task<> read_changes();
  void take(const pb::Entry& entry);

  Context& context_;
  meta::Bookmark read_at_;
  uint64_t readings_ = 0;                            // of all the records
  absl::flat_hash_map<std::string, Summary> disks_;  // by key
  pb::Disk record_;                                  // parsing into it again reuses its memory
  SingleFlight<> updates_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
