// Notices a client that sends each write as soon as the last is answered, as a database's journal
// does. Waking threads is most of such a write's time, so the loop polls for as long as that client
// has it to itself. Many clients' writes never make it poll. For one thread.
#pragma once

#include <algorithm>
#include <utility>

#include "runtime/io/scheduler.h"

namespace millpond {

class SerialWriter {
 public:
  // A write has been answered. It `was_alone` if its client had no other under way.
  void note_answer(Scheduler& loop, uint64_t client, bool was_alone) {
    if (std::exchange(client_, client) != client || !was_alone) {
      run_ /= 2;
      return;
    }
    const Time now = loop.now();
    const bool is_prompt = now < std::exchange(next_due_, now + kLongestGap);
    run_ = is_prompt ? std::min(run_ + 1, 4 * kLeastRun) : run_ / 2;
    if (run_ >= kLeastRun) loop.poll_until(next_due_);
  }

 private:
  static constexpr int kLeastRun = 64;
  static constexpr Duration kLongestGap = 1ms;

  uint64_t client_ = 0;
  int run_ = 0;
  Time next_due_;
};

}  // namespace millpond
