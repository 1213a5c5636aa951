// What a stopped member's log says. etcd can tell that only once it runs, and so votes.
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

struct Log {
  // A fresh start makes a new cluster, whose positions cannot be compared with the former one's.
  uint64_t cluster = 0;
  uint64_t member = 0;
  Position last;
  bool unused = false;  // it holds only the list of members with which etcd began it
};

// Reads a `wal` folder of etcd 3. As for etcd, a log ends at its first torn or damaged record.
// Throws if a file cannot be read, since what it holds may be the last copy of a commit.
Log read_log(const std::filesystem::path& folder);

}  // namespace millpond::etcd
