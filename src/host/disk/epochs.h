// Keeps an open disk's epoch on the host's log set, and gives the records of its earlier epochs the
// copies that they have lost. It works until the ownership ends.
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
  Task<RecoveryTurns::Turn> turn_to_replace();
  Task<> replace();
  Task<> restore_copies(Seq through);
  Task<> destage_in_turn(Seq through, Time latest);

  Context& context_;
  Ownership& ownership_;
  const Tail& tail_;
  Destager& destager_;
  appender::Appender& appender_;
  Condition progress_;
  TaskGroup tasks_;
};

}  // namespace millpond::disk
