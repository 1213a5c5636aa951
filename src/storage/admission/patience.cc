#include "storage/admission/patience.h"

#include <bit>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

// All of these count from the start of a second.
constexpr Duration kClocksDifferBy = 50ms;
constexpr Duration kTestLasts = 250ms;
constexpr Duration kJudgedAfter = 700ms;

constexpr double kGrowthOfOwnQueue = 1.4;
// A test also lengthens the wait of light disks.
constexpr int64_t kProofTestedEverySeconds = 8;

// About where a disk's own window begins to hold back: see appender::Window.
constexpr Duration kWithoutProof = 100ms;
// A longer delay is excused after this many tests.
constexpr int kFailuresToExcuse = 6;
// Excuses and doubts end with a period, and so on all hosts together.
constexpr int64_t kPeriodSeconds = 32;
constexpr Duration kMostExcused = 400ms;  // well under a lease

}  // namespace

void Patience::begin() {
  second_ = env_.unix_seconds();
  second_began_ = kNever;
  judged_at_ = env_.now();
  answers_ = {};
  has_test_ = false;
  is_proven_ = false;
  grown_ = tests_ = failures_ = 0;
}

void Patience::update(Time waited_at, bool has_lost_speed) {
  const Time now = env_.now();
  if (const int64_t second = env_.unix_seconds(); std::exchange(second_, second) != second) {
    second_began_ = now;
    has_test_ =
        !is_proven_ || tests_ < 3 || has_lost_speed || second % kProofTestedEverySeconds == 0;
  }
  if (second_began_ < judged_at_ || now - kJudgedAfter < second_began_) return;
  const bool has_held_back = waited_at > std::exchange(judged_at_, now);
  if (has_test_) judge(has_held_back);
  answers_ = {};
}

void Patience::note_answer(Time sent) {
  if (second_began_ == kNever) return;
  const Duration phase = (sent - second_began_ + 1s) % 1s;
  const bool is_in_test = phase >= kClocksDifferBy && phase < kTestLasts;
  if (!is_in_test && (phase < kJudgedAfter || phase > 1s - kClocksDifferBy)) return;
  Answers& answers = answers_.at(is_in_test ? 1 : 0);
  answers.sum += env_.now() - sent;
  ++answers.count;
}

void Patience::judge(bool has_held_back) {
  const auto& [before, during] = answers_;
  if (before.count == 0 || during.count == 0) return;
  const Duration usual = before.sum / before.count;
  const bool has_grown = during.sum / during.count > kGrowthOfOwnQueue * usual;
  ++tests_;
  // A test only widens windows that are full, and without proof those keep a long queue.
  const bool could_grow = is_proven_ || usual > kWithoutProof / 2;
  grown_ = 2 * grown_ + (has_grown && could_grow ? 1 : 0);
  // Stalls often pass one test by chance. And hosts that disagree starve each other, so they come
  // to a proof in the same second.
  const int64_t period_ends = (second_ / kPeriodSeconds + 1) * kPeriodSeconds;
  if (is_proven_ && tests_ >= 3 && (grown_ & 0b111) == 0) {
    // Only a part of the delay was its own. To prove that again at once would starve it again.
    probe("admission.proof_withdrawn");
    is_proven_ = false;
    doubted_until_ = period_ends + kPeriodSeconds;
  } else if (!is_proven_ && second_ >= doubted_until_ && second_ % 2 == 0 &&
             std::popcount(grown_ & 0b1111) >= 3) {
    probe("admission.own_queue_proven");
    is_proven_ = true;
  }
  failures_ = has_held_back && !has_grown ? failures_ + 1 : 0;
  if (failures_ < kFailuresToExcuse) return;
  probe("admission.delay_excused");
  excused_ = std::min(2 * usual, kMostExcused);
  excused_until_ = period_ends;
}

uint32_t Patience::widening() const {
  if (!has_test_ || env_.now() >= second_began_ + kTestLasts) return 1;
  return is_proven_ ? 2 : 3;
}

bool Patience::is_disturbed(Duration delay) const {
  return has_test_ && env_.now() < second_began_ + kTestLasts + kClocksDifferBy +
                                       std::min(2 * delay, kTestLasts);
}

Duration Patience::delay() const {
  if (is_proven_) return 0s;
  return std::max(kWithoutProof, second_ < excused_until_ ? excused_ : 0s);
}

}  // namespace millpond::admission
