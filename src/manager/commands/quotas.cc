#include "manager/commands/quotas.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/packing/key.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr std::array kMeasures{&Amount::bytes, &Amount::disks};

// Time for the commits that other managers have charged to it.
constexpr Duration kShortestRound = 15ms;
constexpr int kMostRounds = 4;

bool covers(Amount room, Amount more) {
  return more.bytes <= room.bytes && more.disks <= room.disks;
}

Task<pb::Tenant> read_tenant_of(meta::Reader& reader, const pb::Disk& disk) {
  co_return (co_await meta::find_tenant(reader, std::string(meta::tenant_of(disk.name())))).record;
}

// How much more the disk counts at that size. `transaction` expects the snapshot that lessens it.
Task<uint64_t> growth_of(meta::Reader& reader, meta::Transaction& transaction, const pb::Disk& disk,
                         uint64_t size) {
  if (size <= disk.size()) co_return 0;
  const auto all = co_await reader.list(meta::snapshots(disk.id()));
  const auto largest =
      std::ranges::max_element(all, {}, [](const auto& each) { return each.record.size(); });
  if (largest == all.end() || largest->record.size() <= disk.size()) co_return size - disk.size();
  transaction.expect(meta::snapshots(disk.id()) / largest->record.name(), largest->revision);
  co_return size - std::min(size, largest->record.size());
}

}  // namespace

void put_tenant(meta::Transaction& transaction, const meta::Versioned<pb::Tenant>& tenant) {
  erase_tenant(transaction, tenant);
  transaction.put(meta::tenants() / tenant.record.name(), tenant.record);
}

void erase_tenant(meta::Transaction& transaction, const meta::Versioned<pb::Tenant>& tenant) {
  transaction.expect(meta::tenants() / tenant.record.name(), tenant.revision);
  transaction.erase(meta::tenants() / tenant.record.name());
  transaction.erase(meta::quota_rooms() / tenant.record.name());
}

Task<Quotas::Charge> Quotas::charge(meta::Reader& reader, meta::Transaction& transaction,
                                    std::string tenant, Amount more) {
  const auto [record, revision] = co_await meta::find_tenant(reader, tenant);
  if (record.closed()) {
    throw Error(Code::kNotFound,
                "tenant {} is being removed. If that was interrupted, run the command again",
                tenant);
  }
  if (!record.quota().has_bytes() && !record.quota().has_disks()) {
    transaction.expect(meta::tenants() / tenant, revision);
    co_return Charge{record.number()};
  }
  const meta::Bookmark seen = co_await reader.bookmark();
  Part& part = parts_[record.number()];
  for (const auto measure : kMeasures) part.wanted.*measure += more.*measure;
  const absl::Cleanup served = [&] {
    for (const auto measure : kMeasures) part.wanted.*measure -= more.*measure;
  };
  const Semaphore::Permit turn = co_await part.turn.acquire();
  // A restore brings back the room that has been taken.
  if (seen.history == 0 || seen.history != part.round.history || revision > part.round.revision) {
    part.unspent = {};
  }
  if (!covers(part.unspent, more)) co_await refill(part, record, more, seen);
  for (const auto measure : kMeasures) part.unspent.*measure -= more.*measure;
  transaction.expect(meta::tenants() / tenant, part.round.revision);
  Semaphore::Permit in_flight = co_await part.in_flight.acquire();
  co_return Charge{record.number(), std::move(in_flight)};
}

Task<Quotas::Charge> Quotas::charge_growth(meta::Reader& reader, meta::Transaction& transaction,
                                           const pb::Disk& disk, uint64_t size) {
  const uint64_t growth = co_await growth_of(reader, transaction, disk, size);
  if (growth == 0) co_return Charge{packing::customer_of(disk.tenant())};
  co_return co_await charge(reader, transaction, std::string(meta::tenant_of(disk.name())),
                            {.bytes = growth});
}

Task<> Quotas::check_growth(meta::Reader& reader, const pb::Disk& disk, uint64_t size) {
  meta::Transaction unused(meta_);
  const uint64_t growth = co_await growth_of(reader, unused, disk, size);
  if (growth == 0) co_return;
  const pb::Tenant tenant = co_await read_tenant_of(reader, disk);
  if (!tenant.quota().has_bytes()) co_return;
  co_await count_room(tenant, {.bytes = growth}, co_await reader.bookmark());
}

Task<> Quotas::refill(Part& part, pb::Tenant tenant, Amount more, meta::Bookmark seen) {
  // All who wait their turn are refused by one count, and with no commit.
  if (std::exchange(part.was_refused, true)) co_await count_room(tenant, more, seen);
  for (int tries = 1; !co_await take_room(part, tenant, more); ++tries) {
    if (tries == kMostRounds) {
      throw Error(Code::kStale, "other managers keep taking the room of tenant {}", tenant.name());
    }
    co_await end_round(part, tenant, more);
  }
  part.was_refused = false;
}

