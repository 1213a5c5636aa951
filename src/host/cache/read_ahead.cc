#include "host/cache/read_ahead.h"

#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

constexpr uint64_t kLongestSkip = 8;
constexpr uint64_t kFewestGuessed = 8;
constexpr uint64_t kMostGuessed = 32;
// A read that begins a run is a worse guide, so it may not use the last of the allowance.
constexpr int64_t kKeptForRuns = 64;
constexpr Duration kGuessTimeout = 2s;

Task<> fetch_following(Library& library, Image& image, map::BlockRange range) {
  const map::Chain chain = co_await library.chain_of(image);
  for (const auto& [blocks, address] : co_await chain.lookup(range)) {
    if (!address) continue;
    const auto [skip, count] = library.pool.cache().gap(*address, blocks.count);
    if (2 * uint64_t{count} < blocks.count) continue;
    image.guesses.spend(count);
    image.guesses.expect({blocks.first + skip, count});
    co_await library.pool.read_ahead(*address + skip, count);
  }
}

Task<> try_to_fetch_following(Library& library, std::shared_ptr<Image> image,
                              map::BlockRange range) {
  // With no limit, or a slow manager would be asked again and again.
  if (!co_await attempt(library.chain_of(*image)) ||
      !co_await attempt(
          with_timeout(library.env, kGuessTimeout, fetch_following(library, *image, range)))) {
    probe("cache.guess_failed");
  }
}

}  // namespace

bool ReadAhead::note_read(Library& library, const std::shared_ptr<Image>& image,
                          map::BlockRange range) {
  auto run = std::ranges::find_if(runs_, [&](const map::BlockRange& each) {
    return each.count > 0 && range.first - each.end() <= kLongestSkip;
  });
  if (run == runs_.end()) *--run = range;
  run->count = range.end() - run->first;
  std::rotate(runs_.begin(), run, run + 1);
  last_read_ = range.count;
  guessed_ = false;

  if (!image->guesses.note_read(range)) return false;
  guess(library, image);
  return true;
}

void ReadAhead::note_miss(Library& library, const std::shared_ptr<Image>& image) {
  if (guessed_) return;
  if (runs_.front().count > last_read_) image->guesses.note_missed_chance(last_read_);
  guess(library, image);
}

void ReadAhead::guess(Library& library, const std::shared_ptr<Image>& image) {
  guessed_ = true;
  if (image->loading_chain->held() > 0) return;
  const map::BlockRange run = runs_.front();
  const uint64_t count = std::clamp(run.count, kFewestGuessed, kMostGuessed);
  if (image->guesses.left() <= (run.count > last_read_ ? 0 : kKeptForRuns) ||
      library.network.extras().ahead(count) < count / 2) {
    return;
  }
  library.tasks.spawn(try_to_fetch_following(library, image, {run.end(), count}));
}

}  // namespace millpond::cache
