// Changing the cluster's key while the cluster runs. Each step changes this machine's file, and
// must reach every other machine before the next. Each `add` begins the change anew, with a key
// that nobody has had. Another step that is repeated changes nothing.
#pragma once

#include <filesystem>
#include <string>

#include "tools/config/config.h"

namespace millpond::setup {

// The new key is accepted, then used, and then the only one. They throw kInvalid out of turn.
void add_cluster_key(const config::Config& config);
void use_new_cluster_key(const config::Config& config);
void drop_old_cluster_key(const config::Config& config);

// Also issues the credentials of this machine's hosts again, since they come of the key.
void replace_cluster_keys(const config::Config& config, const std::string& text);
// In one step, and for the owner of its folder.
void replace_secret(const std::filesystem::path& file, const std::string& text);

}  // namespace millpond::setup
