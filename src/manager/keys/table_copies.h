// One manager's key table, which it keeps merged with every node's.
#pragma once

#include <map>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"
#include "protocol/keys/table.h"
#include "protocol/keys/table.pb.h"
#include "runtime/io/backoff.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

class TableCopies {
 public:
  // `changed` is notified whenever the table changes.
  TableCopies(rpc::Network& network, Roster& roster, const Liveness& liveness, Condition& changed);

  const keys::Table& table() const { return table_; }
  void merge(const keys::Table& entries);
  // Has the nodes asked again. Each answer notifies `answered`.
  void survey();
  Condition& answered() { return answered_; }

  // These count what nodes have said in their present boots, to questions from `since` on.
  // Whether the entries are in as many failure domains as data would be.
  bool are_durable(const keys::Table& entries, Time since) const;
  // The nodes that have not shown them. They last until the caller next suspends.
  std::vector<const pb::Node*> lacking(const keys::Table& entries, Time since) const;
  // Merges them, and waits until every node that is up has them or has refused, or for `patience`.
  // Returns when it began.
  Task<Time> spread(keys::Table entries, Duration patience);

  // For how many entries the smallest pool has room.
  size_t room() const;
  // By the node's name: why it does not take the table.
  std::map<std::string, std::string> refusals() const;

 private:
  // It has no keys, so that an absent node's keeps no erased one in this manager.
  struct Outline {
    keys::Table entries;
    std::string digest = entries.digest();
  };
  struct Copy {
    std::shared_ptr<const Outline> held;  // once the node has answered
    Time asked = Time::min();             // the last question that it answered
    size_t room = 0;
    std::string refusal;
    bool is_awaited = false;
    Backoff backoff{50ms, 2s};
    Time next_try = Time::min();
  };

  Task<> follow_roster();
  Task<> run();
  Time step();
  Task<> exchange(pb::Node node, std::shared_ptr<Copy> copy);
  Task<> try_exchange(const pb::Node& node, Copy& copy);
  Task<pb::KeyTableCopy> call(const pb::Node& node, pb::KeyTableOffer offer);
  std::shared_ptr<const Outline> find(const std::string& digest) const;
  const Copy* copy_on(const pb::Node& node) const;
  bool has_shown(const pb::Node& node, const keys::Table& entries, Time since) const;
  bool may_be_up(const pb::Node& node) const;

  rpc::Network& network_;
  Roster& roster_;
  const Liveness& liveness_;
  Condition& changed_;
  Condition wake_;
  Condition answered_;
  keys::Table table_;
  std::shared_ptr<const Outline> outline_;
  std::map<BootId, std::shared_ptr<Copy>> copies_;
  Time surveyed_ = Time::min();
  Semaphore fetching_{2};
  TaskGroup tasks_;
};

}  // namespace millpond::manager
