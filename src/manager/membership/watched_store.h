// The metadata store, as everything in a manager and behind it uses it.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "manager/membership/ledger.h"
#include "protocol/meta/mirror.h"
#include "protocol/meta/records.pb.h"
#include "protocol/meta/store.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"

namespace millpond::manager {

// Passes requests on, and learns from them whether the store is in reach, when the roster's records
// change, and whether the store has gone back in time. If it has, no request gets through until
// its counters have leapt and Cluster.deletion_stopped is set, so whoever reads that flag together
// with the other records is safe.
class WatchedStore : public meta::Store {
 public:
  WatchedStore(Env& env, meta::Store& store, uint32_t copies)
      : env_(env), store_(store), copies_(copies), mirror_(env) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  Task<std::optional<Keys>> changed_keys(pb::ChangeQuery query) override;
  Task<std::vector<Member>> members() override { return store_.members(); }

  // One attempt to read the Cluster record, creating it or stopping deletion if that is due. No
  // other request is served before the first that succeeds.
  Task<> inspect();
  // Another process has seen the store at this revision.
  void hear_of(Revision revision);

  // Emptied whenever the store turns out to have gone back.
  meta::Mirror& mirror() { return mirror_; }
  const Ledger& ledger() const { return ledger_; }

  // Why the store cannot be used, once reads have been failing for a moment.
  std::optional<std::string> outage() const;

  // Called with its revision after a commit to a node, host or group; with zero if unanswered.
  std::function<void(Revision)> on_roster_change;
  // The answers of those other managers that give one.
  std::function<Task<std::vector<pb::ChangeList>>(pb::ChangeQuery, Duration grace)>
      ask_other_ledgers;
  // How much longer than usual a ledger is worth waiting for.
  std::function<Duration()> ledger_grace;

 private:
  Task<pb::ReadReply> read_and_compare(pb::ReadRequest request);
  Task<> settle_cluster();
  void suspect(std::string_view evidence);

  Env& env_;
  meta::Store& store_;
  uint32_t copies_;
  meta::Mirror mirror_;
  Ledger ledger_;

  pb::Cluster cluster_;              // as last inspected
  Revision highest_ = 0;             // that the store is known to have reached
  bool went_back_ = false;           // and the record does not say so yet
  bool store_noticed_ = false;       // ReadReply.went_back, which stays set, has been acted on
  std::optional<Revision> trusted_;  // reads from here on see the flag if it is due
  Time last_read_ = Time::min();     // with success
  std::string last_failure_ = "it has not answered yet";
};

}  // namespace millpond::manager
