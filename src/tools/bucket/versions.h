// What a bucket with versioning keeps of a tenant's objects once they have been removed.
#pragma once

#include <set>
#include <string>

#include "tools/bucket/store.h"

namespace millpond::bucket {

// The numbers of the tenant's keys of which only such versions are left, and under which the bucket
// has no record, nor a version of one that was never removed. None if the server does not list
// versions.
std::set<uint64_t> keys_left_as_versions(Store& store, const std::string& tenant);

// Destroys every version of those keys, and of what they open. All that has been removed through
// `store`. Throws kBusy if the server keeps some: then the keys are among those above.
void destroy_versions(Store& store, const std::string& tenant, const std::set<uint64_t>& numbers);

}  // namespace millpond::bucket
