#include "tools/restore/tenant.h"

#include <algorithm>

#include "manager/commands/sites.h"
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

// Beside copies that it had restored earlier and still has, a site's removal of a copy holds for
// its own restores, and for all once it takes over. When those are gone, that was a rehearsal.
void count_removed_copies(bucket::Notices& notices, const pb::HeldDisks& here) {
  std::set<uint64_t> ordinary;
  for (const pb::HeldDisk& disk : here.disks()) {
    if (!disk.has_standby()) ordinary.insert(disk.first_id());
  }
  int64_t restored_at = INT64_MAX;
  for (const pb::DiskNotice& each : here.notices()) {
    if (each.fate() == pb::DiskNotice::HELD && manager::is_of_copy(each) &&
        ordinary.contains(each.first_id())) {
      restored_at = std::min(restored_at, each.order());
    }
  }
  for (const pb::DiskNotice& each : here.notices()) {
    if (each.fate() != pb::DiskNotice::REMOVED || each.order() <= restored_at) continue;
    bucket::Notice notice = offsite::notice_from(each, here.site());
    notice.took_over = true;
    notices.add(notice);
  }
}

// Absence proves nothing, so only a notice removes such a standby, and none is promoted unasked.
void add_standbys_without_points(BucketDisks& disks, const bucket::Notices& notices,
                                 const pb::HeldDisks& here) {
  for (const pb::HeldDisk& standby : here.disks()) {
    if (standby.standby().snapshot().empty() || disks.contains(standby.first_id())) continue;
    BucketDisk& disk = disks[standby.first_id()];
    disk.name = standby.name();
    disk.notices = notices.of(standby.first_id());
    disk.verdict = judge({}, disk.notices);
    disk.is_removed = disk.verdict.is_removed();
    disk.newest = std::unexpected(
        Error(Code::kNotFound,
              "the bucket has no point of it, so it may have been removed. Remove it here too, or "
              "run `millpond backup promote {}`",
              disk.name));
  }
}

}  // namespace

void add_own_notices(bucket::Notices& notices, const pb::HeldDisks& here) {
  for (const pb::DiskNotice& each : here.notices()) {
    notices.add(offsite::notice_from(each, here.site()));
  }
  for (const pb::HeldDisk& disk : here.disks()) {
    const bucket::Notice* last = notices.find(disk.first_id(), here.site());
    if (last == nullptr) continue;
    const pb::Standby* standby = disk.has_standby() ? &disk.standby() : nullptr;
    if (const auto later = offsite::correction_of(*last, standby, disk.ancestry())) {
      notices.add(*later);
    }
  }
}

Wanted wanted_at(uint64_t site, const BucketDisk& disk, std::string name, pb::RestorePoint point,
                 bool takes_over) {
  Wanted wanted{.disk = std::move(name), .point = std::move(point), .takes_over = takes_over};
  for (const pb::RestorePoint& each : disk.points) {
    wanted.last_number = std::max(wanted.last_number, each.position().number());
  }
  // At home it goes on from all that was before, though its contents are of an older point.
  const Verdict& verdict = disk.verdict;
  if (verdict.holder == site && verdict.head) wanted.ancestry = ancestry_after(*verdict.head);
  meta::raise_generation(wanted.ancestry, site, verdict.generation_at(site));
  return wanted;
}

bool is_past_newest(const pb::HeldDisk& standby, const BucketDisk& disk) {
  const pb::RestorePoint& newest = *disk.newest;
  const auto is_its = [&](const pb::RestorePoint& point) {
    return point.name().identity() == standby.standby().identity();
  };
  const bool is_held_back = newest.name().identity() != disk.verdict.head.value().name().identity();
  // 0.9.0 gave a restored disk the numbers of removed points again, but those were older.
  return standby.standby().was_received() && newest.position().site() == disk.verdict.holder &&
         meta::reaches(standby.ancestry(), newest.position()) &&
         standby.standby().created() >= newest.created() &&
         (is_held_back || std::ranges::none_of(disk.points, is_its));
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
    count_removed_copies(listing.notices, here);
    BucketDisks disks = disks_in(listing, sites.chosen);
    const bool is_forgotten = pinned != 0 && former_tenants(listing.points).contains(pinned) &&
                              has_lasting_disk(disks, pinned);
    const TenantChoice choice = is_forgotten
                                    ? TenantChoice{pinned}
                                    : choose_tenant(listing.points, here.tenant(), sites, pinned);
    BucketDisks others = keep_tenant(disks, choice.id);
    std::set<uint64_t> holders;
    for (const auto& [id, disk] : disks) holders.insert(disk.verdict.holder);
    std::erase_if(others,
                  [&](const auto& each) { return !holders.contains(each.second.verdict.holder); });
    const bool is_empty = disks.empty();
    add_standbys_without_points(disks, listing.notices, here);
    return std::tuple(choice, std::move(disks), std::move(others), is_empty);
  };
  std::tie(choice_, disks_, namesakes_, is_empty_) = co_await means_.blocking.run(list);
  if (std::ranges::any_of(here.disks(), &pb::HeldDisk::has_standby)) {
    co_await receiver_.look_for_losses();
  }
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
  return namesakes_.empty() &&
         std::ranges::all_of(disks_, [](const auto& each) { return each.second.is_removed; });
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
    std::set<uint64_t> snapshots;
    for (const pb::Snapshot& each : here->snapshots()) snapshots.insert(each.identity());
    const Demotion demotion =
        demotion_at(sites_.own, snapshots, disk.points, disk.notices, sites_.chosen);
    // Its VM's other disks lack that instant.
    const bool is_held_back = disk.newest && disk.verdict.head &&
                              demotion.sent == disk.verdict.head->name().identity() &&
                              demotion.sent != disk.newest->name().identity();
    request.add_names(here->name());
    request.add_identities(is_held_back ? 0 : demotion.sent);
    request.add_generations(demotion.generation);
    request.add_withdraws(demotion.withdraws);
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

