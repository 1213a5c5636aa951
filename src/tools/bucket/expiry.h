// Which restore points may go.
#pragma once

#include <vector>

#include "protocol/meta/retention.pb.h"
#include "tools/bucket/point.pb.h"

namespace millpond::bucket {

using Points = std::vector<pb::RestorePoint>;

// Those that `keep` does not. It counts apart those of each disk that each site has written.
std::vector<pb::PointName> expired_points(const Points& points, const pb::Retention& keep);

// Takes out of `going` the images of those among `all` that stay, since a restore makes clones of
// them. Returns a clone of each.
Points spare_images(std::vector<pb::PointName>& going, const Points& all);

}  // namespace millpond::bucket
