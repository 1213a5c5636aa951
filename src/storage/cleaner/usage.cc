#include "storage/cleaner/usage.h"

#include "runtime/io/task_group.h"
#include "runtime/io/usual_time.h"
#include "storage/cleaner/liveness.h"
#include "storage/pool/reach.h"

namespace millpond::cleaner {
namespace {

// An operator is waiting.
constexpr Duration kStorePatience = 3s;
constexpr Duration kLongestCount = 15s;
constexpr int kAttemptsToCount = 5;
constexpr size_t kCountsInFlight = 8;

constexpr Duration kLeastBetweenUpdates = 250ms;
constexpr int kRestPerUpdate = 9;

meta::Client impatient(meta::Client meta) {
  meta.patience = kStorePatience;
  return meta;
}

// With the nameless ancestors that are going to be merged into it.
uint64_t bytes_of(const Census& census, LayerId id) {
  uint64_t blocks = 0;
  for (const Census::Layer* at = census.find(id); at != nullptr;) {
    blocks += at->record.data_blocks();
    at = census.find(at->record.parent());
    if (at != nullptr && (at->readers > 0 || at->children.size() != 1)) break;
  }
  return blocks * kBlockBytes;
}

// Adds the layers that count_exclusive may look at: those that no other reader parts from `id`.
void add_relatives(const Census& census, LayerId id, Census& relatives) {
  const Census::Layer* top = census.find(id);
  if (top == nullptr) return;
  for (const Census::Layer* parent = census.find(top->record.parent());
       parent != nullptr && parent->readers == 0; parent = census.find(parent->record.parent())) {
    top = parent;
  }
  for (std::vector<LayerId> due{top->record.id()}; !due.empty();) {
    const Census::Layer& layer = *census.find(due.back());
    due.pop_back();
    relatives.layers.try_emplace(layer.record.id(), layer);
    if (layer.readers == 0 || layer.record.id() == id) {
      due.insert(due.end(), layer.children.begin(), layer.children.end());
    }
  }
}

Task<> count_into(map::PageCache& pages, const Census& census, LayerId layer,
                  std::map<LayerId, uint64_t>& counted) {
  const uint64_t blocks = co_await count_exclusive(pages, census, layer);
  counted[layer] = blocks * kBlockBytes;
}

}  // namespace

Usage::Usage(Tools tools)
    : tools_{tools.pool, tools.pages, impatient(tools.meta)},
      taker_(tools_.meta, CensusTaker::Detail::kLinksAndSizes) {}

Task<Semaphore::Permit> Usage::update(Time since) {
  Semaphore::Permit permit = co_await turn_.acquire();
  // Those who have queued behind an update that failed do not each wait out the same outage.
  if (failed_at_ > since) unwrap(last_update_);
  if (updated_from_ > since) co_return permit;
  const Time began = tools_.meta.env.now();
  updated_from_ = Time::min();
  last_update_ = co_await attempt(taker_.update());
  if (!last_update_) failed_at_ = tools_.meta.env.now();
  unwrap(last_update_);
  taker_.take_touched();
  updated_from_ = began;
  co_return permit;
}

Task<> Usage::keep_up(std::function<bool()> is_worthwhile) {
  Env& env = tools_.meta.env;
  for (UsualTime updating;;) {
    const Time began = env.now();
    if (is_worthwhile()) co_await attempt(update(began));
    co_await env.sleep(
        std::max(kLeastBetweenUpdates, kRestPerUpdate * updating.after(env.now() - began)));
  }
}

Task<std::vector<DiskUsage>> Usage::of_disks(std::vector<DiskId> disks, Time since) {
  const Semaphore::Permit permit = co_await update(since);
  const Census& census = taker_.census();
  std::vector<DiskUsage> all;
  all.reserve(disks.size());
  for (const DiskId disk : disks) {
    DiskUsage& usage = all.emplace_back();
    usage.bytes = bytes_of(census, taker_.top_of(disk));
    for (const LayerId layer : taker_.snapshots_of(disk)) {
      usage.snapshots[layer] = {bytes_of(census, layer), taker_.clones_of(layer)};
      usage.bytes += usage.snapshots[layer].bytes;
    }
    if (tools_.pages.tired(8 * (1 + usage.snapshots.size()))) co_await tools_.pages.rest();
  }
  co_return all;
}

Task<Census> Usage::relatives_of(std::vector<LayerId> layers, Time since) {
  Census relatives;
  {
    const Semaphore::Permit permit = co_await update(since);
    for (const LayerId id : layers) add_relatives(taker_.census(), id, relatives);
    relatives.revision = taker_.census().revision;
  }
  meta::Store::Keys keys;
  for (const auto& [id, layer] : relatives.layers) keys.push_back((meta::layers() / id).text);
  meta::Reader reader(tools_.meta, meta::Urgency::kNormal, relatives.revision);
  const auto entries = co_await reader.get_entries(std::move(keys));
  auto layer = relatives.layers.begin();
  for (const std::optional<pb::Entry>& entry : entries) {
    if (!entry) throw Error(Code::kStale, "the metadata has gone back in time");
    meta::decode_value(*entry, (layer++)->second.record);
  }
  co_return relatives;
}

Task<> Usage::count_rest(std::vector<LayerId> layers, Time since,
                         std::map<LayerId, uint64_t>& counted) {
  Env& env = tools_.meta.env;
  std::erase_if(layers, [&](LayerId id) { return counted.contains(id); });
  const Census census = co_await relatives_of(layers, since);
  std::vector<Task<>> counts;
  counts.reserve(layers.size());
  for (const LayerId id : layers) counts.push_back(count_into(tools_.pages, census, id, counted));
  co_await with_timeout(
      env, kLongestCount,
      tools_.pool.reach().unless_stuck(run_all(env, std::move(counts), kCountsInFlight)));
}

Task<std::vector<uint64_t>> Usage::exclusive_bytes(std::vector<LayerId> layers, Time since) {
  std::map<LayerId, uint64_t> counted;
  // Cleaning may delete the pages of the maps: then go on with later ones.
  for (int failures = 0;; since = tools_.meta.env.now()) {
    const size_t before = counted.size();
    const Result<> done = co_await attempt(count_rest(layers, since, counted));
    if (done) break;
    failures = counted.size() > before ? 1 : failures + 1;
    if (done.error().code() != Code::kStale || failures == kAttemptsToCount) unwrap(done);
  }
  std::vector<uint64_t> bytes;
  bytes.reserve(layers.size());
  for (const LayerId id : layers) bytes.push_back(counted[id]);
  co_return bytes;
}

}  // namespace millpond::cleaner
