#include "manager/store/versions.h"

#include <algorithm>

namespace millpond::manager {
namespace {

constexpr size_t kChangeBytesAtOnce = size_t{1} << 20;

// With what it takes to keep it.
size_t cost_of(const std::string& key, const std::optional<std::string>& value) {
  return 128 + key.size() + (value ? value->size() : 0);
}

}  // namespace

Versions::Versions(Revision revision) : Versions(revision, Limits()) {}

Versions::Versions(Revision revision, Limits limits)
    : limits_(limits),
      first_(revision),
      revision_(revision),
      names_from_(revision),
      values_from_(revision) {}

void Versions::load(pb::Entry entry) {
  records_.try_emplace(records_.end(), entry.key())
      ->second.push_back({entry.revision(), std::move(*entry.mutable_value())});
}

void Versions::apply(pb::Change change) {
  revision_ = change.revision();
  for (pb::Entry& put : *change.mutable_puts()) {
    this->change(put.key(), std::move(*put.mutable_value()));
  }
  for (const std::string& key : change.erases()) this->change(key, std::nullopt);
  while (former_bytes_ > limits_.former_bytes) forget_oldest_value();
  for (; changed_.size() > limits_.changed_keys; changed_.pop_front()) {
    names_from_ = changed_.front().revision;
  }
}

void Versions::change(std::string key, std::optional<std::string> value) {
  History& history = records_[key];
  if (!history.empty()) {
    former_bytes_ += cost_of(key, history.back().value);
    replaced_.push_back({revision_, key});
  }
  history.push_back({revision_, std::move(value)});
  changed_.push_back({revision_, std::move(key)});
}

void Versions::forget_oldest_value() {
  const auto record = records_.find(replaced_.front().key);
  values_from_ = replaced_.front().revision;
  replaced_.pop_front();
  History& history = record->second;
  former_bytes_ -= cost_of(record->first, history.front().value);
  history.erase(history.begin());
  if (history.size() > 1) return;
  history.shrink_to_fit();
  if (!history.front().value) records_.erase(record);
}

const std::string* Versions::value_at(const History& history, Revision revision,
                                      Revision* changed) {
  const auto* later = std::ranges::upper_bound(history, revision, {}, &Version::revision);
  if (later == history.begin() || !std::prev(later)->value) return nullptr;
  if (changed != nullptr) *changed = std::prev(later)->revision;
  return &*std::prev(later)->value;
}

std::optional<pb::Entry> Versions::find(const std::string& key,
                                        std::optional<Revision> written) const {
  pb::KeyRange range;
  range.set_begin(key);
  pb::RangeResult result;
  read(range, written.value_or(revision_), result);
  if (result.entries().empty() || (written && result.entries(0).revision() != *written))
    return std::nullopt;
  return std::move(*result.mutable_entries(0));
}

std::optional<pb::ReadReply> Versions::read(const pb::ReadRequest& request) const {
  // If it is from before a recovery, the store leaves nothing out.
  const auto is_too_early = [this](const pb::KeyRange& range) {
    return range.changed_after() != 0 && range.changed_after() < first_;
  };
  if (request.revision() < values_from_ || request.revision() > revision_ ||
      request.ranges_size() > meta::kMaxOperations ||
      std::ranges::any_of(request.ranges(), is_too_early)) {
    return std::nullopt;
  }
  pb::ReadReply reply;
  reply.set_revision(request.revision());
  for (const pb::KeyRange& range : request.ranges()) {
    read(range, request.revision(), *reply.add_results());
  }
  return reply;
}

void Versions::read(const pb::KeyRange& range, Revision revision, pb::RangeResult& result) const {
  const std::string end = range.end().empty() ? range.begin() + '\0' : range.end();
  const bool counts = range.changed_after() != 0;
  for (auto at = records_.lower_bound(range.begin()); at != records_.end() && at->first < end;
       ++at) {
    Revision changed = 0;
    const std::string* value = value_at(at->second, revision, &changed);
    if (value == nullptr) continue;
    if (counts) result.set_count(result.count() + 1);
    if (counts && changed <= range.changed_after()) continue;
    if (range.limit() != 0 && std::cmp_equal(result.entries_size(), range.limit())) {
      result.set_more(true);
      if (!counts) return;
      continue;
    }
    pb::Entry& entry = *result.add_entries();
    entry.set_key(at->first);
    entry.set_value(*value);
    entry.set_revision(changed);
  }
}

std::optional<meta::Store::Keys> Versions::changed_keys(const pb::ChangeQuery& query) const {
  if (query.after() < names_from_ || query.through() > revision_) return std::nullopt;
  meta::Store::Keys keys;
  for (auto at = std::ranges::upper_bound(changed_, query.after(), {}, &Changed::revision);
       at != changed_.end() && at->revision <= query.through(); ++at) {
    if (at->key.starts_with(query.prefix())) keys.push_back(at->key);
  }
  return keys;
}

std::optional<pb::Changes> Versions::changes(Revision after) const {
  if (after < std::max(names_from_, values_from_) || after >= revision_) return std::nullopt;
  pb::Changes changes;
  auto at = std::ranges::upper_bound(changed_, after, {}, &Changed::revision);
  for (size_t bytes = 0; after < revision_ && bytes < kChangeBytesAtOnce;) {
    pb::Change& change = *changes.add_changes();
    change.set_revision(++after);
    for (; at != changed_.end() && at->revision == after; ++at) {
      if (const std::string* value = value_at(records_.at(at->key), after)) {
        pb::Entry& put = *change.add_puts();
        put.set_key(at->key);
        put.set_value(*value);
        bytes += value->size();
      } else {
        change.add_erases(at->key);
      }
    }
  }
  return changes;
}

}  // namespace millpond::manager
