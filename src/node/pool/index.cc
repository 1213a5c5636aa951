#include "node/pool/index.h"

#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::poolstore {

namespace {

constexpr uint64_t kGrowthPages = 8;
constexpr uint64_t kLoadPages = 128;
constexpr uint64_t kAuditPages = 16;
constexpr size_t kWritesInFlight = 8;
// Far too few to look like the end of the table once they are zeros.
constexpr size_t kMostBadSectors = 16;

}  // namespace

uint32_t Index::checksum_of(const Entry& entry, uint64_t slot) const {
  const std::array<uint64_t, 2> place{key_, slot};
  return checksum(bytes_of(entry).subspan(sizeof entry.checksum), checksum(bytes_of(place)));
}

// Both sides of each page. A block that cannot be read comes back as zeros.
Task<Bytes> Index::read_pages(uint64_t first, uint64_t count) {
  const Run run{index_block(first, 0), 2 * count};
  const Result<Bytes> all = co_await attempt(device_.read_blocks(run));
  if (all) co_return *all;
  Rope blocks;
  for (uint64_t block = run.first; block < run.end(); ++block) {
    const auto read = [&] { return device_.read_blocks({block, 1}); };
    // A device that has failed once is not waited for again.
    const Result<Bytes> one =
        co_await (unreadable_.empty() ? patiently(env_, read) : attempt(read()));
    if (!one) {
      unreadable_ = one.error().what();
      unreadable_blocks_.push_back(block);
    }
    blocks.push_back(one ? *one : Bytes::zeros(kBlockBytes));
  }
  co_return flatten(blocks);
}

bool Index::has_bad_sectors() const {
  return !unreadable_blocks_.empty() && unreadable_blocks_.size() <= kMostBadSectors;
}

Task<> Index::erase_bad_sectors() {
  for (const uint64_t block : std::exchange(unreadable_blocks_, {})) {
    if (co_await attempt(device_.read_blocks({block, 1}))) continue;
    probe("poolstore.index_sector_erased");
    co_await device_.write_blocks(block, Bytes::zeros(kBlockBytes));
  }
  co_await device_.sync();
}

// Whether the page has ever been written.
bool Index::load_page(ByteSpan sides) {
  const uint64_t number = pages_.size();
  Page& page = pages_.emplace_back();
  bool written = false;
  std::array<bool, 2> current{true, true};
  std::array<uint64_t, 2> newest{};
  for (size_t i = 0; i < kEntriesPerPage; ++i) {
    std::array<Entry, 2> copies;
    for (size_t side = 0; side < 2; ++side) {
      const auto entry = millpond::load<Entry>(sides, side * kBlockBytes + i * sizeof(Entry));
      if (entry.checksum != checksum_of(entry, number * kEntriesPerPage + i)) continue;
      written = true;
      copies[side] = entry;
      newest[side] = std::max(newest[side], entry.serial);
    }
    page.entries[i] = copies[copies[1].serial > copies[0].serial];
    for (size_t side = 0; side < 2; ++side) {
      if (copies[side].serial != page.entries[i].serial) current[side] = false;
    }
  }
  serial_ = std::max({serial_, newest[0], newest[1]});
  if (current[0] || current[1]) {
    page.next_side = current[0];
  } else {
    // The newer side is torn or damaged. The older one has all that came before that write.
    probe("poolstore.index_page_mended");
    page.next_side = newest[1] > newest[0];
    changed_.insert(number);
  }
  return written;
}

// The table grows from the front, and is synced before use: it ends at a long unwritten stretch.
Task<> Index::load() {
  uint64_t used = 0;
  while (pages_.size() < std::min(max_pages_, used + kLoadPages)) {
    const uint64_t count = std::min(kLoadPages, max_pages_ - pages_.size());
    const Bytes bytes = co_await read_pages(pages_.size(), count);
    for (uint64_t i = 0; i < count; ++i) {
      if (load_page(ByteSpan(bytes).subspan(2 * i * kBlockBytes))) used = pages_.size();
    }
  }
  pages_.resize(used);
}

