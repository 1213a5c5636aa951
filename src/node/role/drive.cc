#include "node/role/drive.h"

#include <spdlog/spdlog.h>

#include "node/log/service.h"
#include "node/pool/service.h"
#include "node/pool/store.h"
#include "node/role/blank_log.h"
#include "node/role/division.h"
#include "node/role/early_copy.h"
#include "node/role/inheritance.h"
#include "node/role/ports.h"
#include "node/role/succession.h"
#include "node/role/witness.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/memo.h"
#include "protocol/cluster/serials.h"
#include "protocol/log/protocol.h"
#include "protocol/meta/removed_nodes.h"
#include "runtime/base/probe.h"

namespace millpond::node {
namespace {

// At the metadata, before a stop. The managers may be stopping too.
constexpr Duration kLastLook = 200ms;
// A drive that is up alone may release nothing, and must register all the same.
constexpr Duration kCatchUpPatience = 500ms;
constexpr Duration kBlankLogPause = 250ms;

Task<pb::Memo> show_memo(const cluster::Directory& directory, pb::Memo /*question*/) {
  pb::Memo memo;
  memo.set_cluster(directory.view().cluster());
  memo.set_last_leap(directory.view().leap());
  memo.set_forced(cluster::last_forced(directory.view().revocations()));
  co_return memo;
}

BootId draw_boot(Env& env) {
  BootId boot(log::kBootIdBytes, '\0');
  for (char& byte : boot) byte = static_cast<char>(env.random());
  return boot;
}

// A drive that is one device, on the main thread.
struct Divided {
  Task<uint64_t> audit() const { return audit_label(*device, label); }

  std::unique_ptr<File> device;
  Bytes label;
};

}  // namespace

struct OpenLog {
  logstore::Service& service;
  std::string address;
  meta::Client meta;
};

struct OpenPool {
  poolstore::Service& service;
  std::string address;
  Witness& witness;
  const cluster::Directory& directory;
};

// What the drive's threads know of it. Each has a copy.
struct Drive::Plan {
  std::unique_ptr<Listener> listen(Env& env, const std::string& address, uint32_t which) const {
    if (!address.empty()) return env.listen(address);
    return listen_in_run(env, first_port, kMaxShards + 2 * number + which);
  }

  Task<uint64_t> audit_log_and_label(Env& env) const {
    const uint64_t in_log =
        co_await log.call(env, [](OpenLog& open) { return open.service.audit(); });
    if (!divided) co_return in_log;
    co_return in_log + co_await divided->call(env, [](Divided& whole) { return whole.audit(); });
  }

  Task<> await_unneeded(Env& env, NodeId id) const {
    return uplink.call(env,
                       [id](cluster::Uplink& there) { return outlast_former_pool(there, id); });
  }

  logstore::OverflowPool overflow_pool(Env& env) const {
    const auto put = [this, &env](const Bytes& batch, uint64_t owed_bytes) {
      return pool.call(env, [=](OpenPool& open) {
        return open.service.store().put_overflow(batch, owed_bytes);
      });
    };
    const auto read = [this, &env](uint64_t batch, uint64_t offset, uint64_t size) {
      return pool.call(env, [=](OpenPool& open) {
        return open.service.store().read_overflow(batch, offset, size);
      });
    };
    const auto erase = [this](uint64_t batch) {
      pool.tell([=](OpenPool& open) { open.service.store().erase_overflow(batch); });
    };
    return {overflow_batches, put, read, erase};
  }

