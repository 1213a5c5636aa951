// What migration changes about who holds a disk.
//
// An ordinary session has its disk from when it is opened. One that was opened under a migration
// has it only from its first acknowledged write, and until then displaces nobody.
#pragma once

#include <vector>

#include "sim/checker/history.h"

namespace millpond::sim {

class Visits {
 public:
  explicit Visits(const History& history);

  // The session's host surely had the disk at some time in this interval, which starts at kForever
  // if there is no such time.
  Interval claim(size_t session) const { return claims_[session]; }
  // Whether the session had made any claim that it will ever make. A visitor that was acknowledged
  // nothing has had its chance once it is closed and its migration is over.
  bool has_had_its_turn(size_t session, Tick by) const;
  bool may_be_visitor(size_t session) const { return visitors_[session]; }
  // Whether a visitor on another host may have taken the session's disk by then.
  bool may_have_yielded(size_t session, Tick by) const;
  // Whether one had opened it by then, which needed no confirmation.
  bool has_had_a_visitor(size_t session, Tick by) const;

 private:
  bool may_visit(const History::Session& session, Tick at) const;
  bool is_over(const History::Migration& migration, Tick by) const;

  const History& history_;
  // For each session.
  std::vector<Tick> first_sent_;      // of any write
  std::vector<Interval> first_done_;  // the write that was acknowledged first
  std::vector<bool> visitors_;
  std::vector<Interval> claims_;
};

}  // namespace millpond::sim
