// How much of its machine a host takes, unless it is told.
#pragma once

#include <filesystem>

#include "host/role/host.h"

namespace millpond::config {

// What this process may use: the machine's, or its control group's if that is less.
uint64_t machine_memory();

// For each of `hosts` on a machine that is there to run virtual machines.
uint64_t usual_host_memory(size_t hosts);

// Of the file system on which `path` is, or would be made.
uint64_t free_bytes(std::filesystem::path path);

// The most that one file there can hold, in whole GiB. No limit if that cannot be found out.
uint64_t largest_file(std::filesystem::path path);

// Chooses `host.cache_bytes` if it is zero, and makes a cache file that exists private, and of the
// size that is asked for. Throws nothing: the host says what is wrong with its cache, and goes on
// without.
void prepare_cache(host::Options& host);

}  // namespace millpond::config
