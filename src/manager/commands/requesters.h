// Whether the operators whose commands are running still wait for them.
//
// A command that was killed ends no era, and a manager that was frozen would carry it out any time
// later. So a client keeps returning this manager's own clock to it, which a message that was held
// up cannot forge, and its command acts only while that is fresh.
#pragma once

#include <map>

#include "protocol/admin/admin.pb.h"
#include "protocol/meta/era.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {

class Requesters {
 public:
  // One attempt. If its client falls silent while it runs, its era is ended.
  class Watch {
   public:
    Watch(Requesters& requesters, const pb::Intent& intent);

    // For an attempt that leaves an order unanswered, which only the end of its era makes void.
    void outlast_attempt();
    // For one that must answer all the same.
    Task<> end_era() const { return requesters_.end_era(era_); }
    Task<> confirm() const { return requesters_.confirm(requester_); }
    Time last_heard() const { return requesters_.last_heard(requester_); }

   private:
    Requesters& requesters_;
    const uint64_t requester_;  // zero for a client of 0.3.0 or earlier, which is taken to stay
    const Revision era_;
    TaskGroup task_;
  };

  explicit Requesters(meta::Client meta) : meta_(meta), tasks_(meta.env) {}

  // The client was there when this manager's clock read `clock_ns`.
  void hear(uint64_t requester, int64_t clock_ns);
  // Returns once the client is known to have been there a moment ago. Throws kFenced if it is not
  // heard for some seconds.
  Task<> confirm(uint64_t requester);
  // Returns once the client has not been heard for some seconds.
  Task<> until_gone(uint64_t requester);

 private:
  Time last_heard(uint64_t requester) const;
  Task<> end_era_once_gone(uint64_t requester, Revision era);
  Task<> end_era(Revision era);

  meta::Client meta_;
  std::map<uint64_t, Time> heard_;
  Time sweep_at_ = Time::min();
  Condition news_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
