#include "manager/repair/resync.h"

#include <spdlog/spdlog.h>

#include <map>

#include "manager/repair/garbage.h"
#include "manager/repair/loss_finding.h"
#include "protocol/cluster/impairment.h"
#include "protocol/pool/absent_keepers.h"
#include "protocol/pool/blank_member.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::repair {

namespace {

constexpr Duration kRetryPause = 1s;

// The registered nodes of one group, as they were when its record was read.
using Registered = std::map<NodeId, meta::Versioned<pb::Node>>;

// After a power cut every group is resynced at once, so each reads only its own nodes if it can.
Task<Registered> read_nodes(meta::Reader& reader, const cluster::Directory& directory,
                            const pb::Group& group) {
  std::vector<NodeId> ids(group.nodes().begin(), group.nodes().end());
  ids.insert(ids.end(), group.joining().begin(), group.joining().end());
  for (const NodeId id : pool::unheard_in(group, directory)) {
    if (directory.node(id) != nullptr && std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  std::vector<meta::Key<pb::Node>> keys;
  for (const NodeId id : ids) {
    if (const pb::NodeView* known = directory.node(id)) {
      keys.push_back(meta::nodes() / known->node().name());
    }
  }
  Registered registered;
  for (auto& node : co_await reader.get_all(std::move(keys))) {
    if (node) registered[node->record.id()] = *node;
  }
  if (std::ranges::all_of(ids, [&](NodeId id) { return registered.contains(id); })) {
    co_return registered;
  }
  for (auto& node : co_await reader.list(meta::nodes())) registered[node.record.id()] = node;
  co_return registered;
}

bool is_any_verified(const pb::Group& group, const std::vector<NodeId>& nodes,
                     const Registered& registered) {
  return std::ranges::any_of(nodes, [&](NodeId id) {
    return pool::is_verified(group, id, registered.at(id).record.boot());
  });
}

// The most that can be said of a group's registered members that cannot be read.
enum class Absence : uint8_t { kNone, kOverdue, kAwaited };

// A whole copy can be made from one verified member, or else from all that may have a part. One
// that is overdue gives its part if it comes back.
std::vector<NodeId> choose_sources(pool::Peers& peers, const pb::Group& group,
                                   const Registered& registered, Absence& absence) {
  std::vector<NodeId> sources;
  for (const NodeId id : group.nodes()) {
    if (!registered.contains(id)) continue;
    const pb::NodeView* node = peers.directory().node(id);
    if (node == nullptr || !cluster::is_readable(*node)) {
      const bool is_overdue = node != nullptr && node->overdue();
      absence = std::max(absence, is_overdue ? Absence::kOverdue : Absence::kAwaited);
      continue;
    }
    sources.push_back(id);
  }
  const bool verified = is_any_verified(group, sources, registered);
  const auto is_blank = [&](NodeId id) { return pool::is_blank_member(group, id); };
  if (std::ranges::all_of(sources, is_blank) || (absence == Absence::kAwaited && !verified)) {
    throw Error(Code::kUnavailable, "no node that is up is known to have a whole copy");
  }
  return sources;
}

void check_boot(const Registered& registered, NodeId node, const BootId& boot) {
  if (registered.at(node).record.boot() != boot) {
    probe("repair.node_restarted_meanwhile");
    throw Error(Code::kStale, "{} has restarted", registered.at(node).record.name());
  }
}

pb::CatchUpRequest request_to(NodeId node, const pb::Group& group,
                              const std::vector<NodeId>& sources) {
  pb::CatchUpRequest request;
  request.set_node(node);
  request.set_group(group.id());
  request.set_version(group.version());
  for (const NodeId source : sources) {
    if (source != node) request.add_sources(source);
  }
  return request;
}

// What a node could not be given.
struct Gaps {
  std::set<pool::SegmentId> damaged;
  bool unreadable = false;
};

// Goes through the whole group, so that one bad segment does not leave the others uncopied.
Task<Gaps> catch_up_once(pool::Peers& peers, pb::CatchUpRequest request,
                         const Registered& registered) {
  Gaps gaps;
  for (bool more = true; more;) {
    const pb::CatchUpReply reply = co_await catch_up_some(peers, request);
    check_boot(registered, request.node(), reply.boot());
    for (const pb::Member& source : reply.sources()) {
      check_boot(registered, source.node(), source.boot());
    }
    gaps.unreadable |= reply.unreadable();
    for (const pb::SegmentName& name : reply.damaged()) gaps.damaged.insert(pool::id_of(name));
    more = reply.has_next();
  }
  co_return gaps;
}

// A member that is away may have the only good copy of a block. So only a move accepts damage, and
// only to garbage unless `can_go_on`. It then returns false.
Task<bool> catch_up_without_absent(pool::Peers& peers, meta::Client meta,
                                   pb::CatchUpRequest request, const Registered& registered,
                                   bool is_closed, bool can_go_on) {
  Gaps gaps = co_await catch_up_once(peers, request, registered);
  if (gaps.damaged.empty()) co_return true;
  const pool::Nodes sources(request.sources().begin(), request.sources().end());
  if (is_closed && (can_go_on || co_await lack_only_garbage(peers, meta, request.group(), sources,
                                                            gaps.damaged))) {
    request.set_accept_damage(true);
    gaps = co_await catch_up_once(peers, request, registered);
    if (co_await lack_only_garbage(peers, meta, request.group(), {request.node()}, gaps.damaged)) {
      probe("repair.damage_was_garbage");
      co_return true;
    }
    if (can_go_on) {
      probe("repair.moved_past_damage");
      co_return false;
    }
  }
  throw Error(Code::kDamaged,
              "{} segments are damaged, and a node that is down may have good copies",
              gaps.damaged.size());
}

// Read errors are given time to pass. If they last, the node stores what there is, and goes on
// asking its partners for the rest. Returns false if a source that leaves must be kept for that.
Task<bool> catch_up(pool::Peers& peers, meta::Client meta, pb::CatchUpRequest request,
                    const Registered& registered, bool is_closed, bool a_source_leaves) {
  request.set_accept_damage(true);
  request.set_awaits_unreadable(true);
  Time first_error = kNever;
  while (true) {
    const Gaps gaps = co_await catch_up_once(peers, request, registered);
    if (!gaps.unreadable) co_return true;
    probe("repair.source_unreadable");
    first_error = std::min(first_error, peers.env().now());
    if (!request.awaits_unreadable()) {
      co_return !a_source_leaves ||
          (is_closed && co_await lack_only_garbage(peers, meta, request.group(), {request.node()},
                                                   gaps.damaged));
    }
    request.set_awaits_unreadable(peers.env().now() <= first_error + pool::kReadErrorsPass);
    co_await peers.env().sleep(kRetryPause);
  }
}

Task<bool> all_catch_up(Env& env, std::vector<Task<bool>> nodes) {
  co_return std::ranges::all_of(co_await gather(env, std::move(nodes)), std::identity());
}

// The record after `caught_up` have done so.
pb::Group resynced(const pb::Group& group, const std::vector<NodeId>& caught_up,
                   const Registered& registered) {
  pb::Group next = group;
  next.clear_nodes();
  next.clear_boots();
  next.clear_joining();
  next.clear_leaving();
  next.set_closed(false);
  const auto keep = [&](NodeId id, const BootId& old_boot) {
    next.add_nodes(id);
    next.add_boots(std::ranges::count(caught_up, id) > 0 ? registered.at(id).record.boot()
                                                         : old_boot);
  };
  for (int i = 0; i < group.nodes_size(); ++i) {
    if (std::ranges::count(group.leaving(), group.nodes(i)) > 0) continue;
    keep(group.nodes(i), i < group.boots_size() ? group.boots(i) : BootId());
  }
  for (const NodeId id : group.joining()) keep(id, {});
  return next;
}

void note_heard(pb::Group& group, const pb::Node& node) {
  auto& unheard = *group.mutable_unheard();
  unheard.erase(std::remove(unheard.begin(), unheard.end(), node.id()), unheard.end());
  const auto earlier = std::ranges::find(*group.mutable_heard(), node.id(), &pb::Member::node);
  pb::Member& heard = earlier == group.mutable_heard()->end() ? *group.add_heard() : *earlier;
  heard.set_node(node.id());
  heard.set_boot(node.boot());
}

// Has every member copy what it lacks from the unheard nodes that are back, which may then drop it.
Task<> hear(pool::Peers& peers, meta::Client meta, meta::Versioned<pb::Group> found,
            const std::vector<NodeId>& members, const Registered& registered) {
  auto& [group, revision] = found;
  std::vector<NodeId> back;
  for (const NodeId node : pool::unheard_in(group, peers.directory())) {
    if (!registered.contains(node) || !peers.is_up(node)) continue;
    // A pool that cannot list all that it has refuses this.
    if (co_await attempt(catch_up_once(peers, request_to(node, group, {}), registered))) {
      back.push_back(node);
    }
  }
  if (back.empty()) co_return;
  // A node that is no member has been given nothing that can still be committed.
  const bool is_closed = group.closed() || std::ranges::find_first_of(back, members) == back.end();
  std::vector<Task<bool>> copies;
  copies.reserve(members.size());
  for (const NodeId member : members) {
    copies.push_back(catch_up(peers, meta, request_to(member, group, back), registered, is_closed,
                              /*a_source_leaves=*/true));
  }
  if (!co_await all_catch_up(meta.env, std::move(copies))) {
    throw Error(Code::kIo, "a node that has left cannot read a block that no other has");
  }
  for (const NodeId node : back) note_heard(group, registered.at(node).record);
  if (co_await change_group(meta, group, revision)) probe("repair.node_heard");
}

}  // namespace

void note_unheard(pb::Group& group, NodeId node) {
  if (std::ranges::count(group.unheard(), node) == 0) group.add_unheard(node);
}

Task<std::optional<Revision>> change_group(meta::Client meta, pb::Group& record,
                                           Revision revision) {
  record.set_version(record.version() + 1);
  meta::Transaction transaction(meta);
  transaction.expect(meta::groups() / record.id(), revision);
  transaction.put(meta::groups() / record.id(), record);
  co_return co_await transaction.commit();
}

Task<pb::CatchUpReply> catch_up_some(pool::Peers& peers, pb::CatchUpRequest& request) {
  pb::CatchUpReply reply =
      co_await peers.caller(request.node(), pool::Lane::kSmall).call(pool::kCatchUp, request, 2min);
  *request.mutable_from() = reply.next();
  co_return reply;
}

Task<> resync(pool::Peers& peers, meta::Client meta, GroupId id) {
  meta::Reader reader(meta);
  std::optional<meta::Versioned<pb::Group>> found = co_await reader.get(meta::groups() / id);
  if (!found) co_return;
  auto& [group, revision] = *found;
  const Registered registered = co_await read_nodes(reader, peers.directory(), group);

  Absence absence = Absence::kNone;
  const std::vector<NodeId> sources = choose_sources(peers, group, registered, absence);
  const bool someone_is_away = absence != Absence::kNone;
  std::vector<NodeId> behind(group.joining().begin(), group.joining().end());
  for (const NodeId node : sources) {
    if (!pool::is_verified(group, node, registered.at(node).record.boot()) &&
        std::ranges::count(group.leaving(), node) == 0) {
      behind.push_back(node);
    }
  }
  if (behind.empty() && !someone_is_away) co_await hear(peers, meta, *found, sources, registered);
  if (behind.empty() ||
      !std::ranges::all_of(behind, [&](NodeId node) { return registered.contains(node); })) {
    co_return;
  }

  // A segment that a node took before it restarted may be on its way to the partner still, and so
  // be in no inventory. It must not be committed afterwards.
  if (!group.closed() && std::ranges::any_of(behind, [&](NodeId node) {
        return registered.at(node).revision > revision;
      })) {
    const std::optional<Revision> raised = co_await change_group(meta, group, revision);
    if (!raised) co_return;
    revision = *raised;
  }

  const bool a_source_leaves =
      std::ranges::find_first_of(sources, group.leaving()) != sources.end();
  std::vector<Task<bool>> copies;
  for (const NodeId node : behind) {
    pb::CatchUpRequest request = request_to(node, group, sources);
    copies.push_back(someone_is_away
                         ? catch_up_without_absent(peers, meta, std::move(request), registered,
                                                   group.closed(), absence == Absence::kOverdue)
                         : catch_up(peers, meta, std::move(request), registered, group.closed(),
                                    a_source_leaves));
  }
  const bool lacks_live_blocks = !co_await all_catch_up(meta.env, std::move(copies));

  pb::Group next = resynced(group, behind, registered);
  // The sources may all be old. One that leaves may have failed, and listed only a part.
  if (lacks_live_blocks || !is_any_verified(group, sources, registered)) {
    for (const NodeId node : group.nodes()) {
      if (std::ranges::count(sources, node) == 0 || std::ranges::count(group.leaving(), node) > 0) {
        note_unheard(next, node);
        if (peers.directory().node(node) == nullptr) co_await suspect_loss(meta);
      } else if (pool::is_blank_member(group, node)) {
        // Its former pool may have had more, and may only have failed to mount.
        note_heard(next, registered.at(node).record);
        co_await suspect_loss(meta);
      }
    }
  }
  if (co_await change_group(meta, next, revision)) {
    probe(group.closed() ? "repair.move_finished" : "repair.node_verified");
    if (group.closed()) spdlog::info("group {} has moved", id);
  }
}

}  // namespace millpond::repair
