// The roles run as a user of their own, and set-up usually as root.
#pragma once

#include <filesystem>

namespace millpond::setup {

// As root, gives `tree` and all that is in it to the owner of `model`. Follows no links.
void give_tree_to_owner_of(const std::filesystem::path& model, const std::filesystem::path& tree);

// If this process is root's, and another user owns both `folder` and `key`, it goes on as that
// user. Otherwise that user's service could not use what it leaves there.
void become_owner_of(const std::filesystem::path& folder, const std::filesystem::path& key);

}  // namespace millpond::setup
