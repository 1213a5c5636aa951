#include "manager/role/command_router.h"

namespace millpond::manager {

Attempt attempt_of(const Env& env, const pb::Intent& intent) {
  Attempt attempt{.era = meta::CommandEra{intent.era()}};
  if (intent.has_clock_ns()) {
    // A time that is yet to come is from before this machine restarted.
    const Time greeted{Duration(intent.clock_ns())};
    attempt.cut_by = greeted > env.now() ? env.now() : greeted + admin::kCutWindow;
  }
  return attempt;
}

}  // namespace millpond::manager
