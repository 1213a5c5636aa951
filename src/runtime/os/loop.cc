#include "runtime/os/loop.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "runtime/io/mailbox.h"
#include "runtime/os/direct_file.h"
#include "runtime/os/heap.h"
#include "runtime/os/network.h"

namespace millpond::os {

namespace {

// Each hung file keeps some: see FileCalls.
constexpr size_t kMaxBlockingThreads = 8192;
constexpr Duration kBlockingPatience = 1s;  // at the loop's end
// A thread that takes the core for this long shows that the machine has none to spare for polling.
constexpr Duration kContested = 500us;
constexpr Duration kRestFromPolling = 50ms;

size_t background_threads() { return std::clamp(std::thread::hardware_concurrency(), 2U, 8U); }

struct Outcome {
  bool ended = false;
  std::exception_ptr exception;
};

Task<> record(Task<> task, Outcome& outcome) {
  try {
    co_await task;
  } catch (...) {
    outcome.exception = std::current_exception();
  }
  outcome.ended = true;
}

Task<> until_rung(Driver& driver, const Doorbell& doorbell) {
  co_await driver.wait_ready(doorbell.fd(), POLLIN);
}

}  // namespace

Loop::Loop(Backend backend)
    : backend_(backend == Backend::kEpoll ? Backend::kEpoll : Backend::kIoUring),
      mailbox_(std::make_shared<Mailbox>([this] { mail_has_come_.ring(); })),
      background_("background", background_threads(), Workers::Priority::kBackground),
      blocking_("blocking", kMaxBlockingThreads, Workers::Priority::kNormal, kBlockingPatience),
      helpers_("helper", background_threads(), Workers::Priority::kNormal) {
  try {
    if (backend != Backend::kEpoll) driver_ = make_uring_driver(*this, strain_);
  } catch (const Error& error) {
    if (backend == Backend::kIoUring) throw;
    spdlog::debug("using epoll: {}", error.what());
    backend_ = Backend::kEpoll;
  }
  if (!driver_) driver_ = make_epoll_driver(*this);
}

Loop::~Loop() { mailbox_->close(); }

void Loop::drive(const std::function<Task<>(Env&)>& main, const Doorbell* stop) {
  Outcome outcome;
  {
    std::optional<Heap> heap;
    TaskGroup tasks(*this);
    if (gettid() == getpid()) tasks.spawn(collect_from(heap.emplace(*this).workers()));
    for (Workers* workers : {&background_, &blocking_, &helpers_}) {
      tasks.spawn(collect_from(*workers));
    }
    tasks.spawn(open_mail());
    tasks.spawn(record(main(*this), outcome));
    if (stop != nullptr) tasks.spawn(record(until_rung(*driver_, *stop), outcome));
    for (Time due = kNever;;) {
      const Time woken = now();
      if (due < woken) waits().note({.queue = Queue::kWaking, .began = due, .ended = woken});
      if (heap) heap->watch(woken);
      run();
      if (outcome.ended) break;
      const Time done = now();
      waits().note({.queue = Queue::kThread, .began = woken, .ended = done});
      strain_.watch(done, polled_);
      due = std::max(next_deadline(), done);
      if (!poll(done)) driver_->turn(next_deadline());
    }
  }
  if (outcome.exception) std::rethrow_exception(outcome.exception);
}

// Gives true if something is ready, and false if it is time to sleep.
bool Loop::poll(Time time) {
  const Time until = std::min(polls_until(), next_deadline());
  for (bool has_sent = false; time < until && time >= no_polling_until_; has_sent = true) {
    driver_->turn(time);
    if (has_ready()) return true;
    sched_yield();
    const Time before = std::exchange(time, now());
    if (time - before >= kContested) {
      no_polling_until_ = time + kRestFromPolling;
    } else if (has_sent) {
      polled_ += time - before;
    }
  }
  return false;
}

Task<> Loop::collect_from(Workers& workers) {
  while (true) {
    co_await driver_->wait_ready(workers.fd(), POLLIN);
    workers.collect();
  }
}

Task<> Loop::open_mail() {
  while (true) {
    co_await until_rung(*driver_, mail_has_come_);
    mail_has_come_.clear();
    mailbox_->open_all();
  }
}

// Never cached: a lease must see the time that passed while the process was stopped.
Time Loop::now() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

uint64_t Loop::random() {
  while (entropy_left_ == 0) {
    const ssize_t size = getrandom(entropy_.data(), sizeof entropy_, 0);
    CHECK(size >= 0 || errno == EINTR);
    entropy_left_ = std::max<ssize_t>(size, 0) / sizeof(uint64_t);
  }
  return entropy_[--entropy_left_];
}

int64_t Loop::unix_seconds() const { return std::time(nullptr); }

Task<std::unique_ptr<Stream>> Loop::connect(std::string address) {
  return os::connect(*this, std::move(address));
}

std::unique_ptr<Listener> Loop::listen(const std::string& address, const std::string& group) {
  return os::listen(*this, address, group);
}

Task<std::unique_ptr<File>> Loop::open(std::string path, uint64_t size_if_new) {
  return open_direct(*this, std::move(path), size_if_new);
}

Task<std::unique_ptr<File>> Loop::open_to_read(std::string path) {
  return open_direct_to_read(*this, std::move(path));
}

Task<> Loop::offload(std::function<void()> work) { return background_.run(std::move(work)); }

Task<> Loop::offload_urgently(std::function<void()> work) { return helpers_.run(std::move(work)); }

Task<> Loop::run_on_new_thread(std::string name, std::function<Task<>(Env&)> main) {
  constexpr size_t kMaxThreadName = 15;
  const Doorbell stop;
  const Doorbell ended;
  std::exception_ptr exception;
  {
    std::thread thread([&] {
      pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadName).c_str());
      try {
        Loop(backend_ == Backend::kEpoll ? Backend::kEpoll : Backend::kAuto).drive(main, &stop);
      } catch (...) {
        exception = std::current_exception();
      }
      ended.ring();
    });
    const absl::Cleanup join = [&] {
      stop.ring();
      thread.join();
    };
    co_await until_rung(*driver_, ended);
  }
  if (exception) std::rethrow_exception(exception);
}

}  // namespace millpond::os
