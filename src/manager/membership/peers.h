// The other managers, and the split of background work among those that are fit for it.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster/methods.h"
#include "runtime/base/ids.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

// Managers do not agree on the split: for a moment two may both take a piece of work, or neither.
// All such work is done by compare-and-swap, so that only wastes effort.
class Peers {
 public:
  struct Peer {
    std::string address;
    uint64_t seed = 0;
    bool up = true;
    Time answered = Time::min();
    bool fit = true;      // it reaches etcd and hears the nodes
    uint32_t level = 0;   // when it last answered
    uint32_t copies = 0;  // in its configuration
    bool trusts_store = false;
    uint64_t cleaned_bytes = 0;
    std::set<DiskId> held_back;
    std::string repair_trouble;
    std::string key_trouble;
    uint64_t master = 0;                         // the fingerprint of the master key in its file
    std::vector<std::string> full_etcd_members;  // on its machine
    Time hears_more_since = kNever;              // nodes than this manager does
  };

  Peers(rpc::Network& network, const std::string& self, std::vector<std::string> all,
        std::function<uint32_t()> nodes_heard);

  const std::vector<Peer>& all() const { return peers_; }
  Peer& self() { return *std::ranges::find(peers_, self_, &Peer::address); }
  // Whether another has been hearing more nodes. This one's silences are then its own trouble, and
  // it has no share of the work.
  bool outheard() const;
  // Rendezvous hashing: when a manager comes or goes, only its own share moves.
  bool is_mine(uint64_t key) const;
  // Whether another manager is putting off the takeover of this disk.
  bool hold_back(DiskId disk) const;
  // Tells the others at once that the roster changed at `revision`.
  void announce(Revision revision);
  // Tells nodes and hosts of the managers that have lately called this one, whether or not its own
  // configuration lists them.
  void introduce(const pb::Pulse& pulse, pb::PulseReply& reply);

 private:
  Task<> watch(Peer& peer);

  rpc::Network& network_;
  std::string self_;
  std::function<uint32_t()> nodes_heard_;
  std::vector<Peer> peers_;
  std::map<std::string, Time> last_calls_;
  Revision announced_ = 0;
  Condition news_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
