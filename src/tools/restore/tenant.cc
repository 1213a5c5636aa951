#include "tools/restore/tenant.h"

#include <algorithm>

#include "protocol/meta/tenants.h"

namespace millpond::restore {
namespace {

struct Listing {
  std::map<std::string, Points> points;
  std::map<std::string, Result<pb::RestorePoint>> newest;
};

Listing list_tenant(bucket::Repository& repository, const std::string& tenant, Sites sites) {
  std::vector<bucket::Verified::Fault> faults;
  Listing listing;
  for (pb::RestorePoint& point : repository.list({.tenant = tenant}, &faults)) {
    Points& points = listing.points[point.name().disk()];
    points.push_back(std::move(point));
  }
  listing.newest = newest_of_each(listing.points, sites);
  // A point that cannot be opened may be its disk's newest.
  for (const bucket::Verified::Fault& fault : faults) {
    for (const pb::PointName& point : fault.points) {
      listing.newest.insert_or_assign(point.disk(),
                                      std::unexpected(Error(Code::kDamaged, "{}", fault.what)));
    }
  }
  return listing;
}

bool has_snapshot_of(const pb::HeldDisk& disk, const pb::RestorePoint& point) {
  return std::ranges::count(disk.snapshots(), point.name().identity(), &pb::Snapshot::identity) !=
         0;
}

}  // namespace

Task<> TenantDisks::read(std::string tenant, uint64_t site) {
  sites_ = {.own = co_await receiver_.look_at({}), .chosen = site};
  const auto list = [repository = means_.repository, tenant, sites = sites_](
                        const std::stop_token&) { return list_tenant(*repository, tenant, sites); };
  Listing listing = co_await means_.blocking.run(list);
  points_ = std::move(listing.points);
  newest_ = std::move(listing.newest);
  std::set<std::string> names;
  for (const auto& [name, point] : newest_) names.insert(name);
  co_await receiver_.look_at(std::move(names));
}

pb::Tenant TenantDisks::settings() const {
  const pb::RestorePoint* last = &pb::RestorePoint::default_instance();
  for (const auto& [name, point] : newest_) {
    if (point && meta::is_before(last->position(), point->position())) last = &*point;
  }
  return last->tenant();
}

std::set<std::string> TenantDisks::tenants() const {
  std::set<std::string> tenants;
  for (const auto& [name, points] : points_) {
    tenants.emplace(meta::tenant_of(name));
    for (const pb::RestorePoint& point : points) {
      if (point.has_image()) tenants.emplace(meta::tenant_of(point.image().disk()));
    }
  }
  return tenants;
}

pb::DemoteRequest TenantDisks::demotion() const {
  pb::DemoteRequest request;
  for (const auto& [name, newest] : newest_) {
    const pb::HeldDisk* disk = receiver_.held(name);
    if (disk == nullptr || disk->has_standby()) continue;
    request.add_names(name);
    const pb::RestorePoint* sent = &pb::RestorePoint::default_instance();
    if (newest) {
      for (const pb::RestorePoint& point : points_.at(name)) {
        if (covers(*newest, point) && has_snapshot_of(*disk, point) &&
            (!sent->has_name() || covers(point, *sent))) {
          sent = &point;
        }
      }
    }
    request.add_identities(sent->name().identity());
  }
  return request;
}

Task<TenantDisks::Summary> TenantDisks::receive() {
  Summary summary;
  std::vector<Wanted> wanted;
  std::set<uint64_t> images;
  for (const auto& [name, point] : newest_) {
    if (!point) {
      summary.failures.emplace(name, point.error());
      continue;
    }
    images.insert(point->image().identity());
    const pb::HeldDisk* disk = receiver_.held(name);
    const bool has_had_it = disk != nullptr && meta::reaches(disk->ancestry(), point->position());
    if (disk == nullptr) {
      wanted.push_back({name, *point});
    } else if (disk->has_standby()) {
      // It does not go back because a later point has been removed from the bucket.
      const bool is_past_it = has_had_it && disk->standby().was_received() && sites_.chosen == 0;
      if (disk->standby().identity() != point->name().identity() && !is_past_it) {
        wanted.push_back({name, *point});
      }
    } else if (has_had_it || has_snapshot_of(*disk, *point)) {
      summary.present.push_back(name);
    } else {
      summary.failures.emplace(
          name, Error(Code::kExists,
                      "a disk named {0} exists, and has never had the point {0}@{1}. Rename it, or "
                      "restore that point under another name",
                      name, point->snapshot()));
    }
  }
  for (const Wanted& each : wanted) summary.received.push_back(each.disk);
  summary.failures.merge(co_await receiver_.receive(std::move(wanted), std::move(images)));
  std::erase_if(summary.received,
                [&](const auto& name) { return summary.failures.contains(name); });
  co_return summary;
}

}  // namespace millpond::restore
