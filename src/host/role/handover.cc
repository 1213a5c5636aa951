#include "host/role/handover.h"

#include "host/role/errands.h"
#include "protocol/cluster/level.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/vms.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::host {
namespace {

// The owner may destage its whole tail before it answers.
constexpr Duration kDetachTimeout = 30s;
// Longer than it takes for a dead host to count as silent: 5 s, if its log nodes died with it.
constexpr Duration kUnreachableFor = 7s;
constexpr Duration kPoll = 100ms;
constexpr Duration kQuestionTimeout = 2s;
constexpr Duration kNudgeTimeout = 500ms;

Task<std::string> address_of(meta::Client meta, std::string host) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  const auto found = co_await reader.get(meta::hosts() / host);
  if (!found) throw Error(Code::kUnavailable, "it is not registered");
  co_return found->record.address();
}

Task<> require_unused(rpc::Network& network, cluster::Uplink& uplink, std::string host,
                      pb::UnusedOrder order) {
  const std::string address = co_await address_of(uplink.meta(), std::move(host));
  Messenger messenger(network, uplink);
  co_await messenger.call(address, control::kRequireUnused, std::move(order), kDetachTimeout);
}

Task<> order_detach(rpc::Network& network, cluster::Uplink& uplink, const pb::Disk& disk,
                    const pb::AttachOrder& wanted, Asking& asking) {
  const std::string address = co_await address_of(uplink.meta(), disk.owner());
  pb::DetachOrder order;
  order.set_disk(disk.id());
  order.set_migration(wanted.migration());
  if (wanted.has_era()) order.set_era(wanted.era());
  order.set_audit(wanted.audit());
  order.set_overtaken(wanted.forced());
  order.set_term(disk.term());
  order.set_withdrawals(disk.withdrawals());
  ++asking.unanswered;
  Messenger messenger(network, uplink);
  const Result<pb::Done> answer =
      co_await attempt(messenger.call(address, control::kDetach, order, kDetachTimeout));
  if ((answer || answer.error().code() != Code::kUnavailable) && !messenger.has_tried_errand())
    --asking.unanswered;
  // Giving way has changed the record, so a claim by the one that was read before would lose.
  if (!answer && answer.error().code() == Code::kNoSpace && wanted.migration() != 0) {
    asking.gave_way = disk.owner_session();
    co_return;
  }
  // An owner without the key cannot destage, and this host may still have it.
  if (!answer && answer.error().code() == Code::kNoKey) {
    throw Error(Code::kNoSpace, "{}", answer.error().what());
  }
  unwrap(answer);
}

Task<> order_handover(rpc::Network& network, cluster::Uplink& uplink, std::string host,
                      pb::DetachOrder order, bool& has_answered) {
  const std::string address = co_await address_of(uplink.meta(), std::move(host));
  Messenger messenger(network, uplink);
  co_await messenger.call(address, control::kHandOverVm, order, kDetachTimeout);
  has_answered = true;
}

// In place of a source's host that is silent, or of 0.9.0. Its writes end as each disk is taken.
Task<> move_unaided(cluster::Uplink& uplink, std::vector<meta::Versioned<pb::Disk>> disks) {
  for (auto& [disk, revision] : disks)
    meta::finish_migration(disk, disk.migration().id(), {},
                           uplink.directory().view().level() >= cluster::kRecordedFactsLevel);
  const Result<bool> done =
      co_await attempt(meta::commit_together(uplink.meta(), std::move(disks)));
  if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  if (done && *done) probe("host.took_vm_unaided");
}

Task<> keep_asking(Env& env, std::string disk, std::string host, std::function<Task<>()> ask,
                   Promise<Handover> outcome) {
  const Time deadline = env.now() + kUnreachableFor;
  for (;;) {
    const Result<> detached = co_await attempt(ask());
    const Code code = detached ? Code::kStale : detached.error().code();
    if (code == Code::kStale || code == Code::kFenced || code == Code::kUndecided) {
      co_return outcome.set(Handover::kReleased);
    }
    // It has no client, and a takeover needs no destage.
    if (code == Code::kNoSpace) co_return outcome.set(Handover::kSilent);
    if (code != Code::kUnavailable) co_return outcome.fail(detached.error());
    if (env.now() > deadline) {
      co_return outcome.fail(
          Error(Code::kBusy,
                "disk {0} is attached to {1}, which does not answer ({2}). To take it "
                "anyway, use `millpond disk attach {0} --force`",
                disk, host, detached.error().what()));
    }
    co_await env.sleep(kPoll);
  }
}

Task<> watch_for_silence(Env& env, cluster::Uplink& uplink, SessionId owner,
                         Promise<Handover> outcome) {
  do {
    co_await env.sleep(kPoll);
  } while (!(co_await attempt(uplink.is_silent(owner))).value_or(false));
  outcome.set(Handover::kSilent);
}

Error client_has_left() {
  return {Code::kUnavailable, "the client left while its disk was on its way"};
}

Task<> give_up_when(Promise<> unwanted, Promise<Handover> outcome) {
  co_await unwanted.get();
  outcome.fail(client_has_left());
}

