#include "runtime/os/workers.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>

namespace millpond::os {

struct Workers::Job {
  std::function<void()> work;
  std::exception_ptr exception;
  std::atomic<bool> abandoned = false;
  Condition finished;
};

namespace {

// A batch thread does not preempt a loop when it wakes, and gets a third of a contested core's
// share. Less would starve destage just when a storm needs it.
void lower_priority() {
  const sched_param none{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &none);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + 5);
}

}  // namespace

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wanted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

Task<> Workers::run(std::function<void()> work) {
  const auto job = std::make_shared<Job>(std::move(work));
  const absl::Cleanup abandon = [&] { job->abandoned = true; };
  if (!submit(job)) {
    job->work();
    co_return;
  }
  co_await job->finished.wait();
  if (job->exception) std::rethrow_exception(job->exception);
}

bool Workers::submit(std::shared_ptr<Job> job) {
  std::unique_lock lock(mutex_);
  queued_.push_back(std::move(job));
  const bool short_handed = queued_.size() > idle_;
  lock.unlock();
  wanted_.notify_one();
  if (!short_handed || threads_.size() == limit_) return true;
  try {
    threads_.emplace_back([this] { work(); });
  } catch (const std::system_error&) {
    if (threads_.empty()) queued_.clear();
  }
  return !threads_.empty();
}

void Workers::collect() {
  doorbell_.clear();
  Jobs finished;
  {
    const std::lock_guard lock(mutex_);
    finished.swap(finished_);
  }
  for (const std::shared_ptr<Job>& job : finished) job->finished.notify_all();
}

void Workers::work() {
  pthread_setname_np(pthread_self(), name_);
  if (priority_ == Priority::kBackground) lower_priority();
  std::unique_lock lock(mutex_);
  ++idle_;
  while (true) {
    wanted_.wait(lock, [this] { return stopping_ || !queued_.empty(); });
    if (stopping_) return;
    --idle_;
    Jobs mine;
    mine.splice(mine.end(), queued_, queued_.begin());
    lock.unlock();

    Job& job = *mine.front();
    try {
      if (!job.abandoned) job.work();
    } catch (...) {
      job.exception = std::current_exception();
    }

    lock.lock();
    ++idle_;
    const bool first = finished_.empty();
    finished_.splice(finished_.end(), mine);
    // Rung without the lock, which the loop is about to want.
    lock.unlock();
    if (first) doorbell_.ring();
    lock.lock();
  }
}

}  // namespace millpond::os
