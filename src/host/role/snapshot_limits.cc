#include "host/role/snapshot_limits.h"

#include "protocol/meta/tenants.h"

namespace millpond::host {

Task<> SnapshotLimits::Allowance::refresh() {
  meta::Reader reader(meta_);
  const auto tenant = co_await reader.get(meta::tenants() / tenant_);
  if (!tenant) co_return;
  const std::pair limits(tenant->record.disk_operations_per_second(),
                         tenant->record.disk_bytes_per_second());
  if (std::exchange(limits_, limits) != limits) limiter_.set_limits(limits.first, limits.second);
}

Task<std::shared_ptr<SnapshotLimits::Allowance>> SnapshotLimits::of(DiskId disk,
                                                                    std::string tenant) {
  std::erase_if(allowances_, [](const auto& each) {
    return each.second.use_count() == 1 && !each.second->limiter().owes();
  });
  std::shared_ptr<Allowance> allowance = allowances_[disk];
  if (!allowance) allowance = std::make_shared<Allowance>(meta_, std::move(tenant));
  allowances_[disk] = allowance;
  co_await allowance->refresh();
  co_return allowance;
}

}  // namespace millpond::host
