// Schedules: their records, their times, and the commands for them. Call those as in methods.h.
#pragma once

#include <string>
#include <string_view>

#include "protocol/admin/schedules.pb.h"
#include "protocol/meta/keys.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Its first run is at its next time. A period of zero follows from the retention, and an empty
// `keep_backups` means the same as `keep`.
inline constexpr rpc::Method<pb::CreateScheduleRequest, pb::Schedule> kCreateSchedule{0x0ba0};
// Once this or a replacement has returned, a run that was under way changes no more snapshots.
inline constexpr rpc::Method<pb::RemoveScheduleRequest, pb::AdminDone> kRemoveSchedule{0x0ba1};
inline constexpr rpc::Method<pb::ListSchedulesRequest, pb::ScheduleList> kListSchedules{0x0ba2};

}  // namespace millpond::admin

namespace millpond::meta {

inline constexpr uint32_t kDayMinutes = 24 * 60;
inline constexpr uint32_t kWeekMinutes = 7 * kDayMinutes;
inline constexpr uint32_t kMostRetained = 1000;

// A tenant's, by name. Those for every tenant are under the empty one.
inline Prefix<pb::Schedule> all_schedules() { return {"schedule/"}; }
inline Prefix<pb::Schedule> schedules(std::string_view tenant) {
  return {(all_schedules() / (tenant.empty() ? "*" : tenant)).text + "/"};
}

// "TENANT:NAME", or just the name of one that is for every tenant.
std::string full_name_of(const pb::ScheduleSettings& schedule);

// Fills in what was left out. Throws kInvalid.
pb::ScheduleSettings checked(pb::ScheduleSettings schedule);
uint64_t most_retained(const pb::Retention& keep);
uint32_t shortest_period(const pb::Retention& keep);  // in minutes: an hour, a day or a week
bool covers(const pb::ScheduleSettings& schedule, const pb::Disk& disk);

inline int64_t period_seconds(const pb::ScheduleSettings& schedule) {
  return int64_t{60} * schedule.period_minutes();
}
// Its latest time up to `now`.
int64_t last_due(const pb::ScheduleSettings& schedule, int64_t now);
inline int64_t next_due(const pb::Schedule& schedule) {
  return last_due(schedule.settings(), schedule.run().due()) + period_seconds(schedule.settings());
}

// "HH:MM" or "sat HH:MM". The first throws kInvalid.
uint32_t parse_offset(std::string_view text);
std::string offset_text(const pb::ScheduleSettings& schedule);

}  // namespace millpond::meta
