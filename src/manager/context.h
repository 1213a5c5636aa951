// What operators' commands work with, and the steps that they share.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/admin.pb.h"
#include "cleaner/cleaner.h"
#include "manager/hosts.h"
#include "manager/overview.h"
#include "meta/catalog.h"

namespace millpond::manager {

inline constexpr Duration kOperatorPatience = 3s;

struct Context {
  rpc::Network& network;
  meta::Client meta;  // gives up within seconds, since an operator is waiting
  Roster& roster;
  const Liveness& liveness;
  Overview& overview;
  Hosts& hosts;
  cleaner::Cleaner& cleaner;

  Env& env() const { return meta.env; }
};

// Repeats `step`, which reads what it needs afresh, until it returns true. A step that returns
// false, or throws kStale or kUndecided, has lost a race. kUnavailable is borne for a few seconds.
Task<> converge(Context& context, std::function<Task<bool>()> step);

// The disks that had these names when the command began, or why there was none.
Task<std::vector<Result<pb::Disk>>> resolve_all(Context& context, pb::Intent intent,
                                                std::vector<std::string> names);
Task<pb::Disk> resolve(Context& context, pb::Intent intent, std::string name);

// The present record of a resolved disk. Throws kNotFound if it has been removed.
Task<meta::Versioned<pb::Disk>> reread(meta::Reader& reader, pb::Disk disk);
Task<meta::Versioned<pb::Layer>> read_layer(meta::Reader& reader, LayerId layer);

Error no_such_member(std::string_view role, std::string_view name);

// Throws kInvalid unless `text` is DISK@SNAPSHOT.
meta::Path parse_snapshot_path(std::string_view text);

// Runs `work(index, outcome)` for each name, many at a time, and records each Error as its outcome.
Task<pb::Outcomes> for_each_name(Context& context, std::vector<std::string> names,
                                 std::function<Task<>(size_t, pb::Outcome&)> work);

template <class Range>
std::vector<std::string> to_vector(const Range& names) {
  return {names.begin(), names.end()};
}

// Has a live host take the disk, if its owner has restarted or is silent. Returns whether it did,
// in which case `disk` is out of date. Throws kDamaged if the disk is down for lost records.
Task<bool> rescue(Context& context, pb::Disk disk);

// What becomes of a client of a disk that is to be released.
enum class Clients : uint8_t {
  kRefuse,  // with kBusy
  kCutOff,
  kBar,  // the contents are about to change, and the client must not reconnect to them
};

// One step towards a disk with no owner.
Task<> release(Context& context, pb::Disk disk, Clients clients);

// Whether the command has taken that snapshot already. Throws kExists if another has.
Task<bool> has_taken(meta::Reader& reader, uint64_t intent, pb::Disk disk, std::string snapshot);

// For a disk that is given other contents. A visitor is no client, and must not go on with them.
inline void end_migration(pb::Disk& disk) {
  if (disk.has_migration()) disk.mutable_migration()->clear_to();
}

// Marks a writable layer as one that its disk will write no more.
void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer);

}  // namespace millpond::manager
