#include "manager/repair/check.h"

#include <set>

#include "manager/repair/picture.h"
#include "manager/repair/resync.h"
#include "protocol/pool/blank_member.h"
#include "protocol/pool/lost_sectors.h"
#include "runtime/io/task_group.h"
#include "storage/pool/copy_reader.h"

namespace millpond::repair {

namespace {

struct Findings {
  CheckReport& report;
  std::set<std::string> problems;
  std::set<GroupId> damaged_groups;
  bool is_first_pass = true;
};

Task<> check_copy(pool::Peers& peers, const pb::Node& node, const pb::Group& group, bool audit,
                  Findings& findings) {
  CheckReport& report = findings.report;
  pb::CatchUpRequest request;
  request.set_node(node.id());
  request.set_group(group.id());
  request.set_version(group.version());
  request.set_scrub(true);
  request.set_audit(audit);
  Place& place = report.places[node.id()];
  if (findings.is_first_pass && place.group == group.id()) {
    *request.mutable_from() = pool::name_of(place.segment);
  }
  for (const NodeId partner : group.nodes()) {
    if (partner != node.id() && peers.is_up(partner)) request.add_sources(partner);
  }
  while (true) {
    const pb::CatchUpReply reply = co_await catch_up_some(peers, request);
    request.clear_audit();
    report.checked_bytes += reply.checked_bytes();
    report.mended_segments += reply.mended_segments();
    for (const pb::SegmentName& name : reply.damaged()) report.damaged.insert(pool::id_of(name));
    if (!reply.damaged().empty()) findings.damaged_groups.insert(group.id());
    if (reply.damaged_size() + reply.uncopied_size() > 0) report.faulty_groups.insert(group.id());
    if (!reply.uncopied().empty() && !pool::is_verified(group, node.id(), reply.boot())) {
      throw Error(Code::kNoSpace, "its pool has no room for the copies that it lacks");
    }
    for (const pb::SegmentName& name : reply.uncopied()) {
      Lack& lack = report.uncopied[pool::id_of(name)];
      lack.group = group.id();
      lack.nodes[node.id()] = node.name();
    }
    if (!reply.has_next()) co_return;
    if (findings.is_first_pass) place = {group.id(), pool::id_of(reply.next())};
  }
}

// Returns whether it could.
Task<bool> try_check_copy(pool::Peers& peers, const pb::Node& node, const pb::Group& group,
                          bool audit, Findings& findings) {
  Result<> checked = std::unexpected(Error(Code::kUnavailable, "it is down"));
  // The first try may only find out that its connection was to a boot that has lost power.
  for (int tries = 0; tries < 2 && peers.is_up(node.id()); ++tries) {
    if (tries > 0) co_await peers.env().sleep(250ms);
    checked = co_await attempt(check_copy(peers, node, group, audit, findings));
    if (checked) co_return true;
    if (checked.error().code() != Code::kUnavailable) break;
  }
  findings.report.faulty_groups.insert(group.id());
  findings.problems.insert(fmt::format("not all copies on {} could be checked: {}", node.name(),
                                       checked.error().what()));
  co_return false;
}

Task<> check_node(pool::Peers& peers, pb::Node node, const std::set<GroupId>& ids, bool audit,
                  Findings& findings) {
  Place& place = findings.report.places[node.id()];
  for (const GroupId id : ids) {
    if (findings.is_first_pass && id < place.group) continue;
    const pb::GroupView* view = peers.directory().group(id);
    if (view == nullptr || std::ranges::count(view->group().nodes(), node.id()) == 0) continue;
    const pb::Group group = view->group();
    // An audit that fails must not leave its group unread.
    if (!std::exchange(audit, false) ||
        !co_await try_check_copy(peers, node, group, true, findings)) {
      co_await try_check_copy(peers, node, group, false, findings);
    }
    if (findings.is_first_pass) place = {id + 1};
  }
}

Task<> check_groups(pool::Peers& peers, std::set<GroupId> ids, bool audit, Findings& findings) {
  std::vector<Task<>> nodes;
  for (const pb::NodeView& view : peers.directory().view().nodes()) {
    nodes.push_back(check_node(peers, view.node(), ids, audit, findings));
  }
  co_await run_all(peers.env(), std::move(nodes));
}

// Asks each member by itself, since one that cannot store what it lacks stays without it.
Task<std::vector<cleaner::Fault>> damage_in(rpc::Network& network, cluster::Directory& directory,
                                            meta::Client meta, pool::StoredSegment segment) {
  using cleaner::Harm;
  pool::Peers peers(network, directory);
  pool::GroupRecords groups(directory, meta);
  pool::CopyReader copies(peers, groups);
  pool::Nodes members;
  if (const pb::GroupView* view = directory.group(segment.group)) {
    members.assign(view->group().nodes().begin(), view->group().nodes().end());
  }
  std::vector<size_t> good(segment.blocks);
  size_t asked = 0;
  bool is_certain = true;
  cleaner::Fault partial{"has blocks of which some sectors are lost", Harm::kLost,
                         std::set<uint32_t>()};
  for (const NodeId node : members) {
    if (directory.node(node) == nullptr) continue;
    pool::SealedBlocks blocks(segment.blocks);
    pool::CopyReader::Answers answers;
    if (peers.is_up(node)) {
      answers = co_await copies.ask({node}, {segment.id, segment.group, 0}, blocks,
                                    pool::Purpose::kUpkeep);
      ++asked;
    }
    is_certain &=
        pool::is_complete(blocks) || (!answers.damaged.empty() && answers.unreadable.empty());
    for (uint32_t slot = 0; slot < segment.blocks; ++slot) {
      if (blocks[slot].data.empty()) continue;
      ++good[slot];
      if (!pool::has_lost_sectors(blocks[slot].seal.tag())) continue;
      partial.slots->insert(slot);
      partial.lost[slot] |= pool::lost_in(blocks[slot].seal.tag());
    }
  }
  cleaner::Fault none{"has blocks that are damaged in every copy within reach",
                      is_certain ? Harm::kLost : Harm::kOutOfReach, std::set<uint32_t>()};
  cleaner::Fault some{"has bad blocks that could not be mended from their good copy", Harm::kNone,
                      std::set<uint32_t>()};
  for (uint32_t slot = 0; slot < segment.blocks; ++slot) {
    if (good[slot] == 0 || good[slot] < asked) (good[slot] == 0 ? none : some).slots->insert(slot);
  }
  co_return std::vector{std::move(none), std::move(some), std::move(partial)};
}

Task<std::vector<cleaner::Fault>> as_faults(Task<std::string> fault) {
  std::string what = co_await fault;
  if (what.empty()) co_return {};
  co_return std::vector{cleaner::Fault{std::move(what)}};
}

}  // namespace

cleaner::Suspects suspects_of(rpc::Network& network, cluster::Directory& directory,
                              meta::Client meta, const CheckReport& report) {
  cleaner::Suspects suspects;
  for (const auto& [id, lack] : report.uncopied) {
    suspects[id] = [&network, &directory, lack](pool::StoredSegment segment) {
      return as_faults(fault_of(network, directory, segment.id, lack));
    };
  }
  for (const pool::SegmentId id : report.damaged) {
    suspects[id] = std::bind_front(damage_in, std::ref(network), std::ref(directory), meta);
  }
  return suspects;
}

Task<> check_copies(rpc::Network& network, cluster::Directory& directory, CheckReport& report) {
  pool::Peers peers(network, directory);
  Findings findings{.report = report, .damaged_groups = report.faulty_groups};
  // It may be an audit that failed.
  const bool audits_again = !report.faulty_groups.empty();
  std::set<GroupId> all;
  for (const pb::GroupView& view : directory.view().groups()) all.insert(view.group().id());
  co_await check_groups(peers, std::move(all), true, findings);
  // The good copy may be on a partner that was away, or has joined since.
  report.damaged.clear();
  findings.is_first_pass = false;
  co_await check_groups(peers, std::exchange(findings.damaged_groups, {}), audits_again, findings);
  const Picture picture(directory.view(), {});
  for (const GroupState& group : picture.groups) {
    if (!picture.returned(group).empty()) {
      findings.problems.insert(
          "what a node has brought back is not copied from it yet: see `millpond status`");
    }
    // Whether a group with no copy left held anything is for the maps to say.
    const int left = picture.registered_members(group);
    if (left == 0 || left == group.record.nodes_size()) continue;
    findings.problems.insert(
        "copies on a node that was wiped or removed are not rebuilt yet: see `millpond status`");
  }
  report.problems.insert(report.problems.end(), findings.problems.begin(), findings.problems.end());
}

Task<std::string> fault_of(rpc::Network& network, cluster::Directory& directory,
                           pool::SegmentId segment, Lack lack) {
  pool::Peers peers(network, directory);
  for (const auto& [node, name] : lack.nodes) {
    const auto found = co_await attempt(peers.inventory(node, lack.group, segment, 1));
    if (found && !found->segments.empty() && found->segments.front().id == segment) continue;
    co_return fmt::format(
        "has no copy on {}, whose pool has no room for it: delete data or add a node, and check "
        "again",
        name);
  }
  co_return "";
}

Task<> reuse_lost_groups(pb::ClusterView view, meta::Client meta) {
  const Picture picture(view, {});
  for (const GroupState& group : picture.groups) {
    if (!picture.is_orphaned(group)) continue;
    if (picture.registered_members(group) > 0) {
      // What the blank pools have been given is all that is needed, so they count as old copies.
      pb::Group record = group.record;
      for (const NodeId id : group.record.nodes()) pool::set_boot_of(record, id, "");
      co_await change_group(meta, record, group.revision);
      continue;
    }
    pb::Group record;
    record.set_id(group.record.id());
    record.set_version(group.record.version());
    // One of them may have come back during the walk, and be the reason that nothing was missing.
    *record.mutable_unheard() = group.record.unheard();
    *record.mutable_heard() = group.record.heard();
    for (const NodeId id : group.record.nodes()) note_unheard(record, id);
    for (std::vector<NodeId> members; members.size() < picture.copies;) {
      const NodeState* home = picture.find_home(members, 0);
      if (home == nullptr) co_return;
      members.push_back(home->id);
      record.add_nodes(home->id);
      record.add_boots(home->boot);
    }
    co_await change_group(meta, record, group.revision);
  }
}

}  // namespace millpond::repair
