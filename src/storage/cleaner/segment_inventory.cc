#include "storage/cleaner/segment_inventory.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr Duration kChangesTimeout = 3s;
constexpr size_t kNodesAskedAtOnce = 32;
// A deletion that missed one copy leaves no word. Sweeps are paced by their length and not by
// their time, which one dead node can make seconds.
constexpr Duration kLeastBetweenSweeps = 40s;
constexpr Duration kRestPerSegment = 100us;
// What a node has missed for longer is left to the sweep.
constexpr Duration kChangesRemembered = 1h;
// A deletion that is on its way when a node is last heard.
constexpr Duration kLongestDeletion = 10s;
constexpr uint64_t kLeastAtOnce = 64;
constexpr size_t kMostLayersAtOnce = 2048;

SegmentInventory::Totals totals_of_one(const pool::StoredSegment& segment) {
  return {.count = 1,
          .footprint = footprint(segment),
          .bytes = segment.bytes(),
          .contents = {segment.blocks, size_of(segment, segment.blocks)}};
}

}  // namespace

std::vector<LayerId> names_of(const pb::Layer& layer) {
  std::vector<LayerId> ids(layer.absorbed().begin(), layer.absorbed().end());
  ids.push_back(layer.id());
  std::ranges::sort(ids);
  return ids;
}

void SegmentInventory::Totals::add(const Totals& other) {
  count += other.count;
  footprint += other.footprint;
  bytes += other.bytes;
  contents = {contents.slots + other.contents.slots, contents.size + other.contents.size};
  changed_at = std::max(changed_at, other.changed_at);
}

void SegmentInventory::Totals::subtract(const Totals& other) {
  count -= std::min(count, other.count);
  footprint -= std::min(footprint, other.footprint);
  bytes -= std::min(bytes, other.bytes);
  contents.slots -= std::min(contents.slots, other.contents.slots);
  contents.size -= std::min(contents.size, other.contents.size);
}

SegmentInventory::SegmentInventory(rpc::Network& network, cluster::Directory& directory,
                                   Tools tools, uint64_t most_open)
    : peers_(network, directory),
      tools_(tools),
      most_open_(most_open),
      at_once_(std::max(most_open / 4, kLeastAtOnce)) {}

SegmentInventory::Totals SegmentInventory::totals_of(const pb::Layer& layer) const {
  Totals sum;
  for (const LayerId id : names_of(layer)) {
    const auto shelf = shelves_.find(id);
    if (shelf == shelves_.end()) continue;
    sum.add(shelf->second);
    if (!shelf->second.is_open) sum.closed_count += std::max<uint64_t>(shelf->second.count, 1);
  }
  return sum;
}

bool SegmentInventory::is_open(const pb::Layer& layer) const {
  return !has_closed() || totals_of(layer).closed_count == 0;
}

void SegmentInventory::close(LayerId id) {
  const auto found = shelves_.find(id);
  if (found == shelves_.end() || !std::exchange(found->second.is_open, false)) return;
  probe("cleaner.shelf_closed");
  open_count_ -= std::exchange(found->second.segments, {}).size();
  ++closed_shelves_;
  touched_.insert(id);
}

// The nodes are asked first, so that whatever changes during a listing is told next time.
Task<> SegmentInventory::refresh() {
  closed_inflow_.clear();
  std::erase_if(answering_, [this](NodeId node) { return !peers_.is_up(node); });
  std::erase_if(followed_, [this](const auto& each) {
    return peers_.directory().node(each.first) == nullptr;
  });
  std::vector<Task<>> calls;
  for (const NodeId node : nodes_up(peers_.directory())) calls.push_back(follow(node));
  co_await run_all(peers_.env(), std::move(calls), kNodesAskedAtOnce);

  if (peers_.directory().view().groups().empty()) co_return;
  if (has_missed_group_returned()) {
    missed_.clear();
    sweep_from_ = 0;
    in_a_hurry_ = true;
  }
  if (!in_a_hurry_ && peers_.env().now() >= sweep_at_) co_await sweep();
  while (in_a_hurry_) co_await sweep();
  co_await list_again(to_open_);
  co_await list_again(stale_);
}

