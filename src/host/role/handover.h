// Asking another host for a disk that it owns, or that its clients hold.
#pragma once

#include <optional>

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

// Throws kBusy, naming the owner, if a client uses the disk there or the owner lives on out of
// reach. Under a migration that is pending, the owner gives way in spite of its client, unless
// `unwanted` is set first.
Task<Handover> ask_for(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                       pb::AttachOrder wanted, Asking& asking);

// Asks `host` whether its clients hold the disk. Throws kBusy if one does, or the host lives on out
// of reach. Once it is kReleased, their holds are out of the disk's record.
Task<Handover> ask_about_holds(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                               std::string host, pb::HoldsOrder order);

}  // namespace millpond::host
