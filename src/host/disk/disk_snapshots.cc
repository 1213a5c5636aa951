// How a Disk cuts its sequence for a snapshot: alone, or together with other disks.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// Bounds the disk's record, and the layers that a takeover reads.
constexpr int kMostCuts = 16;

}  // namespace

Task<Ownership::Lock> Disk::lock_for_cut() {
  Ownership::Lock lock = co_await ownership_.lock();
  while (record().cuts_size() >= kMostCuts && !ownership_.has_ended()) {
    if (const std::optional<Error> obstacle = destager_.obstacle()) {
      throw Error(Code::kNoSpace, "disk {} has {} snapshots in a log that cannot be destaged: {}",
                  record().name(), kMostCuts, obstacle->what());
    }
    lock = {};
    co_await progress_.wait_until(context_.env.now() + 500ms);
    lock = co_await ownership_.lock();
  }
  ownership_.check();
  co_return lock;
}

Task<> Disk::snapshot(std::string name, uint64_t intent, bool temporary, meta::Era era, Time cut_by,
                      LayerId layer, LayerId next_id) {
  const Straight::Share no_pointers = straight_.pause();
  while (appender_->acknowledged() < straight_.last_pointer() && !has_ended() &&
         co_await progress_.wait_until(cut_by)) {
  }
  const Ownership::Lock lock = co_await lock_for_cut();
  pb::Layer next;
  const auto edit = [&](pb::Disk& disk, meta::Transaction& transaction) {
    if (context_.env.now() >= cut_by) {
      probe("disk.cut_too_late");
      throw Error(Code::kStale, "the order for the snapshot has expired");
    }
    if (layer != 0 && layer != disk.layer())
      throw Error(Code::kExists, "another snapshot came first");
    meta::expect_era(transaction, era);
    const VersionedLayer& top = stack_.writable();
    pb::Cut& cut = *disk.add_cuts();
    cut.set_layer(top.record.id());
    cut.set_through(appender_->acknowledged());
    transaction.expect(meta::layers() / top.record.id(), top.revision);
    const uint64_t id = meta::new_id(context_.env);
    next = meta::add_snapshot(context_.env, transaction, disk, top.record, name, id, intent, {},
                              next_id);
    if (temporary) meta::mark_temporary(transaction, intent, disk, name);
  };
  const std::optional<Revision> revision =
      co_await ownership_.commit(lock, meta::Urgency::kUrgent, edit);
  if (!revision) {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    co_await meta::check_era(reader, era);
    throw Error(Code::kExists, "snapshot {}@{} already exists", record().name(), name);
  }
  stack_.push({std::move(next), *revision});
  destager_.on_cut();
}

Task<> Disk::share_cut(SharedCut cut) {
  const Straight::Share no_pointers = straight_.pause();
  const Ownership::Lock lock = co_await lock_for_cut();
  const Time deadline = context_.env.now() + kLongestLock;
  cut.locked.set();
  co_await cut.pause.get(deadline);
  cut.resumed.set(co_await pause_writes(cut));
  co_await attempt(cut.end.get(deadline));
  if (const Result<> resolved = co_await attempt(resolve_shared_cut(lock)); !resolved) {
    // The record in memory may be ahead of the stack.
    ownership_.end(Error(Code::kUndecided, "{}", resolved.error().what()));
  }
}

// Holding back only the answers would not do: a read could see a write that is past the cut.
Task<Seq> Disk::pause_writes(const SharedCut& cut) {
  const Time deadline = context_.env.now() + kLongestPause;
  paused_ = true;
  const absl::Cleanup resume = [this] {
    paused_ = false;
    progress_.notify_all();
  };
  while (appender_->acknowledged() < appender_->numbered()) {
    if (!co_await progress_.wait_until(deadline)) throw Error(Code::kBusy, "its writes are slow");
  }
  ownership_.check();
  cut.paused.set();
  co_await cut.resume.get(deadline);
  co_return appender_->acknowledged();
}

// The manager's commit expects the disk's record as it was before the pause. So once that record
// has changed, the commit either has been applied or never will be.
Task<> Disk::resolve_shared_cut(const Ownership::Lock& lock) {
  const auto was_cut = [this] { return record().layer() != stack_.writable().record.id(); };
  co_await ownership_.refresh(lock);
  if (!was_cut()) {
    probe("disk.shared_cut_forestalled");
    co_await ownership_.commit(lock, meta::Urgency::kUrgent, [](pb::Disk&, meta::Transaction&) {});
    if (!was_cut()) co_return;
  }
  probe("disk.shared_cut");
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent, revision());
  std::optional<VersionedLayer> next = co_await reader.get(meta::layers() / record().layer());
  if (!next) throw Error(Code::kDamaged, "a layer of disk {} has no record", record().name());
  stack_.push(std::move(*next));
  destager_.on_cut();
}

}  // namespace millpond::disk
