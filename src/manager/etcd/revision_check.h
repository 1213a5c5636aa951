// Holds the revisions that a lone member gives against its own index. For one thread.
//
// etcd reads a record's revision from its file, where no checksum covers it. But it finds the
// record through an index in memory, so reads at that revision and the one before show when it was
// written.
#pragma once

#include "manager/etcd/database.h"
#include "manager/etcd/transactions.h"

namespace millpond::etcd {

class RevisionCheck {
 public:
  RevisionCheck(Env& env, const Options& options, Gateway& gateway)
      : env_(env), options_(options), gateway_(gateway) {}

  // What a check of the member's file has found. With no such check, everything passes.
  void start_from(std::optional<Fingerprints> sound) { sound_ = std::move(sound); }
  void note(const CommitBatch& batch, const Answer<pb::CommitReply>& answer);
  // Throws kDamaged if a revision is wrong, and kStale if only the file can tell.
  Task<> confirm(const Answer<pb::ReadReply>& answer, Duration timeout);

 private:
  Task<> ask_index(std::span<const pb::Entry* const> entries, Duration timeout);

  Env& env_;
  const Options& options_;
  Gateway& gateway_;
  std::optional<Fingerprints> sound_;
};

}  // namespace millpond::etcd
