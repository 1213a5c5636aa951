// Which restore points may go.
#pragma once

#include <vector>

#include "protocol/meta/retention.pb.h"
#include "tools/bucket/repository.h"

namespace millpond::bucket {

using Points = std::vector<pb::RestorePoint>;

// Those that open of the disks with these first ids, and of their mates: at that site, or at all.
Points points_with_mates(Repository& repository, std::set<uint64_t> disks, uint64_t site = 0);

// Those that `keep` does not. It counts apart those of each disk that each site has written.
Points expired_points(const Points& points, const pb::Retention& keep);

// Takes out of `going` the highest `keep.last()` of `series`, whatever their times say, and always
// the highest. Those are of one disk at one site.
void spare_highest(Points& going, Points series, const pb::Retention& keep);

// Takes out of `going` what a restore may take for a disk's newest: the points of its newest whole
// instant, and one with which another site has taken it over and that it may not have gone on from.
// `all` has the points of those disks and of their mates.
void spare_newest(Points& going, const Points& all, const Notices& notices);

// Takes out of `going` the images of those among `all` that stay, since a restore makes clones of
// them. Returns a clone of each.
Points spare_images(std::vector<pb::PointName>& going, const Points& all);

}  // namespace millpond::bucket
