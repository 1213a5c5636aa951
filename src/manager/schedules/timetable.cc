#include "manager/schedules/timetable.h"

#include <spdlog/spdlog.h>

#include "manager/health/problems.h"
#include "manager/schedules/own_snapshots.h"
#include "manager/schedules/run.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr int64_t kLookSeconds = 5;  // it divides a minute, so a run starts on time
constexpr Duration kRetryInterval = 30s;
constexpr size_t kRunsAtOnce = 8;
// After a longer step back, the last run's time was wrong, and waiting for it could take years.
constexpr int64_t kLongestStepBackSeconds = 3600;
constexpr int64_t kOverdueSeconds = 900;
constexpr size_t kMostSchedulesWarnedOf = 10;

// However many of its times have been missed, only the latest is made up for.
bool is_due(const pb::Schedule& schedule, int64_t now) {
  return now >= meta::next_due(schedule) || now < schedule.run().due() - kLongestStepBackSeconds;
}

}  // namespace

Timetable::Timetable(Context& context, Requesters& requesters, std::function<bool(uint64_t)> leads)
    : context_(context),
      requesters_(requesters),
      leads_(std::move(leads)),
      lags_(context.env()),
      runs_(kRunsAtOnce),
      tasks_(context.env()) {
  tasks_.spawn(keep_looking());
}

Task<> Timetable::keep_looking() {
  for (Env& env = context_.env();;) {
    co_await env.sleep(1s * (kLookSeconds - (env.unix_seconds() % kLookSeconds)));
    co_await attempt(look());
  }
}

Task<> Timetable::look() {
  Env& env = context_.env();
  meta::Reader reader(context_.meta, meta::Urgency::kNormal,
                      schedules_.empty() ? context_.roster.lately() : 0);
  schedules_ = co_await reader.list(meta::all_schedules());
  std::erase_if(progress_, [&](const auto& each) {
    return !each.second.is_running && each.second.retry_at <= env.now();
  });
  for (const auto& schedule : schedules_) {
    const uint64_t id = id_of(schedule.record.settings());
    const bool may_retry = schedule.record.run().failed_disks() != 0 && !progress_.contains(id);
    if (!leads_(id) || !(is_due(schedule.record, env.unix_seconds()) || may_retry)) continue;
    Progress& progress = progress_[id];
    if (!std::exchange(progress.is_running, true)) tasks_.spawn(run(schedule, progress));
  }
  co_await lags_.update(reader, schedules_);
}

Task<> Timetable::run(meta::Versioned<pb::Schedule> schedule, Progress& progress) {
  const Semaphore::Permit turn = co_await runs_.acquire();
  const pb::ScheduleSettings& settings = schedule.record.settings();
  const int64_t now = context_.env().unix_seconds();
  const int64_t due =
      is_due(schedule.record, now) ? meta::last_due(settings, now) : schedule.record.run().due();
  const Result<> ran = co_await attempt(run_schedule(context_, requesters_, schedule, due));
  const std::string trouble = ran ? "" : ran.error().what();
  if (!ran && trouble != progress.trouble) {
    spdlog::info("a run of schedule {} was cut short: {}", meta::full_name_of(settings), trouble);
  }
  progress = {.retry_at = context_.env().now() + kRetryInterval, .trouble = trouble};
}

void Timetable::describe(pb::ClusterStatus& status) const {
  const int64_t now = context_.env().unix_seconds();
  size_t troubled = 0;
  for (const auto& [schedule, revision] : schedules_) {
    const pb::ScheduleRun& run = schedule.run();
    const int64_t delay = now - meta::next_due(schedule);
    const bool is_overdue = delay > kOverdueSeconds;
    const bool is_well = !is_overdue && run.failures().empty() && run.unfrozen_disks() == 0;
    if (is_well || ++troubled > kMostSchedulesWarnedOf) continue;
    const std::string name = meta::full_name_of(schedule.settings());
    if (is_overdue) {
      const auto progress = progress_.find(id_of(schedule.settings()));
      add(status, "schedule-failing", pb::Problem::WARNING,
          fmt::format("schedule {} is {} late", name, seconds_text(delay)),
          progress == progress_.end() ? "" : progress->second.trouble,
          "check the managers' clocks, and read their logs");
    } else if (run.failures().empty()) {
      add(status, "guest-not-frozen", pb::Problem::WARNING,
          fmt::format("schedule {} could not freeze the guest of {}", name,
                      disks_text(run.unfrozen_disks(), run.unfrozen().name())),
          run.unfrozen().error(),
          "run QEMU's guest agent there. The snapshots were taken, as a power cut would leave "
          "them");
    } else {
      add(status, "schedule-failing", pb::Problem::WARNING,
          fmt::format("schedule {} fails for {}", name,
                      disks_text(run.failed_disks(), run.failures(0).name())),
          run.failures(0).error(), "mend that; it is tried again by itself");
    }
  }
  if (troubled > kMostSchedulesWarnedOf) {
    add(status, "schedule-failing", pb::Problem::WARNING,
        fmt::format("{} schedules fail or are late", troubled), "",
        "`millpond schedule ls` shows them all");
  }
  lags_.describe(status);
}

}  // namespace millpond::manager
