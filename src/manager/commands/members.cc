// Commands about nodes, hosts and the cluster as a whole.
#include <fmt/format.h>

#include <ranges>

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/repair/assessment.h"
#include "protocol/cluster/figures.h"
#include "protocol/log/protocol.h"
#include "protocol/meta/away.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/lineage.h"
#include "protocol/meta/marks.h"
#include "protocol/meta/readers.h"
#include "protocol/meta/removed_nodes.h"
#include "protocol/meta/skipping.h"

namespace millpond::manager {
namespace {

constexpr Duration kProofTimeout = 1s;
constexpr Duration kFenceTimeout = log::kLease + 4s;

// The nodes that have just answered, with a sound log and pool, in the boot that is on record.
using Witnesses = std::map<NodeId, BootId>;

template <class Record>
Task<Record> resolve_member(Context& context, const pb::MemberRequest& request,
                            std::string_view role, meta::Prefix<Record> prefix) {
  meta::check_name(request.name());
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  const auto member = co_await reader.get(prefix / request.name());
  if (!member) throw no_such_member(role, request.name());
  co_return member->record;
}

Task<bool> try_change_node(Context& context, const pb::Node& seen,
                           std::function<void(pb::Node&)> change) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader(context.meta);
  auto node = co_await reader.get(key);
  if (!node || node->record.id() != seen.id()) throw no_such_member("node", seen.name());
  const std::string before = node->record.SerializeAsString();
  change(node->record);
  if (node->record.SerializeAsString() == before) co_return true;
  meta::Transaction transaction(context.meta);
  transaction.expect(key, node->revision);
  transaction.put(key, node->record);
  co_return (co_await transaction.commit()).has_value();
}

// The first call may only find out that its connection was to an earlier boot.
Task<Result<pb::Figures>> ask_figures(rpc::Network& network, std::string address) {
  const auto ask = [&] {
    return attempt(network.peer(address).call(cluster::kFigures, {}, kProofTimeout));
  };
  const Time deadline = network.env().now() + kProofTimeout;
  Result<pb::Figures> figures = co_await ask();
  while (!figures && network.env().now() < deadline) {
    co_await network.env().sleep(50ms);
    figures = co_await ask();
  }
  co_return figures;
}

Task<> call_witness(rpc::Network& network, pb::Node node, Witnesses& witnesses) {
  const auto log = co_await ask_figures(network, node.log_address());
  if (!log || log->log().boot() != node.boot() || !log->log().failure().empty()) co_return;
  const auto pool = co_await ask_figures(network, node.pool_address());
  if (!pool || pool->pool().boot() != node.boot() || !pool->pool().failure().empty()) co_return;
  witnesses.emplace(node.id(), node.boot());
}

// Heartbeats will not do: a node counts as up for kSilence after its last, which may itself have
// been long on its way. Marks as down those that give no answer.
Task<Witnesses> call_witnesses(rpc::Network& network, pb::ClusterView& view) {
  Witnesses witnesses;
  std::vector<Task<>> calls;
  for (const pb::NodeView& node : view.nodes()) {
    if (node.up()) calls.push_back(call_witness(network, node.node(), witnesses));
  }
  co_await run_all(network.env(), std::move(calls));
  for (pb::NodeView& node : *view.mutable_nodes())
    node.set_up(witnesses.contains(node.node().id()));
  co_return witnesses;
}

void check_pool_is_spare(const Context& context, const pb::ClusterView& view, const pb::Node& node,
                         bool force) {
  const repair::Holdings holdings =
      repair::holdings_of(node.id(), view, context.liveness.last_pool_reports());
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
// down may go if the others are whole: one that has restarted may be on an old copy of its log.
Task<> check_log_is_spare(meta::Reader& reader, const Witnesses& witnesses, pb::Node node,
                          bool up) {
  const auto may_lack_records = [&](const pb::Member& member) {
    const auto witness = witnesses.find(member.node());
    return member.node() != node.id() &&
           (witness == witnesses.end() || witness->second != member.boot());
  };
  const auto needs_it = [&](const pb::Epoch& epoch) {
    return meta::needs_log(epoch, node.id()) &&
           (up || std::ranges::any_of(epoch.members(), may_lack_records));
  };
  size_t disks = 0;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (std::ranges::any_of(disk.epochs(), needs_it)) ++disks;
  });
  if (disks == 0) co_return;
  throw Error(Code::kBusy, "{} disks may have writes in the log of node {}; {}", disks, node.name(),
              up ? "wait for their hosts to destage them"
                 : "bring it or its partners back, or give those up with --force");
}

