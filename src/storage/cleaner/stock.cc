#include "storage/cleaner/stock.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr Duration kChangesTimeout = 3s;
constexpr size_t kNodesAskedAtOnce = 32;
// A deletion that missed one copy leaves no word. Listings are spaced by their length and not by
// their time, which one dead node can make seconds.
constexpr Duration kLeastBetweenListings = 40s;
constexpr Duration kRestPerSegment = 100us;

}  // namespace

// The nodes are asked first, so that whatever changes during a listing is told next time.
Task<> Stock::refresh() {
  std::vector<Task<>> calls;
  for (const pb::NodeView& node : peers_.directory().view().nodes()) {
    if (node.up()) calls.push_back(follow(node.node().id()));
  }
  std::erase_if(followed_, [this](const auto& each) { return !peers_.is_up(each.first); });
  co_await run_all(peers_.env(), std::move(calls), kNodesAskedAtOnce);
  if (peers_.env().now() >= list_at_) co_await list_all();
}

Task<> Stock::follow(NodeId node) {
  pb::ChangesRequest request = std::move(followed_[node]);
  followed_.erase(node);
  request.set_node(node);
  if (!peers_.is_up(node)) co_return;
  const Result<pb::ChangesReply> reply = co_await attempt(
      peers_.caller(node, pool::Lane::kBackground).call(pool::kChanges, request, kChangesTimeout));
  // A node that is away may miss deletions. It is forgotten, and so is listed on its return.
  if (!reply && reply.error().code() == Code::kUnavailable) co_return;
  if (!reply || !reply->known()) list_at_ = Time::min();
  if (!reply) co_return;
  co_await apply(pool::decode_segments(reply->added()), true);
  co_await apply(pool::decode_segments(reply->erased()), false);
  request.set_boot(reply->boot());
  request.set_since(reply->through());
  followed_[node] = std::move(request);
}

Task<> Stock::list_all() {
  const Time began = peers_.env().now();
  const size_t groups = peers_.directory().view().groups().size();
  Inventory inventory = co_await take_inventory(tools_, peers_.directory());
  probe("cleaner.listed_all");
  const Duration rest = kRestPerSegment * std::ssize(inventory.segments);
  listed_at_ = began;
  for (const auto& [layer, shelf] : shelves_) touched_.insert(layer);
  shelves_.clear();
  co_await apply(std::move(inventory.segments), true);
  if (inventory.answered.size() < groups) co_return;
  list_at_ = began + std::max(kLeastBetweenListings, rest);
}

Task<> Stock::apply(std::vector<pool::StoredSegment> segments, bool added) {
  for (pool::StoredSegment segment : segments) {
    Shelf& shelf = shelves_[segment.id.layer];
    // It leaves at the size at which it came.
    if (const auto known = shelf.segments.find(segment); known != shelf.segments.end())
      segment = *known;
    if (added ? shelf.segments.insert(segment).second : shelf.segments.erase(segment) != 0) {
      const int64_t sign = added ? 1 : -1;
      shelf.footprint += sign * footprint(segment);
      shelf.contents.slots += sign * segment.blocks;
      shelf.contents.size += sign * size_of(segment, segment.blocks);
      shelf.edition = ++edition_;
      touched_.insert(segment.id.layer);
    }
    if (shelf.segments.empty()) shelves_.erase(segment.id.layer);
    if (tools_.pages.tired(1)) co_await tools_.pages.rest();
  }
}

}  // namespace millpond::cleaner
