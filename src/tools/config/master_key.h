// Where a manager's machine keeps the master key. See docs/encryption.md.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "manager/keys/master_key.h"
#include "tools/config/vault.h"

namespace millpond::config {

inline constexpr const char* kMasterKeyFile = "master.key";

struct MasterKeyFiles {
  std::filesystem::path file;
  // In a cluster that was set up without that file: the secret that stands in for it.
  std::filesystem::path fallback{};
  std::optional<Vault> vault{};  // in place of both

  std::string name() const { return vault ? vault->name() : file.string(); }
};

// For a new cluster only. It keeps one that is there.
void create_master_key(const MasterKeyFiles& files);

// Throws as tls::Key::load does.
manager::MasterKey load_master_key(const MasterKeyFiles& files);

struct MasterKeyChange {
  manager::MasterKey wanted;
  // Otherwise what is replaced stays, in another file or as an older version in Vault.
  bool destroys_former = false;
};

// Stores what `decide` makes of the present key, in one step that no other change can come between.
// A new file passes through `prepare` before it takes its place. Returns where the former is kept,
// if it is.
std::string change_master_key(
    const MasterKeyFiles& files,
    const std::function<MasterKeyChange(const std::optional<manager::MasterKey>&)>& decide,
    const std::function<void(const std::filesystem::path&)>& prepare);

}  // namespace millpond::config
