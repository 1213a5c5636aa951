// Where the audit log lives.
//
// A commit puts its entry under a key of its own, so commands never contend for the log. These
// *new* entries are in the order of their revisions. A manager later moves the oldest into a
// compressed *page*, which changes no entry's place in the log.
#pragma once

#include "protocol/meta/audit.pb.h"
#include "protocol/meta/keys.h"

namespace millpond::meta {

inline constexpr std::string_view kAuditKeys = "audit/";

inline Prefix<pb::AuditEntry> new_audit_entries() { return {"audit/new/"}; }  // by a random id
inline Prefix<pb::AuditPage> audit_pages() { return {"audit/page/"}; }        // by index
inline Key<pb::AuditHead> audit_head() { return {"audit/head"}; }

}  // namespace millpond::meta
