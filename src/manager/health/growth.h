// The trend of the pool's live data, from each day's peak. Pure functions.
//
// Peaks hide what is reset daily. Medians of their differences hide a single import or removal, and
// differences over a week hide what is weekly. journal/capacity-forecast.md has the alternatives.
#pragma once

#include <optional>

#include "manager/health/growth.pb.h"

namespace millpond::manager {

// Returns whether the record has changed.
bool note_peak(pb::DailyPeaks& peaks, int64_t today, uint64_t bytes);

// In bytes a day. Nothing without enough whole days.
std::optional<double> growth_of(const pb::DailyPeaks& peaks, int64_t today);

// The higher of today's peak and yesterday's.
uint64_t recent_peak(const pb::DailyPeaks& peaks, int64_t today);

}  // namespace millpond::manager
