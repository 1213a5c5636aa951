#include "manager/store/rebased_store.h"

#include <algorithm>

#include "runtime/base/bytes.h"

namespace millpond::manager {
namespace {

// The tag of a fixed64 with the number 2047.
constexpr std::string_view kRevisionTag = "\xf9\x7f";
constexpr size_t kEmbeddedBytes = kRevisionTag.size() + sizeof(Revision);
// That of an empty store, so no key has it.
constexpr Revision kNoKeysRevision = 1;

}  // namespace

void embed_revision(pb::Entry& entry) {
  const Revision revision = entry.revision();
  entry.mutable_value()->append(kRevisionTag);
  entry.mutable_value()->append(reinterpret_cast<const char*>(&revision), sizeof revision);
  entry.clear_revision();
}

Revision RebasedStore::Base::own(Revision revision) const {
  if (revision < above(filled)) {
    throw Error(Code::kStale, "revision {} is from before the metadata was recovered", revision);
  }
  return revision - above(0);
}

void RebasedStore::Base::translate(pb::Entry& entry) const {
  if (entry.revision() >= filled) return entry.set_revision(above(entry.revision()));
  std::string& value = *entry.mutable_value();
  const size_t at = value.size() - std::min(value.size(), kEmbeddedBytes);
  const std::string_view end = std::string_view(value).substr(at);
  if (at == 0 || !end.starts_with(kRevisionTag)) {
    throw Error(Code::kDamaged, "the recovered record {} has lost its revision", entry.key());
  }
  entry.set_revision(load<Revision>(bytes_in(end.substr(kRevisionTag.size()))));
  value.resize(at);
}

Revision RebasedStore::translate_all(std::span<pb::Entry> entries, Revision revision) {
  const auto found = std::ranges::find(entries, recovery_key().text, &pb::Entry::key);
  if (found == entries.end()) return revision;
  pb::Recovery recovery;
  meta::decode_value(*found, recovery);
  if (!recovery.done()) throw Error(Code::kDamaged, "it holds a recovery that had not finished");
  const Base base{recovery.leap(), found->revision()};
  for (pb::Entry& entry : entries) base.translate(entry);
  return base.above(revision);
}

void RebasedStore::require_unchanged(const Base& base) const {
  if (base != base_) throw Error(Code::kUnavailable, "the metadata has just been replaced");
}

Task<> RebasedStore::learn(const pb::ReadReply& reply) {
  const Base before = base_;
  Base found;
  for (const pb::Entry& entry : reply.results().rbegin()->entries()) {
    pb::Recovery recovery;
    meta::decode_value(entry, recovery);
    if (recovery.done()) found = {recovery.leap(), entry.revision()};
  }
  if (found == before) co_return;
  if (found.leap < before.leap && (co_await store_.commit({})).revision() != reply.revision()) {
    throw Error(Code::kUnavailable, "etcd may have answered from an old revision");
  }
  require_unchanged(before);
  base_ = found;
  recovered_.clear();
}

Task<pb::ReadReply> RebasedStore::read(pb::ReadRequest request) {
  Base base = base_;
  const bool learns = request.revision() == 0 && !request.ranges().empty() &&
                      request.ranges().rbegin()->begin() == recovery_key().text &&
                      request.ranges().rbegin()->end().empty();
  if (request.revision() != 0) request.set_revision(base.own(request.revision()));
  for (pb::KeyRange& range : *request.mutable_ranges()) {
    // From before the recovery, that leaves nothing out.
    if (range.changed_after() == 0) continue;
    range.set_changed_after(std::max(range.changed_after() - base.above(0), kNoKeysRevision));
  }
  pb::ReadReply reply = co_await store_.read(std::move(request));
  require_unchanged(base);
  if (learns) co_await learn(reply);
  base = base_;
  reply.set_revision(base.above(reply.revision()));
  if (base.filled == 0) co_return reply;
  for (pb::RangeResult& result : *reply.mutable_results()) {
    for (pb::Entry& entry : *result.mutable_entries()) base.translate(entry);
  }
  co_return reply;
}

// A record that has changed since the recovery never has its former revision again.
Task<> RebasedStore::translate(pb::CommitRequest& request, Base base) {
  const auto is_former = [&](const pb::Compare& compare) {
    return compare.revision() != 0 && compare.revision() < base.above(base.filled);
  };
  pb::ReadRequest unknown;
  unknown.set_urgent(request.urgent());
  for (const pb::Compare& compare : request.compares()) {
    if (is_former(compare) && !recovered_.contains(compare.key())) {
      unknown.add_ranges()->set_begin(compare.key());
    }
  }
  if (!unknown.ranges().empty()) {
    pb::ReadReply reply = co_await store_.read(std::move(unknown));
    require_unchanged(base);
    if (reply.revision() < base.filled) {
      throw Error(Code::kUnavailable, "etcd answered from an old revision");
    }
    for (pb::RangeResult& result : *reply.mutable_results()) {
      for (pb::Entry& entry : *result.mutable_entries()) {
        const Revision own = entry.revision();
        base.translate(entry);
        if (own < base.filled) recovered_[entry.key()] = {entry.revision(), own};
      }
    }
  }
  for (pb::Compare& compare : *request.mutable_compares()) {
    if (is_former(compare)) {
      const auto found = recovered_.find(compare.key());
      const bool held = found != recovered_.end() && found->second.former == compare.revision();
      compare.set_revision(held ? found->second.own : kNoKeysRevision);
    } else if (compare.revision() != 0) {
      compare.set_revision(base.own(compare.revision()));
    }
  }
}

Task<pb::CommitReply> RebasedStore::commit(pb::CommitRequest request) {
  const Base base = base_;
  const bool is_unconditional = request.compares().empty();
  if (base.filled != 0) co_await translate(request, base);
  // One with no room for this expects so much that it fails in any other store.
  if ((!request.puts().empty() || !request.erases().empty()) &&
      request.compares_size() < meta::kMaxOperations) {
    pb::Compare& same_store = *request.add_compares();
    same_store.set_key(base.filled == 0 ? recovery_key().text : finished_recovery_key(base.leap));
    same_store.set_revision(base.filled);
  }
  pb::CommitReply reply = co_await store_.commit(std::move(request));
  require_unchanged(base);
  if (is_unconditional && !reply.applied()) {
    throw Error(Code::kUnavailable, "the metadata is being replaced");
  }
  reply.set_revision(base.above(reply.revision()));
  co_return reply;
}

Task<pb::Changes> RebasedStore::changes(int64_t after) {
  const Base base = base_;
  pb::Changes found = co_await store_.changes(base.own(after));
  require_unchanged(base);
  for (pb::Change& change : *found.mutable_changes()) {
    change.set_revision(base.above(change.revision()));
  }
  co_return found;
}

}  // namespace millpond::manager
