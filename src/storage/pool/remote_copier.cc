#include "storage/pool/remote_copier.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/pool/copier.h"
#include "storage/pool/placement.h"

namespace millpond::pool {
namespace {

constexpr Duration kNodesCopyTimeout = 60s;
constexpr Duration kHostsCopyTimeout = 15s;
constexpr Duration kBetweenCopiersPings = 500ms;
constexpr Duration kCopierIsSilentAfter = 1s;
constexpr Duration kFullFor = 250ms;
constexpr int kMostUnanswered = 3;

}  // namespace

Nodes RemoteCopier::members_of(GroupId group) const {
  Nodes members;
  if (const pb::GroupView* view = peers_.directory().group(group)) {
    for (const NodeId node : view->group().nodes()) {
      if (peers_.is_up(node)) members.push_back(node);
    }
  }
  return members;
}

// A queue can make a healthy node's work slow, so it is pings that have a short timeout.
template <class Request, class Reply>
Task<Reply> RemoteCopier::ask(NodeId node, rpc::Method<Request, Reply> method, Request request) {
  Env& env = peers_.env();
  std::optional<Result<Reply>> reply;
  Condition done;
  TaskGroup call(env);
  rpc::Caller& caller = peers_.caller(node, Lane::kBackground);
  call.spawn(deliver(caller.call(method, std::move(request), kNodesCopyTimeout), reply, done));
  while (!reply) {
    if (co_await done.wait_until(env.now() + kBetweenCopiersPings)) continue;
    const auto pong = co_await attempt(peers_.ping(node, kCopierIsSilentAfter));
    if (!pong && !reply) reply.emplace(std::unexpected(pong.error()));
  }
  Standing& standing = peers_.health(node).reads;
  if (*reply) {
    standing.succeeded(env.now());
  } else if (reply->error().code() == Code::kUnavailable) {
    standing.failed(env.now());
  }
  co_return unwrap(std::move(*reply));
}

Task<std::vector<ListedBlock>> RemoteCopier::read_tags(Address first, uint32_t count) {
  pb::TagsRequest request;
  request.set_transfer(std::string(encode_transfer({.address = first, .count = count}).text()));
  Nodes members = members_of(first.group);
  std::ranges::shuffle(members, peers_.env());
  std::ranges::stable_sort(members, {}, [this](NodeId node) {
    return std::pair(peers_.health(node).reads.is_avoided(peers_.env().now()),
                     !peers_.is_sound(node));
  });
  for (const NodeId node : members) {
    const Result<pb::TagsReply> reply = co_await attempt(ask(node, kReadTags, request));
    if (!reply && reply.error().code() == Code::kUnavailable) continue;
    std::vector<ListedBlock> blocks = load_all<ListedBlock>(bytes_in(unwrap(reply).blocks()));
    // A block that was left out would pass for dead.
    if (blocks.size() != count) blocks.clear();
    co_return blocks;
  }
  throw Error(Code::kUnavailable, "no node of group {} answers", first.group);
}

// Of those that are fittest, the one that needs the network least.
NodeId RemoteCopier::choose_node(const Job& job, const Nodes& targets) const {
  std::map<GroupId, size_t> sources;
  for (const ListedBlock& block : job.blocks) ++sources[block.address.group];
  std::map<NodeId, size_t> at_hand;
  for (const NodeId node : targets) at_hand[node] = job.blocks.size();
  for (const auto& [group, count] : sources) {
    for (const NodeId node : members_of(group)) at_hand[node] += count;
  }
  const auto merit = [&](const std::pair<const NodeId, size_t>& each) {
    const auto [node, count] = each;
    return std::tuple(!peers_.health(node).reads.is_avoided(peers_.env().now()),
                      !job.tried.contains(node), peers_.is_sound(node), count);
  };
  return std::ranges::max_element(at_hand, {}, merit)->first;
}

Task<pb::CopyReply> RemoteCopier::have_repacked(pb::CopyRequest request) {
  if (host_ == nullptr) {
    probe("pool.repacked_by_manager");
    Copier here(client_);
    co_return co_await here.copy(std::move(request));
  }
  probe("pool.repacked_by_host");
  co_return co_await host_->call(kCopy, std::move(request), kHostsCopyTimeout);
}

Task<bool> RemoteCopier::try_copy(Job& job, Nodes targets, Transfer transfer) {
  pb::CopyRequest request;
  request.set_transfer(std::string(encode_transfer(transfer).text()));
  request.mutable_nodes()->Add(targets.begin(), targets.end());
  request.set_blocks(encode_listed(job.blocks));
  pb::CopyReply reply;
  if (job.repacking) {
    *request.mutable_repacking() = *job.repacking;
    if (host_ != nullptr) host_->vouch(right_to(transfer.address.segment));
    reply = co_await have_repacked(std::move(request));
  } else {
    const NodeId node = choose_node(job, targets);
    job.tried.insert(node);
    Result<pb::CopyReply> answer = co_await attempt(ask(node, kCopy, std::move(request)));
    if (!answer && answer.error().code() == Code::kUnavailable &&
        ++job.unanswered < kMostUnanswered) {
      probe("pool.copier_changed");
      co_return false;
    }
    reply = unwrap(std::move(answer));
    probe("pool.copied_by_node");
  }
  const Time now = peers_.env().now();
  for (const NodeId node : reply.full_nodes()) peers_.health(node).full_until = now + kFullFor;
  for (const NodeId node : reply.failing_nodes()) peers_.health(node).writes.failed(now);
  const std::vector<StoredSegment> stored = decode_segments(reply.segment());
  if (stored.empty()) co_return false;
  if (stored.front() !=
      StoredSegment{transfer.address.segment, transfer.address.group, transfer.count}) {
    throw Error(Code::kInvalid, "a copy was made under another name than was asked for");
  }
  job.copied = {stored.front(), reply.stored_bytes()};
  co_return true;
}

Task<Copied> RemoteCopier::copy(std::vector<ListedBlock> blocks,
                                std::optional<pb::Repacking> repacking) {
  CHECK(!blocks.empty() && blocks.size() <= kMaxSegmentBlocks);
  uint64_t bytes = 0;
  for (const ListedBlock& block : blocks) bytes += block.bytes + kPackedSlotBytes;
  Job job{std::move(blocks), std::move(repacking)};
  const auto send = [&](const Placement& placement, Transfer transfer) {
    return try_copy(job, placement.nodes, transfer);
  };
  co_await writer_.have_written(job.blocks.size(), ceil_div(bytes, kBlockBytes), send);
  co_return job.copied;
}

}  // namespace millpond::pool
