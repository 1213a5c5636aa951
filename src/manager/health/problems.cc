#include "manager/health/problems.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/meta/away.h"
#include "runtime/base/address.h"

namespace millpond::manager {

bool is_machine_away(std::span<const pb::Node> nodes, const std::string& address) {
  const auto is_there = [&](const pb::Node& node) {
    return host_of(node.log_address()) == host_of(address);
  };
  return std::ranges::any_of(nodes, is_there) &&
         std::ranges::all_of(
             nodes, [&](const pb::Node& node) { return meta::is_away(node) || !is_there(node); });
}

void add_away(pb::ClusterStatus& status, pb::Problem::Severity severity, std::string what) {
  add(status, "machine-away", severity, std::move(what), "it is away as planned",
      "start it when the work is done");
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
