// What operators' commands work with. All of it belongs to the manager's thread, and outlives them.
#pragma once

#include <memory>

#include "manager/commands/requesters.h"
#include "manager/membership/hosts.h"
#include "manager/membership/overview.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/era.h"
#include "storage/cleaner/cleaner.h"

namespace millpond::manager {

class Erasures;
class Quotas;

class AuditedStore;

inline constexpr Duration kOperatorPatience = 3s;

// One attempt at a command that changes something.
struct Attempt {
  meta::Era era;
  Time cut_by = kNever;  // see manager/commands/orders.h
  // An order went unanswered. Nothing may be concluded until the client has ended the era.
  bool in_doubt = false;
  const Requesters::Watch* requester = nullptr;
  AuditedStore* audit = nullptr;
  // See manager/commands/repeats.h.
  uint64_t intent = 0;
  Revision repeats_since = 0;  // at which the command began, unless this is its first attempt
};

struct Context {
  rpc::Network& network;
  meta::Client meta;  // gives up within seconds, since an operator is waiting
  Roster& roster;
  const Liveness& liveness;
  Overview& overview;
  Hosts& hosts;
  cleaner::Cleaner& cleaner;
  Attempt attempt = {};
  // How many disks are clones of the snapshot that has, or had, that layer. It scans nothing twice.
  std::function<Task<int>(LayerId, Time since)> count_clones = {};
  // Draws a tenant's number and its key, and returns the number once the key is durable.
  std::function<Task<uint32_t>()> make_tenant_key = {};
  // Says that there are new backup jobs. Empty if this manager knows of no bucket.
  std::function<void()> announce_backups = {};
  // For a commit that adds a lasting disk or snapshot. See History::require_room.
  std::function<void()> require_room = [] {};
  Quotas* quotas = nullptr;
  Erasures* erasures = nullptr;
  bool has_bucket = false;

  Env& env() const { return meta.env; }
  // A copy that reads and commits through `store`.
  Context through(meta::Store& store) const {
    Context copy = *this;
    std::construct_at(&copy.meta, meta::Client{env(), store, meta.patience});
    return copy;
  }
};

}  // namespace millpond::manager
