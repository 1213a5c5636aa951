// Holds all that a manager does for a command to its era: see protocol/meta/era.h.
#pragma once

#include "manager/commands/askers.h"
#include "protocol/meta/era.h"

namespace millpond::manager {

// The store as one attempt sees it. Once its era is over, no commit is applied and reads of the
// latest revision throw kFenced. Nor is one sent unless its client is still there.
class EraStore : public meta::Store {
 public:
  EraStore(meta::Store& store, Revision era, const Askers::Watch& asker)
      : store_(store),
        asker_(asker),
        key_(meta::era_key(meta::calendar_of(era)).text),
        revision_(meta::revision_of(era)) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  Task<std::optional<Keys>> changed_keys(pb::ChangeQuery query) override {
    return store_.changed_keys(std::move(query));
  }
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override {
    return store_.derive_keys(std::move(names));
  }

 private:
  meta::Store& store_;
  const Askers::Watch& asker_;
  std::string key_;
  Revision revision_;
};

}  // namespace millpond::manager
