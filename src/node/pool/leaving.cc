#include "node/pool/leaving.h"

#include <algorithm>

#include "protocol/meta/lineage.h"
#include "protocol/pool/absent_keepers.h"
#include "protocol/pool/protocol.h"
#include "runtime/base/probe.h"
#include "storage/pool/copy_reader.h"

namespace millpond::poolstore {
namespace {

constexpr Duration kHandOverTimeout = 30s;

bool is_member(const pb::Group& group, NodeId node) {
  return std::ranges::count(group.nodes(), node) + std::ranges::count(group.joining(), node) > 0;
}

bool is_unheard(const pb::Group& group, NodeId node, const BootId& boot) {
  const auto boot_of = [&](NodeId /*node*/) { return boot; };
  return std::ranges::count(pool::unheard_in(group, boot_of), node) > 0;
}

bool includes(const pb::Group& group, NodeId node, const BootId& boot) {
  return is_member(group, node) || is_unheard(group, node, boot);
}

// The group may have been rebuilt with holes while this node counted as gone. Throws unless every
// member that is up has taken the blocks that it lacked, and one of them has every segment.
Task<> hand_over(pool::Peers& peers, NodeId self, const pb::Group& group) {
  bool is_taken = false;
  for (const NodeId member : group.nodes()) {
    if (!peers.is_up(member)) continue;
    pb::CatchUpRequest request;
    request.set_node(member);
    request.set_group(group.id());
    request.set_version(group.version());
    request.set_leaver(self);
    for (bool more = true; more;) {
      const pb::CatchUpReply reply = co_await peers.caller(member, pool::Lane::kSmall)
                                         .call(pool::kCatchUp, request, kHandOverTimeout);
      if (reply.unreadable()) throw Error(Code::kIo, "a block may yet be read");
      more = reply.has_next();
      is_taken |= !more && pool::is_verified(group, member, reply.boot());
      *request.mutable_from() = reply.next();
    }
  }
  if (!is_taken) throw Error(Code::kUnavailable, "no member that is up is known to be whole");
}

// Restored records may not know which groups came here: see manager/membership/orphans.h.
Task<bool> may_delete(meta::Reader& reader, NodeId self, uint32_t& leap) {
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.deletion_stopped()) co_return false;
  const auto lineage = co_await reader.get(meta::lineage_key());
  leap = lineage ? lineage->record.leap() : 0;
  if (leap == 0) co_return true;
  const auto compared = co_await reader.get(meta::compared() / self);
  co_return compared.has_value() && compared->record.leap() == leap;
}

// All groups, or none unless may_delete(). The copy of the metadata may be waiting for this very
// pool, so this asks for single records that exist: those rest only on their own last changes.
Task<std::vector<pb::Group>> read_groups_to_delete(meta::Client meta, const pb::ClusterView& view,
                                                   NodeId self) {
  // A leap stops deletion, and so changes the cluster's record.
  const Revision unleapt_at = view.leap() == 0 ? view.revision() : 0;
  meta::Reader reader = meta::Reader::certain(meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.deletion_stopped()) co_return {};
  uint32_t leap = 0;
  if (cluster->revision > unleapt_at && !co_await may_delete(reader, self, leap)) co_return {};
  std::vector<meta::Key<pb::Group>> keys;
  for (GroupId id = 1; id <= cluster->record.last_group(); ++id)
    keys.push_back(meta::groups() / id);
  std::vector<pb::Group> groups;
  for (auto& group : co_await reader.get_all(std::move(keys))) {
    if (group) groups.push_back(std::move(group->record));
  }
  co_return groups;
}

// Throws unless the partner gives all of each segment that this pool lacks.
Task<> read_what_is_lacking(Store& store, pool::Peers& peers, meta::Client meta, GroupId group,
                            NodeId partner) {
  pool::GroupRecords groups(peers.directory(), meta);
  pool::CopyReader copies(peers, groups);
  for (pool::SegmentId from;;) {
    const pool::Inventory page =
        co_await peers.inventory(partner, group, from, pool::kInventoryPage, true);
    const pb::GroupView* view = groups.find(group);
    if (view == nullptr || !pool::is_verified(view->group(), partner, page.boot)) {
      throw Error(Code::kStale, "the partner has restarted");
    }
    for (const pool::StoredSegment& segment : page.segments) {
      const Name name{group, segment.id};
      if (store.blocks_in(name) > 0 && !store.bad_blocks().contains(name)) continue;
      pool::SealedBlocks blocks(segment.blocks);
      co_await copies.ask({partner}, name.address(), blocks, pool::Purpose::kUpkeep);
      if (!is_complete(blocks)) throw Error(Code::kDamaged, "the partner lacks blocks too");
    }
    if (page.segments.size() < pool::kInventoryPage) co_return;
    from = successor(page.segments.back().id);
  }
}

// What the index hides may be of any group. So each must be whole without this node: it has been
// rebuilt, or else a partner shows that it has what this pool lacks. If those that were
// called whole may be old, only the maps can tell.
Task<> erase_bad_sectors_if_unneeded(Store& store, pool::Peers& peers, meta::Client meta,
                                     const BootId& boot, const AwaitUnneeded& await_unneeded) {
  const auto whole_partner = [&](const pb::Group& group) -> NodeId {
    const auto found = std::ranges::find_if(group.nodes(), [&](NodeId id) {
      return id != store.id() && peers.is_up(id) &&
             pool::is_verified(group, id, peers.directory().node(id)->node().boot());
    });
    return found == group.nodes().end() ? 0 : *found;
  };
  const auto stays_in = [&](const pb::Group& group) {
    return !group.closed() && std::ranges::count(group.nodes(), store.id()) > 0;
  };
  const auto is_needed = [&](const pb::Group& group) {
    return (is_member(group, store.id()) && !stays_in(group)) || whole_partner(group) == 0;
  };
  const auto was_left_out = [&](const pb::Group& group) {
    return is_unheard(group, store.id(), boot);
  };
  if (std::ranges::any_of(peers.directory().view().groups(), is_needed, &pb::GroupView::group))
    co_return;
  const std::vector<pb::Group> groups =
      co_await read_groups_to_delete(meta, peers.directory().view(), store.id());
  if (groups.empty() || std::ranges::any_of(groups, is_needed)) co_return;
  if (std::ranges::any_of(groups, was_left_out)) {
    if (!await_unneeded) co_return;
    co_await await_unneeded(store.id());
  }
  for (const pb::Group& group : groups) {
    if (!stays_in(group)) continue;
    const NodeId partner = whole_partner(group);
    if (partner == 0) co_return;
    co_await read_what_is_lacking(store, peers, meta, group.id(), partner);
  }
  co_await store.erase_bad_sectors();
}

// The node reads the record itself, so no order that was delayed can make it drop a group.
Task<> drop_if_left(Store& store, pool::Peers& peers, meta::Client meta, const BootId& boot,
                    GroupId id) {
  meta::Reader reader = meta::Reader::certain(meta);
  const auto group = co_await reader.get(meta::groups() / id);
  uint32_t leap = 0;
  if ((group && includes(group->record, store.id(), boot)) ||
      !co_await may_delete(reader, store.id(), leap)) {
    co_return;
  }
  if (!group && leap == 0) co_return;
  if (group) co_await hand_over(peers, store.id(), group->record);
  probe("poolstore.group_dropped");
  // One with no record was made after the backup.
  co_await store.drop(
      id, group ? static_cast<uint32_t>(group->record.version()) : meta::first_count(leap));
}

}  // namespace

Task<> drop_groups_left(Store& store, pool::Peers& peers, meta::Client meta, BootId boot,
                        AwaitUnneeded await_unneeded) {
  const cluster::Directory& directory = peers.directory();
  while (true) {
    std::vector<GroupId> left;
    for (const auto& [id, held] : store.groups()) {
      const pb::GroupView* view = directory.group(id);
      const bool has_left = view == nullptr
                                ? held.version < meta::first_count(directory.view().leap())
                                : view->group().version() >= held.version &&
                                      !includes(view->group(), store.id(), boot);
      if (held.bytes > 0 && has_left) left.push_back(id);
    }
    for (const GroupId id : left) co_await attempt(drop_if_left(store, peers, meta, boot, id));
    if (store.has_bad_sectors()) {
      co_await attempt(erase_bad_sectors_if_unneeded(store, peers, meta, boot, await_unneeded));
    }
    co_await meta.env.sleep(1s);
  }
}

}  // namespace millpond::poolstore
