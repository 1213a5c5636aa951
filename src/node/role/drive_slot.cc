#include "node/role/drive_slot.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/away.h"
#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

namespace millpond::node {
namespace {

// Before a drive that has failed is tried. It doubles, since each failure starts a rebuild.
constexpr Duration kLeastRecoveryPause = 30s;
constexpr Duration kMostRecoveryPause = 1h;
constexpr Duration kRecoveryLookEvery = 5s;

template <class Report>
bool shows_failure(const Report& report) {
  return !report.failure().empty() || report.drive().stalled();
}

pb::StoppedDrive::Awaited awaited_for(Error::Reason reason) {
  switch (reason) {
    case Error::Reason::kBlankLog:
      return pb::StoppedDrive::LOG;
    case Error::Reason::kBlankPool:
      return pb::StoppedDrive::POOL;
    case Error::Reason::kUnmounted:
      return pb::StoppedDrive::FILE_SYSTEM;
    default:
      return pb::StoppedDrive::NOTHING;
  }
}

}  // namespace

DriveSlot::DriveSlot(const Surroundings& surroundings, DriveOptions options, uint32_t number,
                     Threads threads, Condition& stopped)
    : surroundings_(surroundings),
      options_(std::move(options)),
      number_(number),
      recoveries_(kLeastRecoveryPause, kMostRecoveryPause),
      task_(surroundings.env) {
  task_.spawn(keep_running(threads, stopped));
}

// Without the metadata, a start would only end what its log and its pool still serve.
Task<bool> DriveSlot::could_join_again() {
  if (!co_await run_->drive.works_again()) co_return false;
  meta::Reader reader = meta::Reader::certain(surroundings_.uplink.meta());
  co_return (co_await reader.get(meta::cluster_key())).has_value();
}

// What a failed sync has dropped is unknown, so only a start can make the drive count again.
Task<> DriveSlot::await_recovery() {
  Env& env = surroundings_.env;
  const Time started = env.now();
  while (run_->failure.empty()) {
    co_await env.sleep(kRecoveryLookEvery);
    if (run_->drive.is_registered()) is_recovering_ = false;
  }
  if (env.now() > started + kMostRecoveryPause) recoveries_.reset();
  co_await env.sleep(recoveries_.next());
  while (!(co_await attempt(could_join_again())).value_or(false)) {
    co_await env.sleep(kRecoveryLookEvery);
  }
}

// Of that run of the drive. Nothing if the cluster does not list the drive.
std::optional<bool> DriveSlot::is_away(const pb::Node& record) const {
  const pb::NodeView* listed = surroundings_.uplink.directory().node(record.id());
  if (listed == nullptr) return std::nullopt;
  return listed->node().boot() == record.boot() && meta::is_away(listed->node());
}

// A failed drive goes on serving reads, since it may have a last copy. Its open files keep it from
// being unmounted, so `node away` stops it.
Task<> DriveSlot::await_release() {
  while (run_->failure.empty() || !is_away(run_->drive.record()).value_or(false)) {
    co_await surroundings_.uplink.directory().changed().wait();
  }
  run_->is_released = is_recovering_ = true;
  throw Error(Code::kUnavailable, "{}; its files are closed while it is away", run_->failure);
}

// Returns if the drive has failed, and works again.
Task<> DriveSlot::run_once(Threads threads) {
  if (const auto& check = surroundings_.options.before_opening) co_await check(options_);
  const Promise<> ended;
  TaskGroup tasks(surroundings_.env);
  tasks.spawn(relay(run_->drive.run(threads.log, threads.pool), ended));
  tasks.spawn(relay(await_recovery(), ended));
  tasks.spawn(relay(await_release(), ended));
  co_await ended.get();
}

Task<> DriveSlot::keep_running(Threads threads, Condition& stopped) {
  Env& env = surroundings_.env;
  for (Backoff backoff(100ms, 5s);; co_await backoff.wait(env)) {
    run_ = std::make_unique<Run>(surroundings_, options_, number_);
    const Result<> result = co_await attempt(run_once(threads));
    if (result) {
      probe("node.drive_recovered");
      spdlog::warn("drive {} works again, and is started again", options_.name);
      is_recovering_ = true;
      error_.reset();
      run_.reset();
      continue;
    }
    const Error* before = stopped_by();
    if (before == nullptr || before->what() != std::string_view(result.error().what())) {
      probe("node.drive_stopped");
      spdlog::error("drive {} has stopped: {}", options_.name, result.error().what());
    }
    const bool is_released = run_->is_released;
    const pb::Node record = run_->drive.record();
    run_.reset();
    error_.emplace(result.error());
    stopped.notify_all();
    // One that is removed meanwhile must not join again by itself.
    while (is_released && is_away(record).value_or(true)) {
      co_await surroundings_.uplink.directory().changed().wait();
    }
  }
}

const Error* DriveSlot::stopped_by() const {
  return error_ && !(run_ && run_->drive.is_registered()) ? &*error_ : nullptr;
}

bool DriveSlot::has_failed() const { return run_ ? run_->log_failed || run_->pool_failed : true; }

void DriveSlot::ask(const std::shared_ptr<Round>& round) {
  if (!run_) return;
  run_->log.ask(run_->drive.log_report(), round);
  run_->pool.ask(run_->drive.pool_report(), round);
}

// The first reports go where every version of the manager looks for them.
void DriveSlot::report(pb::Heartbeat& heartbeat, bool with_pool) {
  const Error* failure = run_ ? run_->drive.obstacle() : nullptr;
  if (failure == nullptr) failure = stopped_by();
  if (failure != nullptr) {
    pb::StoppedDrive& stopped = *heartbeat.add_stopped_drives();
    stopped.set_name(options_.name);
    stopped.set_path(options_.pool_path);
    stopped.set_failure(failure->what());
    stopped.set_awaited(awaited_for(failure->reason()));
  }
  if (!run_) return;
  if (std::optional<pb::LogReport> log = run_->log.take()) {
    run_->log_failed = shows_failure(*log);
    if (run_->failure.empty()) run_->failure = log->failure();
    *(heartbeat.has_log() ? heartbeat.add_more_logs() : heartbeat.mutable_log()) = std::move(*log);
  }
  if (std::optional<pb::PoolReport> pool = run_->pool.take(); pool && with_pool) {
    run_->pool_failed = shows_failure(*pool);
    if (run_->failure.empty()) run_->failure = pool->failure();
    *(heartbeat.has_pool() ? heartbeat.add_more_pools() : heartbeat.mutable_pool()) =
        std::move(*pool);
  }
}

}  // namespace millpond::node
