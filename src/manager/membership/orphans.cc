#include "manager/membership/orphans.h"

#include <algorithm>
#include <set>

#include "protocol/pool/blank_member.h"
#include "protocol/pool/image_groups.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kInterval = 100ms;
constexpr size_t kParallelCommits = 16;

Task<bool> change(meta::Client meta, meta::Versioned<pb::Group> group) {
  const meta::Key<pb::Group> key = meta::groups() / group.record.id();
  group.record.set_version(group.record.version() + 1);
  meta::Transaction transaction(meta);
  transaction.expect(key, group.revision);
  transaction.put(key, group.record);
  co_return (co_await transaction.commit()).has_value();
}

Task<> make_member(meta::Client meta, GroupId id, NodeId node) {
  for (;;) {
    auto group = co_await meta::Reader(meta).get(meta::groups() / id);
    if (!group || std::ranges::count(group->record.nodes(), node) != 0) co_return;
    pb::Group& record = group->record;
    record.add_nodes(node);
    // No member is known to have all of it any more, and a move would copy only a part.
    for (const NodeId member : record.nodes()) {
      if (!pool::is_blank_member(record, member)) pool::set_boot_of(record, member, "");
    }
    record.clear_joining();
    record.clear_leaving();
    record.set_closed(false);
    if (co_await change(meta, std::move(*group))) co_return probe("manager.stray_copy_found");
  }
}

Task<> compare(meta::Client meta, pb::PoolReport report, uint32_t leap) {
  const meta::Key<pb::Compared> key = meta::compared() / report.node();
  meta::Reader reader = meta::Reader::certain(meta);
  auto mark = (co_await reader.get(key)).value_or(meta::Versioned<pb::Compared>{});
  if (mark.record.leap() >= leap) co_return;
  std::set<GroupId> held;
  for (const auto& [id, bytes] : report.group_bytes()) held.insert(id);
  std::vector<Task<>> changes;
  changes.reserve(held.size());
  for (const GroupId id : held) changes.push_back(make_member(meta, id, report.node()));
  co_await run_all(meta.env, std::move(changes), kParallelCommits);

  mark.record.set_leap(leap);
  meta::Transaction transaction(meta);
  transaction.expect(key, mark.revision);
  transaction.put(key, mark.record);
  if (!co_await transaction.commit()) throw Error(Code::kStale, "another manager compared it");
}

}  // namespace

std::optional<pb::Group> trimmed(const pb::Group& group, const Roster::Records& records,
                                 const std::function<bool(const BootId&)>& is_up) {
  const int copies =
      group.for_images() ? pool::kImageCopies : static_cast<int>(records.cluster.copies());
  if (group.nodes_size() <= copies || !group.joining().empty()) return std::nullopt;
  const auto is_absent = [&](const pb::Node& node) {
    return std::ranges::count(group.nodes(), node.id()) > 0 && !is_up(node.boot());
  };
  // Repair decides whether that one is waited for.
  if (!group.for_images() && std::ranges::any_of(records.nodes, is_absent)) return std::nullopt;
  pb::Group next = group;
  next.clear_nodes();
  next.clear_boots();
  std::set<std::string_view> domains;
  for (int i = group.boots_size() - 1; i >= 0 && next.nodes_size() < copies; --i) {
    const auto node = std::ranges::find(records.nodes, group.nodes(i), &pb::Node::id);
    if (node == records.nodes.end() || node->boot() != group.boots(i) || !is_up(node->boot()) ||
        !domains.insert(node->domain()).second) {
      continue;
    }
    next.add_nodes(node->id());
    next.add_boots(node->boot());
  }
  return next.nodes_size() == copies ? std::optional(next) : std::nullopt;
}

Task<> gather_orphans(meta::Client meta, const Roster& roster, const Liveness& liveness,
                      std::function<bool()> is_mine) {
  std::map<NodeId, uint32_t> compared_at;
  const auto is_up = [&](const BootId& boot) { return liveness.node_up(boot); };
  for (;; co_await meta.env.sleep(kInterval)) {
    const Roster::Records& records = roster.records();
    const uint32_t leap = records.leap;
    if (leap == 0 || !is_mine()) continue;
    std::vector<pb::PoolReport> reports;
    for (const pb::Node& node : records.nodes) {
      if (compared_at[node.id()] == leap) continue;
      const auto report = liveness.last_pool_reports().find(node.id());
      // A pool that has failed may not have read all of its index.
      if (report != liveness.last_pool_reports().end() && report->second.boot() == node.boot() &&
          report->second.failure().empty()) {
        reports.push_back(report->second);
      }
    }
    std::vector<Task<Result<bool>>> trims;
    for (const auto& [group, revision] : records.groups) {
      if (std::optional<pb::Group> next = trimmed(group, records, is_up)) {
        trims.push_back(attempt(change(meta, {std::move(*next), revision})));
      }
    }
    co_await gather(meta.env, std::move(trims));
    for (const pb::PoolReport& report : reports) {
      if (co_await attempt(compare(meta, report, leap))) compared_at[report.node()] = leap;
    }
  }
}

}  // namespace millpond::manager
