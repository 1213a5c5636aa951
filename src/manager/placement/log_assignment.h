// Which logs each host writes to. Hosts that chose for themselves, at random, would give the
// busiest log of a large cluster twice the average load, and it would be the first to saturate.
//
// Each change of a host's logs costs all its disks an epoch. So an assignment is only ever amended,
// by as little as will do. It is only advice: any log set is safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/base/ids.h"

namespace millpond::manager {

class LogAssignment {
 public:
  enum class State : uint8_t {
    kOpen,
    kClosed,  // it keeps its hosts, and gets another only if no open log will do
    kAbsent,  // its hosts leave it, if another log will do
  };
  struct Log {
    NodeId node = 0;
    std::string domain;
    State state = State::kOpen;
  };
  struct Host {
    std::string name;
    // Up to `copies` first choices and then a spare, in different failure domains. The first
    // choices are the nodes of a group, so that a destage can leave its blocks where they were
    // logged.
    std::vector<NodeId> logs;
    double weight = 1;
    bool may_move = true;  // to relieve a log
  };

  LogAssignment(size_t copies, const std::vector<Log>& logs,
                const std::set<std::set<NodeId>>& groups, const std::vector<Host>& hosts);

  // Gives each host the logs that it lacks, and others for those that are absent or not listed.
  void mend();
  // Moves one first choice of one host off a log that is a fifth over the mean, if that helps.
  // Returns the host's index.
  std::optional<size_t> relieve();
  // How many hosts of the usual weight would have to leave logs that are half over the mean.
  size_t gross_excess() const;

  // Of the host at this index.
  std::vector<NodeId> logs_of(size_t host) const;

 private:
  struct Slot : Log {
    size_t domain_index = 0;
    // A spare's load is anything from none to a first choice's, so each is evened out by itself.
    double load = 0;
    size_t spare_of = 0;
    absl::flat_hash_map<NodeId, size_t> stands_in_for{};  // at so many hosts
    std::vector<std::set<NodeId>> groups{};
  };
  using Slots = std::vector<Slot*>;
  using Nodes = absl::flat_hash_set<NodeId>;
  struct Hand {
    uint64_t seed = 0;
    double weight = 0;
    bool may_move = false;
    Slots firsts{};
    Slot* spare = nullptr;

    Slots all() const;
    // Adds it to its logs' figures, or takes it out of them.
    void count(int times) const;
    // The most hosts that `log` would inherit from one of these first choices.
    size_t inherited(const Slot& log) const;
  };
  struct Move {
    size_t hand = 0;
    Slot* to = nullptr;
    double cost = 0;
  };

  static bool admits(const Slots& members, const Slot& log);
  static Nodes partners_of(const Slots& members);
  static std::vector<Nodes> fits_for(const Hand& hand);
  static bool swap_spares(Hand& a, Hand& b);
  static void spread_heirs(const std::vector<Hand*>& hands);

  Slot* best_of(const auto& is_eligible, const auto& rank);
  void drop_absent(Hand& hand);
  void assign_firsts(Hand& hand, double bound);
  void assign_spare(Hand& hand);
  double total_weight() const;
  double mean_load() const;
  std::optional<Move> best_move_off(Slot& log, double mean);

  size_t copies_;
  std::vector<Slot> slots_;
  std::vector<Hand> hands_;
};

}  // namespace millpond::manager
