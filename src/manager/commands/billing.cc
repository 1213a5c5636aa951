#include "manager/commands/billing.h"

#include "manager/commands/tenants.h"
#include "protocol/cluster/usage.h"

namespace millpond::manager {
namespace {

constexpr int kRestPerBill = 49;
constexpr Duration kLongestBillRest = 1min;

}  // namespace

Task<pb::TenantList> Billing::list(pb::ListTenantsRequest request) {
  pb::TenantList list = co_await list_tenants(context_, std::move(request));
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
