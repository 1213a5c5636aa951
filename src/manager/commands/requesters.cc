#include "manager/commands/requesters.h"

#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// A client's proof is half a second old when it is sent, and the next comes as much later.
constexpr Duration kFreshFor = 1500ms;
constexpr Duration kGoneAfter = 5s;

}  // namespace

Requesters::Watch::Watch(Requesters& requesters, const pb::Intent& intent)
    : requesters_(requesters),
      requester_(intent.requester()),
      era_(intent.era()),
      task_(requesters.meta_.env) {
  if (requester_ == 0) return;
  requesters_.hear(requester_, intent.clock_ns());
  task_.spawn(requesters_.end_era_once_gone(requester_, era_));
}

void Requesters::Watch::outlast_attempt() {
  if (requester_ != 0) requesters_.tasks_.spawn(requesters_.end_era_once_gone(requester_, era_));
}

Task<> Requesters::confirm(uint64_t requester) {
  const Env& env = meta_.env;
  const Time limit = env.now() + kGoneAfter;
  while (requester != 0 && last_heard(requester) + kFreshFor < env.now()) {
    if (co_await news_.wait_until(limit)) continue;
    probe("manager.asker_gone");
    throw Error(Code::kFenced, "the command was paused for too long; try again");
  }
}

void Requesters::hear(uint64_t requester, int64_t clock_ns) {
  const Time now = meta_.env.now();
  if (now >= sweep_at_) {
    sweep_at_ = now + kGoneAfter;
    std::erase_if(heard_, [&](const auto& each) { return each.second + kGoneAfter < now; });
  }
  // A time that is yet to come is from before this machine restarted.
  const Time then{Duration(clock_ns)};
  if (requester == 0 || then > now) return;
  heard_[requester] = std::max(last_heard(requester), then);
  news_.notify_all();
}

Time Requesters::last_heard(uint64_t requester) const {
  const auto found = heard_.find(requester);
  return found == heard_.end() ? Time::min() : found->second;
}

Task<> Requesters::until_gone(uint64_t requester) {
  do {
    co_await meta_.env.sleep(kFreshFor);
  } while (last_heard(requester) + kGoneAfter > meta_.env.now());
}

Task<> Requesters::end_era_once_gone(uint64_t requester, Revision era) {
  co_await until_gone(requester);
  co_await attempt(end_era(era));
}

Task<> Requesters::end_era(Revision era) {
  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  meta::expect_era(transaction, meta::CommandEra{era});
  transaction.put(meta::era_key(meta::calendar_of(era)), {});
  if (co_await transaction.commit()) probe("manager.era_ended_for_asker");
}

}  // namespace millpond::manager
