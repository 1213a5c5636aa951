#include "manager/membership/log_deal.h"

#include <absl/container/flat_hash_map.h>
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
  absl::flat_hash_map<NodeId, size_t> stands_in_for{};  // at so many hosts
};

using Nodes = absl::flat_hash_set<NodeId>;
// For each node, the members of its groups.
using Memberships = std::map<NodeId, std::set<std::set<NodeId>>>;

struct Hand {
  std::vector<const Log*> firsts;
  std::vector<Nodes> fits;  // for each of those, the nodes that make a group with the rest
  Log* spare = nullptr;

  ptrdiff_t misfits(const Log& log) const {
    return std::ranges::count_if(fits, [&](const Nodes& fit) { return !fit.contains(log.node); });
  }
  // The most hosts that `log` would inherit from one of these first choices.
  size_t inherited(const Log& log) const {
    size_t most = 0;
    for (const Log* first : firsts) {
      const auto found = log.stands_in_for.find(first->node);
      if (found != log.stands_in_for.end()) most = std::max(most, found->second);
    }
    return most;
  }
  void take(Log* log) {
    spare = log;
    if (spare == nullptr) return;
    ++spare->spare_of;
    for (const Log* first : firsts) ++spare->stands_in_for[first->node];
  }
  Log* give_up() {
    --spare->spare_of;
    for (const Log* first : firsts) --spare->stands_in_for[first->node];
    return std::exchange(spare, nullptr);
  }
};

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

bool admits(const std::vector<const Log*>& hand, const Log& log) {
  return std::ranges::count(hand, log.domain, &Log::domain) == 0;
}

// The log of the least rank, among those in other domains.
Log* best_for(std::vector<Log>& logs, const std::vector<const Log*>& hand, const auto& rank) {
  Log* best = nullptr;
  for (Log& log : logs) {
    if (admits(hand, log) && (best == nullptr || rank(log) < rank(*best))) best = &log;
  }
  return best;
}

// Rendezvous hashing with bounded loads: the host gets the log that it ranks highest among those
// below `bound`. So when a host or a node comes or goes, most hosts keep their logs. A log reaches
// its bound only if it is in each of the `hands_left`, this one included, once it lacks as many.
void deal_first_choice(std::vector<Log>& logs, const Memberships& memberships, uint64_t host,
                       uint64_t bound, uint64_t hands_left, std::vector<const Log*>& hand) {
  const Nodes partners = partners_of(memberships, hand);
  Log* const best = best_for(logs, hand, [&](const Log& log) {
    const uint64_t load = log.first_choice_of;
    return std::tuple(!partners.contains(log.node), load < bound ? 0 : load,
                      load + hands_left > bound, mix(host, log.node));
  });
  if (best == nullptr) return;
  ++best->first_choice_of;
  hand.push_back(best);
}

// Likewise. Whichever first choice it stands in for, it should make a group with the rest. A
// log that fails should hand its hosts to as many others as it can.
void deal_spare(std::vector<Log>& logs, const Memberships& memberships, uint64_t host,
                uint64_t bound, Hand& hand) {
  for (const Log* absent : hand.firsts) {
    std::vector<const Log*> rest = hand.firsts;
    std::erase(rest, absent);
    hand.fits.push_back(partners_of(memberships, rest));
  }
  hand.take(best_for(logs, hand.firsts, [&](const Log& log) {
    return std::tuple(log.spare_of < bound ? 0 : log.spare_of, hand.misfits(log),
                      hand.inherited(log), mix(host, log.node));
  }));
}

// Only if that leaves the two fewer logs to inherit twice, and no more groups missing.
bool swap_spares(Hand& a, Hand& b) {
  if (b.spare == nullptr || !admits(a.firsts, *b.spare) || !admits(b.firsts, *a.spare) ||
      a.misfits(*b.spare) + b.misfits(*a.spare) > a.misfits(*a.spare) + b.misfits(*b.spare)) {
    return false;
  }
  Log* const of_a = a.give_up();
  Log* const of_b = b.give_up();
  const bool gains = std::max(a.inherited(*of_b), b.inherited(*of_a)) <
                     std::max(a.inherited(*of_a), b.inherited(*of_b));
  a.take(gains ? of_b : of_a);
  b.take(gains ? of_a : of_b);
  return gains;
}

// The last hosts had little choice, so a spare may inherit two hosts of one log while others
// inherit none. The tries are bounded, since with many hosts to a node that cannot be helped.
void spread_heirs(std::vector<Hand>& hands) {
  constexpr size_t kMostTries = 64;
  for (size_t i = hands.size(); i-- > 0;) {
    Hand& hand = hands[i];
    if (hand.spare == nullptr || hand.inherited(*hand.spare) < 2) continue;
    for (size_t back = 1; back < std::min(hands.size(), kMostTries); ++back) {
      if (swap_spares(hand, hands[(i + hands.size() - back) % hands.size()])) break;
    }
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
  std::vector<Hand> hands;
  for (const auto& [name, host] : records.hosts) {
    const uint64_t left = records.hosts.size() - hands.size();
    Hand& hand = hands.emplace_back();
    for (size_t i = 0; i < copies; ++i) {
      deal_first_choice(logs, memberships, hash_of(name), first_bound, left, hand.firsts);
    }
    deal_spare(logs, memberships, hash_of(name), spare_bound, hand);
  }
  spread_heirs(hands);
  for (const auto& [name, host] : records.hosts) {
    const Hand& hand = hands[hands_.size()];
    std::vector<NodeId>& nodes = hands_[name];
    for (const Log* log : hand.firsts) nodes.push_back(log->node);
    if (hand.spare != nullptr) nodes.push_back(hand.spare->node);
  }
  return true;
}

std::vector<NodeId> LogDeal::of(const std::string& host) const {
  const auto found = hands_.find(host);
  return found == hands_.end() ? std::vector<NodeId>() : found->second;
}

}  // namespace millpond::manager
