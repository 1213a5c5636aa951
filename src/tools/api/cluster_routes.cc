// The index, and the cluster as a whole.
#include "protocol/admin/credentials.h"
#include "tools/api/backup_routes.h"
#include "tools/api/call.h"
#include "tools/monitor/activity_json.h"

namespace millpond::api {
namespace {

Task<Json> get_index(Call& call) {
  Json routes = Json::array();
  for (const Route& route : all_routes()) {
    routes.push_back({{"method", route.method},
                      {"path", route.path},
                      {"role", admin::role_name(route.role)},
                      {"all_tenants", route.all_tenants},
                      {"takes", route.takes}});
  }
  co_return Json{
      {"version", MILLPOND_VERSION}, {"token", token_json(call.token)}, {"routes", routes}};
}

Task<Json> get_cluster(Call& call) {
  const pb::ClusterStatus status = co_await call.cluster.recent_status();
  Json hosts = Json::array();
  for (const pb::HostStatus& host : status.hosts()) {
    hosts.push_back({{"name", host.name()}, {"up", host.up()}, {"socket", host.socket()}});
  }
  co_return Json{{"hosts", hosts},
                 {"capacity_bytes", status.pool().capacity_bytes() / std::max(status.copies(), 1U)},
                 {"free_bytes", status.writable_bytes()}};
}

Task<Json> get_status(Call& call) {
  const pb::ClusterStatus status = co_await call.cluster.recent_status();
  co_return Json{{"health", status.health()},
                 {"maintenance", status.maintenance()},
                 {"problems", monitor::problems_json(status)},
                 {"capacity", monitor::capacity_json(status)}};
}

Task<Json> ask_allowance(Call& call, pb::AllowRequest request) {
  request.set_name(call.variable("host"));
  const pb::Allowance allowance = co_await call.ask(admin::kAllowHost, std::move(request));
  const auto& patterns = allowance.patterns();
  co_return Json{{"patterns", std::vector(patterns.begin(), patterns.end())}};
}

Task<Json> get_allowance(Call& call) { return ask_allowance(call, {}); }

Task<Json> allow_host(Call& call) {
  pb::AllowRequest request;
  *request.mutable_patterns() = call.texts("patterns");
  request.set_remove(call.flag("remove"));
  return ask_allowance(call, std::move(request));
}

Task<Json> revoke_host(Call& call) {
  pb::RevokeRequest request;
  request.set_name(call.variable("host"));
  request.set_force(call.flag("force"));
  request.set_now_us(std::chrono::system_clock::now().time_since_epoch() / 1us);
  return call.run(admin::kRevokeHost, request);
}

}  // namespace

const Routes& all_routes() {
  static const Routes kAll = [] {
    Routes routes{
        {"GET", "/v1", kReader, get_index},
        {"GET", "/v1/cluster", kReader, get_cluster},
        Route{"GET", "/v1/status", kReader, get_status}.for_operators(),
        Route{"GET", "/v1/hosts/{host}/allow", kReader, get_allowance}.for_operators(),
        Route{"POST", "/v1/hosts/{host}/allow", kAdmin, allow_host, {"patterns", "remove"}}
            .for_operators(),
        Route{"POST", "/v1/hosts/{host}/revoke", kAdmin, revoke_host, {"force"}}.for_operators()};
    add_disk_routes(routes);
    add_snapshot_routes(routes);
    add_backup_routes(routes);
    add_lifecycle_routes(routes);
    add_schedule_routes(routes);
    add_tenant_routes(routes);
    add_token_routes(routes);
    add_audit_routes(routes);
    return routes;
  }();
  return kAll;
}

}  // namespace millpond::api
