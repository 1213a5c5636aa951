// Between an event loop and libraries whose calls block for long.
#pragma once

#include <future>
#include <list>
#include <thread>

#include "runtime/io/remote.h"

namespace millpond {

// This thread then preempts no other when it wakes, and gets a tenth of a contested core.
void give_way_to_loops();

// Gives each call a thread of its own, which gives way to event loops, as do those that it starts.
// Its destructor asks them all to stop, and waits: declare it after what they use.
class BlockingCalls {
 public:
  explicit BlockingCalls(Env& env) : home_(remote_, env, *this) {}
  ~BlockingCalls();

  // Gives what `work(stop_token)` returns, or throws its Error. Cancelling this call requests the
  // stop and does not wait, so `work` must not refer to its caller's variables.
  template <class Work, class T = std::invoke_result_t<Work&, std::stop_token>>
  Task<T> run(Work work) {
    if constexpr (std::is_void_v<T>) {
      co_await run_plain(std::move(work));
    } else {
      auto result = std::make_shared<std::optional<T>>();
      co_await run_plain([result, work = std::move(work)](const std::stop_token& stop) mutable {
        result->emplace(work(stop));
      });
      co_return std::move(**result);
    }
  }

 private:
  Task<> run_plain(std::function<void(std::stop_token)> work);

  const Remote<BlockingCalls> remote_;
  std::list<std::jthread> threads_;
  Remote<BlockingCalls>::Home home_;
};

// As Remote::call, from a thread with no loop. `work` returns a Task. Throws kUnavailable once
// `stop` is requested.
template <class Object, class Work,
          class T = detail::Awaited<std::invoke_result_t<Work&, Object&>>::Type>
T call_and_block(const Remote<Object>& remote, const std::stop_token& stop, Work work) {
  using Answer = std::promise<Result<T>>;
  static constexpr auto kKeep = [](Task<T> task, Answer& answer) -> Task<> {
    answer.set_value(co_await attempt(std::move(task)));
  };
  const auto answer = std::make_shared<Answer>();
  std::future<Result<T>> future = answer->get_future();
  remote.tell([answer, work = std::move(work)](Object& object) mutable {
    return kKeep(work(object), *answer);
  });
  while (!stop.stop_requested()) {
    if (future.wait_for(50ms) == std::future_status::ready) return unwrap(future.get());
  }
  throw Error(Code::kUnavailable, "the work was stopped");
}

}  // namespace millpond
