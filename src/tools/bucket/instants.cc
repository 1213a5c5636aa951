#include "tools/bucket/instants.h"

#include <algorithm>

namespace millpond::bucket {
namespace {

uint64_t number_of(const pb::RestorePoint* point) { return point->position().number(); }

// Empty unless it is whole.
std::vector<const pb::RestorePoint*> instant_of(const pb::RestorePoint& point,
                                                const pb::RestorePoint& last_with_mates,
                                                const PointsByDisk& all) {
  const bool was_off = point.mates().empty();
  if (was_off && point.schedule().empty()) return {};
  std::vector instant{&point};
  for (const pb::Mate& mate : (was_off ? last_with_mates : point).mates()) {
    const auto own = all.find(mate.disk());
    if (own == all.end()) continue;
    const auto found = std::ranges::find_if(own->second, [&](const pb::RestorePoint* each) {
      return was_off ? each->schedule() == point.schedule() && each->snapshot() == point.snapshot()
                     : number_of(each) == mate.number();
    });
    if (found == own->second.end()) return {};
    instant.push_back(*found);
  }
  return instant;
}

}  // namespace

bool awaits_mate(const pb::RestorePoint& point, const PointsByDisk& all) {
  return std::ranges::any_of(point.mates(), [&](const pb::Mate& mate) {
    const auto own = all.find(mate.disk());
    return own != all.end() && std::ranges::all_of(own->second, [&](const auto* each) {
             return number_of(each) < mate.number();
           });
  });
}

std::vector<const pb::RestorePoint*> newest_whole_instant(uint64_t disk, const PointsByDisk& all) {
  std::vector<const pb::RestorePoint*> own = all.at(disk);
  std::ranges::sort(own, std::greater(), number_of);
  const auto last = std::ranges::find_if(own, [](auto* each) { return !each->mates().empty(); });
  if (last == own.end()) return {};
  for (const pb::RestorePoint* point : own) {
    if (auto instant = instant_of(*point, **last, all); !instant.empty()) return instant;
  }
  return {};
}

}  // namespace millpond::bucket
