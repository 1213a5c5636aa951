#include "tools/restore/one_point.h"

#include <fmt/format.h>

#include "protocol/meta/tenants.h"
#include "tools/restore/tenant.h"

namespace millpond::restore {
namespace {

// One point of each key of each site tells as much as all of them.
TenantChoice tenant_meant(bucket::Repository& repository, const std::string& tenant,
                          const pb::Tenant& here, Sites sites) {
  if (tenant == meta::kDefaultTenantName) return {};
  std::set<std::pair<uint64_t, uint64_t>> seen;
  const auto is_first = [&](const bucket::Series& each) {
    return seen.emplace(each.site, each.key).second;
  };
  return choose_tenant(Listing::read(repository, {.tenant = tenant, .takes = is_first}).points,
                       here, sites);
}

pb::RestorePoint newest_with_name(Listing listing, const std::string& name, Sites sites) {
  const BucketDisks with_removals = disks_in(listing, sites);
  // A removed disk yields its name to no earlier one, which may have been renamed since.
  listing.notices = {};
  const BucketDisk* meant = nullptr;
  const BucketDisks disks = disks_in(listing, sites);
  for (const auto& [id, disk] : disks) {
    if (disk.name != name) continue;
    if (disk.doubt) throw Error(*disk.doubt);
    meant = &with_removals.at(id);
  }
  if (meant != nullptr) return unwrap(meant->newest);
  throw Error(Code::kNotFound,
              "the bucket has no restore point of {}; `millpond backup ls` lists them", name);
}

pb::RestorePoint point_of_snapshot(Listing listing, const meta::Path& path, Sites sites) {
  Points& points = listing.points;
  std::erase_if(points, [&](const pb::RestorePoint& point) {
    return point.snapshot() != path.snapshot && identity_text(point.name()) != path.snapshot;
  });
  const auto is_elsewhere = [&](const auto& each) {
    return each.position().site() != sites.chosen;
  };
  if (!std::ranges::all_of(points, is_elsewhere)) std::erase_if(points, is_elsewhere);
  // It may be the one that is meant.
  if (points.empty() && !listing.faults.empty()) {
    throw Error(Code::kDamaged, "{}", listing.faults.front().what);
  }
  if (points.empty()) {
    throw Error(Code::kNotFound,
                "the bucket has no restore point {}@{}; `millpond backup ls` lists them", path.disk,
                path.snapshot);
  }
  std::set<std::string> identities;
  for (const pb::RestorePoint& point : points) identities.insert(identity_text(point.name()));
  if (identities.size() == 1) return points.front();
  throw Error(
      Code::kInvalid,
      "{} restore points are named {}@{}: give one's identity after the '@'. `millpond backup "
      "ls {}` shows them",
      identities.size(), path.disk, path.snapshot, path.disk);
}

}  // namespace

std::string identity_text(const pb::PointName& name) {
  return fmt::format("{:016x}", name.identity());
}

Wanted wanted_as(bucket::Repository& repository, pb::RestorePoint point, const std::string& name,
                 const pb::HeldDisks& here) {
  Wanted wanted{name, std::move(point)};
  const uint64_t id = wanted.point.disk_id();
  wanted.is_copy = name != wanted.point.name().disk() ||
                   std::ranges::any_of(here.disks(), [&](const auto& disk) {
                     return disk.first_id() == id && disk.name() != name;
                   });
  if (wanted.is_copy) return wanted;
  const std::string tenant(meta::tenant_of(name));
  const auto is_its = [id](const bucket::Series& each) { return each.disk == id; };
  wanted.last_number =
      last_number_in(Listing::read(repository, {.tenant = tenant, .takes = is_its}).points);
  return wanted;
}

PointMeant point_meant(bucket::Repository& repository, const meta::Path& path,
                       const std::string& name, const pb::HeldDisks& here, uint64_t site) {
  const Sites sites{.own = here.site(), .chosen = site};
  const std::string tenant(meta::tenant_of(path.disk));
  Listing listing = Listing::read(repository, {.disk = path.disk});
  PointMeant meant{{name, {}}};
  // Whoever names another tenant knows that the disk is not that one's.
  if (meta::tenant_of(name) == tenant) {
    meant.tenant = tenant_meant(repository, tenant, here.tenant(), sites);
    BucketDisks disks = disks_in(listing, sites);
    keep_tenant(disks, meant.tenant.id);
    std::erase_if(listing.points,
                  [&](const auto& each) { return !disks.contains(each.disk_id()); });
  }
  meant.wanted = wanted_as(repository,
                           path.snapshot.empty() ? newest_with_name(listing, path.disk, sites)
                                                 : point_of_snapshot(listing, path, sites),
                           name, here);
  return meant;
}

}  // namespace millpond::restore
