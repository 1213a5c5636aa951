#include "protocol/admin/schedules.h"

#include <absl/strings/ascii.h>

#include <array>

#include "protocol/meta/catalog.h"
#include "protocol/meta/labels.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/retention.h"
#include "protocol/meta/tenants.h"

namespace millpond::meta {
namespace {

constexpr size_t kLongestScheduleName = 60;

std::string time_of_day(uint32_t minutes) {
  return fmt::format("{:02}:{:02}", minutes % kDayMinutes / 60, minutes % 60);
}

std::string time_of_week(uint32_t minutes) {
  constexpr std::array kDays{"mon", "tue", "wed", "thu", "fri", "sat", "sun"};
  return fmt::format("{} {}", kDays.at(minutes / kDayMinutes), time_of_day(minutes));
}

void check_retention(const pb::Retention& keep) {
  if (most_retained(keep) == 0 || most_retained(keep) > kMostRetained) {
    throw Error(Code::kInvalid,
                "say how many to keep of the last, hourly, daily or weekly ones: 1 to {} in all",
                kMostRetained);
  }
}

}  // namespace

std::string full_name_of(const pb::ScheduleSettings& schedule) {
  return schedule.tenant() + (schedule.tenant().empty() ? "" : ":") + schedule.schedule();
}

pb::ScheduleSettings checked(pb::ScheduleSettings schedule) {
  check_name(schedule.schedule());
  if (schedule.schedule().size() > kLongestScheduleName) {
    throw Error(Code::kInvalid, "a schedule's name has at most {} characters",
                kLongestScheduleName);
  }
  if (!schedule.tenant().empty()) check_tenant_name(schedule.tenant());
  // No disk could match a selector that is not fit to be its labels.
  Labels wanted = schedule.selector();
  for (pb::Label& label : wanted) label.mutable_value();
  Labels matching;
  change_labels(matching, wanted);

  check_retention(schedule.keep());
  if (schedule.has_keep_backups()) {
    if (most_retained(schedule.keep_backups()) == 0)
      *schedule.mutable_keep_backups() = schedule.keep();
    check_retention(schedule.keep_backups());
  }
  if (schedule.period_minutes() == 0 && schedule.keep().last() != 0) {
    throw Error(Code::kInvalid, "say how often it is to run, such as every 15 minutes");
  }
  if (schedule.period_minutes() == 0) schedule.set_period_minutes(shortest_period(schedule.keep()));
  const bool is_weekly = schedule.period_minutes() == kWeekMinutes;
  if (!is_weekly && kDayMinutes % schedule.period_minutes() != 0) {
    throw Error(Code::kInvalid, "a schedule's period must divide a day evenly, or be a week");
  }
  if (schedule.offset_minutes() >= (is_weekly ? kWeekMinutes : kDayMinutes)) {
    throw Error(Code::kInvalid, "only a schedule that runs once a week can be given a day");
  }
  return schedule;
}

uint64_t most_retained(const pb::Retention& keep) {
  return uint64_t{keep.last()} + keep.hourly() + keep.daily() + keep.weekly();
}

uint32_t shortest_period(const pb::Retention& keep) {
  if (keep.hourly() != 0) return 60;
  return keep.daily() != 0 ? kDayMinutes : kWeekMinutes;
}

bool covers(const pb::ScheduleSettings& schedule, const pb::Disk& disk) {
  return (schedule.tenant().empty() || tenant_of(disk.name()) == schedule.tenant()) &&
         matches(disk.labels(), schedule.selector()) && !is_gone(disk) && !disk.has_standby() &&
         !is_being_imported(disk);
}

int64_t last_due(const pb::ScheduleSettings& schedule, int64_t now) {
  return period_start(now, period_seconds(schedule), int64_t{60} * schedule.offset_minutes());
}

uint32_t parse_offset(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower(std::string(text));
  for (uint32_t minutes = 0; minutes < kWeekMinutes; ++minutes) {
    if (lower == time_of_day(minutes) || lower == time_of_week(minutes)) return minutes;
  }
  throw Error(Code::kInvalid, "a schedule's time is written as 02:30 or as 'sat 02:30', in UTC");
}

std::string offset_text(const pb::ScheduleSettings& schedule) {
  const bool is_weekly = schedule.period_minutes() == kWeekMinutes;
  return (is_weekly ? time_of_week : time_of_day)(schedule.offset_minutes());
}

}  // namespace millpond::meta
