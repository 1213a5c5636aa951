// The audit log: a tenant's part of it, or all.
#include "protocol/admin/audit.h"
#include "protocol/meta/tenants.h"
#include "tools/api/call.h"

namespace millpond::api {
namespace {

Task<Json> read_audit_log(Call& call) {
  pb::AuditQuery query;
  query.set_tenant(call.tenant());
  if (call.has("disk")) {
    query.set_disk(call.tenant().empty() ? call.text("disk") : call.own_name("disk"));
  }
  if (call.has("after")) query.set_after(call.number("after"));
  if (call.has("since")) query.set_since(static_cast<int64_t>(call.number("since")));
  query.set_limit(call.limit());
  const pb::AuditReply reply = co_await call.ask(admin::kReadAuditLog, query);
  Json items = Json::array();
  for (const auto& entry : reply.entries()) items.push_back(audit_json(entry, call.tenant()));
  co_return Json{{"items", std::move(items)},
                 {"next", reply.more() ? Json(std::to_string(reply.through())) : Json()},
                 {"through", reply.through()},
                 {"oldest", reply.oldest()}};
}

}  // namespace

Json audit_json(const pb::AuditEntry& entry, const std::string& tenant) {
  Json subjects = Json::array();
  for (const pb::AuditEntry::Subject& subject : entry.subjects()) {
    const std::string& name = subject.name();
    subjects.push_back(meta::tenant_of(name) == tenant ? meta::local_name(tenant, name) : name);
  }
  return {{"number", entry.number()},
          {"time", entry.time()},
          {"actor", null_if_empty(entry.actor())},
          {"source", null_if_empty(entry.source())},
          {"command", fmt::format("{:016x}", entry.command())},
          {"operation", entry.operation()},
          {"subjects", std::move(subjects)},
          {"details", entry.details()}};
}

void add_audit_routes(Routes& routes) {
  add_in_both_scopes(
      routes, Route{"GET", "/audit", kReader, read_audit_log, {"disk", "since", "after", "limit"}}
                  .scanning());
}

}  // namespace millpond::api
