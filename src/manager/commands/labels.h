// Labelling disks. protocol/admin/labels.h says how.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/labels.h"

namespace millpond::manager {

Task<pb::Outcomes> label_disks(Context& context, pb::LabelRequest request);

}  // namespace millpond::manager
