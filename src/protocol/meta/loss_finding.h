// Cluster.loss_finding: see manager/repair/loss_finding.h.
#pragma once

#include <optional>

#include "protocol/meta/client.h"

namespace millpond::meta {

// With `earlier`, only if the record still has that.
Task<> set_loss_finding(Client meta, uint64_t finding, std::optional<uint64_t> earlier);
// Has the managers read all maps, as after a finding.
Task<> suspect_loss(Client meta);

}  // namespace millpond::meta
