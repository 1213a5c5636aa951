// How a Disk gets its key, and packs its writes.
//
// It packs whenever the host has its key, and asks for the key once every machine can read packed
// blocks. So only in a cluster that is being upgraded is anything written plain. If the master key
// is replaced, it goes on to a second key, and keeps the first for what its log has.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"
#include "protocol/cluster/level.h"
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

// A host's view of the level may be older than its claim, or what an earlier owner has logged.
Task<> Disk::obtain_key(const Recovered& recovered) {
  const auto is_packed = [](const log::Record& record) {
    return record.header.kind == log::Kind::kPieces;
  };
  if (context_.directory.view().tenant() != packing::kDefaultTenant) {
    co_await obtain_keys(context_, {keys::name_of(record()), ownership_.second_key_name()});
    ownership_.use_second_key();
  } else if (record().plain_term() == 0 ||
             context_.directory.view().level() >= cluster::kRacksLevel ||
             std::ranges::any_of(recovered.records, is_packed)) {
    co_await obtain_keys(context_, {keys::name_of(record())});
  }
  if (ownership_.key() == nullptr || record().plain_term() == record().term()) {
    tasks_.spawn(obtain_key_after_upgrade());
  }
}

Task<> Disk::obtain_key_after_upgrade() {
  while (context_.directory.view().level() < cluster::kRacksLevel) {
    co_await context_.directory.changed().wait();
  }
  co_await await_key(keys::name_of(record()));
  while (!appender_) co_await context_.env.sleep(100ms);  // it is still being opened
  co_await attempt(amend([](pb::Disk& disk) { disk.clear_plain_term(); }));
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
  while (first_key_writes_ > 0) co_await context_.env.sleep(100ms);
  destager_.retire_first_key(appender_->numbered());
  if (record().destaged() < appender_->numbered()) co_return;  // a destage will record it
  co_await attempt(update([](pb::Disk& disk) { disk.set_tenant(packing::kSecondTenant); }));
}

packing::Effort Disk::effort() const {
  return meta::is_being_imported(record()) ? packing::Effort::kThorough : packing::Effort::kQuick;
}

bool Disk::try_pack(Arrival& write) const {
  const packing::Key* key = ownership_.key();
  if (key == nullptr) return true;
  if (write.size() >= kLeastBytesForWorkers) return false;
  write.pack(*key, effort());
  return true;
}

Task<> Disk::pack_on_workers(Arrival& write) {
  const packing::Key& key = *ownership_.key();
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
      if (!can_number_unawaited() || !turnstile_.try_take_room(record.header)) return;
      appender_->append(record);
    }
  };
  const Result<> packed = co_await attempt(write.pack_on_workers(context_.env, key, effort()));
  std::move(if_cancelled).Cancel();
  unwrap(packed);
}

}  // namespace millpond::disk
