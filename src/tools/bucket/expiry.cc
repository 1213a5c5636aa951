#include "tools/bucket/expiry.h"

#include <map>
#include <set>

#include "protocol/meta/retention.h"
#include "tools/bucket/names.h"

namespace millpond::bucket {

std::vector<pb::PointName> expired_points(const Points& points, const pb::Retention& keep) {
  struct Series {
    std::vector<pb::PointName> names;
    std::vector<int64_t> times;
  };
  std::map<std::pair<std::string, uint64_t>, Series> all;
  for (const pb::RestorePoint& point : points) {
    Series& series = all[{point.name().disk(), point.position().site()}];
    series.names.push_back(point.name());
    series.times.push_back(point.created());
  }
  std::vector<pb::PointName> expired;
  for (const auto& [disk, series] : all) {
    const std::vector<bool> stays = meta::retained(series.times, keep);
    for (size_t index = 0; index < stays.size(); ++index) {
      if (!stays[index]) expired.push_back(series.names[index]);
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
