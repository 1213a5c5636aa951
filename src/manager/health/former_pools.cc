#include "manager/health/former_pools.h"

#include "protocol/pool/absent_keepers.h"
#include "protocol/pool/blank_member.h"
#include "protocol/pool/protocol.h"

namespace millpond::manager {
namespace {

constexpr Duration kRecordsReadWithin = 500ms;

// What a member has given up on may be garbage, which only the maps tell.
bool lacks_blocks(const Context& context, NodeId member, GroupId group, bool may_be_lost) {
  const auto found = context.liveness.last_pool_reports().find(member);
  if (found == context.liveness.last_pool_reports().end()) return false;
  const pb::PoolReport& report = found->second;
  return report.damaged_bytes().contains(group) ||
         (may_be_lost && std::ranges::count(pool::decode_segments(report.unrecoverable()), group,
                                            &pool::StoredSegment::group) > 0);
}

bool is_short_without(const Context& context, const pb::Group& group, NodeId node,
                      bool may_be_lost) {
  const cluster::Directory& directory = context.overview.directory();
  const bool was_left_out = pool::absent_keepers(group, directory).contains(node);
  if (was_left_out && may_be_lost) return true;
  std::vector<NodeId> partners(group.nodes().begin(), group.nodes().end());
  if (std::erase(partners, node) == 0 && !was_left_out) return false;
  std::erase_if(partners, [&](NodeId id) {
    return directory.node(id) == nullptr || pool::is_blank_member(group, id);
  });
  return !partners.empty() && std::ranges::all_of(partners, [&](NodeId id) {
    return lacks_blocks(context, id, group.id(), may_be_lost);
  });
}

}  // namespace

Task<pb::FormerPoolReply> judge_former_pool(Context& context, const Losses& losses,
                                            pb::FormerPoolQuery query) {
  co_await context.roster.refresh(kRecordsReadWithin);
  const NodeId node = query.node();
  // A mere doubt must not keep the node out. Ending it takes disks that may wait for this very
  // node.
  const bool may_be_lost =
      query.runs_without() ? !losses.are_ruled_out() : !losses.victims().empty();
  const auto needs_it = [&](const pb::Group& group) {
    return is_short_without(context, group, node, may_be_lost) ||
           (query.runs_without() && (pool::is_blank_member(group, node) ||
                                     lacks_blocks(context, node, group.id(), may_be_lost)));
  };
  const pb::Cluster& cluster = context.roster.records().cluster;
  const bool knows_too_little =
      !context.liveness.settled() || cluster.deletion_stopped() || cluster.loss_finding() != 0;
  pb::FormerPoolReply reply;
  reply.set_is_needed((query.runs_without() && knows_too_little) ||
                      std::ranges::any_of(context.overview.directory().view().groups(), needs_it,
                                          &pb::GroupView::group));
  co_return reply;
}

}  // namespace millpond::manager
