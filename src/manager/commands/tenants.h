// Operators' commands for tenants. protocol/admin/tenants.h says what each does.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/tenants.pb.h"

namespace millpond::manager {

Task<pb::AdminDone> create_tenant(Context& context, pb::TenantRequest request);
Task<pb::AdminDone> set_tenant(Context& context, pb::TenantRequest request);
Task<pb::AdminDone> remove_tenant(Context& context, pb::RemoveTenantRequest request);
Task<pb::TenantList> list_tenants(Context& context, pb::ListTenantsRequest request);

}  // namespace millpond::manager
