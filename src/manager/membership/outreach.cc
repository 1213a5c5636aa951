#include "manager/membership/outreach.h"

#include "protocol/cluster/methods.h"

namespace millpond::manager {
namespace {

constexpr Duration kSearchInterval = 2s;
constexpr Duration kSearchTimeout = 2s;
constexpr size_t kIntroductionsAtOnce = 8;
// Some of the hosts that are asked may be cut from the node too.
constexpr Duration kSoundFor = 5 * kSearchInterval;
constexpr Duration kLongestSparing = 1h;

}  // namespace

Outreach::Outreach(rpc::Network& network, std::string address, const Roster& roster,
                   const Liveness& liveness, const Hosts& hosts)
    : network_(network),
      address_(std::move(address)),
      roster_(roster),
      liveness_(liveness),
      hosts_(hosts),
      tasks_(network.env()) {
  tasks_.spawn(keep_introducing());
  tasks_.spawn(keep_asking());
}

bool Outreach::spares(NodeId node) const {
  const Time now = network_.env().now();
  const auto is_sound = [&](const auto& each) { return each.second.found_sound > now - kSoundFor; };
  const auto found = absences_.find(node);
  return found != absences_.end() && now - found->second.since < kLongestSparing &&
         std::ranges::all_of(absences_, is_sound);
}

Task<> Outreach::introduce_to(std::string address) {
  pb::Introduction introduction;
  introduction.set_manager(address_);
  co_await attempt(network_.peer(address, cluster::kQuietLane)
                       .call(cluster::kIntroduce, introduction, kSearchTimeout));
}

Task<> Outreach::keep_introducing() {
  for (;; co_await network_.env().sleep(kSearchInterval)) {
    if (!liveness_.settled()) continue;
    std::set<std::string> addresses;
    const bool has_roster = roster_.records().revision != 0;
    for (const pb::Node& node : has_roster ? roster_.records().nodes : expected_) {
      // Only its shards listen before it has found a manager.
      if (!liveness_.node_up(node.boot()) && !node.shard_addresses().empty()) {
        addresses.insert(node.shard_addresses(0));
      }
    }
    for (const auto& [name, host] : roster_.records().hosts) {
      if (!liveness_.host_up(host.session())) addresses.insert(host.address());
    }
    std::vector<Task<>> calls;
    calls.reserve(addresses.size());
    for (const std::string& address : addresses) calls.push_back(introduce_to(address));
    co_await run_all(network_.env(), std::move(calls), kIntroductionsAtOnce);
  }
}

Task<> Outreach::keep_asking() {
  Env& env = network_.env();
  for (size_t turn = 0;; ++turn, co_await env.sleep(kSearchInterval)) {
    std::map<NodeId, Absence> absences;
    pb::NodeIds unheard;
    for (const pb::Node& node : roster_.records().nodes) {
      if (liveness_.node_up(node.boot())) continue;
      absences[node.id()] = absences_.try_emplace(node.id(), env.now()).first->second;
      if (!node.draining()) unheard.add_nodes(node.id());
    }
    absences_ = std::move(absences);
    if (unheard.nodes().empty() || !liveness_.settled()) continue;
    const std::vector<const pb::Host*> hosts = hosts_.serving();
    if (hosts.empty()) continue;
    rpc::Caller& host = network_.peer(hosts[turn % hosts.size()]->address(), cluster::kQuietLane);
    const auto sound = co_await attempt(host.call(cluster::kFindSound, unheard, kSearchTimeout));
    if (!sound) continue;
    for (auto& [node, absence] : absences_) {
      if (std::ranges::count(sound->nodes(), node) != 0) absence.found_sound = env.now();
    }
  }
}

}  // namespace millpond::manager
