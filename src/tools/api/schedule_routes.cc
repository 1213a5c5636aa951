// Schedules: a tenant's own, and those for every tenant.
#include "protocol/admin/schedules.h"
#include "protocol/meta/tenants.h"
#include "tools/api/call.h"
#include "tools/api/schedule_json.h"

namespace millpond::api {
namespace {

Json retention_json(const pb::Retention& keep) {
  return {{"last", keep.last()},
          {"hourly", keep.hourly()},
          {"daily", keep.daily()},
          {"weekly", keep.weekly()}};
}

Json run_json(const pb::ScheduleRun& run, const std::function<std::string(std::string)>& localise) {
  if (run.began() == 0) return {};
  Json failures = Json::array();
  for (const pb::Outcome& each : run.failures()) {
    failures.push_back({{"disk", localise(each.name())}, {"error", localise(each.error())}});
  }
  return {{"due", run.due()},
          {"began", run.began()},
          {"ended", run.ended()},
          {"disks", run.disks()},
          {"failed_disks", run.failed_disks()},
          {"unfrozen_disks", run.unfrozen_disks()},
          {"failures", std::move(failures)}};
}

pb::Retention retention_in(const Call& call, const std::string& prefix) {
  const auto count = [&](const char* kind) {
    return call.has(prefix + kind) ? call.number(prefix + kind, 0, meta::kMostRetained) : 0;
  };
  pb::Retention keep;
  keep.set_last(count("last"));
  keep.set_hourly(count("hourly"));
  keep.set_daily(count("daily"));
  keep.set_weekly(count("weekly"));
  return keep;
}

Task<Json> create_schedule(Call& call) {
  pb::CreateScheduleRequest request;
  request.set_replace(call.flag("replace"));
  pb::ScheduleSettings& settings = *request.mutable_settings();
  settings.set_schedule(call.text("name"));
  settings.set_tenant(call.tenant());
  settings.set_freezes(call.flag("freeze"));
  if (call.has("label")) meta::parse_labels(call.text("label"), *settings.mutable_selector());
  if (call.has("every_minutes")) {
    settings.set_period_minutes(call.number("every_minutes", 1, meta::kWeekMinutes));
  }
  if (call.has("at")) settings.set_offset_minutes(meta::parse_offset(call.text("at")));
  *settings.mutable_keep() = retention_in(call, "keep_");
  const pb::Retention backups = retention_in(call, "backup_");
  if (call.flag("backup")) {
    *settings.mutable_keep_backups() = backups;
  } else if (meta::most_retained(backups) != 0) {
    throw Error(Code::kInvalid, "to keep backups, `backup` must be true");
  }
  co_return schedule_json(co_await call.ask(admin::kCreateSchedule, request), call.tenant());
}

Task<Json> list_schedules(Call& call) {
  pb::ListSchedulesRequest request;
  request.set_tenant(call.tenant());
  const pb::ScheduleList list = co_await call.ask(admin::kListSchedules, request);
  Json items = Json::array();
  for (const auto& schedule : list.schedules())
    items.push_back(schedule_json(schedule, call.tenant()));
  co_return call.page(std::move(items), [](const Json& schedule) {
    const Json& tenant = schedule.at("tenant");
    return by_name(schedule) + "!" + (tenant.is_null() ? "" : tenant.get<std::string>());
  });
}

Task<Json> remove_schedule(Call& call) {
  pb::RemoveScheduleRequest request;
  request.set_schedule(call.variable("schedule"));
  request.set_tenant(call.tenant());
  request.set_with_snapshots(call.flag("with_snapshots"));
  return call.run(admin::kRemoveSchedule, request);
}

}  // namespace

Json schedule_json(const pb::Schedule& schedule, const std::string& tenant) {
  const pb::ScheduleSettings& settings = schedule.settings();
  const auto localise = [&](const std::string& text) {
    return tenant.empty() ? text : meta::local_message(tenant, text);
  };
  return {
      {"name", settings.schedule()},
      {"tenant", null_if_empty(settings.tenant())},
      {"label", null_if_empty(meta::labels_text(settings.selector()))},
      {"every_minutes", settings.period_minutes()},
      {"at", meta::offset_text(settings)},
      {"keep", retention_json(settings.keep())},
      {"backup", settings.has_keep_backups() ? retention_json(settings.keep_backups()) : Json()},
      {"freeze", settings.freezes()},
      {"created", schedule.created()},
      {"next_run", meta::next_due(schedule)},
      {"last_run", run_json(schedule.run(), localise)}};
}

void add_schedule_routes(Routes& routes) {
  add_in_both_scopes(routes, {"GET", "/schedules", kReader, list_schedules, {"after", "limit"}});
  add_in_both_scopes(routes,
                     Route{"POST",
                           "/schedules",
                           kAdmin,
                           create_schedule,
                           {"name", "label", "every_minutes", "at", "keep_last", "keep_hourly",
                            "keep_daily", "keep_weekly", "backup", "backup_last", "backup_hourly",
                            "backup_daily", "backup_weekly", "freeze", "replace"}}
                         .creating());
  add_in_both_scopes(
      routes, Route{"DELETE", "/schedules/{schedule}", kAdmin, remove_schedule, {"with_snapshots"}}
                  .in_bulk());
}

}  // namespace millpond::api
