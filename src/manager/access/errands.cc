#include "manager/access/errands.h"

#include <algorithm>

#include "protocol/control/host_methods.h"
#include "protocol/meta/migration.h"

namespace millpond::access {
namespace {

// Less than a host waits for a manager, so that it does not blame this one.
constexpr Duration kLongestErrand = 5s;

Task<> require_destination(HostCaller& host, DiskId id, uint64_t migration) {
  meta::Reader reader = host.reader();
  const auto disk = co_await reader.get(meta::disks() / id);
  if (!disk || !meta::admits(disk->record, migration))
    throw Error(Code::kStale, "the migration is over");
  host.require(meta::host_of_destination(disk->record, migration) == host.name(),
               "use a migration to another host");
}

}  // namespace

Task<> check_errand(HostCaller& host, const pb::Errand& errand) {
  const uint32_t method = errand.method();
  if (method == control::kVisitRead.id || method == control::kVisitAllocation.id) {
    const auto order = rpc::decode<pb::VisitOrder>(Bytes::copy(errand.order()));
    co_await require_destination(host, order.disk(), order.migration());
  } else if (method == control::kDetach.id || method == control::kHandOverVm.id) {
    const auto order = rpc::decode<pb::DetachOrder>(Bytes::copy(errand.order()));
    host.require(!order.force() && !order.discard(), "take a disk by force");
    if (order.migration() != 0) co_await require_destination(host, order.disk(), order.migration());
  } else {
    host.require(method == control::kRequireUnused.id, "have that order passed on");
  }
}

Task<pb::ErrandAnswer> run_errand(rpc::Network& network, const manager::Roster& roster,
                                  pb::Errand errand) {
  const auto is_it = [&](const auto& each) { return each.second.address() == errand.address(); };
  if (std::ranges::none_of(roster.records().hosts, is_it))
    throw Error(Code::kNotFound, "no host has the address {}", errand.address());
  const Result<Bytes> reply =
      co_await attempt(network.peer(errand.address())
                           .call_bytes({static_cast<uint16_t>(errand.method()), rpc::kToHosts},
                                       Rope{Bytes::copy(errand.order())}, kLongestErrand));
  pb::ErrandAnswer answer;
  if (reply) {
    answer.set_reply(std::string(reply->text()));
  } else {
    // No host denies a manager anything: that is a failed handshake.
    const Code code = reply.error().code();
    answer.set_code(static_cast<uint32_t>(code == Code::kDenied ? Code::kUnavailable : code));
    answer.set_error(reply.error().what());
  }
  co_return answer;
}

}  // namespace millpond::access
