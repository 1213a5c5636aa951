// Reading the audit log, and keeping it small: see protocol/meta/audit.h.
#pragma once

#include <functional>

#include "protocol/admin/audit.h"
#include "protocol/meta/client.h"

namespace millpond::manager {

inline constexpr size_t kAuditPageEntries = 100;
inline constexpr uint64_t kAuditLogBytes = 64 * kMiB;

// It looks at a bounded number of pages.
Task<pb::AuditReply> read_audit_log(meta::Client client, pb::AuditQuery query);

// Moves new entries into whole pages, and drops the oldest pages once all take over `most_bytes`.
// Returns whether it made any.
Task<bool> pack_audit_log(meta::Client client, uint64_t most_bytes);
// Does that for ever, while this manager `leads`.
Task<> keep_audit_log_packed(meta::Client client, std::function<bool()> leads);

}  // namespace millpond::manager
