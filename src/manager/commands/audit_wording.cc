// How the audit log names a command and its arguments.
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <google/protobuf/text_format.h>

#include <map>

#include "manager/commands/audited_store.h"
#include "protocol/admin/backup_commands.h"
#include "protocol/admin/bulk.h"
#include "protocol/admin/credentials.h"
#include "protocol/admin/flatten.h"
#include "protocol/admin/labels.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/methods.h"
#include "protocol/admin/receiving.h"
#include "protocol/admin/restores.h"
#include "protocol/admin/schedules.h"
#include "protocol/admin/tenants.h"
#include "protocol/admin/tokens.h"

namespace millpond::manager {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr size_t kLongestDetails = 400;

// One that is not listed goes by the name of its request.
std::string operation_of(uint16_t method, const Message& request) {
  static const std::map<uint16_t, std::string_view> kNames{
      {admin::kCreateDisk.id, "disk create"},
      {admin::kAttach.id, "disk attach"},
      {admin::kDetach.id, "disk detach"},
      {admin::kRemoveDisks.id, "disk rm"},
      {admin::kResize.id, "disk resize"},
      {admin::kRename.id, "disk rename"},
      {admin::kRollback.id, "disk rollback"},
      {admin::kReset.id, "disk reset"},
      {admin::kSetLimits.id, "disk limit"},
      {admin::kAcceptLoss.id, "disk accept-loss"},
      {admin::kMigrate.id, "disk migrate"},
      {admin::kAdopt.id, "disk import-diff"},
      {admin::kBeginReceiving.id, "backup restore: begin"},
      {admin::kReceivingProgress.id, "backup restore: progress"},
      {admin::kFinishReceiving.id, "backup restore"},
      {admin::kCreateRestore.id, "backup restore: ask"},
      {admin::kRenameFollowed.id, "disk rename"},
      {admin::kRemoveFollowed.id, "disk rm"},
      {admin::kDemote.id, "backup follow --demote"},
      {admin::kPromote.id, "backup promote"},
      {admin::kLabel.id, "disk label"},
      {admin::kCreateSnapshot.id, "snapshot create"},
      {admin::kCreateSnapshots.id, "snapshot create"},
      {admin::kSnapshotEach.id, "snapshot create"},
      {admin::kRemoveSnapshots.id, "snapshot rm"},
      {admin::kRemoveFromEach.id, "snapshot rm"},
      {admin::kDrainNode.id, "node drain"},
      {admin::kRemoveNode.id, "node remove"},
      {admin::kSkipLogs.id, "start-without"},
      {admin::kExcuseNode.id, "node away"},
      {admin::kReplaceLog.id, "node replace"},
      {admin::kDrainHost.id, "host drain"},
      {admin::kRemoveHost.id, "host remove"},
      {admin::kAllowHost.id, "host allow"},
      {admin::kRevokeHost.id, "host revoke"},
      {admin::kCreateTenant.id, "tenant create"},
      {admin::kSetTenant.id, "tenant set"},
      {admin::kRemoveTenant.id, "tenant rm"},
      {admin::kFlatten.id, "disk flatten"},
      {admin::kCreateBackups.id, "backup create"},
      {admin::kCancelBackups.id, "backup cancel"},
      {admin::kSetOnStop.id, "disk on-stop"},
      {admin::kRestoreFromTrash.id, "trash restore"},
      {admin::kPurgeFromTrash.id, "trash purge"},
      {admin::kEraseTenant.id, "tenant erase"},
      {admin::kSetTrashTime.id, "trash keep"},
      {admin::kVmStopped.id, "disk stopped"},
      {admin::kCreateSchedule.id, "schedule create"},
      {admin::kRemoveSchedule.id, "schedule rm"},
      {admin::kCreateToken.id, "token create"},
      {admin::kRemoveToken.id, "token rm"}};
  if (const auto* change = google::protobuf::DynamicCastToGenerated<pb::ProtectRequest>(&request)) {
    return change->is_protected() ? "protect" : "unprotect";
  }
  if (const auto* offer = google::protobuf::DynamicCastToGenerated<pb::OfferRequest>(&request)) {
    return offer->withdraw() ? "image withdraw" : "image offer";
  }
  if (kNames.contains(method)) return std::string(kNames.at(method));
  std::string name;
  for (const char c : absl::StripSuffix(request.GetDescriptor()->name(), "Request")) {
    if (absl::ascii_isupper(c) && !name.empty()) name += '-';
    name += absl::ascii_tolower(c);
  }
  return name;
}

// Leaves out secrets, ids, and the names, which each entry has as its subjects.
void keep_details(Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const std::string& name = field->name();
    if (field->type() == FieldDescriptor::TYPE_BYTES ||
        field->type() == FieldDescriptor::TYPE_FIXED64 || name == "intent" || name == "names" ||
        name == "requesters" || name == "now_us") {
      reflection.ClearField(&message, field);
    } else if (field->type() == FieldDescriptor::TYPE_MESSAGE && !field->is_repeated()) {
      keep_details(*reflection.MutableMessage(&message, field));
    } else if (field->type() == FieldDescriptor::TYPE_MESSAGE) {
      for (int i = 0; i < reflection.FieldSize(message, field); ++i) {
        keep_details(*reflection.MutableRepeatedMessage(&message, field, i));
      }
    }
  }
}

pb::AuditEntry describe_own_work(std::string operation, std::string details) {
  pb::AuditEntry entry;
  entry.set_actor("manager");
  entry.set_operation(std::move(operation));
  entry.set_details(std::move(details));
  return entry;
}

}  // namespace

pb::AuditEntry describe_command(uint16_t method, const pb::Intent& intent, const Message& request) {
  pb::AuditEntry entry;
  entry.set_actor(intent.actor());
  entry.set_source(intent.source());
  entry.set_command(intent.id());
  entry.set_operation(operation_of(method, request));
  const std::unique_ptr<Message> details(request.New());
  details->CopyFrom(request);
  details->DiscardUnknownFields();
  // Each entry gets its own.
  if (auto* attach = google::protobuf::DynamicCastToGenerated<pb::AttachRequest>(details.get())) {
    attach->clear_hosts();
  }
  keep_details(*details);
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  std::string text;
  printer.PrintToString(*details, &text);
  absl::StripTrailingAsciiWhitespace(&text);
  entry.set_details(text.size() > kLongestDetails ? text.substr(0, kLongestDetails) + "..." : text);
  return entry;
}

OwnWork::OwnWork(const Context& shared, std::string operation, std::string details)
    : store(shared.env(), shared.meta.store,
            describe_own_work(std::move(operation), std::move(details))),
      context(shared.through(store)) {}

}  // namespace millpond::manager
