#include "runtime/os/os.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

#include "runtime/os/endpoint.h"
#include "runtime/os/loop.h"

namespace millpond::os {

namespace {

Backend backend_from_environment() {
  const char* setting = std::getenv("MILLPOND_IO");
  const std::string_view name = setting == nullptr ? "" : setting;
  if (name.empty()) return Backend::kAuto;
  if (name == "io_uring") return Backend::kIoUring;
  if (name == "epoll") return Backend::kEpoll;
  throw Error(Code::kInvalid, "MILLPOND_IO is '{}': set it to io_uring or epoll, or unset it",
              name);
}

void raise_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Once a process has threads, each doubling of its table of descriptors stops the caller for tens
// of milliseconds, until the kernel knows that no other thread is reading the old one.
void enlarge_file_table() {
  constexpr rlim_t kDescriptors = 16384;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const Descriptor last(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
                              static_cast<int>(std::min(limit.rlim_cur, kDescriptors) - 1)));
}

std::atomic<int> caught_signal = 0;

// Never destroyed, since a handler may still be running on another thread.
const Doorbell& signal_doorbell() {
  static const auto* const doorbell = new Doorbell;
  return *doorbell;
}

void on_stop_signal(int number) {
  const int saved = errno;
  caught_signal = number;
  signal_doorbell().ring();
  errno = saved;
}

}  // namespace

void run(const std::function<Task<>(Env&)>& main, Backend backend) {
  raise_file_limit();
  enlarge_file_table();
  std::signal(SIGPIPE, SIG_IGN);
  Loop(backend == Backend::kAuto ? backend_from_environment() : backend).drive(main);
}

Backend backend_of(Env& env) { return Loop::of(env).backend(); }

Task<int> stop_signal(Env& env) {
  signal_doorbell().clear();
  struct sigaction action{};
  action.sa_handler = on_stop_signal;
  action.sa_flags = SA_RESTART;
  struct sigaction on_terminate{};
  struct sigaction on_interrupt{};
  sigaction(SIGTERM, &action, &on_terminate);
  sigaction(SIGINT, &action, &on_interrupt);
  const absl::Cleanup restore = [&] {
    sigaction(SIGTERM, &on_terminate, nullptr);
    sigaction(SIGINT, &on_interrupt, nullptr);
  };
  co_await wait_ready(env, signal_doorbell().fd(), POLLIN);
  co_return caught_signal;
}

Task<int> wait_ready(Env& env, int fd, int events) {
  return Loop::of(env).driver().wait_ready(fd, events);
}

std::optional<Ends> ends_of(const Stream& stream) {
  const Endpoint near = Endpoint::near_end(Socket::fd_of(stream));
  const Endpoint far = Endpoint::far_end(Socket::fd_of(stream));
  if (!far.is_tcp()) return std::nullopt;
  return Ends{near.host() + ":" + near.port(), far.host() + ":" + far.port()};
}

}  // namespace millpond::os
