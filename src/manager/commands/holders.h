// Commands and the clients that hold disks: see protocol/meta/holds.h.
#pragma once

#include <functional>
#include <span>

#include "manager/commands/context.h"
#include "protocol/meta/holds.h"

namespace millpond::manager {

using HoldFilter = std::function<bool(const pb::Hold&)>;

// Asks the hosts whose clients hold `disk` whether they still do, except about the holds that are
// `ignored`. Throws kBusy if one does. Returns true if what is left is on silent hosts, so that the
// caller may take it, and false if the record must be read again. `order` needs no disk.
Task<bool> check_unheld(Context& context, meta::Reader& reader, pb::Disk disk,
                        pb::HoldsOrder order = {}, HoldFilter ignored = {});

// Force is meant for the clients that held `seen`, the disk as its command found it.
HoldFilter held_when(const pb::Disk& seen);
// Whether `disk` has had a new owner or a new client since then.
bool has_changed_hands(const pb::Disk& disk, const pb::Disk& seen);
// For an order, so that a client which comes while that is on its way is spared too.
pb::MeantClients present_clients(const pb::Disk& disk);

// Lets newcomers in on `host` in spite of the clients there that had lost `seen`, or that a forced
// command has taken it from. Those stay out themselves, unless they are among the `askers` or
// cannot be told from a newcomer.
void pardon(pb::Disk& disk, const pb::Disk& seen, const std::string& host, bool forced,
            const meta::Processes& askers);

// Forgets that tokens had moved away from `host` in `seen`, so that their VMs may migrate back.
void let_tokens_return(pb::Disk& disk, const pb::Disk& seen, const std::string& host);

// Commits `edit` of the record, if that changes it. Returns false if it lost a race.
Task<bool> try_change(Context& context, meta::Versioned<pb::Disk> present,
                      std::function<void(pb::Disk&)> edit);

// For each entry, what its host says. Nothing for a host that does not answer soon.
using Sighting = std::optional<pb::Whereabouts::Answer>;
Task<std::vector<Sighting>> find_clients(Context& context, pb::ClientsQuery query);

// The Unix time by the host's clock, or by this manager's if the host does not say soon.
Task<int64_t> time_on(Context& context, std::string host);

// Runs for ever. Drops the former clients of free names, for which `is_mine`, once they have
// exited.
Task<> forget_former_clients(Context& context, std::function<bool()> is_mine);

}  // namespace millpond::manager
