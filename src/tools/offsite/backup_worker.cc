#include "tools/offsite/backup_worker.h"

#include <spdlog/spdlog.h>

#include "tools/offsite/point_writer.h"

namespace millpond::offsite {
namespace {

constexpr Duration kLongestAnswer = 250ms;

// It belongs to the loop for backups.
class BackupWorker {
 public:
  static Task<> serve(Remote<BackupWorker> remote, cluster::Workplace place) {
    give_way_to_loops();
    BackupWorker worker(place);
    const Remote<BackupWorker>::Home home(remote, worker.env_, worker);
    for (;;) {
      co_await worker.ordered_.wait();
      while (!worker.running_.empty()) {
        co_await worker.env_.sleep(1s);
        std::erase_if(worker.running_,
                      [&](const auto& each) { return each.second->lapses < worker.env_.now(); });
      }
    }
  }

  Task<pb::BackupReport> obey(pb::BackupOrder order) {
    const LayerId layer = order.snapshot().layer();
    tools_.bytes_per_second = order.bytes_per_second();
    std::shared_ptr<Backup>& known = running_[layer];
    // The disk may have been renamed since another manager's order.
    if (!known || known->disk != order.point().name().disk()) {
      known = std::make_shared<Backup>(env_, order.point().name().disk());
      known->task.spawn(write(std::move(order), *known));
    }
    const std::shared_ptr<Backup> backup = known;
    backup->lapses = env_.now() + kOrderLife;
    ordered_.notify_all();
    const auto is_running = [&] { return backup->report.state() == pb::BackupReport::RUNNING; };
    if (is_running()) co_await backup->ended.wait_until(env_.now() + kLongestAnswer);
    if (!is_running() && running_.contains(layer) && running_[layer] == backup) stop(layer);
    co_return backup->report;
  }

  void stop(LayerId layer) { running_.erase(layer); }

 private:
  struct Backup {
    Backup(Env& env, std::string name) : disk(std::move(name)), task(env) {}

    std::string disk;
    Time lapses{};
    pb::BackupReport report;
    Condition ended;
    TaskGroup task;
  };

  explicit BackupWorker(cluster::Workplace place)
      : env_(place.meta.env), tools_{{place.network, place.directory, place.meta}} {}

  Task<> write(pb::BackupOrder order, Backup& backup) {
    PointWriter writer(tools_, std::move(order), backup.report);
    if (const Result<> done = co_await attempt(writer.run()); !done) {
      backup.report.set_state(pb::BackupReport::FAILED);
      backup.report.set_failure(done.error().what());
    }
    backup.ended.notify_all();
  }

  Env& env_;
  WriterTools tools_;
  Condition ordered_;
  std::map<LayerId, std::shared_ptr<Backup>> running_;
};

}  // namespace

Task<> make_backups(cluster::Workplace host, rpc::Router& router) {
  Env& env = host.meta.env;
  const Remote<BackupWorker> worker;
  const Promise<> needed;
  router.on(kBackUp, [&](pb::BackupOrder order) {
    needed.set();
    return worker.call_once_served(
        env, [order = std::move(order)](BackupWorker& there) { return there.obey(order); });
  });
  router.on(kStopBackup, [&](const pb::BackupNotice& notice) {
    return worker.call(env, [notice](BackupWorker& there) {
      there.stop(notice.layer());
      return notice;
    });
  });
  co_await needed.get();

  const Remote<meta::Store> store;
  const Remote<meta::Store>::Home home(store, env, host.meta.store);
  for (;; co_await env.sleep(1s)) {
    const Promise<> failure;
    cluster::DataThread thread(host.network, "backups", store, failure);
    TaskGroup beside(env);
    beside.spawn(relay(thread.show(host.directory), failure));
    beside.spawn(relay(thread.run(std::bind_front(BackupWorker::serve, worker)), failure));
    if (const auto ended = co_await attempt(failure.get()); !ended) {
      spdlog::error("the thread for backups cannot run: {}", ended.error().what());
    }
  }
}

}  // namespace millpond::offsite
