#include "storage/admission/room.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "protocol/cluster/impairment.h"
#include "protocol/log/record.h"
#include "protocol/pool/image_groups.h"
#include "storage/admission/cost.h"

namespace millpond::admission {
namespace {

// As parts of the pool: a debt that is worth extra commits, and one that is too large to trust.
constexpr uint64_t kNotableDebt = 32;
constexpr uint64_t kDoubtfulDebt = 6;

uint64_t debt_in(const pb::ClusterView& view) {
  uint64_t total = 0;
  uint64_t largest = 0;
  bool all_up = true;
  for (const pb::NodeView& node : view.nodes()) {
    all_up &= node.up();
    if (!node.up()) continue;
    total += node.log_debt_bytes();
    largest = std::max(largest, node.log_debt_bytes());
  }
  // The records that a missing node shared with the others are counted once too few.
  return std::max(largest, (total + (all_up ? 0 : largest)) / view.copies());
}

// Less than a segment is of no use, and a view is not sent for a change below 1/256 of a pool.
uint64_t margin_of(uint64_t capacity) {
  constexpr uint64_t kSegmentBytes = pool::kMaxSegmentBlocks * kBlockBytes;
  return std::min(kSegmentBytes * 3 / 2, capacity / 10) + capacity / 128;
}

// Half of it is more than the garbage that a thorough cleaner leaves.
uint64_t reserve_of(uint64_t capacity) { return std::min(2 * kMiB, capacity / 32) + capacity / 64; }

uint64_t fillable_on(const pb::NodeView& node) {
  return pool::fill_limit(node.pool_capacity_bytes(), pool::Purpose::kDestage);
}

std::optional<Room> room_under(uint64_t limit, const pb::ClusterView& view,
                               const pool::Takers& takers) {
  const std::optional<uint64_t> free = pool::destage_room(takers, view.copies());
  if (!free) return std::nullopt;
  // Of a node that is larger than its partners together, only as much counts as can be used.
  const auto in_all = [&](auto part_of) {
    const auto part = [&](const pb::NodeView& node) { return part_of(node.pool_capacity_bytes()); };
    return pool::placeable(takers, view.copies(), part).value_or(0);
  };
  // Each host may exceed its allowance by a record.
  const uint64_t overshoot = view.hosts() * pool_bytes_for(0, log::kMaxRecordBytes, false);
  Room room{.free = *free,
            .capacity = in_all(std::identity()),
            .debt = debt_in(view),
            .margin = in_all(margin_of) + overshoot,
            .reserve = in_all(reserve_of)};
  if (limit == 0) return room;
  const uint64_t fillable = pool::placeable(takers, view.copies(), fillable_on).value_or(0);
  const auto beyond_limit = [&](uint64_t bytes) -> uint64_t {
    return limit < fillable ? __uint128_t{bytes} * (fillable - limit) / fillable : 0;
  };
  room.kept_back = beyond_limit(room.capacity);
  room.capacity -= room.kept_back;
  // What is kept back bears its part of the margins, so the slack is the same with a node absent.
  const uint64_t most = limit + beyond_limit(in_all(withheld_from_guests));
  room.free = std::min(room.free, most - std::min(most, view.stored_bytes()));
  return room;
}

// The takers without one machine, for each that may be the worst to lose. That is the one with the
// most `bytes_on` it in its failure domain, and few domains have one with more.
template <class BytesOn>
std::vector<pool::Takers> after_worst_losses(const pool::Takers& takers, uint32_t copies,
                                             BytesOn bytes_on) {
  std::map<std::pair<std::string_view, std::string_view>, uint64_t> sizes;
  for (const pb::NodeView* node : takers) {
    sizes[{node->node().domain(), process_of(node->node())}] += bytes_on(*node);
  }
  std::vector<std::pair<decltype(sizes)::key_type, uint64_t>> ranked(sizes.begin(), sizes.end());
  std::ranges::sort(ranked, std::greater(), [](const auto& each) { return each.second; });
  std::vector<pool::Takers> cases;
  std::set<std::string_view> tried;
  for (const auto& [place, bytes] : ranked) {
    if (tried.size() > copies) break;
    if (!tried.insert(place.first).second) continue;
    std::erase_if(cases.emplace_back(takers), [lost = place.second](const pb::NodeView* node) {
      return process_of(node->node()) == lost;
    });
  }
  return cases;
}

uint64_t fillable_by_size(const pb::NodeView& node) {
  return pool::fill_limit(std::max(node.pool_size_bytes(), node.pool_capacity_bytes()),
                          pool::Purpose::kDestage);
}

// What each pool can hold of a rebuild: no more than its file system can give it. But one machine
// whose file systems run short must not stop the guests that the others can serve, so the one that
// lacks most counts by its pools' sizes.
auto holdable_among(const pool::Takers& takers) {
  std::map<std::string_view, uint64_t> lacking;
  for (const pb::NodeView* node : takers) {
    lacking[process_of(node->node())] += fillable_by_size(*node) - fillable_on(*node);
  }
  const auto most = std::ranges::max_element(lacking, {}, [](auto& each) { return each.second; });
  return [shortest = most == lacking.end() ? "" : most->first](const pb::NodeView& node) {
    return process_of(node.node()) == shortest ? fillable_by_size(node) : fillable_on(node);
  };
}

// The limit that keeps nothing back.
uint64_t whole_pool(const pool::Takers& takers, uint32_t copies) {
  return pool::placeable(takers, copies, fillable_by_size).value_or(0);
}

// The most that can be rebuilt after the loss of any one machine. One without which there are too
// few failure domains counts as leaving `if_irreplaceable`.
uint64_t rebuildable(const pool::Takers& takers, uint32_t copies, uint64_t if_irreplaceable) {
  const auto holdable = holdable_among(takers);
  uint64_t least = whole_pool(takers, copies);
  for (const pool::Takers& others : after_worst_losses(takers, copies, holdable)) {
    least = std::min(least, pool::placeable(others, copies, holdable).value_or(if_irreplaceable));
  }
  return least;
}

// Likewise for a whole failure domain, where the others are enough to take its copies.
uint64_t rebuildable_domain(const pb::ClusterView& view, const pool::Takers& takers,
                            uint64_t if_irreplaceable) {
  const uint64_t of_machine = rebuildable(takers, view.copies(), if_irreplaceable);
  std::set<std::string_view> domains;
  for (const pb::NodeView& node : view.nodes()) {
    if (!node.node().draining()) domains.insert(node.node().domain());
  }
  const auto holdable = holdable_among(takers);
  pool::DomainRooms sizes;
  for (const pb::NodeView* node : takers) sizes[node->node().domain()] += holdable(*node);
  if (domains.size() <= view.copies() || sizes.empty()) return of_machine;
  sizes.erase(std::ranges::max_element(sizes, {}, [](const auto& each) { return each.second; }));
  return std::min(of_machine, pool::placeable(sizes, view.copies()).value_or(if_irreplaceable));
}

// The limit that suits the nodes. Nothing while one that has copies is absent.
std::optional<uint64_t> fitting_limit(const pb::ClusterView& view, const pool::Takers& takers) {
  std::set<NodeId> absent;
  for (const pb::NodeView& node : view.nodes()) {
    if (!cluster::is_readable(node) || node.pool_capacity_bytes() == 0)
      absent.insert(node.node().id());
  }
  const auto lacks_member = [&](const pb::GroupView& each) {
    return std::ranges::any_of(each.group().nodes(),
                               [&](NodeId id) { return absent.contains(id); });
  };
  if (!absent.empty() && std::ranges::any_of(view.groups(), lacks_member)) return std::nullopt;
  const uint64_t limit = rebuildable_domain(view, takers, UINT64_MAX);
  if (limit == 0) return std::nullopt;
  // Pools shrink a little as the copy of the metadata grows. The margins cover that much.
  const uint64_t present = view.pool_limit_bytes();
  return limit < present && limit >= present - present / 128 ? present : limit;
}

// The takers, and the absent nodes that have copies, as those last were.
pool::Takers with_absent(const pb::ClusterView& view, pool::Takers takers) {
  for (const pb::NodeView& node : view.nodes()) {
    if (cluster::is_readable(node) || node.node().draining()) continue;
    const auto has_it = [&](const pb::GroupView& each) {
      return std::ranges::count(each.group().nodes(), node.node().id()) > 0;
    };
    if (std::ranges::any_of(view.groups(), has_it)) takers.push_back(&node);
  }
  return takers;
}

bool keeps_most_back(const std::optional<Room>& room) {
  return room && room->kept_back > 2 * room->capacity;
}

bool is_lower(uint64_t limit, const pb::ClusterView& view) {
  return view.pool_limit_bytes() == 0 || limit < view.pool_limit_bytes();
}

bool takes_too_much(uint64_t limit, const pb::ClusterView& view, const pool::Takers& takers) {
  const std::optional<Room> room = room_under(limit, view, takers);
  if (keeps_most_back(room)) return true;
  return is_lower(limit, view) && room && room->kept_back > 0 && room->slack() < room->little();
}

}  // namespace

uint64_t withheld_from_guests(uint64_t capacity) {
  return margin_of(capacity) + reserve_of(capacity);
}

std::optional<Room> Room::of(const pb::ClusterView& view, const pool::Takers& takers) {
  return room_under(view.pool_limit_bytes(), view, takers);
}

std::optional<Room> Room::without_limit(const pb::ClusterView& view) {
  return room_under(0, view, pool::takers_in(view));
}

bool is_limit_waived(const pb::ClusterView& view) {
  const pool::Takers takers = pool::takers_in(view);
  const std::optional<uint64_t> limit = fitting_limit(view, takers);
  return limit && takes_too_much(*limit, view, takers);
}

uint64_t next_pool_limit(const pb::ClusterView& view) {
  const uint64_t present = view.pool_limit_bytes();
  const pool::Takers takers = pool::takers_in(view);
  const std::optional<uint64_t> limit = fitting_limit(view, takers);
  if (!limit) {
    // The return of a node can only add to this.
    uint64_t least = rebuildable_domain(view, takers, 0);
    // The rest are too few to tell by, yet their file systems may have regained room.
    if (least == 0) least = rebuildable_domain(view, with_absent(view, takers), 0);
    return is_lower(least, view) ? present : least;
  }
  if (!takes_too_much(*limit, view, takers)) return *limit;
  const uint64_t for_a_machine = rebuildable(takers, view.copies(), UINT64_MAX);
  if (keeps_most_back(room_under(for_a_machine, view, takers))) {
    return whole_pool(takers, view.copies());
  }
  // Room that is kept back is not given up while it would still do for a domain.
  const bool would_do =
      view.stored_bytes() <= *limit && !keeps_most_back(room_under(*limit, view, takers));
  if (would_do && !is_lower(for_a_machine, view)) return present;
  return takes_too_much(for_a_machine, view, takers) ? present : for_a_machine;
}

int64_t Room::slack(Need need) const {
  const uint64_t kept = reserve / 2 * (2 - std::to_underlying(need));
  return static_cast<int64_t>(free) - static_cast<int64_t>(debt + margin + kept);
}

bool Room::is_spent(Need need) const {
  const int64_t left = slack(need);
  return left <= 0 && (debt <= capacity / kDoubtfulDebt || std::cmp_less_equal(debt, -left));
}

bool Room::wants_destage() const {
  return debt > capacity / kNotableDebt && std::cmp_less(slack(), debt);
}

std::optional<int64_t> pool_slack(const pb::ClusterView& view, Need need) {
  return Room::of(view).transform([need](const Room& room) { return room.slack(need); });
}

// A manager that has started during a node's absence gives its pool no size.
bool is_awaited(const pb::NodeView& node) {
  if (node.node().draining() || cluster::is_readable(node)) return false;
  if (node.pool_capacity_bytes() == 0) return node.pool_used_bytes() == 0;
  return node.pool_used_bytes() < node.pool_capacity_bytes();
}

bool is_full(const pb::ClusterView& view, Need need) {
  const std::optional<Room> room = Room::of(view);
  return room && room->is_spent(need) && std::ranges::none_of(view.nodes(), is_awaited) &&
         std::ranges::none_of(view.groups(), pool::has_third_copy, &pb::GroupView::group);
}

bool is_full_but_for_margins(const pb::ClusterView& view) {
  const std::optional<Room> room = Room::of(view);
  return room && std::cmp_less_equal(room->slack(), room->margin + room->reserve) &&
         !std::ranges::all_of(view.nodes(), cluster::is_readable);
}

std::string_view process_of(const pb::Node& node) {
  return node.shard_addresses().empty() ? node.name() : node.shard_addresses(0);
}

std::optional<int64_t> slack_after_a_stop(const pb::ClusterView& view) {
  const auto room_on = [](const pb::NodeView& node) {
    return pool::room_on(node, pool::Purpose::kDestage);
  };
  std::optional<int64_t> least;
  for (const pool::Takers& others :
       after_worst_losses(pool::takers_in(view), view.copies(), room_on)) {
    std::optional<Room> room = Room::of(view, others);
    if (!room) return std::nullopt;
    room->debt = 0;
    least = std::min(least.value_or(INT64_MAX), room->slack());
  }
  return least;
}

}  // namespace millpond::admission
