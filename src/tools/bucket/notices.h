// What the sites have told the bucket of their disks. Only a notice makes a disk count as removed.
#pragma once

#include <map>
#include <tuple>

#include "tools/bucket/series.h"

namespace millpond::bucket {

// In the order of DiskNotice::Fate.
enum class Fate : uint8_t { kRemoved, kGivenUp, kHeld };

// What a site says has become of a disk there. One that has points there and no notice is held.
struct Notice {
  Series series{};  // without its key
  Fate fate = Fate::kHeld;
  uint32_t generation = 0;  // these two as in meta::Takeover
  uint64_t taken_at = 0;
  uint64_t order = 0;  // the site's highest counts, whenever it arrives
  // The site has said that it succeeds the one that it has the disk from. Otherwise it has taken a
  // copy, as a rehearsal does.
  bool took_over = false;
  uint64_t taken = 0;  // with that, the identity of the point that it took. 0.9.0 does not say

  bool outranks(const Notice& other) const {
    return std::tie(order, other.fate, took_over) > std::tie(other.order, fate, other.took_over);
  }
};

// Those that count: by the disk's first id, and then by site.
class Notices {
 public:
  using OfDisk = std::map<uint64_t, Notice>;

  // Unless it has one that outranks it.
  void add(const Notice& notice) {
    Notice& last =
        by_disk_[notice.series.disk].try_emplace(notice.series.site, notice).first->second;
    if (notice.outranks(last)) last = notice;
  }
  const OfDisk& of(uint64_t disk) const {
    static const OfDisk kNone;
    const auto found = by_disk_.find(disk);
    return found == by_disk_.end() ? kNone : found->second;
  }
  // Null if there is none.
  const Notice* find(uint64_t disk, uint64_t site) const {
    const auto found = of(disk).find(site);
    return found == of(disk).end() ? nullptr : &found->second;
  }
  bool say_removed(uint64_t disk, uint64_t site) const {
    const Notice* notice = find(disk, site);
    return notice != nullptr && notice->fate == Fate::kRemoved;
  }
  const std::map<uint64_t, OfDisk>& by_disk() const { return by_disk_; }
  bool empty() const { return by_disk_.empty(); }

 private:
  std::map<uint64_t, OfDisk> by_disk_;
};

// Says that a site does not have the tenant with that first id.
struct TenantNotice {
  std::string tenant;
  uint64_t site = 0;
  uint64_t id = 0;

  auto operator<=>(const TenantNotice&) const = default;
};

}  // namespace millpond::bucket
