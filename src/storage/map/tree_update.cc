// Copy-on-write changes to a Tree.
#include "storage/map/tree.h"

namespace millpond::map {
namespace {

// Neighbouring pages that change are repacked together, which keeps them full. This many at a time
// bounds the memory and the time between rests.
constexpr size_t kPagesPerBatch = 8;

using ExtentSpan = std::span<const Extent>;

// Removes the extents that start before `block` from the front of `extents`, and returns them.
ExtentSpan take_before(ExtentSpan& extents, uint64_t block) {
  const auto end = std::ranges::partition_point(
      extents, [&](const Extent& extent) { return extent.blocks.first < block; });
  const ExtentSpan taken(extents.begin(), end);
  extents = extents.subspan(taken.size());
  return taken;
}

// Consecutive rows of a branch, and the edits that concern them and no others.
struct Batch {
  Rows kept;           // rows before it that do not change
  size_t pages = 0;    // how many pages it changes in part, and so must read
  uint64_t limit = 0;  // its edits are those that start before this block
};

struct Plan {
  std::vector<Batch> batches;
  Rows to_read;
  Rows kept;  // after the last batch
};

// A row answers for the blocks up to the start of the next one, and the first also for all before
// it. An edit that spans rows puts them in one batch, so no edit is ever split.
Plan plan(const Rows& rows, ExtentSpan cleared, PageWriter& writer) {
  Plan result;
  if (rows.empty()) result.batches.push_back({.limit = kAllBlocks.end()});
  BlockRange last;  // the last edit that starts before the present row
  for (size_t i = 0; i < rows.size(); ++i) {
    const BlockRange blocks = rows[i].extent.blocks;
    const uint64_t limit = i + 1 < rows.size() ? rows[i + 1].extent.blocks.first : kAllBlocks.end();
    const bool spanned = last.end() > blocks.first;
    const ExtentSpan own = take_before(cleared, limit);
    if (!spanned && own.empty()) {
      result.kept.push_back(rows[i]);
      continue;
    }
    if (!spanned && (result.batches.empty() || !result.kept.empty() ||
                     result.batches.back().pages >= kPagesPerBatch)) {
      result.batches.push_back({.kept = std::exchange(result.kept, {})});
    }
    const auto covers = [&](BlockRange range) { return intersect(range, blocks) == blocks; };
    if (!covers(last) && std::ranges::none_of(own, covers, &Extent::blocks)) {
      result.to_read.push_back(rows[i]);
      ++result.batches.back().pages;
    }
    result.batches.back().limit = limit;
    writer.retire(*rows[i].extent.address);
    if (!own.empty()) last = own.back().blocks;
  }
  return result;
}

}  // namespace

class Tree::Update {
 public:
  Update(const Tree& tree, PageWriter& writer) : tree_(tree), writer_(writer) {}

  // The rows of `pages`, which are neighbours at `height`, after the edits. If they are the `whole`
  // tree, and all of it is rewritten, the result may be lower: that is how a tree shrinks.
  Task<Draft> edit(uint8_t height, std::span<const PageRef> pages, ExtentSpan cleared,
                   ExtentSpan added, bool whole) {
    if (height == 0) co_return {0, edit_leaves(pages, cleared, added)};

    const Plan work = plan(rows_within(pages, kAllBlocks), cleared, writer_);
    const std::vector<PageRef> loaded = co_await tree_.load(height - 1, work.to_read);
    if (whole && work.batches.size() == 1 && work.batches[0].kept.empty() && work.kept.empty()) {
      co_return co_await edit(height - 1, loaded, cleared, added, true);
    }

    Rows rows;
    std::span<const PageRef> children = loaded;
    for (const Batch& batch : work.batches) {
      Draft edited =
          co_await edit(height - 1, children.first(batch.pages), take_before(cleared, batch.limit),
                        take_before(added, batch.limit), false);
      const Rows packed = co_await writer_.pack(edited.height, std::move(edited.rows));
      rows.insert(rows.end(), batch.kept.begin(), batch.kept.end());
      rows.insert(rows.end(), packed.begin(), packed.end());
      children = children.subspan(batch.pages);
    }
    rows.insert(rows.end(), work.kept.begin(), work.kept.end());
    co_return {height, std::move(rows)};
  }

 private:
  static Rows edit_leaves(std::span<const PageRef> leaves, ExtentSpan cleared, ExtentSpan added) {
    Extents old;
    for (const PageRef& leaf : leaves) {
      for (size_t i = 0; i < leaf->size(); ++i) old.push_back(leaf->extent(i));
    }
    const Extents edited = overlay(subtract(old, cleared), added);
    Rows rows(edited.size());
    std::ranges::transform(edited, rows.begin(), Row::of);
    return rows;
  }

  const Tree& tree_;
  PageWriter& writer_;
};

Task<Tree::Draft> Tree::update(Edits edits, PageWriter& writer) const {
  Update update(*this, writer);
  const std::span<const PageRef> top(&top_, top_ ? 1 : 0);
  Draft draft =
      co_await update.edit(top_ ? top_->height() : 0, top, edits.cleared, edits.added, true);
  while (draft.rows.size() > (draft.height == 0 ? kTopLeafRows : kTopBranchRows)) {
    draft.rows = co_await writer.pack(draft.height++, std::move(draft.rows));
  }
  co_return draft;
}

}  // namespace millpond::map
