#include "host/disk/epochs.h"

#include <ranges>

#include "host/appender/appender.h"
#include "host/appender/history.h"
#include "host/disk/destager.h"
#include "host/disk/log_holders.h"
#include "host/disk/recopying.h"
#include "runtime/base/probe.h"
#include "storage/pool/peers.h"

namespace millpond::disk {
namespace {

// An epoch that is open makes a takeover wait for its logs too.
constexpr Duration kLongestOverlap = 20s;
// Beyond this a tail would be destaged for its age anyway.
constexpr Duration kLongestYielding = 75s;
constexpr Duration kBetweenLooksAtMemory = 100ms;
// A shorter tail is no more than a burst of a guest's.
constexpr uint64_t kLeastYieldingBytes = 256 * kKiB;
// One may slip between two of a transfer's packets.
constexpr int kPromptPingsNeeded = 3;
// A disk that has failed over, and has no guest yet, is likely to follow its VM to another host.
// Its destage would then be in vain, and in the way of that and all other takeovers.
constexpr Duration kMayMoveAgainFor = 2s;

// Each call says whether a write has waited since the one before, and noticeably long.
auto watch_for_stall(Env& env, const appender::Appender& appender) {
  static constexpr Duration kNoticeableWait = 50ms;
  return [&, looked = env.now(), numbered = appender.numbered()]() mutable {
    if (env.now() < looked + kNoticeableWait) return false;
    looked = env.now();
    return appender.acknowledged() < std::exchange(numbered, appender.numbered());
  };
}

Duration longest_yielding(const pb::ClusterView& view) {
  const Duration delay =
      view.has_repair_delay_ms() ? 1ms * static_cast<int64_t>(view.repair_delay_ms()) : 30s;
  return std::min(delay, kLongestYielding);
}

// The disks that have yielded for as long as they may must not all go at once, and each must be
// done before the repair delay is over.
Time draw_end_of_yielding(Env& env, const pb::ClusterView& view) {
  const Duration limit = longest_yielding(view);
  return env.now() + limit / 2 + Duration(env.random() % (limit.count() / 3 + 1));
}

bool is_any_log_filling(const cluster::Directory& directory, const pb::Disk& disk) {
  return std::ranges::any_of(appender::members_of(disk), [&](NodeId id) {
    const pb::NodeView* node = directory.node(id);
    return node != nullptr && node->up() &&
           3 * node->log_used_bytes() >= node->log_capacity_bytes();
  });
}

}  // namespace

Epochs::Epochs(Context& context, Ownership& ownership, const Tail& tail, Destager& destager,
               appender::Appender& appender)
    : context_(context),
      ownership_(ownership),
      tail_(tail),
      destager_(destager),
      appender_(appender),
      tasks_(context.env) {
  if (tail_.size() > 0) {
    const Time latest = draw_end_of_yielding(context_.env, context_.directory.view());
    tasks_.spawn(restore_copies(tail_.last(), latest, /*is_inherited=*/true));
  }
  tasks_.spawn(keep_current());
  tasks_.spawn(keep_recopying(
      context_, ownership_, [this] { return tail_.last(); }, [this] { return yielded_until_; }));
}

Task<> Epochs::keep_current() {
  while (!ownership_.has_ended()) {
    const auto& epochs = ownership_.record().epochs();
    if (epochs.size() > 1 && !epochs[epochs.size() - 2].has_end()) {
      co_await attempt(end_previous());
    } else if (appender_.wants_new_epoch()) {
      co_await attempt(begin_next());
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
Task<> Epochs::begin_next() {
  pb::Disk moved = ownership_.record();
  *moved.add_epochs()->mutable_members() = context_.links.log_set();
  const bool is_whole = keeps_copies(tail_, moved, context_.links.copies());
  auto stalls = watch_for_stall(context_.env, appender_);
  const RecoveryTurns::Turn turn = co_await context_.recovery.take(
      is_whole ? RecoveryTurns::Need::kOther : RecoveryTurns::Need::kLostCopy, [&] {
        return lacks_logs() || !context_.links.outdated(appender_.epoch().members()) || stalls();
      });

  const Ownership::Lock lock = co_await ownership_.lock();
  if (!appender_.wants_new_epoch()) co_return;
  probe("disk.epoch_replaced");
  context_.links.count_epoch_change(appender_.epoch().members());
  const pb::Epoch next = ownership_.draft_epoch();
  const auto begin = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    *disk.add_epochs() = next;
  };
  const meta::Urgency urgency = lacks_logs() ? meta::Urgency::kUrgent : meta::Urgency::kNormal;
  co_await ownership_.commit(lock, urgency, begin);
  ownership_.check();
  appender_.use_epoch(next);
}

// Until then both epochs are open, and a takeover would search both. Its end may lie beyond its own
// last record, since one term gives a number to one record only.
Task<> Epochs::end_previous() {
  Env& env = context_.env;
  const Time latest = draw_end_of_yielding(env, context_.directory.view());
  const auto& epochs = ownership_.record().epochs();
  // Only its end makes room in such logs.
  const bool was_wedged =
      appender::same_members(epochs[epochs.size() - 2].members(), appender_.epoch().members());
  const Time due = was_wedged ? env.now() : std::min(latest, env.now() + kLongestOverlap / 2);
  auto stalls = watch_for_stall(env, appender_);
  const RecoveryTurns::Turn turn = co_await context_.recovery.take(RecoveryTurns::Need::kEnd, [&] {
    return env.now() >= due || appender_.wants_new_epoch() || stalls();
  });

  const Ownership::Lock lock = co_await ownership_.lock();
  const Seq end = appender_.acknowledged();
  const bool is_whole =
      !was_wedged && keeps_copies(tail_, ownership_.record(), context_.links.copies());
  const auto edit = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    if (is_whole) mark_needless_members(disk);
    disk.mutable_epochs(disk.epochs_size() - 2)->set_end(end);
  };
  co_await ownership_.commit(lock, meta::Urgency::kNormal, edit);
  if (!is_whole) tasks_.spawn(restore_copies(end, was_wedged ? env.now() : latest, false));
}

// It will go to the first choices, and an inherited tail must first be fetched from its logs.
Task<bool> Epochs::would_destage_hurt(bool is_inherited) {
  if (context_.links.has_queue()) co_return true;
  std::set<NodeId> nodes;
  for (const pb::Member& member :
       appender_.epoch().members() | std::views::take(context_.links.copies())) {
    nodes.insert(member.node());
  }
  if (is_inherited) {
    for (const pb::Member& member : ownership_.record().epochs(0).members())
      nodes.insert(member.node());
  }
  std::erase_if(nodes,
                [this](NodeId id) { return !context_.pool.peers().takes_segments_well(id); });
  const Hedging& appends = context_.links.appending();
  const Duration unqueued = appends.queued() > 0s ? appends.usual() - appends.queued() : 1h;
  for (int i = 0; i < kPromptPingsNeeded; ++i) {
    if (co_await context_.delays.is_any_late({nodes.begin(), nodes.end()}, unqueued))
      co_return true;
  }
  co_return false;
}

// Records up to `through` may be down to one copy, and destage is the log's usual repair. A log
// that needs its room asks only the host that appended them.
Task<> Epochs::restore_copies(Seq through, Time latest, bool is_inherited) {
  Env& env = context_.env;
  const auto is_over = [&] { return tail_.destaged() >= through || ownership_.has_ended(); };
  const auto may_yield = [this, through, is_inherited](Time until) {
    if (tail_.destaged() >= through || ownership_.has_ended() || context_.env.now() >= until ||
        (is_inherited && is_any_log_filling(context_.directory, ownership_.record()))) {
      return false;
    }
    yielded_until_ = context_.env.now();
    return true;
  };
  const auto cannot_wait = [&] { return !may_yield(latest); };
  const Duration longest = latest > env.now() ? longest_yielding(context_.directory.view()) : 0s;
  const Time trickles_until = env.now() + longest * 5 / 6;
  const bool yields = tail_.written_bytes() >= kLeastYieldingBytes;
  destager_.put_off(latest);
  const Time settled = env.now() + (is_inherited && yields ? kMayMoveAgainFor : 0s);
  while (env.now() < settled && tail_.last() == through && !cannot_wait()) {
    co_await env.sleep(kMayMoveAgainFor / 20);
  }
  RecoveryTurns& turns = context_.recovery;
  const RecoveryTurns::Turn turn =
      co_await (!yields ? turns.take(RecoveryTurns::Need::kDestage, cannot_wait)
                        : turns.take_if_harmless([&] { return would_destage_hurt(is_inherited); },
                                                 cannot_wait));
  if (!is_over() && env.now() >= latest) probe("disk.yielded_to_the_end");
  // A destage that queued for memory would end all the host's trickles at once.
  destager_.put_off(trickles_until);
  while (yields && !context_.destaging.has_room_for(context_.budget.batch) &&
         may_yield(trickles_until)) {
    co_await env.sleep(kBetweenLooksAtMemory);
  }
  destager_.put_off(Time::min());
  if (tail_.destaged() < through)
    destager_.trickle([=] { return yields && may_yield(trickles_until); });
  while (!is_over()) co_await progress_.wait();
}

}  // namespace millpond::disk