  DriveOptions options;
  uint32_t number;
  BootId boot;
  std::string first_port;
  uint64_t destage_limit;
  shard::Shards shards;
  Remote<OpenLog> log;
  Remote<OpenPool> pool;
  admission::ByteCount small_records{};
  Remote<logstore::Lender> lender{};
  Remote<cluster::Uplink> uplink{};
  std::optional<Remote<Divided>> divided{};
  Witness::Cleared cleared = std::make_shared<std::atomic<bool>>();
  logstore::Pins pins{};                     // known once the pool is open
  uint64_t pool_salt = 0;                    // likewise
  std::vector<uint64_t> overflow_batches{};  // likewise
};

namespace {

// Without managers the view is old, so those that it calls down are asked too, but last.
std::vector<std::string> other_logs(const OpenPool& pool) {
  std::vector<std::string> addresses;
  for (const bool up : {true, false}) {
    for (const pb::NodeView& each : pool.directory.view().nodes()) {
      if (each.up() == up && each.node().id() != pool.service.id())
        addresses.push_back(each.node().log_address());
    }
  }
  return addresses;
}

// A drive waits for a view of the cluster, which managers with another key never give.
Task<> fail_if_refused(meta::Client meta) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  const auto read = co_await attempt(reader.get(meta::cluster_key()));
  if (!read && read.error().code() == Code::kDenied) throw Error(read.error());
}

// Owners from before the log's start name another boot, and are shut out by that.
Task<> fence_after_leaps(Env& env, cluster::Directory& directory, Remote<OpenLog> log) {
  while (directory.view().copies() == 0) co_await directory.changed().wait();
  for (uint32_t leap = directory.view().leap();;) {
    while (directory.view().leap() == leap) co_await directory.changed().wait();
    leap = directory.view().leap();
    const auto fence = [leap](OpenLog& open) { return open.service.fence_before(leap, open.meta); };
    while (!co_await attempt(log.call_once_served(env, fence))) co_await env.sleep(100ms);
  }
}

// It commits, so it waits until the drive has found the metadata to be current.
Task<> free_former_blocks(Env& env, cluster::Uplink& uplink, const Drive& drive,
                          Remote<OpenLog> log) {
  const auto keeps = [](OpenLog& open) { return open.service.keeps_former_blocks(); };
  while ((co_await attempt(log.call_once_served(env, keeps))).value_or(false)) {
    while (!drive.is_registered()) co_await env.sleep(kBlankLogPause);
    co_await outlast_former_pool(uplink, drive.record().id());
    probe("node.former_pool_outlasted");
    co_await attempt(
        log.call(env, [](OpenLog& open) { return open.service.free_former_blocks(); }));
  }
}

Task<> allocate_for_log(Env& env, poolstore::Store& store, Remote<OpenLog> log) {
  const auto ask = [](OpenLog& open) { return open.service.debt_and_capacity(); };
  for (;; co_await env.sleep(500ms)) {
    if (const auto told = co_await attempt(log.call_once_served(env, ask)))
      store.allocate_for_log(told->first, told->second);
  }
}

// It ends with the log, which is then the one to say why.
Task<> wipe_once_hosts_pack(Env& env, cluster::Directory& directory, Remote<OpenLog> log) {
  while (directory.view().level() < cluster::kOldestLevel) co_await directory.changed().wait();
  co_await attempt(
      log.call_once_served(env, [](OpenLog& open) { return open.service.keep_wiped(); }));
}

}  // namespace

Drive::Drive(const Surroundings& surroundings, DriveOptions options, uint32_t number)
    : surroundings_(surroundings),
      env_(surroundings.env),
      options_(std::move(options)),
      number_(number) {
  record_.set_name(options_.name);
  record_.set_boot(draw_boot(env_));
  record_.set_domain(surroundings.options.domain);
  record_.set_machine(surroundings.options.name);
  record_.set_drive(options_.pool_path);
  record_.set_level(cluster::kOwnLevel);
  for (const std::string& address : surroundings.shard_addresses) {
    record_.add_shard_addresses(address);
  }
}

Task<> Drive::serve_log(const Plan& plan, NodeId id, Workplace place) {
  Env& env = place.network.env();
  ClearedStore store(place.meta.store, plan.cleared);
  const auto service = co_await logstore::Service::open(
      place.network, {.path = plan.options.log_path,
                      .size_if_new = plan.options.log_bytes,
                      .node = id,
                      .boot = plan.boot,
                      .small_records = plan.small_records,
                      .pins = plan.pins,
                      .pool_salt = plan.pool_salt,
                      .lender = plan.lender,
                      .other_logs = [&] { return plan.pool.call(env, other_logs); },
                      .overflow = plan.overflow_pool(env)});
  std::unique_ptr<Listener> listener = plan.listen(env, plan.options.log_address, 0);
  OpenLog open{*service, listener->address(), {env, store}};
  const Remote<OpenLog>::Home home(plan.log, env, open);
  // Nodes that keep a later copy of the metadata take no other until `resume-deletion` has fenced.
  ClearedStore uncopied(place.meta.store, plan.cleared, /*needs_copy=*/false);
  co_await service->serve(std::move(listener), open.meta, meta::Client{env, uncopied});
}

