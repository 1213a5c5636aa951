// The records of what is protected, what is in the trash, and which tenants are gone.
#pragma once

#include "protocol/meta/keys.h"
#include "protocol/meta/lifecycle.pb.h"

namespace millpond::meta {

inline Prefix<pb::Protection> protections() { return {"protected/"}; }  // by the snapshot's layer
inline Prefix<pb::TrashEntry> trash() { return {"trash/"}; }            // by the disk's id

// Those that have had one name, by number.
inline Prefix<pb::FormerTenant> all_former_tenants() { return {"former-tenant/"}; }
inline Prefix<pb::FormerTenant> former_tenants(std::string_view name) {
  return {(all_former_tenants() / name).text + "/"};
}

// Users have removed it, though its record lasts.
inline bool is_gone(const pb::Disk& disk) { return disk.removed() || disk.trashed(); }

}  // namespace millpond::meta
