// Making the next version of a map: where changes go, and when levels fold.
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/map/version.h"

namespace millpond::map {
namespace {

// A level may hold one extent for this many in the level below. journal/map.md has the trade-off.
constexpr uint64_t kLevelRatio = 8;
// A level of a page or two is rewritten about as cheaply as a delta is written.
constexpr uint64_t kSmallLevelExtents = 1024;
// How many more extents one fold takes out of a level than the same change puts in.
constexpr uint64_t kFoldExtents = 8192;

// To count the blocks that a change replaces, pages are read in a map of up to this many extents,
// and for a change of at least this many blocks.
constexpr uint64_t kCountedMapExtents = 65536;
constexpr uint64_t kCountedChangeBlocks = 32;
constexpr size_t kLookupsInFlight = 32;

// How many extents the level above `tree` may hold.
uint64_t allowance(const Tree& tree) {
  if (tree.extents() > kSmallLevelExtents) return tree.extents() / kLevelRatio;
  return tree.extents() > Tree::kTopLeafRows ? Tree::kTopLeafRows : 0;
}

void check_changes(const Extents& changes) {
  uint64_t end = 0;
  for (const auto& [blocks, address] : changes) {
    CHECK(blocks.first >= end && blocks.count > 0 && intersect(blocks, kAllBlocks) == blocks);
    CHECK(!address ||
          (address->segment.layer != 0 && address->slot + blocks.count <= pool::kMaxSegmentBlocks));
    end = blocks.end();
  }
}

Task<> count_within(LayerMap map, BlockRange range, uint64_t& total) {
  while (range.count > 0) {
    const BlockRange part = intersect(range, co_await map.next_range(range.first));
    const uint64_t blocks = count_data(co_await map.lookup(part));
    total += blocks;
    range = {part.end(), range.count - part.count};
  }
}

// What lies under some changes to a map.
struct Replaced {
  uint64_t data_blocks = 0;
  uint64_t uncounted_blocks = 0;  // where finding out is not worth a read
};

Task<Replaced> count_replaced(const LayerMap& map, PageCache& cache, const Extents& changes,
                              bool small_map) {
  Replaced total;
  std::vector<Task<>> reads;
  for (const Extent& change : changes) {
    if (const std::optional<Extents> found = map.try_lookup(change.blocks)) {
      total.data_blocks += count_data(*found);
    } else if (small_map || change.blocks.count >= kCountedChangeBlocks) {
      reads.push_back(count_within(map, change.blocks, total.data_blocks));
    } else {
      total.uncounted_blocks += change.blocks.count;
    }
    if (cache.tired(8)) co_await cache.rest();
  }
  co_await run_all(cache.env(), std::move(reads), kLookupsInFlight);
  co_return total;
}

}  // namespace

// A version in the making. Each level is edited at most once.
class LayerMap::Successor {
 public:
  // `data_blocks` may be too high.
  Successor(const Version& old, uint64_t data_blocks, pool::SegmentSink& sink,
            uint64_t uncounted = 0)
      : old_(old),
        data_blocks_(data_blocks),
        uncounted_(uncounted),
        writer_(old.cache, sink),
        levels_(old.levels) {}

  // Puts `changes` in the top level, and what that has no room for in the next, and so on.
  Task<> add(Extents changes) {
    // As after a long trim: one extent may hide any number, and they should not linger.
    const bool mostly_hidden = data_blocks_ < data_in_levels() / 2;
    if (levels_.empty() ||
        (levels_.size() < kMaxLevels && changes.size() <= allowance(levels_.front().tree))) {
      levels_.insert(levels_.begin(), {Tree(old_.cache, nullptr)});
    }
    for (size_t i = 0; i < levels_.size(); ++i) {
      Edits edits{changes, std::move(changes)};
      changes = {};
      if (i + 1 == levels_.size()) {
        // Down here, zeros have nothing left to hide.
        if (!old_.has_parent) std::erase_if(edits.added, [](auto& e) { return !e.address; });
      } else if (mostly_hidden ||
                 levels_[i].tree.extents() + edits.added.size() > allowance(levels_[i + 1].tree)) {
        changes = co_await fold(levels_[i], edits);
      }
      co_await edit(i, std::move(edits));
    }
  }

  Task<> edit(size_t level, Edits edits) {
    if (edits.cleared.empty()) co_return;
    Tree::Draft draft = co_await levels_[level].tree.update(std::move(edits), writer_);
    drafts_.emplace_back(level, std::move(draft));
  }

