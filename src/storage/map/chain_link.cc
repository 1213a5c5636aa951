#include "storage/map/chain_link.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/keys/names.h"
#include "runtime/io/task_group.h"
#include "storage/map/view.h"

namespace millpond::map {
namespace {

// A longer lookup is a survey, not a read: it asks every layer, and leaves no views behind.
constexpr uint64_t kMaxViewedBlocks = View::kWindowBlocks;
constexpr uint32_t kLayersInFlight = 64;
constexpr size_t kViewedRemembered = 16;

}  // namespace

Chain::Link::Link(std::shared_ptr<Chains::Registry> registry, std::shared_ptr<const Link> parent,
                  const meta::Versioned<pb::Layer>& layer)
    : registry_(std::move(registry)),
      parent_(std::move(parent)),
      id_(layer.record.id()),
      revision_(layer.revision),
      depth_(parent_ ? parent_->depth_ + 1 : 0),
      data_blocks_(layer.record.data_blocks()),
      map_(registry_->pages, layer.record),
      has_patches_(map_.has_patches() || (parent_ && parent_->has_patches_)) {
  Chains::Registry::Path& path = registry_->paths[path_key()];
  if (path.links++ == 0) path.view_id = registry_->pages.new_view_id();
  view_id_ = path.view_id;
  if (parent_) {
    ++parent_->children_;
    keys_ = parent_->keys_;
  }
  for (const pb::KeyName& key : layer.record.keys()) {
    if (std::ranges::count(keys_, keys::name_of(key)) == 0) keys_.push_back(keys::name_of(key));
  }
}

Chain::Link::~Link() {
  leave_registry();
  // Frees the ancestors in a loop: their destructors would nest as deep as the chain.
  while (parent_ && parent_.use_count() == 1) {
    parent_->leave_registry();
    parent_ = std::exchange(parent_->parent_, nullptr);
  }
}

void Chain::Link::leave_registry() const {
  if (!std::exchange(registered_, false)) return;
  registry_->links.erase({parent_.get(), id_, revision_});
  if (--registry_->paths[path_key()].links == 0) registry_->paths.erase(path_key());
  if (parent_) --parent_->children_;
}

void Chain::Link::note_viewed(BlockRange window) const {
  std::erase(viewed_, window.first);
  if (viewed_.size() == kViewedRemembered) viewed_.erase(viewed_.begin());
  viewed_.push_back(window.first);
}

const Chain::Link& Chain::Link::at_depth(uint32_t depth) const {
  if (lineage_.empty()) {
    lineage_.resize(depth_ + 1);
    for (const Link* link = this; link != nullptr; link = link->parent_.get()) {
      lineage_[link->depth_] = link;
    }
  }
  return *lineage_[depth];
}

Task<std::vector<Extents>> Chain::Link::ask_layers(uint32_t first, BlockRange range) const {
  std::vector<Task<Extents>> lookups;
  for (uint32_t depth = first; depth <= depth_ && depth < first + kLayersInFlight; ++depth) {
    lookups.push_back(at_depth(depth).map_.lookup(range));
  }
  return gather(registry_->pages.env(), std::move(lookups));
}

// Starts from the nearest ancestor's view that is cached. Layers with nothing in the window share
// their parent's, and a view is kept wherever the chain forks, for the other branches.
Task<PageCache::Item> Chain::Link::build_view(BlockRange window) const {
  PageCache& pages = registry_->pages;
  ViewRef view = std::make_shared<const View>();
  const Link* start = parent_.get();
  for (; start->depth_ > 0; start = start->parent_.get()) {
    if (const PageCache::Item* cached = pages.find(start->view_key(window))) {
      view = std::static_pointer_cast<const View>(*cached);
      break;
    }
  }
  for (uint32_t next = start->depth_ + 1; next <= depth_;) {
    for (const Extents& extents : co_await ask_layers(next, window)) {
      const Link& link = at_depth(next++);
      if (!extents.empty()) view = std::make_shared<const View>(*view, extents, link.depth_);
      if (link.children_ > 1) pages.insert(link.view_key(window), view);
      if (pages.tired(8 + (extents.empty() ? 0 : view->memory_bytes() / 64))) co_await pages.rest();
    }
  }
  co_return view;
}

// Merging stacks of equal height, as in a merge sort, handles an extent log(depth) times.
Task<Extents> Chain::Link::survey(BlockRange range) const {
  PageCache& pages = registry_->pages;
  std::vector<Extents> stacks;
  for (uint32_t next = 0; next <= depth_;) {
    for (Extents& extents : co_await ask_layers(next, range)) {
      stacks.push_back(std::move(extents));
      ++next;
      const size_t heights = next > depth_ ? 1 : std::popcount(next);
      while (stacks.size() > heights) {
        const Extents upper = std::move(stacks.back());
        stacks.pop_back();
        stacks.back() = overlay(stacks.back(), upper);
        if (pages.tired(stacks.back().size() / 4)) co_await pages.rest();
      }
    }
  }
  co_return std::move(stacks.front());
}

Task<Extents> Chain::Link::lookup(std::shared_ptr<const Link> top, BlockRange range) {
  if (!top) co_return {};
  if (top->depth_ == 0) co_return co_await top->map_.lookup(range);
  if (range.count > kMaxViewedBlocks) co_return co_await top->survey(range);

  PageCache& pages = top->registry_->pages;
  Extents found;
  for (uint64_t block = range.first; block < range.end();) {
    const BlockRange window = View::window_of(block);
    top->note_viewed(window);
    const PageCache::Item* cached = pages.find(top->view_key(window));
    const PageCache::Item item =
        cached != nullptr ? *cached
                          : co_await pages.obtain(top->view_key(window), top->build_view(window));
    while (block < std::min(window.end(), range.end())) {
      // A miss in the owner's map is zeros. It never falls through to an ancestor.
      const View::Run run = static_cast<const View&>(*item).run_from(block);
      const BlockRange part = intersect(run.blocks, range);
      const LayerMap& map = top->at_depth(run.owner).map_;
      std::optional<Extents> extents = map.try_lookup(part);
      if (!extents) extents = co_await map.lookup(part);
      if (part == range) co_return std::move(*extents);
      for (const Extent& extent : *extents) append(found, extent);
      block = part.end();
    }
  }
  co_return found;
}

Task<BlockRange> Chain::Link::next_range(std::shared_ptr<const Link> top, uint64_t first) {
  BlockRange range{first, kAllBlocks.end() - first};
  for (const Link* link = top.get(); link != nullptr; link = link->parent()) {
    range = intersect(range, co_await link->map_.next_range(first));
  }
  co_return range;
}

bool Chain::Link::try_lookup(BlockRange range, Extents& found) const {
  if (depth_ == 0) return map_.try_lookup(range, found);
  for (uint64_t block = range.first; block < range.end();) {
    const PageCache::Item* item = registry_->pages.find(view_key(View::window_of(block)));
    if (item == nullptr) return false;
    const View::Run run = static_cast<const View&>(**item).run_from(block);
    const BlockRange part = intersect(run.blocks, range);
    Extents more;
    if (!at_depth(run.owner).map_.try_lookup(part, found.empty() ? found : more)) return false;
    for (const Extent& extent : more) append(found, extent);
    block = part.end();
  }
  return true;
}

std::vector<const Chain::Link*> Chain::Link::apart(const Link* top, const Link* other) {
  absl::flat_hash_set<LayerId> shared;
  for (; other != nullptr; other = other->parent_.get()) shared.insert(other->id_);
  std::vector<const Link*> links;
  for (; top != nullptr && !shared.contains(top->id_); top = top->parent_.get()) {
    links.push_back(top);
  }
  return links;
}

uint64_t Chain::Link::blocks_apart(const Link* top, const Link* other) {
  uint64_t blocks = 0;
  for (const Link* link : apart(top, other)) blocks += link->data_blocks_ + 1;
  return blocks;
}

// The cleaner cannot hide a change from this. A merge keeps the entries of both layers, and never
// crosses a named layer or a fork. A block is dropped only where a younger layer has an entry for
// it. Zeros are dropped only from a layer with no parent, which both chains then read as zeros.
Task<Chain::Difference> Chain::Link::compare(std::shared_ptr<const Link> one,
                                             std::shared_ptr<const Link> other, BlockRange range) {
  std::vector<const Link*> links = apart(one.get(), other.get());
  std::ranges::copy(apart(other.get(), one.get()), std::back_inserter(links));
  for (const Link* link : links) {
    range = intersect(range, co_await link->map_.next_range(range.first));
    if (!link->map_.has_patches()) continue;
    range = intersect(range, patched_by(co_await link->map_.next_range(patches_of(range).first)));
  }

  Extents changed;
  for (const Link* link : links) {
    Extents entries;
    for (const Extent& extent : co_await link->map_.lookup(range)) {
      append(entries, {extent.blocks, std::nullopt});
    }
    if (link->map_.has_patches()) {
      Extents patched;
      for (const Extent& patch : co_await link->map_.lookup(patches_of(range))) {
        append(patched, {patched_by(patch.blocks), std::nullopt});
      }
      entries = overlay(entries, patched);
    }
    if (!entries.empty()) changed = overlay(changed, entries);
    PageCache& pages = link->registry_->pages;
    if (pages.tired(changed.size() / 4)) co_await pages.rest();
  }
  co_return Difference{range.end(), std::move(changed)};
}

}  // namespace millpond::map
