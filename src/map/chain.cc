#include "map/chain.h"

#include <map>
#include <ranges>

#include "io/task_group.h"
#include "map/view.h"

namespace millpond::map {
namespace {

// A longer lookup is a survey, not a read: it asks every layer, and leaves no views behind.
constexpr uint64_t kMaxViewedBlocks = View::kWindowBlocks;
constexpr size_t kLayersInFlight = 64;

}  // namespace

struct Chains::Registry {
  // A sequence of layers, from the oldest. While it stands, the blocks that each layer above the
  // oldest has entries for stay the same: the cleaner only changes addresses, or turns data into
  // zeros. So views belong to a path, and outlive the revisions of its layers.
  struct Path {
    uint64_t view_id = 0;
    size_t links = 0;
  };
  using PathKey = std::pair<uint64_t, LayerId>;  // the parent's view id
  using LinkKey = std::tuple<const Chain::Link*, LayerId, Revision>;

  PageCache& pages;
  absl::flat_hash_map<PathKey, Path> paths;
  absl::flat_hash_map<LinkKey, std::weak_ptr<const Chain::Link>> links;
};

struct Chain::Link {
  Link(std::shared_ptr<Chains::Registry> home, std::shared_ptr<const Link> below,
       const meta::Versioned<pb::Layer>& layer)
      : registry(std::move(home)),
        parent(std::move(below)),
        id(layer.record.id()),
        revision(layer.revision),
        depth(parent ? parent->depth + 1 : 0),
        map(registry->pages, layer.record) {
    Chains::Registry::Path& path = registry->paths[path_key()];
    if (path.links++ == 0) path.view_id = registry->pages.new_view_id();
    view_id = path.view_id;
    if (parent) ++parent->children;
  }
  Link(const Link&) = delete;

  ~Link() {
    leave();
    // Frees the ancestors in a loop: their destructors would nest as deep as the chain.
    while (parent && parent.use_count() == 1) {
      parent->leave();
      parent = std::exchange(parent->parent, nullptr);
    }
  }

  Chains::Registry::PathKey path_key() const { return {parent ? parent->view_id : 0, id}; }

  void leave() const {
    if (std::exchange(left, true)) return;
    registry->links.erase({parent.get(), id, revision});
    if (--registry->paths[path_key()].links == 0) registry->paths.erase(path_key());
    if (parent) --parent->children;
  }

  const Link& at_depth(uint32_t wanted) const {
    if (lineage.empty()) {
      lineage.resize(depth + 1);
      for (const Link* link = this; link != nullptr; link = link->parent.get()) {
        lineage[link->depth] = link;
      }
    }
    return *lineage[wanted];
  }

  PageCache::Key view_key(BlockRange window) const {
    return PageCache::view_key(view_id, window.first);
  }

  // The entries in `range` of the layers at depths from `first` up to `end`, oldest first.
  Task<std::vector<Extents>> ask_layers(uint32_t first, uint32_t end, BlockRange range) const {
    std::vector<Task<Extents>> lookups;
    for (uint32_t i = first; i < end; ++i) lookups.push_back(at_depth(i).map.lookup(range));
    return gather(registry->pages.env(), std::move(lookups));
  }

  // Starts from the nearest ancestor's view that is cached. Layers with nothing in the window share
  // their parent's, and a view is kept wherever the chain forks, for the other branches.
  Task<PageCache::Item> build_view(BlockRange window) const {
    PageCache& pages = registry->pages;
    const Link* start = parent.get();
    while (start->depth > 0 && pages.find(start->view_key(window)) == nullptr) {
      start = start->parent.get();
    }
    ViewRef view = start->depth == 0
                       ? std::make_shared<const View>()
                       : std::static_pointer_cast<const View>(*pages.find(start->view_key(window)));
    for (uint32_t next = start->depth + 1; next <= depth;) {
      const uint32_t end = std::min<uint32_t>(next + kLayersInFlight, depth + 1);
      for (const Extents& extents : co_await ask_layers(next, end, window)) {
        const Link& link = at_depth(next++);
        if (!extents.empty()) view = std::make_shared<const View>(*view, extents, link.depth);
        if (link.children > 1) pages.insert(link.view_key(window), view);
        if (pages.tired(8 + (extents.empty() ? 0 : view->memory_bytes() / 64)))
          co_await pages.rest();
      }
    }
    co_return view;
  }

