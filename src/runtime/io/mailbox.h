// How other threads reach an event loop. Use it through Remote.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

namespace millpond {

class Mailbox {
 public:
  class Letter {
   public:
    virtual ~Letter() = default;
    // Runs on the mailbox's thread, between coroutines. `self` is this letter.
    virtual void open(std::shared_ptr<Letter> self) = 0;
  };

  // `wake` makes the loop call open_all(). The sender of a batch's first letter calls it.
  explicit Mailbox(std::function<void()> wake) : wake_(std::move(wake)) {}

  // For any thread. False if the loop has ended.
  bool post(std::shared_ptr<Letter> letter);

  // For the loop. Letters are opened in the order that they were posted.
  void open_all();
  // Opens what is left, and refuses the rest.
  void close();

 private:
  std::vector<std::shared_ptr<Letter>> opening_;

  std::mutex mutex_;  // guards the rest
  std::function<void()> wake_;
  std::vector<std::shared_ptr<Letter>> letters_;
};

}  // namespace millpond
