// All the links to logs of one of a host's loops, and the log set that it wants its disks to use.
#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <string>

#include "host/appender/confirmations.h"
#include "host/appender/node_link.h"
#include "host/appender/write_rate.h"
#include "protocol/cluster/methods.h"

namespace millpond::appender {

using LogSet = google::protobuf::RepeatedPtrField<pb::Member>;
using MemberSet = std::bitset<8>;  // by their places in a log set

// Which members of its epoch have a record.
struct Holders {
  MemberSet sent;     // a late one may have yet to store it
  MemberSet durable;  // they have said so, in the boots that the epoch names
};

bool same_members(const LogSet& a, const LogSet& b);

class Links {
 public:
  Links(rpc::Network& network, cluster::Directory& directory, const std::string& host,
        SessionId session);

  Env& env() const { return shared_.network.env(); }
  cluster::Directory& directory() const { return shared_.directory; }
  Window& window() { return shared_.window; }
  WriteRates& write_rates() { return write_rates_; }
  LeaseHolders& holders() { return shared_.holders; }
  LeaseHolders& appending_holders() { return shared_.appending; }
  Condition& room_promised() { return shared_.room_promised; }
  admission::Credits& credits() { return shared_.credits; }
  admission::FairQueue& write_queue() { return shared_.writes; }
  admission::FairQueue& read_queue() { return shared_.reads; }
  void watch_reads(std::function<bool()> are_queueing) {
    shared_.are_reads_queueing = std::move(are_queueing);
  }
  // Logs are told if the host cannot destage, and keep their room for those that can.
  void watch_pool(std::function<bool()> reaches) { shared_.reaches_pool = std::move(reaches); }
  void watch_stalls(std::function<Time()> since) { shared_.pool_stalled_since = std::move(since); }
  // The name under which it renews from now on. Leases do not depend on it, but failover does.
  void set_session(SessionId session) { shared_.session = session; }
  // A loop that rests has no disks, and keeps no log set and no links.
  void set_resting(bool rests);
  Time next_renewal() const { return shared_.ticks.next(env().now(), kRenewEvery); }
  // The number of the last renewal that has been sent to any log.
  uint64_t renewals() const { return shared_.renewals; }
  uint64_t number_renewal() { return ++shared_.renewals; }
  Confirmations& confirmations() { return confirmations_; }
  // Whether each read waits for renewals that were sent after it came.
  bool confirms_reads() const { return shared_.confirms_reads; }
  // Before its first disk: logs do not wait out the leases of a host that does.
  void set_confirms_reads(bool confirms) { shared_.confirms_reads = confirms; }
  int copies() const { return static_cast<int>(directory().view().copies()); }

  // Up to copies + 1 live nodes in different failure domains, first choices first. Every disk of
  // the host uses the same ones, so that their records share messages. A change costs every disk
  // an epoch. So it is left to the managers while enough members answer, and a member that has
  // been replaced is not taken back unless they assign it again.
  const LogSet& log_set() const { return log_set_; }
  bool has_log_set() const { return !log_set_.empty() && log_set_.size() >= copies(); }
  // Whether a disk in an epoch of `members` should move to the log set.
  bool outdated(const LogSet& members) const {
    return has_log_set() && !same_members(members, log_set_);
  }
  Task<> wait_for_log_set() {
    while (!has_log_set()) co_await log_set_changed_.wait();
  }
  Condition& log_set_changed() { return log_set_changed_; }

  // A disk has replaced its epoch, which had `members`.
  void count_epoch_change(const LogSet& members);
  void describe(pb::HostReport& report) const;
  void add_epoch_changes(pb::HostReport& report) const;

  // The link stays up for as long as somebody holds it.
  std::shared_ptr<NodeLink> to(NodeId node);
  NodeLink* find(NodeId node) const;  // null unless it is up
  // For calls that must not delay renewals, which use lane zero.
  enum class Lane : uint8_t { kSurvey = 1, kFetch, kQuiet = cluster::kQuietLane };
  rpc::Caller& log_of(NodeId node, Lane lane) const {
    return shared_.network.peer(log_address(directory(), node), static_cast<int>(lane));
  }
  // Another host's log is surveyed on the connection that every host keeps to every node. After the
  // loss of a rack there would be two handshakes for each disk.
  rpc::Caller& log_to_survey(NodeId node) const {
    return log_of(node, links_.contains(node) ? Lane::kSurvey : Lane::kQuiet);
  }
  // Whether a call to this node's log is likely to be answered promptly.
  bool responsive(NodeId node) const;

  // Tells the logs that a disk used `before` a commit which records they may drop `after` it.
  void release(const pb::Disk& before, const pb::Disk& after);

  // How long a record waits for its first choices before it also goes to the spare.
  Duration hedge_delay() const;
  // Whether most records are queueing just now, even for their first copy.
  bool has_queue() const {
    return appending_.queued() + shared_.writes.waited() > Window::kCrowdedFrom;
  }
  Hedging& appending() { return appending_; }
  Hedging& fetching() { return fetching_; }

 private:
  // Of the members of the log set.
  struct Roll {
    int answering = 0;
    int restarted = 0;
    std::vector<NodeId> silent;
  };

  Task<> keep_choosing();
  bool finds_jitter() const;
  void note_hand();
  void prefer(std::vector<NodeId> nodes, const std::vector<NodeId>& then);
  Roll call_roll() const;
  bool awaits_managers(const Roll& roll);
  std::string_view reason_for(const Roll& roll, const LogSet& chosen) const;
  void adopt_set(LogSet chosen, const Roll& roll);
  const std::vector<const pb::NodeView*>& ranked_nodes();
  bool note_impairments();
  bool is_ailing(NodeId node) const;
  void choose();

  NodeLink::Shared shared_;
  const uint64_t rank_seed_;
  bool rests_ = false;
  std::vector<const pb::NodeView*> ranked_;
  uint64_t ranked_edition_ = 0;  // of the directory
  std::map<NodeId, std::shared_ptr<NodeLink>> links_;
  std::vector<std::shared_ptr<NodeLink>> candidates_;
  struct Ailing {
    Time since;
    Time until;
    bool is_believed = false;
  };
  std::map<NodeId, Ailing> ailing_;
  WriteRates write_rates_;
  std::vector<NodeId> hand_;  // as last dealt
  uint64_t hand_number_ = 0;
  bool is_asked_ = false;  // to move to the hand, and has yet to
  std::vector<NodeId> preferred_;
  Time silent_since_ = kNever;  // some member has been
  Time outage_until_ = Time::min();
  bool is_lasting_ = false;  // the log set is whole, and is no stopgap
  std::string_view reason_;  // for its last change
  std::map<std::string_view, uint64_t> epoch_changes_;
  LogSet log_set_;
  Condition log_set_changed_;
  Hedging appending_{shared_.network.extras()};
  Hedging fetching_{shared_.network.extras()};
  Confirmations confirmations_;
  TaskGroup tasks_;
};

}  // namespace millpond::appender
