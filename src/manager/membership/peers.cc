#include "manager/membership/peers.h"

#include <algorithm>

#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "runtime/base/checksum.h"

namespace millpond::manager {
namespace {

constexpr Duration kTimeout = 500ms;
// Managers do not notice a node's death or return at quite the same moment.
constexpr Duration kOutheardAfter = 1s;
constexpr Duration kIntroducedFor = 5s;

// The same in every process, which absl::Hash is not.
uint64_t weight(uint64_t seed, uint64_t key) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t mixed = (seed ^ key) * kGoldenRatio;
  return (mixed ^ mixed >> 32) * kGoldenRatio;
}

}  // namespace

Peers::Peers(rpc::Network& network, const std::string& self, std::vector<std::string> all,
             std::function<uint32_t()> nodes_heard)
    : network_(network), self_(self), nodes_heard_(std::move(nodes_heard)), tasks_(network.env()) {
  if (std::ranges::count(all, self) == 0) all.push_back(self);
  for (std::string& address : all) {
    const uint64_t seed = checksum(bytes_in(address));
    peers_.push_back({.address = std::move(address), .seed = seed});
  }
  for (Peer& peer : peers_) {
    if (peer.address == self) {
      peer.level = cluster::kOwnLevel;
    } else {
      tasks_.spawn(watch(peer));
    }
  }
}

bool Peers::outheard() const {
  const Time horizon = network_.env().now() - kOutheardAfter;
  return std::ranges::any_of(peers_,
                             [&](const Peer& peer) { return peer.hears_more_since <= horizon; });
}

bool Peers::is_mine(uint64_t key) const {
  if (outheard()) return false;
  const auto claim = [&](const Peer& peer) { return std::pair(peer.fit, weight(peer.seed, key)); };
  return std::ranges::max_element(peers_, {}, claim)->address == self_;
}

bool Peers::hold_back(DiskId disk) const {
  return std::ranges::any_of(peers_,
                             [&](const Peer& peer) { return peer.held_back.contains(disk); });
}

void Peers::announce(Revision revision) {
  if (revision <= announced_) return;
  announced_ = revision;
  news_.notify_all();
}

void Peers::introduce(const pb::Pulse& pulse, pb::PulseReply& reply) {
  const Time now = network_.env().now();
  if (!pulse.manager().empty()) last_calls_[pulse.manager()] = now;
  for (const auto& [address, called] : last_calls_) {
    if (now - called < kIntroducedFor) reply.add_other_managers(address);
  }
}

Task<> Peers::watch(Peer& peer) {
  for (;;) {
    const Time next = network_.env().now() + cluster::kPulseInterval;
    pb::Pulse pulse;
    pulse.set_changed(announced_);
    pulse.set_manager(self_);
    const auto reply =
        co_await attempt(network_.peer(peer.address).call(cluster::kPulse, pulse, kTimeout));
    peer.up = reply.has_value();
    peer.trusts_store = reply && reply->reaches_store();
    peer.fit = peer.trusts_store && reply->informed();
    const bool hears_more = peer.fit && reply->nodes_heard() > nodes_heard_();
    peer.hears_more_since =
        hears_more ? std::min(peer.hears_more_since, network_.env().now()) : kNever;
    peer.repair_trouble = reply ? reply->repair_trouble() : "";
    peer.key_trouble = reply ? reply->key_trouble() : "";
    peer.master = reply ? reply->master() : 0;
    peer.copies = reply ? reply->copies() : 0;
    peer.held_back.clear();
    peer.full_etcd_members.clear();
    if (reply) {
      peer.answered = network_.env().now();
      peer.level = reply->level();
      peer.cleaned_bytes = reply->cleaned_bytes();
      peer.held_back.insert(reply->held_back().begin(), reply->held_back().end());
      peer.full_etcd_members.assign(reply->full_etcd_members().begin(),
                                    reply->full_etcd_members().end());
    }
    if (!reply || pulse.changed() == announced_) co_await news_.wait_until(next);
  }
}

}  // namespace millpond::manager
