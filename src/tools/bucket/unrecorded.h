// Backups that have left a marker or a layer in the bucket, and have no record or tombstone there.
#pragma once

#include "tools/bucket/catalog.h"

namespace millpond::bucket {

struct Unrecorded {
  PointObject record;  // as it would be listed
  // It had one. That is lost, or a removal from a full bucket was interrupted.
  bool was_finished = false;
};

// Empty if it has all.
std::string tenant_chosen(const Selection& selection);

// `records` are all of the selection's tenant, or of the bucket. One that was put since they were
// listed is among the result.
std::vector<Unrecorded> find_unrecorded(Catalog& catalog, const Selection& selection,
                                        const std::vector<PointObject>& records, const View& view);

// The records of those that were finished, and still have none.
std::vector<PointObject> lost_records(Catalog& catalog, const Selection& selection);

}  // namespace millpond::bucket
