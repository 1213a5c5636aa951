#include "host/appender/links.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "host/appender/history.h"
#include "protocol/cluster/outage.h"
#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"

namespace millpond::appender {
namespace {

constexpr Duration kHedgeDelayIfCongested = 250ms;
// Leaving a log costs every disk an epoch and a destage, and so does coming back.
constexpr Duration kAilingBelievedAfter = 4s;
// A link that is merely full looks slow or lossy too, until a while after hosts have spared it.
constexpr Duration kAilingLinkBelievedAfter = 15s;
constexpr Duration kAilingRememberedFor = 30s;
// How long the managers have to assign another log for a silent member: one that they call
// down, and one that they still hear.
constexpr Duration kAssignmentAwaitedIfDown = 2s;
constexpr Duration kAssignmentAwaitedIfUp = 9s;
// Drives that stall together, or go on together, are heard of within this time.
constexpr Duration kStallsHeardWithin = 600ms;

std::vector<NodeId> nodes_in(const LogSet& members) {
  std::vector<NodeId> nodes;
  for (const pb::Member& member : members) nodes.push_back(member.node());
  return nodes;
}

// It serves only to keep writes going, never as the spare. A log may answer though its node's pool
// has failed, and that node is about to be stopped. One that drains is soon taken out of the hand.
bool is_last_resort(const pb::NodeView& view, const std::vector<NodeId>& hand) {
  return view.impairment() == pb::STALLED ||
         (view.node().draining() && !absl::c_linear_search(hand, view.node().id()));
}

bool is_stalled(const pb::NodeView* view) {
  return view != nullptr && view->up() && view->impairment() == pb::STALLED;
}

bool are_all_stalled(const pb::ClusterView& view) {
  return std::ranges::all_of(
      view.nodes(), [](const pb::NodeView& each) { return !each.up() || is_stalled(&each); });
}

// Links fail singly, but fill together.
bool do_other_links_ail(const pb::ClusterView& view, NodeId node) {
  constexpr int kOneIn = 8;
  int others = 0;
  int ailing = 0;
  for (const pb::NodeView& other : view.nodes()) {
    if (!other.up() || other.node().id() == node) continue;
    ++others;
    if (other.impairment() != pb::SOUND && other.impairment() <= pb::SLOW_LINK) ++ailing;
  }
  return ailing * kOneIn > others;
}

}  // namespace

bool same_members(const LogSet& a, const LogSet& b) {
  return std::ranges::equal(a, b, [](const pb::Member& x, const pb::Member& y) {
    return x.node() == y.node() && x.boot() == y.boot();
  });
}

Links::Links(rpc::Network& network, cluster::Directory& directory, const std::string& host,
             SessionId session)
    : shared_{.network = network,
              .directory = directory,
              .session = session,
              .ticks = Ticks(checksum(bytes_in(host)))},
      rank_seed_(checksum(bytes_in(host))),
      confirmations_(*this, network),
      tasks_(network.env()) {
  tasks_.spawn(keep_choosing());
}

std::shared_ptr<NodeLink> Links::to(NodeId node) {
  std::shared_ptr<NodeLink>& link = links_[node];
  if (!link) link = std::make_shared<NodeLink>(shared_, node);
  return link;
}

NodeLink* Links::find(NodeId node) const {
  const auto found = links_.find(node);
  return found == links_.end() ? nullptr : found->second.get();
}

bool Links::responsive(NodeId node) const {
  if (const auto found = links_.find(node); found != links_.end()) {
    const NodeLink& link = *found->second;
    return link.alive() && link.connected() && !link.lagging(env().now(), hedge_delay());
  }
  const pb::NodeView* view = directory().node(node);
  return view != nullptr && view->up();
}

void Links::release(const pb::Disk& before, const pb::Disk& after) {
  const pb::Release release = log::release_for(after);
  if (const auto found = holders().find(after.id()); found != holders().end()) {
    found->second->on_destaged(after.destaged());
  }
  for (const NodeId node : members_of(before)) {
    if (const auto found = links_.find(node); found != links_.end())
      found->second->release(release);
  }
}

// If the queue is on this host's own link, a third copy only lengthens it.
Duration Links::hedge_delay() const {
  if (shared_.window.is_jittery()) return appending_.late();
  return std::max(appending_.patience(),
                  shared_.window.is_congested() ? kHedgeDelayIfCongested : 0ns);
}

bool Links::is_ailing(NodeId node) const {
  const auto found = ailing_.find(node);
  return found != ailing_.end() && found->second.is_believed;
}

// Returns whether is_ailing has changed for any node.
bool Links::note_impairments() {
  const Time now = env().now();
  bool changed = false;
  shared_.lossy = 0;
  for (const pb::Member& member : log_set_) ailing_.try_emplace(member.node(), Ailing{now, now});
  for (auto at = ailing_.begin(); at != ailing_.end();) {
    Ailing& ailing = at->second;
    const pb::NodeView* view = directory().node(at->first);
    // It answers renewals, which are small, or it would not be in the set.
    const pb::ProbeResult* own = directory().probe_result(at->first);
    const bool is_choked = own != nullptr && own->impairment() == pb::UNREACHABLE;
    const bool ails = is_choked || (view != nullptr && view->impairment() != pb::SOUND);
    if (ails) ailing.until = now + kAilingRememberedFor;
    const bool is_link = ails && !is_choked && view->impairment() <= pb::SLOW_LINK;
    // Little goes to the spare, so a host need not be crowded though that one's link is full.
    const bool is_spare = log_set_.size() > copies() && log_set_.rbegin()->node() == at->first;
    if (is_link && (shared_.window.is_crowded() ||
                    (is_spare && do_other_links_ail(directory().view(), at->first)))) {
      ailing.since = now;
    }
    // Once it is spared, only long calls show whether it is still narrow.
    if (is_link && !shared_.window.is_crowded()) shared_.directory.suspect(at->first);
    // Its losses are too far apart for the penalties of lateness to add up.
    if (is_link && view->impairment() == pb::LOSSY && !shared_.window.is_crowded() &&
        !do_other_links_ail(directory().view(), at->first)) {
      shared_.lossy = at->first;
    }
    const Duration patience = is_link ? kAilingLinkBelievedAfter : kAilingBelievedAfter;
    const bool believed = ailing.is_believed
                              ? now < ailing.until
                              : is_choked || (ails && now - ailing.since >= patience);
    changed |= std::exchange(ailing.is_believed, believed) != believed;
    at = ails || believed ? std::next(at) : ailing_.erase(at);
  }
  return changed;
}

void Links::set_resting(bool rests) {
  if (std::exchange(rests_, rests) == rests) return;
  candidates_.clear();
  log_set_.Clear();
  shared_.news.notify_all();
}

bool Links::finds_jitter() const {
  const Time now = env().now();
  bool any_stalls = false;
  bool any_room = false;
  for (const pb::Member& member : log_set_) {
    const NodeLink* link = find(member.node());
    if (link == nullptr || !link->alive()) continue;
    const Line& line = link->line();
    any_stalls |= line.stalls().are_common(now);
    any_room |= line.stalls().has_room(now);
  }
  return any_stalls && any_room;
}

Task<> Links::keep_choosing() {
  for (;;) {
    shared_.window.note_time(env().now(), appending_.queued(), finds_jitter());
    if (!rests_) choose();
    std::erase_if(links_, [](const auto& entry) { return entry.second.use_count() == 1; });
    co_await shared_.news.wait_until(rests_ && links_.empty() ? kNever : next_renewal());
  }
}

// A manager that has no assignment stored makes one up, which counts only until one has been
// stored.
void Links::note_hand() {
  const pb::ClusterView& view = directory().view();
  if (view.hand() == 0 && hand_number_ != 0) return;
  if (view.hand() == hand_number_ && std::ranges::equal(view.logs(), hand_)) return;
  hand_number_ = view.hand();
  hand_.assign(view.logs().begin(), view.logs().end());
  is_asked_ = hand_ != nodes_in(log_set_);
  prefer(hand_, nodes_in(log_set_));
}

void Links::prefer(std::vector<NodeId> nodes, const std::vector<NodeId>& then) {
  nodes.insert(nodes.end(), then.begin(), then.end());
  if (std::exchange(preferred_, std::move(nodes)) != preferred_) ranked_edition_ = 0;
}

Links::Roll Links::call_roll() const {
  Roll roll;
  for (const pb::Member& member : log_set_) {
    const auto link = links_.find(member.node());
    if (link == links_.end() || !link->second->alive()) {
      roll.silent.push_back(member.node());
    } else {
      ++(link->second->boot() == member.boot() ? roll.answering : roll.restarted);
    }
  }
  return roll;
}

// A silent member may answer again, and if not the managers know best what should replace it.
bool Links::awaits_managers(const Roll& roll) {
  const Time now = env().now();
  const bool has_stalled = std::ranges::any_of(log_set_, [this](const pb::Member& each) {
    return is_stalled(directory().node(each.node()));
  });
  const bool stalls_alone = has_stalled && !are_all_stalled(directory().view());
  silent_since_ = roll.silent.empty() && !stalls_alone ? kNever : std::min(silent_since_, now);
  // If every node has stalled, a move gains nothing, and its commits wait for those same drives.
  if (has_stalled && roll.answering == log_set_.size() && has_log_set())
    return !stalls_alone || now < silent_since_ + kStallsHeardWithin;
  if (roll.silent.empty() || is_asked_ || roll.restarted > 0 || roll.answering < copies())
    return false;
  return std::ranges::all_of(roll.silent, [&](NodeId node) {
    const pb::NodeView* view = directory().node(node);
    return view != nullptr && view->impairment() != pb::STALLED &&
           now < silent_since_ + (view->up() ? kAssignmentAwaitedIfUp : kAssignmentAwaitedIfDown);
  });
}

std::string_view Links::reason_for(const Roll& roll, const LogSet& chosen) const {
  if (roll.restarted > 0) return "restarted";
  if (roll.answering < copies()) return "too_few";
  if (is_asked_) return roll.silent.empty() ? "dealt" : "down";
  if (!roll.silent.empty()) return "silent";
  if (chosen.size() > log_set_.size()) return "vacancy";
  return is_lasting_ ? "ailing" : "outage_over";
}

void Links::count_epoch_change(const LogSet& members) {
  ++epoch_changes_[same_members(members, log_set_) ? "wedged" : reason_];
}

void Links::describe(pb::HostReport& report) const {
  report.set_logs(log_set_.size());
  report.set_hand(hand_number_);
  if (const std::vector<NodeId> own = nodes_in(log_set_);
      is_lasting_ && !is_asked_ && own != hand_) {
    report.mutable_own_logs()->Assign(own.begin(), own.end());
  }
}

void Links::add_epoch_changes(pb::HostReport& report) const {
  for (const auto& [reason, count] : epoch_changes_) {
    pb::EpochChanges& changes = *report.add_epoch_changes();
    changes.set_reason(std::string(reason));
    changes.set_count(count);
  }
}

// The preferred logs, and then the rest by rendezvous hashing, which
// scatters the hosts of a failed node. A slow node comes after all the sound ones.
const std::vector<const pb::NodeView*>& Links::ranked_nodes() {
  std::vector<const pb::NodeView*>& nodes = ranked_;
  const bool changed = note_impairments();
  if (std::exchange(ranked_edition_, directory().edition()) == directory().edition() && !changed) {
    return nodes;
  }
  nodes.clear();
  for (const pb::NodeView& view : directory().view().nodes()) nodes.push_back(&view);
  std::ranges::sort(nodes, {}, [this](const pb::NodeView* view) {
    const pb::Node& node = view->node();
    const auto place = std::ranges::find(preferred_, node.id()) - preferred_.begin();
    return std::tuple(is_last_resort(*view, hand_), is_ailing(node.id()), place,
                      mix(rank_seed_, node.id()));
  });
  return nodes;
}

void Links::choose() {
  note_hand();
  const std::vector<const pb::NodeView*>& ranked = ranked_nodes();
  const Roll roll = call_roll();
  if (awaits_managers(roll)) return;
  std::vector<std::shared_ptr<NodeLink>> candidates;
  std::set<std::string_view> domains;
  LogSet chosen;
  bool decided = true;
  for (const pb::NodeView* view : ranked) {
    const pb::Node& node = view->node();
    if (std::ssize(domains) >= copies() + (is_last_resort(*view, hand_) ? 0 : 1)) break;
    if (domains.contains(node.domain()) || (!view->up() && !links_.contains(node.id()))) continue;
    const NodeLink& link = *candidates.emplace_back(to(node.id()));
    if (link.alive()) {
      pb::Member& member = *chosen.Add();
      member.set_node(node.id());
      member.set_boot(link.boot());
      member.set_log(link.log_id());
    } else if (link.untried() && view->up()) {
      decided = false;
    } else {
      continue;
    }
    domains.insert(node.domain());
  }
  const NodeId spare = chosen.size() > copies() ? chosen.rbegin()->node() : 0;
  shared_.ailing_spare = spare != 0 && is_ailing(spare) ? spare : 0;
  candidates_ = std::move(candidates);
  if (decided) adopt_set(std::move(chosen), roll);
}

// A set that is short of members, or was all that an outage left, yields to the one before it.
void Links::adopt_set(LogSet chosen, const Roll& roll) {
  if (!same_members(chosen, log_set_)) {
    reason_ = reason_for(roll, chosen);
    if (!shared_.holders.empty()) {
      std::vector<std::string> names;
      for (const NodeId node : nodes_in(chosen))
        names.push_back(directory().node(node)->node().name());
      spdlog::info("its disks move to the logs of [{}]: {}", fmt::join(names, ", "), reason_);
    }
    log_set_ = std::move(chosen);
    log_set_changed_.notify_all();
  }
  is_asked_ = false;
  shared_.lacks_logs = log_set_.size() < copies();
  if (shared_.lacks_logs) outage_until_ = env().now() + cluster::kOutageLasts;
  is_lasting_ =
      has_log_set() && log_set_.size() >= std::ssize(hand_) && env().now() >= outage_until_;
  if (is_lasting_) prefer(nodes_in(log_set_), hand_);
}

}  // namespace millpond::appender
