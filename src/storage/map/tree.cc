#include "storage/map/tree.h"

#include "runtime/io/task_group.h"

namespace millpond::map {
namespace {

constexpr size_t kReadsInFlight = 32;

Task<PageCache::Item> read_child(PageCache& cache, uint8_t height, Row row) {
  const Bytes block = co_await cache.read_page(*row.extent.address);
  auto page = std::make_shared<const Page>(block, row.extent.address);
  if (page->height() != height || page->summary() != row) {
    throw Error(Code::kDamaged, "a page of a map is not the one that its parent describes");
  }
  co_return page;
}

Task<> load_child(PageCache& cache, uint8_t height, Row row, PageRef& into) {
  into = std::static_pointer_cast<const Page>(co_await cache.obtain(
      PageCache::page_key(*row.extent.address), read_child(cache, height, row)));
}

void append_within(const Page& leaf, BlockRange range, Extents& found) {
  const auto [first, end] = leaf.overlapping(range);
  for (size_t i = first; i < end; ++i) append(found, leaf.extent(i).clip(range));
}

}  // namespace

Task<std::vector<PageRef>> Tree::load(uint8_t height, Rows rows) const {
  std::vector<PageRef> pages(rows.size());
  std::vector<Task<>> misses;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (const PageCache::Item* item = cache_->find(PageCache::page_key(*rows[i].extent.address))) {
      pages[i] = std::static_pointer_cast<const Page>(*item);
    } else {
      misses.push_back(load_child(*cache_, height, rows[i], pages[i]));
    }
  }
  co_await run_all(cache_->env(), std::move(misses), kReadsInFlight);
  co_return pages;
}

Task<Extents> Tree::lookup(BlockRange range) const {
  Extents found;
  if (!top_) co_return found;
  std::vector<PageRef> pages{top_};
  for (uint8_t height = top_->height(); height > 0; --height) {
    pages = co_await load(height - 1, rows_within(pages, range));
  }
  for (const PageRef& leaf : pages) {
    const size_t before = found.size();
    append_within(*leaf, range, found);
    if (cache_->tired((found.size() - before) / 4)) co_await cache_->rest();
  }
  co_return found;
}

bool Tree::try_lookup(BlockRange range, Extents& found) const {
  return !top_ || try_lookup(*top_, range, found);
}

bool Tree::try_lookup(const Page& page, BlockRange range, Extents& found) const {
  if (page.height() == 0) {
    append_within(page, range, found);
    return true;
  }
  const auto [first, end] = page.overlapping(range);
  for (size_t i = first; i < end; ++i) {
    const PageCache::Item* item = cache_->find(PageCache::page_key(*page.extent(i).address));
    if (item == nullptr) return false;
    const auto& child = static_cast<const Page&>(**item);
    if (child.height() >= page.height() || !try_lookup(child, range, found)) return false;
  }
  return true;
}

Task<uint64_t> Tree::reach(uint64_t from, uint64_t extents) const {
  uint64_t end = kAllBlocks.end();
  for (PageRef page = top_; page;) {
    std::optional<Row> last;
    for (const Row& row : rows_within({&page, 1}, {from, end - from})) {
      if (row.extents >= extents) {
        last = row;
        break;
      }
      extents -= row.extents;
    }
    if (!last) break;
    end = last->extent.blocks.end();
    if (page->height() <= 1) break;
    page = (co_await load(page->height() - 1, {*last})).front();
  }
  co_return end;
}

Task<Rows> Tree::pages() const {
  Rows all;
  if (!top_) co_return all;
  std::vector<PageRef> branches{top_};
  for (uint8_t height = top_->height(); height > 0; --height) {
    Rows rows = rows_within(branches, kAllBlocks);
    all.insert(all.end(), rows.begin(), rows.end());
    if (height > 1) branches = co_await load(height - 1, std::move(rows));
  }
  co_return all;
}

}  // namespace millpond::map
