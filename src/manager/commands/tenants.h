// Operators' commands for tenants. protocol/admin/tenants.h says what each does.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/tenants.pb.h"

namespace millpond::manager {

// A former tenant of this name, which none can have, is a key that must never get a tenant.
inline constexpr std::string_view kNoTenantName = "(none)";

// While a tenant is closed it gets no new disks, and its images no new clones.
Task<> set_closed(Context& context, std::string name, uint32_t number, bool is_closed);

Task<pb::AdminDone> create_tenant(Context& context, pb::TenantRequest request);
Task<pb::AdminDone> set_tenant(Context& context, pb::TenantRequest request);
Task<pb::AdminDone> remove_tenant(Context& context, pb::RemoveTenantRequest request);
Task<pb::TenantList> list_tenants(Context& context, pb::ListTenantsRequest request);

}  // namespace millpond::manager
