#include "tools/restore/one_point.h"

#include <fmt/format.h>

#include "protocol/meta/tenants.h"
#include "tools/restore/tenant.h"

namespace millpond::restore {
namespace {

// One point of each key of each site tells as much as all of them, if it opens.
TenantChoice tenant_meant(bucket::Repository& repository, const std::string& tenant,
                          const pb::Tenant& here, Sites sites) {
  if (tenant == meta::kDefaultTenantName) return {};
  std::set<std::pair<uint64_t, uint64_t>> seen;
  const auto is_first = [&](const bucket::Series& each) {
    return seen.emplace(each.site, each.key).second;
  };
  Listing listing = Listing::read(repository, {.tenant = tenant, .takes = is_first});
  if (!listing.faults.empty()) listing = Listing::read(repository, {.tenant = tenant});
  return choose_tenant(listing.points, here, sites);
}

// With its points under all its names. It is empty if it has none any more.
BucketDisk read_disk(bucket::Repository& repository, const pb::RestorePoint& point,
                     const pb::HeldDisks& here, uint64_t chosen) {
  const uint64_t id = point.disk_id();
  const auto is_its = [id](const bucket::Series& each) { return each.disk == id; };
  const std::string tenant(meta::tenant_of(point.name().disk()));
  Listing listing = Listing::read(repository, {.tenant = tenant, .takes = is_its});
  add_own_notices(listing.notices, here);
  return std::move(disks_in(listing, chosen)[id]);
}

// A removed disk yields its name to no earlier one, which may have been renamed since.
pb::RestorePoint newest_with_name(bucket::Repository& repository, const Listing& listing,
                                  const std::string& name, const pb::HeldDisks& here,
                                  uint64_t chosen) {
  const auto none = [&] {
    return Error(Code::kNotFound,
                 "the bucket has no restore point of {}; `millpond backup ls` lists them", name);
  };
  for (const auto& [id, disk] : disks_in(listing, chosen)) {
    if (disk.points.empty()) throw Error(disk.doubt.value());
  }
  if (listing.points.empty()) throw none();
  const BucketDisk disk =
      read_disk(repository, std::ranges::max(listing.points, yields_name), here, chosen);
  if (disk.doubt) throw Error(*disk.doubt);
  if (disk.points.empty()) throw none();
  pb::RestorePoint head = unwrap(disk.newest);
  if (head.name().disk() == name) return head;
  const pb::RestorePoint* last = nullptr;
  for (const pb::RestorePoint& point : disk.points) {
    if (point.name().disk() != name || is_removed_image(point) || !covers(head, point)) continue;
    if (last == nullptr || covers(point, *last)) last = &point;
  }
  if (last == nullptr) throw none();
  return *last;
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
                 const pb::HeldDisks& here, uint64_t chosen, bool may_take_over) {
  const bool is_here = std::ranges::any_of(here.disks(), [&](const auto& disk) {
    return disk.first_id() == point.disk_id() && disk.name() != name;
  });
  if (name == point.name().disk() && !is_here) {
    const BucketDisk disk = read_disk(repository, point, here, chosen);
    const bool is_home = disk.verdict.holder == here.site();
    if (is_home || (may_take_over && !disk.is_removed)) {
      return wanted_at(here.site(), disk, name, std::move(point), is_home);
    }
  }
  return {.disk = name, .point = std::move(point), .is_copy = true};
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
    BucketDisks disks = disks_in(listing, site);
    const BucketDisks others = keep_tenant(disks, meant.tenant.id);
    if (disks.empty() && !others.empty()) throw is_a_namesakes(others.begin()->second);
    std::erase_if(listing.points,
                  [&](const auto& each) { return !disks.contains(each.disk_id()); });
  }
  meant.wanted =
      wanted_as(repository,
                path.snapshot.empty() ? newest_with_name(repository, listing, path.disk, here, site)
                                      : point_of_snapshot(listing, path, sites),
                name, here, site, true);
  return meant;
}

}  // namespace millpond::restore
