#include "manager/etcd/attendance.h"

namespace millpond::etcd {
namespace {

constexpr Duration kWaitForAbsentee = 250ms;

}  // namespace

Attendance::Attendance(Env& env, const Options& options)
    : env_(env), rounds_(env, [this] { return call_all(); }) {
  for (const std::string& endpoint : options.endpoints) {
    attendees_.emplace_back(env, endpoint, options.credentials);
  }
}

Task<std::vector<meta::Store::Member>> Attendance::call_all() {
  std::vector<Task<meta::Store::Member>> calls;
  calls.reserve(attendees_.size());
  for (Attendee& attendee : attendees_) calls.push_back(call(attendee));
  return gather(env_, std::move(calls));
}

Task<meta::Store::Member> Attendance::call(Attendee& attendee) {
  if (attendee.up) {
    co_await attendee.ask();
  } else {
    if (attendee.search.empty()) attendee.search.spawn(attendee.ask());
    co_await attempt(with_timeout(env_, kWaitForAbsentee, attendee.search.join()));
  }
  co_return meta::Store::Member{attendee.address, attendee.up};
}

}  // namespace millpond::etcd