Task<> Drive::serve_pool(const Plan& plan, Workplace place) {
  Env& env = place.network.env();
  const Remote<poolstore::Reads> reads;
  ClearedStore store(place.meta.store, plan.cleared);
  const auto service = co_await poolstore::Service::open(
      place.network,
      {.path = plan.options.pool_path,
       .size_if_new = plan.options.pool_bytes,
       .pace = {.limit = plan.destage_limit, .small_records = plan.small_records},
       .id_if_new = std::bind_front(inherit_id, std::ref(place.network), place.meta, plan.options),
       .shards = plan.shards.reader(env),
       .cache = std::bind_front(&shard::Shards::offer, plan.shards),
       .reads = reads,
       .lender = plan.lender,
       .log_path = plan.options.log_path,
       .audit_rest = [&] { return plan.audit_log_and_label(env); },
       .await_unneeded = [&](NodeId id) { return plan.await_unneeded(env, id); }},
      plan.boot);
  const shard::Shards::Attachment attachment(plan.shards, {.node = service->id(),
                                                           .boot = plan.boot,
                                                           .pool_path = plan.options.pool_path,
                                                           .log_path = plan.options.log_path,
                                                           .store = reads});
  std::unique_ptr<Listener> listener = plan.listen(env, plan.options.pool_address, 1);
  history::Copy copy(env, service->store());
  Witness witness(service->drive(), copy, place.meta, plan.cleared);
  co_await witness.recall();
  // Opening the log raises its format, and another cluster could then not take the drive back.
  if (service->has_older_format()) co_await service->join(place.directory);
  OpenPool open{*service, listener->address(), witness, place.directory};
  const Remote<OpenPool>::Home home(plan.pool, env, open);
  co_await serve_only_copy(place.network, *listener, copy, place.directory);
  require_own_pool(place.directory, service->id(), plan.options.name);
  // Until the witness runs, the log releases nothing, and the drive does not register.
  co_await service->join(place.directory);
  TaskGroup witnessing(env);
  witnessing.spawn(witness.run());
  if (plan.options.allocates_for_log)
    witnessing.spawn(allocate_for_log(env, service->store(), plan.log));
  co_await service->serve(
      std::move(listener), place.directory, {env, store}, [&](rpc::Router& router) {
        witness.route(router);
        copy.route(router);
        router.on(cluster::kShowMemo, std::bind_front(show_memo, std::cref(place.directory)));
      });
}

Task<> Drive::run(DataThread& log_thread, DataThread& pool_thread) {
  Plan plan{.options = options_,
            .number = number_,
            .boot = record_.boot(),
            .first_port = surroundings_.options.address,
            .destage_limit = surroundings_.options.destage_limit,
            .shards = surroundings_.shards,
            .log = log_,
            .pool = pool_};
  Divided whole;
  std::optional<Remote<Divided>::Home> home;
  if (options_.log_path == options_.pool_path) {
    whole.device = co_await env_.open(options_.pool_path, options_.log_bytes + options_.pool_bytes);
    const Division division =
        co_await divide(*whole.device, options_.pool_path, options_.log_bytes);
    whole.label = division.label;
    home.emplace(plan.divided.emplace(), env_, whole);
    plan.options.log_path = division.log_path;
    plan.options.pool_path = division.pool_path;
    options_.note_size("log_size", options_.log_path, options_.log_bytes, division.log_bytes);
  }
  co_await refuse_pool_of_another(surroundings_, plan.options);
  co_await await_mounts(plan);
  if (!options_.unmet.empty()) spdlog::warn("drive {}: {}", options_.name, options_.unmet);
  record_.set_unmet(options_.unmet);
  const Remote<cluster::Uplink>::Home uplink(plan.uplink, env_, surroundings_.uplink);
  std::vector<Task<>> tasks;
  tasks.push_back(pool_thread.run(std::bind_front(serve_pool, plan)));
  tasks.push_back(follow_pool(plan, log_thread));
  tasks.push_back(fail_if_refused(surroundings_.uplink.meta()));
  co_await run_all(env_, std::move(tasks));
}

void Drive::note_obstacle(Error::Reason reason, const std::string& why) {
  if (!obstacle_ || why != obstacle_->what())
    spdlog::warn("drive {} waits, since {}", options_.name, why);
  obstacle_ = Error(Code::kUnavailable, "{}", why).because(reason);
}

Task<bool> Drive::await_log(const Plan& plan) {
  if (options_.log_path == options_.pool_path) co_return true;
  const auto listen = [&] { return plan.listen(env_, options_.pool_address, 1); };
  const auto on_wait = [this] {
    if (!obstacle_) probe("node.waited_for_log");
    note_obstacle(Error::Reason::kBlankLog,
                  fmt::format("its log {} is blank, and its pool has been in use: mount the log or "
                              "put it back, or if it is gone for good run "
                              "`millpond node replace {}`",
                              options_.log_path, options_.name));
  };
  const bool may_open =
      co_await outlast_blank_log({surroundings_.network, surroundings_.uplink.meta(), options_,
                                  listen, on_wait, unopened_pool_});
  unopened_pool_.Clear();
  co_return may_open;
}

