// Checks of etcd's database, a file of bbolt, which has no checksums.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace millpond::etcd {

// Whether every page that is in use can be reached, and is what it should be.
bool is_whole_database(const std::filesystem::path& file);

// A key whose last change is damaged where no checksum of a value shows it. etcd stores each
// revision twice, and erases only what it has. Throws kDamaged if `image` is not whole.
std::optional<std::string> find_damaged_change(std::string_view image);

}  // namespace millpond::etcd
