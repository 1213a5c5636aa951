// How a disk leaves its host.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"
#include "host/disk/recopying.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// They may have failed too lately to count as lost.
constexpr Duration kWitnessesAnswerWithin = 500ms;

// Whether a takeover would find every record, and so has no need of this host's memory. That has
// nothing of earlier terms but what it has appended again. A log that is merely late will do.
bool has_witnesses(appender::Links& links, const pb::Disk& disk) {
  const auto is_lost = [&](const pb::Member& member) { return is_lost_log(links, member); };
  return std::ranges::all_of(disk.epochs(), [&](const pb::Epoch& epoch) {
    return log::term_of(epoch.id()) < log::term_of(disk.epochs().rbegin()->id()) ||
           std::ranges::count_if(epoch.members(), is_lost) < links.copies();
  });
}

}  // namespace

bool Disk::is_drained() const {
  return appender_->numbered() == appender_->acknowledged() && !destager_.has_work();
}

Task<bool> Disk::settle() {
  if (destager_.has_work()) destager_.hurry();
  co_await boots_.finish();
  co_return is_drained();
}

Task<> Disk::end_epochs() {
  const Ownership::Lock lock = co_await ownership_.lock();
  const absl::Cleanup leave = [this] { abandon(); };
  // A snapshot's cut may count on a record that has yet to be acknowledged.
  if (appender_->numbered() != appender_->acknowledged()) co_return;
  // The next owner will wait for no lease, so this one ends first.
  appender_->stop();
  const auto edit = [end = appender_->acknowledged()](pb::Disk& disk, meta::Transaction&) {
    for (pb::Epoch& epoch : *disk.mutable_epochs()) {
      if (!epoch.has_end()) epoch.set_end(end);
    }
  };
  co_await ownership_.commit(lock, meta::Urgency::kUrgent, edit);
  probe("disk.epochs_ended");
}

Task<> Disk::detach(meta::Era era, meta::Withdrawals withdrawals, bool for_host) {
  Env& env = context_.env;
  // A tail that is long, or would first have to be fetched, is quicker taken over than destaged.
  // But from a host that does not confirm its reads, a takeover costs a lease.
  const bool is_costly =
      tail_.written_bytes() > kMiB || appender_->inherited_or_destaged() > tail_.destaged();
  // A takeover that loses its claim to a commit of the destage asks again.
  const bool is_slow = (is_costly && context_.links.confirms_reads()) ||
                       env.now() < found_slow_to_leave_ + log::kLease;
  const Time slow_at = env.now() + (is_slow ? 0s : log::kLease);
  leaving_ = true;
  const absl::Cleanup stay = [this] { leaving_ = ownership_.has_ended(); };
  if (!for_host) co_await boots_.finish();
  const auto edit = [&](pb::Disk& disk, meta::Transaction& transaction) {
    meta::check_not_withdrawn(disk, withdrawals);
    meta::expect_era(transaction, era);
    disk.set_term(disk.term() + 1);
    disk.clear_owner();
    disk.clear_owner_session();
    disk.clear_epochs();
    transaction.erase(meta::owned_by(context_.host) / disk.id());
    pb::Layer layer = stack_.filling().record;
    meta::next_term(layer);
    // No pointer is left in any log, and none will be numbered.
    layer.set_straight_term(layer.term());
    layer.clear_straight_floor();
    stack_.put_filling(transaction, layer);
  };
  for (;;) {
    while (!is_drained()) {
      ownership_.check();
      if (const std::optional<Error> obstacle = destager_.obstacle()) {
        probe("disk.detach_obstructed");
        throw Error(Code::kNoSpace, "disk {} stays on {}, since its log cannot be destaged: {}",
                    record().name(), context_.host, obstacle->what());
      }
      if (for_host && env.now() >= slow_at && has_witnesses(context_.links, record()) &&
          co_await attempt(with_timeout(env, kWitnessesAnswerWithin, confirm()))) {
        probe("disk.left_with_its_tail");
        found_slow_to_leave_ = env.now();
        throw Error(Code::kNoSpace, "disk {} is slow to destage", record().name());
      }
      destager_.hurry();
      co_await progress_.wait_until(env.now() + 500ms);
    }
    const Ownership::Lock lock = co_await ownership_.lock();
    // A snapshot may have slipped in.
    if (!is_drained()) continue;
    if (co_await ownership_.commit(lock, meta::Urgency::kUrgent, edit)) {
      ownership_.end(Error(Code::kStale, "disk {} has been detached", record().name()));
      co_return;
    }
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    co_await meta::check_era(reader, era);
    ownership_.end(
        Error(Code::kUndecided, "a layer of disk {} changed under its owner", record().name()));
    ownership_.check();
  }
}

}  // namespace millpond::disk
