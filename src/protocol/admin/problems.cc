#include "protocol/admin/problems.h"

#include <fmt/core.h>

#include <map>
#include <ranges>
#include <set>

namespace millpond::admin {
namespace {

using pb::Problem;

bool is_planned(std::string_view code) {
  return code == ProblemCode("node-away").text || code == ProblemCode("machine-away").text;
}

size_t place_of(std::string_view code) {
  return std::ranges::find(kProblemKinds, code, &ProblemKind::code) - kProblemKinds.begin();
}

// For each code that is present, the first in its chain of causes. That may be itself.
std::map<std::string, std::string> first_causes(const pb::ClusterStatus& status) {
  std::set<size_t> present;
  for (const Problem& problem : status.problems()) present.insert(place_of(problem.code()));
  std::map<std::string, std::string> firsts;
  for (const size_t place : present) {
    const auto& [code, causes] = kProblemKinds.at(place);
    std::string first(code);
    for (const auto word : std::views::split(causes, ' ')) {
      const auto cause = firsts.find(std::string(word.begin(), word.end()));
      if (cause == firsts.end()) continue;
      first = cause->second;
      break;
    }
    firsts.emplace(code, std::move(first));
  }
  return firsts;
}

}  // namespace

Problem& add(pb::ClusterStatus& status, ProblemCode code, Problem::Severity severity,
             std::string what, std::string why, std::string action) {
  Problem& problem = *status.add_problems();
  problem.set_code(std::string(code.text));
  problem.set_severity(severity);
  problem.set_what(std::move(what));
  problem.set_why(std::move(why));
  problem.set_action(std::move(action));
  return problem;
}

bool has_problem(const pb::ClusterStatus& status, ProblemCode code) {
  return std::ranges::count(status.problems(), code.text, &Problem::code) != 0;
}

void trace_causes(pb::ClusterStatus& status) {
  const std::map<std::string, std::string> firsts = first_causes(status);
  std::map<std::string, Problem::Severity> worst;  // of each cause and its effects
  auto& problems = *status.mutable_problems();
  for (Problem& problem : problems) {
    const std::string& first = firsts.at(problem.code());
    worst[first] = std::max(worst[first], problem.severity());
    problem.set_planned(is_planned(first) && problem.severity() != Problem::UNAVAILABLE);
    if (first == problem.code()) continue;
    problem.set_cause(first);
    problem.set_action(fmt::format("see to {} first", first));
  }
  const auto rank = [&](const Problem* problem) {
    const std::string& first = firsts.at(problem->code());
    return std::tuple(-worst.at(first), place_of(first), place_of(problem->code()),
                      -problem->severity(), std::string_view(problem->what()));
  };
  std::sort(problems.pointer_begin(), problems.pointer_end(),
            [&](const Problem* a, const Problem* b) { return rank(a) < rank(b); });
  status.set_maintenance(status.health() == "degraded" &&
                         std::ranges::all_of(problems, [](const Problem& problem) {
                           return problem.planned() || problem.severity() == Problem::WARNING;
                         }));
}

std::string runbook_link(const Problem& problem) {
  return problem.code().empty() ? "" : "/usr/share/doc/millpond/docs/runbook.md#" + problem.code();
}

}  // namespace millpond::admin
