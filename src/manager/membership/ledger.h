// Which keys the commits that went through this manager changed, by revision.
//
// Every commit goes through some manager, and the store's revisions have no gaps. So if the
// managers' ledgers between them hold every revision of a range, they name all that changed in it.
// If one is lacking, for whatever reason, that shows, and nothing is concluded.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "protocol/meta/store.h"
#include "runtime/base/ids.h"

namespace millpond::manager {

class Ledger {
 public:
  // That of the store, as last seen. What was noted in another is dropped.
  uint64_t history() const { return history_; }
  void set_history(uint64_t history);

  // For a commit that was sent in that history.
  void note(uint64_t history, meta::Store::Keys keys, const pb::CommitReply& reply);
  pb::ChangeList answer(const pb::ChangeQuery& query) const;

  // The keys in the answers of some managers, if those cover the query.
  static std::optional<meta::Store::Keys> combine(const pb::ChangeQuery& query,
                                                  std::span<pb::ChangeList> answers);

 private:
  struct Line {
    uint32_t commits_awaited = 0;  // several can share a revision
    meta::Store::Keys keys;
  };

  uint64_t history_ = 0;
  std::map<Revision, Line> lines_;
  size_t keys_ = 0;
};

}  // namespace millpond::manager
