#include "storage/admission/tenant_windows.h"

#include <algorithm>
#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::admission {
namespace {

// Windows count once requests have taken this long, on average, for more than a single pause.
constexpr Duration kQueuedFrom = 15ms;
constexpr int kSlowRoundsNeeded = 3;
// A log deals none below this mean latency, so a storm that keeps up never meets one.
constexpr double kOverloadedFromSeconds = 0.1;
// A window holds what all tenants move in some time. Any one of the shortest keeps the queue busy.
constexpr double kLongestWindowSeconds = 2;
constexpr double kCautiousBelowSeconds = 0.25;
constexpr double kShortestWindowSeconds = 0.025;
constexpr double kQuickShrinking = 0.75;  // both in a round
constexpr double kCautiousShrinking = 0.94;
constexpr double kSpeedIsLostBelow = 0.9;
constexpr double kSpeedIsKeptFrom = 0.97;
constexpr Duration kFirstRestAfterLoss = 4s;
constexpr Duration kLongestRestAfterLoss = 1min;
constexpr double kLeastWindowBytes = 128 * kKiB;

constexpr Duration kWindowRound = 150ms;
constexpr Duration kWindowReportLasts = 1s;
// A disk that has been idle for this long goes ahead of its tenant's busy ones.
constexpr Duration kIdleFrom = 10ms;

bool is_sound(const pb::TenantTraffic& traffic) {
  const auto is_amount = [](float value) { return std::isfinite(value) && value >= 0; };
  return is_amount(traffic.speed()) && is_amount(traffic.wanted_bytes()) &&
         is_amount(traffic.sent_bytes());
}

}  // namespace

std::shared_ptr<TenantWindow> TenantWindows::of(uint32_t tenant, bool reads) {
  std::shared_ptr<TenantWindow>& window = windows_[{tenant, reads}];
  if (!window) {
    window = std::make_shared<TenantWindow>();
    window->traffic.set_tenant(tenant);
    window->traffic.set_reads(reads);
  }
  return window;
}

// A round in which nothing ends lifts the limit, so stuck requests hold up no other disk for long.
void TenantWindows::measure(TenantWindow& window, double seconds) const {
  const Time now = env_.now();
  const auto smoothed = [seconds](double old, double present) {
    return static_cast<float>(old - ((present - old) * std::expm1(-2 * seconds)));
  };
  pb::TenantTraffic& traffic = window.traffic;
  const auto moved = static_cast<double>(std::exchange(window.ended_bytes, 0));
  traffic.set_speed(smoothed(traffic.speed(), moved / seconds));
  traffic.set_wanted_bytes(smoothed(traffic.wanted_bytes(), static_cast<double>(window.wanted)));
  traffic.set_sent_bytes(smoothed(traffic.sent_bytes(), static_cast<double>(window.in_flight)));

  const bool is_slow =
      std::exchange(window.took, {}) > kQueuedFrom * std::exchange(window.ended, 0);
  window.slow_rounds = is_slow ? std::min(window.slow_rounds + 1, kSlowRoundsNeeded) : 0;
  const bool is_limited = window.slow_rounds == kSlowRoundsNeeded && now < window.offered_until;
  window.limit = is_limited ? static_cast<uint64_t>(window.offered) : UINT64_MAX;
  window.is_counted = now < counted_until_;
  window.changed.notify_all();
}

void TenantWindows::report(pb::RenewRequest& request) {
  const Time now = env_.now();
  if (!request.tenants().empty()) counted_until_ = now + kWindowReportLasts;
  if (now >= measured_at_ + kWindowRound) {
    const double seconds = in_seconds(now - std::exchange(measured_at_, now));
    std::erase_if(windows_, [](const auto& each) { return each.second.use_count() == 1; });
    for (const auto& [key, window] : windows_) measure(*window, seconds);
  }
  for (const auto& [key, window] : windows_) {
    if (window->wanted != 0 || window->traffic.speed() >= kKiB)
      *request.add_traffic() = window->traffic;
  }
}

void TenantWindows::hear(const pb::RenewRequest& request, const pb::RenewReply& reply) {
  const Time now = env_.now();
  for (int i = 0; i < std::min(request.traffic_size(), reply.tenant_windows_size()); ++i) {
    const auto found = windows_.find({request.traffic(i).tenant(), request.traffic(i).reads()});
    if (found == windows_.end() || reply.tenant_windows(i) == 0) continue;
    // Each of the host's logs hears from other hosts, so their answers differ.
    TenantWindow& window = *found->second;
    window.offered +=
        (reply.tenant_windows(i) - window.offered) / (now < window.offered_until ? 3 : 1);
    window.offered_until = now + kWindowReportLasts;
  }
}

void WindowGate::Request::begin(uint64_t bytes) {
  TenantWindow& window = *gate_.window_;
  bytes_ = std::max(bytes, kBlockBytes);
  const bool none_waits = window.wanted == window.in_flight;
  window.wanted += bytes_;
  ++gate_.requests_;
  if (none_waits && window.has_room(bytes_)) admit();
}

