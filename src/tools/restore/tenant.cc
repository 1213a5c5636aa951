#include "tools/restore/tenant.h"

#include <algorithm>

#include "protocol/admin/methods.h"
#include "protocol/meta/tenants.h"
#include "tools/offsite/removal_notes.h"

namespace millpond::restore {
namespace {

bool has_snapshot_of(const pb::HeldDisk& disk, const pb::RestorePoint& point) {
  return std::ranges::count(disk.snapshots(), point.name().identity(), &pb::Snapshot::identity) !=
         0;
}

Error name_is_taken(const BucketDisk& disk) {
  return {
      Code::kExists,
      "a disk named {0} exists, and has never had the point {1}@{2}. Rename it, or restore that "
      "point under another name",
      disk.name, disk.newest->name().disk(), disk.newest->snapshot()};
}

// This cluster knows better than the bucket what it has, and what it has removed. Beside disks that
// it had restored earlier and still has, its removal of a copy holds too. Once those are gone, that
// was a rehearsal.
void add_own_notices(bucket::Notices& notices, const pb::HeldDisks& here) {
  std::set<uint64_t> ordinary;
  for (const pb::HeldDisk& disk : here.disks()) {
    if (!disk.has_standby()) ordinary.insert(disk.first_id());
    notices.add({.series = {here.tenant().name(), here.site(), disk.first_id()},
                 .fate = disk.has_standby() ? bucket::Fate::kGivenUp : bucket::Fate::kHeld,
                 .generation = meta::takeover_by(here.site(), disk.ancestry()).generation,
                 .order = UINT64_MAX,
                 .took_over = true});
  }
  int64_t restored_at = INT64_MAX;
  for (const pb::DiskNotice& each : here.notices()) {
    if (each.fate() == pb::DiskNotice::HELD && ordinary.contains(each.first_id())) {
      restored_at = std::min(restored_at, each.order());
    }
  }
  for (const pb::DiskNotice& each : here.notices()) {
    bucket::Notice notice = offsite::notice_from(each, here.site());
    notice.took_over |= each.order() > restored_at;
    notices.add(notice);
  }
}

}  // namespace

uint64_t last_number_in(const Points& points) {
  uint64_t last = 0;
  for (const pb::RestorePoint& point : points) last = std::max(last, point.position().number());
  return last;
}

Task<> TenantDisks::read(std::string tenant, uint64_t site, uint64_t pinned) {
  tenant_ = tenant;
  const pb::HeldDisks& here = *co_await receiver_.look_at_tenant(tenant);
  is_here_ = here.has_tenant();
  sites_ = {.own = here.site(), .chosen = site};
  const auto list = [repository = means_.repository, tenant, pinned, sites = sites_,
                     here](const std::stop_token&) {
    Listing listing = Listing::read(*repository, {.tenant = tenant});
    add_own_notices(listing.notices, here);
    std::pair found(choose_tenant(listing.points, here.tenant(), sites, pinned),
                    disks_in(listing, sites));
    keep_tenant(found.second, found.first.id);
    return found;
  };
  std::tie(choice_, disks_) = co_await means_.blocking.run(list);
  co_await look_here();
}

Task<> TenantDisks::look_here() {
  co_await receiver_.look_at_tenant(tenant_);
  std::set<std::string> names;
  for (const auto& [id, disk] : disks_) {
    if (!disk.is_removed) names.insert(disk.name);
    if (const auto name = receiver_.name_of(id)) names.insert(*name);
  }
  co_await receiver_.look_at(std::move(names));
}

const pb::HeldDisk* TenantDisks::held(uint64_t id) const {
  const std::optional<std::string> name = receiver_.name_of(id);
  const pb::HeldDisk* disk = name ? receiver_.held(*name) : nullptr;
  return disk != nullptr && disk->first_id() == id ? disk : nullptr;
}

void TenantDisks::take_removed() {
  for (auto& [id, disk] : disks_) {
    if (std::exchange(disk.is_removed, false)) revived_.insert(id);
  }
}

bool TenantDisks::has_only_removed() const {
  return std::ranges::all_of(disks_, [](const auto& each) { return each.second.is_removed; });
}

pb::Tenant TenantDisks::settings() const {
  const pb::RestorePoint* last = nullptr;
  for (const auto& [id, disk] : disks_) {
    if (disk.newest && (last == nullptr || is_named_before(*last, *disk.newest))) {
      last = &*disk.newest;
    }
  }
  return last == nullptr ? pb::Tenant() : last->tenant();
}

std::set<std::string> TenantDisks::tenants() const {
  std::set<std::string> tenants{tenant_};
  for (const auto& [id, disk] : disks_) {
    for (const pb::RestorePoint& point : disk.points) {
      for (const pb::NeededSeries& need : point.needs()) tenants.insert(need.tenant());
      if (point.has_image()) tenants.emplace(meta::tenant_of(point.image().disk()));
    }
  }
  return tenants;
}

pb::DemoteRequest TenantDisks::demotion() const {
  pb::DemoteRequest request;
  for (const auto& [id, disk] : disks_) {
    const pb::HeldDisk* here = held(id);
    if (here == nullptr || here->has_standby()) continue;
    request.add_names(here->name());
    const pb::RestorePoint* sent = &pb::RestorePoint::default_instance();
    for (const pb::RestorePoint& point : disk.points) {
      if (disk.newest && covers(*disk.newest, point) && has_snapshot_of(*here, point) &&
          (!sent->has_name() || covers(point, *sent))) {
        sent = &point;
      }
    }
    request.add_identities(sent->name().identity());
  }
  return request;
}

// One that has clones, or a snapshot that the bucket did not bring, stays a standby.
Task<bool> TenantDisks::remove_standbys() {
  bool has_removed = false;
  for (const auto& [id, disk] : disks_) {
    const pb::HeldDisk* here = held(id);
    if (!disk.is_removed || here == nullptr || !here->has_standby()) continue;
    pb::RemoveRequest request;
    request.add_names(here->name());
    request.set_made_by(here->incarnation());
    const auto method = is_follower() ? admin::kRemoveFollowed : admin::kRemoveDisks;
    const pb::Outcomes outcomes = co_await means_.admin.call(method, request);
    has_removed |= outcomes.outcomes(0).code() == 0;
  }
  co_return has_removed;
}

// What comes of a refusal is reported by `plan`.
Task<bool> TenantDisks::rename(const pb::HeldDisk& disk, std::string from, std::string to) {
  pb::RenameRequest request;
  request.set_name(std::move(from));
  request.set_new_name(std::move(to));
  request.set_made_by(disk.incarnation());
  const auto method = is_follower() ? admin::kRenameFollowed : admin::kRename;
  co_return (co_await attempt(means_.admin.call(method, request))).has_value();
}

// Those that are in the way go first, since two may have swapped their names.
Task<bool> TenantDisks::rename_standbys() {
  std::map<uint64_t, std::string> moved;
  for (const auto& [id, disk] : disks_) {
    const pb::HeldDisk* other =
        disk.is_removed || !disk.newest ? nullptr : receiver_.held(disk.name);
    if (other == nullptr || other->first_id() == id || !other->has_standby()) continue;
    const std::string spare = spare_name(disk.name, other->first_id());
    if (co_await rename(*other, disk.name, spare)) moved[other->first_id()] = spare;
  }
  for (const auto& [id, disk] : disks_) {
    const pb::HeldDisk* here = disk.is_removed || !disk.newest ? nullptr : held(id);
    if (here == nullptr || !here->has_standby()) continue;
    const std::string name = moved.contains(id) ? moved[id] : here->name();
    if (name != disk.name && co_await rename(*here, name, disk.name)) moved[id] = disk.name;
  }
  co_return !moved.empty();
}

void TenantDisks::plan(uint64_t id, const BucketDisk& disk, std::vector<Wanted>& wanted,
                       Summary& summary) const {
  const pb::HeldDisk* here = held(id);
  const std::string& name = here != nullptr ? here->name() : disk.name;
  if (revived_.contains(id)) summary.revived.push_back(name);
  if (disk.is_removed) {
    if (here == nullptr || here->has_standby()) summary.removed.push_back(name);
    if (here == nullptr) summary.removed_ids.push_back(id);
    return;
  }
  if (!disk.newest || disk.doubt) {
    summary.failures.emplace(name, disk.newest ? *disk.doubt : disk.newest.error());
    // A standby comes to no harm by going on as far as it can.
    if (!disk.newest || !is_follower()) return;
  }
  const pb::RestorePoint& point = *disk.newest;
  const bool has_had_it = here != nullptr && meta::reaches(here->ancestry(), point.position());
  const pb::HeldDisk* ordinary = here != nullptr ? here : receiver_.held(name);
  if (ordinary != nullptr && (here == nullptr || !here->has_standby())) {
    if (has_had_it || (!ordinary->has_standby() && has_snapshot_of(*ordinary, point))) {
      summary.present.push_back(name);
    } else {
      summary.failures.emplace(name, name_is_taken(disk));
    }
    return;
  }
  if (name != disk.name) {
    summary.failures.emplace(name,
                             Error(Code::kExists, "it cannot take its new name, {}", disk.name));
  }
  // It does not go back because a later point has been removed from the bucket.
  const bool is_past_it = has_had_it && here->standby().was_received() && sites_.chosen == 0;
  if (here == nullptr || (here->standby().identity() != point.name().identity() && !is_past_it)) {
    wanted.push_back({.disk = name, .point = point, .last_number = last_number_in(disk.points)});
  }
}

Task<TenantDisks::Summary> TenantDisks::receive() {
  if (co_await remove_standbys()) receiver_.forget();
  co_await look_here();
  if (co_await rename_standbys()) receiver_.forget();
  co_await look_here();
  Summary summary;
  std::vector<Wanted> wanted;
  std::set<uint64_t> images;
  for (const auto& [id, disk] : disks_) {
    if (disk.newest && !disk.is_removed) images.insert(disk.newest->image().identity());
    plan(id, disk, wanted, summary);
  }
  for (const Wanted& each : wanted) summary.received.push_back(each.disk);
  summary.failures.merge(co_await receiver_.receive(std::move(wanted), std::move(images)));
  std::erase_if(summary.received,
                [&](const auto& name) { return summary.failures.contains(name); });
  co_return summary;
}

}  // namespace millpond::restore
