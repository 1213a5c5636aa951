#include "manager/commands/tenants.h"

#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/commands/quotas.h"
#include "manager/commands/repeats.h"
#include "manager/commands/tokens.h"
#include "protocol/admin/schedules.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/receipts.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kMaxTenantWeight = 1000;

using VersionedTenant = meta::Versioned<pb::Tenant>;

void check_tenant_request(const Context& context, const pb::TenantRequest& request) {
  meta::check_tenant_name(request.name());
  if (request.weight() > kMaxTenantWeight) {
    throw Error(Code::kInvalid, "a weight is at most {}", kMaxTenantWeight);
  }
  require_tenants_level(context, "tenants");
}

pb::Tenant with_settings(pb::Tenant tenant, const pb::TenantRequest& request) {
  pb::Quota& quota = *tenant.mutable_quota();
  quota.MergeFrom(request.quota());
  if (request.lifted().has_bytes()) quota.clear_bytes();
  if (request.lifted().has_disks()) quota.clear_disks();
  if (request.lifted().has_snapshots_per_disk()) quota.clear_snapshots_per_disk();
  if (request.has_weight()) tenant.set_weight(request.weight());
  if (request.has_disk_operations_per_second()) {
    tenant.set_disk_operations_per_second(request.disk_operations_per_second());
  }
  if (request.has_disk_bytes_per_second()) {
    tenant.set_disk_bytes_per_second(request.disk_bytes_per_second());
  }
  return tenant;
}

Task<pb::Tenant> resolve_tenant(Context& context, pb::Intent intent, std::string name) {
  meta::Reader reader(context.meta, meta::Urgency::kNormal, intent.revision());
  co_return (co_await meta::find_tenant(reader, std::move(name))).record;
}

