// Calls from one thread of a process to an object that belongs to another.
//
//   Remote<Store> remote;                          // copy it to any thread, at any time
//   Remote<Store>::Home home(remote, env, store);  // on the store's thread
//   auto place = co_await remote.call(my_env, [name](Store& store) { return store.locate(name); });
#pragma once

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/io/env.h"
#include "runtime/io/mailbox.h"
#include "runtime/io/task_group.h"

namespace millpond {

namespace detail {

template <class T>
struct Awaited {
  using Type = T;
};
template <class T>
struct Awaited<Task<T>> {
  using Type = T;
};

}  // namespace detail

template <class Object>
class Remote {
  struct Invocation;
  struct Shared;

 public:
  // Serves calls while it lives, and cancels those that remain: declare it after the object. A
  // Remote has one Home at a time, and may have another later, on any thread.
  class Home {
   public:
    Home(const Remote& remote, Env& env, Object& object)
        : shared_(remote.shared_), object_(object), calls_(env) {
      const std::lock_guard lock(shared_->mutex);
      CHECK(shared_->home == nullptr);
      shared_->home = this;
      shared_->mailbox = env.mailbox();
      for (const auto& invocation : std::exchange(shared_->waiting, {})) send(*shared_, invocation);
    }
    ~Home() {
      const std::lock_guard lock(shared_->mutex);
      shared_->home = nullptr;
      shared_->mailbox = nullptr;
    }

   private:
    friend class Remote;

    std::shared_ptr<Shared> shared_;
    Object& object_;
    TaskGroup calls_;
  };

  // Runs `work(object)` on the object's thread, and gives what it returns, or what the Task that it
  // returns gives. Throws its Error, or kUnavailable if there is no Home or the Home goes
  // meanwhile. One thread's calls start in order.
  //
  // Cancelling a call does not stop `work`. So it owns what it captures, and both that and its
  // result must be safe to destroy on either thread.
  template <class Work, class T = detail::Awaited<std::invoke_result_t<Work&, Object&>>::Type>
  Task<T> call(Env& env, Work work) const {
    return await_answer<T>(env, shared_, std::move(work), false);
  }

  // As call, but it first waits until there is a Home.
  template <class Work, class T = detail::Awaited<std::invoke_result_t<Work&, Object&>>::Type>
  Task<T> call_once_served(Env& env, Work work) const {
    return await_answer<T>(env, shared_, std::move(work), true);
  }

  // A call that nobody waits for.
  template <class Work>
  void tell(Work work) const {
    const auto call = std::make_shared<Call<Work, void>>(shared_, nullptr, std::move(work));
    const std::lock_guard lock(shared_->mutex);
    send(*shared_, call);
  }

 private:
  struct Invocation : Mailbox::Letter {
    std::shared_ptr<Mailbox> to;
  };

  struct Shared {
    std::mutex mutex;
    Home* home = nullptr;
    std::shared_ptr<Mailbox> mailbox;
    std::vector<std::shared_ptr<Invocation>> waiting;  // for a Home
  };

  // Needs the mutex. False if there is no Home.
  static bool send(Shared& shared, const std::shared_ptr<Invocation>& invocation) {
    invocation->to = shared.mailbox;
    return shared.mailbox != nullptr && shared.mailbox->post(invocation);
  }

  // One letter, which goes to the Home and then back.
  template <class Work, class T>
  struct Call final : Invocation {
    // Posts the call back, however its task ends.
    struct Return {
      void operator()(Call* call) const {
        if (call->from != nullptr) call->from->post(self);
      }
      std::shared_ptr<Mailbox::Letter> self;
    };

    Call(std::shared_ptr<Shared> remote, std::shared_ptr<Mailbox> caller, Work job)
        : shared(std::move(remote)), from(std::move(caller)), work(std::move(job)) {}

    void open(std::shared_ptr<Mailbox::Letter> self) override {
      if (std::exchange(has_been_there, true)) {
        if (caller_waits != nullptr) caller_waits->notify_all();
        return;
      }
      std::unique_ptr<Call, Return> call(this, Return{std::move(self)});
      const std::lock_guard lock(shared->mutex);
      if (shared->mailbox != this->to) return;
      shared->home->calls_.spawn(run(std::move(call), shared->home->object_));
    }

    static Task<> run(std::unique_ptr<Call, Return> call, Object& object) {
      try {
        if constexpr (!std::is_same_v<std::invoke_result_t<Work&, Object&>, T>) {
          call->result.emplace(co_await attempt(call->work(object)));
        } else if constexpr (std::is_void_v<T>) {
          call->work(object);
          call->result.emplace();
        } else {
          call->result.emplace(call->work(object));
        }
      } catch (const Error& error) {
        call->result.emplace(std::unexpected(error));
      }
      co_return;
    }

    std::shared_ptr<Shared> shared;
    std::shared_ptr<Mailbox> from;
    Work work;
    bool has_been_there = false;
    std::optional<Result<T>> result;
    Condition* caller_waits = nullptr;  // only the caller's thread touches it
  };

  template <class T, class Work>
  static Task<T> await_answer(Env& env, std::shared_ptr<Shared> shared, Work work, bool patient) {
    const auto call = std::make_shared<Call<Work, T>>(shared, env.mailbox(), std::move(work));
    Condition answered;
    call->caller_waits = &answered;
    const absl::Cleanup withdraw = [&] {
      call->caller_waits = nullptr;
      if (!patient) return;
      const std::lock_guard lock(shared->mutex);
      std::erase(shared->waiting, call);
    };
    std::unique_lock lock(shared->mutex);
    const bool sent = send(*shared, call);
    if (!sent && patient) shared->waiting.push_back(call);
    lock.unlock();
    if (sent || patient) co_await answered.wait();
    if (!call->result) throw Error(Code::kUnavailable, "the thread that was called is not serving");
    co_return unwrap(std::move(*call->result));
  }

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace millpond
