#include "storage/cleaner/surplus.h"

namespace millpond::cleaner {

void Surplus::take_from(Holding& holding) {
  std::vector<Candidate> taken;
  for (const Candidate& candidate : holding.segments) {
    const auto group = bytes.find(candidate.segment.group);
    if (group == bytes.end() || candidate.most_size() * kBlockBytes > room) continue;
    room -= candidate.most_size() * kBlockBytes;
    group->second -= std::min(group->second, candidate.segment.bytes());
    if (group->second == 0) bytes.erase(group);
    taken.push_back(candidate);
  }
  holding.segments = std::move(taken);
}

}  // namespace millpond::cleaner
