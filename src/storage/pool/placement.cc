#include "storage/pool/placement.h"

#include <cmath>

#include "protocol/cluster/impairment.h"
#include "protocol/pool/image_groups.h"
#include "protocol/pool/passed_over.h"
#include "protocol/pool/space.h"
#include "runtime/base/probe.h"

namespace millpond::pool {

namespace {

// A large cluster is sampled, so that choosing costs the same at any size.
constexpr size_t kMaxCandidates = 128;
constexpr double kQueueAversion = 4;
// Differences in nodes' times well below this say nothing about their speed.
constexpr Duration kNoticeableWait = 200ms;
// Nor do times within this multiple of the shortest. They tell of queues that have since changed,
// and hosts that heeded them would all leave the same pool at once, until it stood idle.
constexpr int kNoticeableMultiple = 2;
// In an overload no pool is usually this quick, though any may be for one segment.
constexpr Duration kQuickWait = 50ms;
constexpr Duration kLongestWaitIfPreferred = 2s;
// A slow pool looks sound once it has been spared. For this long it gets one segment at a time.
constexpr Duration kTrialLasts = 10s;

// A group is as fit as its worst node.
enum class Fitness : uint8_t {
  kOutOfReach,
  kFull,
  kPassedOver,  // a sibling is as fit, unless that has only just closed
  kDoubtfulInReserve,
  kInReserve,
  kDoubtful,
  kDraining,
  kSlow,
  kSlowLink,
  kGood
};

Fitness fitness_of(Peers& peers, const pb::Group& group, uint64_t bytes, Purpose purpose,
                   bool for_image = false) {
  if (group.closed()) return Fitness::kOutOfReach;
  const Time now = peers.env().now();
  const bool is_meant =
      group.for_images() == for_image && !is_passed_over(peers.directory().view(), group.id());
  Fitness worst = is_meant ? Fitness::kGood : Fitness::kPassedOver;
  for (const NodeId id : group.nodes()) {
    const pb::NodeView* node = peers.directory().node(id);
    if (node == nullptr || !node->up() || node->pool_capacity_bytes() == 0) {
      return Fitness::kOutOfReach;
    }
    Health& health = peers.health(id);
    if (node->impairment() == pb::SLOW_DRIVE) health.on_trial_until = now + kTrialLasts;
    if (node->pool_used_bytes() + bytes > overfill_limit(node->pool_capacity_bytes(), purpose) ||
        now < health.full_until) {
      worst = std::min(worst, Fitness::kFull);
    } else if (room_on(*node, purpose) < bytes) {
      worst = std::min(
          worst, health.writes.is_avoided(now) ? Fitness::kDoubtfulInReserve : Fitness::kInReserve);
    } else if (health.writes.is_avoided(now)) {
      worst = std::min(worst, Fitness::kDoubtful);
    } else if (node->node().draining()) {
      worst = std::min(worst, Fitness::kDraining);
    } else if (!cluster::stores_well(*node)) {
      worst = std::min(worst, cluster::is_usable(*node) ? Fitness::kSlow : Fitness::kDoubtful);
    } else if (now < health.on_trial_until && health.writing.blocks() > 0) {
      worst = std::min(worst, Fitness::kSlow);
    } else if (!peers.takes_segments_well(id)) {
      worst = std::min(worst, Fitness::kSlowLink);
    }
  }
  return worst;
}

// A node with `share` of all the room should be in that share of all copies. It can be in a segment
// only once, so weights must be odds: one with half the room must be in every pair.
double odds_of(double share, int copies) {
  constexpr double kLeastDoubt = 1e-4;
  return share / std::max(1 - share * copies, kLeastDoubt);
}

// Each node's room is shared among its groups, since a new node is in fewer of them. A node that
// has more of our segments to write than the others is drawn less often, so that a few large
// batches keep all of them busy. A queue is measured against its node's room: equal queues would
// mean equal shares, and some nodes would be full while others had room. Likewise a node that
// has been taking far longer than the quickest, so each is given about as much as it can write.
const pb::GroupView& draw(Peers& peers, const std::vector<const pb::GroupView*>& candidates,
                          Purpose purpose) {
  absl::flat_hash_map<NodeId, double> memberships;
  for (const pb::GroupView* view : candidates) {
    for (const NodeId node : view->group().nodes()) ++memberships[node];
  }
  uint64_t all_room = 0;
  for (const auto& [node, count] : memberships)
    all_room += room_on(*peers.directory().node(node), purpose);
  const double usual_room = static_cast<double>(all_room) / static_cast<double>(memberships.size());
  const Time now = peers.env().now();
  Duration shortest = Duration::max();
  for (const auto& [node, count] : memberships) {
    shortest = std::min(shortest, peers.health(node).writing.expected(now));
  }
  std::vector<double> sums;
  sums.reserve(candidates.size());
  double total = 0;
  for (const pb::GroupView* view : candidates) {
    double weight = 1;
    for (const NodeId node : view->group().nodes()) {
      const auto room = static_cast<double>(room_on(*peers.directory().node(node), purpose));
      const double queue =
          static_cast<double>(peers.health(node).writing.blocks()) / kMaxSegmentBlocks;
      const Duration excess =
          peers.health(node).writing.expected(now) - kNoticeableMultiple * shortest;
      const double delay =
          std::max(in_seconds(excess), 0.0) / in_seconds(shortest + kNoticeableWait);
      weight *= odds_of(room / static_cast<double>(all_room), view->group().nodes_size()) /
                memberships[node] / std::pow(1 + delay + queue * usual_room / room, kQueueAversion);
    }
    sums.push_back(total += weight);
  }
  const double point = total * static_cast<double>(peers.env().random() >> 11) * 0x1p-53;
  return *candidates[std::ranges::lower_bound(sums, point) - sums.begin()];
}

bool keeps_up(Peers& peers, const pb::Group& group) {
  return std::ranges::all_of(group.nodes(), [&](NodeId node) {
    return peers.health(node).writing.expected(peers.env().now()) < kLongestWaitIfPreferred;
  });
}

Placement placement_in(const pb::GroupView& view, Fitness fitness) {
  const pb::Group& group = view.group();
  return {.group = group.id(),
          .version = static_cast<uint32_t>(group.version()),
          .revision = view.revision(),
          .nodes = Nodes(group.nodes().begin(), group.nodes().end()),
          .doubtful = fitness == Fitness::kDoubtful || fitness == Fitness::kDoubtfulInReserve};
}

}  // namespace

std::optional<Placement> choose_group(Peers& peers, const GroupRecords& groups, GroupId preferred,
                                      uint64_t bytes, Purpose purpose) {
  if (const pb::GroupView* view = groups.find(preferred);
      view != nullptr && fitness_of(peers, view->group(), bytes, purpose) >= Fitness::kSlowLink &&
      keeps_up(peers, view->group())) {
    return placement_in(*view, Fitness::kGood);
  }
  Fitness best = Fitness::kOutOfReach;
  std::vector<const pb::GroupView*> candidates;
  const auto& listed = peers.directory().view().groups();
  const uint64_t start = peers.env().random() >> 1;
  for (int i = 0; i < listed.size(); ++i) {
    if (best == Fitness::kGood && candidates.size() == kMaxCandidates) break;
    const pb::GroupView* view =
        groups.find(listed[static_cast<int>((start + i) % listed.size())].group().id());
    const Fitness fitness = fitness_of(peers, view->group(), bytes, purpose);
    if (fitness > best) candidates.clear();
    best = std::max(best, fitness);
    if (fitness == best) candidates.push_back(view);
  }
  if (best == Fitness::kOutOfReach) return std::nullopt;
  if (best == Fitness::kFull) throw Error(Code::kNoSpace, "the pool is full");
  if (best <= Fitness::kInReserve) probe("pool.reserve_borrowed");
  return placement_in(
      draw(peers, candidates, best <= Fitness::kInReserve ? Purpose::kUpkeep : purpose), best);
}

std::optional<Placement> choose_image_group(Peers& peers, const GroupRecords& groups,
                                            GroupId preferred, uint64_t bytes) {
  const auto has_ample_room = [&](NodeId id) {
    const pb::NodeView& node = *peers.directory().node(id);
    return ample_part(room_on(node, Purpose::kDestage), node.pool_capacity_bytes()) >= bytes;
  };
  std::vector<const pb::GroupView*> candidates;
  for (const pb::GroupView& listed : peers.directory().view().groups()) {
    if (!listed.group().for_images()) continue;
    const pb::GroupView* view = groups.find(listed.group().id());
    if (has_third_copy(view->group()) &&
        fitness_of(peers, view->group(), bytes, Purpose::kUpkeep, true) >= Fitness::kSlow &&
        std::ranges::all_of(view->group().nodes(), has_ample_room)) {
      if (view->group().id() == preferred) return placement_in(*view, Fitness::kGood);
      candidates.push_back(view);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return placement_in(draw(peers, candidates, Purpose::kUpkeep), Fitness::kGood);
}

bool has_quick_group_without(Peers& peers, const GroupRecords& groups, NodeId node, uint64_t bytes,
                             Purpose purpose) {
  const auto is_other_and_quick = [&](NodeId member) {
    return member != node && peers.health(member).writing.expected(peers.env().now()) < kQuickWait;
  };
  return std::ranges::any_of(peers.directory().view().groups(), [&](const pb::GroupView& listed) {
    const pb::Group& group = groups.find(listed.group().id())->group();
    return std::ranges::all_of(group.nodes(), is_other_and_quick) &&
           fitness_of(peers, group, bytes, purpose) == Fitness::kGood;
  });
}

}  // namespace millpond::pool
