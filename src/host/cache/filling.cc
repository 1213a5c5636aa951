#include "host/cache/filling.h"

#include "runtime/io/task_group.h"

namespace millpond::cache {
namespace {

constexpr size_t kMostRangesInAStep = 256;
constexpr uint32_t kLongestStep = 32;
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
  bool has_next() const {
    return is_current() && !pass_.is_through(image_.wanted()) &&
           ranges_.size() < kMostRangesInAStep;
  }
  map::BlockRange next() {
    pass_.visit(image_.wanted(), ranges_.emplace_back(pass_.next(image_.wanted())));
    return image_.wanted().ranges()[ranges_.back()];
  }
  void succeed(bool last_in_full = true) {
    ranges_.erase(ranges_.begin(), ranges_.end() - (last_in_full ? 0 : 1));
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

Task<std::vector<Fetched>> fetch(Library& library, const Image& image, const Steps& wanted,
                                 Haul& haul) {
  Steps steps;
  for (const auto& [address, count, unused] : wanted) {
    for (uint32_t done = 0; done < count; done += kLongestStep) {
      steps.push_back({address + done, std::min(kLongestStep, count - done)});
    }
    haul.fetched += count;
  }
  std::vector<Fetched> fetched;
  fetched.reserve(steps.size());
  if (const std::shared_ptr<Squad> squad = image.squad;
      squad && library.env.now() < image.urged_until) {
    std::vector<pool::SealedRun> runs = co_await squad->fetch(library, image, steps);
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
  std::vector<pool::SealedRun> runs = co_await library.fetch_from_nodes(steps);
  for (size_t i = 0; i < steps.size(); ++i) {
    fetched.push_back({steps[i].address, std::move(runs[i])});
  }
  co_return fetched;
}

Task<> load_from_file(Library& library, pool::Step step, Steps& lost) {
  const pool::SealedRun run = co_await library.file->read_patiently(step.address, step.count);
  library.pool.cache().insert(step.address, run, pool::Favour::kYes);
  if (run.count() < step.count) lost.push_back(step);
}

// What one chunk is to hold, and the file lacks.
class Order {
 public:
  Order(Library& library, const Image& image) : library_(library), image_(image) {}

  // False if not all of it fits.
  bool add(pool::Step step, bool favour) {
    bool fits = true;
    split(library_.file.get(), step, [&](pool::Step part, bool held) {
      if (held && favour) library_.file->favour(part.address);
      if (held) return;
      const uint32_t room = steps_.size() < kMostChunkRuns ? kChunkBlocks - blocks_ : 0;
      fits = fits && part.count <= room;
      part.count = std::min(part.count, room);
      if (part.count == 0) return;
      blocks_ += steps_.emplace_back(part).count;
    });
    return fits;
  }
  bool overlaps(pool::Step step) const {
    return std::ranges::any_of(steps_, [&](const pool::Step& other) {
      return other.address < step.address + step.count &&
             step.address < other.address + other.count;
    });
  }
  bool empty() const { return steps_.empty(); }

  // Memory is checked too: it may have changed, and what this host destaged is there unsealed.
  Task<Haul> carry_out(Provenance provenance, bool favoured, bool may_fetch) const {
    std::vector<Fetched> pieces;
    Steps missing;
    for (const pool::Step& step : steps_) {
      if (!take_from_memory(step, pieces) && may_fetch) missing.push_back(step);
    }
    Haul haul;
    for (Fetched& piece : co_await fetch(library_, image_, missing, haul)) {
      pieces.push_back(std::move(piece));
    }
    if (pieces.empty()) co_return haul;
    Chunk chunk = Chunk::pack(std::move(pieces), provenance, favoured);
    haul.stored = chunk.header.checksums.size();
    co_await library_.file->store(std::move(chunk));
    co_return haul;
  }

 private:
  bool take_from_memory(pool::Step step, std::vector<Fetched>& pieces) const {
    pool::SealedRuns runs;
    if (library_.pool.cache().find(step.address, step.count, runs) < step.count) return false;
    const size_t before = pieces.size();
    for (pool::SealedRun& run : runs) {
      if (!is_intact(step.address, run)) {
        pieces.resize(before);
        return false;
      }
      pieces.push_back({step.address, std::move(run)});
      step.address.slot += pieces.back().blocks.count();
    }
    return true;
  }

  Library& library_;
  const Image& image_;
  Steps steps_;
  uint32_t blocks_ = 0;
};

// One boot set gives way to another only if it is not in use. Sets that are too many for the file
// would otherwise push each other out every morning.
bool give_way_to(Library& library, const Image& image) {
  if (image.whole) return false;
  if (library.file->give_up_one([](const ChunkHeader& chunk) { return !chunk.favoured; })) {
    return true;
  }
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

Task<Haul> load_some(Library& library, Image& image, uint64_t most, uint64_t most_fetched) {
  Visits visits(image, image.loading);
  const map::Chain chain = co_await library.chain_of(image);
  pool::ExtentCache& memory = library.pool.cache();
  Haul haul;
  Steps remote;
  std::vector<Task<>> local;
  for (uint64_t blocks = 0;
       blocks < most && blocks - haul.from_file < most_fetched && visits.has_next();) {
    const map::BlockRange range = visits.next();
    const size_t before = remote.size();
    for (const pool::Step& step : co_await locate(chain, range)) {
      memory.favour(step.address, step.count);
      const auto [skip, count] = memory.gap(step.address, step.count);
      blocks += count;
      split(library.file.get(), {step.address + skip, count}, [&](pool::Step part, bool held) {
        if (!held) return remote.push_back(part);
        haul.from_file += part.count;
        local.push_back(load_from_file(library, part, remote));
      });
    }
    if (remote.size() > before) image.allowance.expect(range);
  }
  co_await run_all(library.env, std::move(local), kFileReadsAtOnce);
  for (const auto& [address, blocks] : co_await fetch(library, image, remote, haul)) {
    memory.insert(address, blocks, pool::Favour::kYes);
  }
  visits.succeed();
  co_return haul;
}

Task<Haul> store_some(Library& library, Image& image) {
  Visits visits(image, image.storing);
  const Provenance provenance = library.provenance_of(image);
  const map::Chain chain = co_await library.chain_of(image);
  Order order(library, image);
  bool fits = true;
  while (fits && visits.has_next()) {
    for (const pool::Step& step : co_await locate(chain, visits.next())) {
      fits = order.add(step, !image.whole) && fits;
    }
  }
  Haul haul;
  if (!order.empty()) {
    if (!library.file->has_room()) {
      image.file_is_full = !give_way_to(library, image);
      co_return haul;
    }
    haul = co_await order.carry_out(provenance, !image.whole, true);
  }
  visits.succeed(fits);
  co_return haul;
}

Task<Haul> store_strays(Library& library, Image& image) {
  if (!library.file->has_room()) {
    image.strays.clear();
    co_return {};
  }
  const Provenance provenance = library.provenance_of(image);
  const map::Chain chain = co_await library.chain_of(image);
  Order order(library, image);
  for (size_t ranges = 0; ranges < kMostRangesInAStep && !image.strays.empty(); ++ranges) {
    bool fits = true;
    for (const pool::Step& step : co_await locate(chain, image.strays.front())) {
      if (library.pool.cache().gap(step.address, step.count).count > 0) continue;
      fits = (order.overlaps(step) || order.add(step, false)) && fits;
    }
    if (!fits && ranges > 0) break;
    image.strays.pop_front();
  }
  co_return co_await order.carry_out(provenance, false, false);
}

}  // namespace millpond::cache
