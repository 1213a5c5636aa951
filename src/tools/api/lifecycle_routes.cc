// What decides how long data lasts: flattening, protection, the trash, resets at a stop, erasure.
#include <charconv>

#include "protocol/admin/flatten.h"
#include "protocol/admin/lifecycle_methods.h"
#include "tools/api/call.h"

namespace millpond::api {
namespace {

Task<Json> flatten_disks(Call& call) {
  pb::FlattenRequest request;
  request.set_cancel(call.flag("cancel"));
  return call.run_for_each(admin::kFlatten, request);
}

Task<Json> get_flattening(Call& call) {
  pb::FlattenQuery query;
  query.set_name(call.disk());
  const pb::FlattenProgress progress = co_await call.ask(admin::kFlattenProgress, query);
  co_return Json{{"running", progress.is_running()},
                 {"flat", progress.is_flat()},
                 {"copied_bytes", progress.copied_bytes()},
                 {"total_bytes", progress.total_bytes()},
                 {"trouble", null_if_empty(progress.trouble())}};
}

template <bool IsProtected>
Task<Json> set_protection(Call& call) {
  pb::ProtectRequest request;
  request.set_is_protected(IsProtected);
  return call.run_for_each(admin::kProtect, request);
}

Task<Json> set_on_stop(Call& call) {
  pb::OnStopRequest request;
  if (call.has("reset")) request.set_reset(call.flag("reset"));
  if (call.has("next_image")) {
    request.set_next_image(call.is_null("next_image") ? "" : call.image_name("next_image"));
  }
  return call.run_for_each(admin::kSetOnStop, request);
}

Task<Json> note_stop(Call& call) { return call.run_for_each(admin::kVmStopped, {}); }

Task<Json> list_trash(Call& call) {
  pb::ListTrashRequest request;
  request.set_tenant(call.tenant());
  const pb::TrashList list = co_await call.ask(admin::kListTrash, request);
  Json items = Json::array();
  for (const pb::TrashedDisk& disk : list.disks()) {
    items.push_back({{"name", call.local(disk.name())},
                     {"id", fmt::format("{:016x}", disk.id())},
                     {"size", disk.size()},
                     {"removed", disk.removed()},
                     {"expires", disk.expires()}});
  }
  co_return call.page(std::move(items), [](const Json& disk) {
    return by_name(disk) + "!" + disk.at("id").get<std::string>();
  });
}

pb::TrashRequest trashed_disk_in(const Call& call) {
  pb::TrashRequest request;
  request.set_name(call.disk());
  if (call.has("name")) request.set_new_name(call.own_name("name"));
  if (!call.has("id")) return request;
  const std::string text = call.text("id");
  const char* end = text.data() + text.size();
  uint64_t id = 0;
  if (std::from_chars(text.data(), end, id, 16).ptr != end || id == 0) {
    throw Error(Code::kInvalid, "`id` must be a disk's, as the trash lists it");
  }
  request.set_id(id);
  return request;
}

Task<Json> restore_disk(Call& call) {
  return call.run(admin::kRestoreFromTrash, trashed_disk_in(call));
}

Task<Json> purge_disk(Call& call) {
  return call.run(admin::kPurgeFromTrash, trashed_disk_in(call));
}

Task<Json> set_trash_time(Call& call) {
  pb::TrashTimeRequest request;
  request.set_keep_seconds(call.number("keep_seconds"));
  return call.run(admin::kSetTrashTime, request);
}

Task<Json> erase_tenant(Call& call) {
  pb::EraseTenantRequest request;
  request.set_name(call.tenant());
  const pb::ErasureReport report = co_await call.ask(admin::kEraseTenant, request);
  const auto& outstanding = report.outstanding();
  co_return Json{{"completed", report.completed() == 0 ? Json() : Json(report.completed())},
                 {"outstanding", std::vector(outstanding.begin(), outstanding.end())}};
}

}  // namespace

void add_lifecycle_routes(Routes& routes) {
  add_disk_action(routes, "flatten", flatten_disks, {"cancel"});
  add_disk_action(routes, "protect", set_protection<true>, {});
  add_disk_action(routes, "unprotect", set_protection<false>, {});
  add_disk_action(routes, "on-stop", set_on_stop, {"reset", "next_image"});
  add_disk_action(routes, "stopped", note_stop, {});
  routes.insert(
      routes.end(),
      {{"GET", in_disk("/flatten"), kReader, get_flattening},
       {"POST", in_snapshot("/protect"), kUser, set_protection<true>},
       {"POST", in_snapshot("/unprotect"), kUser, set_protection<false>},
       Route{"GET", in_tenant("/trash"), kReader, list_trash, {"after", "limit"}}.scanning(),
       {"POST", in_tenant("/trash/{disk}/restore"), kUser, restore_disk, {"id", "name"}},
       {"DELETE", in_tenant("/trash/{disk}"), kUser, purge_disk, {"id"}},
       Route{"PATCH", "/v1/trash", kAdmin, set_trash_time, {"keep_seconds"}}.for_operators(),
       Route{"POST", in_tenant("/erase"), kAdmin, erase_tenant}.for_operators()});
}

}  // namespace millpond::api
