#include "host/cache/host_cache.h"

#include <spdlog/spdlog.h>

namespace millpond::cache {
namespace {

constexpr Duration kUrgedFor = 5s;

uint64_t blocks_held(const Image& image) {
  return std::max(image.loading.blocks(), image.storing.blocks());
}

}  // namespace

void HostCache::start(Options options) {
  library_.file_expected = !options.path.empty();
  if (library_.file_expected) {
    tasks_.spawn(options.late ? open_late_file(options.late)
                              : open_file(options.path, options.file_bytes));
  }
  tasks_.spawn(library_.follow_records());
  tasks_.spawn(library_.ask_managers(std::move(options.managers)));
  tasks_.spawn(warmer_.run());
  if (!options.spare_memory) return;
  tasks_.spawn(library_.loan.run([this, spare = std::move(options.spare_memory)] {
    // Blocks of a set that count as loaded may lie in memory that is to go back.
    library_.favours_outdated = true;
    return spare();
  }));
}

Task<> HostCache::open_late_file(LatePlace late) {
  file_failure_ = "its file system does not answer";
  spdlog::warn("going on without a cache file: {}", file_failure_);
  const Result<FilePlace> place = co_await attempt(late(library_.env));
  if (place) co_return co_await open_file(place->path, place->bytes);
  file_failure_ = place.error().what();
}

Task<> HostCache::open_file(std::string path, uint64_t size) {
  for (Backoff backoff(2s, 1min);; co_await backoff.wait(library_.env)) {
    auto file = co_await attempt(CacheFile::open(library_.env, path, size));
    if (file) {
      file_failure_.clear();
      co_return library_.adopt(std::move(*file));
    }
    if (std::exchange(file_failure_, file.error().what()) != file_failure_) {
      spdlog::warn("going on without a cache file: {}", file_failure_);
    }
  }
}

Clone& HostCache::join(CloneKey key) {
  Joined& joined = clones_[key];
  if (joined.users++ == 0) joined.clone = std::make_unique<Clone>(library_, key.origin);
  return *joined.clone;
}

void HostCache::leave(CloneKey key) {
  if (--clones_.at(key).users == 0) clones_.erase(key);
}

pb::CacheReport report_of(const pool::ReadCounts& counts) {
  pb::CacheReport report;
  report.set_read_bytes(counts.all * kBlockBytes);
  report.set_file_read_bytes(counts.from_local_copies * kBlockBytes);
  report.set_node_read_bytes(counts.from_nodes * kBlockBytes);
  report.set_node_reads(counts.requests);
  report.set_fetched_ahead_bytes(counts.ahead * kBlockBytes);
  return report;
}

pb::CacheReport HostCache::report() const {
  pb::CacheReport report;
  report.set_boots(library_.guest_activity.boots());
  report.set_from_hosts_bytes(library_.taken_blocks * kBlockBytes);
  report.set_to_hosts_bytes(library_.given_blocks * kBlockBytes);
  report.set_memory_bytes(library_.pool.cache().held_bytes());
  report.set_memory_capacity_bytes(library_.pool.cache().capacity_bytes() +
                                   library_.pool.cache().borrowed_bytes());
  if (library_.file) {
    report.set_file_bytes(library_.file->held_bytes());
    report.set_file_capacity_bytes(library_.file->capacity_bytes());
  }
  report.set_file_failure(file_failure());
  for (const auto& [layer, image] : library_.images) {
    const uint64_t wanted = image->wanted().blocks();
    if (wanted > 0 && blocks_held(*image) >= wanted - wanted / 20) report.add_warm(layer);
  }
  return report;
}

Task<pb::WarmProgress> HostCache::warm(pb::WarmOrder order) {
  const std::shared_ptr<Image> image = library_.image_of(order.layer());
  const Time asked = library_.env.now();
  if (std::exchange(image->urged_until, asked + kUrgedFor) < asked) {
    image->urged_at = asked;
    image->file_is_full = false;
  }
  image->used_at = asked;
  if (order.swarm_size() < 2) {
    image->swarm.reset();
  } else if (!image->swarm || !image->swarm->is_of(order)) {
    image->swarm = std::make_shared<Swarm>(library_.env, order);
  }
  const bool informed = library_.looked_from >= image->urged_at && image->is_image() &&
                        (library_.file || !library_.file_expected || !file_failure_.empty());
  if (!informed) library_.look_soon();
  library_.changed.notify_all();

  pb::WarmProgress progress;
  const bool lasting = library_.file && warmer_.file_failure().empty() && !image->file_is_full;
  progress.set_wanted_bytes(image->wanted().blocks() * kBlockBytes);
  progress.set_held_bytes((lasting ? image->storing.blocks() : blocks_held(*image)) * kBlockBytes);
  progress.set_finished(informed && warmer_.is_finished(*image));
  progress.set_whole(image->whole);
  progress.set_lasting(lasting);
  progress.set_failure(image->failure.empty() ? file_failure() : image->failure);
  co_return progress;
}

}  // namespace millpond::cache
