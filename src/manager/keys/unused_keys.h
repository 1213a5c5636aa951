// Keys that an interrupted `tenant create` has left with no tenant.
#pragma once

#include <set>

#include "protocol/meta/client.h"

namespace millpond::manager {

// If no tenant has had any of these keys, records that they are to be erased, and none gets one
// afterwards. False if one has, or if the metadata may have lost a tenant.
Task<bool> condemn_keys_if_unused(meta::Client client, std::set<uint32_t> numbers);

}  // namespace millpond::manager
