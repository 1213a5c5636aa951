// The cleaner's rounds, and their pace.
#include "storage/cleaner/cleaner.h"

#include <spdlog/spdlog.h>

#include "protocol/cluster/data_thread.h"
#include "protocol/keys/ring.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/lineage.h"
#include "runtime/io/usual_time.h"
#include "storage/cleaner/audit.h"
#include "storage/cleaner/collector.h"
#include "storage/cleaner/flattener.h"
#include "storage/cleaner/rekeying.h"
#include "storage/cleaner/reshaper.h"
#include "storage/cleaner/rotation.h"
#include "storage/cleaner/usage.h"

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

// A smaller tree is read whole in milliseconds.
constexpr size_t kLayersWorthFollowing = 500;

// Scans read every map. The writer needs only those that it is changing.
constexpr uint64_t kWritersPartOfCache = 8;

Task<> serve_writer(Remote<LayerWriter> remote, uint64_t cache_bytes, cluster::Workplace place) {
  pool::Client pool(place.network, place.directory, place.meta, 0);
  map::PageCache pages(place.meta.env, pool, cache_bytes, pool::Purpose::kUpkeep);
  LayerWriter writer({pool, pages, place.meta});
  const Remote<LayerWriter>::Home home(remote, place.meta.env, writer);
  Condition never;
  co_await never.wait();
}

Task<> report_failure(Promise<> thread) {
  if (const auto ended = co_await attempt(thread.get()); !ended) {
    spdlog::error("snapshots and images cannot be cleaned: {}", ended.error().what());
  }
}

}  // namespace

struct Cleaner::State {
  State(rpc::Network& network, cluster::Directory& cluster, meta::Client meta,
        const Options& options)
      : env(network.env()),
        network(network),
        writers_cache_bytes(options.page_cache_bytes / kWritersPartOfCache),
        directory(cluster),
        is_mine(options.is_mine),
        has_data_to_convert(options.has_data_to_convert),
        pool(network, cluster, meta, 0),
        pages(env, pool, options.page_cache_bytes, pool::Purpose::kUpkeep),
        tools{pool, pages, meta},
        segment_inventory(network, cluster, tools, options.open_segments),
        live_bytes_query(network, cluster),
        taker(meta),
        images(env, cluster, options.images),
        executor(tools, network, writer,
                 {std::bind_front(&ImageLayout::is_of_image, &images), options.trusted_hosts}),
        flattener(meta, cluster, executor, options.is_mine),
        reshaper(tools, executor, options.is_mine),
        rekeyer(env, executor, options.is_mine),
        accounts(tools, live_bytes_query, options.is_mine, images),
        rotation(env, segment_inventory, accounts, images, options.open_segments),
        relocator(tools, accounts, images, options.cold_after),
        collector(tools, executor, cluster, accounts, relocator) {
    executor.change_notifier().is_dead = options.is_silent;
  }

  // Returns whether there was work, and so may be more.
  Task<bool> round() {
    // A manager answers such a read with its next inspection, at no cost to etcd.
    const bool is_quiet = env.now() > last_change + kUntilQuiet.after(survey);
    meta::Reader reader(tools.meta, is_quiet ? meta::Urgency::kAtLeisure : meta::Urgency::kNormal);
    co_await reader.get(meta::lineage_key());
    relocator.set_converting(has_data_to_convert());
    const bool rekeys = directory.view().tenant() != 0 && rekeyer.layers_left() > 0;
    if (reader.revision() != revision || rekeys || relocator.has_work() || relocator.has_cold())
      last_change = env.now();
    // Only a listing finds a copy that the last deletions missed.
    if (env.now() > last_change + kUntilQuiet.after(survey) &&
        env.now() < last_round + kBetweenSweeps.after(survey) &&
        !segment_inventory.would_list_first_since(last_change)) {
      co_return false;
    }

    last_round = env.now();
    co_await segment_inventory.refresh();
    const Time stocked = env.now();
    const bool read_all = co_await taker.update();
    const Duration took = (read_all ? env.now() : stocked) - last_round + collector.ranking_time();
    survey = surveying.after(took);
    const Census& census = taker.census();
    LayerSet touched = taker.take_touched();
    executor.change_notifier().note(touched);
    reshaper.note(touched);
    rekeyer.note(census, touched);
    first_key_disks = census.first_key_disks.size();
    relocator.note(census, touched);
    segment_inventory.note_records(read_all ? LayerSet() : touched);
    touched.merge(segment_inventory.take_touched());
    accounts.note(touched);
    if (std::exchange(revision, census.revision) != census.revision) flattener.wake();
    broken_link = census.broken_link;
    if (census.deletion_stopped) co_return false;
    co_await executor.change_notifier().begin_round(census, stocked, co_await flattenings(),
                                                    is_mine);

    // Reshaping changes records, after which this census would plan work that cannot be done.
    bool collected = co_await collector.collect(segment_inventory, census, kSlice.after(survey));
    collected |= rotation.turn(census, relocator.has_work());
    const bool reshaped = co_await reshaper.reshape(census, env.now() + kSlice.after(survey));
    const bool rekeyed =
        rekeys && !collector.is_behind() &&
        co_await rekeyer.advance(census, guest_room(directory.view()).value_or(0) / 2,
                                 env.now() + kSlice.after(survey));
    const bool worked = collected || reshaped || rekeyed;
    if (worked) last_change = env.now();
    co_return worked;
  }

