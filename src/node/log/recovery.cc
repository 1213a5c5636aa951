#include "node/log/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "node/drive/wiping.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"

namespace millpond::logstore {
namespace {

constexpr size_t kParallelScans = 16;
constexpr int kMostRereads = 3;

// The batches of one generation in a chunk.
struct Scan {
  std::vector<Listing> listings;
  std::optional<Header> last;  // of the last batch that is kept
  uint64_t end = 0;            // of that batch
  bool gap = false;            // a batch was passed over that was known to be durable
  std::vector<std::pair<uint64_t, uint64_t>> torn;  // start and end of the others passed over
  bool has_torn_batch = false;                      // whose header is good
  std::vector<Listing> dropped;                     // what the tables of those list
  std::vector<Listing> illegible;  // what is left of tables that are bad, or under a bad header
};

std::vector<Header> batch_headers(const Window& chunk) {
  std::vector<Header> headers;
  for (uint64_t at = chunk.start(); at < chunk.end(); at += kBlockBytes) {
    const std::optional<Header> header = chunk.batch_header(at);
    if (header && header->bytes < chunk.end() - at) headers.push_back(*header);
  }
  return headers;
}

// Marks the listings whose data is bad, and says whether there were none.
bool verify(const Window& chunk, std::vector<Listing>& listings) {
  bool intact = true;
  for (Listing& listing : listings) {
    if (chunk.data(listing.entry)) continue;
    listing.entry.lost = 1;
    intact = false;
  }
  return intact;
}

Scan scan(const Window& chunk, Generation generation, bool newest) {
  std::vector<Header> headers = batch_headers(chunk);
  std::erase_if(headers, [&](const Header& header) { return header.generation != generation; });
  // A crash can have torn only what no batch says was durable.
  uint64_t durable_end = newest ? chunk.start() : chunk.end();
  for (const Header& header : headers) {
    durable_end = std::max(durable_end, header.position - header.unsynced);
  }
  Scan scan{.end = chunk.start()};
  for (const Header& header : headers) {
    if (header.position < scan.end) continue;  // of a torn batch, within the one that covers it
    std::optional<std::vector<Listing>> table = chunk.batch_table(header);
    if (!(table && verify(chunk, *table)) && header.position >= durable_end) {
      probe("log.torn_tail");
      scan.has_torn_batch = true;
      if (table) {
        std::ranges::copy(*table, back_inserter(scan.dropped));
      } else {
        std::ranges::copy(chunk.unchecked_table(header.position, header.count),
                          back_inserter(scan.illegible));
      }
      continue;
    }
    if (header.position != scan.end) {
      if (scan.end >= durable_end) scan.torn.emplace_back(scan.end, header.position);
      scan.gap |= scan.end < durable_end;
    }
    scan.gap |= !table;
    if (table) scan.listings.insert(scan.listings.end(), table->begin(), table->end());
    scan.last = header;
    scan.end = header.position + header.bytes;
  }
  if (newest && scan.end < durable_end) {
    scan.gap = true;
    scan.end = durable_end;
  }
  const auto look_for_remains = [&](uint64_t at) {
    if (!chunk.has_damaged_header(at, generation)) return;
    std::ranges::copy(chunk.unchecked_table(at, 1), back_inserter(scan.illegible));
  };
  look_for_remains(scan.end);
  for (const auto& [start, end] : scan.torn) look_for_remains(start);
  return scan;
}

class Recovery {
 public:
  Recovery(Env& env, Device& device, Space& space, Index& index, Lender& lender)
      : env_(env),
        device_(device),
        layout_(device.layout()),
        space_(space),
        index_(index),
        lender_(lender),
        generations_(layout_.chunks) {}

  Task<Recovered> run();

