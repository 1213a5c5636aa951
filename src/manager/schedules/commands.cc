#include "manager/schedules/commands.h"

#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/schedules/own_snapshots.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

// A tenant's go in the commit that removes it.
constexpr int kMostSchedules = 32;

meta::Key<pb::Schedule> key_of_schedule(const pb::ScheduleSettings& settings) {
  return meta::schedules(settings.tenant()) / settings.schedule();
}

// Each new schedule rewrites it, so that two cannot pass check_among_others unseen by each other.
meta::Key<pb::Receipt> last_creation() { return {std::string(meta::kReceipts) + "schedules"}; }

void stop_runs(meta::Transaction& transaction, const pb::ScheduleSettings& settings) {
  transaction.put(meta::era_key(calendar_of(settings)), {});
}

Task<> check_among_others(meta::Reader& reader, const pb::ScheduleSettings& settings) {
  int count = 0;
  for (const auto& each : co_await reader.list(meta::all_schedules())) {
    const pb::ScheduleSettings& other = each.record.settings();
    count += other.tenant() == settings.tenant() ? 1 : 0;
    if (other.schedule() == settings.schedule() &&
        (other.tenant().empty() || settings.tenant().empty())) {
      throw Error(Code::kExists, "{} has a schedule {}, whose snapshots would have the same names",
                  other.tenant().empty() ? "the cluster" : "tenant " + other.tenant(),
                  other.schedule());
    }
  }
  if (count >= kMostSchedules) {
    throw Error(Code::kOverQuota, "there may be {} schedules; remove one", kMostSchedules);
  }
}

// A run takes its snapshot before it removes any. The newest stays even if no count includes it.
uint64_t room_needed(const pb::ScheduleSettings& settings) {
  const pb::Retention& keep = settings.keep();
  const bool counts_newest =
      keep.last() != 0 || settings.period_minutes() >= meta::shortest_period(keep);
  return meta::most_retained(keep) + (counts_newest ? 1 : 2);
}

// Returns its number.
Task<uint32_t> expect_tenant(meta::Reader& reader, meta::Transaction& transaction,
                             const pb::ScheduleSettings& settings) {
  const auto [tenant, revision] = co_await meta::find_tenant(reader, settings.tenant());
  if (tenant.closed()) throw Error(Code::kNotFound, "tenant {} is being removed", tenant.name());
  const uint64_t needed = room_needed(settings);
  if (tenant.quota().has_snapshots_per_disk() && needed > tenant.quota().snapshots_per_disk()) {
    throw Error(Code::kOverQuota,
                "the schedule needs room for {} snapshots of each disk, and tenant {} may have {}. "
                "Keep fewer, or have the limit raised",
                needed, tenant.name(), tenant.quota().snapshots_per_disk());
  }
  transaction.expect(meta::tenants() / tenant.name(), revision);
  co_return tenant.number();
}

Task<bool> try_create_schedule(Context& context, pb::Schedule& schedule, bool replace) {
  const pb::ScheduleSettings& settings = schedule.settings();
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(key_of_schedule(settings));
  const int64_t now = context.env().unix_seconds();
  schedule.set_created(now);
  schedule.clear_run();
  schedule.mutable_run()->set_due(meta::last_due(settings, now));
  if (present && present->record.settings().period_minutes() == settings.period_minutes() &&
      present->record.settings().offset_minutes() == settings.offset_minutes()) {
    *schedule.mutable_run() = present->record.run();
  }
  if (co_await reader.get(meta::receipt(schedule.intent()))) co_return true;
  if (present && !replace) {
    throw Error(Code::kExists, "a schedule named {} exists; to change it, add --replace",
                settings.schedule());
  }
  meta::Transaction transaction(context.meta);
  if (!settings.tenant().empty()) {
    schedule.set_tenant_number(co_await expect_tenant(reader, transaction, settings));
  }
  if (present) {
    stop_runs(transaction, settings);
  } else {
    co_await check_among_others(reader, settings);
    const auto last = co_await reader.get(last_creation());
    transaction.expect(last_creation(), last ? last->revision : 0);
    transaction.put(last_creation(), {});
  }
  transaction.expect(key_of_schedule(settings), present ? present->revision : 0);
  transaction.put(key_of_schedule(settings), schedule);
  transaction.put(meta::receipt(schedule.intent()), {});
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_remove_schedule(Context& context, const pb::Schedule& seen, uint64_t intent) {
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(key_of_schedule(seen.settings()));
  if (!present || co_await reader.get(meta::receipt(intent))) co_return true;
  if (present->record.intent() != seen.intent()) {
    throw Error(Code::kBusy, "another command changed schedule {} meanwhile; look at it again",
                seen.settings().schedule());
  }
  meta::Transaction transaction(context.meta);
  transaction.expect(key_of_schedule(seen.settings()), present->revision);
  transaction.erase(key_of_schedule(seen.settings()));
  transaction.put(meta::receipt(intent), {});
  stop_runs(transaction, seen.settings());
  co_return (co_await transaction.commit()).has_value();
}

// Also from disks that have lost its labels.
Task<> remove_all_own(Context& context, pb::ScheduleSettings settings) {
  settings.clear_selector();
  meta::Reader reader(context.meta);
  if (co_await reader.get(key_of_schedule(settings))) co_return;  // a new one has taken them over
  std::vector<pb::Disk> disks = co_await covered_disks(reader, settings);
  std::vector<pb::Snapshot> all;
  for (ScheduledDisk& each :
       co_await find_own_snapshots(context.env(), reader, settings, std::move(disks))) {
    std::ranges::move(each.snapshots, back_inserter(all));
  }
  co_await remove_unneeded(context, std::move(all));
}

}  // namespace

Task<pb::Schedule> create_schedule(Context& context, pb::CreateScheduleRequest request) {
  pb::Schedule schedule;
  *schedule.mutable_settings() = meta::checked(request.settings());
  schedule.set_intent(request.intent().id());
  if (schedule.settings().has_keep_backups() && !context.has_bucket) {
    throw Error(Code::kInvalid,
                "backups need a bucket: add a [backup] table to the managers' configuration, and "
                "restart them");
  }
  require_tenants_level(context, "schedules");
  co_await converge(context,
                    [&] { return try_create_schedule(context, schedule, request.replace()); });
  co_return schedule;
}

Task<pb::AdminDone> remove_schedule(Context& context, pb::RemoveScheduleRequest request) {
  meta::check_name(request.schedule());
  if (!request.tenant().empty()) meta::check_tenant_name(request.tenant());
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  const auto seen = co_await reader.get(meta::schedules(request.tenant()) / request.schedule());
  if (!seen) {
    throw Error(Code::kNotFound,
                "there is no schedule {} for {}; `millpond schedule ls` lists them",
                request.schedule(),
                request.tenant().empty() ? "all tenants" : "tenant " + request.tenant());
  }
  co_await converge(
      context, [&] { return try_remove_schedule(context, seen->record, request.intent().id()); });
  if (request.with_snapshots()) co_await remove_all_own(context, seen->record.settings());
  co_return {};
}

Task<pb::ScheduleList> list_schedules(Context& context, pb::ListSchedulesRequest request) {
  meta::Reader reader(context.meta);
  const std::string& tenant = request.tenant();
  if (!tenant.empty()) co_await meta::find_tenant(reader, tenant);
  pb::ScheduleList list;
  for (auto& each :
       co_await reader.list(tenant.empty() ? meta::all_schedules() : meta::schedules(tenant))) {
    each.record.mutable_run()->clear_failed_ids();
    *list.add_schedules() = std::move(each.record);
  }
  co_return list;
}

}  // namespace millpond::manager
