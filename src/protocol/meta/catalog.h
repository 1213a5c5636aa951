// The rules for names, and the changes to records that both hosts and managers make.
#pragma once

#include <string>
#include <string_view>

#include "protocol/meta/client.h"

namespace millpond::meta {

// "DISK", or "DISK@SNAPSHOT". DISK is a full name: see tenants.h.
struct Path {
  std::string disk;
  std::string snapshot;
};

// What an NBD client asks for: a path, "DISK~ID", or a path with "~TOKEN".
struct ExportName {
  Path path;
  uint64_t token = 0;  // as 0.6.0 printed it for a disk; for a snapshot, its id
  std::string id{};    // an attachment's
};

inline constexpr size_t kMaxNameLength = 100;
inline constexpr uint64_t kMaxDiskBytes = 64 * kTiB;

// These throw kInvalid, with the rule that was broken. A name is safe, unquoted, in a URI, a file
// name and a shell command.
void check_size(uint64_t bytes);
void check_name(std::string_view name);
Path parse_path(std::string_view text);
ExportName parse_export_name(std::string_view text);
std::string with_token(std::string_view disk, uint64_t token);
std::string with_id(std::string_view disk, std::string_view id);
// A snapshot in the tenant of `path`: DISK@SNAPSHOT, or just SNAPSHOT for one of the same disk.
Path parse_sibling(const Path& path, std::string_view text);

// For the user.
Error no_such_disk(std::string_view name);
Error disk_exists(std::string_view name);

// Both throw kNotFound, with a message for the user.
Task<Versioned<pb::Disk>> find_disk(Reader& reader, std::string name);
Task<Versioned<pb::Snapshot>> find_snapshot(Reader& reader, pb::Disk disk, std::string name);

// Random, and never zero.
uint64_t new_id(Env& env);

// An empty layer for `disk` to fill, in term 1, on `parent` if there is one. Its `ancestors` are
// the nearest few and ever sparser further ones, as in a skip list: a reader that fetches the hints
// of every layer that it has so far loads a chain in a logarithmic number of rounds.
pb::Layer new_layer(Env& env, DiskId disk, const pb::Layer* parent);
// The same, and billed to the disk's tenant.
pb::Layer new_layer(Env& env, const pb::Disk& disk, const pb::Layer* parent);

// Has `transaction` give `disk` the name in its record, which it expects to be free. The caller
// puts the record.
void take_name(Transaction& transaction, const pb::Disk& disk);

bool is_being_imported(const pb::Disk& disk);

// Has `transaction`, which creates the disk or else that snapshot of it, mark it as temporary.
void mark_temporary(Transaction& transaction, uint64_t intent, const pb::Disk& disk,
                    const std::string& snapshot = {});

// Has `transaction`, which expects the record of `disk`, put it on its owner's list. The owner
// reads the record again if that entry is newer than its own copy.
void list_as_owned(Transaction& transaction, const pb::Disk& disk);

// Has `transaction` free the name of `disk`, whose record it expects. A temporary disk stops being
// one. The clients that know it by that name will be kept from the next disk that has it.
void give_up_name(Transaction& transaction, const pb::Disk& disk);

// Ends the term of the layer's writer: its uncommitted segments become garbage.
void next_term(pb::Layer& layer);

// What a snapshot keeps when a backup brings it here. Each is zero for a new one.
struct Provenance {
  uint64_t identity = 0;
  int64_t created = 0;
  std::string backed_up_as{};
};

// Adds a snapshot of `disk`, whose writable layer is `top`, to `transaction`: puts the snapshot's
// record, which it expects to be absent, and a new writable layer, which it returns and sets in
// `disk`. The caller expects and puts `disk` and `top`, having frozen `top` or recorded its cut.
// The layer gets `next_id`, unless that is zero.
pb::Layer add_snapshot(Env& env, Transaction& transaction, pb::Disk& disk, const pb::Layer& top,
                       const std::string& name, uint64_t id = 0, uint64_t intent = 0,
                       Provenance provenance = {}, LayerId next_id = 0);

// What tells a snapshot from its namesakes, in printed names, pins and stamps. A layer's id will
// not do for a new one, since metadata that goes back gives it to other contents.
inline uint64_t id_of(const pb::Snapshot& snapshot) {
  return snapshot.id() != 0 ? snapshot.id() : snapshot.layer();
}

// Names a snapshot's contents, in every cluster that a backup has brought it to.
inline uint64_t identity_of(const pb::Snapshot& snapshot) {
  return snapshot.identity() != 0 ? snapshot.identity() : snapshot.layer();
}

// Whether the epoch's records may need that node's log for their copies.
bool needs_log(const pb::Epoch& epoch, NodeId node);

}  // namespace millpond::meta
