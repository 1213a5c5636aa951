#include "tools/monitor/tenant_json.h"

namespace millpond::monitor {

nlohmann::ordered_json io_json(const pb::IoTotals& io) {
  return {{"reads", io.reads()},
          {"writes", io.writes()},
          {"read_bytes", io.read_bytes()},
          {"written_bytes", io.written_bytes()}};
}

nlohmann::ordered_json tenant_json(const pb::TenantInfo& tenant) {
  const auto only_if = [](bool is_set, uint64_t value) {
    return is_set ? nlohmann::ordered_json(value) : nlohmann::ordered_json();
  };
  const uint64_t iops = tenant.disk_operations_per_second();
  const uint64_t bandwidth = tenant.disk_bytes_per_second();
  return {{"name", tenant.name()},
          {"id", tenant.number()},
          {"created", only_if(tenant.created() != 0, tenant.created())},
          {"being_removed", tenant.closed()},
          {"quota_bytes", only_if(tenant.has_quota_bytes(), tenant.quota_bytes())},
          {"max_disks", only_if(tenant.has_max_disks(), tenant.max_disks())},
          {"max_snapshots_per_disk",
           only_if(tenant.has_max_snapshots_per_disk(), tenant.max_snapshots_per_disk())},
          {"weight", tenant.weight()},
          {"disk_iops", only_if(iops != 0, iops)},
          {"disk_bytes_per_second", only_if(bandwidth != 0, bandwidth)},
          {"disks", tenant.disks()},
          {"provisioned_bytes", tenant.provisioned_bytes()},
          {"used_bytes", tenant.used_bytes()},
          {"stored_bytes", only_if(tenant.has_stored_bytes(), tenant.stored_bytes())},
          {"backup_bytes", tenant.backup_bytes()},
          {"io", io_json(tenant.io())}};
}

nlohmann::ordered_json tenants_json(const pb::TenantList& list) {
  nlohmann::ordered_json all = nlohmann::ordered_json::array();
  for (const pb::TenantInfo& tenant : list.tenants()) all.push_back(tenant_json(tenant));
  return all;
}

}  // namespace millpond::monitor
