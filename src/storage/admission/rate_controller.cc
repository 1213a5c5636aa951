#include "storage/admission/rate_controller.h"

#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

// A log that keeps up stays under the first fill, since owners are asked to destage well before.
constexpr double kOnset = 0.66;
constexpr double kSetPoint = 0.8;
constexpr double kBrakeFrom = 0.92;
// About what a grant takes to reach the hosts, and their disks to spend what they have saved.
constexpr double kLookAheadSeconds = 1;
constexpr double kRiseSmoothingSeconds = 1;
constexpr double kLiftedBelow = 0.55;
constexpr double kFillSmoothingSeconds = 4;
constexpr double kLargestJump = 0.07;
constexpr double kGain = 0.15;

// Releases come in lumps, so their speed is taken over a good part of the log.
constexpr double kPartMeasured = 0.25;
constexpr Duration kShortestMeasure = 3s;
constexpr Duration kLongestMeasure = 1min;
constexpr Duration kShortestRise = 500ms;
constexpr double kNothingAskedBelow = 0.25;
// However little is being released, the log may reach the onset, and its end, in these times.
constexpr double kShortestRushSeconds = 0.5;
constexpr double kLongestFillSeconds = 30;

// How fast the target may rise above the speed of release, as a part of itself in a second.
constexpr double kSlowRise = 0.04;
constexpr double kFastRise = 2;
constexpr double kKeepingUpFill = 0.6;
constexpr double kKeepingUpLive = 0.27;
constexpr double kQuickerBy = 1.3;
// A log that turns over sooner than the first shows the result of a rise sooner. Under the second,
// its fill of a moment says little of that when the grant arrives.
constexpr double kQuickTurnSeconds = 5;
constexpr double kUnbrakedTurnSeconds = 2;
constexpr double kBestRememberedSeconds = 30;
constexpr Duration kWaitingRemembered = 1s;

constexpr Duration kUpdateEvery = 50ms;
constexpr double kIntakeSmoothingSeconds = 0.3;
constexpr Duration kTally = 1s;
// The share answers a large and lasting error in a few times the delay with which a grant reaches
// the hosts, and a small one slowly, since the log can absorb it.
constexpr double kFastResponseSeconds = 0.8;
constexpr double kSlowResponseSeconds = 3;
constexpr double kSmallError = 0.25;
constexpr double kErrorSmoothingSeconds = 0.4;

// If every disk spent all that it had saved, they would take this part of the log.
constexpr double kPartSaved = 0.2;
constexpr double kMostSaved = 4 * kMiB;
constexpr double kLeastSavedSeconds = 0.1;
// If all disks were light, they would take this part of what the log usually releases.
constexpr double kLightPart = 0.7;
constexpr double kUsualReleaseSeconds = 10;
constexpr double kLeastShare = 64;
constexpr double kTinyBelow = 16 * kMiB;

constexpr Duration kBlameRemembered = 300ms;
constexpr double kMostIfBlamed = 16;  // times the target
constexpr double kUnwindingSeconds = 10;

// One at the set point, and nearly flat around it; unbounded at the onset, and zero when full.
double correction(double steady_fill, double fill, double turn_seconds) {
  const double above_onset = std::max(steady_fill - kOnset, 1e-3) / (kSetPoint - kOnset);
  const double below_full = std::max(1 - steady_fill, 0.02) / (1 - kSetPoint);
  const double brake = std::clamp(
      std::max((1 - fill) / (1 - kBrakeFrom), 1 - turn_seconds / kUnbrakedTurnSeconds), 0.0, 1.0);
  return std::pow(below_full / above_onset, kGain) * brake;
}

double turn_seconds(const LogState& log, double released) {
  return static_cast<double>(log.room_bytes) / std::max(released, 1.0);
}

// A few writes fill a tiny log whatever the share, so their lumps say little about it, and it would
// take many seconds to rise again. While such a log has room and empties quickly, one disk may have
// most of its intake.
double least_fraction(const LogState& log, double released) {
  if (log.fill >= kLiftedBelow) return 0;
  return 1 - std::max(static_cast<double>(log.room_bytes) / kTinyBelow,
                      turn_seconds(log, released) / kQuickTurnSeconds);
}

}  // namespace

RateController::RateController(Time now) : samples_{{.time = now}}, tally_began_(now) {}

void RateController::note_stored(DiskId disk, uint64_t credits) {
  stored_ += static_cast<double>(credits);
  ++records_;
  most_in_tally_ = std::max(most_in_tally_, tally_[disk] += credits);
}

bool RateController::is_due(Time now) const { return now >= samples_.back().time + kUpdateEvery; }