Task<bool> try_remove_node(Context& context, const pb::Node& seen, bool force) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader = meta::Reader::certain(context.meta);
  const auto node = co_await reader.get(key);
  if (!node || node->record.id() != seen.id()) co_return true;
  co_await context.roster.refresh(kOperatorPatience);
  if (!context.liveness.settled()) throw Error(Code::kUnavailable, "the manager has just started");
  pb::ClusterView view = context.overview.plain_view();
  Witnesses witnesses;
  if (!force) witnesses = co_await call_witnesses(context.network, view);
  check_pool_is_spare(context, view, node->record, force);
  if (!force) {
    co_await check_log_is_spare(reader, witnesses, node->record,
                                context.liveness.node_up(node->record.boot()));
  }
  meta::Transaction transaction(context.meta);
  transaction.expect(key, node->revision);
  transaction.erase(key);
  pb::Member run;
  run.set_node(node->record.id());
  run.set_boot(node->record.boot());
  transaction.put(meta::removed_nodes() / seen.name(), run);
  co_return (co_await transaction.commit()).has_value();
}

// It changes the cluster's record too, so that of two commands for partners one sees the other.
Task<bool> try_take_out(Context& context, const pb::Node& seen, const pb::MemberRequest& request,
                        int64_t until) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader = meta::Reader::certain(context.meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  auto node = co_await reader.get(key);
  if (!cluster || !node || node->record.id() != seen.id()) {
    throw no_such_member("node", seen.name());
  }
  if (node->record.boot() != seen.boot() || node->record.away_until() == until) co_return true;
  if (!request.force()) {
    co_await context.roster.refresh(kOperatorPatience);
    pb::ClusterView view = context.overview.plain_view();
    // Once for each command, since every node of a rack has a call of its own.
    if (request.along_with().empty() || request.along_with(0) == seen.name()) {
      co_await call_witnesses(context.network, view);
    }
    std::set<std::string> names(request.along_with().begin(), request.along_with().end());
    names.insert(seen.name());
    const std::string obstacle =
        repair::obstacle_to_stopping(names, view, context.liveness.last_pool_reports());
    if (!obstacle.empty()) {
      throw Error(Code::kBusy,
                  "{}; take out one failure domain at a time, end another's time with `millpond "
                  "node away --cancel`, or add --force",
                  obstacle);
    }
  }
  node->record.set_away_until(until);
  meta::set_seconds_away(node->record, request.seconds());
  meta::Transaction transaction(context.meta);
  transaction.expect(key, node->revision);
  transaction.put(key, node->record);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  co_return (co_await transaction.commit()).has_value();
}

// An attempt that failed for want of this would leave the command's outcome open, even a refusal.
Task<> until_settled(Context& context) {
  while (!context.liveness.settled()) co_await context.env().sleep(50ms);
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
  transaction.erase(meta::marks() / seen.name());
  transaction.erase(meta::readers() / seen.name());
  transaction.erase(meta::allowances() / seen.name());
  transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_mark_draining(Context& context, std::string name, bool draining) {
  meta::Reader reader(context.meta);
  auto host = co_await reader.get(meta::hosts() / name);
  if (!host) throw no_such_member("host", name);
  if (host->record.draining() == draining) co_return true;
  host->record.set_draining(draining);
  meta::Transaction transaction(context.meta);
  transaction.expect(meta::hosts() / name, host->revision);
  transaction.put(meta::hosts() / name, host->record);
  co_return (co_await transaction.commit()).has_value();
}

Task<> fence_log(rpc::Network& network, pb::Node node, pb::Leap leap,
                 std::map<std::string, std::string>& unfenced) {
  Env& env = network.env();
  for (const Time deadline = env.now() + kProofTimeout; env.now() < deadline;
       co_await env.sleep(50ms)) {
    const Result<pb::Leap> done = co_await attempt(
        network.peer(node.log_address()).call(log::kFenceBefore, leap, kFenceTimeout));
    if (done) co_return;
  }
  unfenced.emplace(node.domain(), node.name());
}

// Disks open again once deletion resumes. An owner that the metadata has forgotten goes on for as
// long as logs in `copies` failure domains have not heard of the leap.
Task<> shut_out_former_owners(Context& context, meta::Reader& reader, uint32_t number,
                              uint32_t copies) {
  pb::Leap leap;
  leap.set_number(number);
  std::map<std::string, std::string> unfenced;  // a node of each such domain
  std::vector<Task<>> calls;
  for (const auto& node : co_await reader.list(meta::nodes())) {
    calls.push_back(fence_log(context.network, node.record, leap, unfenced));
  }
  co_await run_all(context.env(), std::move(calls));
  if (unfenced.size() < copies) co_return;
  throw Error(Code::kBusy,
              "nodes {} do not answer, so VMs from before the metadata went back may still be "
              "writing to them. Start them, or remove them with `millpond node remove --force`",
              fmt::join(unfenced | std::views::values, ", "));
}

Task<bool> try_resume_deletion(Context& context, Revision seen) {
  meta::Reader reader(context.meta);
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || !cluster->record.deletion_stopped()) co_return true;
  const auto lineage =
      (co_await reader.get(meta::lineage_key())).value_or(meta::Versioned<pb::Lineage>{});
  if (meta::has_leapt_since(lineage, seen)) {
    throw Error(Code::kBusy, "the metadata has gone back again meanwhile; see `millpond status`");
  }
  co_await shut_out_former_owners(context, reader, lineage.record.leap(), cluster->record.copies());
  cluster->record.clear_deletion_stopped();
  cluster->record.clear_passed_over();
  meta::Transaction transaction(context.meta);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_find_unused(Context& context, pb::Disk seen, meta::AttachmentFilter ignored) {
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(meta::disks() / seen.id());
  if (!present) co_return true;
  co_return co_await check_unused(context, reader, present->record, {}, std::move(ignored));
}

}  // namespace

