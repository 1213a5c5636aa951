#include "manager/commands/billing.h"

#include "manager/commands/tenants.h"
#include "protocol/admin/backups.h"
#include "protocol/cluster/usage.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

constexpr int kRestPerBill = 49;
constexpr Duration kLongestBillRest = 1min;

// By the tenant's id: the bucket may have the points of an earlier one of its name.
Task<> add_backup_bytes(meta::Client meta, pb::TenantList& list) {
  meta::Reader reader(meta);
  const auto usage = co_await reader.get(meta::bucket_usage_key());
  if (!usage) co_return;
  std::map<std::pair<std::string, uint64_t>, uint64_t> by_id;
  for (const auto& each : usage->record.tenants()) {
    by_id[{each.name(), each.first_id()}] = each.bytes();
  }
  std::map<uint32_t, uint64_t> by_number;
  for (const pb::Tenant& tenant : co_await meta::all_tenants(reader)) {
    by_number[tenant.number()] = by_id[{tenant.name(), meta::first_id_of(tenant)}];
  }
  for (pb::TenantInfo& tenant : *list.mutable_tenants()) {
    tenant.set_backup_bytes(by_number[tenant.number()]);
  }
}

}  // namespace

Task<pb::TenantList> Billing::list(pb::ListTenantsRequest request) {
  pb::TenantList list = co_await list_tenants(context_, std::move(request));
  co_await add_backup_bytes(context_.meta, list);
  const Semaphore::Permit turn = co_await counting_.acquire();
  if (context_.env().now() >= good_until_) co_await count();
  for (pb::TenantInfo& tenant : *list.mutable_tenants()) {
    tenant.set_stored_bytes(0);
    tenant.mutable_io();
    tenant.MergeFrom(usages_[tenant.number()]);
    if (!knows_stored_bytes_) tenant.clear_stored_bytes();
  }
  co_return list;
}

Task<> Billing::count() {
  const Time began = context_.env().now();
  std::map<uint32_t, pb::TenantInfo> usages;
  bool knows_all = true;
  meta::Reader reader(context_.meta);
  co_await reader.scan<pb::Layer>(meta::layers(), [&](const pb::Layer& layer) {
    if (layer.map().empty()) return;
    pb::TenantInfo& usage = usages[layer.tenant()];
    const std::optional<uint64_t> stored = context_.cleaner.stored_bytes(layer);
    knows_all = knows_all && stored.has_value();
    usage.set_stored_bytes(usage.stored_bytes() + stored.value_or(0));
    usage.set_used_bytes(usage.used_bytes() + layer.data_blocks() * kBlockBytes);
  });
  co_await reader.scan<pb::HostUsage>(cluster::host_usages(), [&](const pb::HostUsage& host) {
    for (const pb::TenantIo& each : host.tenants()) {
      cluster::add_io(*usages[each.tenant()].mutable_io(), each.io());
    }
  });
  usages_ = std::move(usages);
  knows_stored_bytes_ = knows_all;
  const Time now = context_.env().now();
  good_until_ = now + std::min(kRestPerBill * count_time_.after(now - began), kLongestBillRest);
}

}  // namespace millpond::manager
