// What one manager has heard from nodes and hosts, and what it may conclude from their silence.
//
// Silence alone proves nothing: this manager may have just started, been paused or been cut off.
// Every verdict therefore rests on nodes that have been reporting here, without a gap, for the
// whole time in question. All verdicts are hints: a wrong one costs time, never data.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <set>

#include "protocol/cluster/cluster.pb.h"
#include "runtime/base/ids.h"
#include "runtime/io/scheduler.h"

namespace millpond::manager {

inline constexpr Duration kSilence = 1500ms;
// By when every process has found a manager that is back. If that manager's machine was dark,
// TCP's retransmissions alone can take longer than kSilence.
inline constexpr Duration kReconnection = 3s;

// The last report of one run of a process.
template <class Report>
struct Heard {
  Report report;
  Time last;
  Time since;  // the start of its present run of reports without a gap
};

class Liveness {
 public:
  explicit Liveness(const Scheduler& clock)
      : clock_(clock), started_(clock.now()), ticked_(started_) {}

  // To be called several times a second. A gap shows that this manager was paused.
  void tick();
  void hear(pb::Heartbeat heartbeat);
  // The longest that hosts are told to leave between heartbeats, beyond the usual.
  void allow_rest(Duration rest) { rest_ = rest; }
  // Drops what is old, unless it is about one of these.
  void forget_others(const std::set<BootId>& boots, const std::set<SessionId>& sessions);

  // Null if never heard from. They last until the caller next suspends.
  const Heard<pb::LogReport>* log(const BootId& boot) const;
  const Heard<pb::PoolReport>* pool(const BootId& boot) const;
  const Heard<pb::HostReport>* host(SessionId session) const;
  const std::map<NodeId, pb::PoolReport>& last_pool_reports() const { return last_pool_reports_; }
  // Those that a running node process says that it cannot use, by name.
  std::map<std::string, pb::StoppedDrive> stopped_drives() const;

  // Its log and its pool both report, and neither has failed.
  bool node_up(const BootId& boot) const;
  // It reports; or it is resting, and its logs hear it.
  bool host_up(SessionId session) const;
  // Whether it has shown itself alive after `time`: while hosts rest, to a log will do.
  bool host_seen_since(SessionId session, Time time) const;
  // Whether another run of this host has just begun, and is about to take back its disks.
  bool is_restarting(const pb::Host& host) const;
  // Whether this manager has run long enough, with no pause, to have heard everyone that it can.
  bool settled() const { return !was_paused() && clock_.now() - started_ >= kReconnection; }

  // How long at least `count` nodes have been reporting without a gap.
  Duration witnessed_for(size_t count) const;

  enum class Voice : uint8_t {
    kHeard,    // by enough log nodes, or else nothing can be concluded
    kSilent,   // its log nodes heard it, and then nothing for kSilence
    kFaint,    // for several seconds, by too few nodes to hold a lease
    kUnheard,  // by no node since that node started, as when the whole cluster restarts
  };
  // Whether so many logs have heard it so lately that its voice is kHeard whoever witnesses, and
  // will be for `ahead` more.
  bool is_loud(SessionId session, size_t copies, Duration ahead = 0s) const;
  // `witnessed` is witnessed_for(copies).
  Voice voice_of(SessionId session, size_t copies, Duration witnessed) const;

 private:
  // A hash of the boot id. Every heartbeat of a log updates dozens of hosts' renewals.
  using LogKey = size_t;
  struct Renewals {
    Time first;  // when any log first told us of this host
    Time latest = Time::min();
    absl::InlinedVector<std::pair<LogKey, Time>, 4> last;
  };

  template <class Report>
  bool fresh(const Heard<Report>* heard) const {
    return heard != nullptr && clock_.now() - heard->last < kSilence;
  }
  bool was_paused() const;
  bool is_witness(const Heard<pb::LogReport>& log) const;

  const Scheduler& clock_;
  Time started_;  // or went on after a pause
  Time ticked_;
  Duration rest_{};
  absl::node_hash_map<LogKey, Heard<pb::LogReport>> logs_;
  absl::node_hash_map<BootId, Heard<pb::PoolReport>> pools_;
  absl::node_hash_map<SessionId, Heard<pb::HostReport>> hosts_;
  std::map<std::string, Heard<pb::StoppedDrive>> stopped_;
  std::map<NodeId, pb::PoolReport> last_pool_reports_;
  absl::flat_hash_map<SessionId, Renewals> renewals_;
};

}  // namespace millpond::manager
