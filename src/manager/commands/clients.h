// Commands and the clients that use disks: see protocol/meta/attachments.h.
#pragma once

#include <functional>
#include <span>

#include "manager/commands/context.h"
#include "protocol/meta/attachments.h"

namespace millpond::manager {

// Asks the hosts whose clients use `disk` whether they still do, except about the attachments that
// are `ignored`. Throws kBusy if one does. Returns true if what is left is on silent hosts, so that
// the caller may end it, and false if the record must be read again. `order` needs no disk.
Task<bool> check_unused(Context& context, meta::Reader& reader, pb::Disk disk,
                        pb::UnusedOrder order = {}, meta::AttachmentFilter ignored = {});

// Likewise for the readers of a snapshot, whose name is DISK@SNAPSHOT: see protocol/meta/readers.h.
Task<bool> check_unread(Context& context, meta::Reader& reader, pb::Snapshot snapshot,
                        std::string path);
// And for those of all the disk's snapshots.
Task<bool> check_snapshots_unread(Context& context, meta::Reader& reader, pb::Disk disk);

// Force is meant for the clients of `seen`, the disk as its command found it.
meta::AttachmentFilter seen_in(const pb::Disk& seen);
// Whether `disk` has had a new owner or a new client since then.
bool has_changed_hands(const pb::Disk& disk, const pb::Disk& seen);
// For an order, so that a client which comes while that is on its way is spared too.
pb::MeantClients present_clients(const pb::Disk& disk);

// Fills in how a client reaches `export_name` on `host`.
void give_directions(pb::Outcome& outcome, const pb::Host& host, const std::string& export_name);
// An empty name passes.
Task<> require_host(Context& context, std::string name);

// Commits `edit` of the record, if that changes it. Returns false if it lost a race.
Task<bool> try_change(Context& context, meta::Versioned<pb::Disk> present,
                      std::function<void(pb::Disk&)> edit,
                      const meta::Transaction* guard = nullptr);

// Likewise for a setting, which a repeat of the command does not make again: see repeats.h.
Task<bool> try_set(Context& context, meta::Versioned<pb::Disk> present,
                   std::function<void(pb::Disk&)> edit, const meta::Transaction* guard = nullptr);

// For each entry, what its host says. Nothing for a host that does not answer soon.
using ProbeResult = std::optional<pb::Whereabouts::Answer>;
Task<std::vector<ProbeResult>> find_clients(Context& context, pb::ClientsQuery query);

// Runs for ever. While `is_mine`, drops the pins that are in no disk's record, once their processes
// have exited.
Task<> forget_pins(Context& context, std::function<bool()> is_mine);

}  // namespace millpond::manager
