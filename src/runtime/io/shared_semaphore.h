// A counted resource that several loops draw from, granted in order of arrival. For any thread, and
// safe under cancellation. It must outlive its permits.
#pragma once

#include <list>
#include <mutex>

#include "runtime/io/remote.h"

namespace millpond {

class SharedSemaphore {
  struct GiveBack {
    void operator()(SharedSemaphore* from) const { from->give_back(amount); }
    uint64_t amount;
  };

 public:
  // Gives its share back when destroyed.
  class Permit {
   public:
    // Gives back whatever it has beyond `amount`.
    void shrink_to(uint64_t amount);

   private:
    friend class SharedSemaphore;
    std::unique_ptr<SharedSemaphore, GiveBack> from_{nullptr, {0}};
  };

  explicit SharedSemaphore(uint64_t capacity) : capacity_(capacity) {}

  // An amount above the capacity is granted when nothing else is held.
  Task<Permit> acquire(Env& env, uint64_t amount);
  bool has_room_for(uint64_t amount) {
    const std::scoped_lock lock(mutex_);
    return queue_.empty() && held_ + amount <= capacity_;
  }
  bool is_waited_for() {
    const std::scoped_lock lock(mutex_);
    return !queue_.empty();
  }

 private:
  using Queue = std::list<Remote<Condition>>;

  bool try_take(Queue::iterator place, uint64_t amount);
  void give_back(uint64_t amount);
  void wake_first() const;

  const uint64_t capacity_;
  std::mutex mutex_;  // guards the rest
  uint64_t held_ = 0;
  Queue queue_;
};

}  // namespace millpond
