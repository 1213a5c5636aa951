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

  // A log is of no use without its database: etcd might replay it onto an empty one.
  bool has_log() const {
    return std::filesystem::exists(data_ / "wal") && std::filesystem::exists(database());
  }
  std::filesystem::path database() const { return data_ / "snap/db"; }
  // Moves `file` to that place. The former one is kept for an operator.
  void replace_database(const std::filesystem::path& file) const;
  // And no learner's, which has not caught up yet.
  bool has_own_log() const { return has_log() && !std::filesystem::exists(former_); }
  // Throws if it cannot be read.
  std::optional<Log> log() const;
  // That the member was last in. Zero if nothing that can be read says so.
  uint64_t cluster() const;
  // Starts from this data since the last clear(). Only a hint, so it is not synced.
  uint64_t vain_starts() const;
  void count_start() const;

  // Leaves the member with no data. A learner that never caught up does not displace what was set
  // aside before it.
  void set_aside() const;
  // Moves all its data to a folder for an operator, which it returns.
  std::filesystem::path set_aside_for_recovery(uint64_t id) const;
  bool was_set_aside_for(uint64_t id) const { return std::filesystem::exists(before_recovery(id)); }
  // Once the member has caught up, deletes what was set aside. If its new log cannot be a
  // continuation of that one, it is kept for an operator under a name of its own.
  void clear() const;
  // Has clear() keep the present data in any case, since it may be sounder than what replaces it.
  void hold() const;

  // For a start from the member's own disk, beside others that differ. The leader sends its
  // database to a member that is too far behind, which would then seem to be a second voice for
  // that copy. So a trial comes first. This sets a copy aside, unless there is no data that is
  // surely its own.
  bool begin_trial() const;
  // Whether the data is still its own. If not, the member is left with the copy that was set aside.
  bool end_trial() const;

 private:
  std::filesystem::path before_recovery(uint64_t id) const;
  void keep(const Log& former) const;

  std::filesystem::path data_;
  std::filesystem::path former_;
};

}  // namespace millpond::etcd
