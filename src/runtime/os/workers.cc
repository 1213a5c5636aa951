#include "runtime/os/workers.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>

namespace millpond::os {

struct Workers::Job {
  std::function<void()> work;
  std::exception_ptr exception;
  std::atomic<bool> abandoned = false;
  Condition finished;
};

struct Workers::Shared {
  using Jobs = std::list<std::shared_ptr<Job>>;

  void work();

  const char* name;
  Priority priority;
  Doorbell doorbell{};
  const Shared* left_before = nullptr;

  std::mutex mutex{};  // guards the rest
  std::condition_variable wanted{};
  std::condition_variable thread_ended{};
  Jobs queued{};
  Jobs finished{};
  size_t idle = 0;
  size_t ended = 0;
  bool stopping = false;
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

Workers::Workers(const char* name, size_t limit, Priority priority,
                 std::optional<Duration> patience)
    : limit_(limit), patience_(patience), shared_(std::make_unique<Shared>(name, priority)) {}

Workers::~Workers() {
  std::unique_lock lock(shared_->mutex);
  shared_->stopping = true;
  shared_->wanted.notify_all();
  const auto have_ended = [this] { return shared_->ended == threads_.size(); };
  const bool hangs = patience_ && !shared_->thread_ended.wait_for(lock, *patience_, have_ended);
  lock.unlock();
  for (std::thread& thread : threads_) hangs ? thread.detach() : thread.join();
  if (!hangs) return;
  // They are chained so that they do not count as leaks.
  static std::atomic<const Shared*> last_left;
  Shared* left = shared_.release();
  left->left_before = last_left.exchange(left);
}

int Workers::fd() const { return shared_->doorbell.fd(); }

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
  std::unique_lock lock(shared_->mutex);
  shared_->queued.push_back(std::move(job));
  const bool short_handed = shared_->queued.size() > shared_->idle;
  lock.unlock();
  shared_->wanted.notify_one();
  if (!short_handed || threads_.size() == limit_) return true;
  try {
    threads_.emplace_back(&Shared::work, shared_.get());
  } catch (const std::system_error&) {
    if (threads_.empty()) shared_->queued.clear();
  }
  return !threads_.empty();
}

void Workers::collect() {
  shared_->doorbell.clear();
  Shared::Jobs finished;
  {
    const std::lock_guard lock(shared_->mutex);
    finished.swap(shared_->finished);
  }
  for (const std::shared_ptr<Job>& job : finished) job->finished.notify_all();
}

void Workers::Shared::work() {
  pthread_setname_np(pthread_self(), name);
  if (priority == Priority::kBackground) lower_priority();
  std::unique_lock lock(mutex);
  ++idle;
  while (true) {
    wanted.wait(lock, [this] { return stopping || !queued.empty(); });
    if (stopping) break;
    --idle;
    Jobs mine;
    mine.splice(mine.end(), queued, queued.begin());
    lock.unlock();

    Job& job = *mine.front();
    try {
      if (!job.abandoned) job.work();
    } catch (...) {
      job.exception = std::current_exception();
    }

    lock.lock();
    ++idle;
    const bool first = finished.empty();
    finished.splice(finished.end(), mine);
    // Rung without the lock, which the loop is about to want.
    lock.unlock();
    if (first) doorbell.ring();
    lock.lock();
  }
  ++ended;
  thread_ended.notify_one();
}

}  // namespace millpond::os
