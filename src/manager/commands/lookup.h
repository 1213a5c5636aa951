// From the names in a command to records. The errors are written for the operator.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "manager/commands/context.h"

namespace millpond::manager {

// The disks that had these names when the command began, or why there was none.
Task<std::vector<Result<pb::Disk>>> resolve_all(Context& context, pb::Intent intent,
                                                std::vector<std::string> names);

Task<pb::Disk> resolve(Context& context, pb::Intent intent, std::string name);

// The present record of a resolved disk. Throws kNotFound if it has been removed.
Task<meta::Versioned<pb::Disk>> reread(meta::Reader& reader, pb::Disk disk);

// A snapshot as a command saw it when it began.
struct SeenSnapshot {
  std::string path;
  pb::Snapshot snapshot;
  pb::Limits limits{};  // its disk's
};

Task<SeenSnapshot> resolve_snapshot(Context& context, pb::Intent intent, std::string text);
// Gives the error if there is no such snapshot, and throws any other.
Task<Result<SeenSnapshot>> look_for_snapshot(Context& context, pb::Intent intent, std::string path);
// Nothing if it has been removed, or its disk is in the trash.
Task<std::optional<SeenSnapshot>> find_snapshot_of_layer(meta::Reader& reader, DiskId disk,
                                                         LayerId layer);
meta::Key<pb::Snapshot> key_of(const pb::Snapshot& snapshot);
// The revision of its record, or nothing if it is gone, even if its name is in use again.
Task<std::optional<Revision>> revision_of(meta::Reader& reader, pb::Snapshot snapshot);
// Has `transaction` expect it to stay. Throws kNotFound if it is gone.
Task<> expect_snapshot(meta::Reader& reader, meta::Transaction& transaction, SeenSnapshot seen);

// Whether `disk` is still the one that the command `intent` made under `name`.
bool is_made_by(const pb::Disk& disk, std::string_view name, uint64_t intent);
// Unless `intent` is zero, throws kNotFound if `disk` is not the one that it made under `name`.
void require_made_by(const pb::Disk& disk, std::string_view name, uint64_t intent);

Task<meta::Versioned<pb::Layer>> read_layer(meta::Reader& reader, LayerId layer);

// The names in a stored `origin`, as they were when it was stored. The disk's is only for people:
// another disk may have it now. Throws nothing.
meta::Path names_in_origin(std::string_view origin);

// The snapshot that `disk` was cloned from, unless that has been removed. It has the name that it
// has now, or an empty one if its disk is in the trash.
Task<std::optional<SeenSnapshot>> find_origin(meta::Reader& reader, pb::Disk disk);
// The same for each of the disks' `origin_layer`.
using Origins = std::map<LayerId, std::optional<SeenSnapshot>>;
Task<Origins> find_origins(Env& env, meta::Reader& reader, std::span<const pb::Disk> disks);

Error no_such_member(std::string_view role, std::string_view name);

// Throws kInvalid unless `text` is DISK@SNAPSHOT.
meta::Path parse_snapshot_path(std::string_view text);

// Whether the command has taken that snapshot already, be it removed since. Throws kExists if
// another has.
Task<bool> has_taken(meta::Reader& reader, uint64_t intent, pb::Disk disk, std::string snapshot);

}  // namespace millpond::manager