// The older side is behind by one change, which is no damage.
bool Index::audit_page(uint64_t number, ByteSpan sides) {
  Page& page = pages_[number];
  for (const uint8_t side : {static_cast<uint8_t>(1 - page.next_side), page.next_side}) {
    const bool is_current = side != page.next_side && !changed_.contains(number);
    for (size_t i = 0; i < kEntriesPerPage; ++i) {
      const auto entry = millpond::load<Entry>(sides, side * kBlockBytes + i * sizeof(Entry));
      if (entry.checksum == checksum_of(entry, number * kEntriesPerPage + i) &&
          (!is_current || entry.serial == page.entries[i].serial)) {
        continue;
      }
      page.next_side = side;
      changed_.insert(number);
      return true;
    }
  }
  return false;
}

Task<uint64_t> Index::audit(uint64_t& first) {
  const uint64_t count = std::min(kAuditPages, pages_.size() - first);
  const Bytes bytes = co_await device_.salvage_blocks({index_block(first, 0), 2 * count});
  uint64_t bad = 0;
  for (uint64_t i = 0; i < count; ++i) {
    bad += audit_page(first++, ByteSpan(bytes).subspan(2 * i * kBlockBytes)) ? 1 : 0;
  }
  co_return bad;
}

Bytes Index::image_of(uint64_t first, uint64_t count, uint64_t sides) const {
  Bytes image = Bytes::allocate_aligned(count * sides * kBlockBytes);
  uint8_t* at = image.mutable_data();
  for (uint64_t block = 0; block < count * sides; ++block) {
    const uint64_t page = first + block / sides;
    for (size_t i = 0; i < kEntriesPerPage; ++i) {
      Entry entry = page < pages_.size() ? pages_[page].entries[i] : Entry();
      entry.checksum = checksum_of(entry, page * kEntriesPerPage + i);
      at = std::ranges::copy(bytes_of(entry), at).out;
    }
  }
  return image;
}

// Writing both sides now means that no later change, and so no deletion, needs file-system space.
Task<> Index::grow() {
  const uint64_t first = pages_.size();
  const uint64_t count =
      std::min(std::clamp(first, kGrowthPages, kLoadPages / 4), max_pages_ - first);
  if (count == 0) throw Error(Code::kNoSpace, "the pool's index is full");
  co_await device_.write_blocks(index_block(first, 0), image_of(first, count, 2));
  pages_.resize(first + count);
  for (uint64_t slot = first * kEntriesPerPage; slot < size(); ++slot) {
    release(static_cast<Slot>(slot));
  }
}

Task<bool> Index::wipe_unused(uint64_t& first) {
  const Semaphore::Permit alone = co_await growing_.acquire();
  first = std::max(first, pages_.size());
  const uint64_t count = std::min(kLoadPages, max_pages_ - first);
  if (count > 0) co_await device_.zero_out({index_block(first, 0), 2 * count});
  first += count;
  co_return count > 0;
}

Task<> Index::confine(uint64_t pages) {
  const Semaphore::Permit alone = co_await growing_.acquire();
  if (pages_.size() > pages) throw Error(Code::kNoSpace, "the pool's index is full");
  max_pages_ = pages;
}

Task<Slots> Index::take(size_t count) {
  while (free_.size() < count) {
    const Semaphore::Permit alone = co_await growing_.acquire();
    if (free_.size() < count) co_await grow();
  }
  Slots slots;
  while (slots.size() < count) slots.push_back(free_.extract(free_.begin()).value());
  co_return slots;
}

void Index::set(Slot slot, const Entry& entry) {
  pages_[slot / kEntriesPerPage].entries[slot % kEntriesPerPage] = entry;
  changed_.insert(slot / kEntriesPerPage);
}

Task<> Index::write_changes() {
  std::vector<Task<>> writes;
  for (const uint64_t page : std::exchange(changed_, {})) {
    const uint8_t side = std::exchange(pages_[page].next_side, 1 - pages_[page].next_side);
    writes.push_back(device_.rewrite_blocks(index_block(page, side), image_of(page, 1, 1)));
  }
  co_await run_all(env_, std::move(writes), kWritesInFlight);
}

}  // namespace millpond::poolstore
