#include "tools/cli/backup_job_commands.h"

#include <thread>

#include "protocol/admin/backup_commands.h"
#include "runtime/base/outcome.h"
#include "tools/api/backup_routes.h"
#include "tools/cli/disk_report.h"
#include "tools/cli/labels.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"

namespace millpond::cli {
namespace {

struct BackupChoice {
  pb::BackupRequest request() const {
    if (names.empty() && !all && fields.prefix().empty() && fields.selector().empty()) {
      throw CLI::RequiredError("NAME, --label, --prefix or --all");
    }
    pb::BackupRequest request = fields;
    request.mutable_names()->Assign(names.begin(), names.end());
    if (all) request.set_tenant(std::string(kAllTenants));
    return request;
  }

  std::vector<std::string> names;
  bool all = false;
  pb::BackupRequest fields;
};

BackupChoice& add_backup_choice(CLI::App& command, Context& context, const std::string& help) {
  auto& choice = context.make<BackupChoice>();
  CLI::Option* by_name = command.add_option("NAME", choice.names, help);
  add_selector(command, *choice.fields.mutable_selector());
  command.get_option("--label")->excludes(by_name);
  CLI::Option* by_prefix =
      command
          .add_option("--prefix", *choice.fields.mutable_prefix(), "The disks whose names start so")
          ->type_name("TEXT")
          ->excludes(by_name);
  command.add_flag("--all", choice.all, "The disks of every tenant, or with --tenant of that one")
      ->excludes(by_name, by_prefix);
  add_json(command, context);
  return choice;
}

// Follows the jobs until each is done, or those that are left are held up.
class BackupWatch {
 public:
  BackupWatch(Context& context, pb::Outcomes& outcomes) : context_(context) {
    for (pb::Outcome& outcome : *outcomes.mutable_outcomes()) {
      if (outcome.code() == 0) left_.push_back(&outcome);
    }
    count_ = left_.size();
  }

  void run() {
    while (!left_.empty()) {
      const double asked_at = line_.elapsed_seconds();
      pb::BackupJobQuery query;
      for (const pb::Outcome* outcome : left_) query.add_names(outcome->name());
      try {
        take(context_.call(admin::kBackupProgress, query));
      } catch (const Error& error) {
        for (pb::Outcome* outcome : std::exchange(left_, {})) fail(*outcome, error);
      }
      const double now = line_.elapsed_seconds();
      const double pause = std::min(1.0, std::max(now / 20, 3 * (now - asked_at)));
      if (!left_.empty()) std::this_thread::sleep_for(std::chrono::duration<double>(pause));
    }
  }

 private:
  static void fail(pb::Outcome& outcome, const Error& error) {
    outcome.set_code(std::to_underlying(error.code()));
    outcome.set_error(left_open(error).what());
  }

  void take(const pb::BackupProgressList& list) {
    std::vector<pb::Outcome*> left;
    std::vector<const pb::BackupProgress*> jobs;
    for (int i = 0; i < list.backups_size(); ++i) {
      const pb::BackupProgress& backup = list.backups(i);
      if (backup.state() == pb::BackupProgress::NONE) {
        fail(*left_.at(i), Error(Code::kBusy, "its backup was cancelled"));
      } else if (backup.state() == pb::BackupProgress::REMOVED) {
        fail(*left_.at(i), Error(Code::kNotFound,
                                 "it was removed or renamed meanwhile: see `millpond backup ls`"));
      } else if (backup.state() != pb::BackupProgress::DONE) {
        left.push_back(left_.at(i));
        jobs.push_back(&backup);
      }
    }
    left_ = std::move(left);
    show(jobs);
    give_up_if_held_up(jobs);
  }

  void show(const std::vector<const pb::BackupProgress*>& jobs) {
    std::string text = fmt::format("Backing up: {} of {} done", count_ - jobs.size(), count_);
    const auto largest = std::ranges::max_element(jobs, {}, &pb::BackupProgress::total_bytes);
    if (largest != jobs.end() && (*largest)->total_bytes() != 0) {
      const pb::BackupProgress& job = **largest;
      text += fmt::format("; {}{}: {} of {}", job.awaits_image() ? "the image of " : "", job.name(),
                          human_size(job.done_bytes()), human_size(job.total_bytes()));
    }
    line_.show(text);
    if (std::exchange(shown_, text) != text) moved_at_ = line_.elapsed_seconds();
  }

