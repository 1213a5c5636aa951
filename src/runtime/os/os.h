// The production Env, and what real programs need from it beyond the seam.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "runtime/io/env.h"
#include "runtime/os/descriptor.h"

namespace millpond::os {

enum class Backend : uint8_t {
  kAuto,  // what $MILLPOND_IO names ("io_uring" or "epoll"); else io_uring, unless it is blocked
  kIoUring,
  kEpoll,
};

// Runs an event loop on this thread until `main` ends, and rethrows what it throws. Raises the
// process's limit on open files, tunes its allocator, and makes it ignore SIGPIPE.
void run(const std::function<Task<>(Env&)>& main, Backend backend = Backend::kAuto);

// The rest takes an Env that came from run(), or from run_on_new_thread() under it.

Backend backend_of(Env& env);

// Waits for SIGTERM or SIGINT and returns its number. They are caught only while this waits, so a
// second one ends the process. One waiter in a process.
Task<int> stop_signal(Env& env);
// Waits for SIGHUP, which from the first call on ends the process no more, and is never missed.
Task<> reload_signal(Env& env);

// Waits until a descriptor that a library owns has one of `events` (POLLIN, POLLOUT), and returns
// those that it has at that moment, with POLLERR and POLLHUP. One waiter for a descriptor; cancel
// it before the descriptor is closed.
Task<int> wait_ready(Env& env, int fd, int events);

// The numeric hosts that an address stands for, as connect() finds them. Throws as that does.
Task<std::vector<std::string>> hosts_of(Env& env, std::string address);

// Takes over a connected, non-blocking unix socket that a library has opened.
std::unique_ptr<Stream> adopt(Env& env, Descriptor socket);

// The addresses of a TCP connection.
struct Ends {
  std::string near;
  std::string far;
};

// Nothing if `stream` is not a TCP connection of such an Env.
std::optional<Ends> ends_of(const Stream& stream);

}  // namespace millpond::os