  // Writes the pages.
  Task<LayerMap> finish() {
    const auto next = std::make_shared<Version>(old_.cache, old_.has_parent);
    co_await writer_.flush();
    for (auto& [level, draft] : drafts_) {
      writer_.resolve(draft.rows);
      PageRef top;
      if (!draft.rows.empty()) {
        top = std::make_shared<const Page>(Page::encode(draft.height, draft.rows), std::nullopt);
      }
      levels_[level].tree = Tree(old_.cache, top);
    }
    std::erase_if(levels_, [](const Level& level) { return !level.tree.top(); });

    next->data_blocks = std::min(data_blocks_, data_in_levels());
    next->uncounted_blocks = old_.uncounted_blocks + uncounted_;
    next->levels = std::move(levels_);
    old_.retired = writer_.take_retired();
    co_return LayerMap(next);
  }

 private:
  uint64_t data_in_levels() const {
    uint64_t blocks = 0;
    for (const Level& level : levels_) blocks += level.tree.data_blocks();
    return blocks;
  }

  // Changes `edits` so that they empty a range of `level`, and returns what belonged there. The
  // ranges go round the disk, so each fold takes the part that has had the longest to fill.
  static Task<Extents> fold(Level& level, Edits& edits) {
    const uint64_t wanted = edits.added.size() + kFoldExtents;
    Extent window{.blocks = kAllBlocks};
    if (level.tree.extents() > wanted) {
      probe("map.partial_fold");
      const uint64_t end = co_await level.tree.reach(level.cursor, wanted);
      window.blocks = {level.cursor, end - level.cursor};
    }
    level.cursor = window.blocks.end() % kAllBlocks.end();

    Extents folded = co_await level.tree.lookup(window.blocks);
    folded = overlay(folded, clip(edits.added, window.blocks));
    edits.added = subtract(edits.added, {&window, 1});
    edits.cleared = overlay(edits.added, {&window, 1});
    co_return folded;
  }

  const Version& old_;
  uint64_t data_blocks_;
  uint64_t uncounted_;
  PageWriter writer_;
  std::vector<Level> levels_;
  std::vector<std::pair<size_t, Tree::Draft>> drafts_;
};

Task<LayerMap> LayerMap::apply(Extents changes, pool::SegmentSink& sink) const {
  return apply(*this, std::move(changes), sink);
}

Task<LayerMap> LayerMap::apply(LayerMap map, Extents changes, pool::SegmentSink& sink) {
  if (changes.empty()) co_return map;
  check_changes(changes);
  const Version& old = *map.version_;
  const bool small = old.levels.empty() || old.levels.back().tree.extents() <= kCountedMapExtents;
  const Replaced replaced = co_await count_replaced(map, old.cache, changes, small);
  const uint64_t data_blocks =
      old.data_blocks - std::min(replaced.data_blocks, old.data_blocks) + count_data(changes);

  Successor next(old, data_blocks, sink, replaced.uncounted_blocks);
  co_await next.add(std::move(changes));
  co_return co_await next.finish();
}

Task<LayerMap> LayerMap::move_pages(std::set<pool::SegmentId> segments,
                                    pool::SegmentSink& sink) const {
  return move_pages(*this, std::move(segments), sink);
}

Task<LayerMap> LayerMap::move_pages(LayerMap map, std::set<pool::SegmentId> segments,
                                    pool::SegmentSink& sink) {
  const Version& old = *map.version_;
  Successor next(old, old.data_blocks, sink);
  for (size_t i = 0; i < old.levels.size(); ++i) {
    // Setting a page's first block to what it is already rewrites that page and those above it.
    const Tree& tree = old.levels[i].tree;
    std::set<uint64_t> firsts;
    for (const Row& page : co_await tree.pages()) {
      if (segments.contains(page.extent.address->segment)) firsts.insert(page.extent.blocks.first);
    }
    std::vector<Task<Extents>> lookups;
    lookups.reserve(firsts.size());
    for (const uint64_t first : firsts) lookups.push_back(tree.lookup({first, 1}));
    Extents same;
    for (const Extents& found :
         co_await gather(old.cache.env(), std::move(lookups), kLookupsInFlight)) {
      same.push_back(found.front());
    }
    co_await next.edit(i, {same, same});
  }
  co_return co_await next.finish();
}

}  // namespace millpond::map
