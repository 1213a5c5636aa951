// What of the pool a thread cannot reach, for work that should rather be put off than wait for it.
// Views do not tell: a cut may part one host from nodes that all the others reach.
#pragma once

#include <set>

#include "runtime/io/task_group.h"
#include "storage/pool/group_records.h"
#include "storage/pool/peers.h"

namespace millpond::pool {

class Reach {
 public:
  Reach(Peers& peers, const GroupRecords& groups)
      : peers_(peers), groups_(groups), pings_(peers.env()) {}

  // Lets unless_stuck() know of the read for as long as it lasts.
  Task<SealedRun> note(GroupId group, Task<SealedRun> read);
  // Cancels `work` and throws kUnavailable if, after seconds, a read waits for a silent group.
  template <class T>
  Task<T> unless_stuck(Task<T> work) {
    std::optional<Result<T>> result;
    Condition done;
    TaskGroup task(peers_.env());
    task.spawn(deliver(std::move(work), result, done));
    co_await watch(done, [&] { return result.has_value(); });
    if (!result) throw Error(Code::kUnavailable, "every copy of a segment is out of reach");
    co_return unwrap(std::move(*result));
  }
  // Whether none of its nodes answered its last ping. If so, they are tried again.
  bool is_silent(GroupId group);

  // `write` gives whether its segment was stored.
  Task<bool> note_write(Task<bool> write);
  // Since when writes have been tried, and none has succeeded. Or else kNever.
  Time stalled_since() const;
  // False while every write has failed for seconds, and more are being tried.
  bool can_write() const;

 private:
  Task<> watch(Condition& done, std::function<bool()> is_done);
  Nodes members_of(GroupId group) const;
  void ask(GroupId group);
  Task<> ping(NodeId node);

  Peers& peers_;
  const GroupRecords& groups_;
  std::multiset<GroupId> reading_;
  std::set<NodeId> asked_;
  std::set<NodeId> silent_;
  int writing_ = 0;
  Time stalled_since_;
  Time failing_since_ = kNever;
  Time last_failure_ = Time::min();
  TaskGroup pings_;
};

}  // namespace millpond::pool