void WindowGate::Request::admit() {
  gate_.window_->in_flight += bytes_;
  admitted_at_ = gate_.env_.now();
}

// Busy disks take turns, whatever their depth.
Task<> WindowGate::Request::wait() {
  probe("admission.waited_for_window");
  TenantWindow& window = *gate_.window_;
  const bool is_busy = gate_.requests_ > 1 || gate_.env_.now() - kIdleFrom < gate_.idle_since_;
  const Semaphore::Permit of_disk = co_await gate_.in_line_.acquire();
  Semaphore::Permit of_busy_disks;
  if (is_busy) of_busy_disks = co_await window.busy_disks.acquire();
  const Semaphore::Permit first = co_await window.first.acquire();
  while (!window.has_room(bytes_)) co_await window.changed.wait();
  admit();
}

void WindowGate::Request::end() {
  TenantWindow& window = *gate_.window_;
  const Time now = gate_.env_.now();
  window.wanted -= bytes_;
  if (--gate_.requests_ == 0) gate_.idle_since_ = now;
  if (admitted_at_ == kNever) return;
  window.in_flight -= bytes_;
  ++window.ended;
  window.ended_bytes += bytes_;
  window.took += now - admitted_at_;
  window.changed.notify_all();
}

// Requests can be slow with no queue, as on a slow drive. Only trying tells the two apart: there,
// the speed falls along with what is in flight. If it falls by itself, windows are not the cause.
void WindowDealer::Direction::adjust(Time now, const Load& load) {
  const double latency = load.wanted / load.speed;
  const bool is_overloaded =
      wanted.size() > 1 && latency > (seconds == 0 ? 1 : 0.8) * kOverloadedFromSeconds;
  overloaded_since = is_overloaded ? std::min(overloaded_since, now) : kNever;
  if (overloaded_since > now - kWindowReportLasts) {
    seconds = 0;
    return;
  }
  if (seconds == 0) {
    seconds = std::max(latency, kCautiousBelowSeconds);
    rest = {};
    best = load;
  } else if (load.speed >= kSpeedIsKeptFrom * best.speed) {
    best = {.speed = std::max(best.speed, (best.speed + load.speed) / 2), .sent = load.sent};
  } else if (load.speed < kSpeedIsLostBelow * best.speed) {
    if (load.sent < kSpeedIsKeptFrom * best.sent && now >= shrinks_from) {
      probe("admission.window_cost_speed");
      seconds *= 2;
      rest = std::clamp(3 * rest, kFirstRestAfterLoss, kLongestRestAfterLoss);
      shrinks_from = now + rest;
    }
    best = load;
  }
  if (now >= shrinks_from)
    seconds *= seconds > kCautiousBelowSeconds ? kQuickShrinking : kCautiousShrinking;
  if (seconds <= kShortestWindowSeconds) rest = {};
  seconds = std::clamp(seconds, kShortestWindowSeconds, kLongestWindowSeconds);
}

void WindowDealer::update(Time now, bool reads) {
  Direction& direction = directions_[reads ? 1 : 0];
  direction.wanted.clear();
  Load load;
  double least_weight = UINT32_MAX;
  for (const auto& [session, report] : reports_) {
    for (const pb::TenantTraffic& each : report.traffic) {
      if (each.reads() != reads) continue;
      direction.wanted[each.tenant()] += each.wanted_bytes();
      load.speed += each.speed();
      load.wanted += each.wanted_bytes();
      load.sent += each.sent_bytes();
      least_weight = std::min<double>(least_weight, std::max(each.weight(), 1U));
    }
  }
  direction.adjust(now, load);
  const double bytes = std::max(direction.best.speed * direction.seconds, kLeastWindowBytes);
  direction.window = direction.seconds == 0 ? 0 : bytes / least_weight;
}

void WindowDealer::answer(Time now, const pb::RenewRequest& request, pb::RenewReply& reply) {
  if (request.traffic().empty() || !std::ranges::all_of(request.traffic(), is_sound)) return;
  reports_[request.session()] = {now, {request.traffic().begin(), request.traffic().end()}};
  if (now >= next_update_) {
    next_update_ = now + kWindowRound;
    std::erase_if(reports_,
                  [now](const auto& each) { return each.second.time + kWindowReportLasts < now; });
    for (const bool reads : {false, true}) update(now, reads);
  }
  for (const pb::TenantTraffic& each : request.traffic()) {
    const Direction& direction = directions_[each.reads() ? 1 : 0];
    const auto all = direction.wanted.find(each.tenant());
    const double part = all == direction.wanted.end()
                            ? 1
                            : std::min((each.wanted_bytes() + 1) / (all->second + 1), 1.0);
    const double bytes = direction.window * std::max(each.weight(), 1U) * part;
    reply.add_tenant_windows(static_cast<uint32_t>(std::min<double>(std::ceil(bytes), kGiB)));
  }
}

}  // namespace millpond::admission
