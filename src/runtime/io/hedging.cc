#include "runtime/io/hedging.h"

#include <cmath>

namespace millpond {
namespace {

constexpr double kEarnedByAnswer = 0.1;
// At this much queueing the budget is halved, and at three times as much it is a tenth.
constexpr Duration kHalvingQueue = 10ms;
// Queues that nothing has passed through for this long are taken to be gone.
constexpr Duration kQueuesForgotten = 1s;
// The quickest answer stands for a source with no queue. That time may rise by 1 ms in 30 s.
constexpr int64_t kQuickestRisesSlowerBy = 30'000;

constexpr Duration kLeastUsual = 50us;
constexpr Duration kLeastPatience = 3ms;
constexpr Duration kLeastPatienceInDebt = 30ms;
constexpr Duration kMostPatience = 1s;

}  // namespace

void Extras::earn(Time now, Duration queued) {
  const double ratio = in_seconds(queued) / in_seconds(kHalvingQueue);
  calm_ += (1 / (1 + ratio * ratio) - calm_) / 16;
  credit_ = std::min(credit_ + kEarnedByAnswer * calm_, kMostCredit);
  earned_at_ = now;
}

Waiter Extras::before_retry(Backoff& backoff) {
  if (has_credit()) {
    spend();
  } else {
    backoff.next();
  }
  return backoff.wait(env_);
}

uint64_t Extras::ahead(uint64_t most) const {
  if (env_.now() > earned_at_ + kQueuesForgotten) return most;
  return std::lround(static_cast<double>(most) * calm_ * (has_credit() ? 1 : 0.25));
}

// Steps of a fixed ratio follow a quantile, so a few very late answers hardly move it.
void Hedging::note_answer(Time now, Duration took) {
  usual_ = took > usual_ ? usual_ + usual_ / 8 : std::max(usual_ - usual_ / 17, kLeastUsual);
  const Duration since = now - std::exchange(noted_at_, now);
  quickest_ = std::min(took, quickest_ + since / kQuickestRisesSlowerBy);
  extras_.earn(now, queued());
}

Duration Hedging::late() const { return std::clamp(4 * usual_, kLeastPatience, kMostPatience); }

Duration Hedging::patience() const {
  if (extras_.has_credit()) return late();
  return std::clamp(12 * usual_, kLeastPatienceInDebt, kMostPatience);
}

void HedgedCalls::start(Task<> call) {
  if (running_++ > 0) hedging_.note_hedge();
  calls_.spawn(run(std::move(call)));
}

Task<> HedgedCalls::run(Task<> call) {
  co_await call;
  --running_;
  ended_.notify_all();
}

}  // namespace millpond
