#include "node/log/sessions.h"

namespace millpond::logstore {
namespace {

constexpr Duration kSessionMemory = 10min;
constexpr Duration kAppendsRemembered = 10s;
// Longer than between two renewals.
constexpr Duration kStrandedFor = 500ms;

}  // namespace

void Sessions::note_renewal(const pb::RenewRequest& request, Time now) {
  const auto [found, is_new] = renewals_.try_emplace(request.session());
  Renewal& last = found->second;
  last.time = now;
  if (request.stranded()) last.stranded = now;
  if (request.hears_manager() && !request.disks().empty())
    manager_heard_ = last.manager_heard = now;
  // The disks of a host that yields take no part of the intake.
  last.weight = must_yield(request, now) ? 0 : request.weight();
  if (!is_new) return;
  absl::erase_if(renewals_,
                 [now](const auto& renewal) { return renewal.second.time + kSessionMemory < now; });
}

bool Sessions::must_yield(const pb::RenewRequest& request, Time now) const {
  return request.has_hears_manager() && !request.hears_manager() &&
         now - log::kLease < manager_heard_;
}

bool Sessions::has_rival(SessionId session, Time now) const {
  return now - log::kLease < manager_heard_ &&
         std::ranges::any_of(
             renewals_,
             [&](const auto& each) {
               return each.first != session && now - log::kLease < each.second.manager_heard;
             });
}

void Sessions::note_life(SessionId session, Time now) {
  if (const auto found = renewals_.find(session); found != renewals_.end())
    found->second.time = found->second.appended = now;
}

uint64_t Sessions::weight(Time now) const {
  uint64_t weight = 0;
  for (const auto& [session, renewal] : renewals_) {
    if (now < renewal.time + log::kLease) weight += renewal.weight;
  }
  return weight;
}

uint64_t Sessions::spare_weight(Time now) const {
  uint64_t weight = 0;
  for (const auto& [session, renewal] : renewals_) {
    const bool is_spare = now > renewal.appended + kAppendsRemembered;
    if (is_spare && now < renewal.time + log::kLease) weight += renewal.weight;
  }
  return weight;
}

void Sessions::describe(pb::LogReport& report, Time now) const {
  for (const auto& [session, renewed] : renewals_) {
    if (renewed.time + kSessionMemory < now) continue;
    pb::Renewal& renewal = *report.add_renewals();
    renewal.set_session(session);
    renewal.set_age_ms(static_cast<uint32_t>((now - renewed.time) / 1ms));
    renewal.set_stranded(renewed.stranded > now - kStrandedFor);
  }
}

}  // namespace millpond::logstore
