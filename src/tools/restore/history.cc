#include "tools/restore/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "protocol/meta/tenants.h"
#include "tools/bucket/instants.h"

namespace millpond::restore {
namespace {

uint64_t site_of(const pb::RestorePoint* point) { return point->position().site(); }

// The last to be named of those that `takes`. Null if there is none.
const pb::RestorePoint* last_named(const Points& points,
                                   const std::function<bool(const pb::RestorePoint&)>& takes) {
  const pb::RestorePoint* last = nullptr;
  for (const pb::RestorePoint& point : points) {
    if (takes(point) && (last == nullptr || is_named_before(*last, point))) last = &point;
  }
  return last;
}

bool is_held_at(uint64_t site, const BucketDisk& disk) {
  const auto notice = disk.notices.find(site);
  return notice == disk.notices.end() || notice->second.fate == bucket::Fate::kHeld;
}

bool is_of_tenant(const BucketDisk& disk, uint64_t tenant) {
  return std::ranges::any_of(disk.points, [&](const pb::RestorePoint& point) {
    return meta::first_id_of(point.tenant()) == tenant;
  });
}

bool is_lasting(const BucketDisk& disk) {
  return disk.verdict.fate == bucket::Fate::kHeld && !disk.is_removed &&
         !std::ranges::all_of(disk.points, is_removed_image);
}

// The point that has its name.
const pb::RestorePoint& naming_point(const BucketDisk& disk) {
  const auto counts = [&](const pb::RestorePoint& point) {
    return disk.newest && !is_removed_image(point) && site_of(&point) == site_of(&*disk.newest) &&
           covers(*disk.newest, point);
  };
  const pb::RestorePoint* named = last_named(disk.points, counts);
  return named != nullptr ? *named : *std::ranges::max_element(disk.points, yields_name);
}

void give_names(BucketDisks& disks) {
  std::map<std::string, const pb::RestorePoint*> bearers;
  for (auto& [id, disk] : disks) {
    const pb::RestorePoint& named = naming_point(disk);
    disk.name = named.name().disk();
    const pb::RestorePoint*& bearer = bearers.try_emplace(disk.name, &named).first->second;
    const bool is_bearer_removed = disks.at(bearer->disk_id()).is_removed;
    if (is_bearer_removed == disk.is_removed ? yields_name(*bearer, named) : is_bearer_removed) {
      bearer = &named;
    }
  }
  for (auto& [id, disk] : disks) {
    if (bearers.at(disk.name)->disk_id() != id) disk.name = spare_name(disk.name, id);
  }
}

bool is_held_as_written_at(uint64_t site, const BucketDisk& disk) {
  return disk.verdict.holder == site && site_of(&*disk.newest) == site;
}

// Unless one of them has a later point that was not taken with its VM, which is never passed over.
bool go_back_to(const std::vector<const pb::RestorePoint*>& instant, BucketDisks& disks) {
  const auto is_movable = [&](const pb::RestorePoint* point) {
    return is_held_as_written_at(site_of(point), disks.at(point->disk_id()));
  };
  const auto is_overtaken = [&](const pb::RestorePoint* point) {
    const pb::RestorePoint& head = disks.at(point->disk_id()).verdict.head.value();
    return is_movable(point) && head.mates().empty() && !covers(*point, head);
  };
  if (instant.empty() || std::ranges::any_of(instant, is_overtaken)) return false;
  for (const pb::RestorePoint* point : instant) {
    BucketDisk& disk = disks.at(point->disk_id());
    if (is_movable(point) && covers(*disk.newest, *point)) disk.newest = *point;
  }
  return true;
}

// A disk that has been taken over is at the point that its holder chose, and its mates wait for it.
void align_instants(BucketDisks& disks) {
  std::map<uint64_t, bucket::PointsByDisk> by_site;
  for (const auto& [id, disk] : disks) {
    if (!disk.newest || disk.is_removed) continue;
    for (const pb::RestorePoint& point : disk.points) {
      if (covers(*disk.newest, point)) by_site[site_of(&point)][id].push_back(&point);
    }
  }
  for (const auto& [site, all] : by_site) {
    for (const auto& [id, points] : all) {
      BucketDisk& disk = disks.at(id);
      if (is_held_as_written_at(site, disk) &&
          bucket::awaits_mate(disk.verdict.head.value(), all)) {
        disk.lacks_mate = !go_back_to(bucket::newest_whole_instant(id, all), disks);
      }
    }
  }
}

void add_doubts(BucketDisks& disks, const Listing& listing, uint64_t chosen) {
  std::set<uint64_t> opened;
  for (const pb::RestorePoint& point : listing.points) opened.insert(site_of(&point));
  for (const bucket::Verified::Fault& fault : listing.faults) {
    const uint64_t site = fault.series.site;
    const bool is_stranger = !opened.empty() && !opened.contains(site);
    if (is_stranger && chosen != 0 && chosen != site) continue;
    const auto [place, is_new] = disks.try_emplace(fault.series.disk);
    BucketDisk& disk = place->second;
    disk.doubt = Error(Code::kDamaged, "{}", fault.what);
    if (is_stranger) {
      disk.doubt = Error(Code::kNoKey,
                         "site {:016x} has backed it up. Give that site's recovery key, or leave "
                         "its points out with --site {:016x}",
                         site, disk.points.empty() ? *opened.begin() : site_of(&disk.points[0]));
    }
    if (is_new) {
      disk.notices = listing.notices.of(fault.series.disk);
      disk.verdict = judge({}, disk.notices, chosen);
      disk.is_removed = disk.verdict.is_removed();
      disk.name = fault.points.front().disk();
      disk.newest = std::unexpected(*disk.doubt);
    }
    if (is_held_at(site, disk)) disk.is_removed = false;
  }
}

}  // namespace

bool BucketDisk::may_be_freed() const {
  return is_removed && std::ranges::none_of(points, [this](const pb::RestorePoint& point) {
           const bool is_covered = verdict.head && site_of(&*verdict.head) != site_of(&point);
           return !is_covered && is_held_at(site_of(&point), *this);
         });
}

std::set<uint64_t> former_tenants(const Points& points) {
  std::map<uint64_t, const pb::RestorePoint*> lasts;
  for (const pb::RestorePoint& point : points) {
    const pb::RestorePoint*& last = lasts[site_of(&point)];
    if (last == nullptr || is_named_before(*last, point)) last = &point;
  }
  std::set<uint64_t> former;
  for (const pb::RestorePoint& point : points) {
    const uint64_t id = meta::first_id_of(point.tenant());
    if (id != meta::first_id_of(lasts.at(site_of(&point))->tenant())) former.insert(id);
  }
  return former;
}

bool yields_name(const pb::RestorePoint& point, const pb::RestorePoint& other) {
  if (is_removed_image(point) != is_removed_image(other)) return is_removed_image(point);
  return is_named_before(point, other);
}

bool is_named_before(const pb::RestorePoint& point, const pb::RestorePoint& other) {
  return site_of(&point) == site_of(&other) ? point.named_revision() < other.named_revision()
                                            : point.named_at() < other.named_at();
}

std::string spare_name(const std::string& name, uint64_t id) {
  return fmt::format("{}-{:08x}", name.substr(0, name.find(':') + 1 + 90), id >> 32);
}

Listing Listing::read(bucket::Repository& repository, const bucket::Selection& selection) {
  Listing listing;
  listing.points = repository.list(selection, &listing.faults);
  listing.notices = repository.notices(
      selection.disk.empty() ? selection.tenant : std::string(meta::tenant_of(selection.disk)));
  return listing;
}

BucketDisks disks_in(const Listing& listing, uint64_t chosen) {
  BucketDisks disks;
  for (const pb::RestorePoint& point : listing.points)
    disks[point.disk_id()].points.push_back(point);
  for (auto& [id, disk] : disks) {
    disk.notices = listing.notices.of(id);
    disk.verdict = judge(disk.points, disk.notices, chosen);
    disk.newest = newest_by(disk.verdict, disk.points);
    disk.is_removed = disk.verdict.is_removed();
  }
  give_names(disks);
  align_instants(disks);
  add_doubts(disks, listing, chosen);
  return disks;
}

TenantChoice choose_tenant(const Points& points, const pb::Tenant& here, Sites sites,
                           uint64_t pinned) {
  if (points.empty()) return {pinned};
  const std::string_view name = meta::tenant_of(points.front().name().disk());
  if (name == meta::kDefaultTenantName) return {};
  const auto id_of = [](const pb::RestorePoint& point) {
    return meta::first_id_of(point.tenant());
  };
  const std::set<uint64_t> former = former_tenants(points);
  const auto is_current = [&](const auto& point) { return !former.contains(id_of(point)); };
  const pb::RestorePoint* chosen =
      last_named(points, [&](const auto& point) { return site_of(&point) == sites.chosen; });
  const pb::RestorePoint* meant = chosen != nullptr ? chosen : last_named(points, is_current);
  if (meant == nullptr) meant = &points.front();
  const auto refusal = [&](std::string_view why) {
    return Error(Code::kInvalid,
                 "{}. To take the disks of site {:016x}'s tenant {}, add --site {:016x}", why,
                 site_of(meant), name, site_of(meant));
  };
  const bool is_in_bucket = std::ranges::count(points, meta::first_id_of(here), id_of) != 0;
  const bool is_adopted = !is_in_bucket && here.first_id() == 0;
  if (pinned != 0 && (former.contains(pinned) || std::ranges::count(points, pinned, id_of) == 0)) {
    throw Error(Code::kInvalid,
                "tenant {} has been removed at the other site, and another has its name. Remove it "
                "here too, and follow the new one",
                name);
  }
  if (chosen != nullptr) return {pinned != 0 ? pinned : id_of(*chosen), is_adopted};
  const auto is_rival = [&](const auto& point) {
    return is_current(point) && id_of(point) != id_of(*meant);
  };
  if (const pb::RestorePoint* rival = last_named(points, is_rival)) {
    throw refusal(fmt::format("site {:016x} has another tenant of that name", site_of(rival)));
  }
  if (pinned != 0) return {pinned, is_adopted};
  const auto was_here = [&](const auto& point) {
    return site_of(&point) == sites.own && id_of(point) == id_of(*meant);
  };
  if (!here.name().empty() && meta::first_id_of(here) != id_of(*meant) &&
      (!is_adopted || std::ranges::any_of(points, was_here))) {
    throw refusal(fmt::format("this cluster's tenant {} is not the one in the bucket", name));
  }
  return {id_of(*meant), is_adopted};
}

bool has_lasting_disk(const BucketDisks& disks, uint64_t tenant) {
  return std::ranges::any_of(disks, [&](const auto& each) {
    return is_lasting(each.second) && is_of_tenant(each.second, tenant);
  });
}

BucketDisks keep_tenant(BucketDisks& disks, uint64_t id) {
  BucketDisks others;
  std::erase_if(disks, [&](const auto& each) {
    if (each.second.points.empty() || is_of_tenant(each.second, id)) return false;
    if (is_lasting(each.second)) others.insert(each);
    return true;
  });
  return others;
}

Error is_a_namesakes(const BucketDisk& disk) {
  const pb::PointName& point = (disk.newest ? *disk.newest : disk.points.back()).name();
  return {
      Code::kExists,
      "{0}@{2:016x} is of another tenant named {1}, which was never removed, as when a recovery "
      "has forgotten it. Restore it into a tenant of another name, by full names and with no "
      "--tenant, or remove its points",
      point.disk(), meta::tenant_of(point.disk()), point.identity()};
}

}  // namespace millpond::restore
