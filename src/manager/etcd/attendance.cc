#include "manager/etcd/attendance.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace millpond::etcd {
namespace {

constexpr Duration kWaitForAbsentee = 250ms;

uint64_t id_after(absl::string_view line, absl::string_view label) {
  const std::pair<absl::string_view, absl::string_view> parts = absl::StrSplit(line, label);
  uint64_t id = 0;
  return absl::SimpleHexAtoi(parts.second.substr(0, parts.second.find('"')), &id) ? id : 0;
}

}  // namespace

std::set<uint64_t> LinkGauge::links_in(const std::string& metrics) {
  std::map<uint64_t, int> counts;
  for (const absl::string_view line : absl::StrSplit(metrics, '\n')) {
    if (absl::StartsWith(line, "process_start_time_seconds ") &&
        std::exchange(started_, std::string(line)) != line) {
      peaks_.clear();
    }
    if (int count = 0; absl::StartsWith(line, "etcd_network_active_peers{") &&
                       absl::SimpleAtoi(line.substr(line.rfind(' ') + 1), &count)) {
      counts[id_after(line, "Remote=\"")] = count;
    }
  }
  std::set<uint64_t> links;
  for (const auto& [peer, count] : counts) {
    int& peak = peaks_[peer];
    peak = std::max({peak, count, 1});
    if (count == peak) links.insert(peer);
  }
  return links;
}

Attendance::Attendance(Env& env, const Options& options)
    : env_(env), rounds_(env, [this] { return call_all(); }) {
  for (const std::string& endpoint : options.endpoints) {
    attendees_.emplace_back(env, endpoint, options.credentials);
  }
}

Task<> Attendance::Attendee::ask() {
  Result<Membership::List> list = co_await attempt(membership.list());
  up = list.has_value();
  if (list) roll = std::move(list->members);
}

Task<> Attendance::Attendee::ask_for_links() {
  id = 0;
  leads = false;
  links.clear();
  if (!up) co_return;
  const std::string url = fmt::format("https://{}/metrics", address);
  const Http::Response response = co_await http.get(url, 1s);
  if (response.status != 200) co_return;
  for (const absl::string_view line : absl::StrSplit(response.body, '\n')) {
    leads |= line == "etcd_server_is_leader 1";
    if (absl::StartsWith(line, "etcd_server_id{")) id = id_after(line, "server_id=\"");
  }
  links = gauge.links_in(response.body);
}

// A message that fails late can leave etcd calling a link down after it has come back. So both ends
// must say so, and a leader's links are known to work from its followers' being up.
bool Attendance::Attendee::is_cut_from(const Attendee& other) const {
  return id != 0 && other.id != 0 && id != other.id && !leads && !other.leads &&
         !links.contains(other.id) && !other.links.contains(id);
}

// Two followers that cannot reach each other are both in a quorum, until their leader stops.
Task<std::vector<meta::Store::Member>> Attendance::call_all() {
  std::vector<Task<meta::Store::Member>> calls;
  calls.reserve(attendees_.size());
  for (Attendee& attendee : attendees_) calls.push_back(call(attendee));
  std::vector<meta::Store::Member> members = co_await gather(env_, std::move(calls));
  if (members.size() == 1) co_return members;

  std::vector<Task<>> questions;
  questions.reserve(attendees_.size());
  for (Attendee& attendee : attendees_) questions.push_back(attendee.ask_for_links());
  co_await run_all(env_, std::move(questions));
  for (size_t i = 0; i < members.size(); ++i) {
    for (const Attendee& other : attendees_) {
      if (attendees_[i].is_cut_from(other)) members[i].unreached.push_back(other.address);
    }
  }
  add_forgotten_voters(members);
  co_return members;
}

// One that has left the configuration, but not etcd, still counts toward the quorum.
void Attendance::add_forgotten_voters(std::vector<meta::Store::Member>& members) const {
  std::set<std::string> present;
  for (const Attendee& attendee : attendees_) {
    if (attendee.id == 0) return;
    present.insert(std::to_string(attendee.id));
    for (const uint64_t id : attendee.links) present.insert(std::to_string(id));
  }
  for (const Membership::Member& each : attendees_.front().roll) {
    if (!each.is_learner && !present.contains(each.id)) members.push_back({.address = each.peer});
  }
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
