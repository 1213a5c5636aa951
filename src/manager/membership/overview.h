// The ClusterView that a manager gives out: the roster's records, with what it hears of the nodes.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "manager/membership/absences.h"
#include "manager/membership/diagnosis.h"
#include "manager/membership/liveness.h"
#include "manager/membership/peers.h"
#include "manager/membership/roster.h"
#include "protocol/cluster/directory.h"
#include "protocol/cluster/node_changes.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {

// The view has two parts, each with a tag, so that a heartbeat costs a few bytes while nothing
// changes, and the many groups are not sent again whenever a pool fills a little. A process
// that had a recent list of either is sent only what has changed.
class Overview {
 public:
  Overview(Env& env, Roster& roster, Liveness& liveness, const WatchedStore& store, Peers& peers,
           Duration repair_delay);

  // For this manager's own background work.
  cluster::Directory& directory() { return directory_; }
  const Peers& peers() const { return peers_; }
  // Whether it hears enough nodes to be believed about those that it does not hear.
  bool informed() const { return informed_; }
  uint32_t nodes_heard() const { return nodes_heard_; }
  // Whether some machine is known to be below that level. The view also counts those not heard.
  bool knows_one_below(uint32_t level) const;
  const Absences& absences() const { return absences_; }
  // The cluster's, as of this moment, and the least of its programs': see protocol/cluster/level.h.
  // Managers that are long gone do not count, if most others run.
  uint32_t level() const;
  uint32_t programs_level() const;
  // See pb::HelloReply.
  uint32_t gaps() const;
  // As of this moment, with every node that does not report shown as down.
  pb::ClusterView plain_view() const { return plain_view(diagnose_now()); }
  Diagnoses diagnose_now() const {
    return diagnose(roster_.records(), liveness_, diagnoses_, env_.now());
  }
  pb::ClusterView plain_view(const Diagnoses& diagnoses) const;

  // Views show so much more of each pool as used: the room that a rebuild is going to take.
  void promise(std::map<NodeId, uint64_t> bytes) { promised_ = std::move(bytes); }
  void note_overdue(std::set<NodeId> nodes) { overdue_ = std::move(nodes); }
  // Views show their pools as full while they are absent, so that no writer waits for that room.
  void note_lost(std::set<NodeId> nodes) { lost_ = std::move(nodes); }
  // Views have this in `passed_over`.
  void pass_over(std::string groups) { passed_over_ = std::move(groups); }

  // The long lists in it are encoded already, so it is only fit to be sent. `session` is that of
  // the host that asks.
  pb::PulseReply answer(const pb::Pulse& pulse, SessionId session);
  // Whether the pool has been full for so long that hosts refuse writes.
  bool has_been_refusing() const;

 private:
  uint32_t least_level(bool passes_over_gone) const;
  // A list of groups that was given out. Groups are never removed, and new ones come last.
  struct Edition {
    uint64_t tag = 0;
    std::vector<std::pair<GroupId, Revision>> groups;
    std::optional<std::string> changes;  // from it to the newest, once somebody has asked
  };

  Task<> keep_current();
  void note_edition();
  const std::string* groups_since(uint64_t tag);
  void update();
  bool follow_records();
  void publish(pb::ClusterView next);
  pb::ClusterView nodes_part(const Diagnoses& diagnoses) const;
  uint32_t count_hosts_up() const;
  void add_groups(pb::ClusterView& view) const;
  uint64_t tag_of_nodes(const pb::ClusterView& part) const;
  bool worth_sending(const pb::ClusterView& next) const;

  Env& env_;
  const Time began_ = env_.now();
  Roster& roster_;
  Liveness& liveness_;
  const WatchedStore& store_;
  Peers& peers_;
  const Duration repair_delay_;

  Diagnoses diagnoses_;
  std::map<NodeId, uint64_t> promised_;
  std::set<NodeId> overdue_;
  std::set<NodeId> lost_;
  std::string passed_over_;
  Time full_since_ = kNever;  // a node that leaves a full pool takes no room with it
  uint32_t hosts_up_ = 0;
  Time updated_ = Time::min();
  Time diagnosed_ = Time::min();
  bool informed_ = false;
  uint32_t nodes_heard_ = 0;
  Revision revision_ = 0;
  uint64_t records_edition_ = 0;
  pb::ClusterView head_;  // the nodes' part, but for the nodes
  cluster::NodeEditions nodes_;
  pb::ClusterView groups_;
  std::string encoded_nodes_;
  std::string encoded_groups_;
  std::deque<Edition> editions_;  // the newest first
  meta::Versioned<pb::Assignment> assignment_;
  Absences absences_;
  uint64_t nodes_tag_ = 0;
  uint64_t groups_tag_ = 0;
  uint64_t own_groups_tag_ = 0;  // of those in the directory
  Time published_;
  Time lists_sent_by_ = Time::min();  // at the pace that is allowed
  cluster::Directory directory_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
