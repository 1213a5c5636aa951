// The grants that go to a disk's owner, ahead of any answer that tells it the disk's record. So it
// never has to ask for one.
#pragma once

#include <vector>

#include "manager/access/host_caller.h"

namespace millpond::access {

// Those that its owner fills, in that order.
std::vector<LayerId> layers_of(const pb::Disk& disk);

// Both do nothing unless the host owns the disk. The first covers layers only in their first term,
// which is enough for one that has been added since the claim.
void grant_new_layers(const HostCaller& host, const pb::Disk& disk);
// `known` need not be read.
Task<> grant_all(const HostCaller& host, const pb::Disk& disk, Revision revision,
                 const pb::Layer* known = nullptr);

}  // namespace millpond::access
