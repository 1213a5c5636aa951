#include "protocol/cluster/managers.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cluster/methods.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"

namespace millpond::cluster {
namespace {

// A manager whose answer takes longer gets no new calls.
constexpr Duration kPulseTimeout = 500ms;
// It keeps those that it has until it has given no reply at all for this long, which a takeover can
// afford. To send them again elsewhere is to double the work of managers that are already behind.
constexpr Duration kSilenceToAbandon = 1s;
constexpr Duration kCatchUpInterval = 50ms;
constexpr Duration kCallTimeout = 10s;
constexpr Duration kShunTime = 30s;
// All hosts together have at most this many calls under way that are not urgent, so that a
// manager's queue is shorter than their patience. One host has from 8 to 256.
constexpr uint64_t kCallsOfAllHosts = 4096;
constexpr uint32_t kFewestHostsCounted = 16;
constexpr uint32_t kMostHostsCounted = 512;

// Heartbeats and urgent calls never queue behind a long listing.
constexpr int kUrgentLane = 0;
constexpr int kNormalLane = 1;

// Changes with whatever a manager should hear of at once. Zero for a process that may not rest: a
// host that lacks logs has nobody to vouch for it. One that has had no view yet needs nobody.
uint64_t gist_of(const pb::Heartbeat& heartbeat, uint32_t copies) {
  const pb::HostReport& host = heartbeat.host();
  if (copies == 0) return heartbeat.has_host() ? 1 : 0;
  if (host.logs() < copies) return 0;
  uint64_t gist = mix(host.disks(), host.logs());
  for (const pb::ProbeResult& probe_result : host.probe_results()) {
    if (probe_result.impairment() != pb::SOUND)
      gist = mix(gist, probe_result.node() + probe_result.impairment());
  }
  for (const NodeId node : host.own_logs()) gist = mix(gist, node);
  return gist | 1;
}

template <class Reply>
Task<std::optional<Reply>> if_served(Task<Reply> call) {
  Result<Reply> reply = co_await attempt(std::move(call));
  if (!reply && reply.error().reason() == Error::Reason::kNotServed) co_return std::nullopt;
  co_return unwrap(std::move(reply));
}

}  // namespace

Managers::Managers(rpc::Network& network, const std::vector<std::string>& addresses,
                   std::function<Task<pb::Heartbeat>()> report)
    : network_(network),
      report_(std::move(report)),
      turns_(kCallsOfAllHosts),
      tasks_(network.env()) {
  if (addresses.empty()) throw Error(Code::kInvalid, "the configuration names no manager");
  for (const std::string& address : addresses) managers_.push_back({.address = address});
  // Until they answer, all are presumed to reach the store, so the fastest does not win everyone.
  for (Manager& manager : managers_) {
    manager.standing.set_reaches_store(true);
    manager.standing.set_informed(true);
    manager.standing.set_nodes_heard(UINT32_MAX);
  }
  std::swap(managers_.front(), managers_[network.env().random() % managers_.size()]);
  chosen_ = &managers_.front();
  tasks_.spawn(beat());
}

Task<> Managers::catch_up(Revision revision) {
  wanted_revision_ = std::max(wanted_revision_, revision);
  hurry_.notify_all();
  while (directory_.view().revision() < revision) co_await directory_.changed().wait();
}

Task<pb::ReadReply> ManagerCalls::read(pb::ReadRequest request) {
  const bool urgent = request.urgent();
  request.set_cluster(co_await cluster());
  co_return co_await call(kRead, std::move(request), urgent);
}

Task<pb::CommitReply> ManagerCalls::commit(pb::CommitRequest request) {
  const bool urgent = request.urgent();
  request.set_cluster(co_await cluster());
  co_return co_await call(kCommit, std::move(request), urgent);
}

Task<pb::DerivedKeys> ManagerCalls::derive_keys(pb::KeyNames names) {
  return call(kDeriveKeys, std::move(names), true);
}

Task<std::optional<pb::Casualties>> ManagerCalls::find_casualties(pb::CasualtiesQuery query) {
  return if_served(call(kFindCasualties, std::move(query), false));
}

Task<std::optional<pb::NeededCuts>> ManagerCalls::count_needed_cuts(pb::Disk disk) {
  return if_served(call(kCountNeededCuts, std::move(disk), false));
}

Task<> Managers::beat() {
  for (;;) {
    const pb::Heartbeat heartbeat = co_await report_();
    const uint64_t gist = gist_of(heartbeat, directory_.view().copies());
    if (!comparing_) choose();
    for (Manager& manager : managers_) {
      if (manager.pulsing || !is_due(manager, gist)) continue;
      manager.pulsing = true;
      manager.gist = gist;
      tasks_.spawn(pulse(manager, heartbeat));
    }
    comparing_ = false;
    // Where hosts rest they are too many to hurry.
    const bool behind =
        directory_.view().revision() < wanted_revision_ && chosen_->standing.rest_ms() == 0;
    co_await hurry_.wait_until(network_.env().now() + (behind ? kCatchUpInterval : kPulseInterval));
  }
}

bool Managers::is_due(const Manager& manager, uint64_t gist) const {
  if (comparing_ || gist == 0 || gist != manager.gist) return true;
  if (network_.env().now() >= manager.rests_until) return true;
  // A call that waits must soon learn whether its manager has frozen.
  if (&manager != chosen_) return false;
  if (!manager.asked_for_view || !calls_.empty()) return true;
  return directory_.view().revision() < wanted_revision_ && !manager.standing.view_put_off();
}

Task<> Managers::pulse(Manager& manager, pb::Heartbeat heartbeat) {
  pb::Pulse pulse;
  pulse.set_number(++pulses_);
  pulse.set_host(heartbeat.host().name());
  *pulse.mutable_heartbeat() = std::move(heartbeat);
  pulse.set_want_view(&manager == chosen_);
  pulse.set_revision(std::max(directory_.view().revision(), wanted_revision_));
  if (directory_.view().revision() >= wanted_revision_) pulse.set_nodes_tag(nodes_tag_);
  // A cluster that has no node may have been founded by mistake, and a recovery may replace it.
  if (!directory_.view().nodes().empty()) pulse.set_cluster(directory_.view().cluster());
  pulse.set_leap(directory_.view().leap());
  pulse.set_groups_tag(groups_tag_);
  pulse.set_may_rest(manager.gist != 0);
  rpc::Caller& peer = network_.peer(manager.address, kUrgentLane);
  const Time asked = network_.env().now();
  // Thousands of hosts that leave a manager for being late would make the next one later.
  const Duration patience = kPulseTimeout + manager.standing.rest_ms() * 500us;
  Result<pb::PulseReply> reply = co_await attempt(peer.call(kPulse, pulse, patience));

  const auto was = manager.usefulness();
  manager.pulsing = false;
  manager.failed = !reply;
  note_refusal(manager, reply);
  manager.asked_for_view = pulse.want_view();
  manager.rests_until = asked + (reply ? reply->rest_ms() : 0) * 1ms;
  if (reply) {
    manager.silence_counts_from = manager.rests_until;
    // When a node dies, a manager that was asked earlier would seem to hear more.
    comparing_ |= &manager == chosen_ && reply->rest_ms() != 0 &&
                  reply->nodes_heard() < manager.standing.nodes_heard();
    if (reply->has_view()) take_view(pulse, *reply);
    if (pulse.want_view() && reply->nodes_heard() > 0 && !reply->view_put_off()) {
      directory_.confirm(asked);
    }
    if (reply->unlisted() && pulse.revision() >= wanted_revision_) unlisted_.notify_all();
    if (reply->highest_number() > pulses_) rewound_.notify_all();
    learn_of_managers(*reply);
    manager.standing = std::move(*reply);
  }
  if (manager.usefulness() != was) {
    choose();
    for (Condition& call : calls_) call.notify_all();
  }
  if (cut_off_ == std::ranges::all_of(managers_, &Manager::failed)) co_return;
  cut_off_ = !cut_off_;
  if (cut_off_) {
    spdlog::warn("no manager answers ({}: {})", manager.address, reply.error().what());
  } else {
    spdlog::info("the manager at {} answers", manager.address);
  }
}

// If as many answer as there are, an unknown address is only another name for one of them.
void Managers::learn_of_managers(const pb::PulseReply& reply) {
  if (std::ranges::count(managers_, false, &Manager::failed) > reply.other_managers_size()) return;
  for (const std::string& address : reply.other_managers()) learn_of(address);
}

void Managers::learn_of(const std::string& address) {
  if (std::ranges::count(managers_, address, &Manager::address) != 0) return;
  probe("cluster.manager_learnt");
  spdlog::warn("there is also a manager at {}: see that the configuration lists it", address);
  managers_.push_back({.address = address, .failed = true});
}

void Managers::meet(const std::string& address) {
  if (chosen_->failed || !chosen_->standing.reaches_store()) learn_of(address);
}

std::vector<std::string> Managers::addresses() const {
  std::vector<std::string> all;
  std::ranges::transform(managers_, std::back_inserter(all), &Manager::address);
  return all;
}

void Managers::note_refusal(Manager& manager, const Result<pb::PulseReply>& reply) {
  accepted_ |= reply.has_value();
  const bool refuses = !reply && reply.error().code() == Code::kDenied;
  if (refuses && !manager.refuses()) spdlog::warn("{}", reply.error().what());
  manager.refusal = refuses ? reply.error().what() : "";
}

// Otherwise it is the manager that is an orphan, and it counts as one that is down.
bool Managers::has_wrong_key() const {
  return !accepted_ && cut_off_ &&
         2 * std::ranges::count_if(managers_, &Manager::refuses) > std::ssize(managers_);
}

void Managers::take_view(const pb::Pulse& sent, pb::PulseReply& reply) {
  for (const pb::Revocation& revocation : reply.view().revocations()) {
    network_.handshake().trust().revoke(revocation.host(), revocation.through());
  }
  if (directory_.is_ahead_of(reply.view())) return;
  // Revisions from before a leap mean something else.
  if (reply.view().leap() != directory_.view().leap() &&
      wanted_revision_ <= directory_.view().revision()) {
    wanted_revision_ = 0;
  }
  const bool partial = reply.changed_groups_only() || reply.groups_tag() == sent.groups_tag();
  if (partial && groups_tag_ != sent.groups_tag()) return;
  if (reply.changed_nodes_only() &&
      (nodes_tag_ != sent.nodes_tag() || !apply_changes(reply, nodes_))) {
    nodes_tag_ = 0;
    return;
  }
  const std::unique_ptr<pb::ClusterView> view(reply.release_view());
  if (reply.changed_nodes_only()) {
    *view->mutable_nodes() = nodes_;
  } else {
    nodes_ = view->nodes();
  }
  reply.clear_usage();
  nodes_tag_ = reply.nodes_tag();
  groups_tag_ = reply.groups_tag();
  directory_.update(std::move(*view), reply.informed(),
                    partial ? Directory::Groups::kChanged : Directory::Groups::kAll);
}

// Ties go to the first in our own order, so load spreads again when a manager comes back.
void Managers::choose() { chosen_ = &*std::ranges::max_element(managers_, {}, &Manager::rank); }

// These calls have a connection of their own, which can fail while heartbeats get through.
Managers::Manager& Managers::choose_for_normal_call() {
  const Time now = network_.env().now();
  return *std::ranges::max_element(managers_, {}, [now](const Manager& each) {
    return std::tuple(each.usefulness(), now - std::max(now, each.shunned_until), each.rank());
  });
}

void Managers::shun(Manager& manager, const Error& error) {
  const Time now = network_.env().now();
  if (std::exchange(manager.shunned_until, now + kShunTime) > now) return;
  probe("cluster.manager_shunned");
  spdlog::warn("a call to the manager at {} failed: {}", manager.address, error.what());
}

// A manager may have died or started since the last heartbeat. Until the next shows that, every
// call would fail as this one has.
void Managers::beat_early() {
  const Time now = network_.env().now();
  if (now < next_early_beat_) return;
  next_early_beat_ = now + kPulseInterval / 2;
  hurry_.notify_all();
}

Time Managers::time_to_abandon(const Manager& manager, Time waiting_since) const {
  if (chosen_->usefulness() <= manager.usefulness()) return kNever;
  // By its own word it can do nothing.
  if (!manager.standing.reaches_store() && chosen_->standing.reaches_store()) return Time::min();
  const Time heard = network_.peer(manager.address, kUrgentLane).last_answered();
  return std::max(waiting_since, heard) + kSilenceToAbandon;
}

Task<Semaphore::Permit> Managers::take_turn() {
  const uint32_t share =
      std::clamp(directory_.view().hosts(), kFewestHostsCounted, kMostHostsCounted);
  if (turns_.held() + share <= kCallsOfAllHosts) return turns_.acquire(share);
  probe("cluster.call_waited_for_turn");
  return with_timeout(network_.env(), kCallTimeout, turns_.acquire(share));
}

Task<Bytes> Managers::call_bytes(uint16_t method, Rope request, bool urgent) {
  Semaphore::Permit turn;
  if (!urgent) turn = co_await take_turn();
  Manager& manager = urgent ? *chosen_ : choose_for_normal_call();
  rpc::Caller& peer = network_.peer(manager.address, urgent ? kUrgentLane : kNormalLane);
  std::optional<Result<Bytes>> answer;
  const auto changed = calls_.emplace(calls_.end());
  const absl::Cleanup leave = [&] { calls_.erase(changed); };
  TaskGroup call(network_.env());
  const Time asked = network_.env().now();
  call.spawn(deliver(peer.call_bytes({method, rpc::kWithPermits}, std::move(request), kCallTimeout),
                     answer, *changed));
  while (!answer) {
    // Its silence may have begun before this call did.
    const Time since = std::min(asked, manager.silence_counts_from);
    const Time limit = time_to_abandon(manager, std::max(since, peer.last_answered()));
    if (network_.env().now() >= limit) break;
    co_await changed->wait_until(limit);
  }
  if (has_wrong_key()) {
    const Manager& refuser = *std::ranges::find(managers_, true, &Manager::refuses);
    const char* remedy =
        network_.handshake().self().is_host()
            ? "; `millpond invite --host-only` issues another credential, for `join --keys`"
            : "; copy the cluster's key to this machine";
    throw Error(Code::kDenied, "{}{}", refuser.refusal, remedy);
  }
  if (answer && !*answer && answer->error().code() == Code::kDenied) {
    answer = std::unexpected(Error(Code::kUnavailable, "{}", answer->error().what()));
  }
  if (answer && !*answer && answer->error().code() == Code::kUnavailable) {
    if (!urgent) shun(manager, answer->error());
    beat_early();
  }
  if (answer) co_return unwrap(std::move(*answer));
  probe("cluster.manager_abandoned");
  throw Error(Code::kUnavailable, "the manager at {} stopped serving", manager.address);
}

}  // namespace millpond::cluster
