#include "runtime/os/log_sink.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "runtime/base/units.h"

namespace millpond::os {
namespace {

constexpr size_t kMostWaitingLogBytes = kMiB;
constexpr Duration kLastLinesPatience = 1s;

bool await_room(int fd, int milliseconds) {
  pollfd wanted{.fd = fd, .events = POLLOUT, .revents = 0};
  return poll(&wanted, 1, milliseconds) > 0;
}

// What a reader that has gone refuses is lost.
void write_lines(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(fd, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      await_room(fd, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

// Shared with the thread, which may outlast the sink.
struct Backlog {
  explicit Backlog(int to) : fd(to) {}

  const int fd;
  std::mutex mutex{};
  std::condition_variable emptied{};
  std::string lines{};
  size_t dropped = 0;
  bool has_thread = false;
};

void work_off(const std::shared_ptr<Backlog>& backlog) {
  std::unique_lock lock(backlog->mutex);
  while (!backlog->lines.empty()) {
    std::string lines = std::exchange(backlog->lines, {});
    if (const size_t dropped = std::exchange(backlog->dropped, 0); dropped != 0) {
      lines += fmt::format("{} lines are left out, since this log was not being read\n", dropped);
    }
    lock.unlock();
    write_lines(backlog->fd, lines);
    lock.lock();
  }
  backlog->has_thread = false;
  backlog->emptied.notify_all();
}

// It must take none of the signals that the role waits for. A failure leaves it to the next line.
bool start_working_off(const std::shared_ptr<Backlog>& backlog) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  bool has_started = true;
  try {
    std::thread(work_off, backlog).detach();
  } catch (const std::system_error&) {
    has_started = false;
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return has_started;
}

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit LogSink(int fd) : backlog_(std::make_shared<Backlog>(fd)) {}
  ~LogSink() override {
    std::unique_lock lock(backlog_->mutex);
    backlog_->emptied.wait_for(lock, kLastLinesPatience, [this] { return !backlog_->has_thread; });
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    Backlog& backlog = *backlog_;
    const std::scoped_lock lock(backlog.mutex);
    const bool is_next = !backlog.has_thread && backlog.lines.empty();
    if (is_next && line.size() <= PIPE_BUF && await_room(backlog.fd, 0)) {
      return write_lines(backlog.fd, {line.data(), line.size()});
    }
    if (backlog.lines.size() < kMostWaitingLogBytes) {
      backlog.lines.append(line.data(), line.size());
    } else {
      ++backlog.dropped;
    }
    if (!backlog.has_thread) backlog.has_thread = start_working_off(backlog_);
  }
  void flush_() override {}

  const std::shared_ptr<Backlog> backlog_;
};

}  // namespace

spdlog::sink_ptr make_log_sink(int fd) { return std::make_shared<LogSink>(fd); }

}  // namespace millpond::os
