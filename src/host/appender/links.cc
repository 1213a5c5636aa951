#include "host/appender/links.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "host/appender/history.h"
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

// It serves only to keep writes going, never as the spare. A log may answer though its node's pool
// has failed, and that node is about to be stopped.
bool is_last_resort(const pb::NodeView& view) {
  return view.node().draining() || view.ailment() == pb::STALLED;
}

}  // namespace

bool same_members(const LogSet& a, const LogSet& b) {
  return std::ranges::equal(a, b, [](const pb::Member& x, const pb::Member& y) {
    return x.node() == y.node() && x.boot() == y.boot();
  });
}

Links::Links(rpc::Network& network, cluster::Directory& directory, const std::string& host,
             SessionId session)
    : shared_{.network = network, .directory = directory, .session = session},
      rank_seed_(checksum(bytes_in(host))),
      tasks_(network.env()) {
  tasks_.spawn(keep_choosing());
}

std::shared_ptr<NodeLink> Links::to(NodeId node) {
  std::shared_ptr<NodeLink>& link = links_[node];
  if (!link) link = std::make_shared<NodeLink>(shared_, node);
  return link;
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
  if (const auto found = tenants().find(after.id()); found != tenants().end()) {
    found->second->on_destaged(after.destaged());
  }
  for (const NodeId node : members_of(before)) {
    if (const auto found = links_.find(node); found != links_.end())
      found->second->release(release);
  }
}

// If the queue is on this host's own link, a third copy only lengthens it.
Duration Links::hedge_delay() const {
  return std::max(appending_.patience(),
                  shared_.window.is_congested() ? kHedgeDelayIfCongested : 0ns);
}

bool Links::is_ailing(NodeId node) const {
  const auto found = ailing_.find(node);
  return found != ailing_.end() && found->second.is_believed;
}

// Returns whether is_ailing has changed for any node.
bool Links::note_ailments() {
  const Time now = env().now();
  bool changed = false;
  for (const pb::Member& member : log_set_) ailing_.try_emplace(member.node(), Ailing{now, now});
  for (auto at = ailing_.begin(); at != ailing_.end();) {
    Ailing& ailing = at->second;
    const pb::NodeView* view = directory().node(at->first);
    // It answers renewals, which are small, or it would not be in the set.
    const pb::Sighting* own = directory().sighting(at->first);
    const bool is_choked = own != nullptr && own->ailment() == pb::UNREACHABLE;
    const bool ails = is_choked || (view != nullptr && view->ailment() != pb::SOUND);
    if (ails) ailing.until = now + kAilingRememberedFor;
    const bool is_link = ails && !is_choked && view->ailment() <= pb::SLOW_LINK;
    if (is_link && shared_.window.is_crowded()) ailing.since = now;
    // Once it is spared, only long calls show whether it is still narrow.
    if (is_link && !shared_.window.is_crowded()) shared_.directory.suspect(at->first);
    const Duration patience = is_link ? kAilingLinkBelievedAfter : kAilingBelievedAfter;
    const bool believed = ailing.is_believed
                              ? now < ailing.until
                              : is_choked || (ails && now - ailing.since >= patience);
    changed |= std::exchange(ailing.is_believed, believed) != believed;
    at = ails || believed ? std::next(at) : ailing_.erase(at);
  }
  return changed;
}

Task<> Links::keep_choosing() {
  for (;;) {
    shared_.window.note_time(env().now(), appending_.queued());
    choose();
    std::erase_if(links_, [](const auto& entry) { return entry.second.use_count() == 1; });
    co_await shared_.news.wait_until(next_renewal(env().now()));
  }
}

// The logs that the managers dealt to this host, and then the rest by rendezvous hashing, which
// scatters the hosts of a failed node. A slow node comes after all the sound ones.
const std::vector<const pb::NodeView*>& Links::ranked_nodes() {
  std::vector<const pb::NodeView*>& nodes = ranked_;
  const bool changed = note_ailments();
  if (std::exchange(ranked_edition_, directory().edition()) == directory().edition() && !changed) {
    return nodes;
  }
  nodes.clear();
  for (const pb::NodeView& view : directory().view().nodes()) nodes.push_back(&view);
  std::ranges::sort(nodes, {}, [this](const pb::NodeView* view) {
    const pb::Node& node = view->node();
    const auto& dealt = directory().view().logs();
    const auto place = std::ranges::find(dealt, node.id()) - dealt.begin();
    return std::tuple(is_last_resort(*view), is_ailing(node.id()), place,
                      mix(rank_seed_, node.id()));
  });
  return nodes;
}

void Links::choose() {
  std::vector<std::shared_ptr<NodeLink>> candidates;
  std::set<std::string_view> domains;
  LogSet chosen;
  std::vector<std::string> names;
  bool settled = true;
  for (const pb::NodeView* view : ranked_nodes()) {
    const pb::Node& node = view->node();
    if (std::ssize(domains) >= copies() + (is_last_resort(*view) ? 0 : 1)) break;
    if (domains.contains(node.domain()) || (!view->up() && !links_.contains(node.id()))) continue;
    const NodeLink& link = *candidates.emplace_back(to(node.id()));
    if (link.alive()) {
      pb::Member& member = *chosen.Add();
      member.set_node(node.id());
      member.set_boot(link.boot());
      member.set_log(link.log_id());
      names.push_back(node.name());
    } else if (link.untried()) {
      settled = false;
    } else {
      continue;
    }
    domains.insert(node.domain());
  }
  const NodeId spare = chosen.size() > copies() ? chosen.rbegin()->node() : 0;
  shared_.ailing_spare = spare != 0 && is_ailing(spare) ? spare : 0;
  candidates_ = std::move(candidates);
  if (settled && !same_members(chosen, log_set_)) {
    if (!shared_.tenants.empty()) {
      spdlog::info("its disks move to the logs of [{}]", fmt::join(names, ", "));
    }
    log_set_ = std::move(chosen);
    log_set_changed_.notify_all();
  }
}

}  // namespace millpond::appender
