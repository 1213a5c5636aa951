// Disks' records in the order of their names, for the price of those that are asked for.
#pragma once

#include <vector>

#include "protocol/admin/admin.pb.h"
#include "protocol/meta/client.h"

namespace millpond::manager {

struct DiskPage {
  std::vector<pb::Disk> disks;
  bool more = false;
};

Task<DiskPage> read_disk_page(meta::Reader& reader, pb::ListDisksRequest request);

}  // namespace millpond::manager
