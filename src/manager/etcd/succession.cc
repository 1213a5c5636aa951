#include "manager/etcd/succession.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "manager/etcd/transactions.h"
#include "runtime/base/probe.h"

namespace millpond::etcd {
namespace {

constexpr Duration kSlowCommit = 200ms;
constexpr Duration kSlowSync = 50ms;
constexpr int kSlowSyncFactor = 8;
// One hiccup is not enough: the disk must be slow in each of these many trials.
constexpr int kTrials = 2;
constexpr Duration kMemberTimeout = 3s;
constexpr Duration kRestBetweenComparisons = 2s;

}  // namespace

Succession::Succession(Env& env, Options options, Gateway& gateway)
    : env_(env),
      options_(std::move(options)),
      gateway_(gateway),
      http_(env, options_.credentials, {}),
      task_(env) {}

void Succession::note_commit(Duration took) {
  if (took >= kSlowCommit && options_.endpoints.size() > 1 && task_.empty()) {
    task_.spawn(compare_disks());
  }
}

Task<std::optional<Succession::Reading>> Succession::read(std::string endpoint) {
  const std::string url = fmt::format("https://{}/metrics", endpoint);
  const Http::Response response = co_await http_.get(url, 1s);
  if (response.status != 200) co_return std::nullopt;
  Reading reading;
  for (absl::string_view line : absl::StrSplit(response.body, '\n')) {
    bool understood = true;
    if (absl::ConsumePrefix(&line, "etcd_disk_wal_fsync_duration_seconds_sum ")) {
      understood = absl::SimpleAtod(line, &reading.sync_seconds);
    } else if (absl::ConsumePrefix(&line, "etcd_disk_wal_fsync_duration_seconds_count ")) {
      understood = absl::SimpleAtod(line, &reading.syncs);
    } else if (absl::ConsumePrefix(&line, "etcd_server_id{server_id=\"")) {
      understood = absl::SimpleHexAtoi(line.substr(0, line.find('"')), &reading.id);
    }
    if (!understood) co_return std::nullopt;
    reading.leads |= line == "etcd_server_is_leader 1";
    reading.learns |= line == "etcd_server_is_learner 1";
  }
  co_return reading;
}

Task<Succession::Readings> Succession::read_all() {
  std::vector<Task<std::optional<Reading>>> reads;
  reads.reserve(options_.endpoints.size());
  for (const std::string& endpoint : options_.endpoints) reads.push_back(read(endpoint));
  return gather(env_, std::move(reads));
}

Task<> Succession::compare_disks() {
  std::map<size_t, Duration> least;  // of each member's mean sync in a trial
  Readings last = co_await read_all();
  for (int trial = 0; trial < kTrials; ++trial) {
    co_await attempt(commit_nothing(gateway_, kMemberTimeout));
    Readings next = co_await read_all();
    for (size_t i = 0; i < next.size(); ++i) {
      if (!last[i] || !next[i] || next[i]->learns || next[i]->syncs <= last[i]->syncs) continue;
      const Duration mean = from_seconds((next[i]->sync_seconds - last[i]->sync_seconds) /
                                         (next[i]->syncs - last[i]->syncs));
      least[i] = std::min(least.try_emplace(i, mean).first->second, mean);
    }
    last = std::move(next);
  }
  std::erase_if(least, [&](const auto& each) { return !last[each.first]; });
  const auto best = std::ranges::min_element(least, {}, [](auto& each) { return each.second; });
  for (const auto& [member, sync] : least) {
    if (sync < std::max(kSlowSync, kSlowSyncFactor * best->second)) continue;
    const bool in_use = gateway_.current() == member;
    if (!in_use && !last[member]->leads) continue;
    spdlog::warn("the member of etcd at {} takes {:.0f} ms to sync: turning to the one at {}",
                 options_.endpoints[member], in_ms(sync), options_.endpoints[best->first]);
    if (in_use) gateway_.turn_to(best->first);
    if (last[member]->leads) co_await attempt(hand_over(member, last[best->first]->id));
  }
  co_await env_.sleep(kRestBetweenComparisons);
}

// Several managers may ask. A member that no longer leads refuses.
Task<> Succession::hand_over(size_t from, uint64_t to) {
  Gateway leader(env_, {options_.endpoints[from]}, options_.credentials);
  co_await leader.call("maintenance/transfer-leadership", fmt::format(R"({{"targetID":"{}"}})", to),
                       kMemberTimeout);
  probe("etcd.leader_replaced");
}

}  // namespace millpond::etcd
