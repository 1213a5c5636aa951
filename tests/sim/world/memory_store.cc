#include "sim/world/memory_store.h"

#include <set>

#include "runtime/io/sync.h"

#include "protocol/keys/secret.h"

namespace millpond::sim {

namespace {

constexpr size_t kMaxRequestBytes = 3 * kMiB / 2;

void check_limits(const pb::CommitRequest& request) {
  const int changes = request.puts_size() + request.erases_size();
  if (request.compares_size() > meta::kMaxOperations || changes > meta::kMaxOperations) {
    throw Error(Code::kInvalid, "too many operations in a commit");
  }
  if (request.ByteSizeLong() > kMaxRequestBytes)
    throw Error(Code::kInvalid, "a commit is too large");
  std::set<std::string_view> keys(request.erases().begin(), request.erases().end());
  for (const pb::Entry& put : request.puts()) {
    if (!keys.insert(put.key()).second) {
      throw Error(Code::kInvalid, "a commit changes {} twice", put.key());
    }
  }
  if (keys.contains("")) throw Error(Code::kInvalid, "a key is empty");
}

}  // namespace

Task<> MemoryStore::travel(double loss_rate) {
  if (world_.now() < leaderless_until) {
    constexpr Duration kNoticeTime = 200ms;
    co_await world_.sleep(std::min(timeout, leaderless_until - world_.now() + kNoticeTime));
    throw Error(Code::kUnavailable, "the metadata store has lost its leader");
  }
  const bool lost = !available || is_damaged_ || world_.random().chance(loss_rate);
  co_await world_.sleep(lost ? timeout : world_.random().draw(latency));
  if (lost) throw Error(Code::kUnavailable, "the metadata store did not answer");
}

Task<pb::ReadReply> MemoryStore::read(pb::ReadRequest request) {
  ++reads;
  co_await travel(lost_request_rate);
  if (stale_at && request.revision() == 0) request.set_revision(*stale_at);
  pb::ReadReply reply = read_now(request);
  for (const pb::KeyRange& range : request.ranges()) {
    if (!keys_passed || range.end() <= range.begin()) continue;
    *keys_passed += std::distance(keys_.lower_bound(range.begin()), keys_.lower_bound(range.end()));
  }
  co_await travel(lost_reply_rate);
  co_return reply;
}

Task<pb::DerivedKeys> MemoryStore::derive_keys(pb::KeyNames names) {
  ++key_calls;
  co_await travel(lost_request_rate);
  pb::DerivedKeys reply;
  for (const pb::KeyName& name : names.names()) {
    pb::DerivedKey& key = *reply.add_keys();
    key.set_refusal("there is no such tenant");
    if (packing::customer_of(name.tenant()) % 2 == 0) key = keys::derive_key(keys::Secret{1}, name);
  }
  co_return reply;
}

Task<pb::CommitReply> MemoryStore::commit(pb::CommitRequest request) {
  check_limits(request);
  Random& random = world_.random();
  if (!available || is_damaged_ || world_.now() < leaderless_until ||
      random.chance(lost_request_rate)) {
    co_await travel(1);
  }

  if (request.can_wait()) co_await world_.sleep(meta::kLeisure - world_.now() % meta::kLeisure);
  if (time_for_a_commit > 0s) {
    Duration& turn = busy_until_[request.urgent()];
    turn = std::max(turn, world_.now()) + time_for_a_commit;
    co_await world_.sleep(turn - world_.now());
  }

  // From here the commit goes ahead, even if its caller dies.
  const bool late = random.chance(late_commit_rate);
  const Promise<pb::CommitReply> applied;
  world_.after(late ? timeout + random.between(0ns, lateness) : random.draw(latency),
               [self = std::weak_ptr(self_), request = std::move(request), applied] {
                 if (const auto store = self.lock()) applied.set((*store)->commit_now(request));
               });
  if (late) co_await travel(1);
  pb::CommitReply reply = co_await applied.get();
  co_await travel(lost_reply_rate);
  co_return reply;
}

Task<std::optional<meta::Store::Keys>> MemoryStore::changed_keys(pb::ChangeQuery query) {
  if (query.after() < compacted_) co_return std::nullopt;
  const auto is_covered = [&](const Version& version) {
    return version.revision > query.after() && version.revision <= query.through();
  };
  Keys keys;
  for (const auto& [key, history] : keys_) {
    if (key.starts_with(query.prefix()) && std::ranges::any_of(history, is_covered)) {
      keys.push_back(key);
    }
  }
  co_return keys;
}

// They are on their way before anyone asks.
Task<pb::Changes> MemoryStore::changes(int64_t after) {
  co_await travel(after < revision_ ? lost_reply_rate : 1);
  if (after < compacted_) throw Error(Code::kStale, "revision {} is not kept", after);
  pb::Changes changes;
  changes.set_session(session_);
  for (auto at = changed_.upper_bound(after); at != changed_.end(); ++at) {
    if (lost_change_rate > 0 && world_.random().chance(lost_change_rate)) continue;
    pb::Change& change = *changes.add_changes();
    ++changes_told;
    change.set_revision(at->first);
    for (const std::string& key : at->second) {
      if (const Version* version = version_at(keys_.at(key), at->first)) {
        pb::Entry& put = *change.add_puts();
        put.set_key(key);
        put.set_value(*version->value);
      } else {
        change.add_erases(key);
      }
    }
  }
  co_return changes;
}

void MemoryStore::put_back(Copy copy) {
  is_damaged_ = copy.is_damaged;
  keys_ = std::move(copy.keys);
  revision_ = copy.revision;
  compacted_ = copy.compacted;
  ++session_;
  changed_.clear();
  for (const auto& [key, history] : keys_) {
    for (const Version& version : history) changed_[version.revision].insert(key);
  }
}

const MemoryStore::Version* MemoryStore::version_at(const History& history, Revision revision) {
  const auto later = std::ranges::upper_bound(history, revision, {}, &Version::revision);
  return later != history.begin() && std::prev(later)->value ? &*std::prev(later) : nullptr;
}

Revision MemoryStore::last_change(const std::string& key) const {
  const auto it = keys_.find(key);
  return it != keys_.end() && it->second.back().value ? it->second.back().revision : 0;
}

pb::ReadReply MemoryStore::read_now(const pb::ReadRequest& request) const {
  if (request.ranges_size() > meta::kMaxOperations) throw Error(Code::kInvalid, "too many ranges");
  const Revision revision = request.revision() != 0 ? request.revision() : revision_;
  if (revision < compacted_ || revision > revision_) {
    throw Error(Code::kStale, "revision {} is not kept", revision);
  }
  pb::ReadReply reply;
  reply.set_revision(revision);
  for (const pb::KeyRange& range : request.ranges()) {
    pb::RangeResult& result = *reply.add_results();
    const std::string end = range.end().empty() ? range.begin() + '\0' : range.end();
    for (auto it = keys_.lower_bound(range.begin()); it != keys_.end() && it->first < end; ++it) {
      const Version* version = version_at(it->second, revision);
      if (version == nullptr) continue;
      if (range.changed_after() != 0) result.set_count(result.count() + 1);
      if (version->revision <= range.changed_after()) continue;
      if (range.limit() != 0 && std::cmp_equal(result.entries_size(), range.limit())) {
        result.set_more(true);
        break;
      }
      pb::Entry& entry = *result.add_entries();
      entry.set_key(it->first);
      entry.set_value(*version->value);
      entry.set_revision(version->revision);
    }
  }
  return reply;
}

pb::CommitReply MemoryStore::commit_now(const pb::CommitRequest& request) {
  check_limits(request);
  pb::CommitReply reply;
  reply.set_applied(std::ranges::all_of(request.compares(), [&](const pb::Compare& compare) {
    return last_change(compare.key()) == compare.revision();
  }));
  if (reply.applied()) {
    const Revision next = revision_ + 1;
    const auto change = [&](const std::string& key, std::optional<std::string> value) {
      keys_[key].push_back({next, std::move(value)});
      changed_[next].insert(key);
      revision_ = next;
    };
    for (const pb::Entry& put : request.puts()) change(put.key(), put.value());
    for (const std::string& key : request.erases()) {
      if (last_change(key) != 0) change(key, std::nullopt);
    }
    reply.set_makers(revision_ == next ? 1 : 0);
    if (on_commit && revision_ == next) on_commit(request);
  }
  reply.set_revision(revision_);
  return reply;
}

void MemoryStore::compact(Revision revision) {
  compacted_ = std::clamp(revision, compacted_, revision_);
  changed_.erase(changed_.begin(), changed_.upper_bound(compacted_));
  for (auto it = keys_.begin(); it != keys_.end();) {
    History& history = it->second;
    auto kept = std::ranges::upper_bound(history, compacted_, {}, &Version::revision);
    if (version_at(history, compacted_) != nullptr) --kept;
    history.erase(history.begin(), kept);
    it = history.empty() ? keys_.erase(it) : std::next(it);
  }
}

}  // namespace millpond::sim