// Unless another manager has, or `more` would not fit in the next either.
Task<> Quotas::end_round(Part& part, const pb::Tenant& tenant, Amount more) {
  co_await part.in_flight.acquire(UINT32_MAX);
  co_await meta_.env.sleep_until(part.latest_seen_at + kShortestRound);
  meta::Reader reader(meta_);
  const meta::Versioned<pb::Tenant> present = co_await meta::find_tenant(reader, tenant.name());
  if (present.revision != part.latest_round) co_return;
  co_await count_room(present.record, more, co_await reader.bookmark());
  probe("quota.new_round");
  meta::Transaction transaction(meta_);
  put_tenant(transaction, present);
  co_await transaction.commit();
}

// False if the round has too little left.
Task<bool> Quotas::take_room(Part& part, const pb::Tenant& seen, Amount more) {
  const meta::Key<pb::QuotaRoom> key = meta::quota_rooms() / seen.name();
  meta::Reader reader(meta_);
  const auto [tenant, revision] = co_await meta::find_tenant(reader, seen.name());
  if (tenant.number() != seen.number() || tenant.closed()) {
    throw Error(Code::kStale, "tenant {} has changed", seen.name());
  }
  const meta::Bookmark now = co_await reader.bookmark();
  if (now.history != part.round.history || revision != part.round.revision) part.unspent = {};
  if (std::exchange(part.latest_round, revision) != revision) part.latest_seen_at = meta_.env.now();
  const auto stored = co_await reader.get(key);
  Amount room;
  if (stored) {
    room = {stored->record.bytes(), stored->record.disks()};
  } else {
    room = co_await count_room(tenant, more, now);
  }
  Amount unspent = part.unspent;
  for (const auto measure : kMeasures) {
    const uint64_t lacking = more.*measure - std::min(more.*measure, unspent.*measure);
    if (lacking > room.*measure) co_return false;
    const uint64_t taken =
        lacking == 0
            ? 0
            : std::clamp(part.wanted.*measure, std::max(lacking, room.*measure / 2), room.*measure);
    room.*measure -= taken;
    unspent.*measure += taken;
  }
  pb::QuotaRoom left;
  left.set_bytes(room.bytes);
  left.set_disks(room.disks);
  meta::Transaction transaction(meta_);
  transaction.expect(meta::tenants() / seen.name(), revision);
  transaction.expect(key, stored ? stored->revision : 0);
  transaction.put(key, left);
  if (!co_await transaction.commit()) {
    probe("quota.room_contested");
    throw Error(Code::kStale, "another manager has taken room of tenant {}", seen.name());
  }
  part.round = {now.history, revision};
  part.unspent = unspent;
  co_return true;
}

// What the quota leaves. Throws unless that covers `more`.
Task<Amount> Quotas::count_room(const pb::Tenant& tenant, Amount more, meta::Bookmark seen) {
  const pb::Quota& quota = tenant.quota();
  const Amount held = co_await holdings_.of(tenant.number(), seen);
  Amount room{quota.has_bytes() ? quota.bytes() : UINT64_MAX,
              quota.has_disks() ? quota.disks() : UINT64_MAX};
  for (const auto measure : kMeasures) room.*measure -= std::min(room.*measure, held.*measure);
  if (more.bytes > room.bytes) {
    throw Error(Code::kOverQuota,
                "tenant {} has a quota of {}, of which {} is left, and this needs {}. Remove "
                "disks, or have the quota raised",
                tenant.name(), human_size(quota.bytes()), human_size(room.bytes),
                human_size(more.bytes));
  }
  if (more.disks > room.disks) {
    throw Error(Code::kOverQuota,
                "tenant {} may have {}, and has {}, and this would add {}. Remove some, or have "
                "the limit raised",
                tenant.name(), count_text(quota.disks(), "disk"), held.disks, more.disks);
  }
  co_return room;
}

Task<bool> check_snapshot_quota(meta::Reader& reader, pb::Disk disk) {
  const pb::Tenant tenant = co_await read_tenant_of(reader, disk);
  if (!tenant.quota().has_snapshots_per_disk()) co_return false;
  const size_t count = (co_await reader.list_entries(meta::snapshots(disk.id()).text)).size();
  if (count < tenant.quota().snapshots_per_disk()) co_return true;
  throw Error(Code::kOverQuota,
              "disk {} has {}, and tenant {} may have {} of each disk. Remove one, or have the "
              "limit raised",
              disk.name(), count_text(count, "snapshot"), tenant.name(),
              tenant.quota().snapshots_per_disk());
}

}  // namespace millpond::manager
