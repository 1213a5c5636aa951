// The tripwires that hosts have laid to a log, and the terms that are tied to each. Belongs to the
// log's thread. No tripwire holds once a term that is tied to it has been fenced.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "node/log/fences.h"
#include "protocol/log/tripwire.h"
#include "runtime/io/task_group.h"
#include "runtime/io/tripwire.h"

namespace millpond::logstore {

// A restart counts as a fence of every term, so a log must not serve before this returns.
Task<> outlast_former_anchors(Env& env, NodeId node);

class Anchors {
 public:
  Anchors(Env& env, Listener& listener, Fences& fences, NodeId node, BootId boot);
  ~Anchors();

  Task<pb::AnchorReply> anchor(pb::AnchorRequest request);
  Task<pb::TieReply> tie(pb::TieRequest request);

 private:
  struct Held {
    std::unique_ptr<Anchor> anchor;
    absl::flat_hash_map<DiskId, uint32_t> lowest_terms{};
  };

  Task<> hold(uint64_t id);
  void cut_before(DiskId disk, uint32_t successor);

  Env& env_;
  Fences& fences_;
  NodeId node_;
  BootId boot_;
  std::unique_ptr<Anchorage> anchorage_;
  absl::btree_map<uint64_t, Held> held_;
  TaskGroup tasks_{env_};
};

}  // namespace millpond::logstore