Task<> SegmentInventory::follow(NodeId node) {
  const bool is_new = !followed_.contains(node);
  const bool was_answering = answering_.contains(node);
  pb::ChangesRequest request = is_new ? pb::ChangesRequest() : followed_.at(node).next;
  request.set_node(node);
  const Time asked = peers_.env().now();
  if (!peers_.is_up(node)) co_return;
  const Result<pb::ChangesReply> reply = co_await attempt(
      peers_.caller(node, pool::Lane::kBackground).call(pool::kChanges, request, kChangesTimeout));
  if (!reply) {
    answering_.erase(node);
    co_return;
  }
  // One that was only out of reach has a whole word, but may have missed deletions.
  if (!is_new && !(reply->known() && was_answering)) {
    gap_since_ = std::min(gap_since_, followed_.at(node).heard_at - kLongestDeletion);
  }
  co_await apply(node, *reply, true);
  co_await apply(node, *reply, false);
  request.set_boot(reply->boot());
  request.set_since(reply->through());
  followed_[node] = {std::move(request), asked};
  answering_.insert(node);
}

// Each copy of a segment is told of, and a closed shelf cannot know which is the first.
bool SegmentInventory::speaks_for(NodeId node, GroupId group) const {
  const pb::GroupView* view = peers_.directory().group(group);
  if (view == nullptr) return false;
  const auto& members = view->group().nodes();
  const auto first =
      std::ranges::find_if(members, [this](NodeId id) { return answering_.contains(id); });
  return first != members.end() && *first == node;
}

Task<> SegmentInventory::apply(NodeId teller, const pb::ChangesReply& changes, bool added) {
  const auto segments = pool::decode_segments(added ? changes.added() : changes.erased());
  const auto as_before = pool::decode_segments(changes.as_before());
  const Time now = peers_.env().now();
  for (pool::StoredSegment segment : segments) {
    const LayerId id = segment.id.layer;
    changed_at_[id] = now;
    Shelf& shelf = shelves_[id];
    // It leaves at the size at which it came.
    if (const auto known = shelf.segments.find(segment); known != shelf.segments.end())
      segment = *known;
    bool is_news = false;
    if (shelf.is_open) {
      is_news = added ? shelf.segments.insert(segment).second : shelf.segments.erase(segment) != 0;
      if (is_news) open_count_ += added ? 1 : -1;
    } else {
      is_news =
          speaks_for(teller, segment.group) && !std::ranges::binary_search(as_before, segment);
      if (is_news && added) closed_inflow_[id] += size_of(segment, segment.blocks);
    }
    if (is_news) {
      added ? shelf.add(totals_of_one(segment)) : shelf.subtract(totals_of_one(segment));
      if (added) shelf.changed_at = now;
      shelf.edition = ++edition_;
      touched_.insert(id);
    }
    if (shelf.is_open && shelf.segments.empty()) shelves_.erase(id);
    if (tools_.pages.tired(2)) co_await tools_.pages.rest();
  }
}

// If both copies' nodes have restarted, only the records tell what has changed.
void SegmentInventory::note_records(const LayerSet& layers) {
  const Time now = peers_.env().now();
  for (const LayerId id : layers) changed_at_[id] = now;
  Time needed_since = now;
  for (const auto& [node, followed] : followed_) {
    needed_since = std::min(needed_since, followed.heard_at - kLongestDeletion);
  }
  needed_since = std::max(needed_since, now - kChangesRemembered);
  const Time gap = std::exchange(gap_since_, kNever);
  absl::erase_if(changed_at_, [&](const auto& change) {
    if (change.second >= gap) stale_.insert(change.first);
    return change.second < needed_since;
  });
}

bool SegmentInventory::has_missed_group_returned() const {
  return std::ranges::any_of(missed_, [this](GroupId group) {
    const pb::GroupView* view = peers_.directory().group(group);
    return view != nullptr &&
           std::ranges::any_of(pool::keepers_of(view->group(), peers_.directory()),
                               [this](NodeId id) { return answering_.contains(id); });
  });
}

