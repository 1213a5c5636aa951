// Backups of the metadata, made and restored by etcdctl.
#pragma once

#include <filesystem>

#include "manager/etcd/version.h"
#include "tools/config/config.h"

namespace millpond::setup {

// Of the `etcd` in $PATH. Throws if there is none, or it is not supported.
etcd::Version installed_etcd();
// Before a member starts. Throws likewise, or if that release cannot follow the one that it ran
// last. Warns if it is untested or its backups could not be restored.
void check_etcd(const etcd::MemberOptions& member);

// Asks each member in turn, and takes one without a quorum last. Both backups replace `file`,
// and the file with ".part" after its name.
void back_up(etcd::Options etcd, const std::filesystem::path& file);
// From the folder of a stopped member, which it leaves as it is. The backup has every commit that
// reached that member's log.
void back_up_stopped(const etcd::MemberOptions& member, const std::filesystem::path& file);

// Makes `file` the data of a stopped member, in a new cluster of etcd, which is how managers see
// that the metadata has gone back in time. The other members take it over as they start, and then
// give the `id` of this restore. Returns where the member's former data now is, or nothing if it
// had none.
std::filesystem::path restore(const etcd::MemberOptions& member, const std::filesystem::path& file,
                              std::string id = "");

// For config::require_mounted.
std::filesystem::path note_of_mounts(const etcd::MemberOptions& member);

}  // namespace millpond::setup
