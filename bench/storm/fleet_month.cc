// How a Fleet lives through the month before an old morning. See docs/dev/benchmarks.md.
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "runtime/base/wording.h"
#include "storm/fleet.h"

namespace millpond::bench {
namespace {

constexpr uint32_t kDays = 30;
constexpr uint32_t kWeek = 7;
constexpr uint32_t kUpdates = kDays / kWeek;
constexpr uint32_t kNightsKept = 7;
// Of every so many desktops, one has its oldest snapshot read back.
constexpr size_t kSnapshotsSampled = 8;
constexpr size_t kFillers = 4;

// Reads that follow on from each other stand for a file. A month's updates replace a third of the
// files, the same ones on every desktop of the image.
std::vector<Range> update_of(const System& system, Duration time, uint32_t week) {
  std::vector<Range> files;
  absl::flat_hash_set<uint64_t> seen;
  for (const std::vector<Recording>* recordings : {&system.for_tuning, &system.held_out}) {
    for (const Recording& recording : *recordings) {
      for (const Range read : reads_of_image(recording, time)) {
        for (auto at = round_down(read.offset, kBlockBytes); at < read.end(); at += kBlockBytes) {
          if (!seen.insert(at).second) continue;
          if (files.empty() || files.back().end() != at || files.back().length == kMiB) {
            files.push_back({at, 0});
          }
          files.back().length += kBlockBytes;
        }
      }
    }
  }
  Rng rng(1);
  std::ranges::shuffle(files, rng);
  const uint64_t each = seen.size() * kBlockBytes / 3 / kUpdates;
  std::vector<Range> update;
  for (uint64_t before = 0; const Range file : files) {
    if (std::exchange(before, before + file.length) / each == week) update.push_back(file);
  }
  return update;
}

}  // namespace

Task<> Fleet::live_a_month() {
  const Options& options = plan_.options;
  for (uint32_t image = 0; image < plan_.images; ++image) {
    for (uint32_t week = 0; week < kUpdates; ++week) {
      updates_.push_back(update_of(system_of(image), longest_replay(options), week));
    }
  }
  progress_(fmt::format("living {} days, with {} of scattered writes on each desktop", kDays,
                        human_size(scattered_bytes(options))));
  co_await for_each(desktops_.size(), std::bind_front(&Fleet::live, this));
  if (options.shard == 0) co_await wear_pool();
}

Task<> Fleet::live(Env& env, Site& site, size_t user) {
  Desktop& desktop = desktops_[user];
  const std::string& name = desktop.name();
  const uint32_t image = plan_.users[user].image;
  const std::vector<Recording>& habits = system_of(image).for_tuning;
  const auto night = [&](uint32_t day) { return fmt::format("{}@night{}", name, day); };
  for (uint32_t day = 1; day <= kDays; ++day) {
    {
      Drive drive(env, site, name, co_await attach_one(env, site, name, plan_.host_of(user)));
      // So the last update has replaced blocks that were the image's at every earlier boot.
      if (day % kWeek == 1 && day / kWeek < std::min<size_t>(habits.size(), kUpdates)) {
        const Duration time = longest_replay(plan_.options);
        co_await desktop.read_all(env, drive, reads_of_image(habits[day / kWeek], time));
      }
      if (day % kWeek == 0) {
        co_await desktop.write_all(env, drive, updates_[image * kUpdates + day / kWeek - 1]);
      }
      co_await desktop.age(env, drive, scattered_bytes(plan_.options) / kDays);
      co_await site.maker()->snapshot(night(day));
    }
    if (day == kDays - kNightsKept + 1 && user % kSnapshotsSampled == 0) {
      desktop.note_snapshot(night(day));
    }
    if (day > kNightsKept) co_await site.maker()->remove_snapshot(night(day - kNightsKept));
    co_await site.detach({name});
  }
}

// Nobody should fill a large pool by mistake.
Task<> Fleet::check_pool_size() {
  const ClusterSize suitable = cluster_for(plan_.options);
  const uint64_t capacity = (co_await site_.maker()->space()).capacity_bytes;
  if (plan_.options.fill_percent || capacity <= 4 * suitable.pool_bytes * suitable.nodes) co_return;
  throw Error(Code::kInvalid,
              "--old would fill {}% of {}: give --fill {} if you mean that, or --fill 0, or make "
              "the cluster with `bench size --old`",
              kOldFillPercent, human_size(capacity), kOldFillPercent);
}

// Other disks stand for the rest of the site.
Task<> Fleet::wear_pool() {
  const Space space = co_await site_.maker()->space();
  const uint64_t wanted =
      space.capacity_bytes / 100 * plan_.options.fill_percent.value_or(kOldFillPercent);
  const uint64_t each =
      round_down((wanted - std::min(wanted, space.used_bytes)) / space.copies / kFillers, kMiB);
  if (each < 2 * kMiB) co_return;
  const uint64_t overwritten = plan_.options.overwrites * wanted / space.copies;
  progress_(fmt::format("filling the pool with {}, and overwriting {}", human_size(each * kFillers),
                        human_size(overwritten)));
  const Image& image = images_.emplace_back(derive(plan_.seed, 3), each, Image::kExtentBytes);
  for (size_t i = 0; i < kFillers; ++i) {
    fillers_.emplace_back(fmt::format("{}filler{}", plan_.prefix(), i), image,
                          Plan::User{.seed = derive(plan_.seed, 4 + i)}, kSyntheticMix);
  }
  co_await in_threads(
      kFillers,
      [&](Env& env, Site& site, size_t filler, size_t /*end*/) {
        return wear(env, site, filler, overwritten / kFillers);
      },
      kFillers);
}

// Overwrites fall across earlier writes, so that they leave the cleaner something to copy.
Task<> Fleet::wear(Env& env, Site& site, size_t filler, uint64_t overwritten) {
  Desktop& disk = fillers_[filler];
  const Image& image = images_.back();
  co_await site.maker()->create(disk.name(), image.size());
  std::vector<Range> writes;
  for (uint64_t at = 0; at < image.size(); at += kMiB) writes.push_back({at, kMiB});
  Rng rng(derive(plan_.seed, filler));
  for (uint64_t done = 0; done < overwritten; done += kMiB) {
    writes.push_back({rng.below(2 * image.size() / kMiB - 1) * kMiB / 2, kMiB});
  }
  {
    const std::string host = plan_.host_at(filler);
    Drive drive(env, site, disk.name(), co_await attach_one(env, site, disk.name(), host));
    co_await disk.write_all(env, drive, std::move(writes));
  }
  co_await site.detach({disk.name()});
}

Task<> Fleet::read_back_filler(Env& env, Site& site, Desktop& filler, std::string host) {
  Drive drive(env, site, filler.name(),
              co_await attach_one(env, site, filler.name(), std::move(host)));
  co_await filler.read_back(env, drive);
}

}  // namespace millpond::bench
