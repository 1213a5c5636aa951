// Asks another thread for news, once for each heartbeat.
//
// An answer is passed on once, and no question is asked while one is unanswered. So a thread that
// is stuck falls silent, just as if it sent its own heartbeats.
#pragma once

#include <optional>

#include "runtime/io/task_group.h"

namespace millpond::node {

// Counts the questions of one heartbeat that are still open.
struct Round {
  int open = 0;
  Condition closed;
};

template <class Answer>
class Poll {
 public:
  explicit Poll(Scheduler& scheduler) : scheduler_(scheduler), question_(scheduler) {}

  void ask(Task<Answer> question, const std::shared_ptr<Round>& round) {
    if (!question_.empty()) return;
    asked_at_ = scheduler_.now();
    ++round->open;
    question_.spawn(listen(std::move(question), round));
  }
  // Nothing if no new answer has come, or it was an Error.
  std::optional<Answer> take() { return std::exchange(answer_, std::nullopt); }
  Duration unanswered_for() const { return question_.empty() ? 0ns : scheduler_.now() - asked_at_; }

 private:
  Task<> listen(Task<Answer> question, std::shared_ptr<Round> round) {
    if (Result<Answer> answer = co_await attempt(std::move(question))) answer_ = std::move(*answer);
    if (--round->open == 0) round->closed.notify_all();
  }

  Scheduler& scheduler_;
  Time asked_at_;
  std::optional<Answer> answer_;
  TaskGroup question_;
};

}  // namespace millpond::node
