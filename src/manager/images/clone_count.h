// How many clones each snapshot has, kept up to date from the disks that have changed. For one
// task at a time.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "protocol/meta/client.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {

class CloneCount {
 public:
  struct Family {
    int clones = 0;
    std::string origin;  // DISK@SNAPSHOT
    DiskId disk = 0;     // that had the snapshot
    uint64_t size = 0;   // of the largest
  };

  explicit CloneCount(meta::Client meta) : meta_(meta) {}

  // Does nothing if the last count began at `time` or later.
  Task<> count_unless_since(Time time);
  int clones_of(LayerId layer) const {
    return families_.contains(layer) ? families_.at(layer).clones : 0;
  }
  // Null unless the snapshot of that layer has enough clones to be an image.
  const Family* many_of(LayerId layer) const;
  // Whether its snapshot's disk is still there, and is no clone.
  bool is_of_original(const Family& family) const {
    return originals_.contains((meta::disks() / family.disk).text);
  }

 private:
  void forget(const std::string& key);
  void take(const pb::Entry& entry);

  meta::Client meta_;
  meta::Bookmark counted_at_;
  Time counted_from_ = Time::min();
  UsualTime counting_;
  Time next_count_ = Time::min();
  absl::flat_hash_map<std::string, LayerId> origins_;  // by the key of each clone
  absl::flat_hash_set<std::string> originals_;         // the keys of the disks that are no clones
  absl::flat_hash_map<LayerId, Family> families_;
};

}  // namespace millpond::manager
