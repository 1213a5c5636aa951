#include "manager/commands/undone_attach.h"

#include <algorithm>

#include "protocol/meta/attachments.h"
#include "protocol/meta/audit.h"

namespace millpond::manager {
namespace {

// Empty if that commit had none.
Task<pb::AuditEntry> audit_entry_at(Context& context, Revision revision, std::string disk) {
  meta::Reader reader(context.meta, meta::Urgency::kNormal, revision);
  for (auto& entry : co_await reader.list(meta::new_audit_entries())) {
    if (entry.revision == revision &&
        std::ranges::count(entry.record.subjects(), disk, &pb::AuditEntry::Subject::name) != 0)
      co_return std::move(entry.record);
  }
  co_return {};
}

}  // namespace

Task<std::optional<UndoneAttach>> find_undone_attach(
    Context& context, meta::Versioned<pb::Disk> present,
    std::function<bool(const pb::Disk&)> is_as_wanted) {
  const Revision began = context.attempt.repeats_since;
  const DiskId id = present.record.id();
  bool was_detached = false;
  for (auto state = std::move(present); began != 0 && state.revision > began;) {
    meta::Reader reader(context.meta, meta::Urgency::kNormal, state.revision - 1);
    auto before = co_await reader.get(meta::disks() / id);
    if (!before) break;
    const pb::Disk& disk = state.record;
    if (!was_detached) {
      was_detached = disk.owner().empty() && !before->record.owner().empty() &&
                     (co_await audit_entry_at(context, state.revision, disk.name())).operation() ==
                         "disk detach";
    } else if (!is_as_wanted && !disk.owner().empty() &&
               (co_await audit_entry_at(context, state.revision, disk.name())).command() ==
                   context.attempt.intent) {
      UndoneAttach first{disk.owner(), disk.name()};
      for (const pb::Attachment& each : disk.attachments()) {
        if (meta::find_attachment(before->record, each.client()) == nullptr)
          first.export_name = meta::export_name(disk, each);
      }
      co_return first;
    }
    state = std::move(*before);
    if (was_detached && is_as_wanted && is_as_wanted(state.record))
      co_return UndoneAttach{state.record.owner(), state.record.name()};
  }
  co_return std::nullopt;
}

}  // namespace millpond::manager
