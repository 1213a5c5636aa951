#include "manager/membership/roster.h"

#include <algorithm>

namespace millpond::manager {
namespace {

constexpr Duration kInspectionInterval = 1s;
constexpr Duration kRereadInterval = 5s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kLeastPause = 10ms;

}  // namespace

Roster::Roster(Env& env, WatchedStore& store) : env_(env), store_(store), tasks_(env) {
  tasks_.spawn(inspect_store());
  tasks_.spawn(follow());
}

const pb::Host* Roster::host(const std::string& name) const {
  const auto found = records_.hosts.find(name);
  return found == records_.hosts.end() ? nullptr : &found->second;
}

void Roster::want(Revision revision) {
  if (revision != 0 && revision <= records_.revision) return;
  wanted_ = true;
  wake_.notify_all();
}

Task<> Roster::refresh(Duration limit) {
  const Time deadline = env_.now() + limit;
  const uint64_t earlier = loads_begun_;
  want(0);
  while (last_loaded_ <= earlier) {
    if (!co_await changed_.wait_until(deadline)) {
      throw Error(Code::kUnavailable, "etcd does not answer");
    }
  }
}

Task<> Roster::inspect_store() {
  for (;;) {
    const Result<> result = co_await attempt(store_.inspect());
    if (result) wake_.notify_all();
    co_await env_.sleep(result ? kInspectionInterval : kRetryPause);
  }
}

Task<> Roster::follow() {
  for (Time due = env_.now();;) {
    while (!wanted_ && env_.now() < due) co_await wake_.wait_until(due);
    wanted_ = false;
    const Time began = env_.now();
    if (co_await attempt(load())) {
      due = env_.now() + kRereadInterval;
      // Changes that come in a burst, as when 400 hosts start, share their reads.
      co_await env_.sleep(std::clamp(env_.now() - began, kLeastPause, kRetryPause));
    } else {
      wanted_ = true;
      co_await env_.sleep(records_.revision == 0 ? kLeastPause : kRetryPause);
    }
  }
}

Task<> Roster::load() {
  const uint64_t number = ++loads_begun_;
  meta::Reader reader({env_, store_, 0s}, meta::Urgency::kUrgent);
  Records next;
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster) throw Error(Code::kUnavailable, "the cluster's record is missing");
  next.cluster = cluster->record;
  for (auto& node : co_await reader.list(meta::nodes()))
    next.nodes.push_back(std::move(node.record));
  for (auto& host : co_await reader.list(meta::hosts()))
    next.hosts[host.record.name()] = host.record;
  next.groups = co_await reader.list(meta::groups());
  next.revision = reader.revision();
  records_ = std::move(next);
  last_loaded_ = number;
  changed_.notify_all();
}

}  // namespace millpond::manager
