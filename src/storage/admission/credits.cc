#include "storage/admission/credits.h"

#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

// A fast disk wakes for many writes at once.
constexpr Duration kShortestWait = 1ms;
constexpr Duration kLongestWait = 1s;
// Of the burst. Heavy disks spend it as soon as a shortage begins.
constexpr double kOpeningPart = 0.25;
constexpr double kTabRememberedSeconds = 4;  // while credits are not short
// Writes come in clumps, so a short tab must hold several, but not so many that all disks together
// could fill a log.
constexpr double kShortTabSeconds = 8;
constexpr double kShortTabBursts = 3;

}  // namespace

double Credits::earned(Time now) const {
  const std::chrono::duration<double> elapsed = now - earned_at_;
  return earned_ + static_cast<double>(lowest_.share) * elapsed.count();
}

void Credits::set_grant(NodeId node, Grant grant) {
  if (grant.share == 0) {
    grants_.erase(node);
  } else {
    grants_[node] = grant;
  }
  Grant lowest;
  for (const auto& [from, granted] : grants_) {
    if (lowest.share == 0 || granted.share < lowest.share) lowest = granted;
  }
  const Time now = env_.now();
  if (lowest == lowest_) return;
  earned_ = lowest_.share == 0 ? 0 : earned(now);
  earned_at_ = now;
  if (lowest_.share == 0) ++shortage_;
  lowest_ = lowest;
  changed_.notify_all();
}

void Account::set_weight(uint32_t weight) {
  weight = std::max(weight, 1U);
  if (weight == weight_) return;
  credits_.weight_ = credits_.weight_ - weight_ + weight;
  weight_ = weight;
  credits_.changed_.notify_all();
}

void Account::close() {
  closed_ = true;
  if (queue_.held() > 0) credits_.changed_.notify_all();
}

void Account::collect(double waiting_for) {
  const double burst = static_cast<double>(credits_.lowest_.burst) * weight_;
  const double earned = credits_.earned(credits_.env_.now());
  if (std::exchange(shortage_, credits_.shortage_) != credits_.shortage_) {
    balance_ = burst * kOpeningPart;
  } else {
    balance_ = std::min(balance_ + (earned - collected_) * weight_, burst + waiting_for);
  }
  collected_ = earned;
}

double Account::take_seconds_for_tab() {
  const Time now = credits_.env_.now();
  return in_seconds(now - std::exchange(tab_paid_until_, now));
}

void Account::note_write(uint64_t credits) {
  if (credits_.lowest_.share != 0) return;
  tab_ *= std::max(1 - take_seconds_for_tab() / kTabRememberedSeconds, 0.0);
  tab_ += static_cast<double>(credits);
}

bool Account::spend_as_light(double price) {
  const Grant& grant = credits_.lowest_;
  if (grant.share == 0) return false;
  const double rate = static_cast<double>(grant.light_rate) * weight_;
  const double most = std::min(rate * kShortTabSeconds,
                               static_cast<double>(grant.burst) * weight_ * kShortTabBursts);
  tab_ = std::max(tab_ - rate * take_seconds_for_tab(), 0.0) + price;
  // However much a disk has written, it is light again after a rest.
  if (rate > 0) tab_ = std::min(tab_, 2 * most);
  return tab_ <= most && price <= most;
}

Task<> Account::spend(uint64_t credits, std::function<bool()> gives_up) {
  const Semaphore::Permit turn = co_await queue_.acquire();
  Env& env = credits_.env_;
  const auto price = static_cast<double>(credits);
  collect(0);
  if (spend_as_light(price) && balance_ < price) {
    probe("admission.passed_as_light");
    balance_ = std::min(balance_, 0.0);
    co_return;
  }
  if (balance_ < price) {
    // A write goes when a random part of it is paid for, and owes the rest. Otherwise disks that
    // were stopped together would go on writing together, in waves.
    const double deposit = price * std::ldexp(static_cast<double>(env.random()), -64);
    while (balance_ < deposit && credits_.lowest_.share != 0 && !closed_) {
      if (gives_up && gives_up()) co_return;
      probe("admission.waited_for_credit");
      const double speed = static_cast<double>(credits_.lowest_.share) * weight_;
      const std::chrono::duration<double> wait((deposit - balance_) / speed);
      co_await credits_.changed_.wait_until(
          env.now() + std::clamp(std::chrono::ceil<Duration>(wait), kShortestWait, kLongestWait));
      collect(price);
      tab_paid_until_ = env.now();
    }
  }
  balance_ -= price;
}

}  // namespace millpond::admission
