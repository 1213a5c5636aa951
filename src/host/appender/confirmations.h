// Gets the renewals that the reads of one of a host's loops wait for. Owned by that loop's thread.
//
// All the reads that wait share a *round*: one notice to each of `copies` logs. Those that come
// meanwhile share the next, which waits for the answers unless the logs are far away. If a round is
// late, the next goes to every log. Only speed depends on any of this: a read counts the grants
// itself, and the regular renewals bring them too.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "host/appender/lease_holder.h"
#include "protocol/log/confirmation.h"
#include "runtime/io/hedging.h"
#include "runtime/io/standing.h"
#include "runtime/rpc/network.h"

namespace millpond::appender {

class Links;

class Confirmations {
 public:
  Confirmations(Links& links, rpc::Network& network);
  ~Confirmations();

  // The disk is named in the next round.
  void ask(DiskId disk) {
    if (waiting_.empty() && (rounds_.empty() || at_once_ > 1)) changed_.notify_all();
    if (waiting_.empty() || waiting_.back() != disk) waiting_.push_back(disk);
  }

 private:
  struct Log {
    log::Confirmation next;
    rpc::Connection* connection = nullptr;  // while `next` is being filled
    uint64_t answered = 0;                  // the last renewal
    std::optional<Duration> quickest;       // of its answers
    Standing standing{50ms, 10s};
  };
  struct Round {
    uint64_t number = 0;  // among the renewals
    Time began;
    bool is_of_all = false;
    absl::InlinedVector<NodeId, 4> asked{};
    absl::InlinedVector<DiskId, 8> unconfirmed{};
  };

  Task<> run();
  void begin_round(Time now, bool of_all);
  Task<> call(std::shared_ptr<NodeLink> link, log::Confirmation asked);
  // Whether enough logs were asked for the round to confirm the disk.
  bool add_to_round(DiskId disk, Time now, bool of_all);
  void end_late_rounds(Time now);
  void on_answer(const log::Confirmation& answer);
  void note_time(Log& log, const log::Confirmation::Head& head);

  Links& links_;
  rpc::Network& network_;
  const uint64_t id_ = network_.env().random();
  absl::btree_map<NodeId, Log> logs_;
  std::vector<DiskId> waiting_;
  std::vector<Round> rounds_;  // in flight, oldest first
  int64_t at_once_ = 1;        // how many there may be
  uint64_t answered_ = 0;      // the last round that any log has answered
  Duration first_took_{};      // in that round
  // So many small answers would swell the budget of other hedges.
  Extras own_budget_{network_.env()};
  Hedging hedging_{own_budget_};
  Condition changed_;
  TaskGroup tasks_{network_.env()};
};

}  // namespace millpond::appender
