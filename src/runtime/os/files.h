// Small files, such as keys and certificates. These calls block: keep them off a busy loop.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace millpond::os {

// Creates `path` for its owner alone, whole or not at all, and durably. Throws kExists or kIo.
void write_private_file(const std::filesystem::path& path, std::string_view contents);

// Likewise, for a sparse file of zeros.
void create_sparse_file(const std::filesystem::path& path, uint64_t size);

// Creates `path` and any missing parents, durably. False if it was there. Throws kIo.
bool create_directories(const std::filesystem::path& path);

// Likewise, and a new `path` is for its owner alone.
void create_private_directories(const std::filesystem::path& path);

// Throws kNotFound, kDenied, kIo, or kInvalid if it is not small.
std::string read_file(const std::filesystem::path& path);
std::string read_standard_input();

// Throws kNotFound, kIo, or kDenied if anyone but its owner has access to it.
std::string read_private_file(const std::filesystem::path& path);

// Makes durable the contents of a file, or the names in a directory. Throws kIo.
void sync_file(const std::filesystem::path& path);

// Makes durable the name of `path` in its directory. Throws kIo.
void sync_parent(const std::filesystem::path& path);

}  // namespace millpond::os
