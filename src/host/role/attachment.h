// A disk on this host, from the first attempt to get it until it has gone, and its clients.
#pragma once

#include <map>
#include <memory>

#include "host/disk/disk.h"
#include "host/role/migration.h"

namespace millpond::host {

struct Attachment {
  std::unique_ptr<disk::Disk> disk;  // set before `opened`
  Promise<> opened;
  Promise<> revoked;  // its clients must go, and it takes no new ones
  Promise<> removed;  // the host may attach the disk anew, or it stays after all
  // It has given way to a migration. Its clients stay connected, and get nothing but flushes.
  bool yielded = false;
  uint64_t arrived_by = 0;  // the migration that a client here has used up
  Semaphore joining;        // keeps `arrived_by` in step with the record for the next new client
  // The last revision of its record from which a rename may take each of these names.
  std::map<std::string, Revision> doubtful_names;

  bool awaits_client = false;  // one was cut off, and none has come since
  int clients = 0;
  int broken_clients = 0;     // of those, the ones that have gone and left requests running
  int giving_way = 0;         // commits under way that would bar this host
  Condition clients_changed;  // any of the three

  // Whether the clients that came under `migration` may use the disk.
  bool admits(uint64_t migration) const {
    return arrived_by == migration || is_pending(disk->record(), migration);
  }

  bool surely_has_name(const std::string& name) const {
    if (disk->record().name() != name) return false;
    const auto doubt = doubtful_names.find(name);
    return doubt == doubtful_names.end() || disk->revision() > doubt->second;
  }

  // After a detach that was called off. It must have no client.
  void serve_again() {
    revoked = {};
    std::exchange(removed, {}).set();
  }

  bool serving() const {
    return disk && opened.settled() && !revoked.settled() && !disk->has_ended();
  }
};

}  // namespace millpond::host