double RateController::release_speed(const LogState& log) {
  const Sample last = samples_.back();
  const double enough = kPartMeasured * static_cast<double>(log.room_bytes);
  const auto suffices = [&](const Sample& first) {
    const Duration span = last.time - first.time;
    const double released = last.released - first.released;
    return span >= (log.fill < kNothingAskedBelow ? kTally : kLongestMeasure) ||
           (span >= kShortestMeasure && released >= enough) ||
           (span >= kShortestRise && released >= static_cast<double>(log.room_bytes) / 2);
  };
  // A time before a rush, in which nothing was waiting to be destaged, says nothing of the speed.
  const auto is_idle = [&](const Sample& next) {
    const double before = samples_.front().released;
    return next.released == before && (grant_.share == 0 || last.released == before);
  };
  const auto speed_since = [&](const Sample& first) {
    return std::max(last.released - first.released, 0.0) / in_seconds(last.time - first.time);
  };
  // Nor does a slower past. Until a shortage, releases follow what is asked, and could be faster.
  const auto has_risen = [&](const Sample& next) {
    return grant_.share == 0 && last.time - next.time >= kShortestRise &&
           speed_since(next) > speed_since(samples_.front());
  };
  while (samples_.size() > 2 &&
         (suffices(samples_[1]) || is_idle(samples_[1]) || has_risen(samples_[1]))) {
    samples_.pop_front();
  }
  return speed_since(samples_.front());
}

// Chunks come free in jumps, when the last disk that pins them destages, while the live records
// rise and fall smoothly. So the fill is taken as the live part plus an average of the dead part.
double RateController::steady_fill(const LogState& log, double elapsed) {
  const double live = static_cast<double>(log.live_credits) / static_cast<double>(log.room_bytes);
  const double dead = log.fill - live;
  dead_part_ += (dead - dead_part_) * std::min(elapsed / kFillSmoothingSeconds, 1.0);
  dead_part_ = std::clamp(dead_part_, dead - kLargestJump, dead + kLargestJump);
  return live + dead_part_;
}

// One modest disk takes much of a tiny log in a second. Room that was kept from it would be kept
// for nobody.
bool RateController::is_one_disks(const LogState& log) const {
  return writers_ <= 1 && tally_.size() <= 1 && static_cast<double>(log.room_bytes) < kTinyBelow;
}

// A release frees no room while its chunks are pinned or shared, so a log can fill at a speed that
// its releases seem to allow. Light disks need some room to be left until chunks do come free.
double RateController::coming_fill(const LogState& log, double elapsed) {
  past_fill_ += (log.fill - past_fill_) * std::min(elapsed / kRiseSmoothingSeconds, 1.0);
  const double rise = std::max(log.fill - past_fill_, 0.0) / kRiseSmoothingSeconds;
  return log.fill < kOnset || is_one_disks(log) ? log.fill : log.fill + rise * kLookAheadSeconds;
}

// The wanted intake leaps whenever many chunks come free at once. Disks that have been held back
// would all leap with it, and then be stopped. So it is followed slowly, unless the pool proves
// quicker.
double RateController::steady_target(double wanted, double released, const LogState& log,
                                     double elapsed) {
  const double base = std::max(target_, released);
  const bool keeps_up =
      fraction_ != 0 && log.fill < kKeepingUpFill &&
      static_cast<double>(log.live_credits) < kKeepingUpLive * static_cast<double>(log.room_bytes);
  if (!keeps_up) strained_release_ += (released - strained_release_) * std::min(elapsed / 2, 1.0);
  const bool is_quicker = keeps_up && released > kQuickerBy * strained_release_;
  kept_up_seconds_ = std::clamp(kept_up_seconds_ + (is_quicker ? elapsed : -2 * elapsed), 0.0, 3.0);
  best_release_ = std::max(released, best_release_ * std::exp(-elapsed / kBestRememberedSeconds));
  const double haste = std::max(std::exp(1.5 * kept_up_seconds_),
                                std::pow(kQuickTurnSeconds / turn_seconds(log, best_release_), 2));
  const double rise = std::min(kSlowRise * haste, kFastRise);
  const double most = base * std::exp(std::min(rise * elapsed, 1.0));
  return target_ = fraction_ == 0 ? wanted : std::min(wanted, most);
}

// No less than the share in force, if any disk is being held to that.
double RateController::busiest_disk_speed(Time now) {
  if (now >= tally_began_ + kTally) {
    most_in_last_tally_ = static_cast<double>(std::exchange(most_in_tally_, 0)) /
                          in_seconds(now - std::exchange(tally_began_, now));
    writers_ = tally_.size();
    tally_.clear();
  }
  return std::max(most_in_last_tally_, static_cast<double>(most_in_tally_) / in_seconds(kTally));
}

