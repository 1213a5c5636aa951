// Which of a disk's restore points is its newest, when several sites have written some.
//
// Clocks of different sites are never compared. A point *covers* the earlier ones of its own site,
// and those that its ancestry reaches. If two points are covered by no other, the history has
// forked.
#pragma once

#include <map>
#include <vector>

#include "protocol/meta/standby.h"
#include "runtime/base/error.h"
#include "tools/bucket/point.pb.h"

namespace millpond::restore {

using Points = std::vector<pb::RestorePoint>;

struct Sites {
  uint64_t own = 0;
  uint64_t chosen = 0;  // by an operator; zero for none
};

bool covers(const pb::RestorePoint& point, const pb::RestorePoint& other);

// Of a disk that goes on from `point`.
meta::Ancestry ancestry_after(const pb::RestorePoint& point);

// `points` are one disk's, and at least one. Throws kInvalid if an operator must choose.
const pb::RestorePoint& newest_of(const Points& points, Sites sites);

// For each disk. It leaves out the names that disks have had before they were renamed.
std::map<std::string, Result<pb::RestorePoint>> newest_of_each(
    const std::map<std::string, Points>& disks, Sites sites);

}  // namespace millpond::restore
