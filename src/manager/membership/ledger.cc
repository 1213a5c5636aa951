#include "manager/membership/ledger.h"

#include <algorithm>
#include <iterator>

namespace millpond::manager {
namespace {

// 15 MiB, and two minutes of one manager's share of the largest storm. That is longer than a
// cleaner rests after it has read every record, or it would have to do so each time.
constexpr size_t kMostKeys = 160'000;

}  // namespace

void Ledger::set_history(uint64_t history) {
  if (std::exchange(history_, history) == history) return;
  lines_.clear();
  keys_ = 0;
}

void Ledger::note(uint64_t history, meta::Store::Keys keys, const pb::CommitReply& reply) {
  if (history == 0 || history != history_ || reply.makers() == 0) return;
  Line& line =
      lines_.try_emplace(reply.revision(), Line{.commits_awaited = reply.makers()}).first->second;
  --line.commits_awaited;
  keys_ += keys.size();
  std::ranges::move(keys, std::back_inserter(line.keys));
  for (; keys_ > kMostKeys; lines_.erase(lines_.begin())) {
    keys_ -= lines_.begin()->second.keys.size();
  }
}

pb::ChangeList Ledger::answer(const pb::ChangeQuery& query) const {
  pb::ChangeList list;
  if (query.history() != history_) return list;
  for (auto at = lines_.upper_bound(query.after());
       at != lines_.end() && at->first <= query.through(); ++at) {
    if (at->second.commits_awaited != 0) continue;
    list.add_revisions(at->first);
    for (const std::string& key : at->second.keys) {
      if (key.starts_with(query.prefix())) list.add_keys(key);
    }
  }
  return list;
}

std::optional<meta::Store::Keys> Ledger::combine(const pb::ChangeQuery& query,
                                                 std::span<pb::ChangeList> answers) {
  std::vector<Revision> revisions;
  meta::Store::Keys keys;
  for (pb::ChangeList& answer : answers) {
    revisions.insert(revisions.end(), answer.revisions().begin(), answer.revisions().end());
    std::ranges::move(*answer.mutable_keys(), std::back_inserter(keys));
  }
  // One manager may be listed under two addresses.
  std::ranges::sort(revisions);
  const auto distinct = std::ranges::unique(revisions).begin() - revisions.begin();
  if (distinct != query.through() - query.after()) return std::nullopt;
  return keys;
}

}  // namespace millpond::manager
