// Asking another host for a disk that it owns, or that its clients use.
#pragma once

#include <optional>
#include <set>

#include "protocol/cluster/uplink.h"
#include "protocol/control/host.pb.h"
#include "runtime/io/sync.h"

namespace millpond::host {

enum class Handover : uint8_t {
  kReleased,  // or moved: read the disk's record again
  kSilent,    // it may be taken from that host
};

// Lasts through all the attempts at getting one disk.
struct Asking {
  Promise<> unwanted;
  int unanswered = 0;  // requests to withdraw on giving up: see protocol/meta/withdrawal.h
  std::optional<SessionId> gave_way;  // but could not destage, so the disk must be taken from it
};

// Whether a manager's verdict may still be acted on by the host's `session`.
bool is_fresh(const pb::Verdict& verdict, const Env& env, SessionId session);

// Throws kBusy, naming the owner, if a client uses the disk there or the owner lives on out of
// reach. Under a migration that is pending, the owner gives way in spite of its client, unless
// `unwanted` is set first.
Task<Handover> ask_for(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                       pb::AttachOrder wanted, Asking& asking);

// Asks `hosts` whether their clients use the disk, and gives them back if they are all silent.
// Throws kBusy if a client does, or a host lives on out of reach. Throws kStale once one has taken
// its clients out of the disk's record, which must then be read again. `order` needs no disk.
Task<std::set<std::string>> ask_about_clients(rpc::Network& network, cluster::Uplink& uplink,
                                              pb::Disk disk, std::set<std::string> hosts,
                                              pb::UnusedOrder order);

// For the destination of a VM that has several disks: see vm_moves.h. Once this returns, the disk
// may be taken by itself. Throws kBusy while the source may run. `unwanted` is as for ask_for.
Task<> ask_for_vm(rpc::Network& network, cluster::Uplink& uplink, DiskId disk, uint64_t migration,
                  Promise<> unwanted);
Error source_may_run(const std::string& host);
Error source_is_silent(const std::string& host);

// Throws kUnavailable unless `host` answers soon.
Task<pb::Whereabouts> find_clients_on(rpc::Network& network, meta::Client meta, std::string host,
                                      pb::ClientsQuery query);
// Whether the host of a source that libvirt runs says, and soon, that it has not been stopped.
Task<bool> is_said_to_run(rpc::Network& network, meta::Client meta, DiskId disk,
                          pb::Attachment source);

// Tells the disk's owner, if that answers soon, that its record has changed.
Task<> nudge_owner(rpc::Network& network, meta::Client meta, pb::Disk disk);

}  // namespace millpond::host
