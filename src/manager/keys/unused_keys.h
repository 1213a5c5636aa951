// Keys that an interrupted `tenant create` has left with no tenant.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/meta/client.h"

namespace millpond::manager {

// If no tenant has had any of these keys, records that they are to be erased, and none gets one
// afterwards. False if one has, or if the metadata may have lost a tenant. After a forced
// recovery each becomes a former tenant instead, which an operator may erase.
Task<bool> condemn_keys_if_unused(meta::Client client, std::set<uint32_t> numbers);

// The names of those former tenants, unless they are erased.
Task<std::vector<std::string>> forgotten_tenants(meta::Client client);

}  // namespace millpond::manager
