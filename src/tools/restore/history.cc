#include "tools/restore/history.h"

#include <fmt/format.h>

#include <algorithm>

namespace millpond::restore {
namespace {

uint64_t site_of(const pb::RestorePoint* point) { return point->position().site(); }

uint32_t generation_of(const pb::RestorePoint& point) {
  uint32_t generation = 0;
  for (const pb::SitePosition& each : point.ancestry()) {
    if (each.site() != site_of(&point)) generation = std::max(generation, each.generation() + 1);
  }
  return generation;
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

std::map<std::string, Result<pb::RestorePoint>> newest_of_each(
    const std::map<std::string, Points>& disks, Sites sites) {
  const auto key_of = [](const pb::RestorePoint& point) {
    return std::pair(site_of(&point), point.disk_id());
  };
  std::map<std::pair<uint64_t, uint64_t>, const pb::RestorePoint*> last_of_disk;
  for (const auto& [name, points] : disks) {
    for (const pb::RestorePoint& point : points) {
      const pb::RestorePoint*& last = last_of_disk[key_of(point)];
      if (last == nullptr || covers(point, *last)) last = &point;
    }
  }
  std::map<std::string, Result<pb::RestorePoint>> newest;
  for (const auto& [name, points] : disks) {
    try {
      const pb::RestorePoint& point = newest_of(points, sites);
      if (covers(point, *last_of_disk.at(key_of(point)))) newest.emplace(name, point);
    } catch (const Error& error) {
      newest.emplace(name, std::unexpected(error));
    }
  }
  return newest;
}

}  // namespace millpond::restore
