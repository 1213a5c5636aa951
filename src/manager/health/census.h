// What the records of all disks say about the cluster's health.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/commands/context.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

// Reading every disk is costly at a large site, so while the same nodes and hosts are up a count is
// reused for many times as long as it took.
class Census {
 public:
  struct Tally {
    size_t disks = 0;
    std::string example;  // the name of one

    void add(const pb::Disk& disk);
  };

  struct Count {
    Tally exposed;   // an epoch names a boot that is not up, so log records lack a copy
    Tally stranded;  // the owner is not up
    Tally lost;      // down until an operator accepts a loss
    std::string loss;
    std::map<NodeId, uint32_t> log_disks;  // how many disks have an epoch that names each node
  };

  explicit Census(Context& context) : context_(context) {}

  Task<Count> take();

 private:
  using Living = std::pair<std::set<BootId>, std::set<SessionId>>;
  Living living() const;

  Context& context_;
  Semaphore turn_;
  Living counted_among_;
  Count count_;
  Time good_until_ = Time::min();
};

}  // namespace millpond::manager
