#include "runtime/os/driver.h"

#include <poll.h>

namespace millpond::os {

// io_uring reports the wake-up and not the state: the bytes may have been read since, and an epoll
// descriptor is woken by events that it does not watch.
Task<int> Driver::wait_ready(int fd, int events) {
  pollfd state{.fd = fd, .events = static_cast<short>(events)};
  do {
    co_await wait_for_hint(fd, events);
  } while (poll(&state, 1, 0) <= 0);
  co_return state.revents;
}

}  // namespace millpond::os
