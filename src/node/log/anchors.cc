#include "node/log/anchors.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::logstore {

Task<> outlast_former_anchors(Env& env, NodeId node) {
  constexpr Duration kPause = 100ms;
  for (int tries = 1; co_await TripwireEnv::of(env).has_anchors(node); ++tries) {
    probe("log.former_anchor_holds");
    if (tries == 10)
      spdlog::warn("waiting until the connections of this node's former process have closed");
    co_await env.sleep(kPause);
  }
}

Anchors::Anchors(Env& env, Listener& listener, Fences& fences, NodeId node, BootId boot)
    : env_(env),
      fences_(fences),
      node_(node),
      boot_(std::move(boot)),
      anchorage_(TripwireEnv::of(env).anchorage(listener, node)) {
  fences_.watch(std::bind_front(&Anchors::cut_before, this));
}

Anchors::~Anchors() { fences_.watch(nullptr); }

Task<pb::AnchorReply> Anchors::anchor(pb::AnchorRequest request) {
  if (request.node() != node_)
    throw Error(Code::kUnavailable, "node {:x} is no longer at this address", request.node());
  if (request.key().size() != kTripwireKeyBytes)
    throw Error(Code::kInvalid, "a tripwire's key has {} bytes", kTripwireKeyBytes);
  std::unique_ptr<Anchor> made = co_await anchorage_->anchor(request.name(), request.key());
  const uint64_t id = env_.random();
  CHECK(held_.emplace(id, Held{std::move(made)}).second);
  tasks_.spawn(hold(id));
  pb::AnchorReply reply;
  reply.set_anchor(id);
  reply.set_boot(boot_);
  co_return reply;
}

Task<> Anchors::hold(uint64_t id) {
  co_await attempt(held_.at(id).anchor->hold());
  held_.erase(id);
}

Task<pb::TieReply> Anchors::tie(pb::TieRequest request) {
  const auto found = held_.find(request.anchor());
  if (found == held_.end()) throw Error(Code::kUnavailable, "the tripwire was cut");
  Held& held = found->second;
  pb::TieReply reply;
  reply.set_received(held.anchor->received());
  for (const pb::Ownership& each : request.disks()) {
    if (fences_.is_fenced(each.disk(), each.term())) continue;
    uint32_t& lowest = held.lowest_terms.try_emplace(each.disk(), each.term()).first->second;
    lowest = std::min(lowest, each.term());
    *reply.add_tied() = each;
  }
  co_return reply;
}

void Anchors::cut_before(DiskId disk, uint32_t successor) {
  for (auto& [id, held] : held_) {
    const auto tied = held.lowest_terms.find(disk);
    if (tied == held.lowest_terms.end() || tied->second >= successor) continue;
    probe("log.tripwire_cut");
    held.anchor->cut();
  }
}

}  // namespace millpond::logstore
