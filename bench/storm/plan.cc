#include "storm/plan.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "runtime/os/cores.h"
#include "storm/workload.h"

namespace millpond::bench {
namespace {

constexpr uint32_t kSiteClones = 2000;
constexpr uint32_t kMaxDefaultSnapshots = 200;
constexpr size_t kDesktopsPerThread = 150;
constexpr size_t kReplaysPerThread = 30;
constexpr double kStartsWithin = 1.0 / 3;  // of a recorded storm

}  // namespace

Plan::Plan(const Options& chosen, uint64_t storm_seed, Site::Names reachable, size_t given_disks)
    : options(chosen), seed(storm_seed), hosts(std::move(reachable)) {
  const uint32_t desktops = count_desktops(given_disks);
  if (options.morning > 1 && (!options.seed || given_disks != 0)) {
    throw Error(Code::kInvalid, "a later --morning needs the first one's cluster and --seed");
  }
  if (options.patched && options.morning == 1) {
    throw Error(Code::kInvalid, "--patched needs a later --morning");
  }
  if (options.held_out && !options.recorded()) {
    throw Error(Code::kInvalid, "--held-out needs --workload recorded");
  }
  if (options.old && (!options.recorded() || given_disks != 0)) {
    throw Error(Code::kInvalid, "--old needs --workload recorded, and storage with snapshots");
  }
  images = image_count(options, desktops);
  plan_users(desktops);
  if (users.empty()) throw Error(Code::kInvalid, "there are more shards than desktops");
  if (given_disks != 0 && given_disks < users.size()) {
    throw Error(Code::kInvalid, "{} desktops need as many URIs, not {}", users.size(), given_disks);
  }
  if (!hosts.empty()) {
    busy_hosts = std::min(hosts.size(), ceil_div(users.size(), options.desktops_per_host));
  }
  if (!options.closed_loop && given_disks == 0) {
    clones = share_of(options.clones.value_or(std::min(kSiteClones, desktops * 10 / 3)));
    snapshots = share_of(options.snapshots.value_or(kMaxDefaultSnapshots));
    snapshots = std::min<size_t>(snapshots, users.size());
  }
  const size_t per_thread = options.recorded() ? kReplaysPerThread : kDesktopsPerThread;
  threads = options.threads.value_or(
      std::min<size_t>(ceil_div(users.size(), per_thread), ceil_div(os::usable_cores(), 2)));
}

std::string Plan::prefix_of(uint32_t shard) const {
  return fmt::format("{}storm-{:08x}-{}-", options.tenant_prefix,
                     static_cast<uint32_t>(derive(seed, 0)), shard);
}

std::string Plan::image_name(uint32_t image) const {
  return fmt::format("{}image{}", prefix_of(image % options.shards), image);
}

std::string Plan::golden_snapshot(uint32_t image) const {
  if (!options.patched) return unpatched_snapshot(image);
  return fmt::format("{}-patched{}", unpatched_snapshot(image), options.morning);
}

std::string Plan::unpatched_snapshot(uint32_t image) const {
  if (!options.keep_images && options.morning == 1) return image_name(image) + "@gold";
  // Other options design other images, and to take these for them would look like wrong bytes.
  uint64_t design = derive(std::to_underlying(options.workload), options.image_size);
  design = derive(derive(design, longest_replay(options) / 1ms), image_data_bytes(options));
  return fmt::format("{}@gold-{:08x}", image_name(image), static_cast<uint32_t>(design));
}

Plan::Replay Plan::replay_of(const User& user) const {
  Rng rng(derive(user.seed, 3));
  const System& system = system_of(user.image);
  const std::vector<Recording>& choice = options.held_out ? system.held_out : system.for_tuning;
  const Recording& recording = choice[rng.below(choice.size())];
  const double start = options.seconds * kStartsWithin * rng.fraction();
  const double speed = options.speed * (1 + kSpeedSpread * (2 * rng.fraction() - 1));
  Replay replay{.steps = recording.first(from_seconds((options.seconds - start) * speed)),
                .steps_to_desktop = recording.steps_to_desktop};
  if (!options.closed_loop) {
    replay.start = from_seconds(start);
    replay.pause_factor = 1 / speed;
  }
  return replay;
}

uint32_t Plan::share_of(uint32_t total) const {
  return (total + options.shards - 1 - options.shard) / options.shards;
}

uint32_t Plan::count_desktops(size_t given_disks) const {
  if (options.desktops) return *options.desktops;
  if (options.shards > 1) throw Error(Code::kInvalid, "--shard needs --desktops, for all shards");
  if (given_disks != 0) return given_disks;
  const uint32_t for_machine = default_desktops(os::usable_cores(), options.workload);
  if (hosts.empty()) return for_machine;
  return std::min<size_t>(for_machine,
                          std::max<size_t>(hosts.size() - 1, 1) * options.desktops_per_host);
}

// Images and busy desktops fall on hosts by chance, as on a site that does not plan for a storm.
void Plan::plan_users(uint32_t desktops) {
  // A second morning after an old one makes the same requests, so the two can be compared.
  const uint32_t morning = options.old ? std::max(options.morning, 2U) : options.morning;
  Rng rng(morning == 1 ? derive(seed, 1) : derive(derive(seed, 1), morning));
  std::vector<uint32_t> ranks(desktops);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::shuffle(ranks, rng);
  for (uint32_t i = 0; i < desktops; ++i) {
    const User user{.seed = rng(),
                    .image = ranks[i] % images,
                    .activity = activity_at((ranks[i] + 0.5) / desktops)};
    if (i % options.shards == options.shard) users.push_back(user);
  }
}

}  // namespace millpond::bench
