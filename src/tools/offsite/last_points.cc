#include "tools/offsite/last_points.h"

#include "protocol/admin/backups.h"
#include "protocol/meta/standby.h"
#include "tools/offsite/chores.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kLastPointsWork = 454;
constexpr Duration kLeastBetweenListings = 9s;

using LastBackups = std::vector<meta::Versioned<pb::DiskBackup>>;

// Those whose points are gone, or were and are back, with no time for an earlier point.
LastBackups gone_or_back(bucket::Repository& repository, LastBackups backups) {
  std::multimap<uint64_t, std::string> names;
  for (const pb::PointName& each : repository.names()) names.emplace(each.identity(), each.disk());
  for (auto& [last, revision] : backups) {
    const auto [first, end] = names.equal_range(last.identity());
    const auto is_its = [&](const auto& each) {
      return last.name().empty() || each.second == last.name();
    };
    if (std::none_of(first, end, is_its)) {
      last.set_created_of_rest(0);
    } else if (last.has_created_of_rest()) {
      last.clear_created_of_rest();
    } else {
      last.Clear();
    }
  }
  std::erase_if(backups, [](const auto& each) { return each.record.disk() == 0; });
  return backups;
}

// By the first ids of those disks, when the snapshots of their newest points were taken.
std::map<uint64_t, int64_t> newest_times(bucket::Repository& repository,
                                         const std::set<uint64_t>& disks) {
  const auto takes = [&](const bucket::Series& series) { return disks.contains(series.disk); };
  std::vector<bucket::Verified::Fault> unopened;
  std::map<uint64_t, int64_t> times;
  for (const pb::RestorePoint& point : repository.list({.takes = takes}, &unopened)) {
    times[point.disk_id()] = std::max(times[point.disk_id()], point.created());
  }
  return times;
}

class LastPoints {
 public:
  LastPoints(bucket::Options options, manager::ServiceParts& parts)
      : options_(std::move(options)), parts_(parts) {}

  // The records are read before the bucket, so their points were whole before it was listed.
  Task<> look() {
    if (meta_.env.now() < next_listing_) co_return;
    next_listing_ = meta_.env.now() + kLeastBetweenListings;
    meta::Reader reader(meta_, meta::Urgency::kAtLeisure);
    const LastBackups all = co_await reader.list(meta::last_backups());
    if (all.empty()) co_return;
    const auto compare = [all](bucket::Repository& repository, const std::stop_token&) {
      return gone_or_back(repository, all);
    };
    LastBackups changed = co_await bucket_.run(access_to(options_), compare);
    if (changed.empty()) co_return;
    co_await find_rest(changed);
    std::map<uint64_t, int64_t> told;
    for (const auto& [last, revision] : all) told[last.disk()] = meta::restore_point_time(last);
    for (const auto& [last, revision] : changed) {
      if (told.at(last.disk()) == meta::restore_point_time(last)) continue;
      meta::Transaction transaction(meta_);
      transaction.expect(meta::last_backups() / last.disk(), revision);
      transaction.put(meta::last_backups() / last.disk(), last);
      co_await transaction.commit();
    }
  }

 private:
  Task<> find_rest(LastBackups& backups) {
    std::vector<meta::Key<pb::Disk>> keys;
    keys.reserve(backups.size());
    for (const auto& each : backups) keys.push_back(meta::disks() / each.record.disk());
    meta::Reader reader(meta_, meta::Urgency::kAtLeisure);
    std::vector<uint64_t> ids;
    for (const auto& disk : co_await reader.get_all(std::move(keys))) {
      ids.push_back(disk ? meta::first_id_of(disk->record) : 0);
    }
    const packing::Secret master = (co_await parts_.keys.secrets_of(0)).master;
    const auto list = [master, disks = std::set(ids.begin(), ids.end())](
                          bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(master, {});
      return newest_times(repository, disks);
    };
    const auto times = co_await bucket_.run(access_to(options_), list);
    for (size_t i = 0; i < backups.size(); ++i) {
      pb::DiskBackup& last = backups[i].record;
      if (!last.has_created_of_rest() || !times.contains(ids[i])) continue;
      last.set_created_of_rest(std::min(times.at(ids[i]), last.created()));
    }
  }

  const bucket::Options options_;
  manager::ServiceParts& parts_;
  const meta::Client meta_ = parts_.commands.context.meta;
  Time next_listing_ = Time::min();
  BucketClient bucket_{meta_.env};
};

}  // namespace

Task<> keep_finding_last_points(bucket::Options options, manager::ServiceParts& parts) {
  LastPoints points(std::move(options), parts);
  co_await repeat_chore(parts, kLastPointsWork, "the disks' last restore points cannot be found",
                        std::bind_front(&LastPoints::look, &points));
}

}  // namespace millpond::offsite
