// A disk on this host, from the first attempt to get it until it has gone, and its clients.
#pragma once

#include <memory>

#include "disk/disk.h"

namespace millpond::host {

struct Attachment {
  std::unique_ptr<disk::Disk> disk;  // set before `opened`
  Promise<> opened;
  Promise<> revoked;  // its clients must go, and it takes no new ones
  Promise<> removed;  // the host may attach the disk anew

  int clients = 0;
  int broken_clients = 0;  // of those, the ones that have gone and left requests running
  Condition clients_changed;

  bool serving() const {
    return disk && opened.settled() && !revoked.settled() && !disk->has_ended();
  }
};

}  // namespace millpond::host
