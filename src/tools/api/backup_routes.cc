#include "tools/api/backup_routes.h"

#include <absl/strings/ascii.h>

namespace millpond::api {
namespace {

pb::BackupRequest backup_choice_in(const Call& call) {
  const bool selects = call.has("prefix") || call.has("labels");
  if (std::ranges::count(std::array{call.has("names"), selects, call.flag("all")}, true) != 1) {
    throw Error(Code::kInvalid, "give `names`, or `all`, or any of `prefix` and `labels`");
  }
  pb::BackupRequest request;
  request.set_tenant(call.tenant());
  if (call.has("prefix")) request.set_prefix(call.own_name("prefix"));
  *request.mutable_selector() = call.labels("labels");
  if (call.has("names")) *request.mutable_names() = call.subjects();
  if ((call.has("names") && request.names().empty()) ||
      (call.has("labels") && request.selector().empty())) {
    throw Error(Code::kInvalid,
                "`names` and `labels` must not be empty: for every disk, give `all`");
  }
  return request;
}

Task<Json> start_backups(Call& call) {
  co_return call.answer(co_await call.ask(admin::kCreateBackups, backup_choice_in(call)));
}

Task<Json> stop_backups(Call& call) {
  co_return call.answer(co_await call.ask(admin::kCancelBackups, backup_choice_in(call)));
}

// An error names the provider's bucket, and only the provider can mend it.
Task<Json> backup_jobs_in(Call& call, pb::BackupJobQuery query) {
  query.set_tenant(call.tenant());
  pb::BackupProgressList list = co_await call.ask(admin::kBackupProgress, query);
  Json items = Json::array();
  for (pb::BackupProgress& job : *list.mutable_backups()) {
    if (job.state() == pb::BackupProgress::REMOVED) {
      throw Error(Code::kNotFound, "there is no snapshot {}", job.name());
    }
    job.set_name(call.local(job.name()));
    if (!call.token.tenant().empty()) job.clear_error();
    items.push_back(backup_job_json(job));
  }
  co_return items;
}

Task<Json> get_backup_jobs(Call& call) {
  co_return call.page(co_await backup_jobs_in(call, {}), by_name);
}

Task<Json> get_backup_job(Call& call) {
  pb::BackupJobQuery query;
  query.add_names(call.subject());
  co_return (co_await backup_jobs_in(call, query)).at(0);
}

}  // namespace

Json backup_job_json(const pb::BackupProgress& job) {
  return {{"name", job.name()},
          {"state", absl::AsciiStrToLower(pb::BackupProgress::State_Name(job.state()))},
          {"asked", job.asked() == 0 ? Json() : Json(job.asked())},
          {"host", null_if_empty(job.host())},
          {"done_bytes", job.done_bytes()},
          {"total_bytes", job.total_bytes()},
          {"error", null_if_empty(job.error())}};
}

void add_backup_routes(Routes& routes) {
  const std::vector<std::string_view> choice{"names", "prefix", "labels", "all"};
  routes.insert(
      routes.end(),
      {Route{"POST", in_tenant("/bulk/back-up"), kUser, start_backups, choice}.in_bulk(),
       Route{"POST", in_tenant("/bulk/cancel-backups"), kUser, stop_backups, choice}.in_bulk(),
       Route{"GET", in_tenant("/backup-jobs"), kReader, get_backup_jobs, {"after", "limit"}}
           .scanning(),
       {"GET", in_snapshot("/backup"), kReader, get_backup_job}});
  add_restore_routes(routes);
}

}  // namespace millpond::api
