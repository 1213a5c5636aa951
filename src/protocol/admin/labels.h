// Labelling disks. Call this through admin::Client.
#pragma once

#include "protocol/admin/labels.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// With no names, it only checks the labels, and that the cluster can keep them.
inline constexpr rpc::Method<pb::LabelRequest, pb::Outcomes> kLabel{0x0a80};

}  // namespace millpond::admin
