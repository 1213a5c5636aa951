// The records of one history of the store, as they are at one revision and were shortly before.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "protocol/meta/store.h"
#include "runtime/base/ids.h"

namespace millpond::manager {

class Versions {
 public:
  struct Limits {
    size_t former_bytes = size_t{32} << 20;  // of values: some seconds of the largest storm
    // Over a minute of it, which is longer than a cleaner rests after it has read every record.
    size_t changed_keys = 320'000;
  };

  explicit Versions(Revision revision);
  Versions(Revision revision, Limits limits);

  Revision revision() const { return revision_; }
  // For each record of the first revision.
  void load(pb::Entry entry);
  // For each later revision.
  void apply(pb::Change change);

  // As that revision wrote it, or else as it is now.
  std::optional<pb::Entry> find(const std::string& key, std::optional<Revision> written) const;
  // As the calls of a Store. Nothing for a revision that is not kept.
  std::optional<pb::ReadReply> read(const pb::ReadRequest& request) const;
  std::optional<meta::Store::Keys> changed_keys(const pb::ChangeQuery& query) const;
  std::optional<pb::Changes> changes(Revision after) const;

 private:
  struct Version {
    Revision revision = 0;
    std::optional<std::string> value;  // none once erased
  };
  using History = absl::InlinedVector<Version, 1>;
  struct Changed {
    Revision revision = 0;
    std::string key;
  };

  static const std::string* value_at(const History& history, Revision revision,
                                     Revision* changed = nullptr);
  void read(const pb::KeyRange& range, Revision revision, pb::RangeResult& result) const;
  void change(std::string key, std::optional<std::string> value);
  void forget_oldest_value();

  Limits limits_;
  Revision first_;
  Revision revision_;
  absl::btree_map<std::string, History> records_;
  std::deque<Changed> changed_;  // all that follows `names_from_`
  Revision names_from_;
  std::deque<Changed> replaced_;  // the changes whose former versions are kept
  size_t former_bytes_ = 0;
  Revision values_from_;
};

}  // namespace millpond::manager
