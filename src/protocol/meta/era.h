// Keeps an abandoned attempt at a command from taking effect after the command has ended.
//
// Otherwise a manager that froze in a `disk rm`, or a host that got its order late, could act after
// the operator had been told that the command was refused. So every commit made for a command
// expects the revision of one shared record, its era, and a client that gives up on an attempt
// starts a new era. Other commands under way are cut short too, and their clients send them again.
#pragma once

#include "protocol/meta/client.h"

namespace millpond::meta {

// Empty for work that no command asked for.
using Era = std::optional<Revision>;

template <class Order>
Era era_of(const Order& order) {
  return order.has_era() ? Era(order.era()) : std::nullopt;
}

Task<Revision> current_era(Reader& reader);
Task<Revision> start_era(Client client);

void expect_era(Transaction& transaction, Era era);
// Throws kStale if it is over.
Task<> check_era(Reader& reader, Era era);

}  // namespace millpond::meta
