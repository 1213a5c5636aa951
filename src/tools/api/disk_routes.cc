// Disks, their attachments and their migrations.
#include <absl/strings/ascii.h>

#include "protocol/admin/labels.h"
#include "protocol/control/load.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "tools/api/call.h"
#include "tools/api/made.h"
#include "tools/monitor/history_json.h"

namespace millpond::api {
namespace {

Json attachments_json(const pb::DiskInfo& disk) {
  Json attachments = Json::array();
  for (const pb::ClientInfo& client : disk.clients()) {
    const pb::Attachment& each = client.attachment();
    if (each.state() > pb::Attachment::IDLE) continue;
    const std::string kind = absl::AsciiStrToLower(pb::Attachment::Kind_Name(meta::kind_of(each)));
    attachments.push_back(
        {{"host", each.client().host()},
         {"kind", each.pid_file().empty() ? kind : "libvirt"},
         {"state", absl::AsciiStrToLower(pb::Attachment::State_Name(each.state()))},
         {"connected", client.has_connected() ? Json(client.connected()) : Json()}});
  }
  return attachments;
}

Json disk_json(const Call& call, const pb::DiskInfo& disk) {
  Json json{{"name", call.local(disk.name())},
            {"id", fmt::format("{:016x}", disk.id())},
            {"size", disk.size()},
            {"parent", null_if_empty(call.local(disk.parent()))},
            {"owner", null_if_empty(disk.owner())},
            {"migrating_to", null_if_empty(disk.migrating_to())},
            {"created", disk.created()},
            {"protected", disk.is_protected()},
            {"lag_seconds", disk.restore_point_time() == 0 ? Json() : Json(disk.lag_seconds())},
            {"resets_on_stop", disk.resets_on_stop()},
            {"next_image", null_if_empty(call.local(disk.next_image()))},
            {"labels", meta::labels_map(disk.labels())},
            {"limits",
             {{"weight", std::max(disk.limits().weight(), 1U)},
              {"iops", disk.limits().operations_per_second()},
              {"bandwidth", disk.limits().bytes_per_second()}}},
            {"attachments", attachments_json(disk)}};
  if (!disk.loss().empty()) json["loss"] = disk.loss();
  if (call.flag("usage")) {
    json["used_bytes"] = disk.used_bytes();
    json["snapshots"] = disk.snapshots();
  }
  return json;
}

pb::ListDisksRequest listing_of(const Call& call, const std::string& prefix, uint32_t limit) {
  pb::ListDisksRequest request;
  request.set_tenant(call.tenant());
  request.set_prefix(meta::full_name(call.tenant(), prefix));
  request.set_limit(limit);
  request.set_brief(!call.flag("usage"));
  return request;
}

// Not by kDiskInfo, which is paced: clients that look for their disks after a failover would queue
// behind these.
Task<Json> find_disk(Call& call, std::string name) {
  const pb::ListDisksRequest request = listing_of(call, name, 1);
  const pb::DiskList list = co_await call.ask(admin::kListDisks, request);
  if (list.disks().empty() || list.disks(0).name() != request.prefix()) {
    throw meta::no_such_disk(request.prefix());
  }
  co_return disk_json(call, list.disks(0));
}

Task<Json> get_disk(Call& call) { return find_disk(call, call.variable("disk")); }

Task<Json> get_history(Call& call) {
  pb::DiskHistoryQuery query;
  query.set_name(call.disk());
  if (call.has("since")) query.set_since(static_cast<int64_t>(call.number("since")));
  const pb::DiskHistory history = co_await call.ask(control::kDiskHistory, query);
  co_return monitor::history_json(history, call.token.tenant().empty());
}

Task<Json> list_disks(Call& call) {
  pb::ListDisksRequest request = listing_of(call, call.text("prefix", ""), call.limit());
  if (call.has("after")) request.set_after(call.own_name("after"));
  if (call.has("label")) meta::parse_labels(call.text("label"), *request.mutable_selector());
  const pb::DiskList list = co_await call.ask(admin::kListDisks, request);
  Json items = Json::array();
  for (const pb::DiskInfo& disk : list.disks()) items.push_back(disk_json(call, disk));
  const Json next = list.more() ? items.back().at("name") : Json();
  co_return Json{{"items", std::move(items)}, {"next", next}};
}

Task<Json> create_disk(Call& call) {
  pb::CreateDiskRequest request;
  request.set_name(call.own_name("name"));
  request.set_size(round_up(call.number("size"), kSectorBytes));
  *request.mutable_labels() = call.labels("labels");
  choose_intent(call);
  co_await call.ask(admin::kCreateDisk, request);
  co_return disk_json(call, co_await made_disk(call, request.name()));
}

Task<Json> remove_disks(Call& call) {
  pb::RemoveRequest request;
  request.set_skip_trash(call.flag("skip_trash"));
  return call.run_for_each(admin::kRemoveDisks, request);
}

Task<Json> resize_disk(Call& call) {
  pb::ResizeRequest request;
  request.set_name(call.disk());
  request.set_size(round_up(call.number("size"), kSectorBytes));
  return call.run(admin::kResize, request);
}

Task<Json> rename_disk(Call& call) {
  pb::RenameRequest request;
  request.set_name(call.disk());
  request.set_new_name(call.own_name("name"));
  return call.run(admin::kRename, request);
}

Task<Json> reset_disks(Call& call) {
  pb::ResetRequest request;
  if (call.has("snapshot")) request.set_snapshot(call.image_name("snapshot"));
  request.set_force(call.flag("force"));
  return call.run_for_each(admin::kReset, request);
}

Task<Json> limit_disk(Call& call) {
  pb::LimitsRequest request;
  request.set_name(call.disk());
  if (call.has("weight")) request.set_weight(call.number("weight", 1, 1000));
  if (call.has("iops")) request.set_operations_per_second(call.number("iops"));
  if (call.has("bandwidth")) request.set_bytes_per_second(call.number("bandwidth"));
  return call.run(admin::kSetLimits, request);
}

Task<Json> label_disks(Call& call) {
  pb::LabelRequest request;
  for (const std::string& key : call.texts("remove")) request.add_labels()->set_key(key);
  request.mutable_labels()->MergeFrom(call.labels("set"));
  return call.run_for_each(admin::kLabel, request);
}

pb::AttachRequest attach_request(const Call& call) {
  const std::string kind = call.text("kind", "vm");
  if (kind != "vm" && kind != "tool" && kind != "relayed" && kind != "libvirt") {
    throw Error(Code::kInvalid, "`kind` must be vm, tool, relayed or libvirt");
  }
  pb::AttachRequest request;
  request.set_host(call.text("host", ""));
  *request.mutable_hosts() = call.texts("hosts");
  if (call.has("hosts") && (call.has("host") || request.hosts_size() != call.subjects().size() ||
                            std::ranges::count(request.hosts(), "") != 0)) {
    throw Error(Code::kInvalid, "`hosts` must name a host for each of `names`, in place of `host`");
  }
  request.set_force(call.flag("force"));
  request.set_token(kind == "relayed");
  request.set_for_libvirt(kind == "libvirt");
  if (kind == "vm" || kind == "libvirt") request.set_kind(pb::Attachment::VM);
  if (call.flag("multi_conn") && kind != "tool")
    throw Error(Code::kInvalid, "`multi_conn` is only for the kind tool");
  request.set_many_connections(call.flag("multi_conn"));
  // A tool that asks for an id is taken for Millpond's own, and gets any number of connections.
  request.set_needs_id(kind != "tool");
  return request;
}

Task<Json> attach_disks(Call& call) {
  return call.run_for_each(admin::kAttach, attach_request(call));
}

Task<> announce_attach(Call& call) {
  pb::AttachRequest request = attach_request(call);
  *request.mutable_names() = call.subjects();
  co_await call.cluster.client.announce(std::move(request));
}

Task<Json> detach_disks(Call& call) {
  pb::DetachRequest request;
  request.set_force(call.flag("force"));
  return call.run_for_each(admin::kDetach, request);
}

Task<Json> disconnect_disks(Call& call) { return call.run_for_each(admin::kDisconnect, {}); }

Task<Json> migrate_disks(Call& call) {
  pb::MigrateRequest request;
  request.set_host(call.text("host"));
  request.set_token(call.flag("relayed"));
  return call.run_for_each(admin::kMigrate, request);
}

Task<Json> cancel_migrations(Call& call) { return call.run_for_each(admin::kMigrate, {}); }

}  // namespace

void add_disk_routes(Routes& routes) {
  routes.push_back(Route{"GET", in_disk("/history"), kReader, get_history, {"since"}}.scanning());
  routes.insert(
      routes.end(),
      {Route{"GET",
             in_tenant("/disks"),
             kReader,
             list_disks,
             {"prefix", "label", "usage", "after", "limit"}}
           .scanning(),
       Route{"POST", in_tenant("/disks"), kUser, create_disk, {"name", "size", "labels"}}
           .creating(),
       {"GET", in_disk(""), kReader, get_disk, {"usage"}},
       {"POST", in_disk("/resize"), kUser, resize_disk, {"size"}},
       {"POST", in_disk("/rename"), kUser, rename_disk, {"name"}},
       Route{"POST", in_disk("/limit"), kUser, limit_disk, {"weight", "iops", "bandwidth"}}
           .for_operators(),
       {"POST",
        in_snapshot("/attach"),
        kUser,
        attach_disks,
        {"host", "kind", "multi_conn", "force"}}});
  add_disk_action(routes, "attach", attach_disks, {"host", "kind", "multi_conn", "force"});
  routes.back().takes.emplace_back("hosts");
  routes.back().announce = announce_attach;
  add_disk_action(routes, "detach", detach_disks, {"force"});
  add_disk_action(routes, "disconnect", disconnect_disks, {});
  add_disk_action(routes, "migrate", migrate_disks, {"host", "relayed"});
  add_disk_action(routes, "cancel-migration", cancel_migrations, {});
  add_disk_action(routes, "reset", reset_disks, {"snapshot", "force"});
  add_disk_action(routes, "label", label_disks, {"set", "remove"});
  add_with_bulk(routes, "remove", {"DELETE", in_disk(""), kUser, remove_disks, {"skip_trash"}});
}

}  // namespace millpond::api
