// A member's data, and what it sets aside to rejoin. The best log is never thrown away.
#pragma once

#include <filesystem>
#include <optional>

#include "manager/etcd/wal.h"

namespace millpond::etcd {

class Shelf {
 public:
  explicit Shelf(const std::filesystem::path& directory)
      : data_(directory / "member"), former_(directory / "former-member") {}

  bool has_log() const { return std::filesystem::exists(data_ / "wal"); }
  // Throws if it cannot be read.
  std::optional<Log> log() const;
  // That the member was last in. Zero if nothing that can be read says so.
  uint64_t cluster() const;

  // Leaves the member with no data. A learner that never caught up does not displace what was set
  // aside before it.
  void set_aside() const;
  // Once the member has caught up, deletes what was set aside. If its new log cannot be a
  // continuation of that one, it is kept for an operator under a name of its own.
  void clear() const;

 private:
  void keep(const Log& former) const;

  std::filesystem::path data_;
  std::filesystem::path former_;
};

}  // namespace millpond::etcd
