#include "manager/role/command_router.h"

#include "protocol/admin/methods.h"

namespace millpond::manager {

Attempt attempt_of(const Env& env, const pb::Intent& intent) {
  Attempt attempt{.era = meta::CommandEra{intent.era()}};
  attempt.intent = intent.id();
  if (intent.is_repeat()) attempt.repeats_since = intent.revision();
  if (intent.has_clock_ns()) {
    // A time that is yet to come is from before this machine restarted.
    const Time greeted{Duration(intent.clock_ns())};
    attempt.cut_by = greeted > env.now() ? env.now() : greeted + admin::kCutWindow;
  }
  return attempt;
}

bool may_go_uncopied(uint16_t method) {
  return method != admin::kDrainNode.id && method != admin::kDrainHost.id &&
         method != admin::kDetach.id;
}

Task<meta::Standing> standing_after(meta::Client meta, uint32_t leap) {
  // A host may have made the commit, through another manager.
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  meta::Standing now = co_await meta::read_standing(reader);
  // What is noted now may lack it. Its requester repeats it, under the same intent.
  if (now.lineage.record.leap() != leap) {
    throw Error(Code::kUnavailable, "the metadata was recovered while the command ran");
  }
  co_return now;
}

}  // namespace millpond::manager
