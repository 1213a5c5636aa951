#include "manager/placement/reopening.h"

#include "protocol/control/host_methods.h"

namespace millpond::manager {
namespace {

constexpr size_t kReopenedAtOnce = 256;
constexpr Duration kReopeningInterval = 2s;

Task<> reopen(Hosts& hosts, pb::Disk disk) {
  co_await attempt(hosts.order(disk.owner(), control::kAttach, takeover_of(disk)));
}

// Returns whether none was left. The disks of a host that is down fail over as usual.
Task<bool> reopen_all(meta::Client meta, Hosts& hosts) {
  meta::Reader reader(meta);
  std::vector<Task<>> orders;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (meta::has_lost_owner_to_leap(disk)) orders.push_back(reopen(hosts, disk));
  });
  if (orders.empty()) co_return true;
  co_await run_all(meta.env, std::move(orders), kReopenedAtOnce);
  co_return false;
}

}  // namespace

Task<> reopen_after_leaps(meta::Client meta, const Roster& roster, Hosts& hosts,
                          const Peers& peers) {
  for (uint32_t done = 0;; co_await meta.env.sleep(kReopeningInterval)) {
    const uint32_t leap = roster.records().leap;
    if (leap == done || !peers.is_mine(leap)) continue;
    if ((co_await attempt(reopen_all(meta, hosts))).value_or(false)) done = leap;
  }
}

}  // namespace millpond::manager
