// What a drive remembers of the metadata store, so that a store which has been put back is noticed
// even if every process has restarted since. See protocol/meta/lineage.h.
#pragma once

#include <atomic>
#include <memory>

#include "node/drive/watched_file.h"
#include "node/history/copy.h"
#include "protocol/meta/lineage.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/connection.h"

namespace millpond::node {

// Belongs to the pool's thread.
class Witness {
 public:
  // Set once the store has been compared with what the drive remembered. Any thread may read it.
  using Cleared = std::shared_ptr<std::atomic<bool>>;

  Witness(drive::WatchedFile& pool, history::Copy& copy, meta::Client meta, Cleared cleared)
      : pool_(pool), copy_(copy), meta_(meta), cleared_(std::move(cleared)) {}

  // Reads what the drive remembers. It comes before all else.
  Task<> recall();
  // Its note, or its copy of the metadata if that is later.
  pb::Sight sight() const;
  // Until cancelled.
  Task<> run();
  // Until it is cleared, and a new drive has its first note, without which it would count as
  // silent.
  Task<> until_ready();
  void route(rpc::Router& router);
  // Remembers the store as it is now, or else refutes it.
  Task<> look();

 private:
  void want_a_look();
  Task<> look_at_leisure();
  Task<pb::Sight> remember(pb::Sight wanted);
  Task<> keep(pb::Sight sight, bool is_passing);
  void clear();

  drive::WatchedFile& pool_;
  history::Copy& copy_;
  meta::Client meta_;
  Cleared cleared_;
  Condition changed_;
  Semaphore looking_{1};
  pb::Sight sight_;  // of the note
  bool was_blank_ = false;
  bool is_running_ = false;
  Semaphore keeping_{1};
  bool is_kept_ = true;
  bool is_passing_ = false;  // sight_ is of a store that has gone back unasked
  bool is_wanted_ = false;   // a manager waits for the next look
  Condition wanted_;
};

// The store for all else that a drive does, which deletes what the store does not name.
class ClearedStore final : public meta::Store {
 public:
  ClearedStore(meta::Store& store, Witness::Cleared cleared, bool needs_copy = true)
      : store_(store), cleared_(std::move(cleared)), needs_copy_(needs_copy) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return store_.commit(std::move(request));
  }

 private:
  meta::Store& store_;
  Witness::Cleared cleared_;
  bool needs_copy_;
};

}  // namespace millpond::node
