// How far the bucket is behind each disk that a schedule backs up, and each standby behind its
// source. It follows the records' changes, and reads nothing while there is neither.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/admin/schedules.h"
#include "protocol/meta/client.h"
#include "protocol/meta/standby.pb.h"

namespace millpond::manager {

using Schedules = std::vector<meta::Versioned<pb::Schedule>>;

class Lags {
 public:
  explicit Lags(Env& env) : env_(env) {}

  // One call at a time.
  Task<> update(meta::Reader& reader, const Schedules& schedules);
  // As of the last update. While etcd is down, lags grow from there.
  void describe(pb::ClusterStatus& status) const;

 private:
  struct Mark {
    DiskId id = 0;
    std::string disk;
    int64_t since = 0;
    int64_t late_from = 0;
  };

  Task<> follow(meta::Reader& reader);
  void set_marks(const Schedules& schedules);
  pb::LagStatus summarise(const std::vector<Mark>& marks) const;

  Env& env_;
  meta::Bookmark disks_read_at_;
  meta::Bookmark backups_read_at_;
  // Both by key. A disk has only the fields that matter here.
  absl::flat_hash_map<std::string, pb::Disk> disks_;
  absl::flat_hash_map<std::string, int64_t> backups_;
  std::map<std::string, pb::Following, std::less<>> followings_;
  std::string expiry_trouble_;
  std::vector<Mark> sources_;
  std::vector<Mark> standbys_;
};

}  // namespace millpond::manager
