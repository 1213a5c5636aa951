#include "host/disk/ownership.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// The last one stays, and tells the next owner that it takes over.
void drop_destaged_epochs(pb::Disk& disk) {
  auto& epochs = *disk.mutable_epochs();
  const auto spent = [&](const pb::Epoch& epoch) {
    return epoch.has_end() && epoch.end() <= disk.destaged();
  };
  if (epochs.empty()) return;
  epochs.erase(std::remove_if(epochs.begin(), epochs.end() - 1, spent), epochs.end() - 1);
}

}  // namespace

Task<Ownership::Lock> Ownership::lock() {
  hurry();
  ++awaiting_lock_;
  const absl::Cleanup got = [this] { --awaiting_lock_; };
  co_return co_await mutex_.acquire();
}

Task<std::optional<Revision>> Ownership::commit(const Lock& lock, meta::Urgency urgency,
                                                Edit edit) {
  const meta::Key<pb::Disk> key = meta::disks() / record().id();
  for (;; urgency = std::max(urgency, meta::Urgency::kNormal)) {
    check();
    pb::Disk next = record();
    meta::Transaction transaction(context_.meta, urgency);
    // First, so that a commit in doubt rewrites this record, and not a layer's.
    transaction.expect(key, disk_.revision);
    edit(next, transaction);
    drop_destaged_epochs(next);
    transaction.put(key, next);

    committing_ = &transaction;
    const absl::Cleanup over = [this] { committing_ = nullptr; };
    if (awaiting_lock_ > 0) hurry();
    const Result<std::optional<Revision>> outcome =
        co_await attempt(context_.metadata_calls.watch(context_.env, transaction.commit()));
    if (!outcome) {
      // The records in memory may be wrong now. Only a takeover can make sure of them again.
      probe("disk.commit_undecided");
      end(Error(Code::kUndecided, "{}", outcome.error().what()));
      check();
    }
    if (*outcome) {
      context_.links.release(record(), next);
      disk_ = {std::move(next), **outcome};
      co_return *outcome;
    }
    const Revision before = disk_.revision;
    co_await refresh(lock);
    if (disk_.revision == before) co_return std::nullopt;
  }
}

Task<meta::Reader> Ownership::refresh(const Lock& /*lock*/) {
  check();
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  std::optional<meta::Versioned<pb::Disk>> found = co_await context_.metadata_calls.watch(
      context_.env, reader.get(meta::disks() / record().id()));
  if (!found || found->record.term() != term_) {
    end_by_takeover();
  } else if (found->revision < disk_.revision) {
    end(Error(Code::kUndecided, "the metadata has gone back in time"));
  }
  check();
  disk_ = std::move(*found);
  on_reread_();
  co_return reader;
}

pb::Epoch Ownership::draft_epoch() {
  return make_epoch(term_, ++epochs_drafted_, context_.links.log_set());
}

Task<> Ownership::declare_loss(appender::Loss loss, std::string what, std::string advice) {
  const Lock held = co_await lock();
  co_await commit(
      held, meta::Urgency::kUrgent,
      [&](pb::Disk& disk, meta::Transaction& /*transaction*/) { loss.record_in(disk, what); });
  probe("disk.loss");
  if (advice.empty()) {
    advice = fmt::format(
        "Bring back the missing nodes, or give up those writes with `millpond disk accept-loss {}`",
        record().name());
  }
  end(Error(Code::kDamaged, "disk {} stays down, because {}. {}", record().name(), what, advice));
  spdlog::error("{}", why_->what());
  check();
}

packing::Keys Ownership::keys() const {
  const packing::KeyName first{record().id(), packing::customer_of(record().tenant())};
  packing::Keys keys = packing::Keys::of(context_.keys.find(first));
  if (const packing::Key* second = context_.keys.find(second_key_name())) keys.add(*second);
  return keys;
}

void Ownership::end(Error why) {
  if (why_) return;
  why_ = std::move(why);
  on_end_();
  ending_.notify_all();
}

void Ownership::end_by_takeover() {
  end(Error(Code::kFenced, "disk {} has been taken over by another host", record().name()));
}

void Ownership::check() const {
  if (why_) throw Error(*why_);
}

Task<Error> Ownership::ended() {
  while (!why_) co_await ending_.wait();
  co_return *why_;
}

pb::Epoch make_epoch(uint32_t term, uint32_t counter, const appender::LogSet& members) {
  pb::Epoch epoch;
  epoch.set_id(log::epoch_id(term, counter));
  *epoch.mutable_members() = members;
  return epoch;
}

}  // namespace millpond::disk
