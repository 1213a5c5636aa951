// Commands about nodes, hosts and the cluster as a whole.
#include "manager/commands.h"
#include "repair/assessment.h"
#include "repair/check.h"

namespace millpond::manager {
namespace {

template <class Record>
Task<Record> resolve_member(Context& context, const pb::MemberRequest& request,
                            std::string_view role, meta::Prefix<Record> prefix) {
  meta::check_name(request.name());
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  const auto member = co_await reader.get(prefix / request.name());
  if (!member) throw no_such_member(role, request.name());
  co_return member->record;
}

Task<bool> try_drain(Context& context, const pb::Node& seen, bool draining) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader(context.meta);
  auto node = co_await reader.get(key);
  if (!node || node->record.id() != seen.id()) throw no_such_member("node", seen.name());
  if (node->record.draining() == draining) co_return true;
  node->record.set_draining(draining);
  meta::Transaction transaction(context.meta);
  transaction.expect(key, node->revision);
  transaction.put(key, node->record);
  co_return (co_await transaction.commit()).has_value();
}

void check_removable(const Context& context, const pb::Node& node, bool force) {
  if (!context.liveness.settled()) throw Error(Code::kUnavailable, "the manager has just started");
  const repair::Holdings holdings = repair::holdings_of(node.id(), context.overview.plain_view(),
                                                        context.liveness.last_pool_reports());
  if (context.liveness.node_up(node.boot())) {
    if (!node.draining()) {
      throw Error(Code::kBusy, "node {0} is up; empty it first with `millpond node drain {0}`",
                  node.name());
    }
    if (holdings.groups != 0) {
      throw Error(Code::kBusy, "node {} still holds {} placement groups; {}", node.name(),
                  holdings.groups,
                  holdings.obstacle.empty() ? "wait for it to drain" : holdings.obstacle);
    }
  } else if (holdings.sole_groups != 0 && !force) {
    throw Error(Code::kBusy,
                "node {} may have the only whole copy of {} placement groups; bring it or its "
                "partners back, or give them up with --force",
                node.name(), holdings.sole_groups);
  }
}

// An epoch may hold records on any of its members. A node that is up is waited for. One that is
// down may go if it leaves the others whole, since a takeover can be waiting for just that.
Task<> check_log_is_spare(const Context& context, meta::Reader& reader, pb::Node node) {
  std::set<NodeId> up;
  for (const pb::Node& each : context.roster.records().nodes) {
    if (context.liveness.node_up(each.boot())) up.insert(each.id());
  }
  const auto needs_it = [&](const pb::Epoch& epoch) {
    const auto other_is_down = [&](NodeId id) { return id != node.id() && !up.contains(id); };
    return std::ranges::count(epoch.members(), node.id(), &pb::Member::node) != 0 &&
           (up.contains(node.id()) ||
            std::ranges::any_of(epoch.members(), other_is_down, &pb::Member::node));
  };
  size_t disks = 0;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (std::ranges::any_of(disk.epochs(), needs_it)) ++disks;
  });
  if (disks == 0) co_return;
  throw Error(Code::kBusy, "{} disks may have writes in the log of node {}; {}", disks, node.name(),
              up.contains(node.id())
                  ? "wait for their hosts to destage them"
                  : "bring it or its partners back, or give those up with --force");
}

Task<bool> try_remove_node(Context& context, const pb::Node& seen, bool force) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader(context.meta);
  const auto node = co_await reader.get(key);
  if (!node || node->record.id() != seen.id()) co_return true;
  co_await context.roster.refresh(kOperatorPatience);
  check_removable(context, node->record, force);
  if (!force) co_await check_log_is_spare(context, reader, node->record);
  meta::Transaction transaction(context.meta);
  transaction.expect(key, node->revision);
  transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_remove_host(Context& context, const pb::Host& seen) {
  const meta::Key<pb::Host> key = meta::hosts() / seen.name();
  meta::Reader reader(context.meta);
  const auto host = co_await reader.get(key);
  if (!host) co_return true;
  if (!context.liveness.settled()) throw Error(Code::kUnavailable, "the manager has just started");
  if (host->record.session() != seen.session() || context.liveness.host_up(seen.session())) {
    throw Error(Code::kBusy, "host {} is up; stop it first", seen.name());
  }
  if (const auto owned = co_await reader.list(meta::owned_by(seen.name())); !owned.empty()) {
    throw Error(Code::kBusy, "host {} still owns {} disks; they move once another host is up",
                seen.name(), owned.size());
  }
  meta::Transaction transaction(context.meta);
  transaction.expect(key, host->revision);
  transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_resume_deletion(Context& context, Revision seen) {
  meta::Reader reader(context.meta);
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || !cluster->record.deletion_stopped()) co_return true;
  if (cluster->revision > seen) {
    throw Error(Code::kBusy, "the cluster's record changed meanwhile; see `millpond status`");
  }
  cluster->record.clear_deletion_stopped();
  meta::Transaction transaction(context.meta);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  co_return (co_await transaction.commit()).has_value();
}

}  // namespace

Task<pb::AdminDone> drain_node(Context& context, pb::MemberRequest request) {
  pb::Node seen = co_await resolve_member(context, request, "node", meta::nodes());
  co_await converge(context, [&] { return try_drain(context, seen, !request.cancel()); });
  co_return {};
}

Task<pb::AdminDone> remove_node(Context& context, pb::MemberRequest request) {
  const pb::Node seen = co_await resolve_member(context, request, "node", meta::nodes());
  co_await converge(context, [&] { return try_remove_node(context, seen, request.force()); });
  co_return {};
}

Task<pb::AdminDone> remove_host(Context& context, pb::MemberRequest request) {
  const pb::Host seen = co_await resolve_member(context, request, "host", meta::hosts());
  co_await converge(context, [&] { return try_remove_host(context, seen); });
  co_return {};
}

Task<pb::AdminDone> resume_deletion(Context& context, pb::ResumeDeletionRequest request) {
  const Revision seen = request.intent().revision();
  co_await converge(context, [&] { return try_resume_deletion(context, seen); });
  co_return {};
}

Task<pb::CheckReport> check(Context& context, pb::CheckRequest /*request*/) {
  co_await context.roster.refresh(kOperatorPatience);
  if (context.overview.directory().view().copies() == 0) {
    throw Error(Code::kUnavailable, "the manager has just started");
  }
  repair::CheckReport copies;
  co_await repair::check_copies(context.network, context.overview.directory(), copies);
  pb::CheckReport report;
  report.set_bytes(copies.checked_bytes);
  report.set_mended(copies.mended_segments);
  for (const std::string& problem : copies.problems) report.add_faults(problem);
  const pb::ClusterView before_walk = context.overview.directory().view();
  const cleaner::MapReport maps = co_await context.cleaner.check_maps(copies.damaged);
  if (maps.problems.empty()) co_await repair::reuse_lost_groups(before_walk, context.meta);
  report.set_layers(maps.layers);
  for (const std::string& problem : maps.problems) report.add_faults(problem);
  co_return report;
}

}  // namespace millpond::manager
