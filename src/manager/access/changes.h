// The changes that a host's commit makes. Each rule takes out those that it accounts for, and a
// commit with any left over is refused.
#pragma once

#include <google/protobuf/message.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "manager/access/fields.h"
#include "manager/access/host_caller.h"

namespace millpond::access {

template <class Record>
struct Change {
  std::optional<Record> before;  // only of a key whose present value has been read
  std::optional<Record> after;
};

class Changes {
 public:
  using Entries = std::map<std::string, std::optional<pb::Entry>>;

  // Both must outlive it.
  Changes(HostCaller& host_caller, const pb::CommitRequest& request, Entries present);

  // Those that are left.
  std::vector<std::string> keys_under(std::string_view prefix) const;

  // Nothing if the commit leaves it alone.
  template <class Record>
  std::optional<Change<Record>> take(const meta::Key<Record>& key) {
    const auto left = left_.extract(key.text);
    if (!left) return std::nullopt;
    Change<Record> change;
    if (const auto& entry = present_[key.text]) meta::decode_value(*entry, change.before.emplace());
    if (left.mapped() != nullptr) decode(*left.mapped(), change.after.emplace());
    return change;
  }

  // The commit must put it, where there was none or where there was one.
  template <class Record>
  Record take_new(const meta::Key<Record>& key) {
    std::optional<Change<Record>> change = take(key);
    host.require(change && change->after && !change->before, "do that without a new " + key.text);
    return std::move(*change->after);
  }
  template <class Record>
  std::pair<Record, Record> take_edit(const meta::Key<Record>& key) {
    std::optional<Change<Record>> change = take(key);
    host.require(change && change->after && change->before, "create or erase " + key.text);
    return {std::move(*change->before), std::move(*change->after)};
  }

  // Throws if the two differ in a field whose number is not among `free`.
  template <class Record>
  void require_same_but(Record before, Record after, const std::vector<int>& free) const {
    compare(before, after, free);
  }
  // Or in one that is not for `Who` to set.
  template <Setter Who, class Record>
  void require_set_by(Record before, Record after) const {
    static const std::vector<int> free = fields_of(*Record::descriptor(), Who);
    compare(before, after, free);
  }

  HostCaller& host;

 private:
  void decode(const pb::Entry& put, google::protobuf::Message& record) const;
  void compare(google::protobuf::Message& before, google::protobuf::Message& after,
               std::span<const int> free) const;

  Entries present_;
  std::map<std::string, const pb::Entry*> left_;  // null for an erase
};

}  // namespace millpond::access
