#include "tools/bucket/expiry.h"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/meta/retention.h"
#include "protocol/meta/standby.h"
#include "tools/bucket/instants.h"
#include "tools/bucket/names.h"

namespace millpond::bucket {

Points points_with_mates(Repository& repository, std::set<uint64_t> disks, uint64_t site) {
  const auto takes = [&](const Series& series) {
    return (site == 0 || series.site == site) && disks.contains(series.disk);
  };
  Points points;
  for (size_t listed = 0; listed != disks.size();) {
    listed = disks.size();
    std::vector<Verified::Fault> unopened;
    points = repository.list({.takes = takes}, &unopened);
    for (const pb::RestorePoint& point : points) {
      for (const pb::Mate& mate : point.mates()) disks.insert(mate.disk());
    }
  }
  return points;
}

Points expired_points(const Points& points, const pb::Retention& keep) {
  std::map<std::pair<uint64_t, uint64_t>, Points> all;
  for (const pb::RestorePoint& point : points) {
    all[{point.disk_id(), point.position().site()}].push_back(point);
  }
  Points expired;
  for (const auto& [disk, series] : all) {
    std::vector<int64_t> times;
    std::ranges::transform(series, std::back_inserter(times), &pb::RestorePoint::created);
    const std::vector<bool> stays = meta::retained(times, keep);
    Points going;
    for (size_t index = 0; index < stays.size(); ++index) {
      if (!stays[index]) going.push_back(series[index]);
    }
    spare_highest(going, series, keep);
    std::ranges::move(going, std::back_inserter(expired));
  }
  return expired;
}

void spare_highest(Points& going, Points series, const pb::Retention& keep) {
  const auto order = [](const pb::RestorePoint& point) {
    return std::pair(point.position().number(), point.created());
  };
  std::ranges::sort(series, {}, order);
  const size_t count = std::min<size_t>(std::max(keep.last(), 1U), series.size());
  std::erase_if(going, [&](const pb::RestorePoint& point) {
    return order(point) >= order(series[series.size() - count]);
  });
}

void spare_newest(Points& going, const Points& all, const Notices& notices) {
  std::map<uint64_t, PointsByDisk> by_site;
  for (const pb::RestorePoint& point : all) {
    by_site[point.position().site()][point.disk_id()].push_back(&point);
  }
  std::set<std::pair<uint64_t, uint64_t>> staying;  // disks' first ids, and identities
  for (const auto& [site, disks] : by_site) {
    for (const auto& [disk, own] : disks) {
      for (const pb::RestorePoint* point : newest_whole_instant(disk, disks)) {
        staying.emplace(point->disk_id(), point->name().identity());
      }
      uint32_t generation = 0;
      for (const pb::RestorePoint* point : own) {
        generation = std::max(generation, meta::takeover_by(site, point->ancestry()).generation);
      }
      for (const auto& [other, notice] : notices.of(disk)) {
        if (notice.generation > generation) staying.emplace(disk, notice.taken);
      }
    }
  }
  std::erase_if(going, [&](const pb::RestorePoint& point) {
    return staying.contains({point.disk_id(), point.name().identity()});
  });
}

Points spare_images(std::vector<pb::PointName>& going, const Points& all) {
  std::set<std::string> stems;
  for (const pb::PointName& name : going) stems.insert(stem_of(name));
  Points clones;
  // An image that stays may itself be a clone.
  for (size_t before = SIZE_MAX; before != clones.size();) {
    before = clones.size();
    for (const pb::RestorePoint& point : all) {
      if (!point.has_image() || stems.contains(stem_of(point.name()))) continue;
      if (stems.erase(stem_of(point.image())) != 0) clones.push_back(point);
    }
  }
  std::erase_if(going, [&](const pb::PointName& name) { return !stems.contains(stem_of(name)); });
  return clones;
}

}  // namespace millpond::bucket
