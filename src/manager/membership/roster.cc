#include "manager/membership/roster.h"

#include <algorithm>

namespace millpond::manager {
namespace {

constexpr Duration kInspectionInterval = 1s;
constexpr Duration kRereadInterval = 5s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kLeastPause = 10ms;

const std::string& key_in(const pb::Node& node) { return node.name(); }
GroupId key_in(const meta::Versioned<pb::Group>& group) { return group.record.id(); }

template <class Item>
void put_in_order(std::vector<Item>& items, Item item) {
  const auto place = std::ranges::lower_bound(items, key_in(item), {},
                                              [](const Item& each) { return key_in(each); });
  if (place != items.end() && key_in(*place) == key_in(item)) {
    *place = std::move(item);
  } else {
    items.insert(place, std::move(item));
  }
}

template <class Record>
std::vector<meta::Versioned<Record>> decode_all(const pb::RangeResult& result) {
  std::vector<meta::Versioned<Record>> records;
  for (const pb::Entry& entry : result.entries()) {
    records.emplace_back().revision = entry.revision();
    meta::decode_value(entry, records.back().record);
  }
  return records;
}

}  // namespace

const pb::Hand* hand_in(const pb::Assignment& assignment, const std::string& host) {
  const auto found = std::ranges::lower_bound(assignment.hands(), host, {}, &pb::Hand::host);
  return found == assignment.hands().end() || found->host() != host ? nullptr : &*found;
}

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
    if (!std::exchange(wanted_, false) && records_.revision != 0 &&
        records_.revision == store_.lately()) {
      due = env_.now() + kRereadInterval;
      continue;
    }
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
  const uint32_t leap = store_.leap();
  meta::Reader reader({env_, store_, 0s}, meta::Urgency::kUrgent);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster) throw Error(Code::kUnavailable, "the cluster's record is missing");
  // The revisions of a store that has gone back mean something else. Its record then changes, or
  // else says so already.
  const bool continuous = cluster->revision == cluster_revision_ &&
                          !cluster->record.deletion_stopped() &&
                          reader.revision() >= records_.revision;
  if (!continuous || !co_await read_changes(reader)) {
    cluster_revision_ = 0;
    co_await read_all(reader, cluster->record);
    cluster_revision_ = cluster->revision;
  }
  records_.revision = reader.revision();
  records_.leap = leap;
  last_loaded_ = number;
  changed_.notify_all();
}

Task<> Roster::read_all(meta::Reader& reader, pb::Cluster cluster) {
  Records next{.revision = reader.revision(),
               .edition = records_.edition + 1,
               .cluster = std::move(cluster)};
  for (auto& node : co_await reader.list(meta::nodes()))
    next.nodes.push_back(std::move(node.record));
  for (auto& host : co_await reader.list(meta::hosts()))
    next.hosts[host.record.name()] = host.record;
  next.groups = co_await reader.list(meta::groups());
  if (auto assignment = co_await reader.get(meta::assignment_key()))
    next.assignment = std::move(*assignment);
  records_ = std::move(next);
}

// False if a record has been erased, which only the counts of the keys show.
Task<bool> Roster::read_changes(meta::Reader& reader) {
  if (reader.revision() == records_.revision) co_return true;
  pb::ReadRequest request;
  for (const std::string& prefix :
       {meta::nodes().text, meta::hosts().text, meta::groups().text, meta::assignment_key().text}) {
    (*request.add_ranges() = meta::prefix_range(prefix)).set_changed_after(records_.revision);
  }
  const pb::ReadReply reply = co_await reader.read(std::move(request));
  auto nodes = decode_all<pb::Node>(reply.results(0));
  auto hosts = decode_all<pb::Host>(reply.results(1));
  auto groups = decode_all<pb::Group>(reply.results(2));
  auto assignments = decode_all<pb::Assignment>(reply.results(3));
  const auto fits = [&](int result, size_t known, ptrdiff_t added) {
    return known + added == reply.results(result).count();
  };
  const auto is_new_node = [&](const auto& node) {
    return !std::ranges::binary_search(records_.nodes, node.record.name(), {}, &pb::Node::name);
  };
  const auto is_new_host = [&](const auto& each) { return host(each.record.name()) == nullptr; };
  // A new group changes the cluster's record, and none is ever erased.
  if (!fits(0, records_.nodes.size(), std::ranges::count_if(nodes, is_new_node)) ||
      !fits(1, records_.hosts.size(), std::ranges::count_if(hosts, is_new_host)) ||
      !fits(2, records_.groups.size(), 0)) {
    co_return false;
  }
  if (nodes.size() + hosts.size() + groups.size() + assignments.size() != 0) ++records_.edition;
  if (!assignments.empty()) records_.assignment = std::move(assignments.front());
  for (auto& node : nodes) put_in_order(records_.nodes, std::move(node.record));
  for (auto& each : hosts) records_.hosts[each.record.name()] = each.record;
  for (auto& group : groups) put_in_order(records_.groups, std::move(group));
  records_.revision = reader.revision();
  co_return true;
}

}  // namespace millpond::manager
