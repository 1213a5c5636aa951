// Keeps tenants within their quotas, though commands race on several managers, and with no record
// that each of their commits would have to write.
//
// Each revision of a tenant's record begins a *round*. The first manager to need room in a round
// counts the tenant's disks, and stores what the quota leaves. Managers take parts of that into
// their memory, and charge commits to those. Each such commit expects the tenant's record, so none
// outlasts its round. Nothing is ever given back: if the room is used up though a count shows that
// a commit would fit, as after removals or a manager's death, a manager begins a new round.
#pragma once

#include <map>
#include <string>

#include "manager/commands/holdings.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {

// Has `transaction` store the tenant's record, if that is still at its revision, and end its round.
void put_tenant(meta::Transaction& transaction, const meta::Versioned<pb::Tenant>& tenant);
void erase_tenant(meta::Transaction& transaction, const meta::Versioned<pb::Tenant>& tenant);

class Quotas {
 public:
  // To be kept until the commit has been answered.
  struct Charge {
    uint32_t tenant = 0;
    Semaphore::Permit in_flight{};
  };

  explicit Quotas(meta::Client meta) : meta_(meta), holdings_(meta) {}

  Holdings& holdings() { return holdings_; }

  // Lets `transaction`, with any copies of it, add that much to the tenant's disks. Throws
  // kOverQuota, kNotFound if the tenant is gone or going, and kStale after a lost race.
  Task<Charge> charge(meta::Reader& reader, meta::Transaction& transaction, std::string tenant,
                      Amount more);
  // Likewise, for giving a disk another size.
  Task<Charge> charge_growth(meta::Reader& reader, meta::Transaction& transaction,
                             const pb::Disk& disk, uint64_t size);
  // Throws as that would just now, and charges nothing.
  Task<> check_growth(meta::Reader& reader, const pb::Disk& disk, uint64_t size);

 private:
  // This manager's part of one tenant's room.
  struct Part {
    meta::Bookmark round;
    Amount unspent;
    Amount wanted;  // by all who wait their turn
    bool was_refused = false;
    Revision latest_round = 0;
    Time latest_seen_at;
    Semaphore turn;
    Semaphore in_flight{UINT32_MAX};
  };

  Task<> refill(Part& part, pb::Tenant tenant, Amount more, meta::Bookmark seen);
  Task<bool> take_room(Part& part, const pb::Tenant& seen, Amount more);
  Task<> end_round(Part& part, const pb::Tenant& tenant, Amount more);
  Task<Amount> count_room(const pb::Tenant& tenant, Amount more, meta::Bookmark seen);

  meta::Client meta_;
  Holdings holdings_;
  std::map<uint32_t, Part> parts_;
};

// Throws kOverQuota if the disk may have no more snapshots. Returns whether it has such a limit.
// The commit must expect that the disk has the same writable layer as at the reader's revision.
Task<bool> check_snapshot_quota(meta::Reader& reader, pb::Disk disk);

}  // namespace millpond::manager
