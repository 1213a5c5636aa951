// Reading the audit log. Call this through admin::Client.
#pragma once

#include "protocol/admin/audit.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

inline constexpr rpc::Method<pb::AuditQuery, pb::AuditReply> kReadAuditLog{0x0a87};

}  // namespace millpond::admin
