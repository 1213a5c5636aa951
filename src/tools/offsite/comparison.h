// What differs between a snapshot and a restore point whose own snapshot is gone, so that no map
// can tell. It blocks.
#pragma once

#include "tools/bucket/repository.h"

namespace millpond::offsite {

// `source` has the snapshot's changes since `base`, and the size of `point` is between theirs. It
// reads from the bucket, and from the snapshot, all that differs between `base` and `point`.
std::vector<bucket::Change> changes_since_point(bucket::Repository& repository,
                                                const pb::PointName& point,
                                                const std::optional<pb::PointName>& base,
                                                const bucket::Source& source);

uint64_t data_bytes_in(const std::vector<bucket::Change>& changes);

}  // namespace millpond::offsite
