#include "manager/commands/askers.h"

#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// A client's proof is half a second old when it is sent, and the next comes as much later.
constexpr Duration kFreshFor = 1500ms;
constexpr Duration kGoneAfter = 5s;

}  // namespace

Askers::Watch::Watch(Askers& askers, const pb::Intent& intent)
    : askers_(askers), asker_(intent.asker()), era_(intent.era()), task_(askers.meta_.env) {
  if (asker_ == 0) return;
  askers_.hear(asker_, intent.clock_ns());
  task_.spawn(askers_.end_era_once_gone(asker_, era_));
}

void Askers::Watch::outlast_attempt() {
  if (asker_ != 0) askers_.tasks_.spawn(askers_.end_era_once_gone(asker_, era_));
}

Task<> Askers::Watch::confirm() const {
  const Env& env = askers_.meta_.env;
  const Time limit = env.now() + kGoneAfter;
  while (asker_ != 0 && askers_.last_heard(asker_) + kFreshFor < env.now()) {
    if (co_await askers_.news_.wait_until(limit)) continue;
    probe("manager.asker_gone");
    throw Error(Code::kFenced, "the command was paused for too long; try again");
  }
}

void Askers::hear(uint64_t asker, int64_t clock_ns) {
  const Time now = meta_.env.now();
  if (now >= sweep_at_) {
    sweep_at_ = now + kGoneAfter;
    std::erase_if(heard_, [&](const auto& each) { return each.second + kGoneAfter < now; });
  }
  // A time that is yet to come is from before this machine restarted.
  const Time then{Duration(clock_ns)};
  if (asker == 0 || then > now) return;
  heard_[asker] = std::max(last_heard(asker), then);
  news_.notify_all();
}

Time Askers::last_heard(uint64_t asker) const {
  const auto found = heard_.find(asker);
  return found == heard_.end() ? Time::min() : found->second;
}

Task<> Askers::until_gone(uint64_t asker) {
  do {
    co_await meta_.env.sleep(kFreshFor);
  } while (last_heard(asker) + kGoneAfter > meta_.env.now());
}

Task<> Askers::end_era_once_gone(uint64_t asker, Revision era) {
  co_await until_gone(asker);
  co_await attempt(end_era(era));
}

Task<> Askers::end_era(Revision era) {
  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  meta::expect_era(transaction, meta::CommandEra{era});
  transaction.put(meta::era_key(meta::calendar_of(era)), {});
  if (co_await transaction.commit()) probe("manager.era_ended_for_asker");
}

}  // namespace millpond::manager
