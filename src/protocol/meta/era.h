// Keeps an abandoned attempt at a command from taking effect after the command has ended.
//
// Otherwise a manager that froze in a `disk rm`, or a host that got its order late, could act after
// the operator had been told that the command was refused. So every commit made for a command
// expects the revision of a record, its era, and a client that gives up on an attempt starts a new
// era. Other commands that expect that record are cut short too, and their clients send them again.
//
// There are many such records, or calendars, so that few commands share one. An era's number holds
// its calendar above the record's revision. Programs of the first releases know only calendar zero.
#pragma once

#include "protocol/meta/client.h"

namespace millpond::meta {

// What each commit that a host makes for a command must carry.
struct CommandEra {
  Revision number = 0;
  std::string audit = {};  // an AuditEntry; empty from a manager before 0.9.0
};
// Empty for work that no command asked for.
using Era = std::optional<CommandEra>;

template <class Order>
Era era_of(const Order& order) {
  return order.has_era() ? Era({order.era(), order.audit()}) : std::nullopt;
}

inline constexpr uint32_t kCalendars = 128;
inline constexpr int kRevisionBits = 56;

inline uint32_t calendar_for(uint64_t intent) { return (intent >> 1) % kCalendars; }
inline uint32_t calendar_of(Revision era) { return era >> kRevisionBits; }
inline Revision revision_of(Revision era) { return era & ((Revision{1} << kRevisionBits) - 1); }

Task<Revision> current_era(Reader& reader, uint32_t calendar);
Task<Revision> start_era(Client client, uint32_t calendar);

// It also puts the command's entry in the audit log.
void expect_era(Transaction& transaction, const Era& era);
// Throws kStale if it is over.
Task<> check_era(Reader& reader, Era era);

}  // namespace millpond::meta
