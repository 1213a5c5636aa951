#include "host/role/usage_keeper.h"

#include "protocol/cluster/level.h"

namespace millpond::host {
namespace {

constexpr Duration kLeastUsagePause = 5s;
// All hosts together make about ten commits a second.
constexpr Duration kUsagePausePerHost = 100ms;
constexpr size_t kPeriodsKept = 3;

}  // namespace

Task<> UsageKeeper::run() {
  for (;;) {
    const int64_t hosts = directory_.view().hosts();
    co_await meta_.env.sleep(std::max(kLeastUsagePause, hosts * kUsagePausePerHost));
    co_await attempt(flush());
  }
}

Task<> UsageKeeper::flush() {
  const Semaphore::Permit turn = co_await flushing_.acquire();
  for (const auto& part : co_await collect_()) {
    if (!part) continue;
    for (const pb::DiskIo& disk : *part) {
      cluster::add_io(unstored_[disk.tenant()], disk.io());
      note(cluster::busy_period_of(meta_.env.unix_seconds()), disk);
    }
  }
  if (unstored_.empty() || directory_.view().level() < cluster::kTenantsLevel) co_return;
  const meta::Key<pb::HostUsage> key = cluster::host_usages() / host_;
  meta::Reader reader(meta_, meta::Urgency::kAtLeisure);
  const auto stored = (co_await reader.get(key)).value_or(meta::Versioned<pb::HostUsage>{});
  meta::Transaction transaction(meta_);
  transaction.expect(key, stored.revision);
  transaction.put(key, added_to(stored.record));
  // They come back only if the commit has surely failed.
  auto sent = std::exchange(unstored_, {});
  if (!co_await transaction.commit()) unstored_ = std::move(sent);
}

void UsageKeeper::note(int64_t period, const pb::DiskIo& disk) {
  cluster::add_io(periods_[period][{disk.tenant(), disk.name()}], disk.io());
  if (periods_.size() <= kPeriodsKept) return;
  // Those of a clock that was ahead must not push out the present one.
  const auto latest = std::prev(periods_.end());
  const bool is_ahead = latest->first > cluster::busy_period_of(meta_.env.unix_seconds());
  periods_.erase(is_ahead ? latest : periods_.begin());
}

pb::HostUsage UsageKeeper::added_to(const pb::HostUsage& stored) {
  if (!std::exchange(knows_stored_periods_, true)) {
    for (const pb::BusyPeriod& period : stored.periods()) {
      for (const pb::DiskIo& disk : period.disks()) note(period.start(), disk);
    }
  }
  pb::HostUsage usage;
  std::map<uint32_t, pb::IoTotals> totals = unstored_;
  for (const pb::TenantIo& each : stored.tenants())
    cluster::add_io(totals[each.tenant()], each.io());
  for (const auto& [tenant, io] : totals) {
    pb::TenantIo& each = *usage.add_tenants();
    each.set_tenant(tenant);
    *each.mutable_io() = io;
  }
  for (const auto& [start, disks] : periods_) {
    pb::BusyPeriod& period = *usage.add_periods();
    period.set_start(start);
    for (const auto& [name, io] : disks) {
      pb::DiskIo& disk = *period.add_disks();
      disk.set_tenant(name.first);
      disk.set_name(name.second);
      disk.set_host(host_);
      *disk.mutable_io() = io;
    }
    cluster::keep_busiest(*period.mutable_disks(), {.of_all = 10, .of_each_tenant = 2, .most = 30});
  }
  return usage;
}

}  // namespace millpond::host
