// What holds promise about a client across its connections.
#pragma once

#include <map>
#include <vector>

#include "sim/checker/history.h"

namespace millpond::sim {

class Clients {
 public:
  explicit Clients(const History& history);

  bool is_proxied(const History::Session& session) const;
  bool had_exited(const History::Session& session, Tick by) const;
  // Whether another client has sent a write to the disk on the same host, in this one's life and by
  // then.
  bool may_have_had_a_rival(const History::Session& session, Tick by) const;

  // Neither may be true of a client that has kept its hold. The first is of an opening, and the
  // second of an acknowledged write: its client wrote, and then another, and then this.
  bool outlived_a_restore(const History::Session& session) const;
  bool follows_another_writer(const History::Access& write) const;

 private:
  const History& history_;
  // For each client that has surely had a hold from then on: when its first session was opened.
  std::map<size_t, Tick> held_since_;
  // For those: when another client first had a write acknowledged that followed one of theirs.
  std::map<size_t, Tick> replaced_;
};

}  // namespace millpond::sim