 private:
  Task<Window> read(uint64_t start, uint64_t end);
  Task<bool> was_misread(Window& window, uint64_t start, uint64_t end);
  Task<Window> read_chunk(ChunkId chunk) {
    return read(layout_.start_of(chunk), layout_.end_of(chunk));
  }
  Task<Scan> scan_surely(Window& chunk, Generation generation, bool newest);
  void note(ChunkId chunk, const Header& header);
  Task<> read_ends(ChunkId chunk, std::vector<ChunkId>& headless);
  Task<> find_generations();
  Task<> cover(const Scan& tail, ChunkId chunk);
  Task<> rewrite_summary(const Scan& tail, ChunkId chunk);
  bool may_be_unread(const Window& chunk, const Scan& tail, Generation generation) const;
  Task<Head> find_head(ChunkId chunk, Generation generation);
  Task<> load_closed(ChunkId chunk, Generation generation);
  void load(ChunkId chunk, const std::vector<Listing>& listings);
  void open(ChunkId chunk, Generation generation);
  void report_damage(ChunkId chunk);
  void doubt_every_epoch();

  Env& env_;
  Device& device_;
  const Layout& layout_;
  Space& space_;
  Index& index_;
  Lender& lender_;
  std::vector<std::optional<Generation>> generations_;  // the highest that each chunk shows
  Header latest_{.damaged = 1};                         // of the highest generation
  std::set<uint64_t> bad_blocks_;
  std::vector<Listing> illegible_;  // as in Scan
  Generation floor_ = 1;
  uint32_t prepared_ = 0;
  std::set<ChunkId> damaged_;
  std::set<ChunkId> torn_;  // or rotten in a last batch
};

void Recovery::report_damage(ChunkId chunk) {
  probe("log.damage");
  spdlog::error("log chunk {} is damaged: its records now depend on their other copies", chunk);
  damaged_.insert(chunk);
}

// What a start does not find is free to be written over, so it waits for errors to pass. A few
// blocks that outlast that count as damaged, which costs less than a new log.
Task<Window> Recovery::read(uint64_t start, uint64_t end) {
  const Time deadline = env_.now() + pool::kReadErrorsPass;
  for (Backoff backoff(1ms, 500ms);; co_await env_.sleep(backoff.next())) {
    Result<Window> window = co_await attempt(device_.read(start, end));
    if (window) co_return std::move(*window);
    // Blocks that have outlasted one wait get no other.
    if (bad_blocks_.lower_bound(start) != bad_blocks_.lower_bound(end)) {
      std::set<uint64_t> bad = bad_blocks_;
      window = co_await attempt(device_.salvage(start, end, bad));
      if (window && bad == bad_blocks_) co_return std::move(*window);
    }
    probe("log.start_waited_for_read");
    if (env_.now() >= deadline) co_return co_await device_.salvage(start, end, bad_blocks_);
  }
}

// A drive may give wrong bytes once, and they would pass for damage or for the log's end. If these
// blocks of `window` differ at a second read, it is read again whole.
Task<bool> Recovery::was_misread(Window& window, uint64_t start, uint64_t end) {
  const Result<Window> again = co_await attempt(device_.read(start, end));
  if (!again || again->bytes() == window.bytes().slice(start - window.start(), end - start)) {
    co_return false;
  }
  probe("log.start_misread");
  window = co_await read(window.start(), window.end());
  co_return true;
}

Task<Scan> Recovery::scan_surely(Window& chunk, Generation generation, bool newest) {
  for (int rereads = 0;; ++rereads) {
    Scan found = scan(chunk, generation, newest);
    const auto is_lost = [](const Listing& listing) { return listing.entry.lost != 0; };
    const bool is_clean = !found.gap && found.torn.empty() && !found.has_torn_batch &&
                          std::ranges::none_of(found.listings, is_lost);
    const uint64_t start = is_clean ? found.end : chunk.start();
    const uint64_t end = is_clean ? found.end + kBlockBytes : chunk.end();
    if (rereads == kMostRereads || end > chunk.end()) co_return found;
    if (!co_await was_misread(chunk, start, end)) co_return found;
  }
}

void Recovery::note(ChunkId chunk, const Header& header) {
  generations_[chunk] = std::max(generations_[chunk].value_or(0), header.generation);
  if (header.generation > latest_.generation) latest_ = header;
  floor_ = std::max(floor_, header.floor);
  prepared_ = std::clamp(header.prepared, prepared_, layout_.chunks);
}

Task<> Recovery::read_ends(ChunkId chunk, std::vector<ChunkId>& headless) {
  const uint64_t start = layout_.start_of(chunk);
  const uint64_t end = layout_.end_of(chunk);
  const std::optional<Header> first = (co_await read(start, start + 1)).batch_header(start);
  const std::optional<Header> last = (co_await read(end - 1, end)).summary_header();
  if (first) note(chunk, *first);
  if (last) note(chunk, *last);
  if (!first) headless.push_back(chunk);
}

Task<> Recovery::find_generations() {
  std::vector<ChunkId> headless;
  std::vector<Task<>> reads;
  reads.reserve(layout_.chunks);
  for (ChunkId chunk = 0; chunk < layout_.chunks; ++chunk) {
    reads.push_back(read_ends(chunk, headless));
  }
  co_await run_all(env_, std::move(reads), kParallelScans);

  // With no first batch to go by, the summary may be left from an earlier use.
  std::ranges::sort(headless);
  for (const ChunkId chunk : headless) {
    if (chunk > prepared_) break;
    for (const Header& header : batch_headers(co_await read_chunk(chunk))) note(chunk, header);
  }
}

// The next batch will say that all before it is durable, so what was torn becomes an empty batch.
Task<> Recovery::cover(const Scan& tail, ChunkId chunk) {
  for (const auto& [start, end] : tail.torn) {
    probe("log.torn_batch_covered");
    Window block = device_.allocate(start, start + kBlockBytes);
    block.put_cover({.generation = tail.last->generation,
                     .damaged = tail.last->damaged,
                     .unsynced = static_cast<uint32_t>(start - layout_.start_of(chunk))},
                    end);
    co_await device_.write(block);
  }
}

// The summary went out in the same write as the last batch, and may not have arrived.
Task<> Recovery::rewrite_summary(const Scan& tail, ChunkId chunk) {
  probe("log.summary_rewritten");
  const uint64_t end = layout_.end_of(chunk);
  Window summary = device_.allocate(end - framed_bytes(tail.listings.size()), end);
  Header header = *tail.last;
  header.damaged |= !damaged_.empty();
  summary.put_summary(header, tail.listings, summary.start());
  co_await device_.write(summary);
}

// Whether what looks torn may only be unreadable. Batches are answered in order, so nothing past
// one that was never written has been.
bool Recovery::may_be_unread(const Window& chunk, const Scan& tail, Generation generation) const {
  const auto bad = bad_blocks_.lower_bound(tail.torn.empty() ? tail.end : tail.torn.front().first);
  const std::optional<Header> dropped = chunk.batch_header(tail.end);
  const bool has_begun = dropped && dropped->generation == generation;
  return bad != bad_blocks_.end() && *bad < tail.end + (has_begun ? dropped->bytes : kBlockBytes);
}

// A chunk's later batches may land without its first, so one that is named as next is searched too.
Task<Head> Recovery::find_head(ChunkId chunk, Generation generation) {
  for (;; ++generation) {
    Window window = co_await read_chunk(chunk);
    const Scan tail = co_await scan_surely(window, generation, true);
    if (tail.gap) report_damage(chunk);
    if (may_be_unread(window, tail, generation)) report_damage(chunk);
    if (tail.last) note(chunk, latest_ = *tail.last);
    for (const auto& [disk, epoch, entry] : tail.dropped) {
      if (!entry.is_mark() && !entry.copied) index_.marks().raise({disk, epoch, true}, entry.seq);
    }
    std::ranges::copy(tail.illegible, back_inserter(illegible_));
    if (tail.has_torn_batch || !tail.illegible.empty()) torn_.insert(chunk);
    co_await cover(tail, chunk);
    if (!tail.last || tail.last->next >= prepared_) {
      co_return Head{chunk, generation, tail.end, tail.listings};
    }
    co_await rewrite_summary(tail, chunk);
    chunk = tail.last->next;
  }
}

// A sound header counts its own chunk as prepared.
void Recovery::open(ChunkId chunk, Generation generation) {
  if (chunk >= space_.prepared()) report_damage(chunk);
  while (chunk >= space_.prepared()) space_.add_prepared();
  space_.open(chunk, generation);
}

void Recovery::load(ChunkId chunk, const std::vector<Listing>& listings) {
  for (const Listing& listing : listings) {
    if (layout_.chunk_at(listing.entry.position()) != chunk) {
      report_damage(chunk);
    } else if (listing.entry.is_mark()) {
      index_.marks().restore(listing);
    } else {
      index_.add(listing);
      lender_.recognise(listing);
    }
  }
  lender_.keep_if_needed(chunk, damaged_.contains(chunk) || torn_.contains(chunk));
}

Task<> Recovery::load_closed(ChunkId chunk, Generation generation) {
  std::optional<std::vector<Listing>> listings = co_await device_.read_summary(chunk, generation);
  if (!listings) {
    probe("log.summary_bad");
    Window window = co_await read_chunk(chunk);
    Scan batches = co_await scan_surely(window, generation, false);
    if (batches.gap || !batches.last || batches.last->next == kNoChunk) report_damage(chunk);
    listings = std::move(batches.listings);
  }
  open(chunk, generation);
  load(chunk, *listings);
  space_.close(chunk);
}

// A last batch whose table cannot be believed may have held any record.
void Recovery::doubt_every_epoch() {
  probe("log.torn_table");
  Marks& marks = index_.marks();
  std::vector<Marks::Key> known = marks.keys();
  for (const Listing& listing : illegible_) known.push_back({listing.disk, listing.epoch});
  for (const auto& [id, disk] : index_.disks()) {
    for (const auto& [epoch, entries] : disk.epochs) known.push_back({id, epoch});
  }
  for (const Marks::Key& key : known) marks.raise({key.disk, key.epoch, true}, UINT64_MAX);
}

Task<Recovered> Recovery::run() {
  const bool untouched = co_await drive::is_untouched(device_.drive());
  co_await find_generations();
  if (prepared_ == 0) {
    co_await device_.prepare(0);
    prepared_ = 1;
  }
  while (space_.prepared() < prepared_) space_.add_prepared();

  const auto newest = std::ranges::max_element(generations_);
  Head head =
      co_await (newest->value_or(0) == 0 ? find_head(0, 1)
                                         : find_head(newest - generations_.begin(), **newest));

  // Oldest first, so that a record's latest copy replaces the others.
  std::map<Generation, ChunkId> used;
  for (ChunkId chunk = 0; chunk < prepared_; ++chunk) {
    if (generations_[chunk] >= floor_) used.emplace(*generations_[chunk], chunk);
  }
  for (ChunkId chunk = 0; chunk < prepared_; ++chunk) {
    if (!generations_[chunk] && chunk != head.chunk) report_damage(chunk);
  }
  for (const auto& [generation, chunk] : used) {
    if (chunk != head.chunk) co_await load_closed(chunk, generation);
  }
  open(head.chunk, head.generation);
  load(head.chunk, head.listings);
  lender_.free_unneeded();
  if (!illegible_.empty()) doubt_every_epoch();
  Generation unbroken_from = head.generation;
  while (used.contains(unbroken_from - 1)) --unbroken_from;
  co_return Recovered{std::move(head), !damaged_.empty() || latest_.damaged != 0, unbroken_from,
                      latest_.generation == 0 && damaged_.empty(), untouched};
}

}  // namespace

Task<Recovered> recover(Env& env, Device& device, Space& space, Index& index, Lender& lender) {
  co_return co_await Recovery(env, device, space, index, lender).run();
}

}  // namespace millpond::logstore
