#include "tools/bucket/expiry.h"

#include <map>
#include <set>

#include "protocol/meta/retention.h"
#include "protocol/meta/standby.h"
#include "tools/bucket/names.h"

namespace millpond::bucket {

std::vector<pb::PointName> expired_points(const Points& points, const pb::Retention& keep) {
  struct OneDisk {
    const pb::RestorePoint* newest = nullptr;
    std::vector<pb::PointName> names;
    std::vector<int64_t> times;
  };
  std::map<std::pair<uint64_t, uint64_t>, OneDisk> all;
  for (const pb::RestorePoint& point : points) {
    OneDisk& series = all[{point.disk_id(), point.position().site()}];
    if (series.newest == nullptr || !meta::is_before(point.position(), series.newest->position())) {
      series.newest = &point;
    }
    series.names.push_back(point.name());
    series.times.push_back(point.created());
  }
  std::vector<pb::PointName> expired;
  for (const auto& [disk, series] : all) {
    const std::vector<bool> stays = meta::retained(series.times, keep);
    for (size_t index = 0; index < stays.size(); ++index) {
      const bool is_newest = series.names[index].identity() == series.newest->name().identity();
      if (!stays[index] && !is_newest) expired.push_back(series.names[index]);
    }
  }
  return expired;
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
