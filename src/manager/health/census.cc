#include "manager/health/census.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "protocol/meta/attachments.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/obstacle.h"
#include "protocol/meta/skipping.h"
#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {
namespace {

// Well within the time for which the manager knows what has changed. What has changed since is
// read while somebody waits.
constexpr Duration kFollowInterval = 1s;
constexpr int kRestPerReading = 5;

}  // namespace

bool Census::Tally::add(const std::string& name) {
  if (disks++ != 0 && example <= name) return false;
  example = name;
  return true;
}

Census::Census(Context& context)
    : context_(context),
      updates_(context.env(), [this] { return read_changes(); }),
      tasks_(context.env()) {
  tasks_.spawn(keep_following());
}

Task<> Census::keep_following() {
  Env& env = context_.env();
  UsualTime reading;
  for (bool read_all_before = false;;) {
    co_await env.sleep(kFollowInterval);
    if (read_at_.revision != 0 && read_at_.revision == context_.roster.lately()) continue;
    const Time began = env.now();
    const uint64_t readings = readings_;
    if (!co_await attempt(update())) continue;
    // Twice in a row means that the manager cannot tell what changes, for now.
    const bool read_all = readings_ != readings;
    read_all_before = read_all && !read_all_before;
    if (read_all && !read_all_before)
      co_await env.sleep(kRestPerReading * reading.after(env.now() - began));
  }
}

Task<> Census::read_changes() {
  meta::Reader reader(context_.meta);
  const bool read_all = co_await reader.follow(
      meta::disks().text, read_at_, [this] { ++readings_; }, std::bind_front(&Census::take, this));
  if (!read_all) co_return;
  probe("manager.census_read_all");
  absl::erase_if(disks_, [this](const auto& each) { return each.second.reading != readings_; });
}

void Census::take(const pb::Entry& entry) {
  if (entry.revision() == 0) {
    disks_.erase(entry.key());
    return;
  }
  meta::decode_value(entry, record_);
  Summary& disk = disks_[entry.key()];
  disk.reading = readings_;
  disk.name = record_.name();
  disk.size = record_.removed() ? 0 : record_.size();
  disk.owner = record_.owner().empty() ? std::nullopt : std::optional(record_.owner_session());
  if (meta::has_lost_owner_to_leap(record_)) disk.owner = 0;
  disk.lost = !record_.loss().empty();
  disk.first_key = !record_.owner().empty() && record_.tenant() == 0;
  disk.doubtful = record_.doubtful_term() != 0 && !meta::is_gone(record_);
  disk.trouble = disk.lost ? record_.loss() : meta::obstacle_of(record_);
  disk.awaits_log = meta::awaits_log(record_);
  disk.users.clear();
  for (const pb::Attachment& each : record_.attachments()) {
    if (meta::is_in_use(record_, each)) disk.users.push_back(absl::HashOf(each.client().host()));
  }
  disk.logs.clear();
  for (const pb::Epoch& epoch : record_.epochs()) {
    for (const pb::Member& member : epoch.members()) {
      if (member.needless()) continue;
      const std::pair log(member.node(), absl::HashOf(member.boot()));
      if (std::ranges::count(disk.logs, log) == 0) disk.logs.push_back(log);
    }
  }
  std::ranges::sort(disk.logs);
}

Census::Count Census::count() const {
  absl::flat_hash_set<size_t> boots;
  for (const pb::Node& node : context_.roster.records().nodes) {
    if (context_.liveness.node_up(node.boot())) boots.insert(absl::HashOf(node.boot()));
  }
  absl::flat_hash_set<SessionId> sessions;
  for (const auto& [name, host] : context_.roster.records().hosts) {
    if (context_.liveness.host_up(host.session())) sessions.insert(host.session());
  }
  const auto is_up = [&](const auto& log) { return boots.contains(log.second); };

  Count count;
  absl::flat_hash_set<size_t> users;
  absl::flat_hash_set<NodeId> awaited;
  for (const auto& [key, disk] : disks_) {
    count.provisioned_bytes += disk.size;
    users.insert(disk.users.begin(), disk.users.end());
    for (size_t i = 0; i < disk.logs.size(); ++i) {
      const NodeId node = disk.logs[i].first;
      if (i == 0 || disk.logs[i - 1].first != node) ++count.log_disks[node];
    }
    if (disk.lost) {
      if (count.lost.add(disk.name)) count.loss = disk.trouble;
      continue;
    }
    if (disk.first_key) count.first_key.add(disk.name);
    if (disk.doubtful) count.doubtful.add(disk.name);
    if (disk.awaits_log) {
      if (count.shut.add(disk.name)) count.wait = disk.trouble;
      for (const auto& [node, boot] : disk.logs) awaited.insert(node);
      continue;
    }
    if (!disk.trouble.empty() && count.stuck.add(disk.name)) count.obstacle = disk.trouble;
    if (!std::ranges::all_of(disk.logs, is_up)) count.exposed.add(disk.name);
    if (disk.owner && !sessions.contains(*disk.owner)) count.stranded.add(disk.name);
  }
  for (const pb::Node& node : context_.roster.records().nodes) {
    if (!awaited.contains(node.id()) || context_.liveness.node_up(node.boot())) continue;
    if (!node.is_skipped()) count.awaited.insert(meta::machine_of(node));
  }
  for (const auto& [name, host] : context_.roster.records().hosts) {
    if (users.contains(absl::HashOf(name))) count.needed_hosts.insert(name);
  }
  return count;
}

}  // namespace millpond::manager
