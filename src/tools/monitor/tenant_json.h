// Tenants as JSON, for the command line and the web page.
#pragma once

#include <nlohmann/json.hpp>

#include "protocol/admin/tenants.pb.h"

namespace millpond::monitor {

nlohmann::ordered_json io_json(const pb::IoTotals& io);
nlohmann::ordered_json tenant_json(const pb::TenantInfo& tenant);
nlohmann::ordered_json tenants_json(const pb::TenantList& list);

}  // namespace millpond::monitor