Task<Handover> ask_host(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                        std::string host, std::function<Task<>()> ask) {
  meta::Reader reader(uplink.meta(), meta::Urgency::kUrgent);
  const auto registered = co_await reader.get(meta::hosts() / host);
  if (!registered) co_return Handover::kSilent;
  const SessionId session = registered->record.session();
  // After a failover it has been silent for a while, and a VM is waiting.
  if (host != disk.owner() && (co_await attempt(uplink.is_silent(session))).value_or(false)) {
    co_return Handover::kSilent;
  }
  const Promise<Handover> outcome;
  TaskGroup requesters(network.env());
  requesters.spawn(keep_asking(network.env(), disk.name(), host, ask, outcome));
  requesters.spawn(watch_for_silence(network.env(), uplink, session, outcome));
  co_return co_await outcome.get();
}

}  // namespace

bool is_fresh(const pb::Verdict& verdict, const Env& env, SessionId session) {
  return verdict.session() == session && env.now() <= Time(Duration(verdict.until_ns()));
}

Task<Handover> ask_for(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                       pb::AttachOrder wanted, Asking& asking) {
  if (asking.gave_way == disk.owner_session() && meta::admits(disk, wanted.migration())) {
    co_return Handover::kSilent;
  }
  const Promise<Handover> outcome;
  TaskGroup requesters(network.env());
  if (wanted.migration() != 0) requesters.spawn(give_up_when(asking.unwanted, outcome));
  const auto ask = [&] { return order_detach(network, uplink, disk, wanted, asking); };
  requesters.spawn(keep_asking(network.env(), disk.name(), disk.owner(), ask, outcome));
  requesters.spawn(watch_for_silence(network.env(), uplink, disk.owner_session(), outcome));
  co_return co_await outcome.get();
}

Task<std::set<std::string>> ask_about_clients(rpc::Network& network, cluster::Uplink& uplink,
                                              pb::Disk disk, std::set<std::string> hosts,
                                              pb::UnusedOrder order) {
  order.set_disk(disk.id());
  for (const std::string& host : hosts) {
    const auto ask = [&] { return require_unused(network, uplink, host, order); };
    if (co_await ask_host(network, uplink, disk, host, ask) == Handover::kReleased) {
      throw Error(Code::kStale, "the attachments on {} have changed", host);
    }
  }
  co_return hosts;
}

Task<> ask_for_vm(rpc::Network& network, cluster::Uplink& uplink, DiskId disk, uint64_t migration,
                  Promise<> unwanted) {
  pb::DetachOrder order;
  order.set_disk(disk);
  order.set_migration(migration);
  for (bool has_answered = false, is_silent = false;;) {
    meta::Reader reader(uplink.meta(), meta::Urgency::kUrgent);
    const auto seen = co_await reader.get(meta::disks() / disk);
    if (!seen || seen->record.migration().with().empty()) co_return;
    const pb::Attachment* source = meta::find_resumable_source(seen->record, migration);
    if (source != nullptr && is_silent) throw source_is_silent(source->client().host());
    if (source == nullptr) {
      std::vector movers = co_await meta::read_movers(reader, *seen, migration);
      if (movers.size() < 2) co_return;
      if (unwanted.is_ready()) throw client_has_left();
      if (has_answered || is_silent) {
        co_await move_unaided(uplink, std::move(movers));
        continue;
      }
      source = meta::find_writer(seen->record);
    }
    const std::string& host = source->client().host();
    const auto ask = [&] { return order_handover(network, uplink, host, order, has_answered); };
    is_silent = co_await ask_host(network, uplink, seen->record, host, ask) == Handover::kSilent;
  }
}

Error source_may_run(const std::string& host) {
  return {Code::kBusy,
          "the VM may still run on {}: either its migration has failed, or millpond-libvirt does "
          "not run there",
          host};
}

Error source_is_silent(const std::string& host) {
  return {Code::kBusy, "the VM may still run on {}, which does not answer: start that host", host};
}

Task<pb::Whereabouts> find_clients_on(rpc::Network& network, meta::Client meta, std::string host,
                                      pb::ClientsQuery query) {
  const std::string address = co_await address_of(meta, std::move(host));
  co_return co_await network.peer(address).call(control::kFindClients, query, kQuestionTimeout);
}

Task<bool> is_said_to_run(rpc::Network& network, meta::Client meta, DiskId disk,
                          pb::Attachment source) {
  pb::ClientsQuery query;
  pb::ClientsQuery::Entry& entry = *query.add_entries();
  entry.set_disk(disk);
  *entry.mutable_client() = source.client();
  entry.set_pid_file(source.pid_file());
  const Result<pb::Whereabouts> found =
      co_await attempt(find_clients_on(network, meta, source.client().host(), query));
  co_return found && found->answers_size() == 1 && found->answers(0) <= pb::Whereabouts::CONNECTED;
}

Task<> nudge_owner(rpc::Network& network, meta::Client meta, pb::Disk disk) {
  const Result<std::string> address = co_await attempt(address_of(meta, disk.owner()));
  if (!address) co_return;
  pb::RefreshOrder order;
  order.set_disk(disk.id());
  co_await attempt(network.peer(*address).call(control::kRefresh, order, kNudgeTimeout));
}

}  // namespace millpond::host
