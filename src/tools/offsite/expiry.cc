#include "tools/offsite/expiry.h"

#include <spdlog/spdlog.h>

#include "protocol/admin/backups.h"
#include "protocol/admin/schedules.h"
#include "protocol/meta/retention.h"
#include "protocol/meta/standby.h"
#include "runtime/base/wording.h"
#include "tools/offsite/chores.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kExpiryWork = 450;
constexpr Duration kPruningInterval = 1h;

class Expiry {
 public:
  Expiry(bucket::Options options, manager::ServiceParts& parts)
      : options_(std::move(options)), parts_(parts) {}

  Task<> look() {
    meta::Reader reader(meta_);
    std::vector<pb::Schedule> schedules;
    for (auto& each : co_await reader.list(meta::all_schedules())) {
      if (each.record.settings().has_keep_backups()) schedules.push_back(std::move(each.record));
    }
    const bool was_owed = (co_await reader.get(meta::expiry_trouble_key())).has_value();
    if (schedules.empty() && !was_owed) co_return;
    // Restored metadata may have a shorter retention than was last asked for.
    const auto cluster = co_await reader.get(meta::cluster_key());
    if (!cluster || cluster->record.deletion_stopped()) co_return;
    const meta::Bookmark here = co_await reader.bookmark();
    std::set<uint64_t> disks = co_await disks_concerned(reader, schedules);
    bucket::Points going;
    if (!disks.empty()) {
      going = co_await find_expired(std::move(schedules), std::move(disks), cluster->record.id());
    }
    pb::ExpiryTrouble trouble;
    trouble.set_is_owed(true);
    if (!going.empty()) {
      if (!was_owed) co_await publish(meta_, meta::expiry_trouble_key(), trouble);
      co_await remove(going);
    }
    passed_at_ = here;
    if ((!was_owed && going.empty()) || env_.now() < next_pruning_) co_return;
    const Result<> pruned = co_await attempt(prune());
    // Another command that has taken over is no trouble, but it may have missed these points.
    if (pruned) trouble.Clear();
    if (!pruned && pruned.error().code() != Code::kBusy) trouble.set_what(pruned.error().what());
    co_await publish(meta_, meta::expiry_trouble_key(), trouble);
    unwrap(pruned);
  }

 private:
  // The first ids of the disks that have a new point. At first, of all that the schedules cover.
  Task<std::set<uint64_t>> disks_concerned(meta::Reader& reader,
                                           const std::vector<pb::Schedule>& schedules) {
    const auto changed = co_await reader.changed_keys(meta::last_backups().text, passed_at_);
    std::set<uint64_t> disks;
    if (changed && changed->empty()) co_return disks;
    std::set<std::string> keys;
    if (changed) keys.insert(changed->begin(), changed->end());
    co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
      const auto covers = [&](const auto& each) { return meta::covers(each.settings(), disk); };
      if (changed ? keys.contains((meta::last_backups() / disk.id()).text)
                  : std::ranges::any_of(schedules, covers)) {
        disks.insert(meta::first_id_of(disk));
      }
    });
    co_return disks;
  }

  Task<bucket::Points> find_expired(std::vector<pb::Schedule> schedules, std::set<uint64_t> disks,
                                    uint64_t site) {
    const auto secrets = co_await parts_.keys.secrets_of(0);
    const auto work = [=](bucket::Repository& repository, const std::stop_token& /*stop*/) {
      repository.unlock(secrets.master);
      const bucket::Points points = bucket::points_with_mates(repository, disks, site);
      bucket::Points going = expired_by_schedules(points, schedules, site);
      if (!going.empty()) bucket::spare_newest(going, points, repository.notices());
      repository.spare_images(going);
      return going;
    };
    co_return co_await bucket_.run(access_to(options_), work);
  }

  Task<> remove(const bucket::Points& going) {
    const auto work = [going](bucket::Repository& repository, const std::stop_token& /*stop*/) {
      repository.remove_records(going);
    };
    co_await bucket_.run(access_to(options_), work);
    spdlog::info("{} expired", count_text(going.size(), "restore point"));
  }

  Task<> prune() {
    next_pruning_ = env_.now() + kPruningInterval;
    const auto secrets = co_await parts_.keys.secrets_of(0);
    const auto work = [secrets](bucket::Repository& repository, const std::stop_token& /*stop*/) {
      repository.unlock(secrets.master);
      return repository.prune();
    };
    const bucket::Pruned pruned = co_await bucket_.run(access_to(options_), work);
    for (const std::string& fault : pruned.faults) spdlog::warn("pruning the bucket: {}", fault);
  }

  const bucket::Options options_;
  manager::ServiceParts& parts_;
  const meta::Client meta_ = parts_.commands.context.meta;
  Env& env_ = meta_.env;
  meta::Bookmark passed_at_;
  Time next_pruning_ = Time::min();
  BucketClient bucket_{env_};
};

}  // namespace

bucket::Points expired_by_schedules(const bucket::Points& points,
                                    const std::vector<pb::Schedule>& schedules, uint64_t site) {
  std::map<std::string, const pb::Schedule*> by_name;
  for (const pb::Schedule& each : schedules) by_name[meta::full_name_of(each.settings())] = &each;
  std::map<std::tuple<std::string, uint64_t, uint32_t>, bucket::Points> series;
  for (const pb::RestorePoint& point : points) {
    if (point.position().site() != site || !by_name.contains(point.schedule())) continue;
    series[{point.schedule(), point.disk_id(), point.tenant().number()}].push_back(point);
  }
  bucket::Points expired;
  for (const auto& [key, own] : series) {
    const pb::Schedule& schedule = *by_name.at(own[0].schedule());
    const pb::ScheduleSettings& settings = schedule.settings();
    // Those of an earlier tenant of its name are not this one's to remove.
    if (!settings.tenant().empty() && schedule.tenant_number() != own[0].tenant().number())
      continue;
    std::vector<std::string> names;
    std::ranges::transform(own, back_inserter(names), &pb::RestorePoint::snapshot);
    const auto last = std::ranges::max_element(own, meta::is_before, &pb::RestorePoint::position);
    bucket::Points going;
    for (const size_t i :
         meta::expired(names, settings.schedule(), settings.keep_backups(), last->snapshot())) {
      going.push_back(own[i]);
    }
    bucket::spare_highest(going, own, settings.keep_backups());
    std::ranges::move(going, back_inserter(expired));
  }
  return expired;
}

Task<> keep_expiring(bucket::Options options, manager::ServiceParts& parts) {
  Expiry expiry(std::move(options), parts);
  co_await repeat_chore(parts, kExpiryWork, "restore points cannot be expired",
                        std::bind_front(&Expiry::look, &expiry));
}

}  // namespace millpond::offsite
