// A tenant's restore points, and its restores.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "protocol/admin/restores.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "tools/api/backup_routes.h"

namespace millpond::api {
namespace {

// Other errors name the provider's bucket or machines, and only the provider can mend them.
Error as_told_to(const Call& call, const Error& error) {
  constexpr std::array kOwn{Code::kNotFound, Code::kExists, Code::kOverQuota};
  if (call.token.tenant().empty() || std::ranges::count(kOwn, error.code()) != 0) return error;
  return {Code::kUnavailable, "the provider's backups cannot be used: try again, or ask it why"};
}

std::string point_text(const Call& call, const pb::PointInfo& point) {
  return fmt::format("{}@{:016x}", call.local(point.disk()), point.identity());
}

// The full name of its disk, and its identity.
std::pair<std::string, uint64_t> point_in(const Call& call, std::string_view field) {
  const std::string text = call.text(field);
  const size_t at = text.find('@');
  uint64_t identity = 0;
  if (at == std::string::npos || text.size() - at != 17 ||
      !absl::SimpleHexAtoi(text.substr(at + 1), &identity) || identity == 0) {
    throw Error(Code::kInvalid, "`{}` must be the `name` of a restore point", field);
  }
  meta::check_name(text.substr(0, at));
  return {meta::full_name(call.tenant(), text.substr(0, at)), identity};
}

Task<pb::PointList> own_points(Call& call, pb::ListPointsRequest request) {
  request.set_tenant(call.tenant());
  Result<pb::PointList> list = co_await attempt(call.ask(admin::kListPoints, request));
  if (!list) throw as_told_to(call, list.error());
  co_return std::move(*list);
}

Task<Json> get_restore_points(Call& call) {
  pb::ListPointsRequest request;
  if (call.has("disk")) request.set_disk(call.own_name("disk"));
  if (!call.text("after", "").empty()) {
    const auto [disk, identity] = point_in(call, "after");
    request.set_after_disk(disk);
    request.set_after_identity(identity);
  }
  request.set_limit(call.limit() + 1);
  const pb::PointList list = co_await own_points(call, request);
  Json page{{"items", Json::array()}, {"next", nullptr}};
  for (const pb::PointInfo& point : list.points()) {
    if (page["items"].size() == call.limit()) {
      page["next"] = page["items"].back()["name"];
      break;
    }
    page["items"].push_back({{"name", point_text(call, point)},
                             {"disk", call.local(point.disk())},
                             {"disk_id", fmt::format("{:016x}", point.disk_id())},
                             {"snapshot", point.snapshot()},
                             {"created", point.created()},
                             {"size", point.size()},
                             {"changed_bytes", point.changed_bytes()},
                             {"stored_bytes", point.stored_bytes()}});
  }
  co_return page;
}

Json restore_json(const Call& call, const pb::RestoreJob& job) {
  Json error;
  if (job.code() != 0) {
    const Error told = as_told_to(call, Error(static_cast<Code>(job.code()), "{}", job.error()));
    error = meta::local_message(call.tenant(), told.what());
  }
  return {{"name", call.local(job.name())},
          {"point", point_text(call, job.point())},
          {"state", absl::AsciiStrToLower(pb::RestoreJob::State_Name(job.state()))},
          {"asked", job.asked()},
          {"ended", job.ended() == 0 ? Json() : Json(job.ended())},
          {"error", std::move(error)}};
}

Task<Json> start_restore(Call& call) {
  const auto [disk, identity] = point_in(call, "point");
  pb::CreateRestoreRequest request;
  request.set_name(call.has("name") ? call.own_name("name") : disk);
  pb::ListPointsRequest question;
  question.set_disk(disk);
  question.set_after_disk(disk);
  question.set_after_identity(identity - 1);
  question.set_limit(1);
  const pb::PointList found = co_await own_points(call, question);
  if (found.points().empty() || found.points(0).identity() != identity) {
    throw Error(Code::kNotFound, "there is no restore point {}", call.text("point"));
  }
  *request.mutable_point() = found.points(0);
  co_return restore_json(call, co_await call.ask(admin::kCreateRestore, request));
}

Task<Json> restores_named(Call& call, std::string name) {
  pb::ListRestoresRequest request;
  request.set_tenant(call.tenant());
  request.set_name(std::move(name));
  const pb::RestoreList list = co_await call.ask(admin::kListRestores, request);
  Json items = Json::array();
  for (const pb::RestoreJob& job : list.restores()) items.push_back(restore_json(call, job));
  co_return items;
}

Task<Json> get_restores(Call& call) {
  co_return call.page(co_await restores_named(call, ""), by_name);
}

Task<Json> get_restore(Call& call) {
  const Json found = co_await restores_named(call, call.disk());
  if (found.empty()) throw Error(Code::kNotFound, "there is no restore of {}", call.disk());
  co_return found.at(0);
}

}  // namespace

void add_restore_routes(Routes& routes) {
  const std::vector<std::string_view> query{"disk", "after", "limit"};
  routes.insert(
      routes.end(),
      {Route{"GET", in_tenant("/restore-points"), kReader, get_restore_points, query}.scanning(),
       Route{"POST", in_tenant("/restores"), kUser, start_restore, {"point", "name"}}
           .creating()
           .in_bulk(),
       Route{"GET", in_tenant("/restores"), kReader, get_restores, {"after", "limit"}}.scanning(),
       {"GET", in_tenant("/restores/{disk}"), kReader, get_restore}});
}

}  // namespace millpond::api
