// The managers as one thread of a host or node sees them.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/cluster/directory.h"
#include "protocol/cluster/node_changes.h"
#include "protocol/meta/store.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::cluster {

// Calls to whichever manager serves.
class ManagerCalls : public meta::Store {
 public:
  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override;
  Task<std::optional<pb::Casualties>> find_casualties(pb::CasualtiesQuery query) override;
  Task<std::optional<pb::NeededCuts>> count_needed_cuts(pb::Disk disk) override;

  // One attempt, which ends with kUnavailable if its manager falls silent or loses etcd while
  // another serves. It throws kDenied only if no manager has ever taken this process's key, and
  // most refuse it.
  template <class Request, class Reply>
  Task<Reply> call(rpc::Method<Request, Reply> method, Request request, bool urgent) {
    co_return rpc::decode<Reply>(co_await call_bytes(method.id, rpc::encode(request), urgent));
  }

  virtual Task<Bytes> call_bytes(uint16_t method, Rope request, bool urgent) = 0;
  // That this process belongs to, from its first view on. Zero before that.
  virtual Task<uint64_t> cluster() = 0;
};

// Sends heartbeats to every manager, and relies on one at a time for the view and for calls. It
// starts with a random one, which spreads the load, and moves on when another stands better. It
// learns of those that have been added from the others.
//
// At a large site a host with nothing new to say rests between heartbeats, for as long as each
// manager tells it: the others for longer than the one that it relies on. They hear of it from its
// logs meanwhile. Nodes never rest, since their reports are what a failover rests on.
class Managers : public ManagerCalls {
 public:
  Managers(rpc::Network& network, const std::vector<std::string>& addresses,
           std::function<Task<pb::Heartbeat>()> report);

  Directory& directory() { return directory_; }
  // Returns once the directory's records are no older than `revision`.
  Task<> catch_up(Revision revision);
  // Notified while this is a host, and its name is not on record.
  Condition& unlisted() { return unlisted_; }
  // Notified when a manager has had more pulses from this node than it remembers sending.
  Condition& rewound() { return rewound_; }

  // That manager has called. It is used if none of the others serves.
  void meet(const std::string& address);
  std::vector<std::string> addresses() const;

  Task<Bytes> call_bytes(uint16_t method, Rope request, bool urgent) override;
  Task<uint64_t> cluster() override { co_return directory_.view().cluster(); }

 private:
  struct Manager {
    std::string address;
    bool pulsing = false;  // a heartbeat awaits its answer
    bool failed = false;   // the last one got none
    std::string refusal;   // why, if it has another key
    pb::PulseReply standing;
    Time rests_until = Time::min();
    Time silence_counts_from = kNever;  // the end of the rest after its last answer
    bool asked_for_view = false;        // in the last heartbeat
    uint64_t gist = 0;                  // of that heartbeat
    Time shunned_until = Time::min();   // since a call that was not urgent got no answer

    std::tuple<bool, bool> usefulness() const { return {!failed, standing.reaches_store()}; }
    bool refuses() const { return !refusal.empty(); }
    auto rank() const {
      return std::tuple(usefulness(), standing.informed(), standing.nodes_heard());
    }
  };

  Task<> beat();
  bool is_due(const Manager& manager, uint64_t gist) const;
  Task<> pulse(Manager& manager, pb::Heartbeat heartbeat);
  void take_view(const pb::Pulse& sent, pb::PulseReply& reply);
  void note_refusal(Manager& manager, const Result<pb::PulseReply>& reply);
  void learn_of_managers(const pb::PulseReply& reply);
  void learn_of(const std::string& address);
  bool has_wrong_key() const;
  Task<Semaphore::Permit> take_turn();
  void choose();
  Manager& choose_for_normal_call();
  void shun(Manager& manager, const Error& error);
  void beat_early();
  Time time_to_abandon(const Manager& manager, Time waiting_since) const;

  rpc::Network& network_;
  std::function<Task<pb::Heartbeat>()> report_;
  std::deque<Manager> managers_;
  Manager* chosen_;
  bool cut_off_ = false;
  bool accepted_ = false;  // some manager has answered
  bool comparing_ =
      false;  // the others are being asked whether they stand as the chosen one now does
  std::list<Condition> calls_;  // in flight; each wakes when a manager's usefulness changes
  Semaphore turns_;

  Directory directory_;
  NodeList nodes_;  // as they were sent, under that tag
  uint64_t nodes_tag_ = 0;
  uint64_t groups_tag_ = 0;
  Revision wanted_revision_ = 0;
  Condition hurry_;
  Time next_early_beat_ = Time::min();
  Condition unlisted_;
  uint64_t pulses_ = 0;
  Condition rewound_;
  TaskGroup tasks_;
};

}  // namespace millpond::cluster
