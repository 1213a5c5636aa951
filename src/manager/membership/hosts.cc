#include "manager/membership/hosts.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <map>
#include <optional>

#include "protocol/cluster/methods.h"
#include "protocol/meta/catalog.h"

namespace millpond::manager {
namespace {

constexpr Duration kLongestOrder = 1h;
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kTakerConnectsWithin = 750ms;
constexpr Duration kNudgeTimeout = 1s;
// By when a disk that was placed shows in its host's heartbeats.
constexpr Duration kLoadLag = 2s;
constexpr Duration kFailureCounts = 1min;
// Hosts that die together do not all count as silent at the same moment.
constexpr Duration kAlmostSilent = kSilence / 2;
// A host reads no further from a connection while 2,048 of its calls are open.
constexpr int kOrdersPerLane = 512;
constexpr size_t kRememberedImages = 64;
// Begins field 370, of 16 bytes.
constexpr std::string_view kSignatureField = "\x92\x17\x10";

// Candidates by their load when last looked at. That may have risen since, but not fallen.
using Ranking = absl::btree_set<std::pair<uint32_t, size_t>>;

// The least loaded of those with the least objection. Those that are no longer `fit` are dropped.
std::optional<size_t> least_loaded(Ranking& ranking, const auto& load, const auto& fit,
                                   const auto& objection) {
  std::optional<size_t> best;
  for (auto at = ranking.begin(); at != ranking.end() && (!best || objection(*best) != 0);) {
    const auto [known, candidate] = *at;
    if (load(candidate) != known || !fit(candidate)) {
      ranking.erase(at);
      if (fit(candidate)) ranking.emplace(load(candidate), candidate);
      at = ranking.upper_bound({known, candidate});
      continue;
    }
    if (!best || objection(candidate) < objection(*best)) best = candidate;
    ++at;
  }
  return best;
}

}  // namespace

pb::AttachOrder takeover_of(const pb::Disk& disk) {
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_take_from(disk.owner_session());
  order.set_term(disk.term());
  return order;
}

std::string signed_entry(const rpc::Handshake& handshake, const std::string& entry) {
  std::string text = entry + std::string(kSignatureField);
  const rpc::Signature signature = handshake.sign("audit" + text, {});
  return text.append(signature.begin(), signature.end());
}

bool is_signed_entry(const rpc::Handshake& handshake, std::string_view entry) {
  if (entry.size() < sizeof(rpc::Signature)) return false;
  const std::string text(entry.substr(0, entry.size() - sizeof(rpc::Signature)));
  return handshake.is_signed("audit" + text,
                             load<rpc::Signature>(bytes_in(entry.substr(text.size()))));
}

Liveness::Voice Hosts::voice_of(SessionId session) const {
  const uint32_t copies = roster_.records().cluster.copies();
  if (liveness_.is_loud(session, copies)) return Liveness::Voice::kHeard;
  return liveness_.voice_of(session, copies, liveness_.reported_for(copies));
}

bool Hosts::is_silent(SessionId session) const {
  const Liveness::Voice voice = voice_of(session);
  if (voice == Liveness::Voice::kUnheard) return liveness_.settled() && !liveness_.host_up(session);
  if (voice == Liveness::Voice::kHeard) return false;
  // If it runs, and the nodes hear no other host either, the fault is not its own.
  const Roster::Records& records = roster_.records();
  return !liveness_.host_up(session) || std::ranges::any_of(records.hosts, [&](const auto& each) {
    return liveness_.is_loud(each.second.session(), records.cluster.copies());
  });
}

// Its clock read at least what its last heartbeat said when that arrived here.
std::optional<int64_t> Hosts::on_clock_of(const std::string& host, Time time) const {
  const pb::Host* record = roster_.host(host);
  const auto* heard = record == nullptr ? nullptr : liveness_.host(record->session());
  if (heard == nullptr) return std::nullopt;
  return heard->report.clock_ns() + (time - heard->last).count();
}

std::optional<std::string> Hosts::failure_of(const pb::Host& host) const {
  const auto found = loads_.find(host.name());
  if (found == loads_.end()) return std::nullopt;
  const Load& load = found->second;
  const bool counts = load.session == host.session() && load.failures != 0 &&
                      network_.env().now() < load.failed + kFailureCounts;
  return counts ? std::optional(load.failure) : std::nullopt;
}

void Hosts::note_outcome(const pb::Host& host, const Result<Bytes>& answer) {
  if (liveness_.host(host.session()) == nullptr) return;
  Load& load = load_of(host);
  if (answer || answer.error().code() != Code::kUnavailable) {
    load.failures = 0;
    return;
  }
  ++load.failures;
  load.failure = answer.error().what();
  load.failed = network_.env().now();
}

std::vector<const pb::Host*> Hosts::serving() const {
  const uint32_t copies = roster_.records().cluster.copies();
  const Duration reported = liveness_.reported_for(copies);
  std::vector<const pb::Host*> hosts;
  for (const auto& [name, host] : roster_.records().hosts) {
    if (!liveness_.host_up(host.session())) continue;
    const Liveness::Voice voice = liveness_.voice_of(host.session(), copies, reported);
    const Heard<pb::HostReport>& heard = *liveness_.host(host.session());
    const bool starting = voice == Liveness::Voice::kUnheard && heard.last - heard.since < kSilence;
    if (voice == Liveness::Voice::kHeard || starting) hosts.push_back(&host);
  }
  return hosts;
}

Hosts::Load& Hosts::load_of(const pb::Host& host) {
  Load& load = loads_[host.name()];
  if (load.session != host.session()) load = {.session = host.session()};
  if (!failure_of(host)) load.failures = 0;
  const uint32_t reported = liveness_.host(host.session())->report.disks();
  const bool lagging = network_.env().now() < load.expected_until;
  load.expected = lagging ? std::max(load.expected, reported) : reported;
  return load;
}

std::vector<std::string> Hosts::place(std::span<const pb::Disk> disks) {
  if (disks.empty()) return {};
  const std::vector<const pb::Host*> hosts = serving();
  if (hosts.empty()) {
    throw Error(Code::kUnavailable, "no host is up; start one with `millpond host`");
  }
  std::vector<Load*> loads;
  uint64_t total = disks.size();
  for (const pb::Host* host : hosts) total += loads.emplace_back(&load_of(*host))->expected;
  std::vector<bool> is_fading;
  is_fading.reserve(hosts.size());
  for (const pb::Host* host : hosts) {
    is_fading.push_back(
        !liveness_.host_seen_since(host->session(), network_.env().now() - kAlmostSilent));
  }
  // Rounded up, it would leave the same host short in the share of every manager.
  const uint64_t level = total / hosts.size();
  const auto load = [&](size_t candidate) { return loads[candidate]->expected; };
  const auto rank = [&](const auto& fit) {
    Ranking ranking;
    for (size_t i = 0; i < hosts.size(); ++i) {
      if (fit(i)) ranking.emplace(load(i), i);
    }
    return ranking;
  };
  const auto any = [](size_t /*candidate*/) { return true; };

  Ranking all = rank(any);
  std::map<LayerId, Ranking> sharers;
  std::vector<std::string> chosen;
  for (const pb::Disk& disk : disks) {
    const LayerId image = disk.origin_layer();
    const auto shares = [&](size_t candidate) {
      return image != 0 && load(candidate) < level && loads[candidate]->images.contains(image);
    };
    const auto objection = [&](size_t candidate) {
      const pb::Host& host = *hosts[candidate];
      return 4 * loads[candidate]->failures + (host.session() == disk.owner_session() ? 2 : 0) +
             (is_fading[candidate] || host.draining() ? 1 : 0);
    };
    if (!sharers.contains(image)) sharers[image] = rank(shares);
    const std::optional<size_t> sharer = least_loaded(sharers[image], load, shares, objection);
    size_t best = *least_loaded(all, load, any, objection);
    if (sharer && objection(*sharer) <= objection(best)) best = *sharer;
    Load& taken = *loads[best];
    ++taken.expected;
    taken.expected_until = network_.env().now() + kLoadLag;
    if (taken.images.size() == kRememberedImages) taken.images.clear();
    taken.images.insert(image);
    sharers[image].emplace(taken.expected, best);
    chosen.push_back(hosts[best]->name());
  }
  return chosen;
}

void Hosts::check_can_serve(const std::string& name) const {
  const pb::Host* host = roster_.host(name);
  if (host == nullptr) throw Error(Code::kUnavailable, "host {} has not registered", name);
  check_can_serve(*host);
}

void Hosts::check_can_serve(const pb::Host& host) const {
  if (!liveness_.settled()) return;
  if (!liveness_.host_up(host.session())) {
    throw Error(Code::kUnavailable, "host {} is down; start it, or wait for its disks to move",
                host.name());
  }
  if (const auto outage = store_.outage()) {
    throw Error(Code::kUnavailable, "the metadata store is unavailable ({})", *outage);
  }
  if (Liveness::cannot_serve(voice_of(host.session()))) {
    throw Error(Code::kUnavailable,
                "host {} cannot serve: too few nodes hear from it; check the network between them",
                host.name());
  }
  const Roster::Records& records = roster_.records();
  uint32_t up = 0;
  for (const pb::Node& node : records.nodes) {
    if (liveness_.node_up(node.boot()) && ++up >= records.cluster.copies()) return;
  }
  throw Error(Code::kUnavailable, "{} nodes are up and {} are needed; see `millpond status`", up,
              records.cluster.copies());
}

rpc::Right Hosts::permit_for(const pb::AttachOrder& order) {
  return {rpc::Right::Kind::kTake, order.term(), order.disk()};
}

rpc::Right Hosts::permit_for(pb::SnapshotOrder& order) const {
  order.set_next_layer(meta::new_id(network_.env()));
  return {rpc::Right::Kind::kNewLayer, static_cast<uint32_t>(order.disk()), order.next_layer()};
}

Task<Bytes> Hosts::send(std::string name, uint16_t method, Rope order,
                        std::vector<rpc::Right> permits) {
  check_can_serve(name);
  const pb::Host host = *roster_.host(name);

  std::optional<Result<Bytes>> answer;
  Condition answered;
  TaskGroup call(network_.env());
  int lane = 0;
  while (open_orders_[{name, lane}] == kOrdersPerLane)
    lane = std::max(lane, cluster::kQuietLane) + 1;
  int& open = ++open_orders_[{name, lane}];
  const absl::Cleanup close = [&open] { --open; };
  rpc::Caller& peer = network_.peer(host.address(), lane);
  for (const rpc::Right permit : permits) peer.vouch(permit);
  call.spawn(deliver(peer.call_bytes({method, rpc::kToHosts}, std::move(order), kLongestOrder),
                     answer, answered));
  for (;;) {
    co_await answered.wait_until(network_.env().now() + kCheckInterval);
    if (answer) break;
    check_can_serve(host);
  }
  if (method == control::kAttach.id) note_outcome(host, *answer);
  co_return unwrap(std::move(*answer));
}

Task<> Hosts::order_takeover(std::string name, pb::AttachOrder order) {
  check_can_serve(name);
  const pb::Host host = *roster_.host(name);
  if (rpc::Caller& peer = network_.peer(host.address()); peer.last_answered() == Time::min()) {
    // Even a refusal shows that its port is open.
    const auto echo = co_await attempt(peer.call(cluster::kEcho, {}, kTakerConnectsWithin));
    if (!echo && echo.error().code() == Code::kUnavailable) {
      note_outcome(host, std::unexpected(echo.error()));
      throw Error(echo.error());
    }
  }
  co_await this->order(std::move(name), control::kAttach, std::move(order));
}

Task<> Hosts::nudge(std::string host, std::span<const DiskId> disks) {
  if (host.empty()) co_return;
  for (const DiskId disk : disks) {
    pb::RefreshOrder refresh;
    refresh.set_disk(disk);
    const Result<> told = co_await attempt(
        with_timeout(network_.env(), kNudgeTimeout, order(host, control::kRefresh, refresh)));
    if (!told && told.error().code() == Code::kUnavailable) break;
  }
}

}  // namespace millpond::manager
