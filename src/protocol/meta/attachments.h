// Who may use a disk, as its record tells. An attachment lets one client in, on one host. It
// outlasts that client's connections if we ended them, and its host's process, since QEMU
// reconnects only at its next request. All active attachments of a disk are on one host.
//
// Only that host can see a client let go or exit, so whoever finds an attachment in the way asks
// it. If it is silent, the attachment may be ended. One that has ended never returns.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "protocol/meta/records.pb.h"
#include "runtime/base/error.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"

namespace millpond::meta {

using Processes = google::protobuf::RepeatedPtrField<pb::Process>;
using AttachmentFilter = std::function<bool(const pb::Attachment&)>;
// The number of a disk's last record. Only its owner knows it, once it has recovered the log.
using LastRecord = std::optional<Seq>;

inline constexpr size_t kAttachmentIdBytes = 16;

pb::Process to_record(const ProcessName& process);
ProcessName from_record(const pb::Process& process);

bool is_same_process(const pb::Process& a, const pb::Process& b);
bool is_same(const pb::Client& a, const pb::Client& b);
bool is_among(const pb::Client& client, const Processes& processes);
// As "qemu-io (pid 7)".
std::string client_text(const pb::Attachment& attachment);

// An idle one, with a fresh id. `add_attachment` puts it in a record.
pb::Attachment new_attachment(Env& env, const std::string& host, pb::Attachment::Kind kind);
pb::Attachment::Kind kind_of(const pb::Attachment& attachment);
// It has neither an id nor a token: a host of 0.8.4 has recorded it for a process that runs on.
bool came_by_name(const pb::Attachment& attachment);
std::string export_name(const pb::Disk& disk, const pb::Attachment& attachment);

// Null if there is none, ended or not.
const pb::Attachment* find_attachment(const pb::Disk& disk, const pb::Client& client);
pb::Attachment* find_attachment(pb::Disk& disk, const pb::Client& client);

// ACTIVE, NEXT, IDLE or ENDED. New contents end all, and a migration's end those that it left.
pb::Attachment::State state_of(const pb::Disk& disk, const pb::Attachment& attachment);
inline bool is_live(const pb::Disk& disk, const pb::Attachment& attachment) {
  return state_of(disk, attachment) != pb::Attachment::ENDED;
}
inline bool is_active(const pb::Disk& disk, const pb::Attachment& attachment) {
  return state_of(disk, attachment) == pb::Attachment::ACTIVE;
}
// It is active or next, so it keeps others away while its host answers for it.
inline bool is_in_use(const pb::Disk& disk, const pb::Attachment& attachment) {
  return state_of(disk, attachment) <= pb::Attachment::NEXT;
}
// False of the writer only if the disk is known to have had no record since it came.
bool may_have_written(const pb::Attachment& attachment, LastRecord last);

// The oldest idle ones of its kind make way once there are many. A token that has yet to be opened
// never does: this throws kBusy instead.
pb::Attachment& add_attachment(pb::Disk& disk, pb::Attachment attachment);
// For an active one.
void make_idle(pb::Disk& disk, pb::Attachment& attachment, LastRecord last);
// These also end the migration of one that is next. The first also drops any that had ended.
void end_attachments(pb::Disk& disk, const AttachmentFilter& doomed = {}, LastRecord last = {});
void erase_attachments(pb::Disk& disk, const AttachmentFilter& doomed, LastRecord last = {});

}  // namespace millpond::meta
