#include "runtime/os/os.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>

#include "runtime/os/endpoint.h"
#include "runtime/os/loop.h"
#include "runtime/os/names.h"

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
const Doorbell& signal_doorbell(int number = SIGTERM) {
  static const auto* const doorbells = new std::array<Doorbell, 2>;
  return (*doorbells)[number == SIGHUP ? 1 : 0];
}

void on_signal(int number) {
  const int saved = errno;
  if (number != SIGHUP) caught_signal = number;
  signal_doorbell(number).ring();
  errno = saved;
}

// Returns how it was handled before.
struct sigaction catch_signal(int number) {
  signal_doorbell(number);
  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  struct sigaction before{};
  sigaction(number, &action, &before);
  return before;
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
  const struct sigaction on_terminate = catch_signal(SIGTERM);
  const struct sigaction on_interrupt = catch_signal(SIGINT);
  const absl::Cleanup restore = [&] {
    sigaction(SIGTERM, &on_terminate, nullptr);
    sigaction(SIGINT, &on_interrupt, nullptr);
  };
  co_await wait_ready(env, signal_doorbell().fd(), POLLIN);
  co_return caught_signal;
}

Task<> reload_signal(Env& env) {
  catch_signal(SIGHUP);
  co_await wait_ready(env, signal_doorbell(SIGHUP).fd(), POLLIN);
  signal_doorbell(SIGHUP).clear();
}

Task<int> wait_ready(Env& env, int fd, int events) {
  return Loop::of(env).driver().wait_ready(fd, events);
}

Task<std::vector<std::string>> hosts_of(Env& env, std::string address) {
  std::vector<std::string> hosts;
  for (const Endpoint& endpoint : co_await look_up(Loop::of(env), std::move(address))) {
    hosts.push_back(endpoint.host());
  }
  co_return hosts;
}

std::unique_ptr<Stream> adopt(Env& env, Descriptor socket) {
  return Socket::stream(Loop::of(env), std::move(socket), Socket::Route::kUnix);
}

std::optional<Ends> ends_of(const Stream& stream) {
  const Endpoint near = Endpoint::near_end(Socket::fd_of(stream));
  const Endpoint far = Endpoint::far_end(Socket::fd_of(stream));
  if (!far.is_tcp()) return std::nullopt;
  return Ends{near.host() + ":" + near.port(), far.host() + ":" + far.port()};
}

}  // namespace millpond::os
