// What the processes of all roles do as they start.
#pragma once

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "tools/config/config.h"

namespace millpond::cli {

// Finds the process to be, and starts its log.
template <class Options>
const Options& assume(const config::Config& config, const std::vector<Options>& listed,
                      std::string_view role, const std::string& name) {
  const Options& own = config::find_own(config, listed, role, name);
  spdlog::set_level(spdlog::level::info);
  spdlog::cfg::load_env_levels();
  spdlog::info("starting {} {}, millpond " MILLPOND_VERSION, role, own.name);
  return own;
}

// Makes the folders above `path`, durably. Throws kInvalid if they would go with the process.
void make_parent(const std::filesystem::path& path);

// Ends as the first of the two does, and cancels the other.
Task<> either(Env& env, Task<> one, Task<> other);

}  // namespace millpond::cli
