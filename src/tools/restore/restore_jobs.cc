#include "tools/restore/restore_jobs.h"

#include <spdlog/spdlog.h>

#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/tenants.h"

namespace millpond::restore {
namespace {

constexpr uint64_t kRestoreWork = 441;
constexpr Duration kBetweenJobLooks = 500ms;
constexpr size_t kMostJobsOfTenant = 1000;
constexpr size_t kMostRunning = 8;
constexpr int kMostRunningOfTenant = 4;
constexpr int kMostAttempts = 6;
constexpr int64_t kKeptSeconds = std::chrono::seconds(24h).count();

using StoredJob = meta::Versioned<pb::RestoreJob>;

meta::Prefix<pb::RestoreJob> all_restore_jobs() { return {"restore-job/"}; }
meta::Prefix<pb::RestoreJob> restore_jobs(uint32_t tenant) {
  return {fmt::format("{}{}/", all_restore_jobs().text, tenant)};
}
meta::Key<pb::RestoreJob> key_of_job(const pb::RestoreJob& job) {
  return restore_jobs(job.tenant_number()) / job.name();
}

bool has_ended(const pb::RestoreJob& job) { return job.state() >= pb::RestoreJob::DONE; }

// A disk that a failed restore has left unfinished is not in the way.
Task<> require_name_for_restore(meta::Reader& reader, std::string name) {
  if (!co_await reader.get(meta::disk_names() / name)) co_return;
  const pb::Disk disk = (co_await meta::find_disk(reader, name)).record;
  if (!disk.has_standby() || !disk.standby().snapshot().empty()) throw meta::disk_exists(name);
}

Task<bool> try_create_restore(manager::Context& context, pb::RestoreJob& job) {
  meta::Reader reader(context.meta);
  const std::string tenant(meta::tenant_of(job.name()));
  job.set_tenant_number((co_await meta::find_tenant(reader, tenant)).record.number());
  if (co_await reader.get(meta::receipt(job.intent()))) co_return true;
  const auto present = co_await reader.get(key_of_job(job));
  if (present && !has_ended(present->record)) {
    throw Error(Code::kExists, "disk {} is being restored", job.name());
  }
  co_await require_name_for_restore(reader, job.name());
  meta::Transaction transaction(context.meta);
  const auto all = co_await reader.list(restore_jobs(job.tenant_number()));
  if (!present && all.size() >= kMostJobsOfTenant) {
    const StoredJob& oldest = *std::ranges::min_element(all, {}, [](const StoredJob& each) {
      return std::pair(!has_ended(each.record), each.revision);
    });
    if (!has_ended(oldest.record)) {
      throw Error(Code::kOverQuota, "{} restores may wait at a time", kMostJobsOfTenant);
    }
    transaction.expect(key_of_job(oldest.record), oldest.revision);
    transaction.erase(key_of_job(oldest.record));
  }
  transaction.expect(key_of_job(job), present ? present->revision : 0);
  transaction.put(key_of_job(job), job);
  transaction.put(meta::receipt(job.intent()), {});
  co_return (co_await transaction.commit()).has_value();
}

Task<pb::RestoreJob> create_restore(manager::Context& context, pb::CreateRestoreRequest request) {
  manager::require_tenants_level(context, "restores from a bucket");
  pb::RestoreJob job;
  job.set_name(meta::parse_full_name(request.name()));
  *job.mutable_point() = request.point();
  job.set_intent(request.intent().id());
  job.set_asked(context.env().unix_seconds());
  co_await manager::converge(context, [&] { return try_create_restore(context, job); });
  co_return job;
}

Task<pb::RestoreList> list_restores(manager::Context& context, pb::ListRestoresRequest request) {
  meta::Reader reader(context.meta);
  const uint32_t number = (co_await meta::find_tenant(reader, request.tenant())).record.number();
  pb::RestoreList list;
  if (request.name().empty()) {
    for (auto& job : co_await reader.list(restore_jobs(number))) *list.add_restores() = job.record;
  } else if (const auto job = co_await reader.get(restore_jobs(number) / request.name())) {
    *list.add_restores() = job->record;
  }
  co_return list;
}

// Whether another attempt would fail too. A host that restarts gives errors of many other kinds.
bool is_lasting(const Error& error) {
  constexpr std::array kLasting{Code::kNotFound, Code::kExists, Code::kOverQuota, Code::kDamaged};
  return std::ranges::count(kLasting, error.code()) != 0;
}

class RestoreLeader {
 public:
  RestoreLeader(manager::ServiceParts& parts, RestoreAttempt restore)
      : parts_(parts), restore_(std::move(restore)) {}

