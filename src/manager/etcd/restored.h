// The backup that a member was restored from. It keeps that beside its data until it has voted, so
// that the other members can make the same cluster from it: see roll_call.h.
//
// A restore that is not started may have been given up, and must not win much later. So it lapses.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "runtime/base/units.h"

namespace millpond::etcd {

// A restore's id decides that of the cluster. It names the backup, and the rest is random.
std::string restore_id(uint32_t fingerprint, std::string_view random);
bool are_of_one_backup(std::string_view restore, std::string_view other);

class Restored {
 public:
  // `data` is a member's folder, with its `wal` and `snap`.
  explicit Restored(const std::filesystem::path& data) : folder_(data / "restored") {}

  void keep(const std::filesystem::path& file, const std::string& id) const;
  // Empty unless the backup is kept, and the member's log has had no leader.
  std::string id() const;
  // These three are only for one that has an id. It also lapses after a day.
  Duration age() const;
  void lapse() const;
  bool has_lapsed() const;
  std::filesystem::path backup() const { return folder_ / "backup"; }
  void forget() const;

 private:
  std::filesystem::path folder_;
};

}  // namespace millpond::etcd
