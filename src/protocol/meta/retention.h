// The names of scheduled snapshots, and which of them stay. Restore points go by the same rules.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/meta/retention.pb.h"

namespace millpond::meta {

// The start of the period of `seconds` that `time` lies in. One starts `offset` seconds after a
// Monday does, in UTC.
int64_t period_start(int64_t time, int64_t seconds, int64_t offset = 0);

// "SCHEDULE-YYYYMMDD-HHMM", in UTC.
std::string scheduled_name(std::string_view schedule, int64_t time);
// Nothing if `name` is not of that form.
std::optional<int64_t> scheduled_time(std::string_view schedule, std::string_view name);

// Whether each of `times`, in any order, stays: the `last` newest, and the first in each of the
// newest `hourly` hours, `daily` days and `weekly` weeks that have any. Age alone removes nothing,
// so neither an outage nor a wrong clock can. The newest always stays. Those after `now` stay too,
// and count for nothing.
std::vector<bool> retained(std::span<const int64_t> times, const pb::Retention& keep,
                           int64_t now = INT64_MAX);

// The indexes of those `names` that are the schedule's, and are not retained once it has taken the
// snapshot `latest`.
std::vector<size_t> expired(std::span<const std::string> names, std::string_view schedule,
                            const pb::Retention& keep, std::string_view latest);

}  // namespace millpond::meta
