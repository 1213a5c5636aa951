// Which disks may have had records in a part of the log that was found damaged at the start.
// Belongs to the log's thread.
//
// Only earlier boots wrote there, so only a disk with an epoch that needs an earlier boot of this
// node can miss anything. Owners replace such epochs, and the damage then stops mattering.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "node/log/writer.h"
#include "protocol/meta/client.h"

namespace millpond::logstore {

// Whether any disk may still need what the node's log took before `boot`.
Task<bool> needs_earlier_boots(meta::Client meta, NodeId node, BootId boot);

class Suspects {
 public:
  Suspects(Env& env, Writer& writer, NodeId node, BootId boot)
      : env_(env), writer_(writer), node_(node), boot_(std::move(boot)) {}

  bool contains(DiskId disk) const {
    return writer_.damaged() && (!disks_ || disks_->contains(disk));
  }

  // Until this has returned once, every disk is a suspect.
  Task<> refresh(meta::Client meta);
  // Returns once none is left, having cleared the damage.
  Task<> outlast(meta::Client meta);

 private:
  Env& env_;
  Writer& writer_;
  NodeId node_;
  BootId boot_;
  std::optional<absl::flat_hash_set<DiskId>> disks_;
  size_t disks_listed_ = 0;
};

}  // namespace millpond::logstore