  Task<> run() {
    for (;; co_await wake_.wait_until(env_.now() + kBetweenJobLooks)) {
      if (parts_.leads(kRestoreWork)) {
        co_await attempt(look());
      } else {
        running_.clear();
      }
    }
  }

 private:
  struct Running {
    Running(Env& env, pb::RestoreJob job) : job(std::move(job)), task(env) {}

    pb::RestoreJob job;
    TaskGroup task;
  };

  Task<> look() {
    co_await env_.yield();  // for a job that has woken it to end
    std::erase_if(running_, [](const auto& each) { return each.second.task.empty(); });
    meta::Reader reader(meta_, meta::Urgency::kAtLeisure);
    const meta::Bookmark here = co_await reader.bookmark();
    const auto changed = co_await reader.changed_keys(all_restore_jobs().text, read_at_);
    if (!changed || !changed->empty()) jobs_ = co_await reader.list(all_restore_jobs());
    read_at_ = here;
    std::ranges::sort(jobs_, {}, &StoredJob::revision);
    for (const StoredJob& job : jobs_) {
      if (!has_ended(job.record) && may_start(job.record)) {
        running_.try_emplace(job.record.intent(), env_, job.record)
            .first->second.task.spawn(see_through(job));
      }
    }
    const auto old = std::ranges::find_if(jobs_, [&](const StoredJob& job) {
      return has_ended(job.record) && job.record.ended() + kKeptSeconds < env_.unix_seconds();
    });
    if (old == jobs_.end()) co_return;
    meta::Transaction transaction(meta_);
    transaction.expect(key_of_job(old->record), old->revision);
    transaction.erase(key_of_job(old->record));
    co_await transaction.commit();
  }

  // Two restores of one disk's points must not both take its id.
  bool may_start(const pb::RestoreJob& job) const {
    int of_tenant = 0;
    for (const auto& [intent, other] : running_) {
      if (other.job.tenant_number() != job.tenant_number()) continue;
      if (other.job.point().disk_id() == job.point().disk_id()) return false;
      ++of_tenant;
    }
    return of_tenant < kMostRunningOfTenant && running_.size() < kMostRunning;
  }

  // False if the record is no longer that of this job, or another manager has ended it.
  Task<bool> store(pb::RestoreJob job) {
    for (;; co_await env_.sleep(kBetweenJobLooks)) {
      const Result<std::optional<bool>> stored = co_await attempt(try_store(job));
      if (stored && *stored) co_return **stored;
    }
  }

  Task<std::optional<bool>> try_store(const pb::RestoreJob& job) {
    meta::Reader reader(meta_);
    const auto present = co_await reader.get(key_of_job(job));
    if (!present || present->record.intent() != job.intent() || has_ended(present->record)) {
      co_return false;
    }
    meta::Transaction transaction(meta_);
    transaction.expect(key_of_job(job), present->revision);
    transaction.put(key_of_job(job), job);
    if (co_await transaction.commit()) co_return true;
    co_return std::nullopt;
  }

  Task<> see_through(StoredJob stored) {
    pb::RestoreJob& job = stored.record;
    job.set_state(pb::RestoreJob::RUNNING);
    if (!co_await store(job)) co_return;
    Result<> done = co_await attempt(restore_(job));
    for (int failures = 1; !done && !is_lasting(done.error()) && failures < kMostAttempts;) {
      co_await env_.sleep(1s * (1 << failures++));
      done = co_await attempt(restore_(job));
    }
    job.set_state(done ? pb::RestoreJob::DONE : pb::RestoreJob::FAILED);
    job.set_ended(env_.unix_seconds());
    if (!done) {
      spdlog::warn("the restore of disk {} has failed: {}", job.name(), done.error().what());
      job.set_code(static_cast<uint32_t>(done.error().code()));
      job.set_error(done.error().what());
    }
    co_await store(job);
    wake_.notify_all();
  }

  manager::ServiceParts& parts_;
  const RestoreAttempt restore_;
  const meta::Client meta_ = parts_.commands.context.meta;
  Env& env_ = meta_.env;
  meta::Bookmark read_at_;
  std::vector<StoredJob> jobs_;
  Condition wake_;
  std::map<uint64_t, Running> running_;  // by intent
};

}  // namespace

Task<> lead_restores(manager::ServiceParts& parts, RestoreAttempt restore) {
  parts.commands.on(admin::kCreateRestore, create_restore);
  parts.commands.on(admin::kListRestores, list_restores);
  RestoreLeader leader(parts, std::move(restore));
  co_await leader.run();
}

}  // namespace millpond::restore
