// What attachments promise about a client across its connections.
#pragma once

#include <map>
#include <set>
#include <string>

#include "sim/checker/history.h"
#include "sim/checker/visits.h"

namespace millpond::sim {

class Clients {
 public:
  explicit Clients(const History& history);

  // Of one that ended behind a proxy with no goodbye, until something has surely taken its disk.
  bool may_hold_unseen(size_t client, Tick at) const;
  // The only ones that may need force, once every client has ended.
  std::set<std::string> disks_held_unseen(Tick at) const;
  // Whether its attachment outlasted its goodbye for longer than faults can explain.
  bool lingered(size_t client) const;
  // Whether another client has sent a write to the disk on the same host, migrated there or
  // opened it as a VM, in this one's life and by then.
  bool may_have_had_a_rival(const History::Session& session, Tick by, const Visits& visits) const;

  // Whether this is the connection of a client that closes no connection, and so keeps its
  // attachment.
  bool is_steady(const History::Session& session) const;

  // Neither may be true of a client that has kept its attachment. The first is of an opening, and
  // the second of an acknowledged write: its client wrote, and then another, and then this.
  bool outlived_a_restore(const History::Session& session) const;
  bool follows_another_writer(const History::Access& write) const;

 private:
  bool had_exited(const History::Session& session, Tick by) const;

  const History& history_;
  // For each client that has surely had an attachment from then on: when its first session was
  // opened.
  std::map<size_t, Tick> held_since_;
  // For those: when another client first had a write acknowledged that followed one of theirs.
  std::map<size_t, Tick> replaced_;
};

}  // namespace millpond::sim
