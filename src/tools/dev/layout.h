// What a cluster on one machine consists of, and writing that down.
#pragma once

#include <filesystem>
#include <optional>

#include "tools/config/config.h"

namespace millpond::dev {

// What is not set stays as it is in an existing cluster, and has its default in a new one.
struct Layout {
  std::optional<int> nodes;
  std::optional<int> drives;  // of each node
  std::optional<int> hosts;
  std::optional<int> managers;
  std::optional<int> etcd;
  std::optional<int> copies;
  std::optional<uint64_t> log_bytes;
  std::optional<uint64_t> pool_bytes;
  std::optional<uint64_t> destage_limit;
  std::optional<uint64_t> node_cache_bytes;
  std::optional<uint64_t> host_memory_bytes;
  std::optional<uint64_t> host_cache_bytes;  // zero for none
  std::optional<bool> commit_memory;
  std::optional<bool> tls;
  std::optional<Duration> repair_delay;
  std::optional<Duration> cold_after;
  // Of the processes that are started now. Linux may share cores out by session, and a busy
  // machine's threads then wait for 10 ms beside idle cores: this cuts a storm's p99 to a third. It
  // is off since a process that is frozen as `dev up` ends would be woken. Turn it on to measure,
  // as `bench size` does. See journal/lone-requests.md.
  bool one_session = false;
};

// What each of so many hosts gets, unless the layout says.
uint64_t host_memory_share(size_t hosts);

// Throws kNotFound if `dir` holds no cluster, and kInvalid if it holds one of several machines.
config::Config load(const std::filesystem::path& dir);
// The same with no look at a drive or a cache, whose file system may hang.
config::Config load_listed(const std::filesystem::path& dir);

// Writes the configuration, keys and certificates of a new cluster in `dir`, or grows and adjusts
// the one that is there. Throws kInvalid for a change that an existing cluster cannot take.
config::Config lay_out(const std::filesystem::path& dir, const Layout& layout);

}  // namespace millpond::dev
