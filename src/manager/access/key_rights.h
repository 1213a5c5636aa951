// Which keys each host may have: those of the chains for which it holds a permit.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <string>
#include <vector>

#include "manager/access/host_caller.h"
#include "manager/store/follower.h"

namespace millpond::access {

// It remembers what it has found out, and forgets nothing: nor can a key be taken back.
class KeyRights {
 public:
  explicit KeyRights(const manager::Follower& recent) : recent_(recent) {}

  // For each name.
  Task<std::vector<bool>> may_have(HostCaller& host, const pb::KeyNames& names);
  // Whether the layer is on one of those chains.
  Task<bool> has_layer(HostCaller& host, LayerId layer);
  // Whether it is, and not just as the top: the host has then had it with its final contents.
  Task<bool> has_child_of(HostCaller& host, LayerId layer);
  // Saves a takeover the reading of its chain.
  void note_owned(const HostCaller& host, const pb::Disk& disk, const pb::Layer& filling);

 private:
  struct Known {
    absl::flat_hash_set<uint64_t> owners;  // of keys: disks and layers
    absl::flat_hash_set<LayerId> parents;
    absl::flat_hash_set<LayerId> walked;
  };

  Task<> look_for(HostCaller& host, std::vector<uint64_t> owners);
  Task<> walk_chains(HostCaller& host, bool afresh);
  static void note(Known& known, const pb::Layer& layer);

  const manager::Follower& recent_;
  std::map<std::string, Known> known_;
};

}  // namespace millpond::access
