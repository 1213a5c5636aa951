#include "tools/offsite/backup_dispatcher.h"

#include <spdlog/spdlog.h>

#include "runtime/base/mix.h"
#include "tools/offsite/backup_worker.h"
#include "tools/offsite/job_queue.h"
#include "tools/offsite/job_records.h"
#include "tools/offsite/order_secrets.h"
#include "tools/offsite/pace.h"
#include "tools/offsite/removal_notes.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kBackupWork = 430;
constexpr Duration kBetweenLooks = 1s;
constexpr Duration kBetweenLooksWithNoBucket = 10s;
constexpr Duration kBetweenProgressNotes = 2s;
constexpr Duration kPatienceWithHosts = 10s;
constexpr Duration kLongestRest = 1min;
// A job goes on where it failed, so it loses little by telling of a failure soon.
constexpr Duration kMostPatience = 5s;
// After this many in a row the bucket is likely at fault, and one job a second is enough to try it.
constexpr int kFailuresToSlowDown = 16;

class BackupDispatcher {
 public:
  BackupDispatcher(std::optional<bucket::Options> options, manager::ServiceParts& manager)
      : manager_(manager),
        context_(manager.commands.context),
        env_(context_.env()),
        has_bucket_(options.has_value()),
        secrets_(env_, manager.keys, options),
        removals_(context_, std::move(options)) {
    manager.commands.router.on(kBackupJobsChanged,
                               std::bind_front(&BackupDispatcher::hear_of_jobs, this));
    if (has_bucket_) context_.announce_backups = std::bind_front(&BackupDispatcher::announce, this);
  }

  Task<> run() {
    TaskGroup beside(env_);
    if (has_bucket_)
      beside.spawn(removals_.keep_up([this] { return manager_.leads(kBackupWork); }));
    for (;;) {
      std::erase_if(running_, [](const auto& each) { return each.second.task.empty(); });
      if (env_.now() >= next_look_) {
        next_look_ = env_.now() + (has_bucket_ ? kBetweenLooks : kBetweenLooksWithNoBucket);
        co_await attempt(look());
        continue;
      }
      start_jobs();
      co_await wake_.wait_until(next_look_);
      co_await env_.yield();
    }
  }

 private:
  struct Running {
    Running(Env& env, LayerId job, std::string name)
        : layer(job), host(std::move(name)), task(env) {}

    LayerId layer;
    std::string host;
    bool is_ending = false;
    TaskGroup task;
  };

  void look_soon() {
    next_look_ = env_.now();
    wake_.notify_all();
  }

  Task<pb::BackupNotice> hear_of_jobs(pb::BackupNotice notice) {
    look_soon();
    co_return notice;
  }

  // Its loss only costs time.
  Task<> tell(std::string address, rpc::Method<pb::BackupNotice, pb::BackupNotice> method,
              LayerId layer = 0) {
    pb::BackupNotice notice;
    notice.set_layer(layer);
    co_await attempt(context_.network.peer(address).call(method, notice, 2s));
  }

  void announce() {
    look_soon();
    for (const manager::Peers::Peer& peer : manager_.peers.all()) {
      if (peer.up && &peer != &manager_.peers.self()) {
        telling_.spawn(tell(peer.address, kBackupJobsChanged));
      }
    }
  }

  Task<> look() {
    if (!manager_.leads(kBackupWork)) {
      running_.clear();
      queue_ = JobQueue(env_);
      co_return;
    }
    pace_.observe();
    co_await queue_.refresh(context_.meta);
    std::erase_if(running_, [this](const auto& each) {
      const bool is_cancelled = !each.second.is_ending && !queue_.find(each.second.layer);
      if (is_cancelled) stop_on_host(each.second);
      return is_cancelled;
    });
    start_jobs();
    co_await publish_trouble();
  }

  Task<> publish_trouble() {
    meta::Reader reader(context_.meta);
    const auto [stored, revision] = (co_await reader.get(meta::backup_trouble_key()))
                                        .value_or(meta::Versioned<pb::BackupTrouble>());
    const pb::BackupTrouble trouble = queue_.trouble();
    if (stored.SerializeAsString() == trouble.SerializeAsString()) co_return;
    meta::Transaction transaction(context_.meta);
    transaction.expect(meta::backup_trouble_key(), revision);
    transaction.put(meta::backup_trouble_key(), trouble);
    co_await transaction.commit();
  }

