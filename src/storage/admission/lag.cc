#include "storage/admission/lag.h"

#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

constexpr Duration kLagSampledEvery = 10ms;
constexpr Duration kLagWantedFor = 5s;
constexpr double kBusyRecords = 2000;  // a second

// A storm that keeps up must never be held back, nor a log whose machine is merely busy with other
// work. Nor must one that only waits for its drive. So it takes both a late thread and a long
// queue, without a break.
constexpr Duration kSwampedLag = 30ms;
constexpr double kSwampedCredits = 2 * kMiB;
constexpr double kSwampedSeconds = 1;
constexpr double kLongestStepSeconds = 0.3;  // so that one pause of the process is not enough

constexpr Duration kTolerableLag = 6ms;
constexpr double kLeastOfCapacity = 0.6;
constexpr double kFirstOfCapacity = 0.7;
// Both as a part of the share in a second. The rise grows with each second of calm.
constexpr double kFall = 0.5;
constexpr double kRise = 0.15;

}  // namespace

LagMeter::LagMeter(Scheduler& scheduler) : scheduler_(scheduler), task_(scheduler) {}

Duration LagMeter::take(bool goes_on) {
  if (count_ > 0) mean_ = std::exchange(sum_, {}) / std::exchange(count_, 0);
  if (!goes_on) return std::exchange(mean_, {});
  if (std::exchange(wanted_until_, scheduler_.now() + kLagWantedFor) == Time::min()) {
    task_.spawn(measure());
  }
  return mean_;
}

Task<> LagMeter::measure() {
  while (scheduler_.now() < wanted_until_) {
    const Time due = scheduler_.now() + kLagSampledEvery;
    co_await scheduler_.sleep_until(due);
    sum_ += scheduler_.now() - due;
    ++count_;
  }
  wanted_until_ = Time::min();
}

void LagBrake::update(double elapsed_seconds, const Load& load) {
  const double step = std::min(elapsed_seconds, kLongestStepSeconds);
  is_busy_ = share_ != 0 || load.records > kBusyRecords;
  const double writers = static_cast<double>(std::max<uint64_t>(load.writers, 1));
  const bool is_swamped = load.lag >= kSwampedLag || load.queued_credits >= kSwampedCredits;
  if (share_ == 0) {
    if (!is_swamped) {
      spell_ = {};
      return;
    }
    spell_.steps += step;
    spell_.lag_seconds += in_seconds(load.lag) * step;
    spell_.queued_credits += (load.queued_credits + load.credits * in_seconds(load.lag)) * step;
    spell_.seconds += elapsed_seconds;
    spell_.credits += load.credits * elapsed_seconds;
    if (spell_.steps < kSwampedSeconds) return;
    const Spell spell = std::exchange(spell_, {});
    if (spell.queued_credits < kSwampedCredits * spell.steps) return;
    if (spell.lag_seconds < in_seconds(kTolerableLag) * spell.steps) return;
    probe("admission.thread_swamped");
    capacity_ = spell.credits / spell.seconds;
    share_ = kFirstOfCapacity * capacity_ / writers;
    calm_seconds_ = 0;
    return;
  }
  const bool is_calm = !is_swamped && load.lag < kTolerableLag;
  calm_seconds_ = is_calm ? calm_seconds_ + step : 0;
  const double change = is_calm ? kRise * (1 + 4 * calm_seconds_ * calm_seconds_) : -kFall;
  share_ = std::max(share_ * std::exp(change * step), kLeastOfCapacity * capacity_ / writers);
  if (share_ > capacity_ || (!load.is_waited_for && !is_swamped)) share_ = 0;
}

}  // namespace millpond::admission
