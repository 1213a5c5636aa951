// Finding the nodes' latest copy of the metadata, without etcd. Nodes are found by their
// heartbeats.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/membership/liveness.h"
#include "manager/recovery/contents.h"
#include "protocol/cluster/memo.h"
#include "protocol/meta/history.pb.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

class Copies {
 public:
  struct Managers {
    std::string own_address;
    const pb::Memo* own_memo;
    std::vector<std::string> addresses;
  };

  // It also asks the nodes `listed`.
  Copies(rpc::Network& network, const Liveness& liveness, Managers managers,
         std::vector<pb::Node> listed)
      : network_(network),
        liveness_(liveness),
        managers_(std::move(managers)),
        listed_(std::move(listed)) {}

  // Asks every node, and reads the latest leap's longest history. With a `least_leap`, each node
  // first shuts out the earlier ones. If that history comes of a forced recovery, and a node has
  // one that it passed over, it reads that instead. Throws kInvalid if the copies are
  // of different clusters, or of two branches that may both have been in use.
  Task<> survey(uint32_t least_leap);

  // The rest is as of the last survey.
  bool has_found() const { return source_ != 0; }
  // Throws kNotFound unless it has.
  Contents& found();
  std::string source() const;
  // Whether it is one that a forced recovery has passed over, in place of that recovery's.
  bool has_gone_forward() const { return first_given_up_ != 0; }
  // Which copies a forced recovery of `contents` into that leap must spare: those that it has not
  // seen, and so has not given up.
  pb::PassedOver passed_over_by(const Contents& contents, uint32_t leap) const;
  // That any node or manager knows of.
  uint32_t last_leap() const;
  // Likewise the forced recoveries of that cluster: see cluster::last_forced.
  std::set<uint64_t> forced_recoveries(uint64_t cluster) const;

  struct Unheard {
    std::map<std::string, std::string> nodes;  // by name: why
    std::set<std::string> domains;
    std::string witness;  // a node that has no copy, but has seen a later state
    std::string manager;  // likewise
    bool has_silent = false;
    bool may_hide_changes = false;  // a later revision could have counted
  };
  // Of the nodes that `contents` lists.
  Unheard unheard(const Contents& contents) const;
  // Whether nodes answer, and none of them is of that cluster.
  bool are_strangers_to(uint64_t cluster) const;

 private:
  struct Answer {
    std::string address;
    pb::HistoryState state;
  };

  Task<> ask(std::string address, uint32_t least_leap);
  Task<> ask_for_memo(std::string address);
  void require_one_cluster() const;
  Task<> read_forced_recoveries();
  void require_one_history() const;
  Answer* latest();
  Task<> read_latest();
  Task<> read(const Answer& holder);
  // Those of its leap whose history the copy that was read does not continue.
  std::set<NodeId> rivals() const;
  bool may_have_counted(const std::set<NodeId>& holders) const;
  Task<> choose_branch();
  Task<> go_forward();
  bool has_seen_later(const Answer& answer, const Contents& contents) const;

  rpc::Network& network_;
  const Liveness& liveness_;
  Managers managers_;
  std::vector<pb::Node> listed_;
  std::map<std::string, pb::Memo> memos_;  // by address
  std::map<uint32_t, uint64_t> forced_;    // by leap: the forced recovery that its copies come of
  std::map<NodeId, Answer> answers_;
  std::set<NodeId> ignored_;     // they hold a branch of the history that never counted
  uint32_t first_given_up_ = 0;  // no copy from this leap on is read, unless it is zero
  pb::Sight sight_;
  NodeId source_ = 0;
  Contents found_;
};

}  // namespace millpond::manager
