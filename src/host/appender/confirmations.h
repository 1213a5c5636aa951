// Gets the renewals that the reads of one of a host's loops wait for. Owned by that loop's thread.
//
// All the reads that wait share a *round*: one notice to each of `copies` logs. Those that come
// meanwhile share the next. If a round is late, the next goes to every log. Only speed depends on
// any of this: a read counts the grants itself, and the regular renewals bring them too.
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
    if (waiting_.empty()) due_.notify_all();
    if (waiting_.empty() || waiting_.back() != disk) waiting_.push_back(disk);
  }

 private:
  struct Log {
    log::Confirmation next;
    rpc::Connection* connection = nullptr;  // while `next` is being filled
    uint64_t asked = 0;                     // the last renewal
    uint64_t answered = 0;
    Standing standing{50ms, 10s};
  };

  Task<> run();
  void begin_round(Time now, bool of_all);
  Task<> call(std::shared_ptr<NodeLink> link, log::Confirmation asked);
  // Whether enough logs were asked for the round to confirm the disk.
  bool add_to_round(DiskId disk, Time now, bool of_all);
  void end_late_round(Time now, bool was_of_all);
  void on_answer(const log::Confirmation& answer);
  void note_time(Log& log, const log::Confirmation::Head& head);

  Links& links_;
  rpc::Network& network_;
  const uint64_t id_ = network_.env().random();
  absl::btree_map<NodeId, Log> logs_;
  std::vector<DiskId> waiting_;
  std::vector<DiskId> unconfirmed_;  // of the present round
  uint64_t round_ = 0;               // its number among the renewals
  uint64_t answered_ = 0;            // the last round that any log has answered
  Duration first_took_{};            // in that round
  // So many small answers would swell the budget of other hedges.
  Extras own_budget_{network_.env()};
  Hedging hedging_{own_budget_};
  Condition due_;
  Condition confirmed_;
  TaskGroup tasks_{network_.env()};
};

}  // namespace millpond::appender
