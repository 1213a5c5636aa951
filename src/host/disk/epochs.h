// Keeps an open disk's epoch on the host's log set, and gives the records of its earlier epochs the
// copies that they have lost. It works until the ownership ends.
//
// It begins to restore them at once, unless requests to the nodes involved are queueing, and goes
// at the pace that those allow. It yields so for a part of the repair delay at most.
#pragma once

#include "host/disk/context.h"

namespace millpond::appender {
class Appender;
}

namespace millpond::disk {

class Destager;
class Ownership;
class Tail;

class Epochs {
 public:
  Epochs(Context& context, Ownership& ownership, const Tail& tail, Destager& destager,
         appender::Appender& appender);

  // A batch has been destaged, or the ownership has ended.
  void on_progress() { progress_.notify_all(); }

 private:
  Task<> keep_current();
  bool lacks_logs() const;
  Task<> begin_next();
  Task<> end_previous();
  Task<bool> would_destage_hurt(bool is_inherited);
  Task<> restore_copies(Seq through, Time latest, bool is_inherited);

  Context& context_;
  Ownership& ownership_;
  const Tail& tail_;
  Destager& destager_;
  appender::Appender& appender_;
  Time yielded_until_ = Time::min();  // a destage was last found to be waiting for its turn
  Condition progress_;
  TaskGroup tasks_;
};

}  // namespace millpond::disk
