#include "host/role/other_hosts.h"

#include <memory>
#include <set>
#include <tuple>

#include "protocol/control/host_methods.h"
#include "protocol/meta/migration.h"

namespace millpond::host {
namespace {

// A migration never changes its destination, so each is looked up once.
class Destinations {
 public:
  Destinations(const rpc::Router& router, meta::Client meta) : router_(router), meta_(meta) {}

  template <class Order, class Reply>
  Task<Rope> pass(rpc::Method<Order, Reply> method, const rpc::Connection& from, Order order) {
    if (std::same_as<Order, pb::VisitOrder> || order.migration() != 0)
      co_await check(from.peer(), order.disk(), order.migration());
    co_return co_await router_.calls.at(method.id)(flatten(rpc::encode(order)));
  }

 private:
  static constexpr size_t kMostRemembered = 4096;

  Task<> check(rpc::Identity host, DiskId id, uint64_t migration) {
    if (known_.contains({id, migration, host.host})) co_return;
    meta::Reader reader(meta_, meta::Urgency::kUrgent);
    const auto found = co_await reader.get(meta::disks() / id);
    if (!found || found->record.withheld())
      throw Error(Code::kStale, "the disk is not attached here");
    const pb::Disk& disk = found->record;
    if (!meta::admits(disk, migration)) throw meta::migration_over(disk);
    if (meta::host_of_destination(disk, migration) != host.host) {
      throw rpc::forbid(host, "use a migration to another host");
    }
    if (known_.size() == kMostRemembered) known_.clear();
    known_.emplace(id, migration, host.host);
  }

  const rpc::Router& router_;
  const meta::Client meta_;
  std::set<std::tuple<DiskId, uint64_t, std::string>> known_;
};

// A snapshot's id opens it, so the requester learns none that it did not know.
Task<pb::Whereabouts> find_clients_for_host(const rpc::Router& router, pb::ClientsQuery query) {
  query.clear_host();
  auto found = rpc::decode<pb::Whereabouts>(
      flatten(co_await router.calls.at(control::kFindClients.id)(flatten(rpc::encode(query)))));
  for (uint64_t& id : *found.mutable_snapshots()) {
    if (std::ranges::count(query.snapshots(), id) == 0) id = 0;
  }
  co_return found;
}

}  // namespace

void admit_other_hosts(rpc::Router& router, meta::Client meta) {
  const auto destinations = std::make_shared<Destinations>(router, meta);
  const auto visit = [&](auto method) {
    router.for_hosts(method, [=](const rpc::Connection& from, pb::VisitOrder order) {
      return destinations->pass(method, from, std::move(order));
    });
  };
  visit(control::kVisitRead);
  visit(control::kVisitAllocation);
  router.for_hosts(control::kFindClients, [&router](const rpc::Connection&, auto query) {
    return find_clients_for_host(router, std::move(query));
  });
  router.for_hosts(control::kHandOverVm, [=](const rpc::Connection& from, pb::DetachOrder order) {
    return destinations->pass(control::kHandOverVm, from, std::move(order));
  });
  router.for_hosts(control::kDetach, [=](const rpc::Connection& from, pb::DetachOrder order) {
    if (order.force() || order.discard()) throw rpc::forbid(from.peer(), "take a disk by force");
    return destinations->pass(control::kDetach, from, std::move(order));
  });
}

}  // namespace millpond::host
