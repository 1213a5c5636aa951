// Asking another host for a disk that it owns.
#pragma once

#include "protocol/cluster/uplink.h"
#include "protocol/control/host.pb.h"
#include "runtime/io/sync.h"

namespace millpond::host {

enum class Handover : uint8_t {
  kReleased,  // or moved: read the disk's record again
  kSilent,    // the owner may be taken over
};

// Lasts through all the attempts at getting one disk.
struct Asking {
  Promise<> unwanted;
  int unanswered = 0;  // requests to withdraw on giving up: see protocol/meta/withdrawal.h
};

// Throws kBusy, naming the owner, if a client uses the disk there or the owner lives on out of
// reach. Under a migration that is pending, the owner gives way in spite of its client, unless
// `unwanted` is set first.
Task<Handover> ask_for(rpc::Network& network, cluster::Uplink& uplink, pb::Disk disk,
                       pb::AttachOrder wanted, Asking& asking);

}  // namespace millpond::host
