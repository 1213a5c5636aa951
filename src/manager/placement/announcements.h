// The disks that commands are about to attach. Every manager is told, so that its failover does
// not move one to a host that it must leave again.
//
// A client can only say what it wants. The manager that carries the command out says, with the
// command's intent, which disks it is taking from silent hosts, for as long as it gets on.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "protocol/admin/attaching.h"
#include "protocol/meta/records.pb.h"

namespace millpond::manager {

class Announcements {
 public:
  void note(const pb::AttachRequest& request, Time now) {
    if (now >= sweep_at_) {
      sweep_at_ = now + admin::kAnnouncementLasts;
      absl::erase_if(by_name_, [now](const auto& each) { return each.second.is_forgotten(now); });
    }
    for (int i = 0; i < request.names_size(); ++i) {
      Announcement& last = by_name_[request.names(i)];
      if (last.is_under_way && now < last.until && !request.has_intent()) continue;
      last = {admin::host_for(request, i), now + admin::kAnnouncementLasts, request.has_intent()};
    }
  }

  // Whether one is to take it from its owner.
  bool will_move(const pb::Disk& disk, Time now) const {
    const auto found = by_name_.find(disk.name());
    return found != by_name_.end() && now < found->second.until &&
           found->second.host != disk.owner();
  }

  // Whether a manager is doing so.
  bool is_under_way(const pb::Disk& disk, Time now) const {
    return will_move(disk, now) && by_name_.at(disk.name()).is_under_way;
  }

  // Where one has lately wanted it, or empty. The command may only be too slow to say so again.
  std::string host_for(const pb::Disk& disk, Time now) const {
    const auto found = by_name_.find(disk.name());
    return found == by_name_.end() || found->second.is_forgotten(now) ? "" : found->second.host;
  }

 private:
  struct Announcement {
    bool is_forgotten(Time now) const { return now >= until + 10s; }

    std::string host;
    Time until;
    bool is_under_way = false;
  };

  absl::flat_hash_map<std::string, Announcement> by_name_;
  Time sweep_at_ = Time::min();
};

}  // namespace millpond::manager
