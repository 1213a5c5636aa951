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

constexpr Duration kLoadMeasuredOver = 150ms;
constexpr double kBusyFrom = 0.8;  // of its share
// A boost is worked out for the disks that were busy. If a hundred more took it at once, they would
// fill the log before it had heard of them.
constexpr double kBoostRise = 3;
constexpr double kBoostSavedSeconds = 0.1;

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
  // Those who wait for room must see in time that there will be none.
  if (lowest == lowest_ && (node != kRoom || !is_lowest(kRoom))) return;
  earned_ = lowest_.share == 0 ? 0 : earned(now);
  earned_at_ = now;
  if (lowest_.share == 0) ++shortage_;
  lowest_ = lowest;
  changed_.notify_all();
}

double Credits::boost_of(uint32_t tenant) const {
  const auto found = boosts_.find(tenant);
  return found == boosts_.end() ? 1 : found->second;
}

void Credits::set_boosts(NodeId node, const pb::RenewRequest& request,
                         const pb::RenewReply& reply) {
  // A ledger knows only its own disks, and any log can tell how the tenants compare.
  if (!is_lowest(node) && !is_lowest(kRoom)) return;
  if (boosts_.empty() && reply.boosts().empty()) return;
  boosts_.clear();
  for (int i = 0; i < std::min(request.tenants_size(), reply.boosts_size()); ++i) {
    const pb::TenantLoad& load = request.tenants(i);
    if (load.resource() == pb::TenantLoad::CREDITS && reply.boosts(i) > 1)
      boosts_[load.tenant()] = reply.boosts(i);
  }
  for (Account* account : accounts_) {
    account->boost_ = std::min(boost_of(account->weights_.tenant_id), account->most_boost_);
  }
  changed_.notify_all();
}

void Credits::add_loads(pb::RenewRequest& request, bool log_has_tenants) {
  const auto has_tenant = [](const Account* account) { return account->weights_.tenant_id != 0; };
  if (!log_has_tenants && std::ranges::none_of(accounts_, has_tenant)) return;
  if (const Time now = env_.now(); now >= measured_at_ + kLoadMeasuredOver) {
    const double seconds = in_seconds(now - std::exchange(measured_at_, now));
    loads_.clear();
    for (Account* account : accounts_)
      account->measure(seconds, loads_[account->weights_.tenant_id]);
  }
  for (const auto& [tenant, load] : loads_) *request.add_tenants() = load;
}

// A disk counts for the part of its share that it uses: without its tenant's boost, and with it.
void Account::measure(double seconds, pb::TenantLoad& load) {
  load.set_tenant(weights_.tenant_id);
  load.set_weight(weights_.tenant);
  speed_ -= (std::exchange(spent_, 0) / seconds - speed_) * std::expm1(-seconds);
  const bool waits = std::exchange(has_waited_, false) || queue_.held() > 0;
  const double share = static_cast<double>(credits_.lowest_.share) * weights_.disk;
  if (share == 0) {
    boost_ = most_boost_ = 1;
    return;
  }
  const double boost = credits_.boost_of(weights_.tenant_id);
  const double used = waits ? boost : speed_ / share;
  load.set_plain_shares(load.plain_shares() +
                        static_cast<float>(std::min(used, 1.0) * weights_.disk));
  load.set_boosted_shares(load.boosted_shares() +
                          static_cast<float>(std::min(used / boost, 1.0) * weights_.disk));
  most_boost_ = used >= kBusyFrom ? kBoostRise * boost_ : 1;
}

void Account::set_weight(uint32_t weight) {
  weight = std::max(weight, 1U);
  if (weight == weights_.disk) return;
  credits_.weight_ = credits_.weight_ - weights_.disk + weight;
  weights_.disk = weight;
  credits_.changed_.notify_all();
}

void Account::close() {
  closed_ = true;
  if (queue_.held() > 0) credits_.changed_.notify_all();
}

void Account::collect(double waiting_for) {
  const double burst = static_cast<double>(credits_.lowest_.burst) * weights_.disk;
  const double earned = credits_.earned(credits_.env_.now());
  if (std::exchange(shortage_, credits_.shortage_) != credits_.shortage_) {
    balance_ = burst * kOpeningPart;
  } else {
    const double more_saved = static_cast<double>(credits_.lowest_.share) * weights_.disk *
                              (boost_ - 1) * kBoostSavedSeconds;
    balance_ = std::min(balance_ + (earned - collected_) * weights_.disk * boost_,
                        burst + more_saved + waiting_for);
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
  const double rate = static_cast<double>(grant.light_rate) * weights_.disk;
  const double most = std::min(rate * kShortTabSeconds,
                               static_cast<double>(grant.burst) * weights_.disk * kShortTabBursts);
  tab_ = std::max(tab_ - rate * take_seconds_for_tab(), 0.0) + price;
  // However much a disk has written, it is light again after a rest.
  if (rate > 0) tab_ = std::min(tab_, 2 * most);
  return tab_ <= most && price <= most;
}

Task<> Account::spend(uint64_t credits, std::function<bool()> gives_up) {
  const Semaphore::Permit turn = co_await queue_.acquire();
  Env& env = credits_.env_;
  const auto price = static_cast<double>(credits);
  spent_ += price;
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
      const double speed = static_cast<double>(credits_.lowest_.share) * weights_.disk * boost_;
      const std::chrono::duration<double> wait((deposit - balance_) / speed);
      co_await credits_.changed_.wait_until(
          env.now() + std::clamp(std::chrono::ceil<Duration>(wait), kShortestWait, kLongestWait));
      collect(price);
      has_waited_ = true;
      tab_paid_until_ = env.now();
    }
  }
  balance_ -= price;
}

}  // namespace millpond::admission