  // Those that have a copy. They wait for rounds, which so go on.
  Task<std::vector<pb::Flattening>> flattenings() {
    std::vector<pb::Flattening> all;
    if (taker.census().held.empty()) co_return all;
    last_change = env.now();
    meta::Reader reader = meta::Reader::certain(tools.meta);
    for (auto& each : co_await reader.list(meta::flattenings()))
      all.push_back(std::move(each.record));
    co_return all;
  }

  // Ends early if the pool fills quickly.
  Task<> pause(bool working) {
    const Time start = env.now();
    const uint64_t room = guest_room(directory.view()).value_or(0);
    co_await env.sleep(
        (working && collector.is_behind() ? kWhenBehind : kWhileWorking).after(survey));
    const Time end =
        start + (collector.are_guests_paced() ? kWhileWorking : kWhileWatching).after(survey);
    while (!working && guest_room(directory.view()).value_or(room) >= room - room / 8) {
      if (!co_await directory.changed().wait_until(end)) break;
    }
  }

  Env& env;
  rpc::Network& network;
  uint64_t writers_cache_bytes;
  cluster::Directory& directory;
  std::function<bool(LayerId)> is_mine;
  std::function<bool()> has_data_to_convert;
  pool::Client pool;
  map::PageCache pages;
  Tools tools;
  SegmentInventory segment_inventory;
  LiveBytesQuery live_bytes_query;
  CensusTaker taker;
  Usage usage{tools};
  ImageLayout images;
  Remote<LayerWriter> writer;
  Executor executor;
  Flattener flattener;
  Reshaper reshaper;
  Rekeyer rekeyer;
  Accounts accounts;
  Rotation rotation;
  Relocator relocator;
  Collector collector;

  Revision revision = 0;
  size_t first_key_disks = 0;
  std::string broken_link;
  Time last_change{};
  Time last_round{};
  UsualTime surveying{10ms};
  Duration survey{};
};

Cleaner::Cleaner(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
                 const Options& options)
    : state_(std::make_unique<State>(network, directory, meta, options)) {}

Cleaner::~Cleaner() = default;

Task<> Cleaner::run() {
  const Remote<meta::Store> store;
  const Remote<meta::Store>::Home home(store, state_->env, state_->tools.meta.store);
  const Promise<> failure;
  cluster::DataThread thread(state_->network, "maps", store, failure);
  TaskGroup beside(state_->env);
  beside.spawn(report_failure(failure));
  beside.spawn(relay(thread.show(state_->directory), failure));
  beside.spawn(
      relay(thread.run(std::bind_front(serve_writer, state_->writer, state_->writers_cache_bytes)),
            failure));
  beside.spawn(state_->flattener.run());
  beside.spawn(state_->usage.keep_up(
      [this] { return state_->taker.census().layers.size() > kLayersWorthFollowing; }));
  while (true) {
    const Result<bool> worked = co_await attempt(state_->round());
    if (!worked) spdlog::debug("a round of cleaning failed: {}", worked.error().what());
    co_await state_->pause(worked.value_or(false));
  }
}

void Cleaner::set_surplus(Surplus surplus) { state_->relocator.set_surplus(std::move(surplus)); }

Task<> Cleaner::forget_tenant(uint32_t tenant) {
  state_->pool.keys().forget(tenant);
  return state_->writer.call_once_served(
      state_->env, [tenant](LayerWriter& there) { there.keys().forget(tenant); });
}

uint64_t Cleaner::cleaned_bytes() const { return state_->executor.cleaned_bytes(); }

std::optional<ImageCopies> Cleaner::copies_of_image(LayerId layer) const {
  return state_->images.copies_of(layer);
}

const std::string& Cleaner::broken_link() const { return state_->broken_link; }

std::optional<size_t> Cleaner::layers_to_rekey() const {
  if (state_->revision == 0) return std::nullopt;
  return std::max(state_->rekeyer.layers_left(), state_->first_key_disks);
}

Usage& Cleaner::usage() { return state_->usage; }

std::optional<uint64_t> Cleaner::stored_bytes(const pb::Layer& layer) const {
  if (!state_->segment_inventory.has_listed_all()) return std::nullopt;
  return state_->segment_inventory.totals_of(layer).bytes;
}

Task<std::optional<Contents>> Cleaner::contents() const {
  return count_contents(state_->env, state_->taker.census(), state_->segment_inventory,
                        state_->images);
}

Task<MapReport> Cleaner::check_maps(Suspects suspects, Scope scope) {
  MapReport report;
  co_await check_maps(std::move(suspects), scope, report);
  co_return report;
}

Task<> Cleaner::check_maps(Suspects suspects, Scope scope, MapReport& report) {
  const bool is_resumed = report.sound_below != 0;
  co_await audit_maps(state_->tools, state_->segment_inventory, suspects, scope, report);
  if (scope != Scope::kAll) co_return;
  // The maps that it has passed over may have lost something since they were read.
  if (!is_resumed) last_victims_.clear();
  for (const auto& [name, harm] : report.victims) last_victims_[name] = harm;
}

}  // namespace millpond::cleaner
