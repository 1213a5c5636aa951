// A Ceph pool as the site of a storm. $CEPH_CONF names the cluster. Each thread is its own client.
#pragma once

#include "storm/site.h"

namespace millpond::bench {

// Images have objects of 2^`order` bytes, and no feature but layering, which is the fastest.
std::unique_ptr<Site> rbd_site(Env& env, const std::string& pool, int order);

}  // namespace millpond::bench
