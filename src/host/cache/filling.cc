#include "host/cache/filling.h"

#include "host/cache/stored_blocks.h"
#include "runtime/io/task_group.h"
#include "storage/pool/delays.h"
#include "storage/pool/gathering.h"
#include "storage/pool/steps.h"

namespace millpond::cache {
namespace {

constexpr size_t kMostRangesInAStep = 256;
// A chunk that is sure of room for fewer blocks than this is full.
constexpr uint32_t kShortestRound = 16;
// A full one has at least this many, even if each is a run of its own.
constexpr uint32_t kBlocksOfFullChunk = 128;
constexpr size_t kFileReadsAtOnce = 4;
constexpr Duration kSafeFor = 24h;

using Steps = std::vector<pool::Step>;

// The ranges that one step takes from a pass. Unless it succeeds, it gives them back.
class Visits {
 public:
  Visits(Image& image, Pass& pass) : image_(image), pass_(pass), starts_(image.starts) {}
  Visits(const Visits&) = delete;
  ~Visits() {
    if (!is_current()) return;
    for (const size_t range : ranges_) pass_.take_back(image_.wanted(), range);
  }

  bool is_current() const { return image_.starts == starts_; }
  bool has_more() const { return is_current() && !pass_.is_through(image_.wanted()); }
  bool has_next() const { return has_more() && ranges_.size() < kMostRangesInAStep; }
  map::BlockRange next() {
    pass_.visit(image_.wanted(), ranges_.emplace_back(pass_.next(image_.wanted())));
    return image_.wanted().ranges()[ranges_.back()];
  }
  size_t count() const { return ranges_.size(); }
  // The first `done`. The pass goes on with the others.
  void succeed(size_t done) {
    ranges_.erase(ranges_.begin(), ranges_.begin() + static_cast<ptrdiff_t>(done));
    if (is_current() && !ranges_.empty()) pass_.jump_to(ranges_.front());
  }

 private:
  Image& image_;
  Pass& pass_;
  uint64_t starts_;
  std::vector<size_t> ranges_;
};

Task<Steps> locate(const map::Chain& chain, map::BlockRange range) {
  Steps steps;
  for (const auto& [blocks, address] : co_await chain.lookup(range)) {
    if (address) steps.push_back({*address, static_cast<uint32_t>(blocks.count)});
  }
  if (!chain.has_patches()) co_return steps;
  // Patches' tags do not follow on, so each takes a run of a chunk.
  for (const auto& [blocks, address] : co_await chain.lookup(map::patches_of(range))) {
    for (uint32_t i = 0; address && i < blocks.count; ++i) steps.push_back({*address + i, 1});
  }
  co_return steps;
}

// Cuts `step` wherever the file begins or ceases to hold it.
void split(const CacheFile* file, pool::Step step, absl::FunctionRef<void(pool::Step, bool)> take) {
  for (uint32_t done = 0; done < step.count;) {
    const pool::Address address = step.address + done;
    const auto [held, count] = file != nullptr ? file->stretch(address, step.count - done)
                                               : CacheFile::Stretch{false, step.count - done};
    take({address, count}, held);
    done += count;
  }
}

Task<> fetch_in_strides(Library& library, const Image& image, std::span<const pool::Step> steps,
                        std::vector<Fetched>& fetched) {
  Env& env = library.env;
  while (!steps.empty()) {
    const Time start = env.now();
    const bool yields = start < image.yields_until && start >= image.urged_until;
    const uint64_t most = yields ? library.stride.blocks(start) : UINT64_MAX;
    Steps some;
    uint64_t blocks = 0;
    for (; !steps.empty() && blocks < most; steps = steps.subspan(1)) {
      blocks += some.emplace_back(steps.front()).count;
    }
    std::vector<pool::SealedRun> runs = co_await library.fetch_from_nodes(some);
    for (size_t i = 0; i < some.size(); ++i) {
      fetched.push_back({some[i].address, std::move(runs[i])});
    }
    if (!yields) break;
    const Duration pause = library.stride.note_fetch(env.now(), blocks, env.now() - start,
                                                     pool::usual_read_time(library.pool.peers()));
    if (pause > 0ns) co_await env.sleep(pause);
  }
}

Task<std::vector<Fetched>> fetch(Library& library, Image& image, const Steps& wanted,
                                 FetchCounts& fetch_counts) {
  Steps steps;
  for (const auto& [address, count, unused] : wanted) {
    pool::append_steps(steps, address, count);
    fetch_counts.fetched += count;
  }
  std::vector<Fetched> fetched;
  fetched.reserve(steps.size());
  if (const std::shared_ptr<Swarm> swarm = image.swarm;
      swarm && library.env.now() < image.urged_until) {
    std::vector<pool::SealedRun> runs = co_await swarm->fetch(library, image, steps);
    Steps rest;
    for (size_t i = 0; i < steps.size(); ++i) {
      if (runs[i].count() == 0) {
        rest.push_back(steps[i]);
      } else {
        fetched.push_back({steps[i].address, std::move(runs[i])});
      }
    }
    steps = std::move(rest);
  }
  co_await fetch_in_strides(library, image, steps, fetched);
  co_return fetched;
}

class GatheringAhead final : public pool::Gathering {
 public:
  GatheringAhead() : Gathering(Need::kSoon) {}
  Task<> wait() {
    while (!has_ended_) co_await ending_.wait();
  }

