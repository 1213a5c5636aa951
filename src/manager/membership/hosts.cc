#include "manager/membership/hosts.h"

#include <algorithm>
#include <tuple>

#include "protocol/meta/barring.h"

namespace millpond::manager {
namespace {

constexpr Duration kLongestOrder = 1h;
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kNudgeTimeout = 1s;
// By when a disk that was placed shows in its host's heartbeats.
constexpr Duration kLoadLag = 2s;
constexpr size_t kRememberedImages = 64;

}  // namespace

pb::AttachOrder takeover_of(const pb::Disk& disk) {
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_take_from(disk.owner_session());
  order.set_term(disk.term());
  return order;
}

Liveness::Voice Hosts::voice_of(SessionId session) const {
  const uint32_t copies = roster_.records().cluster.copies();
  if (liveness_.is_loud(session, copies)) return Liveness::Voice::kHeard;
  return liveness_.voice_of(session, copies, liveness_.witnessed_for(copies));
}

bool Hosts::is_silent(SessionId session) const {
  const Liveness::Voice voice = voice_of(session);
  if (voice == Liveness::Voice::kUnheard) return liveness_.settled() && !liveness_.host_up(session);
  return voice != Liveness::Voice::kHeard;
}

std::vector<pb::Host> Hosts::serving() const {
  const uint32_t copies = roster_.records().cluster.copies();
  const Duration witnessed = liveness_.witnessed_for(copies);
  std::vector<pb::Host> hosts;
  for (const auto& [name, host] : roster_.records().hosts) {
    if (!liveness_.host_up(host.session())) continue;
    const Liveness::Voice voice = liveness_.voice_of(host.session(), copies, witnessed);
    const Heard<pb::HostReport>& heard = *liveness_.host(host.session());
    const bool starting = voice == Liveness::Voice::kUnheard && heard.last - heard.since < kSilence;
    if (voice == Liveness::Voice::kHeard || starting) hosts.push_back(host);
  }
  return hosts;
}

Hosts::Load& Hosts::load_of(const pb::Host& host) {
  Load& load = loads_[host.name()];
  if (load.session != host.session()) load = {.session = host.session()};
  const uint32_t reported = liveness_.host(host.session())->report.disks();
  const bool lagging = network_.env().now() < load.expected_until;
  load.expected = lagging ? std::max(load.expected, reported) : reported;
  return load;
}

std::vector<std::string> Hosts::place(std::span<const pb::Disk> disks) {
  if (disks.empty()) return {};
  const std::vector<pb::Host> hosts = serving();
  if (hosts.empty()) {
    throw Error(Code::kUnavailable, "no host is up; start one with `millpond host`");
  }
  std::vector<std::pair<const pb::Host*, Load*>> candidates;
  uint64_t total = disks.size();
  for (const pb::Host& host : hosts) {
    total += candidates.emplace_back(&host, &load_of(host)).second->expected;
  }
  // Rounded up, it would leave the same host short in the share of every manager.
  const uint64_t level = total / hosts.size();

  std::vector<std::string> chosen;
  for (const pb::Disk& disk : disks) {
    const LayerId image = disk.origin_layer();
    const auto cost = [&](const auto& candidate) {
      const auto& [host, load] = candidate;
      const bool shares = image != 0 && load->expected < level && load->images.contains(image);
      return std::tuple(host->session() == disk.owner_session(),
                        meta::is_barred(disk, host->name()), !shares, load->expected);
    };
    const auto [host, load] = std::ranges::min(candidates, {}, cost);
    ++load->expected;
    load->expected_until = network_.env().now() + kLoadLag;
    if (load->images.size() == kRememberedImages) load->images.clear();
    load->images.insert(image);
    chosen.push_back(host->name());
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
  const Roster::Records& records = roster_.records();
  const auto up = std::ranges::count_if(
      records.nodes, [&](const pb::Node& node) { return liveness_.node_up(node.boot()); });
  if (std::cmp_less(up, records.cluster.copies())) {
    throw Error(Code::kUnavailable, "{} nodes are up and {} are needed; see `millpond status`", up,
                records.cluster.copies());
  }
}

Task<Bytes> Hosts::send(std::string name, uint16_t method, Rope order) {
  check_can_serve(name);
  const pb::Host host = *roster_.host(name);

  std::optional<Result<Bytes>> answer;
  Condition answered;
  TaskGroup call(network_.env());
  rpc::Caller& peer = network_.peer(host.address());
  call.spawn(deliver(peer.call_bytes(method, std::move(order), kLongestOrder), answer, answered));
  for (;;) {
    co_await answered.wait_until(network_.env().now() + kCheckInterval);
    if (answer) break;
    check_can_serve(host);
  }
  co_return unwrap(std::move(*answer));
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
