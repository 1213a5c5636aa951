#include <fmt/core.h>

#include <map>

#include "sim/checker/admission.h"
#include "sim/checker/contents.h"

namespace millpond::sim {

namespace {

using Memory = std::map<uint64_t, Stamp>;

// What the client read of each sector before its first write was sent, or after its last had ended.
Memory reads_of(const History& history, size_t client, bool before_writes) {
  std::vector<const History::Access*> reads;
  Interval writing{.start = kForever, .end = 0};
  for (const History::Access& access : history.accesses) {
    if (history.sessions[access.session].client != client) continue;
    if (access.kind == History::Kind::kRead) {
      reads.push_back(&access);
      continue;
    }
    writing.start = std::min(writing.start, access.time.start);
    if (access.time.end != kForever) writing.end = std::max(writing.end, access.time.end);
  }
  Memory memory;
  for (const History::Access* read : reads) {
    if (before_writes ? writing.start < read->time.end : read->time.start < writing.end) continue;
    for (size_t i = 0; i < read->seen.size(); ++i) memory[read->first + i] = read->seen[i];
  }
  return memory;
}

}  // namespace

std::vector<Violation> check_resumes(const History& history) {
  std::vector<Violation> violations;
  for (size_t index = 0; index < history.clients.size(); ++index) {
    const History::Client& resumed = history.clients[index];
    if (!resumed.resumes || !resumed.attachment) continue;
    const Memory saved = reads_of(history, *resumed.resumes, /*before_writes=*/false);
    for (const auto& [sector, found] : reads_of(history, index, /*before_writes=*/true)) {
      const auto known = saved.find(sector);
      if (known == saved.end() || known->second == found) continue;
      violations.push_back(
          {Guarantee::kOneWriter, resumed.life.start,
           fmt::format(
               "at {}, {}: a VM that was saved at {} with {} in sector {} was resumed on {}",
               seconds(resumed.life.start), history.disks[resumed.disk].name,
               seconds(history.clients[*resumed.resumes].saved), describe(known->second), sector,
               describe(found))});
      break;
    }
  }
  return violations;
}

}  // namespace millpond::sim
