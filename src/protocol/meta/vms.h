// Which disks are one VM's. A VM is the process that its attachments name, whichever hosts own its
// disks. Whatever cuts, moves or cancels one of them does so for all, in one commit.
//
// A proxy or a storage daemon may serve many VMs, and so hides them. The disks of such clients are
// one VM's if one `disk migrate` has named them.
#pragma once

#include <string_view>
#include <vector>

#include "protocol/meta/attachments.h"
#include "protocol/meta/client.h"

namespace millpond::meta {

// One commit has room for no more.
inline constexpr size_t kMostDisksOfVm = 56;

// The kernel keeps 15 characters of a program's name.
inline constexpr std::string_view kStorageDaemon = "qemu-storage-da";
// A VM's own process, and no proxy's.
bool is_qemu_itself(std::string_view program);

// The active one, of any kind. Null if there is none.
const pb::Attachment* find_writer(const pb::Disk& disk);
bool is_hidden(const pb::Attachment& attachment);
// True also of any two that are hidden, if they are on one host.
bool may_be_one_vm(const pb::Attachment& a, const pb::Attachment& b);

// The disks that `Migration.with` names, as far as they still exist.
Task<std::vector<Versioned<pb::Disk>>> read_companions(Reader& reader, pb::Disk disk);
// `first`, and its companions that have the same source and the same destination. Empty unless both
// are there. It leaves out any whose source libvirt may resume.
Task<std::vector<Versioned<pb::Disk>>> read_movers(Reader& reader, Versioned<pb::Disk> first,
                                                   uint64_t migration);
// False if any has changed since it was read.
Task<bool> commit_together(Client meta, std::vector<Versioned<pb::Disk>> disks);

}  // namespace millpond::meta
