#include "runtime/os/silence.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "runtime/os/descriptor.h"

namespace millpond::os {
namespace {

struct Silence {
  Duration length;
  int tries;  // unanswered
};

Silence silence_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const Duration length = std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) * 1ms;
  // The probes are those of keep-alive or of a full window, and any answer clears their count.
  // That of resendings is cleared only once the peer takes the data, which a stopped one may not.
  const bool resent_in_vain = info.tcpi_last_data_sent * 1ms < length;
  return {length, info.tcpi_probes + (resent_in_vain ? info.tcpi_retransmits : 0)};
}

}  // namespace

void keep_asking(int socket) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 5);
  // Enough to outlast kLongestSilence. The default is the machine's tcp_keepalive_probes.
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 12);
}

Task<> until_silent(Scheduler& scheduler, int socket, Duration limit) {
  constexpr int kTries = 3;
  for (;;) {
    const auto [silence, tries] = silence_of(socket);
    if (silence >= limit && tries >= kTries) co_return;
    co_await scheduler.sleep(std::max(limit - silence, limit / 50));
  }
}

bool was_silent_until_reset(int socket) {
  constexpr Duration kQuickestReboot = 2s;
  const auto [silence, tries] = silence_of(socket);
  return silence >= kQuickestReboot && tries > 0;
}

}  // namespace millpond::os
