#include "manager/commands/busiest.h"

#include <map>

#include "protocol/cluster/usage.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

constexpr Duration kBetweenMerges = 2min;
// An hour over a day, so that this morning can be compared with the last.
constexpr int64_t kHistorySeconds = 25L * 3600;

using Periods = std::map<int64_t, meta::Versioned<pb::BusyPeriod>>;  // by start

int64_t oldest_period(const Env& env) {
  return cluster::busy_period_of(std::max<int64_t>(env.unix_seconds() - kHistorySeconds, 0));
}

Task<Periods> read_history(meta::Reader& reader) {
  Periods periods;
  for (const auto& period : co_await reader.list(cluster::busy_periods())) {
    periods[period.record.start()] = period;
  }
  co_return periods;
}

// A host's count for a period only grows, so of two for one disk on one host the larger holds.
void drop_superseded(pb::BusyPeriod& period) {
  std::map<std::tuple<uint32_t, std::string, std::string>, pb::DiskIo> latest;
  for (const pb::DiskIo& disk : std::exchange(*period.mutable_disks(), {})) {
    pb::DiskIo& kept = latest[{disk.tenant(), disk.name(), disk.host()}];
    if (cluster::load_of(disk.io()) >= cluster::load_of(kept.io())) kept = disk;
  }
  for (auto& [name, disk] : latest) *period.add_disks() = std::move(disk);
  cluster::keep_busiest(*period.mutable_disks(), {.of_all = 50, .of_each_tenant = 5, .most = 300});
}

Task<Periods> with_hosts_periods(meta::Reader& reader, Periods periods) {
  std::set<int64_t> touched;
  co_await reader.scan<pb::HostUsage>(cluster::host_usages(), [&](const pb::HostUsage& host) {
    for (const pb::BusyPeriod& period : host.periods()) {
      periods[period.start()].record.MergeFrom(period);
      touched.insert(period.start());
    }
  });
  for (const int64_t start : touched) drop_superseded(periods[start].record);
  co_return periods;
}

Task<> merge_history(Context& context) {
  meta::Reader reader(context.meta, meta::Urgency::kAtLeisure);
  Periods stored = co_await read_history(reader);
  for (const auto& [start, period] : co_await with_hosts_periods(reader, stored)) {
    const bool is_old = start < oldest_period(context.env());
    const bool is_same =
        period.record.SerializeAsString() == stored[start].record.SerializeAsString();
    if (is_old ? period.revision == 0 : is_same) continue;
    const meta::Key<pb::BusyPeriod> key = cluster::busy_periods() / static_cast<uint64_t>(start);
    meta::Transaction transaction(context.meta);
    transaction.expect(key, period.revision);
    is_old ? transaction.erase(key) : transaction.put(key, period.record);
    co_await transaction.commit();
  }
}

}  // namespace

Task<pb::BusiestReply> busiest_disks(Context& context, pb::BusiestRequest request) {
  const int64_t now = context.env().unix_seconds();
  const int64_t until = request.until() == 0 ? now + 1 : std::min(request.until(), now + 1);
  const int64_t since = std::max(request.since(), oldest_period(context.env()));
  if (since >= until) {
    throw Error(Code::kInvalid, "that span has no part in the last {} hours",
                kHistorySeconds / 3600);
  }
  pb::BusiestReply reply;
  reply.set_since(cluster::busy_period_of(since));
  reply.set_until(cluster::busy_period_of(until - 1) + cluster::kBusyPeriodSeconds);
  meta::Reader reader(context.meta);
  std::optional<uint32_t> tenant;
  if (!request.tenant().empty()) {
    tenant = (co_await meta::find_tenant(reader, request.tenant())).record.number();
  }
  Periods history = co_await read_history(reader);
  std::map<std::pair<uint32_t, std::string>, pb::DiskIo> sums;
  for (const auto& [start, period] : co_await with_hosts_periods(reader, std::move(history))) {
    if (start < reply.since() || start >= reply.until()) continue;
    for (pb::DiskIo disk : period.record.disks()) {
      if (tenant && disk.tenant() != *tenant) continue;
      pb::DiskIo& sum = sums[{disk.tenant(), disk.name()}];
      cluster::add_io(*disk.mutable_io(), sum.io());
      sum = std::move(disk);
    }
  }
  for (auto& [name, disk] : sums) *reply.add_disks() = std::move(disk);
  const size_t most = request.limit() == 0 ? SIZE_MAX : request.limit();
  cluster::keep_busiest(*reply.mutable_disks(),
                        {.of_all = most, .of_each_tenant = 0, .most = most});
  co_return reply;
}

Task<> keep_busy_history(Context& context, std::function<bool()> leads) {
  for (;;) {
    co_await context.env().sleep(kBetweenMerges);
    if (leads()) co_await attempt(merge_history(context));
  }
}

}  // namespace millpond::manager