 private:
  void on_gathered() override {
    has_ended_ = true;
    ending_.notify_all();
  }

  bool has_ended_ = false;
  Condition ending_;
};

Task<> load_from_file(Library& library, pool::Step step, Steps& lost) {
  const pool::SealedRun run = co_await library.file->read_patiently(step.address, step.count);
  co_await remember(library, {step.address, run}, pool::Favour::kYes);
  if (run.count() < step.count) lost.push_back(step);
}

// What one chunk may hold, and the file lacks. How much it does hold shows only as the blocks come.
class Order {
 public:
  Order(Library& library, Image& image) : library_(library), image_(image) {}

  // False if not all of it fits. `range` counts the ranges that steps are of.
  bool add(pool::Step step, size_t range, bool favour) {
    bool fits = true;
    split(library_.file.get(), step, [&](pool::Step part, bool held) {
      if (held && favour) library_.file->favour(part.address);
      if (held) return;
      const uint32_t most = ChunkHeader::most_blocks(items_.size() + 1);
      const uint32_t room = most - std::min(most, blocks_);
      fits = fits && part.count <= room;
      part.count = std::min(part.count, room);
      if (part.count == 0) return;
      blocks_ += items_.emplace_back(part, range).step.count;
    });
    if (!fits) first_cut_ = std::min(first_cut_, range);
    return fits;
  }
  bool overlaps(pool::Step step) const {
    return std::ranges::any_of(items_, [&](const Item& other) {
      return other.step.address < step.address + step.count &&
             step.address < other.step.address + other.step.count;
    });
  }
  bool empty() const { return items_.empty(); }
  // After carry_out: how many of these ranges, from the first, need nothing more.
  size_t done_of(size_t ranges) const {
    return std::min({ranges, first_cut_, empty() ? ranges : items_.front().range});
  }

  Task<FetchCounts> carry_out(Provenance provenance, bool favoured, bool may_fetch) {
    std::vector<Fetched> pieces;
    FetchCounts fetch_counts;
    constexpr uint64_t kLargestBlock = kChecksumBytes + pool::kMostStoredBytes;
    for (uint64_t room = kChunkBytes; !empty() && room >= kShortestRound * kLargestBlock;) {
      for (Fetched& piece : co_await gather(take(room / kLargestBlock), may_fetch, fetch_counts)) {
        room -= pieces.emplace_back(std::move(piece)).bytes_in_chunk();
      }
    }
    if (pieces.empty()) co_return fetch_counts;
    Chunk chunk = Chunk::of(std::move(pieces), provenance, favoured);
    fetch_counts.stored = chunk.header.blocks();
    co_await library_.file->store(std::move(chunk));
    co_return fetch_counts;
  }

 private:
  struct Item {
    pool::Step step;
    size_t range;
  };

