#include "host/role/client.h"

#include <algorithm>
#include <array>

#include "protocol/meta/holds.h"

namespace millpond::host {
namespace {

// These may run once for each connection, so that their exit says nothing about the VM behind them.
// The kernel keeps 15 characters of a program's name.
constexpr std::array<std::string_view, 12> kProxies{
    "socat", "ssh",     "sshd",     "sshd-session", "nc",    "nc.openbsd",
    "ncat",  "stunnel", "stunnel4", "haproxy",      "nginx", "systemd-socket-"};

}  // namespace

pb::Hold identify(const std::string& host, const Peer& peer, uint64_t token) {
  pb::Hold hold;
  // A process chooses its own name, and a record holds only valid text.
  for (const char c : peer.program) hold.mutable_program()->push_back(c < ' ' || c > '~' ? '?' : c);
  pb::Client& client = *hold.mutable_client();
  client.set_host(host);
  if (token != 0) {
    client.set_token(token);
  } else if (peer.process.pid != 0 && std::ranges::count(kProxies, peer.program) == 0) {
    *client.mutable_process() = meta::to_record(peer.process);
  } else {
    client.set_address(peer.address);
  }
  return hold;
}

bool is_gone(const Env& env, const pb::Client& client) {
  return client.has_process() && !env.age_of(meta::from_record(client.process()));
}

Error in_use(const pb::Disk& disk, const std::string& host, const pb::Hold* hold, bool connected,
             bool overtaken) {
  if (overtaken) {
    return {Code::kBusy,
            "disk {} changed hands during the command, and is in use on {}. To cut that client "
            "off, run it again",
            disk.name(), host};
  }
  const std::string by = hold == nullptr ? "" : " by " + meta::client_text(*hold);
  if (connected) {
    return {Code::kBusy, "disk {} is in use on {}{}. Stop its client there first", disk.name(),
            host, by};
  }
  return {Code::kBusy,
          "disk {0} is in use on {1}{2}, which may reconnect at any time. Stop that client first, "
          "or release the disk with `millpond disk detach {0} --force`",
          disk.name(), host, by};
}

}  // namespace millpond::host
