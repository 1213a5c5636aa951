#include "tools/cli/checking.h"

#include "protocol/admin/check.h"
#include "runtime/base/wording.h"
#include "runtime/io/task_group.h"

namespace millpond::cli {
namespace {

std::string check_progress_text(const pb::CheckReport& report) {
  if (report.total_layers() > 0) {
    return fmt::format("Reading every map: {} of {}", report.layers(), report.total_layers());
  }
  return fmt::format("Reading every copy: {} of about {}, {} mended", human_size(report.bytes()),
                     human_size(report.total_bytes()), report.mended());
}

Task<> follow_check(Env& env, admin::Client& client, pb::CheckRequest request,
                    std::string& activity) {
  while (true) {
    co_await env.sleep(700ms);
    const auto report = co_await attempt(client.call(admin::kCheckProgress, request));
    if (report && report->unfinished()) activity = check_progress_text(*report);
  }
}

Task<> check_and_follow(admin::Client& client, bool resumes, std::string& activity,
                        pb::CheckReport& report) {
  pb::CheckRequest request;
  request.set_run(client.env().random() | 1);
  request.set_resume(resumes);
  TaskGroup follower(client.env());
  follower.spawn(follow_check(client.env(), client, request, activity));
  report = co_await client.call(admin::kCheck, request);
}

}  // namespace

pb::CheckReport run_check(Context& context, bool resumes) {
  std::string activity = "Reading every copy and every map";
  pb::CheckReport report;
  context.ask(activity, [&](admin::Client& client) {
    return check_and_follow(client, resumes, activity, report);
  });
  return report;
}

}  // namespace millpond::cli
