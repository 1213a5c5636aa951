#include <algorithm>

#include "protocol/meta/client.h"
#include "protocol/meta/pages.h"
#include "protocol/meta/retry.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::meta {
namespace {

constexpr size_t kParallelReads = 8;
constexpr uint32_t kPageEntries = 500;

Task<pb::ReadReply> read_after_commits(Store& store, pb::ReadRequest request) {
  pb::CommitRequest nothing;
  nothing.set_urgent(request.urgent());
  const Revision latest = (co_await store.commit(std::move(nothing))).revision();
  pb::ReadReply reply = co_await store.read(std::move(request));
  if (reply.revision() >= latest) co_return reply;
  probe("meta.stale_read_refused");
  throw Error(Code::kUnavailable, "etcd answered from revision {}, and is at {}", reply.revision(),
              latest);
}

}  // namespace

pb::KeyRange prefix_range(std::string prefix) {
  pb::KeyRange range;
  range.set_end(prefix + '\xff');  // keys are ASCII
  range.set_begin(std::move(prefix));
  return range;
}

// A manager that finds the store restored rewrites the record, unless deletion is stopped already.
uint64_t history_of(const pb::Entry& cluster) {
  pb::Cluster record;
  decode_value(cluster, record);
  return record.deletion_stopped() ? 0 : mix(commit_of(cluster), cluster.revision()) | 1;
}

Task<Bookmark> Reader::bookmark() {
  if (!history_) {
    const auto found = co_await get_entries({cluster_key().text});
    history_ = found.front() ? history_of(*found.front()) : 0;
  }
  co_return {*history_, revision_};
}

Task<std::optional<Store::Keys>> Reader::changed_keys(std::string prefix, Bookmark since) {
  const Bookmark now = co_await bookmark();
  if (now.history == 0 || now.history != since.history) co_return std::nullopt;
  if (now.revision == since.revision) co_return Store::Keys();
  pb::ChangeQuery query;
  query.set_history(now.history);
  query.set_after(std::min(since.revision, now.revision));
  query.set_through(std::max(since.revision, now.revision));
  query.set_prefix(std::move(prefix));
  std::optional<Store::Keys> keys = co_await client_.store.changed_keys(std::move(query));
  if (keys) {
    std::ranges::sort(*keys);
    keys->erase(std::ranges::unique(*keys).begin(), keys->end());
  }
  co_return keys;
}

Task<std::optional<std::vector<pb::Entry>>> Reader::changes(std::string prefix, Bookmark since) {
  const std::optional<Store::Keys> keys = co_await changed_keys(prefix, since);
  if (!keys) co_return std::nullopt;
  auto found = co_await get_entries(*keys);
  std::vector<pb::Entry> entries(keys->size());
  for (size_t i = 0; i < entries.size(); ++i) {
    if (found[i]) entries[i] = std::move(*found[i]);
    entries[i].set_key((*keys)[i]);
  }
  co_return entries;
}

Task<bool> Reader::follow(std::string prefix, Bookmark& since, std::function<void()> begin_again,
                          std::function<void(const pb::Entry&)> visit) {
  const std::optional<std::vector<pb::Entry>> changed = co_await changes(prefix, since);
  since = {};
  if (changed) {
    std::ranges::for_each(*changed, visit);
  } else {
    begin_again();
    co_await scan_entries(std::move(prefix), std::move(visit));
  }
  since = co_await bookmark();
  co_return !changed;
}

Task<pb::ReadReply> Reader::read(pb::ReadRequest request) {
  request.set_urgent(urgency_ == Urgency::kUrgent);
  request.set_can_wait(urgency_ == Urgency::kAtLeisure);
  for (Retry retry(client_, urgency_);;) {
    request.set_revision(revision_);
    Result<pb::ReadReply> reply =
        co_await attempt(certain_ && revision_ == 0 ? read_after_commits(client_.store, request)
                                                    : client_.store.read(request));
    if (!reply) {
      co_await retry.after(reply.error());
      continue;
    }
    if (reply->results_size() != request.ranges_size()) {
      throw Error(Code::kDamaged, "the metadata store answered a different read");
    }
    if (revision_ == 0) revision_ = reply->revision();
    // An overlapping call may have fixed another revision meanwhile.
    if (request.revision() != 0 || reply->revision() == revision_) co_return std::move(*reply);
  }
}

std::optional<std::vector<std::optional<pb::Entry>>> Reader::recall(
    const std::vector<std::string>& keys) const {
  if (!known_) return std::nullopt;
  std::vector<std::optional<pb::Entry>> entries;
  for (const std::string& key : keys) {
    const auto found = std::ranges::find(known_->entries(), key, &pb::Entry::key);
    if (found == known_->entries().end()) return std::nullopt;
    entries.push_back(found->revision() == 0 ? std::nullopt : std::optional(*found));
  }
  return entries;
}

Task<std::vector<std::optional<pb::Entry>>> Reader::get_entries(std::vector<std::string> keys) {
  if (auto known = recall(keys)) co_return std::move(*known);
  std::vector<pb::ReadRequest> requests(ceil_div(keys.size(), kMaxOperations));
  for (size_t i = 0; i < keys.size(); ++i) {
    requests[i / kMaxOperations].add_ranges()->set_begin(std::move(keys[i]));
  }
  std::vector<Task<pb::ReadReply>> reads;
  reads.reserve(requests.size());
  for (pb::ReadRequest& request : requests) reads.push_back(read(std::move(request)));

  std::vector<std::optional<pb::Entry>> entries;
  entries.reserve(keys.size());
  for (pb::ReadReply& reply : co_await gather(client_.env, std::move(reads), kParallelReads)) {
    for (pb::RangeResult& result : *reply.mutable_results()) {
      entries.emplace_back();
      if (!result.entries().empty()) entries.back() = std::move(*result.mutable_entries(0));
    }
  }
  co_return entries;
}

Task<std::vector<pb::Entry>> Reader::list_entries(std::string prefix) {
  std::vector<pb::Entry> entries;
  co_await scan_entries(std::move(prefix),
                        [&](const pb::Entry& entry) { entries.push_back(entry); });
  co_return entries;
}

Task<> Reader::scan_entries(std::string prefix, std::function<void(const pb::Entry&)> visit) {
  if (prefix == disks().text || prefix == layers().text || prefix == all_snapshots().text)
    probe("meta.long_listing");
  pb::KeyRange all = prefix_range(prefix);
  all.set_limit(prefix.empty() ? Pages::kKeys : kPageEntries);
  for (Pages pages(std::move(all)); !pages.is_over();) {
    const pb::ReadReply reply = co_await read(pages.request());
    std::ranges::for_each(reply.results(0).entries(), std::cref(visit));
    pages.turn(reply.results(0));
  }
}

}  // namespace millpond::meta
