#include "manager/placement/log_assignment.h"

#include <absl/algorithm/container.h>
#include <algorithm>
#include <ranges>

#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"

namespace millpond::manager {
namespace {

// All as parts of the mean load.
constexpr double kMostLoad = 1.2;
constexpr double kMostDealtLoad = 1.15;  // for the sake of an existing group
constexpr double kGrossLoad = 1.5;
// A move must leave the log that takes the host this far below where the other was, or the two
// would pass it to and fro as weights waver.
constexpr double kLeastGap = 0.1;
// First choices that are no group have repair make one.
constexpr double kCostOfNewGroup = 0.05;

ptrdiff_t misfits(const std::vector<absl::flat_hash_set<NodeId>>& fits, NodeId spare) {
  return std::ranges::count_if(fits, [&](const auto& fit) { return !fit.contains(spare); });
}

}  // namespace

LogAssignment::Slots LogAssignment::Hand::all() const {
  Slots members = firsts;
  if (spare != nullptr) members.push_back(spare);
  return members;
}

void LogAssignment::Hand::count(int times) const {
  for (Slot* first : firsts) first->load += times * weight;
  if (spare == nullptr) return;
  spare->spare_of += times;
  for (const Slot* first : firsts) spare->stands_in_for[first->node] += times;
}

size_t LogAssignment::Hand::inherited(const Slot& log) const {
  size_t most = 0;
  for (const Slot* first : firsts) {
    const auto found = log.stands_in_for.find(first->node);
    if (found != log.stands_in_for.end()) most = std::max(most, found->second);
  }
  return most;
}

LogAssignment::LogAssignment(size_t copies, const std::vector<Log>& logs,
                             const std::set<std::set<NodeId>>& groups,
                             const std::vector<Host>& hosts)
    : copies_(copies) {
  absl::flat_hash_map<std::string, size_t> domains;
  absl::flat_hash_map<NodeId, Slot*> by_node;
  slots_.reserve(logs.size());
  for (const Log& log : logs) {
    const size_t domain = domains.try_emplace(log.domain, domains.size()).first->second;
    by_node[log.node] = &slots_.emplace_back(log, domain);
  }
  for (const std::set<NodeId>& members : groups) {
    for (const NodeId node : members) {
      if (by_node.contains(node)) by_node[node]->groups.push_back(members);
    }
  }
  for (const Host& host : hosts) {
    Hand& hand = hands_.emplace_back(checksum(bytes_in(host.name)), host.weight, host.may_move);
    for (size_t i = 0; i < std::min(host.logs.size(), copies + 1); ++i) {
      const auto found = by_node.find(host.logs[i]);
      if (found == by_node.end() || !admits(hand.firsts, *found->second)) continue;
      (i < copies ? hand.firsts.emplace_back() : hand.spare) = found->second;
    }
    hand.count(1);
  }
}

std::vector<NodeId> LogAssignment::logs_of(size_t host) const {
  std::vector<NodeId> nodes;
  for (const Slot* log : hands_.at(host).all()) nodes.push_back(log->node);
  return nodes;
}

bool LogAssignment::admits(const Slots& members, const Slot& log) {
  return std::ranges::count(members, log.domain_index, &Slot::domain_index) == 0;
}

// The nodes that are in a group with all of `members`.
LogAssignment::Nodes LogAssignment::partners_of(const Slots& members) {
  Nodes partners;
  if (members.empty()) return partners;
  for (const std::set<NodeId>& group : members.front()->groups) {
    if (std::ranges::all_of(members, [&](const Slot* log) { return group.contains(log->node); })) {
      partners.insert(group.begin(), group.end());
    }
  }
  return partners;
}

// For each first choice, the nodes that make a group with the rest.
std::vector<LogAssignment::Nodes> LogAssignment::fits_for(const Hand& hand) {
  std::vector<Nodes> fits;
  for (Slot* absent : hand.firsts) {
    Slots rest = hand.firsts;
    std::erase(rest, absent);
    fits.push_back(partners_of(rest));
  }
  return fits;
}

// The log of the least rank, and an open one if there is any.
LogAssignment::Slot* LogAssignment::best_of(const auto& is_eligible, const auto& rank) {
  Slot* best = nullptr;
  std::pair<State, decltype(rank(*best))> least;
  for (Slot& log : slots_) {
    if (log.state == State::kAbsent || !is_eligible(log)) continue;
    const std::pair own(log.state, rank(log));
    if (best == nullptr || own < least) std::tie(best, least) = std::pair(&log, own);
  }
  return best;
}

// One that nothing can replace keeps its place, which its host gives it again when it is back.
void LogAssignment::drop_absent(Hand& hand) {
  for (Slot* member : hand.all()) {
    if (member->state != State::kAbsent) continue;
    Slots rest = hand.all();
    std::erase(rest, member);
    const auto can_replace = [&](const Slot& log) {
      return log.state != State::kAbsent && admits(rest, log);
    };
    if (std::ranges::none_of(slots_, can_replace)) continue;
    std::erase(hand.firsts, member);
    if (hand.spare == member) hand.spare = nullptr;
  }
}

// The spare stays a member, and may become a first choice.
void LogAssignment::assign_firsts(Hand& hand, double bound) {
  while (hand.firsts.size() < copies_) {
    const Nodes partners = partners_of(hand.firsts);
    const Slots members = hand.all();
    Slot* best = best_of(
        [&](const Slot& log) { return &log == hand.spare || admits(members, log); },
        [&](const Slot& log) {
          return std::tuple(log.load + hand.weight > bound ? log.load : 0,
                            !partners.contains(log.node), log.load, mix(hand.seed, log.node));
        });
    if (best == nullptr) return;
    if (best == hand.spare) hand.spare = nullptr;
    hand.firsts.push_back(best);
  }
}

// Whichever first choice it stands in for, it should make a group with the rest. A log that fails
// should hand its hosts to as many others as it can.
void LogAssignment::assign_spare(Hand& hand) {
  if (hand.spare != nullptr || slots_.empty()) return;
  const std::vector<Nodes> fits = fits_for(hand);
  const size_t bound = ceil_div(hands_.size(), slots_.size());
  hand.spare =
      best_of([&](const Slot& log) { return admits(hand.firsts, log); },
              [&](const Slot& log) {
                return std::tuple(log.spare_of < bound ? 0 : log.spare_of, misfits(fits, log.node),
                                  hand.inherited(log), mix(hand.seed, log.node));
              });
}

// Only if that leaves the two fewer logs to inherit twice, and no more groups missing.
bool LogAssignment::swap_spares(Hand& a, Hand& b) {
  if (b.spare == nullptr || !admits(a.firsts, *b.spare) || !admits(b.firsts, *a.spare))
    return false;
  const std::vector<Nodes> fits_a = fits_for(a);
  const std::vector<Nodes> fits_b = fits_for(b);
  if (misfits(fits_a, b.spare->node) + misfits(fits_b, a.spare->node) >
      misfits(fits_a, a.spare->node) + misfits(fits_b, b.spare->node)) {
    return false;
  }
  a.count(-1);
  b.count(-1);
  const bool gains = std::max(a.inherited(*b.spare), b.inherited(*a.spare)) <
                     std::max(a.inherited(*a.spare), b.inherited(*b.spare));
  if (gains) std::swap(a.spare, b.spare);
  a.count(1);
  b.count(1);
  return gains;
}

// The last hosts had little choice, so a spare may inherit two hosts of one log while others
// inherit none. The tries are bounded, since with many hosts to a node that cannot be helped.
void LogAssignment::spread_heirs(const std::vector<Hand*>& hands) {
  constexpr size_t kMostTries = 64;
  for (size_t i = hands.size(); i-- > 0;) {
    Hand& hand = *hands[i];
    if (hand.spare == nullptr || hand.inherited(*hand.spare) < 2) continue;
    for (size_t back = 1; back < std::min(hands.size(), kMostTries); ++back) {
      if (swap_spares(hand, *hands[(i + hands.size() - back) % hands.size()])) break;
    }
  }
}

void LogAssignment::mend() {
  std::vector<Hand*> wanting;
  for (Hand& hand : hands_) {
    const Slots members = hand.all();
    if (members.size() <= copies_ || std::ranges::count(members, State::kAbsent, &Slot::state) > 0)
      wanting.push_back(&hand);
  }
  // The light ones fill the gaps that the heavy ones leave.
  std::ranges::stable_sort(wanting, std::greater(), &Hand::weight);
  const auto present =
      std::ssize(slots_) - std::ranges::count(slots_, State::kAbsent, &Slot::state);
  const double bound = kMostDealtLoad * total_weight() * static_cast<double>(copies_) /
                       static_cast<double>(std::max<ptrdiff_t>(present, 1));
  std::vector<Hand*> fresh;
  for (Hand* hand : wanting) {
    if (hand->all().empty()) fresh.push_back(hand);
    hand->count(-1);
    drop_absent(*hand);
    assign_firsts(*hand, bound);
    assign_spare(*hand);
    hand->count(1);
  }
  spread_heirs(fresh);
}

double LogAssignment::total_weight() const {
  return absl::c_accumulate(hands_ | std::views::transform(&Hand::weight), 0.0);
}

// Over the logs that have hosts, or could take some.
double LogAssignment::mean_load() const {
  double load = 0;
  double logs = 0;
  for (const Slot& log : slots_) {
    if (log.state == State::kAbsent) continue;
    load += log.load;
    logs += log.state == State::kOpen || log.load > 0 ? 1 : 0;
  }
  return logs == 0 ? 0 : load / logs;
}

// The one that leaves the busier of the two logs least busy.
std::optional<LogAssignment::Move> LogAssignment::best_move_off(Slot& log, double mean) {
  std::optional<Move> best;
  for (size_t i = 0; i < hands_.size(); ++i) {
    const Hand& hand = hands_[i];
    // One that weighs next to nothing would pay its epochs for no gain.
    if (!hand.may_move || hand.weight < mean / 1000 || !absl::c_linear_search(hand.firsts, &log))
      continue;
    Slots rest = hand.firsts;
    std::erase(rest, &log);
    const Nodes partners = partners_of(rest);
    for (Slot& to : slots_) {
      const double after = to.load + hand.weight;
      if (to.state != State::kOpen || after > log.load - kLeastGap * mean || !admits(rest, to))
        continue;
      const double cost = std::max(after, log.load - hand.weight) + after / 1000 +
                          (partners.contains(to.node) ? 0 : kCostOfNewGroup * mean);
      if (!best || cost < best->cost) best = {.hand = i, .to = &to, .cost = cost};
    }
  }
  return best;
}

std::optional<size_t> LogAssignment::relieve() {
  const double mean = mean_load();
  Slots busy;
  for (Slot& log : slots_) {
    if (log.state != State::kAbsent && log.load > kMostLoad * mean) busy.push_back(&log);
  }
  std::ranges::stable_sort(busy, std::greater(), &Slot::load);
  for (Slot* log : busy) {
    const std::optional<Move> move = best_move_off(*log, mean);
    if (!move) continue;
    Hand& hand = hands_[move->hand];
    hand.count(-1);
    *std::ranges::find(hand.firsts, log) = move->to;
    // The log that is relieved has the host's tail, so as the spare it saves a destage.
    if (hand.spare == move->to) hand.spare = log;
    if (hand.spare != nullptr && !admits(hand.firsts, *hand.spare)) hand.spare = nullptr;
    assign_spare(hand);
    hand.count(1);
    return move->hand;
  }
  return std::nullopt;
}

size_t LogAssignment::gross_excess() const {
  const double mean = mean_load();
  double excess = 0;
  const double weight = total_weight();
  for (const Slot& log : slots_) excess += std::max(log.load - kGrossLoad * mean, 0.0);
  return weight <= 0 ? 0
                     : static_cast<size_t>(excess / weight * static_cast<double>(hands_.size()));
}

}  // namespace millpond::manager
