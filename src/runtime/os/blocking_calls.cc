#include "runtime/os/blocking_calls.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "runtime/io/sync.h"

namespace millpond {

void give_way_to_loops() {
  const sched_param none{};
  pthread_setname_np(pthread_self(), "blocking");
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &none);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + 10);
}

BlockingCalls::~BlockingCalls() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

Task<> BlockingCalls::run_plain(std::function<void(std::stop_token)> work) {
  const Promise<> ended;
  const auto place = threads_.emplace(threads_.end());
  auto main = [remote = remote_, place, ended,
               work = std::move(work)](std::stop_token stop) mutable {
    give_way_to_loops();
    std::optional<Error> failure;
    try {
      std::exchange(work, nullptr)(std::move(stop));
    } catch (const Error& error) {
      failure = error;
    } catch (const std::system_error& error) {
      failure = Error(Code::kIo, "{}", error.what());
    }
    remote.tell([place, ended, failure](BlockingCalls& calls) {
      calls.threads_.erase(place);
      failure ? ended.fail(*failure) : ended.set();
    });
  };
  try {
    *place = std::jthread(std::move(main));
  } catch (const std::system_error& error) {
    threads_.erase(place);
    throw Error(Code::kIo, "cannot start a thread: {}", error.what());
  }
  const absl::Cleanup stop = [source = place->get_stop_source()] { source.request_stop(); };
  co_await ended.get();
}

}  // namespace millpond
