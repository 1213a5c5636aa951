#include "storage/map/page_writer.h"

namespace millpond::map {
namespace {

Bytes pad_to_block(ByteSpan encoded) {
  Bytes block = Bytes::allocate(kBlockBytes);
  uint8_t* const end = std::ranges::copy(encoded, block.mutable_data()).out;
  std::fill(end, block.mutable_data() + kBlockBytes, 0);
  return block;
}

}  // namespace

Task<Rows> PageWriter::pack(uint8_t height, Rows rows) {
  Rows parents;
  for (std::span<Row> rest = rows; !rest.empty();) {
    if (waiting_.size() == pool::kMaxSegmentBlocks) co_await flush();
    if (height > 0) resolve(rest.first(std::min(rest.size(), Page::kMaxRows)));

    size_t count = Page::fit(height, rest);
    // The last two pages share what is left, so that neither is nearly empty.
    if (count < rest.size()) count = std::min(count, ceil_div(rest.size(), 2));

    const auto slot = static_cast<uint32_t>(waiting_.size());
    waiting_.push_back(
        {pool::kPageTag + slot, pad_to_block(Page::encode(height, rest.first(count)))});
    parents.push_back(summarize(rest.first(count)));
    parents.back().extent.address = {.segment = {.counter = static_cast<uint32_t>(written_.size())},
                                     .slot = slot};
    rest = rest.subspan(count);
    if (cache_.tired(count)) co_await cache_.rest();
  }
  co_return parents;
}

Task<> PageWriter::flush() {
  if (waiting_.empty()) co_return;
  const std::vector<pool::Block> blocks = std::exchange(waiting_, {});
  const pool::Address first = co_await sink_.write(blocks);
  written_.push_back(first);
  for (size_t slot = 0; slot < blocks.size(); ++slot) {
    // Parsing also proves, before the commit, that the page can be read back.
    const auto page = std::make_shared<const Page>(blocks[slot].data, first + slot);
    cache_.insert(PageCache::page_key(first + slot), page);
    if (cache_.tired(page->size() / 2)) co_await cache_.rest();
  }
}

void PageWriter::resolve(std::span<Row> rows) const {
  for (Row& row : rows) {
    std::optional<pool::Address>& address = row.extent.address;
    if (address && address->segment.layer == 0 && address->segment.counter < written_.size()) {
      address = written_[address->segment.counter] + address->slot;
    }
  }
}

}  // namespace millpond::map
