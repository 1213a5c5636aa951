#include "host/role/handover.h"

#include "protocol/control/host_methods.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::host {
namespace {

// The owner destages its whole tail before it answers.
constexpr Duration kDetachTimeout = 30s;
// Longer than it takes for a dead host to count as silent: 5 s, if its log nodes died with it.
constexpr Duration kUnreachableFor = 7s;
constexpr Duration kPoll = 100ms;

Task<> order_detach(rpc::Network& network, meta::Client meta, const pb::Disk& disk,
                    const pb::AttachOrder& wanted, Asking& asking) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  const auto owner = co_await reader.get(meta::hosts() / disk.owner());
  if (!owner) throw Error(Code::kUnavailable, "it is not registered");
  pb::DetachOrder order;
  order.set_disk(disk.id());
  order.set_migration(wanted.migration());
  if (wanted.has_era()) order.set_era(wanted.era());
  order.set_overtaken(wanted.forced());
  order.set_term(disk.term());
  order.set_withdrawals(disk.withdrawals());
  ++asking.unanswered;
  const Result<pb::Done> answer = co_await attempt(
      network.peer(owner->record.address()).call(control::kDetach, order, kDetachTimeout));
  if (answer || answer.error().code() != Code::kUnavailable) --asking.unanswered;
  unwrap(answer);
}

Task<> keep_asking(rpc::Network& network, meta::Client meta, const pb::Disk& disk,
                   const pb::AttachOrder& wanted, Asking& asking, Promise<Handover> outcome) {
  const Time deadline = network.env().now() + kUnreachableFor;
  for (;;) {
    const Result<> detached = co_await attempt(order_detach(network, meta, disk, wanted, asking));
    const Code code = detached ? Code::kStale : detached.error().code();
    if (code == Code::kStale || code == Code::kFenced || code == Code::kUndecided) {
      co_return outcome.set(Handover::kReleased);
    }
    if (code != Code::kUnavailable) co_return outcome.fail(detached.error());
    if (network.env().now() > deadline) {
      co_return outcome.fail(
          Error(Code::kBusy,
                "disk {0} is attached to {1}, which does not answer ({2}). To take it "
                "anyway, use `millpond disk attach {0} --force`",
                disk.name(), disk.owner(), detached.error().what()));
    }
    co_await network.env().sleep(kPoll);
  }
}

Task<> watch_for_silence(Env& env, cluster::Uplink& uplink, SessionId owner,
                         Promise<Handover> outcome) {
  do {
    co_await env.sleep(kPoll);
  } while (!(co_await attempt(uplink.is_silent(owner))).value_or(false));
  outcome.set(Handover::kSilent);
}

Task<> give_up_when(Promise<> unwanted, Promise<Handover> outcome) {
  co_await unwanted.get();
  outcome.fail(Error(Code::kUnavailable, "the client left while its disk was on its way"));
}

}  // namespace

Task<Handover> ask_for(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                       pb::AttachOrder wanted, Asking& asking) {
  const Promise<Handover> outcome;
  TaskGroup askers(network.env());
  if (wanted.migration() != 0) askers.spawn(give_up_when(asking.unwanted, outcome));
  askers.spawn(keep_asking(network, uplink.meta(), disk, wanted, asking, outcome));
  askers.spawn(watch_for_silence(network.env(), uplink, disk.owner_session(), outcome));
  co_return co_await outcome.get();
}

}  // namespace millpond::host
