#include "host/disk/epochs.h"

#include "host/appender/appender.h"
#include "host/disk/destager.h"
#include "host/disk/log_holders.h"
#include "host/disk/recopying.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// Records that have lost a copy wait no longer for their destage to begin, whatever else is to do.
constexpr Duration kLongestSpread = 20s;

}  // namespace

Epochs::Epochs(Context& context, Ownership& ownership, const Tail& tail, Destager& destager,
               appender::Appender& appender)
    : context_(context),
      ownership_(ownership),
      tail_(tail),
      destager_(destager),
      appender_(appender),
      tasks_(context.env) {
  // Recovered records may have lost a copy along with their host.
  tasks_.spawn(destage_in_turn(tail_.last(), context_.env.now() + kLongestSpread));
  tasks_.spawn(keep_current());
  tasks_.spawn(keep_recopying(context_, ownership_, [this] { return tail_.last(); }));
}

Task<> Epochs::keep_current() {
  while (!ownership_.has_ended()) {
    if (appender_.wants_new_epoch()) {
      co_await attempt(replace());
    } else {
      co_await context_.links.log_set_changed().wait();
    }
  }
}

// Whether too few of its epoch's members are left to take a write.
bool Epochs::lacks_logs() const {
  const auto is_left = [this](const pb::Member& member) {
    return std::ranges::count(context_.links.log_set(), member.boot(), &pb::Member::boot) != 0;
  };
  return std::ranges::count_if(appender_.epoch().members(), is_left) < context_.links.copies();
}

// A disk whose client waits, or would have to, needs no turn.
Task<RecoveryTurns::Turn> Epochs::turn_to_replace() {
  constexpr Duration kNoticeableWait = 50ms;
  pb::Disk moved = ownership_.record();
  *moved.add_epochs()->mutable_members() = context_.links.log_set();
  const bool is_whole = keeps_copies(tail_, moved, context_.links.copies());
  Time looked = context_.env.now();
  Seq numbered = appender_.numbered();
  const auto cannot_wait = [&] {
    if (lacks_logs() || !context_.links.outdated(appender_.epoch().members())) return true;
    if (context_.env.now() < looked + kNoticeableWait) return false;
    looked = context_.env.now();
    return appender_.acknowledged() < std::exchange(numbered, appender_.numbered());
  };
  using Need = RecoveryTurns::Need;
  co_return co_await context_.recovery.take(is_whole ? Need::kOther : Need::kLostCopy, cannot_wait);
}

// Between the two commits both epochs are open, so a takeover would search both.
Task<> Epochs::replace() {
  const RecoveryTurns::Turn turn = co_await turn_to_replace();
  const Ownership::Lock lock = co_await ownership_.lock();
  if (!appender_.wants_new_epoch()) co_return;
  probe("disk.epoch_replaced");
  context_.links.count_epoch_change(appender_.epoch().members());
  const bool is_wedged = !context_.links.outdated(appender_.epoch().members());
  const pb::Epoch next = ownership_.draft_epoch();
  const auto begin = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    *disk.add_epochs() = next;
  };
  const meta::Urgency urgency = lacks_logs() ? meta::Urgency::kUrgent : meta::Urgency::kNormal;
  co_await ownership_.commit(lock, urgency, begin);
  ownership_.check();

  appender_.use_epoch(next);
  const Seq end = appender_.acknowledged();
  const bool is_whole =
      !is_wedged && keeps_copies(tail_, ownership_.record(), context_.links.copies());
  const auto end_previous = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    if (is_whole) mark_needless_members(disk);
    disk.mutable_epochs(disk.epochs_size() - 2)->set_end(end);
  };
  co_await ownership_.commit(lock, meta::Urgency::kNormal, end_previous);
  if (!is_whole) tasks_.spawn(restore_copies(end));
}

// An old epoch's records may be down to one copy, and destage is the log's usual repair. If all the
// disks of a dead node did that at once, their guests would wait behind it. So busy ones take
// turns, and one whose turn finds the host's writes queueing draws another.
Task<> Epochs::restore_copies(Seq through) {
  constexpr double kBytesASecond = 512 * kKiB;
  Env& env = context_.env;
  const Duration spread = std::min(
      from_seconds(static_cast<double>(context_.tails.used) / kBytesASecond), kLongestSpread);
  const Time latest = env.now() + kLongestSpread;
  const auto draw = [&](Duration within) {
    return std::min(env.now() + Duration(env.random() % (within.count() + 1)), latest);
  };
  Time turn = draw(spread);
  for (Seq seen = 0; env.now() < turn && std::exchange(seen, tail_.last()) != tail_.last();) {
    co_await env.sleep_until(std::min(turn, env.now() + 1s));
    if (env.now() >= turn && context_.links.has_queue())
      turn = draw(std::max(latest - env.now(), 0ns));
  }
  co_await destage_in_turn(through, latest);
}

Task<> Epochs::destage_in_turn(Seq through, Time latest) {
  const auto is_over = [&] { return tail_.destaged() >= through || ownership_.has_ended(); };
  const RecoveryTurns::Turn turn = co_await context_.recovery.take(
      RecoveryTurns::Need::kLostCopy, [&] { return is_over() || context_.env.now() >= latest; });
  if (tail_.destaged() < through) destager_.hurry();
  while (!is_over()) co_await progress_.wait();
}

}  // namespace millpond::disk
