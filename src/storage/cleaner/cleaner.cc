// The cleaner's rounds, and their pace.
#include "storage/cleaner/cleaner.h"

#include <spdlog/spdlog.h>

#include "storage/cleaner/audit.h"
#include "storage/cleaner/collector.h"
#include "storage/cleaner/rekeying.h"
#include "storage/cleaner/reshaper.h"

namespace millpond::cleaner {
namespace {

// Most of a round's cost is for what has changed, and is the same however often rounds come. The
// rest, its survey, grows with the cluster. So pauses are multiples of the time that the last
// survey took, unless guests are short of room.
struct Pace {
  Duration least;
  int surveys;

  Duration after(Duration survey) const { return std::max(least, survey * surveys); }
};
constexpr Pace kWhenBehind{20ms, 0};
constexpr Pace kWhileWorking{100ms, 4};
constexpr Pace kWhileWatching{2s, 40};
constexpr Pace kSlice{1s, 8};
// Some work comes due only with time, so rounds go on for this long after the last change.
constexpr Pace kUntilQuiet{30s, 200};
// A node that was away may hold what was deleted meanwhile, and no record says so.
constexpr Pace kBetweenSweeps{45s, 2000};

constexpr int kAttemptsToCount = 5;

}  // namespace

struct Cleaner::State {
  State(rpc::Network& network, cluster::Directory& cluster, meta::Client meta,
        const Options& options)
      : env(network.env()),
        directory(cluster),
        is_mine(options.is_mine),
        has_data_to_convert(options.has_data_to_convert),
        pool(network, cluster, meta, 0),
        pages(env, pool, options.page_cache_bytes, pool::Purpose::kUpkeep),
        tools{pool, pages, meta},
        stock(network, cluster, tools),
        scales(network, cluster),
        taker(meta),
        images(env, cluster, options.images),
        executor(tools, network, std::bind_front(&ImageLayout::is_of_image, &images)),
        reshaper(tools, executor, options.is_mine),
        rekeyer(env, executor, options.is_mine),
        collector(tools, executor, scales, cluster, options.is_mine, images) {}

  // Returns whether there was work, and so may be more.
  Task<bool> round() {
    meta::Reader reader(tools.meta);
    co_await reader.get(meta::cluster_key());
    const bool converts = has_data_to_convert();
    collector.set_converting(converts);
    const bool rekeys = directory.view().tenant() != 0 && rekeyer.layers_left() > 0;
    if (reader.revision() != revision || converts || rekeys || collector.has_surplus() ||
        collector.has_images_to_move()) {
      last_change = env.now();
    }
    // Only a listing finds a copy that the last deletions missed.
    if (env.now() > last_change + kUntilQuiet.after(survey) &&
        env.now() < last_round + kBetweenSweeps.after(survey) &&
        !stock.would_list_first_since(last_change)) {
      co_return false;
    }

    last_round = env.now();
    co_await stock.refresh();
    const Time stocked = env.now();
    const bool read_all = co_await taker.update();
    const Duration took = (read_all ? env.now() : stocked) - last_round + collector.ranking_time();
    // One survey that waited for a dead node, or for the store, says nothing about the next.
    survey = std::min(took, 2 * survey + 10ms);
    const Census& census = taker.census();
    LayerSet touched = taker.take_touched();
    executor.herald().note(touched);
    reshaper.note(touched);
    rekeyer.note(census, touched);
    touched.merge(stock.take_touched());
    collector.note(touched);
    revision = census.revision;
    broken_link = census.broken_link;
    if (census.deletion_stopped) co_return false;
    co_await executor.herald().begin_round(census, is_mine);

    // Reshaping changes records, after which this census would plan work that cannot be done.
    const bool collected = co_await collector.collect(stock, census, kSlice.after(survey));
    const bool reshaped = co_await reshaper.reshape(census, env.now() + kSlice.after(survey));
    const bool rekeyed =
        rekeys && !collector.is_behind() &&
        co_await rekeyer.advance(census, guest_room(directory.view()).value_or(0) / 2,
                                 env.now() + kSlice.after(survey));
    const bool worked = collected || reshaped || rekeyed;
    if (worked) last_change = env.now();
    co_return worked;
  }

  // Ends early if the pool fills quickly.
  Task<> pause(bool working) {
    const Time start = env.now();
    const uint64_t room = guest_room(directory.view()).value_or(0);
    co_await env.sleep(
        (working && collector.is_behind() ? kWhenBehind : kWhileWorking).after(survey));
    const Time end = start + kWhileWatching.after(survey);
    while (!working && guest_room(directory.view()).value_or(room) >= room - room / 8) {
      if (!co_await directory.changed().wait_until(end)) break;
    }
  }

  Env& env;
  cluster::Directory& directory;
  std::function<bool(LayerId)> is_mine;
  std::function<bool()> has_data_to_convert;
  pool::Client pool;
  map::PageCache pages;
  Tools tools;
  Stock stock;
  Scales scales;
  CensusTaker taker;
  ImageLayout images;
  Executor executor;
  Reshaper reshaper;
  Rekeyer rekeyer;
  Collector collector;

  Revision revision = 0;
  std::string broken_link;
  Time last_change{};
  Time last_round{};
  Duration survey{};
};

Cleaner::Cleaner(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
                 const Options& options)
    : state_(std::make_unique<State>(network, directory, meta, options)) {}

Cleaner::~Cleaner() = default;

Task<> Cleaner::run() {
  while (true) {
    const Result<bool> worked = co_await attempt(state_->round());
    if (!worked) spdlog::debug("a round of cleaning failed: {}", worked.error().what());
    co_await state_->pause(worked.value_or(false));
  }
}

void Cleaner::set_surplus(Surplus surplus) { state_->collector.set_surplus(std::move(surplus)); }

uint64_t Cleaner::cleaned_bytes() const { return state_->executor.cleaned_bytes(); }

std::optional<ImageCopies> Cleaner::copies_of_image(LayerId layer) const {
  return state_->images.copies_of(layer);
}

const std::string& Cleaner::broken_link() const { return state_->broken_link; }

std::optional<size_t> Cleaner::layers_to_rekey() const {
  return state_->revision == 0 ? std::nullopt : std::optional(state_->rekeyer.layers_left());
}

Task<std::vector<uint64_t>> Cleaner::exclusive_bytes(std::vector<LayerId> layers) {
  std::vector<uint64_t> bytes;
  // Cleaning may delete the pages of a census's maps: then go on with a new one.
  for (int failures = 0; bytes.size() < layers.size();) {
    const Census census = co_await take_census(state_->tools.meta);
    while (bytes.size() < layers.size()) {
      const Result<uint64_t> blocks =
          co_await attempt(count_exclusive(state_->pages, census, layers[bytes.size()]));
      if (!blocks && blocks.error().code() == Code::kStale && ++failures < kAttemptsToCount) break;
      bytes.push_back(unwrap(blocks) * kBlockBytes);
      failures = 0;
    }
  }
  co_return bytes;
}

Task<MapReport> Cleaner::check_maps(Suspects suspects, Scope scope) {
  MapReport report = co_await audit_maps(state_->tools, state_->directory, suspects, scope);
  if (scope == Scope::kAll) last_victims_ = report.victims;
  co_return report;
}

}  // namespace millpond::cleaner
