// Who holds a disk, which of its points is the newest, and whether it has been removed.
//
// A disk has one *holder*: the site of its latest takeover, or else the one that made it. Only that
// site's points and notices say what is newest or removed. The verdict follows from the disk's own
// points and notices, and is the same for every reader. No clock has a say.
//
// A point *covers* the earlier ones of its own site, and those that its ancestry reaches. Another
// site that still has the disk, and a point that the newest does not cover, is a *rival*.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/meta/standby.h"
#include "runtime/base/error.h"
#include "tools/bucket/notices.h"
#include "tools/bucket/point.pb.h"

namespace millpond::restore {

using Points = std::vector<pb::RestorePoint>;

bool covers(const pb::RestorePoint& point, const pb::RestorePoint& other);

// Of a disk that goes on from `point`.
meta::Ancestry ancestry_after(const pb::RestorePoint& point);

// Such a point was sent for its clones, after its snapshot had been removed. It has no place in its
// disk's history.
bool is_removed_image(const pb::RestorePoint& point);

struct Verdict {
  uint64_t holder = 0;  // zero if nothing is known of the disk
  bucket::Fate fate = bucket::Fate::kHeld;
  // The holder's highest point, or else the one that it took. Absent if the bucket lacks that.
  std::optional<pb::RestorePoint> head{};
  std::set<uint64_t> rivals{};  // an operator must choose while there is one
  uint32_t next_generation = 1;
  std::optional<uint32_t> generation{};  // the holder's, if that alone makes it the holder

  bool is_removed() const { return fate == bucket::Fate::kRemoved && rivals.empty(); }
  // What the disk's must be, for `site` to be its holder from now on.
  uint32_t generation_at(uint64_t site) const {
    return site == holder ? generation.value_or(next_generation) : next_generation;
  }
};

// `chosen` is an operator's choice of site, or zero. It counts only where there is one to make.
Verdict judge(const Points& points, const bucket::Notices::OfDisk& notices, uint64_t chosen = 0);

// The head, or else a refusal that names the choice. `points` are at least one.
Result<pb::RestorePoint> newest_by(const Verdict& verdict, const Points& points);

// What a site's own disk makes of the bucket, when it becomes a standby.
struct Demotion {
  // It gives the disk back to a site that has held it all along, and its takeover counts no more.
  bool withdraws = false;
  uint32_t generation = 0;  // that a promotion will give it
  // The last of `snapshots`, by identity, that the newest point goes on from; or zero.
  uint64_t sent = 0;
};
Demotion demotion_at(uint64_t site, const std::set<uint64_t>& snapshots, const Points& points,
                     bucket::Notices::OfDisk notices, uint64_t chosen);

}  // namespace millpond::restore
