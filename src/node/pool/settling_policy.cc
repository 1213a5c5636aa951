#include "node/pool/settling_policy.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

// In bytes a second: about what one host's desktops write as they boot.
constexpr double kMostQuietIntake = 4 * kMiB;
constexpr Duration kWaitingRemembered = 2s;
// While a quiet log's guests still write. See journal/background-work.md.
constexpr uint64_t kGentleSpeed = 32 * kMiB;

// A smaller log has no room to lend further: two segments would take all its headroom.
constexpr uint64_t kLeastLogBytes = 32 * kMiB;
// A few writes fill a smaller one, so it always seems to need its room. It does once it stays full.
constexpr uint64_t kLeastUrgentLogBytes = 8 * kMiB;
constexpr Duration kLongestWithoutHeadroom = 500ms;
// Settling may add this to a write's wait for the drive, or half of that wait if that is more.
constexpr Duration kTolerableBurden = 2ms;
// With cores to spare, a call between two threads takes a tenth of this.
constexpr Duration kLeastWaitForCores = 500us;
// A segment's read and its syncs may take this long in a pool that keeps up.
constexpr double kSecondsUnderWay = 0.3;
// Settling begins this long before lending would stop, at the latest, to prove its speed.
constexpr double kTrialSeconds = 0.6;
constexpr double kPartOwed = 0.75;  // of the speed; the rest makes up for delays
// Each change of mind costs guests a slow second or two, so it is seldom.
constexpr Duration kOverloadRemembered = 5s;
constexpr Duration kDriveSparedFor = 2min;
constexpr Duration kLinksSparedFor = 10min;
// As multiples of the speed at which the log fills.
constexpr double kRetreatingSpeed = 1.0 / 8;
constexpr double kMostSpeed = 3;

}  // namespace

// What is timed at a drive includes the wait for a thread to hear of it, and lags behind that.
void SettlingPolicy::follow_cores(Time now, const logstore::Lender::Demand& log,
                                  const Progress& pool) {
  if (pool.thread_wait > kLeastWaitForCores) cores_short_at_ = now;
  const double kept = std::exp(-in_seconds(now - updated_at_) / in_seconds(kWaitingRemembered));
  thread_wait_ = std::max(pool.thread_wait, from_seconds(kept * in_seconds(thread_wait_)));
  const Duration quick = kTolerableBurden + 2 * thread_wait_;
  lacks_only_cores_ = now < cores_short_at_ + kOverloadRemembered &&
                      std::max(log.waits.drive_wait, pool.write_wait) < quick;
}

// A pool that is too slow must be known before the headroom has gone: the log will need that.
void SettlingPolicy::follow_progress(Time now, const logstore::Lender::Demand& log,
                                     const Progress& pool) {
  const auto speed = static_cast<double>(speed_);
  const double asked = kPartOwed * speed * in_seconds(now - std::exchange(updated_at_, now));
  const uint64_t done = pool.settled_bytes - std::exchange(last_settled_, pool.settled_bytes);
  const uint64_t most = mode_ == Mode::kPressed && !lacks_only_cores_ ? pool.unsettled_bytes : 0;
  arrears_ =
      std::clamp(arrears_ + asked - static_cast<double>(done), 0.0, static_cast<double>(most));
  is_behind_ = arrears_ > speed * kSecondsUnderWay + static_cast<double>(log.headroom_bytes) / 4;
  pressed_since_ = mode_ == Mode::kPressed ? std::min(pressed_since_, now) : kNever;
  const bool is_tried = pressed_since_ <= now - from_seconds(kSecondsUnderWay);
  asked_ = mode_ == Mode::kPressed ? asked_ + asked : 0;
  const bool is_level = arrears_ <= std::min(speed * kSecondsUnderWay / 2, asked_ / 3);
  is_proven_ = is_tried && (is_proven_ ? !is_behind_ : is_level);
}

