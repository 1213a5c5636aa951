// The whole metadata as of one revision, from a node's copy or from a backup.
#pragma once

#include <vector>

#include "protocol/meta/lineage.h"
#include "protocol/meta/records.pb.h"

namespace millpond::manager {

// Every record of a store, in key order, with its revision.
using Entries = std::vector<pb::Entry>;

struct Contents {
  // Both throw kDamaged. The second takes records as etcd stores them.
  static Contents of(Entries entries, Revision revision);
  static Contents of_backup(Entries stored, Revision revision);

  // For contents that may lack changes, since nothing tells which access has been withdrawn: ends
  // every token, every host's right to disks, every offer, and every credential from before that
  // leap, or from another history.
  void end_access(uint32_t leap, uint64_t random);
  // See cluster::knows_forced.
  void note_forced(uint64_t forced);
  // Likewise. Any node may hold the copy from now on, unless it has one in that span.
  void pass_over(const pb::PassedOver& span);

  Entries entries;
  // The rest is read from those.
  pb::Cluster cluster;
  meta::Standing standing;
  std::vector<pb::Node> nodes;
};

}  // namespace millpond::manager
