// Copy-on-write changes to a Tree.
#include "map/tree.h"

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

  // The rows of `pages`, which are neighbours at `height`, after the edits.
  Task<Rows> edit(uint8_t height, std::span<const PageRef> pages, ExtentSpan cleared,
                  ExtentSpan added) {
    if (height == 0) co_return edit_leaves(pages, cleared, added);

    Rows rows;
    for (const PageRef& page : pages) {
      for (size_t i = 0; i < page->size(); ++i) rows.push_back(page->row(i));
    }
    const Plan work = plan(rows, cleared, writer_);
    const std::vector<PageRef> loaded = co_await tree_.load(height - 1, work.to_read);

    Rows result;
    std::span<const PageRef> children = loaded;
    for (const Batch& batch : work.batches) {
      Rows edited =
          co_await edit(height - 1, children.first(batch.pages), take_before(cleared, batch.limit),
                        take_before(added, batch.limit));
      const Rows packed = co_await writer_.pack(height - 1, std::move(edited));
      result.insert(result.end(), batch.kept.begin(), batch.kept.end());
      result.insert(result.end(), packed.begin(), packed.end());
      children = children.subspan(batch.pages);
    }
    result.insert(result.end(), work.kept.begin(), work.kept.end());
    co_return result;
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
  Draft draft{.height = top_ ? top_->height() : uint8_t{0}};
  Update update(*this, writer);
  draft.rows =
      co_await update.edit(draft.height, {&top_, top_ ? 1U : 0U}, edits.cleared, edits.added);
  while (draft.rows.size() > (draft.height == 0 ? kTopLeafRows : kTopBranchRows)) {
    draft.rows = co_await writer.pack(draft.height++, std::move(draft.rows));
  }
  co_return draft;
}

}  // namespace millpond::map
