// One manager's copy of all disks' histories: see docs/dev/formats/disk-history.md. Its calls
// block, and are for any thread.
#pragma once

#include <filesystem>
#include <mutex>

#include "protocol/control/load.h"

namespace millpond::histories {

inline constexpr int64_t kDaySeconds = 86400;
inline constexpr int64_t kKeptSeconds = 7 * kDaySeconds;

// Adds those of `rows` that are whole, of that disk, and of periods that end after `since`.
void select_rows(std::string_view rows, uint64_t disk, int64_t since, std::string& selected);

class Store {
 public:
  struct Limits {
    uint64_t most_bytes = 4 * kGiB;
    // Of its file system, which may be etcd's too. It leaves a tenth, if that is less.
    uint64_t spared_bytes = 8 * kGiB;
  };

  Store(std::filesystem::path folder, Limits limits)
      : folder_(std::move(folder)), limits_(limits) {}

  // First removes the days that are too old, and the oldest of the others while it lacks room.
  // Throws kNoSpace or kIo.
  void add(std::string_view rows, int64_t now);
  std::string read(uint64_t disk, int64_t since, int64_t now) const;

 private:
  void make_room(uint64_t bytes, int64_t now) const;
  std::filesystem::path file_of(int64_t day, uint64_t part) const;

  const std::filesystem::path folder_;
  const Limits limits_;
  std::mutex adding_;
};

}  // namespace millpond::histories
