// How far a stopped member's log goes. etcd can tell that only once it runs, and so votes.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

namespace millpond::etcd {

// Ordered as Raft orders logs.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

// Reads a `wal` folder of etcd 3. As for etcd, a log ends at its first torn or damaged record.
// Throws if a file cannot be read, since what it holds may be the last copy of a commit.
Position last_position(const std::filesystem::path& folder);

}  // namespace millpond::etcd
