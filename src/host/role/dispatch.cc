#include "host/role/dispatch.h"

#include <absl/cleanup/cleanup.h>

#include "host/role/other_hosts.h"
#include "host/role/snapshot_export.h"
#include "protocol/control/host_methods.h"
#include "protocol/keys/methods.h"
#include "protocol/meta/migration.h"
#include "storage/cleaner/rewrite.h"

namespace millpond::host {
namespace {

// Longer than any manager waits.
constexpr Duration kCatchUpPatience = 1min;

Task<Rope> keeping_place(Places::Ref /*place*/, Task<Rope> work) { co_return co_await work; }

Task<> forget_on_loop(Loop& loop, pb::TenantNumbers tenants) {
  for (const uint32_t tenant : tenants.numbers()) loop.context.keys.forget(tenant);
  co_return;
}

Task<pb::TenantNumbers> forget_tenants(Loops& loops, pb::TenantNumbers tenants) {
  const auto forget = [tenants](Loop& loop) { return forget_on_loop(loop, tenants); };
  for (const auto& each : co_await loops.on_each(forget, kCatchUpPatience)) unwrap(each);
  co_return tenants;
}

}  // namespace

Dispatch::Dispatch(rpc::Network& network, Loops& loops, std::shared_ptr<Common> common)
    : network_(network), loops_(loops), first_(loops.first()), common_(std::move(common)) {
  const auto by_disk = [this]<class... Order, class... Reply>(rpc::Method<Order, Reply>... method) {
    ((router_.calls[method.id] =
          [this, id = method.id](const Bytes& order) {
            return pass_on(id, rpc::decode<Order>(order).disk(), order);
          }),
     ...);
  };
  by_disk(control::kRenewAcceptance, control::kDetach, control::kDisconnect, control::kSnapshot,
          control::kMapPointers, control::kForgetName, control::kCut, control::kVisitRead,
          control::kVisitAllocation, cleaner::kClean);
  router_.calls[control::kAttach.id] = [this](const Bytes& bytes) {
    const auto order = rpc::decode<pb::AttachOrder>(bytes);
    const bool takes_over = order.take_from() != 0 || order.verdict().owner_session() != 0;
    return keeping_place(common_->places->ref(order.disk(), takes_over),
                         pass_on(control::kAttach.id, order.disk(), bytes));
  };
  router_.calls[control::kRequireUnused.id] = [this](const Bytes& bytes) {
    const auto order = rpc::decode<pb::UnusedOrder>(bytes);
    return pass_on(control::kRequireUnused.id, order.snapshot().empty() ? order.disk() : 0, bytes);
  };
  router_.calls[control::kRefresh.id] = [this](const Bytes& order) {
    first_.exports.recheck_snapshots();
    return pass_on(control::kRefresh.id, rpc::decode<pb::RefreshOrder>(order).disk(), order);
  };
  router_.calls[control::kConfirmVm.id] = [this](const Bytes& bytes) {
    if (const auto order = rpc::decode<pb::VmOrder>(bytes); order.has_arrived()) {
      for (const Remote<Loop>& loop : common_->loops) {
        loop.tell([vm = order.arrived()](Loop& there) { there.clients.note_arrived(vm); });
      }
    }
    return pass_on(control::kConfirmVm.id, 0, bytes);
  };
  router_.calls[cleaner::kLayersChanged.id] = std::bind_front(&Dispatch::catch_up, this);
  router_.on(control::kFindClients, std::bind_front(&Dispatch::find_clients, this));
  router_.on(control::kHandOverVm, std::bind_front(&VmMoves::hand_over, &vm_moves_));
  router_.open_to_hosts = first_.orders.router().open_to_hosts;
  admit_other_hosts(router_, first_.context.meta);
  router_.on(keys::kForgetTenants, std::bind_front(forget_tenants, std::ref(loops_)));
  // The rest find their disk by its name.
  for (const auto& [method, handler] : first_.orders.router().calls) {
    router_.calls.try_emplace(method, std::bind_front(&Dispatch::pass_on, this, method, 0));
  }
}

Task<Rope> Dispatch::pass_on(uint16_t method, DiskId disk, Bytes order) {
  return loops_.on_loop_of(disk, [method, order = std::move(order)](Loop& loop) {
    return loop.orders.router().calls.at(method)(order);
  });
}

Task<pb::Whereabouts> Dispatch::find_clients(pb::ClientsQuery query) {
  if (!query.host().empty() && query.host() != first_.context.host) {
    const std::string host = std::exchange(*query.mutable_host(), "");
    co_return co_await find_clients_on(network_, first_.context.meta, host, std::move(query));
  }
  Env& env = first_.context.env;
  std::vector<Task<pb::Whereabouts::Answer>> searches;
  for (const pb::ClientsQuery::Entry& entry : query.entries()) {
    searches.push_back(loops_.on_loop_of(entry.disk(), [entry](Loop& loop) {
      if (!entry.pid_file().empty() &&
          loop.context.env.has_other_link(meta::handover_file(entry.pid_file()))) {
        return pb::Whereabouts::HANDED_OVER;
      }
      return loop.clients.whereabouts(entry.disk(), entry.client());
    }));
  }
  pb::Whereabouts found;
  for (const auto answer : co_await gather(env, std::move(searches))) found.add_answers(answer);
  if (query.reader().pid() == 0 || !first_.server) co_return found;
  found.set_drives(meta::shown_media(env, query.pid_file(), query.reader()));
  for (const nbd::Export* each : first_.server->exports_of(meta::from_record(query.reader()))) {
    if (dynamic_cast<const SnapshotExport*>(each) != nullptr) found.add_snapshots(each->info().id);
  }
  co_return found;
}

// A disk that changed loops meanwhile could be missed by both.
Task<Rope> Dispatch::catch_up(Bytes news) {
  const auto changed = rpc::decode<pb::LayersChanged>(news);
  co_await disk::SnapshotReader::catch_up(first_.context,
                                          {changed.revisions().begin(), changed.revisions().end()});
  const Semaphore::Permit still = co_await loops_.stop_moves();
  const auto tell = [news](Loop& loop) {
    return loop.orders.router().calls.at(cleaner::kLayersChanged.id)(news);
  };
  Rope reply;
  for (Result<Rope>& each : co_await loops_.on_each(tell, kCatchUpPatience))
    reply = unwrap(std::move(each));
  co_return reply;
}

// While the metadata is out of reach, only a disk's own loop knows its name.
DiskId Dispatch::guess_disk(const std::string& export_name) const {
  const meta::Path path = meta::parse_export_name(export_name).path;
  return path.snapshot.empty() ? loops_.guess_disk(path.disk) : 0;
}

Task<nbd::ExportInfo> Dispatch::describe(std::string name, Peer peer) {
  const auto describe = [name, peer](Loop& loop) { return loop.exports.describe(name, peer); };
  co_return co_await loops_.on_loop_of(guess_disk(name), describe);
}

Task<std::unique_ptr<nbd::Opened>> Dispatch::open(std::string name, Peer peer) {
  co_await loops_.until_sound();
  const uint64_t ticket = ++tickets_;
  // An opening ends when its client leaves, on any loop.
  absl::Cleanup withdraw = [common = common_, ticket] {
    for (const Remote<Loop>& loop : std::span(common->loops).subspan(1)) {
      loop.tell([ticket](Loop& there) { there.drop_opening(ticket, std::nullopt); });
    }
  };
  const auto open = [ticket, name, peer](Loop& loop) { return loop.open(ticket, name, peer); };
  std::unique_ptr<nbd::Opened> opened = co_await loops_.on_loop_of(guess_disk(name), open);
  std::move(withdraw).Cancel();
  co_return opened;
}

}  // namespace millpond::host
