#include "peer_link.h"

#include <poll.h>

#include <system_error>

#include "runtime/os/os.h"

namespace millpond::bench {

void require(int64_t result, std::string_view doing) {
  if (result >= 0) return;
  throw Error(result == -ENOENT ? Code::kNotFound : Code::kIo, "the storage failed at {}: {}",
              doing, std::generic_category().message(static_cast<int>(-result)));
}

void PeerLink::start(int signal) {
  signal_ = signal;
  pump_.spawn(pump());
}

void PeerLink::stop() {
  pump_.cancel();
  for (pollfd wait{.fd = signal_, .events = POLLIN}; in_flight_ > 0; reap()) poll(&wait, 1, -1);
}

void PeerLink::finish(void* tag, int64_t result) {
  const std::unique_ptr<Command> command(static_cast<Command*>(tag));
  command->result.set(result);
  --command->link->in_flight_;
}

Task<> PeerLink::pump() {
  while (true) {
    co_await os::wait_ready(env_, signal_, POLLIN);
    reap();
  }
}

}  // namespace millpond::bench
