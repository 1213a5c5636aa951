// Typed reads and exactly-once commits over a Store. Every call here keeps trying while the store
// is unavailable: where somebody is waiting, set the Client's patience or use with_timeout.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/meta/keys.h"
#include "protocol/meta/store.h"
#include "protocol/meta/value.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::meta {

// Requests that nobody is waiting for are made at leisure, and then share their cost in etcd.
enum class Urgency : uint8_t { kAtLeisure, kNormal, kUrgent };

// A record, and the revision of its last change.
template <class Record>
struct Versioned {
  Record record;
  Revision revision = 0;
};

// A state of the store, for asking later what has changed since.
struct Bookmark {
  // Differs after a restore, since revisions then mean something else. Zero while deletion is
  // stopped, since it then may not.
  uint64_t history = 0;
  Revision revision = 0;
};
// From the cluster's record.
uint64_t history_of(const pb::Entry& cluster);

struct Client {
  Env& env;
  Store& store;
  // If set, a call throws kUnavailable once it has been failing for this long.
  std::optional<Duration> patience = std::nullopt;
};

// The range that holds every key which starts with `prefix`.
pb::KeyRange prefix_range(std::string prefix);

// Reads at one revision: the latest at the time of its first read, unless one is given. Throws
// kStale if that revision is no longer kept.
class Reader {
 public:
  explicit Reader(Client client, Urgency urgency = Urgency::kNormal, Revision revision = 0)
      : client_(client), urgency_(urgency), revision_(revision) {}

  // One that is sure to see every commit made before its first read, which costs the store a sync.
  // After a pause, etcd can answer a plain read from an older state. So whatever deletes something
  // for the want of a record, with no commit to check that, reads through one of these.
  static Reader certain(Client client, Urgency urgency = Urgency::kNormal) {
    Reader reader(client, urgency);
    reader.certain_ = true;
    return reader;
  }

  // One that reads at the revision of `excerpt`, and asks the store only for keys that it lacks.
  static Reader knowing(Client client, Urgency urgency, pb::Excerpt excerpt) {
    Reader reader(client, urgency, excerpt.revision());
    reader.known_ = std::make_shared<const pb::Excerpt>(std::move(excerpt));
    return reader;
  }

  Revision revision() const { return revision_; }

  template <class Record>
  Task<std::optional<Versioned<Record>>> get(Key<Record> key) {
    co_return std::move((co_await get_all(std::vector{std::move(key)})).front());
  }

  template <class Record>
  Task<std::vector<std::optional<Versioned<Record>>>> get_all(std::vector<Key<Record>> keys) {
    std::vector<std::string> texts;
    texts.reserve(keys.size());
    for (Key<Record>& key : keys) texts.push_back(std::move(key.text));
    std::vector<std::optional<Versioned<Record>>> records;
    for (const std::optional<pb::Entry>& entry : co_await get_entries(std::move(texts))) {
      records.push_back(entry ? std::optional(decode<Record>(*entry)) : std::nullopt);
    }
    co_return records;
  }

  // In key order, however many there are.
  template <class Record>
  Task<std::vector<Versioned<Record>>> list(Prefix<Record> prefix) {
    std::vector<Versioned<Record>> records;
    co_await scan_entries(std::move(prefix.text), [&](const pb::Entry& entry) {
      records.push_back(decode<Record>(entry));
    });
    co_return records;
  }

  // As list, holding only a page of them at a time.
  template <class Record>
  Task<> scan(Prefix<Record> prefix, std::function<void(const Record&)> visit) {
    Record record;  // parsing into it again reuses its memory
    co_await scan_entries(std::move(prefix.text), [&](const pb::Entry& entry) {
      decode_value(entry, record);
      visit(record);
    });
  }

  Task<Bookmark> bookmark();
  // The keys under `prefix` that have been put or erased between `since` and this reader's
  // revision, sorted. Nothing if the store cannot tell: then list them all.
  Task<std::optional<Store::Keys>> changed_keys(std::string prefix, Bookmark since);
  // Likewise, as they are now. One that has been erased has a revision of zero.
  Task<std::optional<std::vector<pb::Entry>>> changes(std::string prefix, Bookmark since);
  // Visits those changes, or else calls `begin_again` and visits every entry, and returns true. It
  // moves `since` to this reader's revision.
  Task<bool> follow(std::string prefix, Bookmark& since, std::function<void()> begin_again,
                    std::function<void(const pb::Entry&)> visit);

  Task<std::vector<std::optional<pb::Entry>>> get_entries(std::vector<std::string> keys);
  Task<std::vector<pb::Entry>> list_entries(std::string prefix);
  Task<> scan_entries(std::string prefix, std::function<void(const pb::Entry&)> visit);
  Task<pb::ReadReply> read(pb::ReadRequest request);

  template <class Record>
  static Versioned<Record> decode(const pb::Entry& entry) {
    Versioned<Record> versioned{.revision = entry.revision()};
    decode_value(entry, versioned.record);
    return versioned;
  }

 private:
  std::optional<std::vector<std::optional<pb::Entry>>> recall(
      const std::vector<std::string>& keys) const;

  Client client_;
  Urgency urgency_;
  Revision revision_;
  std::shared_ptr<const pb::Excerpt> known_;
  bool certain_ = false;
  std::optional<uint64_t> history_;
};

// One atomic change. It must expect the revision of every record that it was computed from, and of
// every key that it puts or erases unless an expected record guards that key. A later put or erase
// of a key replaces an earlier one.
//
// It is applied at most once because it changes a record whose revision it expects: its sentinel.
// If it only creates records, which could all be gone again when a late copy of it arrives, it
// first stores a ticket to be the sentinel. That takes one of its kMaxOperations.
class Transaction {
 public:
  explicit Transaction(Client client, Urgency urgency = Urgency::kNormal);

  uint64_t id() const { return id_; }

  // A revision of zero expects the key to be absent.
  template <class Record>
  void expect(const Key<Record>& key, Revision revision) {
    add_compare(key.text, revision);
  }
  template <class Record>
  void put(const Key<Record>& key, const Record& record) {
    add_put(key.text, record);
  }
  template <class Record>
  void erase(const Key<Record>& key) {
    add_erase(key.text);
  }
  // Adds all that `other` expects and changes.
  void include(const Transaction& other);

  // The commit's revision, or nothing if an expectation failed and it was not applied. A commit
  // that gets no answer is sent again unchanged, and then looked for in its keys' history. Throws
  // kUndecided if that history is gone, or cannot tell because the commit only erases; even then,
  // it cannot be applied any more.
  Task<std::optional<Revision>> commit();
  // From now on it is not made at leisure. If it is waiting, a second copy overtakes it.
  void hurry() const {
    if (hurried_) hurried_->set();
  }

 private:
  void add_compare(const std::string& key, Revision revision);
  void add_put(const std::string& key, const google::protobuf::MessageLite& record);
  void add_erase(const std::string& key);
  void forget_change(const std::string& key);

  std::optional<pb::Compare> find_sentinel() const;
  Task<pb::Compare> take_ticket();
  Task<> spoil(pb::Compare sentinel);
  Task<std::optional<Revision>> find_in_history(pb::Compare sentinel);

  Client client_;
  Urgency urgency_;                   // never at leisure
  std::optional<Promise<>> hurried_;  // if it is made at leisure
  uint64_t id_;
  pb::CommitRequest request_;
};

}  // namespace millpond::meta
