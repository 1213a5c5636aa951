// The changes to standby disks. protocol/admin/receiving.h says what each does.
//
// Each point is written under an incarnation of the disk of its own. So a writer that has been
// replaced can neither write nor finish.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/receiving.h"

namespace millpond::manager {

Task<pb::HeldDisks> held_disks(Context& context, pb::HeldDisksRequest request);
Task<pb::BeginReceivingReply> begin_receiving(Context& context, pb::BeginReceivingRequest request);
Task<pb::AdminDone> note_receiving_progress(Context& context, pb::ReceivingProgressRequest request);
Task<pb::AdminDone> finish_receiving(Context& context, pb::FinishReceivingRequest request);
Task<pb::AdminDone> rename_followed(Context& context, pb::RenameRequest request);
Task<pb::Outcomes> remove_followed(Context& context, pb::RemoveRequest request);
Task<pb::Outcomes> demote(Context& context, pb::DemoteRequest request);
Task<pb::Outcomes> promote(Context& context, pb::PromoteRequest request);

}  // namespace millpond::manager