// Disks may wait though none has written much here: they write in bursts, or this log is a spare.
// So a grant that they wait for may rise further, until another log's is the lowest.
double RateController::most_fraction(Time now, double usual_most, double elapsed) const {
  if (now <= blamed_at_ + kBlameRemembered) return kMostIfBlamed;
  if (now > waited_at_ + kWaitingRemembered) return usual_most;
  return std::max(usual_most, fraction_ * std::exp(-elapsed / kUnwindingSeconds));
}

void RateController::update(Time now, const LogState& log) {
  const double elapsed = in_seconds(now - samples_.back().time);
  const double intake = (stored_ - samples_.back().stored) / elapsed;
  samples_.push_back({now, stored_, stored_ - static_cast<double>(log.live_credits)});
  const double busiest = busiest_ = busiest_disk_speed(now);
  brake_.update(elapsed, {.lag = log.lag,
                          .queued_credits = log.queued_credits,
                          .credits = intake,
                          .records = std::exchange(records_, 0) / elapsed,
                          .writers = std::max<uint64_t>(writers_, tally_.size()) +
                                     static_cast<uint64_t>(log.boosts),
                          .is_waited_for = now <= waited_at_ + kWaitingRemembered});
  const double room = static_cast<double>(log.room_bytes);
  const double released = release_speed(log);
  const double corrected =
      released *
      correction(steady_fill(log, elapsed), coming_fill(log, elapsed), turn_seconds(log, released));
  const double onset = is_one_disks(log) ? kBrakeFrom : kOnset;
  const double wanted = std::max({corrected, (onset - log.fill) * room / kShortestRushSeconds,
                                  (1 - log.fill) * room / kLongestFillSeconds, kLeastShare});
  const double target = steady_target(wanted, released, log, elapsed);

  // The bounds keep the loop from winding up where the share has no effect: while disks spend their
  // savings, and while none is near it, as when another node's grant is the lower.
  const double weight = static_cast<double>(std::max<uint64_t>(log.weight, 1));
  most_saved_ = std::min(kPartSaved * room / weight, kMostSaved);
  const double least = std::max(1 / (weight + log.boosts), least_fraction(log, best_release_));
  const double usual_most = std::max(2 * busiest / target, 2 * least);
  const double most = log.fill < kSetPoint ? most_fraction(now, usual_most, elapsed) : usual_most;
  // Disks that wait, for this log or another, would spend a whole log in a moment if let go.
  const bool is_needless = now > waited_at_ + kWaitingRemembered &&
                           (intake < wanted / 4 || (fraction_ >= most && intake < wanted));
  // One burst is no shortage. A real rush lifts the average within an update or two.
  usual_intake_ += (intake - usual_intake_) * std::min(elapsed / kIntakeSmoothingSeconds, 1.0);
  if (fraction_ == 0 ? std::min(intake, usual_intake_) <= target
                     : log.fill < kLiftedBelow && is_needless) {
    fraction_ = 0;
    grant_ = {};
    return;
  }
  if (fraction_ == 0) {
    probe("admission.throttling_began");
    fraction_ = std::min(busiest / target, 1.0);
    error_ = 0;
    usual_release_ = released;
  }
  usual_release_ += (released - usual_release_) * std::min(elapsed / kUsualReleaseSeconds, 1.0);
  error_ += (std::max(1 - intake / target, -4.0) - error_) *
            std::min(elapsed / kErrorSmoothingSeconds, 1.0);
  const double large = error_ - std::clamp(error_, -kSmallError, kSmallError);
  const double change = error_ / kSlowResponseSeconds + large / kFastResponseSeconds;
  fraction_ *= std::exp(std::clamp(change * elapsed, -1.0, 0.5));
  fraction_ = std::clamp(fraction_, least, most);

  // Somebody fills this log. If no host has said that it does, any of them may.
  const uint64_t spare = log.spare_weight < log.weight ? log.spare_weight : 0;
  const double sharing = std::max(weight - static_cast<double>(spare), weight / 2);
  grant_ = grant_of(fraction_ * target, kLightPart * usual_release_ / sharing);
}

Grant RateController::grant_of(double share, double light_rate) const {
  share = std::max(share, kLeastShare);
  return {.share = static_cast<uint64_t>(share),
          .burst = static_cast<uint64_t>(std::max(most_saved_, share * kLeastSavedSeconds)),
          .light_rate = static_cast<uint64_t>(light_rate)};
}

Grant RateController::grant() const {
  const double share = brake_.share();
  const bool is_lower = grant_.share == 0 || share < static_cast<double>(grant_.share);
  return share != 0 && is_lower ? grant_of(share, 0) : grant_;
}

}  // namespace millpond::admission