// No other site has a disk that was removed, so this one cannot have just a copy.
bool TenantDisks::takes_over(uint64_t id, const BucketDisk& disk) const {
  return takes_over_ || revived_.contains(id) || disk.verdict.holder == sites_.own;
}

// For an ordinary disk. This site's own points, as those of a copy, cannot be news to it.
bool TenantDisks::has_had_newest(const pb::HeldDisk& here, const BucketDisk& disk) const {
  const Verdict& verdict = disk.verdict;
  if (verdict.holder == sites_.own && verdict.generation) return true;
  const bool has_rival =
      std::ranges::any_of(verdict.rivals, [this](uint64_t site) { return site != sites_.own; });
  if (!verdict.head || has_rival || disk.doubt) return false;
  const pb::RestorePoint& point = disk.newest ? *disk.newest : *verdict.head;
  return meta::reaches(here.ancestry(), point.position()) || has_snapshot_of(here, point);
}

void TenantDisks::plan(uint64_t id, const BucketDisk& disk, std::vector<Wanted>& wanted,
                       Summary& summary) const {
  const pb::HeldDisk* here = held(id);
  const std::string& name = here != nullptr ? here->name() : disk.name;
  if (disk.is_removed) {
    if (here == nullptr || here->has_standby()) summary.removed.push_back(name);
    if (here == nullptr && takes_over_ && disk.verdict.holder == sites_.own) {
      summary.takeover.add_removed(id);
    }
    return;
  }
  if (here != nullptr && !here->has_standby() && has_had_newest(*here, disk)) {
    return summary.present.push_back(name);
  }
  if (!disk.newest || disk.doubt) {
    summary.failures.emplace(name, disk.newest ? *disk.doubt : disk.newest.error());
    // A standby comes to no harm by going on as far as it can.
    if (!disk.newest || !is_follower()) return;
  }
  const pb::RestorePoint& point = *disk.newest;
  const pb::HeldDisk* ordinary = here != nullptr ? here : receiver_.held(name);
  if (ordinary != nullptr && (here == nullptr || !here->has_standby())) {
    if (!ordinary->has_standby() && has_snapshot_of(*ordinary, point)) {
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
  summary.ready.push_back(name);
  if (disk.lacks_mate) summary.without_mates.push_back(name);
  const bool is_at_it = here != nullptr && here->standby().identity() == point.name().identity();
  const bool stays =
      here != nullptr && !is_at_it && sites_.chosen == 0 && is_past_newest(*here, disk);
  const bool is_damaged = here != nullptr && receiver_.has_lost_blocks(*here);
  if (stays && is_damaged) {
    summary.failures.emplace(
        name, Error(Code::kDamaged,
                    "it has lost blocks of a point that the bucket no longer has. Remove it to get "
                    "the bucket's newest, or keep the rest with `millpond backup promote {}`",
                    name));
  } else if (!stays && (!is_at_it || is_damaged)) {
    wanted.push_back(wanted_at(sites_.own, disk, name, point, takes_over(id, disk)));
  }
}

void TenantDisks::add_promotion(uint64_t id, const BucketDisk& disk, Summary& summary) const {
  const pb::HeldDisk* here = held(id);
  const std::string& name = here != nullptr ? here->name() : disk.name;
  const bool is_another = here == nullptr && !std::ranges::binary_search(summary.received, name);
  if (disk.is_removed || summary.failures.contains(name) || is_another) return;
  pb::PromoteRequest& request = takes_over(id, disk) ? summary.takeover : summary.copies;
  request.add_names(name);
  request.add_generations(disk.verdict.generation_at(sites_.own));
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
  for (auto* names : {&summary.received, &summary.ready}) {
    std::erase_if(*names, [&](const auto& name) { return summary.failures.contains(name); });
    std::ranges::sort(*names);
  }
  summary.takeover.set_takes_over(true);
  for (const auto& [id, disk] : disks_) add_promotion(id, disk, summary);
  for (const auto& [id, disk] : namesakes_)
    summary.failures.emplace(disk.name, is_a_namesakes(disk));
  co_return summary;
}

}  // namespace millpond::restore