bool SettlingPolicy::is_quiet(Time now, const logstore::Lender::Demand& log) {
  const bool takes_little = intake_.sample(now, log.stored_bytes) < kMostQuietIntake;
  if (std::exchange(last_stored_, log.stored_bytes) != log.stored_bytes) last_stored_at_ = now;
  // A log may take little only because its guests are held back. If it takes nothing at all, what
  // is pinned may be the only room that they can get.
  const Time busy_at = std::min(log.waits.credits_short_at, last_stored_at_);
  return takes_little && busy_at + kWaitingRemembered < now;
}

SettlingPolicy::Mode SettlingPolicy::busy_mode(Time now, const logstore::Lender::Demand& log,
                                               double filling) {
  if (log.whole_bytes < kLeastLogBytes) return Mode::kWaiting;
  const Duration burden = log.waits.drive_wait - unpressed_wait_ - thread_wait_;
  if (mode_ != Mode::kPressed) {
    unpressed_wait_ = log.waits.drive_wait;
  } else if (is_behind_ || burden > std::max(kTolerableBurden, unpressed_wait_ / 2)) {
    if (std::exchange(spared_until_, now + kDriveSparedFor) <= now) {
      probe("poolstore.drive_found_short");
      spdlog::info("settling {}: hosts are to send blocks again, if their links have room",
                   is_behind_ ? "cannot keep up with the log"
                              : fmt::format("adds {:.1f} ms to a write", in_ms(burden)));
    }
  }
  const bool needs_room =
      log.needs_room || static_cast<double>(log.slack_bytes) < filling * kTrialSeconds;
  // Guests wait for credits when the pools have no time even for destage.
  const bool is_overloaded =
      !lacks_only_cores_ && now < log.waits.credits_short_at + kOverloadRemembered;
  const bool may_press =
      (now >= spared_until_ && !is_overloaded) || now < log.waits.links_short_at + kLinksSparedFor;
  // Once begun it goes on through the storm, since it is gentlest when it is steady.
  if (may_press && (needs_room || mode_ == Mode::kPressed)) return Mode::kPressed;
  return log.is_overlent ? Mode::kRetreating : Mode::kWaiting;
}

void SettlingPolicy::update(Time now, const logstore::Lender::Demand& log, const Progress& pool) {
  follow_cores(now, log, pool);
  follow_progress(now, log, pool);
  full_since_ = log.headroom_bytes == 0 ? std::min(full_since_, now) : kNever;
  is_urgent_ = log.needs_room && (log.whole_bytes >= kLeastUrgentLogBytes ||
                                  full_since_ <= now - kLongestWithoutHeadroom);
  // A start opens every chunk that it finds.
  filled_at_first_ = std::min(filled_at_first_, log.filled_bytes);
  const double filling =
      std::max(filling_.sample(now, log.filled_bytes - filled_at_first_), kMostQuietIntake);
  mode_ = is_quiet(now, log) ? Mode::kQuiet : busy_mode(now, log, filling);
  // A quiet log has no trial. If it is quiet for want of a link, a refusal would overflow that.
  // Such a log may also take just too much to be quiet, and then goes on lending during its trial.
  const bool is_nearly_quiet =
      mode_ == Mode::kPressed && filling < 2 * kMostQuietIntake && !is_behind_;
  needs_no_proof_ = (mode_ == Mode::kQuiet || is_nearly_quiet) && is_urgent_ &&
                    now < log.waits.links_short_at + kOverloadRemembered;

  // At this speed all would be settled just as the headroom ran out.
  const double in_time =
      static_cast<double>(pool.unsettled_bytes) / static_cast<double>(log.headroom_bytes + 1);
  double multiple = 0;
  if (mode_ == Mode::kPressed) multiple = std::clamp(in_time, 1.0, kMostSpeed);
  if (mode_ == Mode::kRetreating) multiple = kRetreatingSpeed;
  speed_ = static_cast<uint64_t>(filling * multiple);
  // A log that stops lending has blocks sent again, which full links cannot afford. A small one is
  // soon settled.
  const bool can_wait = log.whole_bytes >= kLeastLogBytes && log.headroom_bytes > 0 &&
                        now >= log.waits.links_short_at + kLinksSparedFor;
  if (mode_ == Mode::kQuiet && can_wait && now < last_stored_at_ + kWaitingRemembered) {
    speed_ = kGentleSpeed;
  }
}

}  // namespace millpond::poolstore