// One step. Layers' ids are random, so the last step tells how wide the next may be.
Task<> SegmentInventory::sweep() {
  const Time began = peers_.env().now();
  if (sweep_from_ == 0) sweep_began_ = began;
  const LayerRange range{sweep_from_, sweep_from_ + std::min(sweep_width_, ~sweep_from_)};
  std::optional<Inventory> inventory = co_await take_inventory(
      peers_, answering_, {range}, sweep_width_ == 0 ? SIZE_MAX : 4 * at_once_);
  if (!inventory) {
    sweep_width_ = (range.last - range.first) / 8;
    co_return;
  }
  const size_t count = inventory->segments.size();
  co_await replace({range}, std::move(*inventory));
  if (count < at_once_ / 2) sweep_width_ = std::min(sweep_width_, UINT64_MAX / 2) * 2 + 1;
  sweep_at_ = began + kRestPerSegment * static_cast<int64_t>(count);
  sweep_from_ = range.last + 1;
  if (sweep_from_ != 0) co_return;
  probe("cleaner.listed_all");
  swept_at_ = sweep_began_;
  sweep_at_ = std::max(sweep_at_, swept_at_ + kLeastBetweenSweeps);
  in_a_hurry_ = false;
}

Task<> SegmentInventory::list_again(LayerSet& layers) {
  while (!layers.empty()) {
    LayerSet some;
    uint64_t count = 0;
    for (auto id = layers.begin();
         id != layers.end() && count < at_once_ && some.size() < kMostLayersAtOnce; ++id) {
      some.insert(*id);
      if (shelves_.contains(*id)) count += shelves_.at(*id).count;
    }
    probe("cleaner.listed_some");
    const LayerRanges ranges = ranges_of(some);
    co_await replace(ranges, co_await take_inventory(peers_, answering_, ranges));
    for (const LayerId id : some) layers.erase(id);
  }
}

Task<> SegmentInventory::replace(LayerRanges ranges, Inventory inventory) {
  missed_.merge(inventory.unanswered);
  std::map<LayerId, std::span<const pool::StoredSegment>> found;
  for (const auto& [first, last] : ranges) {
    for (auto at = shelves_.lower_bound(first); at != shelves_.end() && at->first <= last; ++at) {
      found[at->first] = {};
    }
  }
  const auto layer_of = [](const pool::StoredSegment& segment) { return segment.id.layer; };
  for (auto at = inventory.segments.begin(); at != inventory.segments.end();) {
    const auto end =
        std::ranges::upper_bound(at, inventory.segments.end(), at->id.layer, {}, layer_of);
    found[at->id.layer] = {at, end};
    at = end;
  }
  for (const auto& [id, segments] : found) {
    replace(id, segments);
    if (tools_.pages.tired(8 + segments.size() / 4)) co_await tools_.pages.rest();
  }
}

void SegmentInventory::replace(LayerId id, std::span<const pool::StoredSegment> segments) {
  touched_.insert(id);
  Shelf shelf;
  shelf.is_open = open_count_ + segments.size() <= most_open_;
  shelf.changed_at = peers_.env().now();
  if (const auto old = shelves_.extract(id)) {
    shelf.is_open = old.mapped().is_open;
    if (segments.size() <= old.mapped().count) shelf.changed_at = old.mapped().changed_at;
    open_count_ -= old.mapped().segments.size();
    closed_shelves_ -= old.mapped().is_open ? 0 : 1;
  }
  if (segments.empty()) return;
  shelf.is_open |= to_open_.contains(id);
  shelf.edition = ++edition_;
  for (const pool::StoredSegment& segment : segments) shelf.add(totals_of_one(segment));
  if (shelf.is_open) shelf.segments.insert(segments.begin(), segments.end());
  open_count_ += shelf.segments.size();
  closed_shelves_ += shelf.is_open ? 0 : 1;
  shelves_.emplace(id, std::move(shelf));
}

}  // namespace millpond::cleaner
