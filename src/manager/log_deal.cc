#include "manager/log_deal.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/mix.h"

namespace millpond::manager {
namespace {

struct Log {
  NodeId node;
  uint64_t domain;
  uint64_t hosts = 0;
};

uint64_t hash_of(const std::string& name) { return checksum(Bytes::copy(name)); }

// Rendezvous hashing with bounded loads: a host gets the logs that it ranks highest among those
// below `bound`. So when a host or a node comes or goes, most hosts keep their logs.
std::vector<NodeId> deal_hand(std::vector<Log>& logs, uint64_t host, size_t copies,
                              uint64_t bound) {
  const auto rank = [&](const Log& log) {
    return std::pair(log.hosts < bound ? 0 : log.hosts, mix(host, log.node));
  };
  std::vector<NodeId> hand;
  std::vector<uint64_t> domains;
  while (hand.size() < copies) {
    Log* best = nullptr;
    for (Log& log : logs) {
      if (std::ranges::count(domains, log.domain) != 0) continue;
      if (best == nullptr || rank(log) < rank(*best)) best = &log;
    }
    if (best == nullptr) break;
    ++best->hosts;
    hand.push_back(best->node);
    domains.push_back(best->domain);
  }
  return hand;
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
  for (const auto& [name, host] : records.hosts) tag = mix(tag, hash_of(name));
  if (std::exchange(tag_, tag) == tag) return false;

  hands_.clear();
  if (logs.empty()) return true;
  const uint64_t bound = ceil_div(records.hosts.size() * copies, logs.size());
  for (const auto& [name, host] : records.hosts) {
    hands_[name] = deal_hand(logs, hash_of(name), copies, bound);
  }
  return true;
}

std::vector<NodeId> LogDeal::of(const std::string& host) const {
  const auto found = hands_.find(host);
  return found == hands_.end() ? std::vector<NodeId>() : found->second;
}

}  // namespace millpond::manager
