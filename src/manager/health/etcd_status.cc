#include "manager/health/etcd_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "runtime/base/address.h"

namespace millpond::manager {

using pb::Problem;

// Machines are restarted one after another on the word "ok", each with its member.
void judge_etcd_room(pb::ClusterStatus& status, const Peers& peers) {
  std::set<std::string> full;
  for (const Peers::Peer& peer : peers.all()) {
    full.insert(peer.full_etcd_members.begin(), peer.full_etcd_members.end());
  }
  for (const std::string& address : full) {
    add(status, "file-system-full", Problem::DEGRADED,
        fmt::format("the member of etcd at {} has no room", address),
        "its file system is full, or nearly, and it exits when it cannot grow", "make room there");
  }
}

void judge_etcd(pb::ClusterStatus& status, const std::vector<meta::Store::Member>& members,
                std::span<const pb::Node> nodes) {
  const size_t up = std::ranges::count(members, true, &meta::Store::Member::up);
  const bool one_to_spare = up > members.size() / 2 + 1;
  for (const auto& [address, is_up, unreached] : members) {
    pb::EtcdMemberStatus& member = *status.add_etcd_members();
    member.set_address(address);
    member.set_up(is_up);
    member.set_away(is_machine_away(nodes, address));
    for (const std::string& other : unreached) {
      add(status, "link-cut", Problem::DEGRADED,
          fmt::format("the member of etcd at {} has no link to the one at {}", address, other),
          "etcd may stop if any other member does", "mend the network between them");
    }
    if (is_up) continue;
    const Problem::Severity severity = one_to_spare ? Problem::WARNING : Problem::DEGRADED;
    const std::string what = fmt::format("the member of etcd at {} is down{}", address,
                                         one_to_spare ? "" : ", so no further one may stop");
    if (member.away()) {
      add_away(status, severity, what);
      continue;
    }
    add(status, "etcd-member-down", severity, what, "it does not answer, or has not caught up yet",
        "start it with `millpond etcd` or, if it has been replaced, run `etcdctl member remove`");
  }
  if (members.empty() || members.size() > 2 || up < members.size()) return;
  // Where `dev up` puts it, and no other machine could join it.
  const std::string host(host_of(members.front().address));
  const bool is_trial = members.size() == 1 && (host == "127.0.0.1" || host == "localhost");
  add(status, "etcd-too-small", is_trial ? Problem::WARNING : Problem::DEGRADED,
      "no member of etcd may stop",
      members.size() == 1 ? "it has only one, so no disk can be opened while that is down or lost"
                          : "it has two, and needs both",
      "add members on other machines until there are three: `millpond invite NAME=ADDRESS` here, "
      "and `millpond join` there");
}

}  // namespace millpond::manager
