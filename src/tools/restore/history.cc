#include "tools/restore/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "protocol/meta/tenants.h"

namespace millpond::restore {
namespace {

uint64_t site_of(const pb::RestorePoint* point) { return point->position().site(); }

uint32_t generation_of(const pb::RestorePoint& point) {
  return meta::takeover_by(site_of(&point), point.ancestry()).generation;
}

std::vector<const pb::RestorePoint*> last_of_each_site(const Points& points) {
  std::vector<const pb::RestorePoint*> lasts;
  for (const pb::RestorePoint& point : points) {
    const auto last = std::ranges::find(lasts, site_of(&point), site_of);
    if (last == lasts.end()) {
      lasts.push_back(&point);
    } else if (covers(point, **last)) {
      *last = &point;
    }
  }
  return lasts;
}

Error forked(const std::vector<const pb::RestorePoint*>& heads, uint64_t own) {
  std::vector<std::string> texts;
  texts.reserve(heads.size());
  for (const pb::RestorePoint* head : heads) {
    texts.push_back(fmt::format("{} at {}site {:016x}", head->snapshot(),
                                site_of(head) == own ? "this " : "", site_of(head)));
  }
  return {Code::kInvalid,
          "disk {} was written at more than one site, and its histories end with {}. Choose one "
          "with --site",
          heads.front()->name().disk(), fmt::join(texts, " and ")};
}

// The last to be named of those that `takes`. Null if there is none.
const pb::RestorePoint* last_named(const Points& points,
                                   const std::function<bool(const pb::RestorePoint&)>& takes) {
  const pb::RestorePoint* last = nullptr;
  for (const pb::RestorePoint& point : points) {
    if (takes(point) && (last == nullptr || is_named_before(*last, point))) last = &point;
  }
  return last;
}

// `last` is its site's last point of the disk. Other sites may have taken the disk, and have no
// point of it yet. One that has only a copy, as a rehearsal does, neither keeps it nor removes it.
// Throws kInvalid if an operator must choose.
bool is_removed(const pb::RestorePoint& last, const Listing& listing, Sites sites,
                const std::set<uint64_t>& heirs) {
  const bucket::Notice* own = listing.notices.find(last.disk_id(), site_of(&last));
  // It has had the disk since before it wrote `last`, unless it has taken it back.
  if (own != nullptr && own->fate == bucket::Fate::kHeld && own->generation > generation_of(last)) {
    return false;
  }
  const bool is_held = own != nullptr && own->fate == bucket::Fate::kHeld;
  bool was_removed = own != nullptr && own->fate == bucket::Fate::kRemoved;
  uint64_t rival = 0;
  for (const auto& [site, notice] : listing.notices.of(last.disk_id())) {
    if (site == site_of(&last) || notice.generation < generation_of(last)) continue;
    if (notice.fate == bucket::Fate::kHeld &&
        (notice.took_over || listing.backing_up.contains({notice.series.tenant, site}))) {
      return false;
    }
    if (notice.fate != bucket::Fate::kRemoved || notice.generation == generation_of(last)) continue;
    // With no cluster there is no restore, and points go only once their own site agrees.
    const bool is_successor = notice.took_over && sites.own != 0 && sites.chosen != site_of(&last);
    const bool has_gone_on = last.position().number() > notice.taken_at;
    was_removed |= (is_successor || (heirs.contains(site) && !is_held)) && !has_gone_on;
    was_removed |= is_successor && sites.chosen == site;
    if (is_successor) rival = site;
  }
  if (was_removed || rival == 0) return was_removed;
  throw Error(Code::kInvalid,
              "disk {} was removed at site {:016x}, which had taken it over, and has later points "
              "at site {:016x}. Choose one with --site",
              last.name().disk(), rival, site_of(&last));
}

// The other sites whose history a cluster takes: those whose key it has been given. A rehearsal,
// which removes its copies of live disks, is none.
std::set<uint64_t> heirs_in(const Listing& listing, Sites sites) {
  if (sites.own == 0) return {};
  if (sites.chosen != 0) return {sites.chosen};
  std::set<uint64_t> heirs;
  for (const pb::RestorePoint& point : listing.points) heirs.insert(site_of(&point));
  heirs.erase(sites.own);
  return heirs;
}

// A site that has removed the disk, as after a rehearsal, no longer outranks one that wrote on.
const pb::RestorePoint& newest_claimed(const Points& points, const Listing& listing, Sites sites) {
  const pb::RestorePoint& newest = newest_of(points, sites);
  const auto is_covered = [&](const pb::RestorePoint& point) { return covers(newest, point); };
  if (sites.chosen == 0 && site_of(&newest) == sites.own &&
      listing.notices.say_removed(newest.disk_id(), sites.own) &&
      !std::ranges::all_of(points, is_covered)) {
    throw forked(last_of_each_site(points), sites.own);
  }
  return newest;
}

// Returns the point that has its name.
const pb::RestorePoint& judge_disk(BucketDisk& disk, const Listing& listing, Sites sites,
                                   const std::set<uint64_t>& heirs) {
  try {
    disk.newest = newest_claimed(disk.points, listing, sites);
  } catch (const Error& error) {
    disk.newest = std::unexpected(error);
  }
  const auto counts = [&](const pb::RestorePoint& point) {
    return !disk.newest || site_of(&point) == site_of(&*disk.newest);
  };
  const pb::RestorePoint& named = *last_named(disk.points, counts);
  disk.name = named.name().disk();
  try {
    disk.is_removed = std::ranges::all_of(last_of_each_site(disk.points), [&](const auto* last) {
      return !counts(*last) || is_removed(*last, listing, sites, heirs);
    });
  } catch (const Error& error) {
    if (disk.newest) disk.newest = std::unexpected(error);
  }
  return named;
}

void add_doubts(BucketDisks& disks, const Listing& listing, Sites sites) {
  std::set<uint64_t> opened;
  for (const pb::RestorePoint& point : listing.points) opened.insert(site_of(&point));
  for (const bucket::Verified::Fault& fault : listing.faults) {
    const uint64_t site = fault.series.site;
    const bool is_stranger = !opened.empty() && !opened.contains(site);
    if (is_stranger && sites.chosen != 0 && sites.chosen != site) continue;
    const auto holds = [](const auto& each) { return each.second.fate == bucket::Fate::kHeld; };
    const bool is_gone = listing.notices.say_removed(fault.series.disk, site) &&
                         std::ranges::none_of(listing.notices.of(fault.series.disk), holds);
    const auto [place, is_new] = disks.try_emplace(fault.series.disk);
    BucketDisk& disk = place->second;
    disk.is_removed = is_gone && (is_new || disk.is_removed);
    disk.doubt = Error(Code::kDamaged, "{}", fault.what);
    if (is_stranger) {
      disk.doubt = Error(Code::kNoKey,
                         "site {:016x} has backed it up. Give that site's recovery key, or leave "
                         "its points out with --site {:016x}",
                         site, disk.points.empty() ? *opened.begin() : site_of(&disk.points[0]));
    }
    if (!is_new) continue;
    disk.name = fault.points.front().disk();
    disk.newest = std::unexpected(*disk.doubt);
  }
}

// The tenants whose name their site has since given to another.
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

}  // namespace

bool covers(const pb::RestorePoint& point, const pb::RestorePoint& other) {
  return site_of(&point) == site_of(&other) ? !meta::is_before(point.position(), other.position())
                                            : meta::reaches(point.ancestry(), other.position());
}

meta::Ancestry ancestry_after(const pb::RestorePoint& point) {
  meta::Ancestry ancestry = point.ancestry();
  pb::SitePosition position = point.position();
  position.set_generation(generation_of(point));
  meta::advance(ancestry, position);
  return ancestry;
}

const pb::RestorePoint& newest_of(const Points& points, Sites sites) {
  const std::vector<const pb::RestorePoint*> lasts = last_of_each_site(points);
  const auto own = std::ranges::find(lasts, sites.own, site_of);
  const auto chosen = std::ranges::find(lasts, sites.chosen, site_of);
  if (chosen != lasts.end()) {
    // Its history goes on at any site that took the disk over from its last point.
    const pb::RestorePoint* newest = own != lasts.end() && covers(**own, **chosen) ? *own : *chosen;
    for (size_t step = 1; step < lasts.size(); ++step) {
      for (const pb::RestorePoint* last : lasts) {
        if (covers(*last, *newest)) newest = last;
      }
    }
    return *newest;
  }

  std::vector<const pb::RestorePoint*> heads;
  for (const pb::RestorePoint* last : lasts) {
    // Only a site itself gives up what it wrote after another had taken over.
    const auto replaces_it = [&](const pb::RestorePoint& other) {
      if (site_of(&other) == site_of(last)) return false;
      return covers(other, *last) ||
             (site_of(last) == sites.own && generation_of(other) > generation_of(*last));
    };
    if (std::ranges::none_of(points, replaces_it)) heads.push_back(last);
  }
  if (heads.size() == 1) return *heads.front();
  const auto took_over_from = [&](const pb::RestorePoint* head) {
    return head == *own || generation_of(**own) > generation_of(*head);
  };
  if (own != lasts.end() && !heads.empty() && std::ranges::all_of(heads, took_over_from)) {
    return **own;
  }
  throw forked(heads.empty() ? lasts : heads, sites.own);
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
  std::set<bucket::Series> all;
  const auto takes = [&](const bucket::Series& series) {
    all.insert(series);
    return !selection.takes || selection.takes(series);
  };
  listing.points = repository.list({selection.tenant, selection.disk, takes}, &listing.faults);
  listing.notices = repository.notices(
      selection.disk.empty() ? selection.tenant : std::string(meta::tenant_of(selection.disk)));
  for (const bucket::Series& series : all) {
    const bucket::Notice* notice = listing.notices.find(series.disk, series.site);
    if (notice != nullptr && notice->generation != 0) {
      listing.backing_up.emplace(series.tenant, series.site);
    }
  }
  return listing;
}

BucketDisks disks_in(const Listing& listing, Sites sites) {
  BucketDisks disks;
  for (const pb::RestorePoint& point : listing.points)
    disks[point.disk_id()].points.push_back(point);
  std::map<std::string, const pb::RestorePoint*> holders;
  const std::set<uint64_t> heirs = heirs_in(listing, sites);
  for (auto& [id, disk] : disks) {
    const pb::RestorePoint& named = judge_disk(disk, listing, sites, heirs);
    const pb::RestorePoint*& holder = holders.try_emplace(disk.name, &named).first->second;
    const bool is_holder_removed = disks.at(holder->disk_id()).is_removed;
    if (is_holder_removed == disk.is_removed ? is_named_before(*holder, named)
                                             : is_holder_removed) {
      holder = &named;
    }
  }
  for (auto& [id, disk] : disks) {
    if (holders.at(disk.name)->disk_id() != id) disk.name = spare_name(disk.name, id);
  }
  add_doubts(disks, listing, sites);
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

void keep_tenant(BucketDisks& disks, uint64_t id) {
  std::erase_if(disks, [&](const auto& each) {
    const Points& points = each.second.points;
    return !points.empty() && std::ranges::none_of(points, [&](const pb::RestorePoint& point) {
      return meta::first_id_of(point.tenant()) == id;
    });
  });
}

}  // namespace millpond::restore