Task<pb::AdminDone> drain_node(Context& context, pb::MemberRequest request) {
  pb::Node seen = co_await resolve_member(context, request, "node", meta::nodes());
  const auto change = [&](pb::Node& node) { node.set_draining(!request.cancel()); };
  co_await converge(context, [&] { return try_change_node(context, seen, change); });
  co_return {};
}

// A node registers with a new record when it starts, which ends the excuse.
Task<pb::AdminDone> excuse_node(Context& context, pb::MemberRequest request) {
  pb::Node seen = co_await resolve_member(context, request, "node", meta::nodes());
  if (request.cancel()) {
    co_await converge(context,
                      [&] { return try_change_node(context, seen, &pb::Node::clear_away_until); });
    co_return {};
  }
  co_await until_settled(context);
  const int64_t until = context.env().unix_seconds() + request.seconds();
  co_await converge(context, [&] { return try_take_out(context, seen, request, until); });
  co_return {};
}

// That record ends this too.
Task<pb::AdminDone> replace_log(Context& context, pb::MemberRequest request) {
  pb::Node seen = co_await resolve_member(context, request, "node", meta::nodes());
  const auto change = [&](pb::Node& node) {
    if (node.boot() != seen.boot()) return;
    node.set_may_format_log(!request.cancel());
    node.clear_may_format_until();
  };
  co_await converge(context, [&] { return try_change_node(context, seen, change); });
  co_return {};
}

// A node's next record ends this, and so does a manager that hears from it.
Task<pb::AdminDone> skip_logs(Context& context, pb::MemberRequest request) {
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  auto nodes = co_await reader.list(meta::nodes());
  std::erase_if(nodes, [&](const auto& node) {
    return node.record.name() != request.name() && meta::machine_of(node.record) != request.name();
  });
  if (nodes.empty()) throw no_such_member("node", request.name());
  co_await until_settled(context);
  std::erase_if(nodes,
                [&](const auto& node) { return context.liveness.node_up(node.record.boot()); });
  if (nodes.empty()) throw Error(Code::kBusy, "node {} is up", request.name());
  for (const auto& seen : nodes) {
    const auto change = [&](pb::Node& node) {
      if (node.boot() == seen.record.boot()) node.set_is_skipped(true);
    };
    co_await converge(context, [&] { return try_change_node(context, seen.record, change); });
  }
  co_return {};
}

Task<pb::AdminDone> remove_node(Context& context, pb::MemberRequest request) {
  const pb::Node seen = co_await resolve_member(context, request, "node", meta::nodes());
  co_await until_settled(context);
  co_await converge(context, [&] { return try_remove_node(context, seen, request.force()); });
  co_return {};
}

Task<pb::Outcomes> drain_host(Context& context, pb::MemberRequest request) {
  const std::string name =
      (co_await resolve_member(context, request, "host", meta::hosts())).name();
  co_await converge(context, [&] { return try_mark_draining(context, name, !request.cancel()); });
  co_await context.roster.refresh(kOperatorPatience);
  if (request.cancel()) co_return {};

  meta::Reader reader(context.meta);
  pb::DetachRequest detaching;
  // A failover leaves an idle client its attachment, and its next request brings the disk back.
  std::vector<pb::Disk> away;
  const auto is_elsewhere = [&](const pb::Attachment& each) {
    return each.client().host() != name;
  };
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (meta::is_gone(disk)) return;
    if (disk.owner() == name) return detaching.add_names(disk.name());
    if (!std::ranges::all_of(disk.attachments(), is_elsewhere)) away.push_back(disk);
  });
  *detaching.mutable_intent() = request.intent();
  detaching.mutable_intent()->set_revision(reader.revision());
  pb::Outcomes outcomes = co_await detach(context, std::move(detaching));
  const pb::Outcomes others = co_await for_each_name(
      context, to_vector(away | std::views::transform(&pb::Disk::name)),
      [&](size_t i, pb::Outcome&) {
        return converge(context,
                        [&, i] { return try_find_unused(context, away[i], is_elsewhere); });
      });
  for (const pb::Outcome& other : others.outcomes()) {
    if (other.code() != 0) *outcomes.add_outcomes() = other;
  }
  co_return outcomes;
}

Task<pb::AdminDone> remove_host(Context& context, pb::MemberRequest request) {
  const pb::Host seen = co_await resolve_member(context, request, "host", meta::hosts());
  co_await until_settled(context);
  co_await converge(context, [&] { return try_remove_host(context, seen); });
  co_return {};
}

Task<pb::AdminDone> resume_deletion(Context& context, pb::ResumeDeletionRequest request) {
  const Revision seen = request.intent().revision();
  co_await converge(context, [&] { return try_resume_deletion(context, seen); });
  co_return {};
}

}  // namespace millpond::manager
