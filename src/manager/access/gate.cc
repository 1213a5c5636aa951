#include "manager/access/gate.h"

#include "manager/access/errands.h"
#include "manager/access/reads.h"
#include "protocol/admin/methods.h"
#include "protocol/cluster/methods.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/casualties.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/cuts.h"
#include "protocol/meta/given.h"
#include "runtime/base/probe.h"

namespace millpond::access {
namespace {

// Of the disks and snapshots that had these names at `revision`. Returns that, or the present one
// for zero.
Task<Revision> require_given(HostCaller& host, Revision revision,
                             const google::protobuf::RepeatedPtrField<std::string>& names) {
  meta::Reader then = host.reader(revision);
  meta::Reader now = host.reader();
  for (const std::string& name : names) {
    const meta::Path path = meta::parse_path(name);
    const DiskId id = (co_await meta::find_disk(then, path.disk)).record.id();
    const auto disk = co_await now.get(meta::disks() / id);
    if (disk && co_await host.is_given(disk->record)) continue;
    if (!path.snapshot.empty()) {
      const auto snapshot = co_await then.get(meta::snapshots(id) / path.snapshot);
      if (snapshot && meta::is_given(snapshot->record, host.name())) continue;
    }
    throw meta::not_given(name, host.name());
  }
  co_return then.revision();
}

}  // namespace

Gate::Gate(rpc::Network& network, manager::WatchedStore& store, manager::Roster& roster,
           rpc::Router& router, Handlers handlers)
    : trust_(network.handshake().trust()),
      store_(store),
      meta_{network.env(), store, 0s},
      roster_(roster),
      handlers_(std::move(handlers)),
      keys_(store.follower()),
      commits_{network.handshake(), roster, store.follower(), keys_, handlers_.commit},
      tasks_(network.env()) {
  router.for_hosts(cluster::kRead, std::bind_front(&Gate::read, this));
  router.for_hosts(cluster::kCommit, std::bind_front(&Gate::commit, this));
  router.for_hosts(cluster::kDeriveKeys, std::bind_front(&Gate::derive_keys, this));
  router.for_hosts(cluster::kPulse, std::bind_front(&Gate::pulse, this));
  router.on(cluster::kFindCasualties, std::bind_front(&Gate::find_casualties, this));
  router.check_hosts(cluster::kFindCasualties,
                     [](const rpc::Connection& from, const pb::CasualtiesQuery& query) {
                       for (const pb::Cut& cut : query.disk().cuts()) {
                         if (!from.granted({Kind::kChain, cut.layer()}))
                           throw rpc::forbid(from.peer(), "ask about another's layers");
                       }
                     });
  router.on(cluster::kCountNeededCuts, std::bind_front(&Gate::count_needed_cuts, this));
  // It may look for a manager, and may keep no command alive and hold up no failover.
  router.for_hosts(admin::kHello,
                   [&router](const rpc::Connection& /*from*/, pb::HelloRequest hello) {
                     hello.clear_requester();
                     hello.clear_attaching();
                     return router.calls.at(admin::kHello.id)(flatten(rpc::encode(hello)));
                   });
  router.for_hosts(admin::kVmStopped,
                   std::bind_front(&Gate::report_stops, this, std::cref(router)));
  router.for_hosts(admin::kAttach, std::bind_front(&Gate::attach, this, std::cref(router)));
  router.on(control::kRunErrand, std::bind_front(run_errand, std::ref(network), std::cref(roster)));
  router.for_hosts(control::kRunErrand, std::bind_front(&Gate::pass_on, this, std::ref(network)));
  tasks_.spawn(follow_revocations());
}

Task<> Gate::follow_revocations() {
  for (;; co_await roster_.changed().wait()) {
    for (const pb::Revocation& revocation : roster_.records().cluster.revocations()) {
      trust_.revoke(revocation.host(), revocation.through());
    }
  }
}

HostCaller Gate::admit(rpc::Connection& from, bool is_urgent) const {
  if (roster_.records().revision == 0)
    throw Error(Code::kUnavailable, "this manager has yet to read which credentials are revoked");
  return {from, meta_, is_urgent};
}

// Another cluster's records would have a sound commit refused, and not sent to another manager.
void Gate::check_is_ours(uint64_t cluster) const {
  if (store_.is_foreign(cluster))
    throw Error(Code::kUnavailable, "its etcd holds another cluster's metadata");
}

Task<pb::ReadReply> Gate::read(rpc::Connection& from, pb::ReadRequest request) {
  HostCaller host = admit(from, request.urgent());
  co_return co_await read_for(host, std::move(request), handlers_.read);
}

Task<pb::CommitReply> Gate::commit(rpc::Connection& from, pb::CommitRequest request) {
  HostCaller host = admit(from, request.urgent());
  check_is_ours(request.cluster());
  co_return co_await commit_for(host, std::move(request), commits_);
}

Task<pb::DerivedKeys> Gate::derive_keys(rpc::Connection& from, pb::KeyNames names) {
  HostCaller host = admit(from);
  const Result<std::vector<bool>> allowed = co_await attempt(keys_.may_have(host, names));
  if (!allowed) throw Error(Code::kUnavailable, "{}", allowed.error().what());
  // The key service would look for a tenant that it does not know.
  pb::KeyNames passed;
  for (int i = 0; i < names.names_size(); ++i) {
    if ((*allowed)[i]) *passed.add_names() = names.names(i);
  }
  const pb::DerivedKeys derived = co_await meta_.store.derive_keys(std::move(passed));
  pb::DerivedKeys reply;
  for (int i = 0, next = 0; i < names.names_size(); ++i) {
    pb::DerivedKey& key = *reply.add_keys();
    if ((*allowed)[i]) {
      key = derived.keys(next++);
      continue;
    }
    probe("access.key_refused");
    *key.mutable_name() = names.names(i);
    key.set_refusal(fmt::format(
        "it belongs to nothing that the host {0} has been given. Run `millpond disk attach "
        "--host {0}` for the disk or snapshot",
        host.name()));
  }
  co_return reply;
}

Task<pb::Casualties> Gate::find_casualties(pb::CasualtiesQuery query) {
  pb::Casualties found;
  found.set_advice(co_await meta::casualties_to_remove(meta_, query.disk(), query.mark()));
  co_return found;
}

Task<pb::NeededCuts> Gate::count_needed_cuts(pb::Disk disk) {
  meta::Reader reader = meta::Reader::certain(meta_);
  pb::NeededCuts needed;
  needed.set_count(co_await meta::count_needed_cuts(reader, std::move(disk)));
  co_return needed;
}

// It does only what an operator has set on the disk.
Task<Rope> Gate::report_stops(const rpc::Router& router, rpc::Connection& from,
                              pb::VmStoppedRequest request) {
  HostCaller host = admit(from);
  for (const std::string& name : request.names())
    host.require(!name.contains('@'), "report the stop of a snapshot");
  pb::Intent intent;
  intent.set_id(meta::new_id(meta_.env));
  intent.set_revision(co_await require_given(host, request.intent().revision(), request.names()));
  intent.set_actor("host " + host.name());
  *request.mutable_intent() = intent;
  co_return co_await router.calls.at(admin::kVmStopped.id)(flatten(rpc::encode(request)));
}

// For `disk map` on the host's machine. The host could make such an attachment by itself.
Task<Rope> Gate::attach(const rpc::Router& router, rpc::Connection& from,
                        pb::AttachRequest request) {
  HostCaller host = admit(from);
  host.require(request.host() == host.name() && request.hosts().empty() && request.needs_id() &&
                   !request.force() && !request.for_libvirt(),
               "attach a disk: give commands on a machine that has the cluster's key");
  request.clear_requesters();
  pb::Intent& intent = *request.mutable_intent();
  intent.set_revision(co_await require_given(host, intent.revision(), request.names()));
  intent.set_actor("host " + host.name());
  intent.clear_source();
  intent.clear_requester();
  co_return co_await router.calls.at(admin::kAttach.id)(flatten(rpc::encode(request)));
}

Task<pb::ErrandAnswer> Gate::pass_on(rpc::Network& network, rpc::Connection& from,
                                     pb::Errand errand) {
  HostCaller host = admit(from);
  co_await check_errand(host, errand);
  co_return co_await run_errand(network, roster_, std::move(errand));
}

Task<pb::PulseReply> Gate::pulse(rpc::Connection& from, pb::Pulse pulse) {
  check_is_ours(pulse.cluster());
  const HostCaller host(from, meta_, true);
  pb::Heartbeat own;
  own.mutable_host()->Swap(pulse.mutable_heartbeat()->mutable_host());
  host.require(pulse.host() == host.name() && own.host().name() == host.name(),
               "report for another");
  require_own_session(host, roster_, own.host().session());
  pulse.mutable_heartbeat()->Swap(&own);
  pulse.clear_changed();
  pulse.clear_manager();
  pulse.clear_full_etcd_member();
  return handlers_.pulse(std::move(pulse));
}

}  // namespace millpond::access