// A blank file is not kept open meanwhile, so a late mount is found.
Task<> Drive::await_mounts(const Plan& plan) {
  for (;;) {
    const std::string why = co_await obstacle_to_blank_pool(surroundings_, record_, plan.options);
    if (!why.empty()) {
      if (!obstacle_) probe("node.waited_for_pool");
      note_obstacle(Error::Reason::kBlankPool, why);
      co_await env_.sleep(kBlankLogPause);
    } else if (co_await await_log(plan)) {
      break;
    }
  }
  obstacle_.reset();
}

// The pool is opened first, because it holds the drive's id, and says what the log must keep.
Task<> Drive::follow_pool(Plan plan, DataThread& log_thread) {
  auto [id, address, pins, salt, batches] =
      co_await pool_.call_once_served(env_, [](OpenPool& pool) {
        return std::tuple(pool.service.id(), pool.address, pool.service.pins(), pool.service.salt(),
                          pool.service.store().overflow_batches());
      });
  plan.pins = std::move(pins);
  plan.pool_salt = salt;
  plan.overflow_batches = std::move(batches);
  record_.set_id(id);
  record_.set_pool_address(address);
  std::vector<Task<>> tasks;
  tasks.push_back(log_thread.run(std::bind_front(serve_log, std::move(plan), id)));
  tasks.push_back(announce());
  tasks.push_back(free_former_blocks(env_, surroundings_.uplink, *this, log_));
  tasks.push_back(fence_after_leaps(env_, surroundings_.uplink.directory(), log_));
  tasks.push_back(wipe_once_hosts_pack(env_, surroundings_.uplink.directory(), log_));
  co_await run_all(env_, std::move(tasks));
}

Task<> Drive::announce() {
  record_.set_log_address(
      co_await log_.call_once_served(env_, [](OpenLog& log) { return log.address; }));
  // If the log or the pool ends meanwhile, it is its own error that should stop the drive.
  const auto cleared = [](OpenPool& pool) { return pool.witness.until_ready(); };
  while (!co_await attempt(pool_.call_once_served(env_, cleared))) co_await env_.sleep(1s);
  const auto catch_up = [](OpenLog& log) {
    return log.service.catch_up({log.meta.env, log.meta.store, kCatchUpPatience});
  };
  while (!co_await attempt(log_.call_once_served(env_, catch_up))) co_await env_.sleep(1s);
  co_await surroundings_.uplink.register_node(record_);
  registered_ = true;
  spdlog::info("node {} serves its log at {} and its pool at {}", record_.name(),
               record_.log_address(), record_.pool_address());
  co_await register_after_leaps();
}

// Metadata that has gone back may name an earlier run of this drive, or none.
Task<> Drive::register_after_leaps() {
  cluster::Directory& directory = surroundings_.uplink.directory();
  for (uint32_t leap = 0;;) {
    while (directory.view().leap() == leap) co_await directory.changed().wait();
    leap = directory.view().leap();
    const pb::NodeView* listed = directory.node(record_.id());
    if (listed != nullptr && listed->node().boot() == record_.boot()) continue;
    meta::Reader reader(surroundings_.uplink.meta(), meta::Urgency::kUrgent);
    const auto removed = co_await reader.get(meta::removed_nodes() / record_.name());
    if (removed && removed->record.boot() == record_.boot()) continue;
    spdlog::warn("the metadata has gone back, so node {} registers again", record_.name());
    co_await surroundings_.uplink.register_node(record_);
  }
}

Task<pb::LogReport> Drive::log_report() const {
  return log_.call(env_, [](OpenLog& log) { return log.service.report(); });
}

Task<> Drive::finish_settling() const {
  const auto look = [](OpenPool& pool) { return pool.witness.look(); };
  co_await attempt(with_timeout(env_, kLastLook, pool_.call(env_, look)));
  co_await pool_.call(env_, [](OpenPool& pool) { return pool.service.finish_settling(); });
}

Task<bool> Drive::works_again() const {
  const auto tries = [](auto& open) { return open.service.drive().works_again(); };
  co_return co_await pool_.call(env_, tries) && co_await log_.call(env_, tries);
}

Task<pb::PoolReport> Drive::pool_report() const {
  if (unopened_pool_.node() != 0) co_return unopened_pool_;
  co_return co_await pool_.call(env_, [](OpenPool& pool) {
    pb::PoolReport report = pool.service.report();
    *report.mutable_sight() = pool.witness.sight();
    report.set_address(pool.address);
    return report;
  });
}

}  // namespace millpond::node