  void stop_on_host(const Running& running) {
    telling_.spawn(tell(address_of(running.host), kStopBackup, running.layer));
  }

  // Where no host may do the work, the managers stand in for them. Those go by their addresses.
  std::vector<std::string> workers() const {
    try {
      return hosts_for_bucket(context_);
    } catch (const Error&) {
      std::vector<std::string> managers;
      for (const manager::Peers::Peer& peer : manager_.peers.all()) {
        if ((peer.up && peer.fit) || &peer == &manager_.peers.self())
          managers.push_back(peer.address);
      }
      return managers;
    }
  }

  std::string address_of(const std::string& worker) const {
    const pb::Host* host = context_.roster.host(worker);
    return host == nullptr ? worker : host->address();
  }

  void start_jobs();
  Task<> run_job(pb::BackupJob job, Running& running);
  Task<> carry_out(const pb::BackupJob& job, Running& running);
  Task<pb::BackupReport> have_written(pb::BackupOrder& order, Running& running);
  Task<> note_failure(Running& running, std::string why);

  manager::ServiceParts& manager_;
  manager::Context& context_;
  Env& env_;
  const bool has_bucket_;
  OrderSecrets secrets_;
  RemovalNotes removals_;
  Pace pace_{context_};
  JobQueue queue_{env_};
  Time next_look_{};
  Condition wake_;
  int failures_in_a_row_ = 0;
  Time last_start_{};
  size_t busy_hosts_ = 1;
  std::map<DiskId, Running> running_;
  TaskGroup telling_{env_};
};

void BackupDispatcher::start_jobs() {
  if (queue_.empty()) return;
  std::map<std::string, size_t> loads;
  for (std::string& host : workers()) loads[std::move(host)] = 0;
  for (const auto& [disk, each] : running_) {
    if (loads.contains(each.host)) ++loads[each.host];
  }
  const size_t most = pace_.most_jobs(loads.size());
  queue_.visit_due(env_.now(), [&](JobQueue::Job& job) {
    const bool is_too_soon =
        failures_in_a_row_ >= kFailuresToSlowDown && env_.now() < last_start_ + 900ms;
    if (running_.size() >= most || is_too_soon) return false;
    if (running_.contains(job.record.disk())) return true;
    auto host = loads.find(job.record.host());
    if (host == loads.end() || host->first == job.failed_on) {
      host = std::ranges::min_element(loads, {}, [&](const auto& each) {
        return std::tuple(each.first == job.failed_on, each.second,
                          mix(std::hash<std::string>()(each.first), job.record.disk()));
      });
    }
    ++host->second;
    last_start_ = env_.now();
    Running& running =
        running_.try_emplace(job.record.disk(), env_, job.record.layer(), host->first)
            .first->second;
    running.task.spawn(run_job(job.record, running));
    return true;
  });
  const auto is_busy = [](const auto& each) { return each.second > 0; };
  busy_hosts_ = std::max<size_t>(std::ranges::count_if(loads, is_busy), 1);
}

Task<> BackupDispatcher::run_job(pb::BackupJob job, Running& running) {
  if (const Result<> done = co_await attempt(carry_out(job, running)); !done) {
    co_await attempt(note_failure(running, done.error().what()));
  }
  wake_.notify_all();
}

Task<> BackupDispatcher::note_failure(Running& running, std::string why) {
  ++failures_in_a_row_;
  JobQueue::Job* job = queue_.find(running.layer);
  if (job == nullptr) co_return;
  job->failed_on = running.host;
  job->asked = env_.now();
  // One failure may be that host's, or that moment's.
  if (job->failures++ == 0) co_return;
  if (why != job->record.trouble()) {
    spdlog::warn("the backup of snapshot {} of disk {:016x} has failed: {}", job->record.snapshot(),
                 job->record.disk(), why);
  }
  job->not_before =
      env_.now() + std::min<Duration>(kLongestRest, 1s * (1 << std::min(job->failures - 2, 6)));
  co_await change_job(context_, running.layer, [&](pb::BackupJob& record) {
    record.set_trouble(why);
    record.clear_host();
  });
  look_soon();
}

