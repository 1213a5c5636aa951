// Tenants, their usage, and the images that they offer each other.
#include "protocol/admin/tenants.h"
#include "protocol/meta/tenants.h"
#include "tools/api/call.h"

namespace millpond::api {
namespace {

Json io_json(const pb::IoTotals& io) {
  return {{"reads", io.reads()},
          {"writes", io.writes()},
          {"read_bytes", io.read_bytes()},
          {"written_bytes", io.written_bytes()}};
}

Json tenant_json(const pb::TenantInfo& tenant) {
  const auto if_set = [](bool is_set, uint64_t value) { return is_set ? Json(value) : Json(); };
  return {{"name", tenant.name()},
          {"number", tenant.number()},
          {"created", tenant.created()},
          {"quota_bytes", if_set(tenant.has_quota_bytes(), tenant.quota_bytes())},
          {"max_disks", if_set(tenant.has_max_disks(), tenant.max_disks())},
          {"max_snapshots_per_disk",
           if_set(tenant.has_max_snapshots_per_disk(), tenant.max_snapshots_per_disk())},
          {"weight", tenant.weight()},
          {"disk_iops", tenant.disk_operations_per_second()},
          {"disk_bandwidth", tenant.disk_bytes_per_second()},
          {"disks", tenant.disks()},
          {"provisioned_bytes", tenant.provisioned_bytes()},
          {"used_bytes", tenant.used_bytes()},
          {"stored_bytes", if_set(tenant.has_stored_bytes(), tenant.stored_bytes())},
          {"backup_bytes", tenant.backup_bytes()},
          {"io", io_json(tenant.io())}};
}

Task<Json> list_tenants(Call& call) {
  const pb::TenantList list = co_await call.ask(admin::kListTenants, {});
  Json items = Json::array();
  for (const pb::TenantInfo& tenant : list.tenants()) items.push_back(tenant_json(tenant));
  co_return call.page(std::move(items), by_name);
}

Task<Json> get_tenant(Call& call) {
  pb::ListTenantsRequest request;
  request.set_name(call.tenant());
  co_return tenant_json((co_await call.ask(admin::kListTenants, request)).tenants(0));
}

Task<Json> list_busiest(Call& call) {
  pb::BusiestRequest request;
  request.set_tenant(call.tenant());
  request.set_since(static_cast<int64_t>(call.number("since")));
  if (call.has("until")) request.set_until(static_cast<int64_t>(call.number("until")));
  request.set_limit(call.limit());
  const pb::BusiestReply reply = co_await call.ask(admin::kBusiestDisks, request);
  Json items = Json::array();
  for (const pb::DiskIo& disk : reply.disks()) {
    items.push_back({{"name", call.tenant().empty() ? disk.name() : call.local(disk.name())},
                     {"host", disk.host()},
                     {"io", io_json(disk.io())}});
  }
  co_return Json{{"since", reply.since()}, {"until", reply.until()}, {"items", std::move(items)}};
}

pb::TenantRequest settings_in(const Call& call, std::string name) {
  pb::TenantRequest request;
  request.set_name(std::move(name));
  const auto read_quota = [&](std::string_view field, auto set, uint64_t most) {
    if (call.is_null(field)) {
      (request.mutable_lifted()->*set)(0);
    } else if (call.has(field)) {
      (request.mutable_quota()->*set)(call.number(field, 0, most));
    }
  };
  read_quota("quota_bytes", &pb::Quota::set_bytes, INT64_MAX);
  read_quota("max_disks", &pb::Quota::set_disks, INT64_MAX);
  read_quota("max_snapshots_per_disk", &pb::Quota::set_snapshots_per_disk, INT32_MAX);
  if (call.has("weight")) request.set_weight(call.number("weight", 1, 1000));
  if (call.has("disk_iops")) request.set_disk_operations_per_second(call.number("disk_iops"));
  if (call.has("disk_bandwidth")) request.set_disk_bytes_per_second(call.number("disk_bandwidth"));
  return request;
}

Task<Json> create_tenant(Call& call) {
  return call.run(admin::kCreateTenant, settings_in(call, call.text("name")));
}

Task<Json> set_tenant(Call& call) {
  return call.run(admin::kSetTenant, settings_in(call, call.tenant()));
}

Task<Json> remove_tenant(Call& call) {
  pb::RemoveTenantRequest request;
  request.set_name(call.tenant());
  return call.run(admin::kRemoveTenant, request);
}

template <bool Withdraws>
Task<Json> change_offer(Call& call) {
  pb::OfferRequest request;
  request.set_snapshot(call.subject());
  *request.mutable_tenants() = call.texts("tenants");
  request.set_all(call.flag("all"));
  request.set_withdraw(Withdraws);
  return call.run(admin::kOffer, request);
}

Task<Json> list_images(Call& call) {
  pb::ListOffersRequest request;
  request.set_tenant(call.tenant());
  const pb::OfferList list = co_await call.ask(admin::kListOffers, request);
  Json items = Json::array();
  for (const pb::OfferInfo& offer : list.offers()) {
    items.push_back({{"name", call.local(offer.snapshot())},
                     {"size", offer.size()},
                     {"created", offer.created()}});
    if (meta::tenant_of(offer.snapshot()) != call.tenant()) continue;
    items.back()["all"] = offer.to_all();
    if (!call.token.tenant().empty()) continue;  // no tenant may learn of another
    items.back()["tenants"] = std::vector(offer.tenants().begin(), offer.tenants().end());
  }
  co_return call.page(std::move(items), by_name);
}

}  // namespace

void add_tenant_routes(Routes& routes) {
  std::vector<std::string_view> settings{"quota_bytes", "max_disks", "max_snapshots_per_disk",
                                         "weight",      "disk_iops", "disk_bandwidth"};
  routes.push_back(Route{"PATCH", in_tenant(""), kAdmin, set_tenant, settings}.for_operators());
  settings.emplace_back("name");
  add_in_both_scopes(
      routes,
      Route{"GET", "/busiest", kReader, list_busiest, {"since", "until", "limit"}}.scanning());
  // A tenant that could make offers could find out which other tenants there are.
  routes.insert(
      routes.end(),
      {Route{"POST", "/v1/tenants", kAdmin, create_tenant, settings}.creating().for_operators(),
       Route{"GET", "/v1/tenants", kReader, list_tenants, {"after", "limit"}}
           .scanning()
           .for_operators(),
       Route{"GET", in_tenant(""), kReader, get_tenant}.scanning(),
       Route{"DELETE", in_tenant(""), kAdmin, remove_tenant}.for_operators(),
       Route{"POST", in_snapshot("/offer"), kUser, change_offer<false>, {"tenants", "all"}}
           .for_operators(),
       Route{"POST", in_snapshot("/withdraw"), kUser, change_offer<true>, {"tenants", "all"}}
           .for_operators(),
       Route{"GET", in_tenant("/images"), kReader, list_images, {"after", "limit"}}.scanning()});
}

}  // namespace millpond::api
