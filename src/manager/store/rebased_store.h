// Makes a store that was filled from the nodes' copy continue the revisions of the one it replaces.
//
// etcd counts from 1 again, and cannot be told a record's revision. But snapshots and the audit log
// are ordered by revision, and running hosts expect those that they know. So each recovered value
// ends with the revision that it had, and etcd's own revisions count from a base that is beyond
// every earlier one. To all above, a recovery then looks like a compaction.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "manager/store/rebased_store.pb.h"
#include "protocol/meta/lineage.h"

namespace millpond::manager {

inline meta::Key<pb::Recovery> recovery_key() { return {"recovery"}; }
// Put with the finished record. No other recovery's store has it, whatever its revisions.
inline std::string finished_recovery_key(uint32_t leap) { return fmt::format("recovery/{}", leap); }
// Moves the entry's revision to the end of its value, as a field that no record has.
void embed_revision(pb::Entry& entry);

class RebasedStore final : public meta::Store {
 public:
  explicit RebasedStore(meta::Store& store) : store_(store) {}

  // It learns of a recovery from a read whose last range is recovery_key().
  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  // No change is applied to a store in which a recovery has begun since then.
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  Task<pb::Changes> changes(int64_t after) override;
  Task<std::vector<Member>> members() override { return store_.members(); }

  // Does the same to all the records of a store at `revision`, and returns what that stands for.
  // Throws kDamaged if its recovery had not finished.
  static Revision translate_all(std::span<pb::Entry> entries, Revision revision);

 private:
  struct Base {
    uint32_t leap = 0;
    Revision filled = 0;  // etcd's own revision, at which the recovery ended; zero if none has

    bool operator==(const Base&) const = default;
    Revision above(Revision own) const { return meta::base_of_leap(leap) + own; }
    // Throws kStale for one from before the recovery.
    Revision own(Revision revision) const;
    void translate(pb::Entry& entry) const;
  };
  struct Recovered {
    Revision former = 0;
    Revision own = 0;
  };

  Task<> learn(const pb::ReadReply& reply);
  Task<> translate(pb::CommitRequest& request, Base base);
  void require_unchanged(const Base& base) const;

  meta::Store& store_;
  Base base_;
  absl::flat_hash_map<std::string, Recovered> recovered_;  // those that commits have expected
};

}  // namespace millpond::manager
