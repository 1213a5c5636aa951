// What a disk's record says about its migration. host/role/visit.h describes how one goes.
#pragma once

#include "protocol/meta/attachments.h"

namespace millpond::meta {

inline bool is_pending(const pb::Disk& disk, uint64_t migration) {
  return migration != 0 && disk.migration().id() == migration && !disk.migration().to().empty();
}

// The live attachment that was made for `migration`, if there is one.
const pb::Attachment* find_destination(const pb::Disk& disk, uint64_t migration);
// The one that is next, if there is one.
const pb::Attachment* find_next(const pb::Disk& disk);
// Whether the destination of `migration` may read the disk.
bool admits(const pb::Disk& disk, uint64_t migration);
// Whether `next` may be following that one.
bool may_be_source(const pb::Attachment& active, const pb::Attachment& next);
// Whether a client that `next` is to follow may still be using the disk.
bool has_source(const pb::Disk& disk, const pb::Attachment& next);
// The source of an unconfirmed destination, if libvirt runs that too. It may be resumed though the
// destination has arrived, so it is ended only while its machine shows that it has stopped.
const pb::Attachment* find_resumable_source(const pb::Disk& disk, uint64_t migration);
// It shows that by this link to the status in which libvirt says so. libvirt replaces the status
// before it resumes a VM, which leaves the link as that file's only one.
inline std::string handover_file(const std::string& pid_file) { return pid_file + ".handover"; }
// Its exit shows that too, once libvirt's hook has had its turn to put the pid in this file, and
// has not. A reboot loses the file, or gives the hook no turn.
inline std::string stay_file(const std::string& pid_file) { return pid_file + ".stayed"; }
bool has_left(const Env& env, const pb::Attachment& source);
void call_off_if_source_stayed(const Env& env, pb::Disk& disk, const std::string& host);
// The hook puts a destination's pid in this file if its migration copies no storage.
inline std::string no_copy_file(const std::string& pid_file) { return pid_file + ".no-copy"; }

// libvirt does not tell a destination which media the VM has now. So the source's service puts
// their checksum in the first file, and shows as above that it is current: the second is a link to
// the status that it came from. That is never a status of a handover.
inline std::string media_file(const std::string& pid_file) { return pid_file + ".media"; }
inline std::string media_link(const std::string& pid_file) { return pid_file + ".media-status"; }
// Zero unless it is current.
uint32_t shown_media(const Env& env, const std::string& pid_file, const pb::Process& vm);

// Both call off any earlier migration.
void begin_migration(pb::Disk& disk, uint64_t migration, pb::Attachment destination);
void cancel_migration(pb::Disk& disk);
inline void call_off(pb::Disk& disk, uint64_t migration) {
  if (is_pending(disk, migration)) cancel_migration(disk);
}
// Makes the destination active, unless it is already, and ends all other attachments. Throws
// migration_over if there is none. With `moves_gift`, the disk's `given_to` follows it, which a
// manager of 0.9.0 would not let a host write.
void finish_migration(pb::Disk& disk, uint64_t migration, LastRecord last, bool moves_gift);
// Of a migration that the disk admits.
const std::string& host_of_destination(const pb::Disk& disk, uint64_t migration);

inline Error migration_over(const pb::Disk& disk) {
  return {Code::kBusy, "the migration of disk {} has been cancelled, or is over", disk.name()};
}

}  // namespace millpond::meta