  // While the bucket fails, few jobs are tried, and the others would wait with no word of why.
  void give_up_if_held_up(const std::vector<const pb::BackupProgress*>& jobs) {
    const auto is_failing = [](const pb::BackupProgress* job) { return !job->error().empty(); };
    const auto failing = std::ranges::find_if(jobs, is_failing);
    if (failing == jobs.end()) return;
    const std::chrono::duration<double> still(line_.elapsed_seconds() - moved_at_);
    if (!std::ranges::all_of(jobs, is_failing) && still < context_.patience) return;
    for (size_t i = 0; i < jobs.size(); ++i) {
      const std::string why =
          is_failing(jobs[i]) ? jobs[i]->error() : "others are failing: " + (*failing)->error();
      fail(*left_[i],
           Error(Code::kUnavailable,
                 "{}. It is tried again until it succeeds, or you run `millpond backup cancel`",
                 why));
    }
    left_.clear();
  }

  Context& context_;
  std::vector<pb::Outcome*> left_;
  size_t count_ = 0;
  Progress line_;
  std::string shown_;
  double moved_at_ = 0;
};

void add_create_backup(CLI::App& family, Context& context) {
  CLI::App& command = add_command(
      family, "create", "Back up disks or snapshots to the bucket: only what has changed",
      {"backup create alice", "backup create alice@monday", "backup create --label tier=gold",
       "backup create --all --no-wait"});
  const BackupChoice& choice =
      add_backup_choice(command, context, "Each a disk, which may be in use, or DISK@SNAP");
  auto& no_wait = context.make<bool>();
  command.add_flag("--no-wait", no_wait,
                   "Only start it. It goes on by itself, as it does if you interrupt");
  command.callback([&] {
    pb::Outcomes outcomes =
        context.call(admin::kCreateBackups, choice.request(), "Taking snapshots");
    if (!no_wait) BackupWatch(context, outcomes).run();
    context.report_failures(outcomes);
    if (context.json) return print_outcomes(outcomes, true);
    for (const pb::Outcome& outcome : outcomes.outcomes()) {
      if (outcome.code() == 0) fmt::print("{}\n", outcome.name());
    }
  });
}

void list_backup_jobs(Context& context) {
  const pb::BackupProgressList list = context.call(admin::kBackupProgress, pb::BackupJobQuery());
  Json items = Json::array();
  Table table({"SNAPSHOT", "ASKED", "STATE", "HOST", ">DONE", ">OF", "ERROR"});
  for (const pb::BackupProgress& job : list.backups()) {
    items.emplace_back(api::backup_job_json(job));
    const auto size = [&](uint64_t bytes) {
      return job.total_bytes() == 0 ? "-" : human_size(bytes);
    };
    table.add({job.name(), date_text(job.asked()), items.back().at("state"), or_dash(job.host()),
               size(job.done_bytes()), size(job.total_bytes()), or_dash(job.error())});
  }
  context.json ? print_json(items) : table.print();
}

}  // namespace

void add_backup_job_commands(CLI::App& family, Context& context) {
  add_create_backup(family, context);

  CLI::App& jobs = add_command(
      family, "jobs", "List the backups that are waiting, running or failing", {"backup jobs"});
  add_json(jobs, context);
  jobs.callback([&] { list_backup_jobs(context); });

  CLI::App& cancel = add_command(family, "cancel", "Stop unfinished backups. Their snapshots stay",
                                 {"backup cancel alice", "backup cancel --all"});
  const BackupChoice& choice = add_backup_choice(cancel, context, "Each a disk, or DISK@SNAP");
  cancel.callback([&] {
    const pb::Outcomes outcomes = context.call(admin::kCancelBackups, choice.request());
    context.report_failures(outcomes);
    if (context.json) return print_outcomes(outcomes, true);
    const auto done = std::ranges::count(outcomes.outcomes(), 0U, &pb::Outcome::code);
    fmt::print("Cancelled {}.\n", count_text(done, "backup"));
  });
}

}  // namespace millpond::cli
