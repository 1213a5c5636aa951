#include "runtime/os/silence.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "runtime/os/descriptor.h"

namespace millpond::os {
namespace {

constexpr std::chrono::seconds kQuickestReboot{2};

struct Silence {
  Duration length;
  int probes;
  int resendings;

  int tries() const { return probes + resendings; }
};

Silence silence_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const Duration length = std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) * 1ms;
  // The probes are those of keep-alive or of a full window, and any answer clears their count.
  // That of resendings is cleared only once the peer takes the data, which a stopped one may not.
  const bool resent_in_vain = info.tcpi_last_data_sent * 1ms < length;
  return {length, info.tcpi_probes, resent_in_vain ? info.tcpi_retransmits : 0};
}

void ask(int socket, std::chrono::seconds after, std::chrono::seconds every) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(after.count()));
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(every.count()));
  // Enough to outlast kLongestSilence. The default is the machine's tcp_keepalive_probes.
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT,
             static_cast<int>((kLongestSilence + 15s - after) / every));
}

}  // namespace

void keep_asking(int socket) { ask(socket, 30s, 5s); }

void keep_asking_often(int socket) { ask(socket, kQuickestReboot, kQuickestReboot); }

Task<> until_silent(Scheduler& scheduler, int socket, Duration limit) {
  constexpr int kTries = 3;
  for (;;) {
    const Silence silence = silence_of(socket);
    if (silence.length >= limit && silence.tries() >= kTries) co_return;
    co_await scheduler.sleep(std::max(limit - silence.length, limit / 50));
  }
}

bool was_silent_until_reset(int socket) {
  const Silence silence = silence_of(socket);
  // The reset has answered the last probe. A resending follows a sending that was not answered.
  return silence.length >= kQuickestReboot && (silence.probes > 1 || silence.resendings > 0);
}

}  // namespace millpond::os
