// Seeing a command's work through lost races and short outages, for one name or for many.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "manager/commands/context.h"

namespace millpond::manager {

inline constexpr size_t kParallelNames = 128;

// Repeats `step`, which reads what it needs afresh, until it returns true. A step that returns
// false, or throws kStale or kUndecided, has lost a race. kUnavailable is borne for a few seconds.
//
// A step that ended in kUndecided or kUnavailable may have had its effect, so a refusal after it is
// left open: see runtime/base/outcome.h.
Task<> converge(Context& context, std::function<Task<bool>()> step);
// For a step that can do a part of the command and return false. It then sets `begun`.
Task<> converge(Context& context, std::function<Task<bool>(bool& begun)> step);

// Runs `work(index, outcome)` for each name, many at a time, and records each Error as its outcome.
Task<pb::Outcomes> for_each_name(Context& context, std::vector<std::string> names,
                                 std::function<Task<>(size_t, pb::Outcome&)> work,
                                 size_t at_once = kParallelNames);

template <class Range>
std::vector<std::string> to_vector(const Range& names) {
  return {names.begin(), names.end()};
}

}  // namespace millpond::manager
