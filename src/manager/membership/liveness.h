// What one manager has heard from nodes and hosts, and what it may conclude from their silence.
//
// Silence alone proves nothing: this manager may have just started, been paused or been cut off.
// Every verdict therefore rests on nodes that have been reporting here, without a gap, for the
// whole time in question, and they count by failure domain. A node that does not report may hear
// anyone. All verdicts are hints: a wrong one costs time or a hold, never data.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <set>
#include <span>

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
  Time since;                   // the start of its present run of reports without a gap
  uint64_t highest_number = 0;  // of a log's heartbeats
};

class Liveness {
 public:
  explicit Liveness(const Scheduler& clock)
      : clock_(clock), started_(clock.now()), ticked_(started_) {}

  // To be called several times a second. A gap shows that this manager was paused.
  void tick();
  // Returns the highest number of any heartbeat that has reported one of these boots of logs.
  uint64_t hear(pb::Heartbeat heartbeat, uint64_t number = 0);
  // The longest that hosts are told to leave between heartbeats, beyond the usual.
  void allow_rest(Duration rest) { rest_ = rest; }
  // Only these can be reporters.
  void set_nodes(std::span<const pb::Node> nodes);
  // Drops what is old, unless it is about one of these.
  void forget_others(const std::set<BootId>& boots, const std::set<SessionId>& sessions);

  // Null if never heard from. They last until the caller next suspends.
  const Heard<pb::LogReport>* log(const BootId& boot) const;
  const Heard<pb::PoolReport>* pool(const BootId& boot) const;
  const Heard<pb::HostReport>* host(SessionId session) const;
  const std::map<NodeId, pb::PoolReport>& last_pool_reports() const { return last_pool_reports_; }
  // What each pool last said that it remembers of the metadata.
  const std::map<NodeId, pb::Sight>& sights() const { return sights_; }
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

  // How long nodes in at least `count` failure domains have been reporting without a gap.
  Duration reported_for(size_t count) const;
  size_t domains() const { return domains_; }

  enum class Voice : uint8_t {
    kHeard,    // by enough log nodes, or else nothing can be concluded
    kSilent,   // its log nodes heard it, and then nothing for kSilence
    kFaint,    // by too few nodes to hold a lease: for several seconds, or by its own word
    kUnheard,  // by no node since that node started, as when the whole cluster restarts
  };
  static bool cannot_serve(Voice voice) {
    return voice == Voice::kSilent || voice == Voice::kFaint;
  }
  // Whether so many logs have heard it so lately that its voice is kHeard whoever reports, and
  // will be for `ahead` more.
  bool is_loud(SessionId session, size_t copies, Duration ahead = 0s) const;
  // `reported` is reported_for(copies).
  Voice voice_of(SessionId session, size_t copies, Duration reported) const;

 private:
  // A hash of the boot id. Every heartbeat of a log updates dozens of hosts' renewals.
  using LogKey = size_t;
  struct Renewals {
    Time first;  // when any log first told us of this host
    Time latest = Time::min();
    Time stranded = Time::min();  // when a log last had that word from it
    absl::InlinedVector<std::pair<LogKey, Time>, 4> last;
  };

  using Domains = absl::flat_hash_set<size_t>;
  struct Reporter {
    size_t domain = 0;
    LogKey log = 0;  // of the boot that reported last
  };
  // What the reporters say of one host.
  struct Testimony {
    Domains hearers;      // that have heard it in the last few seconds
    Domains unheard;      // that were among the last to hear it, when their reports stopped
    bool known = false;   // to one that has been reporting steadily
    bool silent = false;  // to all, for kSilence by that one's clock
  };

  template <class Report>
  bool fresh(const Heard<Report>* heard) const {
    return heard != nullptr && clock_.now() - heard->last < kSilence;
  }
  bool was_paused() const;
  // Null unless it is reporting.
  const Heard<pb::LogReport>* reporter(LogKey log) const;
  Testimony testimony_on(const Renewals& renewals) const;
  // Those with a node that is no reporter.
  Domains unheard_domains() const;

  const Scheduler& clock_;
  Time started_;  // or went on after a pause
  Time ticked_;
  Duration rest_{};
  size_t domains_ = 0;
  absl::flat_hash_map<NodeId, Reporter> nodes_;
  absl::node_hash_map<LogKey, Heard<pb::LogReport>> logs_;
  absl::node_hash_map<BootId, Heard<pb::PoolReport>> pools_;
  absl::node_hash_map<SessionId, Heard<pb::HostReport>> hosts_;
  std::map<std::string, Heard<pb::StoppedDrive>> stopped_;
  std::map<NodeId, pb::PoolReport> last_pool_reports_;
  std::map<NodeId, pb::Sight> sights_;
  absl::flat_hash_map<SessionId, Renewals> renewals_;
};

}  // namespace millpond::manager
