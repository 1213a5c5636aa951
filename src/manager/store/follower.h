// All the records of the store in memory, with their recent history, fed by its watch.
//
// It answers only for a revision that the caller names, and then exactly as the store would. Which
// revision is the latest, only the store can say. When it has no answer, ask the store. The rules
// are in journal/one-follower.md.
#pragma once

#include <deque>
#include <memory>

#include "manager/store/versions.h"
#include "protocol/meta/client.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {

class Follower {
 public:
  Follower(Env& env, meta::Store& store) : env_(env), store_(store), task_(env) {}

  // Forgets everything, and reads the records of that revision.
  void start(Revision revision);
  // Forgets everything. Needed if the store may have gone back in time.
  void stop();

  bool has_records() const { return versions_ != nullptr; }
  // The record as that revision wrote it, or else as it last was, which may be out of date.
  std::optional<pb::Entry> find(const std::string& key,
                                std::optional<Revision> written = {}) const {
    return versions_ ? versions_->find(key, written) : std::nullopt;
  }
  // These wait a little for a revision that is on its way. For all layers or all snapshots they
  // wait until the records have been read.
  Task<std::optional<pb::ReadReply>> read(const pb::ReadRequest& request);
  Task<std::optional<meta::Store::Keys>> changed_keys(pb::ChangeQuery query);
  // As Store::changes, so that one watch serves the whole manager.
  Task<pb::Changes> changes(Revision after);

 private:
  Task<> run(Revision revision);
  Task<> load(Revision revision);
  Task<> follow();
  Task<> fetch();
  Task<> confirm();
  void note_mark(const std::string& key, Revision revision);
  void forget();
  void want(Revision revision);
  Task<bool> reach(Revision revision, Duration patience);
  Task<> await_load(bool is_for_vast_range);

  Env& env_;
  meta::Store& store_;
  std::unique_ptr<Versions> versions_;
  std::optional<Time> loading_since_;
  std::deque<std::string> marked_keys_;  // of the last puts that have the id of their commit
  Revision marked_ = 0;                  // the last of those
  Revision next_mark_ = 0;               // that the store has, while the records are in doubt
  std::optional<uint64_t> session_;      // in which the store last continued the records
  Revision wanted_ = 0;
  Time progressed_;  // or began to wait
  Time fetched_ = Time::min();
  Condition wanted_more_;
  Condition changed_;
  TaskGroup task_;
};

}  // namespace millpond::manager
