// Where a manager's machine keeps the master key. See docs/security.md.
#pragma once

#include <filesystem>

#include "manager/keys/master_key.h"

namespace millpond::config {

inline constexpr const char* kMasterKeyFile = "master.key";

struct MasterKeyFiles {
  std::filesystem::path file;
  // In a cluster that was set up without that file: the secret that stands in for it.
  std::filesystem::path fallback;
  std::filesystem::path cluster_key;

  // What `file` leads to, if it is a link. Keys are written only there and beside it, since the
  // link may be on a drive that they are kept off.
  std::filesystem::path target() const;
  // Of the key that `key` replaces. Its name ties it to that one, so that no other is taken for
  // new.
  std::filesystem::path former(const packing::Secret& key) const;
};

// For a new cluster only. It keeps one that is there.
void create_master_key(const MasterKeyFiles& files);

// Throws as tls::Key::load does.
manager::MasterKey load_master_key(const MasterKeyFiles& files);

// Gives a derived key its own file, so that it outlasts the secret that it came from.
void pin_master_key(const MasterKeyFiles& files);

// Returns where it has moved a file that held anything else, or an empty path. Throws kNotFound
// for a link to nowhere, whose drive may only be unmounted.
std::filesystem::path restore_master_key(const MasterKeyFiles& files, const packing::Secret& key);

// Keeps `former` in a file of its own, and then puts `key` in its place. Throws kInvalid if every
// machine has `key`.
void replace_master_key(const MasterKeyFiles& files, const packing::Secret& former,
                        const packing::Secret& key);

}  // namespace millpond::config
