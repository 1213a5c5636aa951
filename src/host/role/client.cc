#include "host/role/client.h"

#include <algorithm>
#include <array>

#include "protocol/meta/holds.h"

namespace millpond::host {
namespace {

// These may run once for each connection, so that their exit says nothing about the VM behind them.
// The kernel keeps 15 characters of a program's name.
constexpr auto kProxies = std::to_array<std::string_view>(
    {"socat",      "socat1",     "ssh",    "sshd",  "sshd-session", "dropbear",       "dbclient",
     "nc",         "nc.openbsd", "netcat", "ncat",  "stunnel",      "stunnel4",       "spiped",
     "ghostunnel", "haproxy",    "nginx",  "envoy", "websocat",     "systemd-socket-"});
constexpr auto kDirectTools = std::to_array<std::string_view>(
    {"nbdcopy", "nbdinfo", "nbddump", "nbdfuse", "nbdublk", "fio", "millpond"});
constexpr auto kQemuTools = std::to_array<std::string_view>({"qemu-img", "qemu-io", "qemu-nbd"});

}  // namespace

pb::Hold identify(const std::string& host, const Peer& peer, uint64_t token) {
  pb::Hold hold;
  // A process chooses its own name, and a record holds only valid text.
  for (const char c : peer.program) hold.mutable_program()->push_back(c < ' ' || c > '~' ? '?' : c);
  if (is_qemu(hold) && peer.socket != 0) hold.add_sockets(peer.socket);
  pb::Client& client = *hold.mutable_client();
  client.set_host(host);
  if (token != 0) {
    client.set_token(token);
    if (is_qemu(hold)) *hold.mutable_witness() = meta::to_record(peer.process);
  } else if (peer.process.pid != 0 && !is_known_proxy(hold)) {
    *client.mutable_process() = meta::to_record(peer.process);
  } else {
    client.set_address(peer.address);
  }
  return hold;
}

bool is_known_proxy(const pb::Hold& who) {
  return std::ranges::count(kProxies, who.program()) != 0;
}

bool is_direct(const pb::Hold& who) { return is_qemu(who) || is_direct_tool(who); }

bool is_direct_tool(const pb::Hold& who) {
  return std::ranges::count(kDirectTools, who.program()) != 0;
}

bool is_tool(const pb::Hold& who) {
  return is_direct_tool(who) || std::ranges::count(kQemuTools, who.program()) != 0;
}

// An empty witness is that of a QEMU which has exited.
bool may_be_a_vms(const pb::Hold& hold) {
  return !is_tool(hold) && (!hold.has_witness() || hold.witness().pid() != 0);
}

bool may_be_one_run(const pb::Hold& one, const pb::Hold& other) {
  return meta::is_same(one.client(), other.client()) ||
         (one.program() == "fio" && other.program() == "fio");
}

// A process with no name is hidden from this one, and may be a proxy.
bool needs_token(const pb::Hold& who) {
  return !who.client().has_process() || who.program().empty() || who.program() == "qemu-storage-da";
}

bool is_qemu(const pb::Hold& who) {
  return who.program().starts_with("qemu-") || who.program() == "kvm";
}

bool is_gone(const Env& env, const pb::Client& client) {
  return client.has_process() && !env.age_of(meta::from_record(client.process()));
}

void check_meant(const pb::Disk& disk, const pb::MeantClients& meant) {
  for (const pb::Hold& hold : disk.holds()) {
    const auto is_holder = std::bind_front(meta::is_same, std::cref(hold.client()));
    if (meta::is_live(disk, hold) && std::ranges::none_of(meant.clients(), is_holder)) {
      throw Error(Code::kStale, "disk {} has a new client", disk.name());
    }
  }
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
