// Snapshots and clones.
#include "protocol/admin/bulk.h"
#include "protocol/meta/catalog.h"
#include "tools/api/call.h"
#include "tools/api/made.h"

namespace millpond::api {
namespace {

constexpr uint32_t kMostClones = 10'000;

Task<pb::SnapshotList> snapshots_of_disk(Call& call) {
  pb::DiskInfoRequest request;
  request.set_name(call.disk());
  request.set_brief(!call.flag("usage"));
  return call.ask(admin::kListSnapshots, request);
}

Json snapshot_json(const Call& call, const pb::SnapshotInfo& snapshot) {
  Json json{{"name", snapshot.name()},
            {"size", snapshot.size()},
            {"created", snapshot.created()},
            {"protected", snapshot.is_protected()}};
  if (call.flag("usage")) {
    json["used_bytes"] = snapshot.used_bytes();
    json["clones"] = snapshot.clones();
  }
  return json;
}

Task<Json> find_snapshot(Call& call, std::string name) {
  const pb::SnapshotList list = co_await snapshots_of_disk(call);
  for (const pb::SnapshotInfo& snapshot : list.snapshots()) {
    if (snapshot.name() == name) co_return snapshot_json(call, snapshot);
  }
  throw Error(Code::kNotFound, "disk {} has no snapshot named {}", call.disk(), name);
}

// Dates come from several clocks, so they place only the snapshots that have no number.
std::string place_of(const pb::SnapshotInfo& snapshot) {
  return snapshot.number() != 0 ? fmt::format("n{:012}.{}", snapshot.number(), snapshot.name())
                                : fmt::format("{:012}.{}", snapshot.created(), snapshot.name());
}

Task<Json> list_snapshots(Call& call) {
  const pb::SnapshotList list = co_await snapshots_of_disk(call);
  Json items = Json::array();
  std::map<std::string, std::string> places;
  for (const pb::SnapshotInfo& snapshot : list.snapshots()) {
    items.push_back(snapshot_json(call, snapshot));
    places.emplace(snapshot.name(), place_of(snapshot));
  }
  co_return call.page(std::move(items), [&](const Json& item) { return places.at(by_name(item)); });
}

Task<Json> get_snapshot(Call& call) { return find_snapshot(call, call.variable("snapshot")); }

pb::SnapshotRequest snapshot_in(const Call& call, std::string_view field) {
  pb::SnapshotRequest request;
  meta::check_name(call.text(field));
  request.set_snapshot(call.disk() + "@" + call.text(field));
  return request;
}

Task<Json> create_snapshot(Call& call) {
  choose_intent(call);
  co_await call.ask(admin::kCreateSnapshot, snapshot_in(call, "name"));
  co_return snapshot_json(call, co_await made_snapshot(call, call.text("name")));
}

Task<Json> roll_back(Call& call) {
  return call.run(admin::kRollback, snapshot_in(call, "snapshot"));
}

Task<Json> create_group_snapshot(Call& call) {
  pb::GroupSnapshotRequest request;
  *request.mutable_names() = call.subjects();
  if (request.names().empty()) throw Error(Code::kInvalid, "`names` must name a snapshot");
  return call.run(admin::kCreateSnapshots, request);
}

Task<Json> remove_snapshots(Call& call) {
  pb::RemoveRequest request;
  request.set_force(call.flag("force"));
  return call.run_for_each(admin::kRemoveSnapshots, request);
}

pb::EachDiskRequest each_disk_in(const Call& call) {
  if (std::ranges::count(std::array{call.has("names"), call.has("prefix"), call.flag("all")},
                         true) != 1) {
    throw Error(Code::kInvalid, "give one of `names`, `prefix` and `all`");
  }
  pb::EachDiskRequest request;
  request.set_snapshot(call.text("snapshot"));
  pb::DiskChoice& disks = *request.mutable_disks();
  if (call.has("names")) {
    *disks.mutable_names() = call.subjects();
  } else {
    disks.set_prefix(call.has("prefix") ? call.own_name("prefix") : call.tenant() + ":");
  }
  return request;
}

Task<Json> snapshot_each(Call& call) {
  co_return call.answer(co_await call.ask(admin::kSnapshotEach, each_disk_in(call)));
}

Task<Json> remove_from_each(Call& call) {
  co_return call.answer(co_await call.ask(admin::kRemoveFromEach, each_disk_in(call)));
}

Task<Json> make_clones(Call& call) {
  pb::CloneRequest request;
  request.set_snapshot(call.image_name("snapshot"));
  request.set_name(call.own_name("name"));
  if (call.has("count")) request.set_count(call.number("count", 1, kMostClones));
  *request.mutable_labels() = call.labels("labels");
  const pb::CloneReply reply = co_await call.ask(admin::kClone, request);
  Json names = Json::array();
  for (const std::string& name : reply.names()) names.push_back(call.local(name));
  co_return Json{{"names", std::move(names)}};
}

}  // namespace

void add_snapshot_routes(Routes& routes) {
  routes.insert(
      routes.end(),
      {{"GET", in_disk("/snapshots"), kReader, list_snapshots, {"usage", "after", "limit"}},
       Route{"POST", in_disk("/snapshots"), kUser, create_snapshot, {"name"}}.creating(),
       {"GET", in_snapshot(""), kReader, get_snapshot, {"usage"}},
       {"POST", in_disk("/rollback"), kUser, roll_back, {"snapshot"}},
       Route{"POST", in_tenant("/group-snapshots"), kUser, create_group_snapshot, {"names"}}
           .creating(),
       Route{"POST",
             in_tenant("/clones"),
             kUser,
             make_clones,
             {"snapshot", "name", "count", "labels"}}
           .creating()});
  const std::vector<std::string_view> each{"snapshot", "names", "prefix", "all"};
  routes.insert(
      routes.end(),
      {Route{"POST", in_tenant("/bulk/snapshot-each"), kUser, snapshot_each, each}.in_bulk(),
       Route{"POST", in_tenant("/bulk/remove-from-each"), kUser, remove_from_each, each}
           .in_bulk()});
  add_with_bulk(routes, "remove-snapshots",
                {"DELETE", in_snapshot(""), kUser, remove_snapshots, {"force"}});
}

}  // namespace millpond::api
