// How a Disk gets its key, and packs its writes.
//
// If the master key is replaced, it goes on to a second key, and keeps the first for what its log
// has.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"
#include "protocol/keys/names.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// A shorter write takes less time to pack than its neighbours would notice.
constexpr uint64_t kLeastBytesForWorkers = 64 * kKiB;
// Views change too often for each to wake every disk.
constexpr Duration kBetweenLooksAtTenant = 2s;

}  // namespace

Task<> Disk::obtain_key() {
  const packing::KeyName first = keys::name_of(record());
  const uint32_t tenant =
      packing::current_key_tenant(first.tenant, context_.directory.view().tenant());
  co_await obtain_keys(context_, {first, {first.owner, tenant}});
  if (tenant == packing::kSecondTenant) ownership_.use_second_key();
}

Task<> Disk::await_key(packing::KeyName name) {
  while (!co_await attempt(obtain_keys(context_, {name}))) co_await context_.env.sleep(1s);
}

Task<> Disk::change_to_second_key() {
  while (!ownership_.uses_second_key() &&
         context_.directory.view().tenant() == packing::kDefaultTenant) {
    co_await context_.env.sleep(kBetweenLooksAtTenant);
  }
  co_await await_key(ownership_.second_key_name());
  ownership_.use_second_key();
  while (first_key_use_.use_count() > 1) co_await context_.env.sleep(100ms);
  destager_.retire_first_key(appender_->numbered());
  if (record().destaged() < appender_->numbered()) co_return;  // a destage will record it
  co_await attempt(update([](pb::Disk& disk) { disk.set_tenant(packing::kSecondTenant); }));
}

packing::Effort Disk::effort() const {
  return meta::is_being_imported(record()) ? packing::Effort::kThorough : packing::Effort::kQuick;
}

bool Disk::suits_a_run(uint64_t length) const {
  return length < std::min(kLeastBytesForWorkers, context_.budget.least_straight()) &&
         admission_gate_.takes_runs();
}

bool Disk::try_admit(std::span<const log::Record> run) {
  const auto ahead = run.first(run.size() - 1);
  uint64_t in_log = run.back().data.size();
  for (const log::Record& record : ahead) in_log += log::room_for(record.data.size());
  return can_number_unawaited() && appender_->is_running() && appender_->has_room(ahead) &&
         appender_->find_log_room(in_log) && admission_gate_.try_take_room(run);
}

bool Disk::try_pack(Arrival& write) const {
  if (write.size() >= kLeastBytesForWorkers) return false;
  write.pack(ownership_.key(), effort());
  return true;
}

Task<> Disk::pack_on_workers(Arrival& write) {
  const packing::Key& key = ownership_.key();
  // A client may say goodbye and close its socket with writes unanswered. Packed on this thread,
  // this one would have its numbers by now.
  absl::Cleanup if_cancelled = [&] {
    try {
      write.pack(key, packing::Effort::kQuick);
    } catch (const Error&) {
      return;
    }
    probe("disk.packed_after_goodbye");
    for (const log::Record& record : write.records(0, write.size())) {
      if (!can_number_unawaited() || !admission_gate_.try_take_room(record.header)) return;
      appender_->append(record);
    }
  };
  const Result<> packed = co_await attempt(write.pack_on_workers(context_.env, key, effort()));
  std::move(if_cancelled).Cancel();
  unwrap(packed);
}

}  // namespace millpond::disk