  Task<Extents> survey(BlockRange range) const {
    PageCache& pages = registry->pages;
    // Merging stacks of equal height, as in a merge sort, handles an extent log(depth) times.
    std::vector<Extents> stacks;
    const auto merge_last_two = [&] {
      const Extents upper = std::move(stacks.back());
      stacks.pop_back();
      stacks.back() = overlay(stacks.back(), upper);
      return pages.tired(stacks.back().size() / 4);
    };
    for (uint32_t next = 0; next <= depth;) {
      const uint32_t end = std::min<uint32_t>(next + kLayersInFlight, depth + 1);
      for (Extents& extents : co_await ask_layers(next, end, range)) {
        stacks.push_back(std::move(extents));
        for (int merges = std::countr_zero(++next); merges > 0; --merges) {
          if (merge_last_two()) co_await pages.rest();
        }
      }
    }
    while (stacks.size() > 1) {
      if (merge_last_two()) co_await pages.rest();
    }
    co_return std::move(stacks.front());
  }

  std::shared_ptr<Chains::Registry> registry;
  mutable std::shared_ptr<const Link> parent;
  LayerId id;
  Revision revision;
  uint32_t depth;
  LayerMap map;
  uint64_t view_id = 0;
  mutable size_t children = 0;
  mutable bool left = false;                 // the registry
  mutable std::vector<const Link*> lineage;  // by depth; only for links that are read from
};

Task<Extents> Chain::lookup(BlockRange range) const { return lookup(top_, range); }

Task<Extents> Chain::lookup(std::shared_ptr<const Link> top, BlockRange range) {
  if (!top) co_return {};
  if (top->depth == 0) co_return co_await top->map.lookup(range);
  if (range.count > kMaxViewedBlocks) co_return co_await top->survey(range);

  PageCache& pages = top->registry->pages;
  Extents found;
  for (uint64_t block = range.first; block < range.end();) {
    const BlockRange window = View::window_of(block);
    const PageCache::Item* cached = pages.find(top->view_key(window));
    const PageCache::Item item =
        cached != nullptr ? *cached
                          : co_await pages.obtain(top->view_key(window), top->build_view(window));
    while (block < std::min(window.end(), range.end())) {
      // A miss in the owner's map is zeros. It never falls through to an ancestor.
      const View::Run run = static_cast<const View&>(*item).run_from(block);
      const BlockRange part = intersect(run.blocks, range);
      const LayerMap& map = top->at_depth(run.owner).map;
      std::optional<Extents> extents = map.try_lookup(part);
      if (!extents) extents = co_await map.lookup(part);
      if (part == range) co_return std::move(*extents);
      for (const Extent& extent : *extents) append(found, extent);
      block = part.end();
    }
  }
  co_return found;
}

Chains::Chains(PageCache& pages)
    : registry_(std::make_shared<Registry>(Registry{.pages = pages})) {}

Chain Chains::extend(Chain below, const meta::Versioned<pb::Layer>& layer) {
  const pb::Layer& record = layer.record;
  if (record.disk() != 0) {
    throw Error(Code::kBusy, "layer {:016x} is still being filled", record.id());
  }
  if (record.parent() != (below.top_ ? below.top_->id : 0)) {
    throw Error(Code::kStale, "layer {:016x} has another parent by now", record.id());
  }
  const Registry::LinkKey key{below.top_.get(), record.id(), layer.revision};
  Chain chain;
  if (const auto known = registry_->links.find(key); known != registry_->links.end()) {
    chain.top_ = known->second.lock();
  } else {
    chain.top_ = std::make_shared<const Chain::Link>(registry_, std::move(below.top_), layer);
    registry_->links[key] = chain.top_;
  }
  return chain;
}

Task<Chain> Chains::load(meta::Reader& reader, LayerId layer) {
  // Each round follows the hints of every layer that the last one found.
  std::map<LayerId, meta::Versioned<pb::Layer>> records;
  std::set<LayerId> asked{0};
  std::vector<meta::Key<pb::Layer>> keys;
  const auto ask = [&](LayerId id) {
    if (asked.insert(id).second) keys.push_back(meta::layers() / id);
  };
  for (ask(layer); !keys.empty();) {
    for (auto& found : co_await reader.get_all(std::exchange(keys, {}))) {
      if (!found) continue;
      ask(found->record.parent());
      std::ranges::for_each(found->record.ancestors(), ask);
      records.emplace(found->record.id(), std::move(*found));
    }
  }

  std::vector<meta::Versioned<pb::Layer>> lineage;  // newest first
  for (LayerId next = layer; next != 0; next = lineage.back().record.parent()) {
    auto entry = records.extract(next);
    if (!entry) {
      throw Error(lineage.empty() ? Code::kStale : Code::kDamaged, "layer {:016x} is gone", next);
    }
    lineage.push_back(std::move(entry.mapped()));
  }
  Chain chain;
  for (const auto& record : std::views::reverse(lineage)) chain = extend(std::move(chain), record);
  co_return chain;
}

}  // namespace millpond::map
