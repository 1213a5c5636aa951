#include "manager/membership/log_deal.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"

namespace millpond::manager {
namespace {

struct Log {
  NodeId node;
  uint64_t domain;
  // A spare's load is anything from none to a first choice's, so each is evened out by itself.
  uint64_t first_choice_of = 0;
  uint64_t spare_of = 0;
  std::multiset<NodeId> stands_in_for{};
};

using Nodes = absl::flat_hash_set<NodeId>;
// For each node, the members of its groups.
using Memberships = std::map<NodeId, std::set<std::set<NodeId>>>;

// The nodes that are in a group with all of `hand`.
Nodes partners_of(const Memberships& memberships, const std::vector<const Log*>& hand) {
  Nodes partners;
  if (hand.empty()) return partners;
  for (const std::set<NodeId>& members : memberships.at(hand.front()->node)) {
    if (std::ranges::all_of(hand, [&](const Log* log) { return members.contains(log->node); })) {
      partners.insert(members.begin(), members.end());
    }
  }
  return partners;
}

uint64_t hash_of(const std::string& name) { return checksum(bytes_in(name)); }

// Gives the hand the log of the least rank, among those in other domains.
Log* deal_one(std::vector<Log>& logs, uint64_t Log::* load, std::vector<const Log*>& hand,
              const auto& rank) {
  Log* best = nullptr;
  for (Log& log : logs) {
    if (std::ranges::count(hand, log.domain, &Log::domain) != 0) continue;
    if (best == nullptr || rank(log) < rank(*best)) best = &log;
  }
  if (best == nullptr) return nullptr;
  ++(best->*load);
  hand.push_back(best);
  return best;
}

// Rendezvous hashing with bounded loads: the host gets the log that it ranks highest among those
// below `bound`. So when a host or a node comes or goes, most hosts keep their logs. A log reaches
// its bound only if it is in each of the `hands_left`, this one included, once it lacks as many.
void deal_first_choice(std::vector<Log>& logs, const Memberships& memberships, uint64_t host,
                       uint64_t bound, uint64_t hands_left, std::vector<const Log*>& hand) {
  const Nodes partners = partners_of(memberships, hand);
  deal_one(logs, &Log::first_choice_of, hand, [&](const Log& log) {
    const uint64_t load = log.first_choice_of;
    return std::tuple(!partners.contains(log.node), load < bound ? 0 : load,
                      load + hands_left > bound, mix(host, log.node));
  });
}

// Likewise. Whichever first choice it stands in for, it should make a group with the rest. A
// log that fails should hand its hosts to as many others as it can.
void deal_spare(std::vector<Log>& logs, const Memberships& memberships, uint64_t host,
                uint64_t bound, std::vector<const Log*>& hand) {
  std::vector<Nodes> fits;
  for (const Log* absent : hand) {
    std::vector<const Log*> rest = hand;
    std::erase(rest, absent);
    fits.push_back(partners_of(memberships, rest));
  }
  Log* const spare = deal_one(logs, &Log::spare_of, hand, [&](const Log& log) {
    const auto misfits =
        std::ranges::count_if(fits, [&](const Nodes& nodes) { return !nodes.contains(log.node); });
    size_t inherited = 0;
    for (const Log* first : hand)
      inherited = std::max(inherited, log.stands_in_for.count(first->node));
    return std::tuple(log.spare_of < bound ? 0 : log.spare_of, misfits, inherited,
                      mix(host, log.node));
  });
  for (const Log* first : hand) {
    if (spare != nullptr && first != spare) spare->stands_in_for.insert(first->node);
  }
}

}  // namespace

bool LogDeal::update(const Roster::Records& records) {
  const size_t copies = records.cluster.copies();
  uint64_t tag = copies;
  std::vector<Log> logs;
  for (const pb::Node& node : records.nodes) {
    if (node.draining()) continue;
    logs.push_back({.node = node.id(), .domain = hash_of(node.domain())});
    tag = mix(tag, mix(node.id(), logs.back().domain));
  }
  Memberships memberships;
  for (const Log& log : logs) memberships[log.node];
  for (const auto& [group, revision] : records.groups) {
    const std::set<NodeId> members(group.nodes().begin(), group.nodes().end());
    for (const NodeId node : members) {
      if (memberships[node].insert(members).second) tag = mix(tag, node);
    }
  }
  for (const auto& [name, host] : records.hosts) tag = mix(tag, hash_of(name));
  if (std::exchange(tag_, tag) == tag) return false;

  hands_.clear();
  if (logs.empty()) return true;
  const uint64_t first_bound = ceil_div(records.hosts.size() * copies, logs.size());
  const uint64_t spare_bound = ceil_div(records.hosts.size(), logs.size());
  for (const auto& [name, host] : records.hosts) {
    std::vector<const Log*> hand;
    for (size_t i = 0; i < copies; ++i) {
      deal_first_choice(logs, memberships, hash_of(name), first_bound,
                        records.hosts.size() - hands_.size(), hand);
    }
    deal_spare(logs, memberships, hash_of(name), spare_bound, hand);
    for (const Log* log : hand) hands_[name].push_back(log->node);
  }
  return true;
}

std::vector<NodeId> LogDeal::of(const std::string& host) const {
  const auto found = hands_.find(host);
  return found == hands_.end() ? std::vector<NodeId>() : found->second;
}

}  // namespace millpond::manager
