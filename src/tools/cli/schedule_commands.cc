// `millpond schedule`: snapshots and backups at set times.
#include <fmt/format.h>

#include "protocol/admin/schedules.h"
#include "tools/api/schedule_json.h"
#include "tools/cli/commands.h"
#include "tools/cli/labels.h"
#include "tools/cli/output.h"
#include "tools/cli/retention_options.h"

namespace millpond::cli {
namespace {

constexpr std::array kRetentionKinds{"last", "hourly", "daily", "weekly"};

std::string retention_text(const pb::Retention& keep) {
  const std::array counts{keep.last(), keep.hourly(), keep.daily(), keep.weekly()};
  std::vector<std::string> parts;
  for (size_t i = 0; i < counts.size(); ++i) {
    if (counts[i] != 0) parts.push_back(fmt::format("{} {}", counts[i], kRetentionKinds[i]));
  }
  return or_dash(fmt::to_string(fmt::join(parts, ", ")));
}

struct ScheduleArguments {
  pb::CreateScheduleRequest request;
  std::optional<Duration> every;
  std::string at = "00:00";
  RetentionOptions keep;
  bool backup = false;
  RetentionOptions keep_backups;
};

void create_schedule(Context& context, ScheduleArguments& given) {
  pb::ScheduleSettings& settings = *given.request.mutable_settings();
  if (given.every) {
    if (*given.every % 1min != 0s || *given.every < 1min ||
        *given.every > meta::kWeekMinutes * 1min) {
      throw CLI::ValidationError("--every", "expected whole minutes, from 1m to 7d");
    }
    settings.set_period_minutes(*given.every / 1min);
  }
  settings.set_offset_minutes(meta::parse_offset(given.at));
  *settings.mutable_keep() = given.keep.given();
  if (given.backup) *settings.mutable_keep_backups() = given.keep_backups.given();
  const pb::Schedule schedule = context.call(admin::kCreateSchedule, given.request);
  context.note_effect();
  if (context.json) return print_json(api::schedule_json(schedule, ""));
  fmt::print(stderr, "Its next run is at {}.\n", date_text(meta::next_due(schedule)));
}

void add_schedule_creation(CLI::App& family, Context& context) {
  auto& given = context.make<ScheduleArguments>();
  pb::ScheduleSettings& settings = *given.request.mutable_settings();
  CLI::App& command =
      add_command(family, "create", "Take snapshots of all disks, or of a tenant's, at set times",
                  {"schedule create nightly --at 02:00 --keep-daily 7 --keep-weekly 4",
                   "schedule create gold --label tier=gold --every 5m --keep-last 12 --backup "
                   "--backup-daily 30"});
  add_operand(command, "NAME", *settings.mutable_schedule(),
              "Its snapshots are named NAME-YYYYMMDD-HHMM");
  add_selector(command, *settings.mutable_selector());
  add_duration(command, "--every", given.every,
               "How often; by default each hour, day or week, as the snapshots are kept");
  command.add_option("--at", given.at, "One of its times, in UTC: 02:30, or 'sat 02:30' if weekly")
      ->type_name("TIME");
  given.keep.add_to(command, "--keep-", "snapshot", meta::kMostRetained);
  CLI::Option* backup = command.add_flag(
      "--backup", given.backup, "Back each up too; by default those are kept like the snapshots");
  for (CLI::Option* count :
       given.keep_backups.add_to(command, "--backup-", "restore point", meta::kMostRetained)) {
    count->needs(backup);
  }
  command.add_flag_callback(
      "--freeze", [&settings] { settings.set_freezes(true); },
      "Have each libvirt guest's agent freeze its file systems for the snapshot");
  command.add_flag_callback(
      "--replace", [&given] { given.request.set_replace(true); },
      "If it exists, give it these settings in place of its own");
  add_json(command, context);
  command.callback([&] { create_schedule(context, given); });
}

std::string last_run_text(const pb::ScheduleRun& run) {
  if (run.began() == 0) return "-";
  return fmt::format("{}, {}{}", date_text(run.began()), count_text(run.disks(), "disk"),
                     run.failed_disks() == 0 ? "" : fmt::format(", {} failed", run.failed_disks()));
}

void show_schedules(Context& context) {
  const pb::ScheduleList list = context.call(admin::kListSchedules, pb::ListSchedulesRequest());
  Json json = Json::array();
  Table table({"NAME", "TENANT", "LABEL", "EVERY", "KEEPS", "BACKUPS", "NEXT RUN", "LAST RUN"});
  for (const pb::Schedule& schedule : list.schedules()) {
    const pb::ScheduleSettings& settings = schedule.settings();
    json.push_back(Json(api::schedule_json(schedule, "")));
    table.add({settings.schedule(), settings.tenant().empty() ? "(all)" : settings.tenant(),
               or_dash(meta::labels_text(settings.selector())),
               seconds_text(meta::period_seconds(settings)), retention_text(settings.keep()),
               retention_text(settings.keep_backups()), date_text(meta::next_due(schedule)),
               last_run_text(schedule.run())});
  }
  if (context.json) return print_json(json);
  table.print();
  for (const pb::Schedule& schedule : list.schedules()) {
    for (const pb::Outcome& failure : schedule.run().failures()) {
      fmt::print("{} fails for {}: {}\n", schedule.settings().schedule(), failure.name(),
                 failure.error());
    }
  }
}

}  // namespace

void add_schedule_commands(CLI::App& app, Context& context) {
  CLI::App& family =
      add_family(app, "schedule", "Take snapshots and backups at set times, and expire them");
  add_schedule_creation(family, context);
  CLI::App& list =
      add_command(family, "ls", "List schedules, and how each last ran", {"schedule ls"});
  add_json(*list.alias("list"), context);
  list.callback([&] { show_schedules(context); });

  auto& request = context.make<pb::RemoveScheduleRequest>();
  CLI::App& remove = add_command(family, "rm", "Remove a schedule; what it has made stays",
                                 {"schedule rm nightly", "schedule rm nightly --with-snapshots"});
  add_operand(*remove.alias("remove"), "NAME", *request.mutable_schedule(), "The schedule");
  remove.add_flag_callback(
      "--with-snapshots", [&request] { request.set_with_snapshots(true); },
      "Remove its snapshots too, but for those that retention would spare");
  remove.callback([&] { context.call(admin::kRemoveSchedule, request); });
}

}  // namespace millpond::cli