  Steps take(uint32_t most) {
    Steps steps;
    while (most > 0 && !empty()) {
      pool::Step& next = items_.front().step;
      const uint32_t count = std::min(most, next.count);
      steps.push_back({next.address, count});
      most -= count;
      next = {next.address + count, next.count - count};
      if (next.count == 0) items_.pop_front();
    }
    return steps;
  }

  Task<std::vector<Fetched>> gather(Steps steps, bool may_fetch, FetchCounts& fetch_counts) {
    std::vector<Fetched> pieces;
    Steps missing;
    for (const pool::Step& step : steps) {
      if (std::optional<pool::SealedRun> run = find_nearby(library_, step)) {
        pieces.push_back({step.address, std::move(*run)});
      } else if (may_fetch) {
        missing.push_back(step);
      }
    }
    for (Fetched& piece : co_await fetch(library_, image_, missing, fetch_counts)) {
      pieces.push_back(std::move(piece));
    }
    co_return co_await pack_plain(library_, image_, std::move(pieces));
  }

  Library& library_;
  Image& image_;
  std::deque<Item> items_;
  uint32_t blocks_ = 0;
  size_t first_cut_ = SIZE_MAX;
};

// What was stored before the image last moved may be dead. False if there is none such.
bool drop_outdated(CacheFile& file, const pb::Image& image) {
  const uint64_t before = file.losses();
  file.keep_only([&](const ChunkHeader& chunk) {
    return chunk.provenance.image != image.id() || chunk.provenance.revision >= image.moved();
  });
  return file.losses() != before;
}

// A set that grows slowly is stored a few blocks at a time, and each chunk takes a whole place.
// Stored again, all but the last are full. False if no image has two that are not.
bool drop_sparse(Library& library) {
  const auto is_sparse = [](const ChunkHeader& chunk) {
    return chunk.blocks() < kBlocksOfFullChunk;
  };
  std::map<uint64_t, int> counts;
  library.file->keep_only([&](const ChunkHeader& chunk) {
    if (is_sparse(chunk)) ++counts[chunk.provenance.image];
    return true;
  });
  std::erase_if(counts, [](const auto& each) { return each.second < 2; });
  library.file->keep_only([&](const ChunkHeader& chunk) {
    return !is_sparse(chunk) || !counts.contains(chunk.provenance.image);
  });
  if (counts.empty()) return false;
  // Images share blocks.
  for (const auto& [layer, image] : library.images) image->start_over();
  return true;
}

// One boot set gives way to another only if it is not in use. Sets that are too many for the file
// would otherwise push each other out every morning.
bool give_way_to(Library& library, const Image& image) {
  if (drop_outdated(*library.file, image.record)) return true;
  if (image.whole) return false;
  if (library.file->give_up_one([](const ChunkHeader& chunk) { return !chunk.favoured; })) {
    return true;
  }
  if (drop_sparse(library)) return true;
  const Time now = library.env.now();
  const bool urged = now < image.urged_until;
  if (!urged && image.clones == 0) return false;
  std::set<uint64_t> unused;
  for (const auto& [layer, other] : library.images) {
    if (other->clones > 0 || now < other->urged_until) continue;
    if (urged || now - other->used_at.value_or(library.started) > kSafeFor) {
      unused.insert(other->record.id());
    }
  }
  return library.file->give_up_one([&](const ChunkHeader& chunk) {
    if (!unused.contains(chunk.provenance.image)) return false;
    for (const auto& [layer, other] : library.images) {
      if (other->record.id() == chunk.provenance.image) other->start_over();
    }
    return true;
  });
}

}  // namespace

Task<FetchCounts> load_some(Library& library, Image& image, uint64_t most, uint64_t most_fetched) {
  Visits visits(image, image.loading);
  const map::Chain chain = co_await library.chain_of(image);
  pool::ExtentCache& memory = library.pool.cache();
  FetchCounts fetch_counts;
  Steps remote;
  std::vector<Task<>> local;
  for (uint64_t blocks = 0;
       blocks < most && blocks - fetch_counts.from_file < most_fetched && visits.has_next();) {
    const map::BlockRange range = visits.next();
    const size_t before = remote.size();
    for (const pool::Step& step : co_await locate(chain, range)) {
      memory.favour(step.address, step.count);
      const auto [skip, count] = memory.gap(step.address, step.count);
      blocks += count;
      split(library.file.get(), {step.address + skip, count}, [&](pool::Step part, bool held) {
        if (!held) return remote.push_back(part);
        fetch_counts.from_file += part.count;
        local.push_back(load_from_file(library, part, remote));
      });
    }
    if (remote.size() > before) image.allowance.expect(range);
  }
  co_await run_all(library.env, std::move(local), kFileReadsAtOnce);
  for (Fetched& piece : co_await fetch(library, image, remote, fetch_counts)) {
    co_await remember(library, std::move(piece), pool::Favour::kYes);
  }
  visits.succeed(visits.count());
  co_return fetch_counts;
}

Task<> load_for_guest(Library& library, Image& image, std::vector<map::BlockRange> ranges) {
  const map::Chain chain = co_await library.chain_of(image);
  Steps remote;
  for (const map::BlockRange range : ranges) {
    const size_t before = remote.size();
    for (const pool::Step& step : co_await locate(chain, range)) {
      const auto [skip, count] = library.pool.cache().gap(step.address, step.count);
      split(library.file.get(), {step.address + skip, count}, [&](pool::Step part, bool held) {
        if (!held) pool::append_steps(remote, part.address, part.count);
      });
    }
    if (remote.size() > before) image.following.expect(range);
  }
  GatheringAhead gathering;
  for (const pool::Step& step : remote) {
    library.pool.gather_into(step.address, step.count, gathering);
  }
  if (!gathering.has_gaps() || !library.pool.can_fetch(gathering)) co_return;
  const uint64_t before = library.pool.counts().ahead;
  library.pool.fetch(gathering, pool::Favour::kYes);
  image.following.spend(library.pool.counts().ahead - before);
  co_await gathering.wait();
}

Task<FetchCounts> store_some(Library& library, Image& image) {
  Visits visits(image, image.storing);
  const Provenance provenance = library.provenance_of(image);
  const map::Chain chain = co_await library.chain_of(image);
  Order order(library, image);
  bool fits = true;
  // A chunk that has been begun is filled, however thinly the missing blocks are spread.
  while (fits && (order.empty() ? visits.has_next() : visits.has_more())) {
    for (const pool::Step& step : co_await locate(chain, visits.next())) {
      fits = order.add(step, visits.count() - 1, !image.whole) && fits;
    }
    if (visits.count() % kMostRangesInAStep == 0) co_await library.env.sleep(0ns);
  }
  FetchCounts fetch_counts;
  if (!order.empty()) {
    if (!library.file->has_room()) {
      image.file_is_full = !give_way_to(library, image);
      co_return fetch_counts;
    }
    fetch_counts = co_await order.carry_out(provenance, !image.whole, true);
  }
  visits.succeed(order.done_of(visits.count()));
  co_return fetch_counts;
}

Task<FetchCounts> store_orphans(Library& library, Image& image) {
  if (!library.file->has_room()) {
    image.orphans.clear();
    co_return {};
  }
  const Provenance provenance = library.provenance_of(image);
  const map::Chain chain = co_await library.chain_of(image);
  Order order(library, image);
  size_t ranges = 0;
  for (bool fits = true; fits && ranges < std::min(kMostRangesInAStep, image.orphans.size());
       ++ranges) {
    for (const pool::Step& step : co_await locate(chain, image.orphans[ranges])) {
      if (library.pool.cache().gap(step.address, step.count).count > 0) continue;
      fits = (order.overlaps(step) || order.add(step, ranges, false)) && fits;
    }
  }
  Result<FetchCounts> fetch_counts = co_await attempt(order.carry_out(provenance, false, false));
  const size_t done = fetch_counts ? std::max<size_t>(order.done_of(ranges), 1) : ranges;
  for (size_t i = 0; i < done && !image.orphans.empty(); ++i) image.orphans.pop_front();
  co_return unwrap(std::move(fetch_counts));
}

}  // namespace millpond::cache
