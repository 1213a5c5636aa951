#include "tools/restore/erasure.h"

#include <algorithm>
#include <map>

#include "protocol/meta/tenants.h"

namespace millpond::restore {

Erasable erasable_keys(const Listing& listing, const std::vector<bucket::SeriesState>& series,
                       const std::set<bucket::TenantNotice>& notices) {
  struct Tenant {
    bool has_disk = false;
    // The highest generation among its disks, and whether a holder of that still has the tenant.
    std::pair<uint32_t, bool> latest{};
  };
  const BucketDisks disks = disks_in(listing);
  const std::set<uint64_t> former = former_tenants(listing.points);
  std::map<uint64_t, Tenant> tenants;
  for (const pb::RestorePoint& point : listing.points) {
    const BucketDisk& disk = disks.at(point.disk_id());
    const uint64_t id = meta::first_id_of(point.tenant());
    const std::string name(meta::tenant_of(point.name().disk()));
    const bool is_removed =
        former.contains(id) || notices.contains({name, disk.verdict.holder, id});
    Tenant& tenant = tenants[id];
    tenant.has_disk |= !disk.may_be_freed();
    tenant.latest = std::max(tenant.latest, {disk.verdict.generation.value_or(0), !is_removed});
  }
  Erasable erasable;
  for (const auto& [id, tenant] : tenants) {
    erasable.lacks_notice |= !tenant.has_disk && tenant.latest.second;
  }
  const auto is_kept = [&](const pb::RestorePoint& point) {
    const Tenant& tenant = tenants.at(meta::first_id_of(point.tenant()));
    return tenant.has_disk || tenant.latest.second;
  };
  for (const bucket::SeriesState& each : series) erasable.numbers.insert(each.series.key);
  for (const bucket::SeriesState& each : series) {
    const auto disk = disks.find(each.series.disk);
    if (disk == disks.end()) continue;
    if (!disk->second.may_be_freed() || std::ranges::any_of(disk->second.points, is_kept)) {
      erasable.numbers.erase(each.series.key);
    }
  }
  return erasable;
}

}  // namespace millpond::restore
