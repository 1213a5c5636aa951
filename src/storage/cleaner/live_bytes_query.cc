#include "storage/cleaner/live_bytes_query.h"

#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr Duration kWeighingTimeout = 2s;
constexpr size_t kWeighingsInFlight = 8;

}  // namespace

Task<> LiveBytesQuery::weigh(Tally& tally, const std::vector<pool::SegmentId>& segments) {
  std::map<GroupId, std::vector<pool::SegmentId>> by_group;
  for (const pool::SegmentId id : segments) by_group[tally.segments.at(id).group].push_back(id);
  std::vector<Task<>> calls;
  for (const auto& [group, ids] : by_group) {
    for (const auto piece : in_pieces(ids, pool::kMostWeighedAtOnce)) {
      calls.push_back(weigh_in_group(tally, group, {piece.begin(), piece.end()}));
    }
  }
  return run_all(peers_.env(), std::move(calls), kWeighingsInFlight);
}

Task<> LiveBytesQuery::weigh_in_group(Tally& tally, GroupId group,
                                      std::vector<pool::SegmentId> segments) {
  Env& env = peers_.env();
  const pb::GroupView* listed = peers_.directory().group(group);
  if (listed == nullptr) co_return;
  pool::Nodes nodes(listed->group().nodes().begin(), listed->group().nodes().end());
  std::ranges::shuffle(nodes, env);
  for (const NodeId node : nodes) {
    Standing& standing = peers_.health(node).reads;
    if (!peers_.is_up(node) || standing.is_avoided(env.now())) continue;
    pb::WeighRequest request;
    request.set_node(node);
    request.set_group(group);
    for (const pool::SegmentId id : segments) {
      pb::SlotsOfSegment& part = *request.add_parts();
      *part.mutable_segment() = pool::name_of(id);
      const auto& bits = tally.slots.at(id).bits;
      part.mutable_slots()->assign(bits.begin(), bits.end());
    }
    const Result<pb::WeighReply> reply = co_await attempt(
        peers_.caller(node, pool::Lane::kSmall).call(pool::kWeigh, request, kWeighingTimeout));
    if (!reply || reply->sizes_size() != request.parts_size()) {
      standing.failed(env.now());
      continue;
    }
    standing.succeeded(env.now());
    auto size = reply->sizes().begin();
    for (const pool::SegmentId id : segments) tally.segments.at(id).size = *size++;
    std::erase_if(segments, [&](pool::SegmentId id) { return tally.segments.at(id).size > 0; });
    if (segments.empty()) co_return;
  }
  probe("cleaner.not_weighed");
}

}  // namespace millpond::cleaner
