#include "manager/health/problems.h"

#include <fmt/format.h>

#include <algorithm>

namespace millpond::manager {

void add(pb::ClusterStatus& status, pb::Problem::Severity severity, std::string what,
         std::string why, std::string action) {
  pb::Problem& problem = *status.add_problems();
  problem.set_severity(severity);
  problem.set_what(std::move(what));
  problem.set_why(std::move(why));
  problem.set_action(std::move(action));
}

std::string names_text(std::string_view noun, std::vector<std::string> names) {
  constexpr size_t kNamesShown = 5;
  const size_t more = names.size() - std::min(names.size(), kNamesShown);
  names.resize(names.size() - more);
  return fmt::format("{}{} {}{}", noun, names.size() == 1 ? "" : "s", fmt::join(names, ", "),
                     more == 0 ? "" : fmt::format(" and {} more", more));
}

std::string disks_text(size_t count, const std::string& example) {
  return count == 1 ? "disk " + example : fmt::format("{} disks, such as {}", count, example);
}

}  // namespace millpond::manager
