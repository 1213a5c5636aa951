// How a log's kernel comes to confirm reads: see runtime/io/tripwire.h. From kRecordedFactsLevel.
#pragma once

#include "protocol/log/tripwire.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::log {

// Anchors a tripwire that the host has just laid to the log's port.
inline constexpr rpc::Method<pb::AnchorRequest, pb::AnchorReply> kAnchor{0x0350, rpc::kFromAnyHost};

// The log will cut the tripwire before it fences any of the terms that it ties. So if bytes that
// are sent afterwards are acknowledged, it had fenced none of them when those came.
inline constexpr rpc::Method<pb::TieRequest, pb::TieReply> kTie{0x0351, rpc::kFromCheckedHosts};

}  // namespace millpond::log