Task<bool> try_store_tenant(Context& context, VersionedTenant tenant) {
  meta::Transaction transaction(context.meta);
  put_tenant(transaction, tenant);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_create_tenant(Context& context, pb::Tenant& tenant) {
  meta::Reader reader(context.meta);
  if (co_await reader.get(meta::receipt(tenant.intent()))) co_return true;
  const auto present = co_await reader.get(meta::tenants() / tenant.name());
  if (present && present->record.intent() == tenant.intent()) co_return true;
  if (present || tenant.name() == meta::kDefaultTenantName) {
    throw Error(Code::kExists, "a tenant named {} exists", tenant.name());
  }
  if (tenant.number() == 0) tenant.set_number(co_await context.make_tenant_key());
  const auto unused = meta::former_tenants(kNoTenantName) / tenant.number();
  if (co_await reader.get(unused)) {
    tenant.clear_number();
    co_return false;
  }
  meta::Transaction transaction(context.meta);
  put_tenant(transaction, {tenant});
  transaction.expect(unused, 0);
  transaction.expect(meta::receipt(tenant.intent()), 0);
  transaction.put(meta::receipt(tenant.intent()), {});
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_set_tenant(Context& context, const pb::Tenant& seen, const pb::Tenant& wanted) {
  meta::Reader reader(context.meta);
  const auto [present, revision] = co_await meta::find_tenant(reader, seen.name());
  const auto is_as_wanted = [&](const pb::Tenant& tenant) {
    return tenant.SerializeAsString() == wanted.SerializeAsString();
  };
  if (is_as_wanted(present) ||
      co_await was_done_before(context, meta::tenants() / seen.name(), revision, is_as_wanted)) {
    co_return true;
  }
  if (present.SerializeAsString() != seen.SerializeAsString()) {
    throw Error(Code::kBusy,
                "another command changed tenant {} meanwhile; look at it and try again",
                seen.name());
  }
  co_return co_await try_store_tenant(context, {wanted, revision});
}

Task<bool> try_set_closed(Context& context, std::string name, uint32_t number, bool is_closed) {
  meta::Reader reader(context.meta);
  std::optional<VersionedTenant> tenant = co_await reader.get(meta::tenants() / name);
  if (!tenant || tenant->record.number() != number || tenant->record.closed() == is_closed) {
    co_return true;
  }
  tenant->record.set_closed(is_closed);
  co_return co_await try_store_tenant(context, *tenant);
}

// Only a count from after the closing is final.
Task<bool> try_remove_tenant(Context& context, const pb::Tenant& seen) {
  meta::Reader reader(context.meta);
  std::optional<VersionedTenant> tenant = co_await reader.get(meta::tenants() / seen.name());
  if (!tenant || tenant->record.number() != seen.number()) co_return true;
  const Amount held =
      co_await context.quotas->holdings().of(seen.number(), co_await reader.bookmark());
  if (tenant->record.closed() != (held.disks == 0)) {
    tenant->record.set_closed(held.disks == 0);
    co_await try_store_tenant(context, *tenant);
    co_return false;
  }
  if (held.disks != 0) {
    throw Error(Code::kBusy,
                "tenant {0} has {1}; `millpond --tenant {0} disk ls` and `trash ls` list them",
                seen.name(), count_text(held.disks, "disk"));
  }
  meta::Transaction transaction(context.meta);
  erase_tenant(transaction, *tenant);
  for (const pb::Entry& schedule :
       co_await reader.list_entries(meta::schedules(seen.name()).text)) {
    transaction.erase(meta::Key<pb::Schedule>{schedule.key()});
  }
  pb::FormerTenant former;
  former.set_name(seen.name());
  former.set_number(seen.number());
  transaction.put(meta::former_tenants(seen.name()) / seen.number(), former);
  co_return (co_await transaction.commit()).has_value();
}

pb::TenantInfo describe_tenant(const pb::Tenant& tenant, Amount held) {
  pb::TenantInfo info;
  info.set_name(tenant.name());
  info.set_number(tenant.number());
  info.set_created(tenant.created());
  const pb::Quota& quota = tenant.quota();
  if (quota.has_bytes()) info.set_quota_bytes(quota.bytes());
  if (quota.has_disks()) info.set_max_disks(quota.disks());
  if (quota.has_snapshots_per_disk()) info.set_max_snapshots_per_disk(quota.snapshots_per_disk());
  info.set_weight(std::max(tenant.weight(), 1U));
  info.set_disk_operations_per_second(tenant.disk_operations_per_second());
  info.set_disk_bytes_per_second(tenant.disk_bytes_per_second());
  info.set_closed(tenant.closed());
  info.set_disks(held.disks);
  info.set_provisioned_bytes(held.bytes);
  return info;
}

}  // namespace

Task<> set_closed(Context& context, std::string name, uint32_t number, bool is_closed) {
  co_await converge(context, [&] { return try_set_closed(context, name, number, is_closed); });
}

Task<pb::AdminDone> create_tenant(Context& context, pb::TenantRequest request) {
  check_tenant_request(context, request);
  pb::Tenant tenant = with_settings({}, request);
  tenant.set_name(request.name());
  tenant.set_created(context.env().unix_seconds());
  tenant.set_intent(request.intent().id());
  co_await converge(context, [&] { return try_create_tenant(context, tenant); });
  co_return {};
}

Task<pb::AdminDone> set_tenant(Context& context, pb::TenantRequest request) {
  check_tenant_request(context, request);
  const pb::Tenant seen = co_await resolve_tenant(context, request.intent(), request.name());
  const pb::Tenant wanted = with_settings(seen, request);
  co_await converge(context, [&] { return try_set_tenant(context, seen, wanted); });
  co_return {};
}

Task<pb::AdminDone> remove_tenant(Context& context, pb::RemoveTenantRequest request) {
  if (request.name() == meta::kDefaultTenantName) {
    throw Error(Code::kInvalid, "the tenant {} cannot be removed", request.name());
  }
  const pb::Tenant seen = co_await resolve_tenant(context, request.intent(), request.name());
  co_await converge(context, [&] { return try_remove_tenant(context, seen); });
  co_await outwait_token_leases(context);
  co_return {};
}

Task<pb::TenantList> list_tenants(Context& context, pb::ListTenantsRequest request) {
  meta::Reader reader(context.meta);
  std::vector<pb::Tenant> tenants;
  if (request.name().empty()) {
    tenants = co_await meta::all_tenants(reader);
  } else {
    tenants.push_back((co_await meta::find_tenant(reader, request.name())).record);
  }
  auto held = co_await context.quotas->holdings().of_all(co_await reader.bookmark());
  pb::TenantList list;
  for (const pb::Tenant& tenant : tenants) {
    *list.add_tenants() = describe_tenant(tenant, held[tenant.number()]);
  }
  co_return list;
}

}  // namespace millpond::manager
