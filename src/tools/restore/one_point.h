// Which restore point an operator means by a name, which several disks and tenants may have had.
#pragma once

#include "protocol/meta/catalog.h"
#include "tools/restore/history.h"
#include "tools/restore/receiver.h"

namespace millpond::restore {

// As `backup ls` shows it. It may stand for a snapshot's name.
std::string identity_text(const pb::PointName& name);

struct PointMeant {
  Wanted wanted;
  TenantChoice tenant{};
};

// `point` as a new disk `name`. `here` is the answer to a question about its tenant. It blocks.
// Under its own name it is the disk itself at its holder. Elsewhere it is a copy that can be taken
// over, if the disk lives on and the caller `may_take_over` later. Any other gets a new id.
Wanted wanted_as(bucket::Repository& repository, pb::RestorePoint point, const std::string& name,
                 const pb::HeldDisks& here, uint64_t chosen, bool may_take_over);

// For a new disk `name`. `here` is the answer to a question about the tenant in `path`. Without a
// snapshot, that means the newest point of the last disk to have had the name. It blocks.
PointMeant point_meant(bucket::Repository& repository, const meta::Path& path,
                       const std::string& name, const pb::HeldDisks& here, uint64_t site);

}  // namespace millpond::restore