Task<> BackupDispatcher::carry_out(const pb::BackupJob& job, Running& running) {
  // The queue may be behind, and a point that has been removed since must not come back.
  meta::Reader reader(context_.meta);
  if (!co_await reader.get(meta::backup_jobs() / job.layer())) co_return queue_.erase(job.layer());
  std::optional<JobPlan> plan = co_await plan_job(context_, job);
  pb::BackupReport report;
  if (plan && plan->image_job && queue_.find(plan->image_job->layer()) != nullptr) {
    report.set_state(pb::BackupReport::LACKS_IMAGE);
  } else if (plan) {
    const JobQueue::Job* queued = queue_.find(job.layer());
    const Time asked = queued == nullptr ? env_.now() : queued->asked;
    co_await secrets_.add_to(plan->order, asked);
    report = co_await have_written(plan->order, running);
    if (report.state() == pb::BackupReport::WHOLE) co_await removals_.cover(job, asked);
    // What its removal has caused is no trouble.
    if (report.state() == pb::BackupReport::FAILED) plan = co_await plan_job(context_, job);
  }
  if (plan && report.state() == pb::BackupReport::FAILED) {
    throw Error(Code::kUnavailable, "on {}: {}", running.host, report.failure());
  }
  if (report.state() == pb::BackupReport::LACKS_IMAGE) {
    pb::BackupJob& image = plan.value().image_job.value();
    if (queue_.find(image.layer()) == nullptr) {
      co_await add_job(context_, image);
      queue_.add(image);
    }
    if (JobQueue::Job* waiting = queue_.find(job.layer())) {
      waiting->awaited_image = image.layer();
      waiting->asked = env_.now();
    }
    co_return;
  }
  running.is_ending = true;
  co_await (plan ? finish_job(context_, job, plan->order, report)
                 : drop_job(context_, job.layer()));
  queue_.erase(job.layer());
  if (plan) failures_in_a_row_ = 0;
}

// It stays with its host while that serves, since the host may still be at work.
Task<pb::BackupReport> BackupDispatcher::have_written(pb::BackupOrder& order, Running& running) {
  Time next_note = env_.now() + kBetweenProgressNotes / 4;
  for (Time answered = env_.now();;) {
    Result<pb::BackupReport> report = pb::BackupReport();
    try {
      const std::vector<std::string> hosts = workers();
      if (std::ranges::count(hosts, running.host) == 0) {
        stop_on_host(running);
        running.host = hosts[env_.random() % hosts.size()];
      }
      pace_.observe();
      order.set_bytes_per_second(pace_.bytes_per_second() / busy_hosts_);
      report = co_await context_.network.peer(address_of(running.host)).call(kBackUp, order, 3s);
    } catch (const Error& error) {
      if (env_.now() > answered + kPatienceWithHosts) throw;
      report = std::unexpected(error);
    }
    if (!report) {
      co_await env_.sleep(200ms);
      continue;
    }
    if (report->state() != pb::BackupReport::RUNNING) co_return std::move(*report);
    if (env_.now() >= next_note) {
      co_await attempt(change_job(context_, running.layer, [&](pb::BackupJob& job) {
        job.set_host(running.host);
        if (report->done_bytes() > job.done_bytes()) job.clear_trouble();
        job.set_done_bytes(report->done_bytes());
        job.set_total_bytes(report->total_bytes());
      }));
      next_note = env_.now() + kBetweenProgressNotes;
    }
    answered = env_.now();
  }
}

}  // namespace

Task<> dispatch_backups(std::optional<bucket::Options> options, manager::ServiceParts& manager) {
  if (options) options->patience = std::min(options->patience, kMostPatience);
  BackupDispatcher dispatcher(std::move(options), manager);
  manager::Context& context = manager.commands.context;
  TaskGroup worker(context.env());
  worker.spawn(make_backups({context.network, context.overview.directory(), context.meta},
                            manager.commands.router));
  co_await dispatcher.run();
}

}  // namespace millpond::offsite
