// The nodes' copies of the keystore, as one manager knows them.
#pragma once

#include <map>
#include <optional>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"
#include "runtime/io/backoff.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

// Whether the nodes that count are in as many failure domains as data would be.
bool are_enough_nodes(const Roster& roster, const std::function<bool(const pb::Node&)>& counts);

// Every node gets one, so any node that a disk needs has one too. It is only ever extended.
class KeystoreCopies {
 public:
  // `changed` is notified after each answer.
  KeystoreCopies(rpc::Network& network, const Roster& roster, const Liveness& liveness,
                 Condition& changed)
      : network_(network),
        roster_(roster),
        liveness_(liveness),
        changed_(changed),
        calls_(network.env()) {}

  // Offers `keystore` to the nodes that are not known to have it, or another that it does not
  // extend, in their present boots. If it is empty, all are asked what they have.
  void offer(const std::string& keystore);

  // The one that most nodes have, or an empty one. Nothing until enough nodes have said, and the
  // others have had some seconds to.
  std::optional<std::string> commonest() const;
  // Empty if no node is known to have one that fits.
  std::string find(const std::function<bool(const std::string&)>& fits) const;
  // Whether it is in as many failure domains as data would be.
  bool is_durable(const std::string& keystore) const;
  // Not those that have a part of it.
  std::vector<std::string> nodes_with_other_than(const std::string& keystore) const;

 private:
  struct Copy {
    Time listed;
    std::optional<std::string> keystore;  // once the node has answered
    bool is_awaited = false;
    Backoff backoff{50ms, 1s};
    Time answered = Time::min();
    Time next_try = Time::min();
  };

  Task<> ask(std::string address, std::string keystore, std::shared_ptr<Copy> copy);
  const std::string* held_by(const pb::Node& node) const;
  bool are_enough(const std::function<bool(const std::string&)>& counts) const;

  rpc::Network& network_;
  const Roster& roster_;
  const Liveness& liveness_;
  Condition& changed_;
  std::map<BootId, std::shared_ptr<Copy>> copies_;
  TaskGroup calls_;
};

}  // namespace millpond::manager
