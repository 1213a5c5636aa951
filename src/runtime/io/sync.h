// Synchronisation between the coroutines of one thread. All of it is safe under cancellation.
#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "runtime/io/task.h"

namespace millpond {

// A result that arrives later. Copies share it. The first set() or fail() wins.
template <class T = std::monostate>
class Promise {
 public:
  void set(T value = {}) const { complete(std::move(value)); }
  void fail(Error error) const { complete(std::unexpected(std::move(error))); }
  bool is_ready() const { return state_->result.has_value(); }

  // Throws the Error, or kUnavailable if `deadline` passes first. Gives each caller a copy, or
  // gives a move-only value to the one caller.
  Task<T> get(Time deadline = kNever) const { return wait_for(state_, deadline); }

 private:
  struct State {
    std::optional<Result<T>> result;
    Condition arrived;
  };

  void complete(Result<T> result) const {
    if (is_ready()) return;
    state_->result.emplace(std::move(result));
    state_->arrived.notify_all();
  }

  static Task<T> wait_for(std::shared_ptr<State> state, Time deadline) {
    if (!state->result) co_await state->arrived.wait_until(deadline);
    if (!state->result) throw Error(Code::kUnavailable, "no answer in time");
    if (!*state->result) throw Error(state->result->error());
    if constexpr (std::is_copy_constructible_v<T>) {
      co_return **state->result;
    } else {
      co_return std::move(**state->result);
    }
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Completes `promise` with what becomes of `task`. Spawn it to wait for the first of several tasks,
// or for one that must outlive its caller.
template <class T, class Value>
Task<> relay(Task<T> task, Promise<Value> promise) {
  Result<T> result = co_await attempt(std::move(task));
  if (!result) {
    promise.fail(std::move(result.error()));
  } else if constexpr (std::is_void_v<T>) {
    promise.set();
  } else {
    promise.set(std::move(*result));
  }
}

// A counted resource, granted in order of arrival. With a capacity of one it is a mutex. It must
// outlive its permits.
class Semaphore {
 public:
  // Gives its share back when destroyed.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : from_(std::exchange(other.from_, nullptr)), amount_(other.amount_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(from_, other.from_);
      std::swap(amount_, other.amount_);
      return *this;
    }
    ~Permit() {
      if (from_ != nullptr) from_->give_back(amount_);
    }

   private:
    friend class Semaphore;
    Permit(Semaphore* from, uint64_t amount) : from_(from), amount_(amount) {}

    Semaphore* from_ = nullptr;
    uint64_t amount_ = 0;
  };

  explicit Semaphore(uint64_t capacity = 1) : capacity_(capacity) {}

  // An amount above the capacity is granted when nothing else is held.
  Task<Permit> acquire(uint64_t amount = 1);
  uint64_t held() const { return held_; }
  void set_capacity(uint64_t capacity) {
    capacity_ = capacity;
    wake_first();
  }

 private:
  struct Request;
  bool fits(uint64_t amount) const { return held_ == 0 || held_ + amount <= capacity_; }
  void give_back(uint64_t amount);
  void wake_first();

  uint64_t capacity_;
  uint64_t held_ = 0;
  Link queue_;
};

// Spawn it to run `task` under a permit. `outcome` keeps the first Error of all that share it.
Task<> holding(Semaphore::Permit permit, Task<> task, Result<>& outcome);

}  // namespace millpond
