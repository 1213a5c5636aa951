// Holds a history against the five promises. It knows nothing of how they are kept.
#pragma once

#include <string>
#include <vector>

#include "sim/checker/history.h"

namespace millpond::sim {

enum class Guarantee : uint8_t {
  kDurable = 1,    // an acknowledged write is durable on as many nodes as the cluster keeps copies
  kFresh = 2,      // a read gives the latest acknowledged write, or a newer one
  kOneWriter = 3,  // after a takeover the old owner's writes are rejected, and never appear
  kSnapshots = 4,  // a snapshot is one point within its call, and clones keep apart
  kOverload = 5,   // a write is refused only for want of space
};

struct Violation {
  Guarantee broken;
  Tick when = 0;
  std::string what;
};

Violation violation_on(const History& history, const History::Session& session, Guarantee broken,
                       Tick when, std::string_view what);

// In order of time, and at most one for each request.
std::vector<Violation> check(const History& history);

}  // namespace millpond::sim
