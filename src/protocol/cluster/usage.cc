#include "protocol/cluster/usage.h"

#include <algorithm>
#include <map>
#include <vector>

#include "runtime/base/units.h"

namespace millpond::cluster {

void add_io(pb::IoTotals& sum, const pb::IoTotals& more) {
  sum.set_reads(sum.reads() + more.reads());
  sum.set_writes(sum.writes() + more.writes());
  sum.set_read_bytes(sum.read_bytes() + more.read_bytes());
  sum.set_written_bytes(sum.written_bytes() + more.written_bytes());
}

uint64_t load_of(const pb::IoTotals& io) {
  return io.read_bytes() + io.written_bytes() + 16 * kKiB * (io.reads() + io.writes());
}

void keep_busiest(google::protobuf::RepeatedPtrField<pb::DiskIo>& disks, BusyLimits limits) {
  std::vector<pb::DiskIo> all(disks.begin(), disks.end());
  disks.Clear();
  std::ranges::stable_sort(all, std::greater(),
                           [](const pb::DiskIo& disk) { return load_of(disk.io()); });
  std::map<uint32_t, size_t> counts;
  for (pb::DiskIo& disk : all) {
    const size_t kept = disks.size();
    const bool is_busy = ++counts[disk.tenant()] <= limits.of_each_tenant || kept < limits.of_all;
    if (is_busy && kept < limits.most) *disks.Add() = std::move(disk);
  }
}

}  // namespace millpond::cluster
