#include "protocol/meta/skipping.h"

#include <fmt/ranges.h>

namespace millpond::meta {

std::string machine_of(const pb::Node& node) {
  return node.machine().empty() ? node.name() : node.machine();
}

std::string start_or_skip(const std::set<std::string>& machines) {
  return fmt::format(
      "start {}. If that cannot be done, and no other machine has been put back to an old copy, "
      "run `millpond start-without {}`",
      fmt::join(machines, " and "), fmt::join(machines, " "));
}

void add_skipped_logs(pb::Disk& disk, std::span<const pb::SkippedLog> skipped) {
  constexpr int kMostListed = 8;
  auto& all = *disk.mutable_skipped_logs();
  all.Add(skipped.begin(), skipped.end());
  if (all.size() > kMostListed) all.DeleteSubrange(0, all.size() - kMostListed);
}

}  // namespace millpond::meta
