// Disks and snapshots that no command may destroy until an operator has unprotected them.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/lifecycle.pb.h"

namespace millpond::manager {

Task<pb::Outcomes> protect(Context& context, pb::ProtectRequest request);

// `path` is DISK or DISK@SNAPSHOT.
Error is_protected(std::string_view path);
inline void require_unprotected(const pb::Disk& disk) {
  if (disk.is_protected()) throw is_protected(disk.name());
}
Task<> expect_unprotected(meta::Reader& reader, meta::Transaction& transaction, LayerId snapshot,
                          std::string path);

}  // namespace millpond::manager
