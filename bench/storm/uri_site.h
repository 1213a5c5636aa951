// Any NBD exports as the site of a storm. The storm overwrites them, and makes no snapshots or
// clones.
#pragma once

#include "storm/site.h"

namespace millpond::bench {

SiteFactory uri_site(Site::Names uris);

}  // namespace millpond::bench
