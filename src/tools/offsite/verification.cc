#include "tools/offsite/verification.h"

#include "protocol/admin/backups.h"
#include "tools/offsite/chores.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kVerificationWork = 452;
constexpr uint64_t kVerifiedBytesPerSecond = 64 * kMiB;
// A batch is what a manager's restart loses. Each reads its disks' images again.
constexpr uint64_t kBatchBytes = 256 * kGiB;
constexpr Duration kBetweenRechecks = 1h;

struct Batch {
  std::set<uint64_t> disks;
  uint64_t next_disk = 0;  // zero after the last
  bucket::Verified verified{};
};

Batch batch_from(bucket::Repository& repository, uint64_t site, uint64_t first) {
  std::map<uint64_t, uint64_t> sizes;
  for (const bucket::SeriesState& each : repository.survey()) {
    if (each.series.site == site && each.series.disk >= first)
      sizes[each.series.disk] += each.bytes;
  }
  Batch batch;
  for (uint64_t bytes = 0; const auto& [disk, size] : sizes) {
    if (bytes >= kBatchBytes) {
      batch.next_disk = disk;
      break;
    }
    batch.disks.insert(disk);
    bytes += size;
  }
  return batch;
}

// What was known of the disks that `was_read` gives way to this.
void note_damage(pb::Verification& state, const bucket::Verified& verified,
                 const std::function<bool(uint64_t)>& was_read) {
  std::map<uint64_t, uint64_t> harmed = verified.harmed_points;
  for (const auto& each : state.damage()) {
    if (!was_read(each.disk())) harmed.emplace(each.disk(), each.points());
  }
  state.clear_damage();
  for (const auto& [disk, points] : harmed) {
    pb::Verification::Damage& damage = *state.add_damage();
    damage.set_disk(disk);
    damage.set_points(points);
  }
  if (harmed.empty()) state.clear_fault();
  if (!verified.harmed_points.empty()) state.set_fault(verified.faults.front().what);
}

class Verification {
 public:
  Verification(bucket::Options options, manager::ServiceParts& parts)
      : options_(std::move(options)), parts_(parts) {}

  Task<> look() {
    meta::Reader reader(meta_);
    auto [state, revision] = (co_await reader.get(meta::verification_key()))
                                 .value_or(meta::Versioned<pb::Verification>());
    const std::string before = state.SerializeAsString();
    Result<> done;
    if (options_.verify_every == 0s) {
      state.Clear();
    } else if (revision != 0) {
      done = co_await attempt(advance(state));
      state.set_trouble(done ? "" : done.error().what());
    } else if (co_await reader.get(meta::bucket_usage_key())) {
      state.set_began(env_.unix_seconds());
    }
    if (state.SerializeAsString() != before) {
      co_await publish(meta_, meta::verification_key(), state);
    }
    unwrap(done);
  }

 private:
  Task<> advance(pb::Verification& state) {
    // A clock that was ahead must not put it off.
    const int64_t waited = std::abs(env_.unix_seconds() - state.began());
    if (!state.is_under_way() && waited * 1s >= options_.verify_every) {
      state.set_is_under_way(true);
      state.set_began(env_.unix_seconds());
    }
    if (state.is_under_way()) co_return co_await read_next_batch(state);
    if (state.damage().empty() || env_.now() < next_recheck_) co_return;
    std::set<uint64_t> disks;
    for (const auto& each : state.damage()) disks.insert(each.disk());
    const Batch batch = co_await read([disks](auto&, uint64_t) { return Batch{.disks = disks}; });
    note_damage(state, batch.verified, [](uint64_t) { return true; });
  }

  Task<> read_next_batch(pb::Verification& state) {
    const uint64_t first = state.next_disk();
    const Batch batch = co_await read([first](bucket::Repository& repository, uint64_t site) {
      return batch_from(repository, site, first);
    });
    note_damage(state, batch.verified, [&](uint64_t disk) {
      return disk >= first && (batch.next_disk == 0 || disk < batch.next_disk);
    });
    state.set_next_disk(batch.next_disk);
    state.set_points_so_far(state.points_so_far() + batch.verified.points);
    if (batch.next_disk != 0) co_return;
    state.set_points(state.points_so_far());
    state.set_finished(env_.unix_seconds());
    state.clear_points_so_far();
    state.clear_is_under_way();
  }

  Task<Batch> read(std::function<Batch(bucket::Repository&, uint64_t site)> choose) {
    const auto secrets = co_await parts_.keys.secrets_of(0);
    const auto work = [secrets, choose,
                       site = parts_.commands.context.roster.records().cluster.id()](
                          bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(secrets.master, {});
      Batch batch = choose(repository, site);
      const auto takes = [&](const bucket::Series& series) {
        return series.site == site && batch.disks.contains(series.disk);
      };
      batch.verified = repository.verify({.takes = takes}, kVerifiedBytesPerSecond);
      return batch;
    };
    Batch batch = co_await bucket_.run(access_to(options_), work);
    next_recheck_ = env_.now() + kBetweenRechecks;
    co_return batch;
  }

  const bucket::Options options_;
  manager::ServiceParts& parts_;
  const meta::Client meta_ = parts_.commands.context.meta;
  Env& env_ = meta_.env;
  Time next_recheck_ = Time::min();
  BucketClient bucket_{env_};
};

}  // namespace

Task<> keep_verifying(bucket::Options options, manager::ServiceParts& parts) {
  Verification verification(std::move(options), parts);
  co_await repeat_chore(parts, kVerificationWork, "restore points cannot be verified",
                        std::bind_front(&Verification::look, &verification));
}

}  // namespace millpond::offsite
