#include "tools/offsite/survey.h"

#include "protocol/admin/backups.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/pieces.h"
#include "tools/offsite/chores.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kSurveyWork = 451;
// Commands and other sites change the bucket unseen.
constexpr Duration kMostBetweenSurveys = 15min;
// A disk's first point may become whole after its removal.
constexpr int64_t kLeastNoticeSeconds = std::chrono::seconds(24h).count();
constexpr size_t kNoticesInCommit = 32;

struct Surveyed {
  pb::BucketUsage usage;
  std::set<uint64_t> disks;
};

// Tenants of one name differ in their keys, and any point under a key tells whose that is.
Surveyed survey_bucket(bucket::Repository& repository) {
  Surveyed found;
  std::map<std::tuple<std::string, uint64_t, uint64_t>, std::vector<bucket::SeriesState>> by_key;
  for (bucket::SeriesState& each : repository.survey()) {
    found.disks.insert(each.series.disk);
    by_key[{each.series.tenant, each.series.site, each.series.key}].push_back(std::move(each));
  }
  std::map<std::pair<std::string, uint64_t>, uint64_t> bytes;
  for (const auto& [key, all] : by_key) {
    std::optional<pb::RestorePoint> point;
    uint64_t sum = 0;
    for (const bucket::SeriesState& each : all) {
      sum += each.bytes;
      if (point || !each.has_points) continue;
      try {
        point = repository.find(each.point);
      } catch (const Error& error) {
        if (error.code() == Code::kNoKey) break;  // another site's
        if (error.code() != Code::kDamaged) throw;
      }
    }
    if (point) bytes[{std::get<0>(key), meta::first_id_of(point->tenant())}] += sum;
  }
  for (const auto& [tenant, sum] : bytes) {
    pb::BucketUsage::OfTenant& usage = *found.usage.add_tenants();
    usage.set_name(tenant.first);
    usage.set_first_id(tenant.second);
    usage.set_bytes(sum);
  }
  return found;
}

class Surveyor {
 public:
  Surveyor(bucket::Options options, manager::ServiceParts& parts)
      : options_(std::move(options)), parts_(parts) {}

  Task<> look() {
    meta::Reader reader(context_.meta);
    const meta::Bookmark here = co_await reader.bookmark();
    const auto finished = co_await reader.changed_keys(meta::last_backups().text, surveyed_at_);
    const auto tenants = co_await reader.changed_keys(meta::tenants().text, surveyed_at_);
    const bool is_quiet = finished && finished->empty() && tenants && tenants->empty();
    if (is_quiet && env_.now() < next_survey_) co_return;
    const auto secrets = co_await parts_.keys.secrets_of(0);
    const auto work = [secrets](bucket::Repository& repository, const std::stop_token&) {
      repository.store_keys(secrets.master, {});
      return survey_bucket(repository);
    };
    const int64_t began = env_.unix_seconds();
    const Surveyed found = co_await bucket_.run(access_to(options_), work);
    co_await publish(context_.meta, meta::bucket_usage_key(), found.usage);
    co_await forget_notices(found.disks, began - kLeastNoticeSeconds);
    co_await tell_of_former_tenants(found.usage);
    surveyed_at_ = here;
    next_survey_ = env_.now() + kMostBetweenSurveys;
  }

 private:
  Task<> tell_of_former_tenants(pb::BucketUsage usage) {
    meta::Reader reader(context_.meta);
    const auto cluster = co_await reader.get(meta::cluster_key());
    // Restored metadata may lack a tenant that was never removed.
    if (!cluster || cluster->record.deletion_stopped()) co_return;
    const uint64_t site = cluster->record.id();
    std::set<bucket::TenantNotice> notices;
    for (const auto& each : usage.tenants()) notices.insert({each.name(), site, each.first_id()});
    for (const pb::Tenant& tenant : co_await meta::all_tenants(reader)) {
      notices.erase({tenant.name(), site, meta::first_id_of(tenant)});
    }
    const auto tell = [=](bucket::Repository& repository, const std::stop_token&) {
      repository.set_tenant_notices(site, notices);
    };
    co_await bucket_.run(access_to(options_), tell);
  }

  Task<> forget_notices(const std::set<uint64_t>& in_bucket, int64_t before) {
    meta::Reader reader(context_.meta);
    auto notices = co_await reader.list(meta::disk_notices());
    std::erase_if(notices, [&](const auto& each) {
      return in_bucket.contains(each.record.first_id()) || each.record.written() >= before;
    });
    for (const auto some : in_pieces(notices, kNoticesInCommit)) {
      meta::Transaction transaction(context_.meta);
      for (const auto& [notice, revision] : some) {
        transaction.expect(meta::disk_notices() / notice.first_id(), revision);
        transaction.erase(meta::disk_notices() / notice.first_id());
      }
      co_await transaction.commit();
    }
  }

  const bucket::Options options_;
  manager::ServiceParts& parts_;
  manager::Context& context_ = parts_.commands.context;
  Env& env_ = context_.env();
  meta::Bookmark surveyed_at_;
  Time next_survey_ = Time::min();
  BucketClient bucket_{env_};
};

}  // namespace

Task<> keep_surveying(bucket::Options options, manager::ServiceParts& parts) {
  Surveyor surveyor(std::move(options), parts);
  co_await repeat_chore(parts, kSurveyWork, "the bucket's bytes cannot be counted",
                        std::bind_front(&Surveyor::look, &surveyor));
}

}  // namespace millpond::offsite
