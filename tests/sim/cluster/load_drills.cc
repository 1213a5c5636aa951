#include "sim/cluster/load_drills.h"

#include <fmt/core.h>

#include "protocol/admin/methods.h"
#include "protocol/meta/keys.h"
#include "protocol/packing/piece.h"
#include "runtime/base/probe.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/crowd.h"
#include "sim/cluster/jitter.h"
#include "sim/cluster/tool.h"

namespace millpond::sim {
namespace {

// The pools are what gives out. All else follows from their speed, which keeps a drill cheap.
constexpr uint64_t kPoolSpeed = 8 * kMiB;
constexpr uint64_t kLogSpeed = 256 * kMiB;
// The least that a request waits for a silent node. Here that is more than a request takes.
constexpr Duration kHedgeDelay = 3ms;
constexpr uint64_t kLogBytes = 256 * kMiB;
constexpr uint32_t kWriteBytes = 32 * kKiB;

using Fault = std::function<void(World&, Member&)>;

class Score {
 public:
  explicit Score(const DrillOptions& given) : options(given) {}

  void at_most(std::string_view what, double figure, double most) {
    note(what, figure, figure <= most, "at most", most);
  }
  void at_least(std::string_view what, double figure, double least) {
    note(what, figure, figure >= least, "at least", least);
  }
  bool is_met() const { return met_; }

  const DrillOptions options;

 private:
  void note(std::string_view what, double figure, bool met, std::string_view how, double bound) {
    fmt::print("  {:<58} {:>9.3f}  {} {:.3f}{}\n", what, figure, how, bound, met ? "" : "  MISSED");
    met_ &= met != (!options.misses.empty() && what.starts_with(options.misses));
  }

  bool met_ = true;
};

Plan busy_plan(int nodes, int hosts, uint64_t log_bytes) {
  Plan plan{};
  plan.copies = 2;
  plan.nodes = nodes;
  plan.hosts = hosts;
  plan.managers = 1;
  plan.log_bytes = log_bytes;
  plan.pool_bytes = 4 * kGiB;
  plan.cache_bytes = 4 * kMiB;
  plan.host_bytes = 256 * kMiB;
  plan.repair_delay = 5s;
  return plan;
}

// A cluster with a crowd on it. Times count from the crowd's start.
class Trial {
 public:
  Trial(const Score& score, const Plan& drawn, const std::vector<Habit>& habits)
      : world(score.options.seed),
        plan_(drawn),
        by_second_(score.options.by_second),
        habits_(habits) {
    world.run(stage.process, await_health(stage));
    for (const Habit& habit : habits) world.run(stage.process, crowd_.add(habit));
    world.run_for(10s);
    for (const Member* node : stage.cluster.members(Role::kNode)) {
      node->log().on_durable = node->pool().on_durable = nullptr;
      node->log().write_speed = kLogSpeed;
      node->pool().write_speed = kPoolSpeed;
    }
    start_ = world.now();
    crowd_.start();
  }

  // The writes that the pools can take in a second.
  static double capacity(int nodes) {
    return static_cast<double>(kPoolSpeed) * nodes / 2 / (kWriteBytes * 1.03);
  }

  Member& node(size_t index) { return *stage.cluster.members(Role::kNode).at(index); }
  // The bytes that have come to all nodes.
  double intake() {
    uint64_t bytes = 0;
    for (const Member* node : stage.cluster.members(Role::kNode))
      bytes += node->process.downlink.carried();
    return static_cast<double>(bytes);
  }
  Duration now() const { return world.now() - start_; }
  void run_until(Duration time) {
    while (now() < time) {
      world.run_for(std::min<Duration>(1s, time - now()));
      if (by_second_) print_last_second();
    }
  }
  Tally writes(std::string_view habit, Duration from, Duration to) const {
    return crowd_.tally(habit, Crowd::kWrites, start_ + from, start_ + to);
  }
  Tally reads(std::string_view habit, Duration from, Duration to) const {
    return crowd_.tally(habit, Crowd::kReads, start_ + from, start_ + to);
  }
  double speed(std::string_view habit, Duration from, Duration to) const {
    return static_cast<double>(writes(habit, from, to).latencies.size()) / in_seconds(to - from);
  }
  Task<> restart(std::string habit, std::vector<size_t> hosts) {
    return crowd_.restart(std::move(habit), std::move(hosts));
  }
  pb::ClusterStatus status() {
    return world.run(stage.process, stage.admin.call(admin::kStatus, admin::health_request()));
  }

  World world;

 private:
  const Plan plan_;

 public:
  Stage stage{world, plan_};

 private:
  void print_last_second() {
    fmt::print("{:4} s", now() / 1s);
    for (const Habit& habit : habits_) {
      const Tally wrote = writes(habit.name, now() - 1s, now());
      fmt::print(" | {} {:5} p99 {:7.1f}", habit.name, wrote.latencies.size(),
                 in_ms(wrote.percentile(0.99)));
      if (habit.reads == 0) continue;
      const Tally read = reads(habit.name, now() - 1s, now());
      fmt::print(" reads {:5} p99 {:5.1f}", read.latencies.size(), in_ms(read.percentile(0.99)));
    }
    fmt::print("\n");
  }

  const bool by_second_;
  const std::vector<Habit> habits_;
  Crowd crowd_{stage};
  Duration start_{};
};

// Disks that ask for `load` times what `nodes` pools can take.
Habit asking(std::string name, size_t disks, double load, int nodes, double reads = 0) {
  return {std::move(name), disks, load * Trial::capacity(nodes) / static_cast<double>(disks), reads,
          kWriteBytes};
}

void kill_node(World& /*world*/, Member& node) { node.process.kill(); }

// The best that a node's fault can cost is what its death does. Hogs show the throughput, and a
// load that the others can carry shows the latency.
void drill_slow_node(Score& score, const Fault& slow_down) {
  constexpr int kNodes = 4;
  struct Outcome {
    double speed;
    double write_ms;
    double read_ms;
  };
  const auto outcome = [&](const Fault& fault) {
    Plan plan = busy_plan(kNodes, 6, kLogBytes);
    plan.repair_delay = 1h;
    Outcome found{};
    {
      Trial hogs(score, plan, {asking("hog", 60, 3, kNodes)});
      hogs.run_until(20s);
      fault(hogs.world, hogs.node(0));
      hogs.run_until(90s);
      found.speed = hogs.speed("hog", 35s, 90s);
    }
    Trial calm(score, plan, {asking("desktop", 60, 0.6, kNodes - 1, 10)});
    calm.run_until(10s);
    fault(calm.world, calm.node(0));
    calm.run_until(50s);
    found.write_ms = in_ms(calm.writes("desktop", 15s, 50s).percentile(0.99));
    found.read_ms = in_ms(calm.reads("desktop", 15s, 50s).percentile(0.99));
    return found;
  };
  const Outcome dead = outcome(kill_node);
  const Outcome slow = outcome(slow_down);
  score.at_least("writes a second, against those with the node dead", slow.speed, 0.9 * dead.speed);
  score.at_most("p99 of writes in ms, likewise", slow.write_ms, 1.1 * dead.write_ms);
  score.at_most("p99 of reads in ms, likewise", slow.read_ms, 1.1 * dead.read_ms);
}

Fault slower_drive(Drive& (Member::*which)(size_t) const, int times) {
  return [=](World& /*world*/, Member& node) {
    Drive& drive = (node.*which)(0);
    drive.write_speed /= times;
    for (Latency* latency : {&drive.read_latency, &drive.write_latency}) {
      *latency = {latency->least * times, latency->most * times};
    }
  };
}

void narrow_link(World& /*world*/, Member& node) {
  node.process.uplink.speed = node.process.downlink.speed = kPoolSpeed / 2;
}

// Runs on, and gives the part of the time in which `status` calls a node slow or lossy.
double part_named(Trial& trial, Duration until) {
  double polls = 0;
  double named = 0;
  for (; trial.now() < until; ++polls) {
    trial.run_until(trial.now() + 1s);
    named += std::ranges::any_of(trial.status().problems(), [](const auto& problem) {
      return problem.what().contains(" is slow") || problem.what().contains(" is lossy");
    });
  }
  return named / polls;
}

// Hosts spare the link at once, after which a small call passes it as quickly as any other.
void drill_naming(Score& score) {
  constexpr int kNodes = 4;
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes), {asking("desktop", 60, 0.6, kNodes - 1, 10)});
  score.at_most("the part of the time in which a sound node is named", part_named(trial, 10s), 0);
  narrow_link(trial.world, trial.node(0));
  trial.run_until(24s);
  score.at_least("and one whose link has been narrow for 15 s", part_named(trial, 75s), 1);
  trial.node(0).process.uplink.speed = trial.node(0).process.downlink.speed = 0;
  trial.run_until(90s);
  score.at_most("and one whose link has been mended for 15 s", part_named(trial, 100s), 0);
}

// With three nodes, the others have no pool to spare, and hosts try the slow one now and then.
void drill_slow_pool_of_three(Score& score) {
  constexpr int kNodes = 3;
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes), {asking("hog", 60, 3, kNodes)});
  trial.run_until(20s);
  slower_drive(&Member::pool, 10)(trial.world, trial.node(0));
  trial.run_until(35s);
  score.at_least("the part of the time in which it is named", part_named(trial, 240s), 0.9);
  Duration worst = 60s;
  for (Duration at = worst; at < 240s; at += 1s) {
    if (trial.speed("hog", at, at + 1s) < trial.speed("hog", worst, worst + 1s)) worst = at;
  }
  score.at_least("the worst second, as a part of what two pools can take",
                 trial.speed("hog", worst, worst + 1s) / Trial::capacity(kNodes - 1), 0.75);
}

// At 80% of what the others can carry, through the rebuilding of its copies.
void drill_stopped_node(Score& score, const Fault& stop) {
  constexpr int kNodes = 4;
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes), {asking("desktop", 60, 0.8, kNodes - 1, 20)});
  trial.run_until(20s);
  stop(trial.world, trial.node(0));
  trial.run_until(60s);
  for (const auto& [kind, tally] :
       {std::pair("writes", &Trial::writes), {"reads", &Trial::reads}}) {
    const Tally before = (trial.*tally)("desktop", 5s, 20s);
    Duration worst{};
    for (Duration at = 20s; at < 60s; at += 1s) {
      worst = std::max(worst, (trial.*tally)("desktop", at, at + 1s).percentile(0.99));
    }
    score.at_most(fmt::format("the worst second's p99 of {} in ms", kind), in_ms(worst),
                  in_ms(before.percentile(0.99) + std::max(before.percentile(0.99), kHedgeDelay)));
    score.at_most(fmt::format("the longest of the {} in ms", kind),
                  in_ms((trial.*tally)("desktop", 20s, 60s).longest()),
                  in_ms(before.longest() + 100ms));
  }
}

double worst_swing(const Trial& trial, std::string_view habit, Duration from, Duration to) {
  const double mean = trial.speed(habit, from, to);
  double worst = 0;
  for (Duration at = from; at < to; at += 1s) {
    worst = std::max(worst, std::abs(trial.speed(habit, at, at + 1s) / mean - 1));
  }
  return worst;
}

enum class Compressing : uint8_t { kNone, kHogs, kAll };

// Data compresses fourfold if at all, and logs and pools then have a quarter of their size and
// speed.
void drill_overload(Score& score, double load, Compressing compressing = Compressing::kNone) {
  constexpr int kNodes = 4;
  Habit hogs = asking("hog", 60, load, kNodes);
  Habit light = asking("light", 30, 0.1, kNodes, 10);
  hogs.compresses = compressing != Compressing::kNone;
  light.compresses = compressing == Compressing::kAll;
  const int shrinks_by = hogs.compresses ? 4 : 1;
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes / shrinks_by), {hogs, light});
  for (size_t i = 0; i < kNodes; ++i) trial.node(i).pool().write_speed /= shrinks_by;
  trial.run_until(100s);
  const double writes = trial.speed("hog", 40s, 100s) +
                        trial.speed("light", 40s, 100s) * (light.compresses ? 1 : shrinks_by);
  // Tables and maps do not shrink with the data.
  score.at_least("writes a second, as a part of what the pools can take",
                 writes / Trial::capacity(kNodes), hogs.compresses ? 0.931 : 0.95);
  score.at_least("Jain's index of the hogs", trial.writes("hog", 40s, 100s).fairness(), 0.98);
  score.at_most("p99 of light disks' writes in ms",
                in_ms(trial.writes("light", 0s, 100s).percentile(0.99)), 20);
  score.at_most("p99 of their reads in ms", in_ms(trial.reads("light", 0s, 100s).percentile(0.99)),
                20);
}

// Each disk has as much log and as much destage as 9,000 have from 512 MiB and 32 MiB/s.
void drill_crowd(Score& score, size_t scale) {
  constexpr int kNodes = 3;
  const uint64_t speed = 32 * kMiB / scale;
  const size_t disks = 9000 / scale;
  const double rate = 3.0 * static_cast<double>(speed) * kNodes / 2 / kBlockBytes;
  Trial trial(score, busy_plan(kNodes, static_cast<int>(48 / scale), 512 * kMiB / scale),
              {{"desktop", disks, rate / static_cast<double>(disks), 0.2}});
  for (size_t i = 0; i < kNodes; ++i) trial.node(i).pool().write_speed = speed;
  trial.run_until(130s);
  score.at_most("the worst second's distance from the mean",
                worst_swing(trial, "desktop", 30s, 130s), 0.25);
  score.at_most("p99 of reads in ms, against that in the first second",
                in_ms(trial.reads("desktop", 30s, 130s).percentile(0.99)),
                2 * in_ms(trial.reads("desktop", 0s, 1s).percentile(0.99)));
}

// The logs turn over several times a second, and the manager stalls for 2 s in every 15.
void drill_tiny_logs(Score& score) {
  constexpr int kNodes = 4;
  constexpr size_t kDisks = 20;
  constexpr double kRate = 50;
  Plan plan = busy_plan(kNodes, 2, 4 * kMiB);
  plan.copies = 3;
  Trial trial(score, plan, {{"desktop", kDisks, kRate}});
  for (size_t i = 0; i < kNodes; ++i) trial.node(i).pool().write_speed = kLogSpeed;
  Process& manager = trial.stage.cluster.members(Role::kManager).front()->process;
  double least_speed = kDisks * kRate;
  for (Duration at = 10s; at < 70s; at += 15s) {
    trial.run_until(at);
    manager.pause();
    trial.run_until(at + 2s);
    manager.resume();
    trial.run_until(at + 15s);
    least_speed = std::min(least_speed, trial.speed("desktop", at + 3s, at + 15s));
  }
  score.at_least("writes after a stall, as a part of what is asked", least_speed / kDisks / kRate,
                 0.95);
  score.at_most("the longest write in ms, against two stalls",
                in_ms(trial.writes("desktop", 0s, 70s).longest()), 4000);
}

// To each log, for a write that does not compress.
constexpr double sent_for(uint64_t bytes) {
  return static_cast<double>(bytes) / kBlockBytes * packing::kMostPieceBytes + 128;
}

double moves() {
  return static_cast<double>(probe_counts()["disk.epoch_replaced"] +
                             probe_counts()["appender.fenced"]);
}

// Each host's link carries half of what its guests ask, and the logs need not destage meanwhile.
void drill_narrow_uplinks(Score& score) {
  constexpr int kHosts = 3;
  constexpr uint64_t kUplinkSpeed = 512 * kKiB;
  constexpr double kCarried = double{kUplinkSpeed} * kHosts / 2 / sent_for(kBlockBytes);
  Trial trial(score, busy_plan(4, kHosts, kLogBytes),
              {{"hog", 30, 2 * kCarried / 30}, {"light", 6, 1, 2}});
  const double moves_before = moves();
  for (const Member* host : trial.stage.cluster.members(Role::kHost)) {
    host->process.uplink.speed = kUplinkSpeed;
  }
  trial.run_until(50s);
  score.at_least("writes a second, as a part of what the links carry",
                 (trial.speed("hog", 5s, 50s) + trial.speed("light", 5s, 50s)) / kCarried, 0.95);
  score.at_least("Jain's index of the hogs", trial.writes("hog", 5s, 50s).fairness(), 0.98);
  score.at_most("disks that changed their logs or their host", moves() - moves_before, 0);
  score.at_most("p99 of light disks' reads in ms, against a lease",
                in_ms(trial.reads("light", 0s, 50s).percentile(0.99)), 500);
}

// As on most switches, what the links cannot carry waits in the senders' sockets.
void drill_shallow_links(Score& score) {
  constexpr int kNodes = 3;
  constexpr uint64_t kLinkSpeed = 8 * kMiB;
  constexpr double kCarried = double{kLinkSpeed} * kNodes / 2 / sent_for(kWriteBytes);
  Trial trial(score, busy_plan(kNodes, 3, 2 * kLogBytes),
              {{"hog", 60, 3 * kCarried / 60, 0, kWriteBytes}, {"light", 12, 5, 5}});
  for (size_t i = 0; i < kNodes; ++i) {
    Link& link = trial.node(i).process.downlink;
    link.speed = kLinkSpeed;
    link.is_shallow = true;
  }
  trial.run_until(25s);
  score.at_least("hogs' writes a second, as a part of what the links carry",
                 trial.speed("hog", 3s, 25s) / kCarried, 0.95);
  score.at_least("Jain's index of the hogs", trial.writes("hog", 3s, 25s).fairness(), 0.98);
  score.at_most("p99 of light disks' writes in ms",
                in_ms(trial.writes("light", 3s, 25s).percentile(0.99)), 20);
  score.at_most("p99 of their reads in ms", in_ms(trial.reads("light", 3s, 25s).percentile(0.99)),
                20);
}

// There are more nodes than one log set, and their links carry `1 / load` of what two copies need.
void drill_narrow_nodes(Score& score, double load, bool one_dies) {
  constexpr int kNodes = 8;
  constexpr size_t kDisks = 96;
  constexpr size_t kLight = 16;
  constexpr uint64_t kLinkSpeed = 4 * kMiB;
  constexpr double kTwoCopies = 2 * sent_for(kBlockBytes);
  constexpr Duration kFrom = 10s;
  constexpr Duration kTo = 50s;
  const double carried = double{kLinkSpeed} * (kNodes - int{one_dies}) / kTwoCopies;
  Plan plan = busy_plan(kNodes, 2 * kNodes, kLogBytes);
  plan.repair_delay = 1h;
  Trial trial(score, plan, {{"desktop", kDisks, load * carried / kDisks}, {"light", kLight, 1, 2}});
  for (size_t i = 0; i < kNodes; ++i) trial.node(i).process.downlink.speed = kLinkSpeed;
  const double moves_before = moves();
  trial.run_until(kFrom);
  const double intake_before = trial.intake();
  if (one_dies) trial.node(0).process.kill();
  trial.run_until(kTo);
  const double speed = trial.speed("desktop", kFrom, kTo) + trial.speed("light", kFrom, kTo);
  score.at_most("the nodes' intake, as a multiple of two copies",
                (trial.intake() - intake_before) / in_seconds(kTo - kFrom) / speed / kTwoCopies,
                1.2);
  score.at_least("writes a second, as a part of what is asked and carried",
                 speed / carried / std::min(load, 1.0), 0.9);
  score.at_least("Jain's index", trial.writes("desktop", kFrom, kTo).fairness(), 0.98);
  score.at_most("disks that changed their logs or their host", moves() - moves_before,
                one_dies ? (kDisks + kLight) / 2 : 0);
  score.at_most("p99 of light disks' writes in ms",
                in_ms(trial.writes("light", kFrom, kTo).percentile(0.99)), 500);
  score.at_most("p99 of their reads in ms",
                in_ms(trial.reads("light", kFrom, kTo).percentile(0.99)), 500);
}

// What each node has, as multiples of the bytes that guests ask its log to take.
struct Means {
  double link;
  double drive;
  uint64_t request_bytes = 4 * kKiB;  // a request takes the drive as long as this many more bytes
  Duration core_wait{};               // of its threads before each turn, on average
  double pool = 0;                    // if the pool has a drive of its own
};

struct Wrapped {
  double served;  // of the writes asked
  double sent;    // by hosts, for each byte written
  double write_ms;
};

// The logs wrap about four times, and each shares a drive with its pool.
Wrapped wrap_logs(Score& score, const Means& means) {
  constexpr int kNodes = 3;
  constexpr size_t kDisks = 48;
  constexpr double kIntake = 8 * kMiB;
  constexpr double kAsked = kIntake * kNodes / 2 / kBlockBytes;
  constexpr Duration kTo = 40s;
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes / 2), {{"desktop", kDisks, kAsked / kDisks}});
  for (size_t i = 0; i < kNodes; ++i) {
    Member& node = trial.node(i);
    const double speed = means.drive * kIntake;
    node.process.downlink.speed = static_cast<uint64_t>(means.link * kIntake);
    node.log().write_speed = node.pool().write_speed = 0;
    node.log().medium = node.pool().medium =
        std::make_shared<Medium>(static_cast<uint64_t>(speed),
                                 from_seconds(static_cast<double>(means.request_bytes) / speed));
    if (means.pool > 0) {
      node.pool().medium =
          std::make_shared<Medium>(static_cast<uint64_t>(means.pool * kIntake), 0s);
    }
    node.process.core_latency = {0s, 2 * means.core_wait};
  }
  const double before = trial.intake();
  trial.run_until(kTo);
  const double speed = trial.speed("desktop", 0s, kTo);
  return {speed / kAsked, (trial.intake() - before) / in_seconds(kTo) / speed / kBlockBytes,
          in_ms(trial.writes("desktop", kTo / 2, kTo).percentile(0.99))};
}

void drill_wrapping(Score& score, const Means& means, double most_sent, double most_ms) {
  const Wrapped got = wrap_logs(score, means);
  score.at_least("writes, as a part of what is asked", got.served, 0.98);
  score.at_most("bytes sent for each byte written", got.sent, most_sent);
  score.at_most("p99 of writes in the second half, in ms", got.write_ms, most_ms);
}

// Only a slow pool may make nodes give up settling.
void drill_few_cores(Score& score, bool has_slow_pools) {
  const auto given_up = [] {
    return static_cast<double>(probe_counts()["poolstore.drive_found_short"]);
  };
  const double before = given_up();
  const Means means{.link = 100, .drive = 100, .core_wait = 8ms, .pool = has_slow_pools ? 0.5 : 0};
  if (has_slow_pools) {
    wrap_logs(score, means);
    score.at_least("nodes that gave up settling", given_up() - before, 3);
  } else {
    drill_wrapping(score, means, 2.4, 200);
    score.at_most("nodes that gave up settling", given_up() - before, 0);
  }
}

// As a guest that was restarted on whichever host the disk has moved to.
Task<> serve_again(Stage& stage, std::string name) {
  std::string owner = Cluster::host_name(0);
  while (owner == Cluster::host_name(0)) {
    co_await stage.env.sleep(10ms);
    const std::vector<pb::Disk> disks = stage.cluster.store().records(meta::disks());
    owner = std::ranges::find(disks, name, &pb::Disk::name)->owner();
  }
  NbdClient client = co_await attach_and_open(stage, name, owner);
  client.send({.command = nbd::kCmdRead, .length = kBlockBytes}, {});
  CHECK((co_await client.receive()).error == 0);
}

void drill_takeover(Score& score) {
  constexpr int kNodes = 4;
  constexpr size_t kLost = 30;
  Habit lost = asking("lost", kLost, 1, kNodes);
  lost.hosts = {0};
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes), {lost, asking("hog", 60, 2, kNodes)});
  trial.run_until(40s);
  trial.stage.cluster.members(Role::kHost).front()->process.kill();
  trial.node(score.options.seed % kNodes).process.kill();
  std::vector<Task<>> guests;
  guests.reserve(kLost);
  for (size_t i = 0; i < kLost; ++i) {
    guests.push_back(serve_again(trial.stage, Crowd::disk_name("lost", i)));
  }
  trial.world.run(trial.stage.process, run_all(trial.stage.env, std::move(guests)));
  score.at_most("seconds until all the host's disks serve", in_seconds(trial.now() - 40s), 3);
}

// The disks that still count on a log of `rack`.
size_t disks_short_of_a_copy(Stage& stage, int rack) {
  std::set<NodeId> lost;
  for (const pb::Node& node : stage.cluster.store().records(meta::nodes())) {
    if (node.domain() == fmt::format("rack{}", rack)) lost.insert(node.id());
  }
  const auto is_lost = [&](const pb::Member& member) {
    return !member.needless() && lost.contains(member.node());
  };
  return std::ranges::count_if(stage.cluster.store().records(meta::disks()), [&](const auto& disk) {
    return std::ranges::any_of(disk.epochs(), [&](const pb::Epoch& epoch) {
      return std::ranges::any_of(epoch.members(), is_lost);
    });
  });
}

struct RackTargets {
  double wait_ms;
  Duration restored;
};

// One rack of four loses power with etcd's leader, 50 s into a storm whose tails are all in the
// logs. Nodes' links were `fill` full, or have no limit. After 2 s a platform starts the rack's
// desktops on hosts of its own choice.
void drill_rack(Score& score, double fill, const RackTargets& targets) {
  constexpr int kNodes = 8;
  constexpr int kRack = 1;
  constexpr size_t kDesktopsAHost = 4;
  constexpr Duration kLoss = 50s;
  Plan plan = busy_plan(kNodes, 2 * kNodes, 2 * kGiB);
  plan.managers = 3;
  plan.racks = 4;
  plan.pool_bytes = 16 * kGiB;
  plan.cache_bytes = 16 * kMiB;
  plan.host_bytes = kGiB;
  plan.repair_delay = 75s;
  Habit lost{.name = "lost", .writes = 52, .reads = 15, .compresses = true};
  Habit survivors = lost;
  survivors.name = "survivor";
  for (int host = 0; host < plan.hosts; ++host) {
    Habit& habit = host % plan.racks == kRack ? lost : survivors;
    habit.hosts.push_back(host);
    habit.disks += kDesktopsAHost;
  }
  Trial trial(score, plan, {survivors, lost});
  Cluster& cluster = trial.stage.cluster;

  trial.run_until(10s);
  const double before = trial.intake();
  trial.run_until(20s);
  const double usual = (trial.intake() - before) / 10 / kNodes;
  for (const Member* node : cluster.members(Role::kNode)) {
    for (Link* link : {&node->process.uplink, &node->process.downlink}) {
      link->speed = fill == 0 ? 0 : static_cast<uint64_t>(usual / fill);
      link->is_shallow = true;
    }
  }
  trial.run_until(kLoss);
  for (Member* member : cluster.members_of_rack(kRack)) {
    member->process.cut_power();
    trial.world.wires().isolate(member->process);
  }
  cluster.store().leaderless_until = trial.world.now() + 1500ms;
  trial.run_until(kLoss + 2s);
  trial.world.run(trial.stage.process, trial.restart("lost", survivors.hosts));
  score.at_most("seconds until the last lost desktop has written", in_seconds(trial.now() - kLoss),
                3);

  const Duration end = kLoss + plan.repair_delay;
  while (trial.now() < end && disks_short_of_a_copy(trial.stage, kRack) > 0) {
    trial.run_until(trial.now() + 1s);
  }
  score.at_most("seconds until every tail has its copies", in_seconds(trial.now() - kLoss),
                in_seconds(targets.restored));
  trial.run_until(trial.now() + 5s);
  score.at_most("survivors' longest wait in ms",
                in_ms(std::max(trial.writes("survivor", kLoss, trial.now()).longest(),
                               trial.reads("survivor", kLoss, trial.now()).longest())),
                targets.wait_ms);
}

// Each of the first three asks for more than all that the pools take.
void drill_tenants(Score& score) {
  constexpr int kNodes = 3;
  std::vector habits{asking("hog", 100, 2, kNodes), asking("two:hog", 2, 2, kNodes),
                     asking("double:hog", 12, 2, kNodes), asking("modest:light", 24, 0.05, kNodes)};
  habits[1].tenant_weight = habits[3].tenant_weight = 1;
  habits[2].tenant_weight = 2;
  Trial trial(score, busy_plan(kNodes, 6, kLogBytes), habits);
  trial.run_until(100s);
  std::array<double, 4> speeds{};
  for (size_t i = 0; i < speeds.size(); ++i) speeds[i] = trial.speed(habits[i].name, 40s, 100s);
  const auto is_near = [&](std::string_view what, double figure, double due) {
    score.at_least(what, figure, 0.9 * due);
    score.at_most(what, figure, 1.1 * due);
  };
  is_near("a tenant's 2 hogs, against another's 100", speeds[1] / speeds[0], 1);
  is_near("12 hogs of a tenant of weight 2, likewise", speeds[2] / speeds[0], 2);
  score.at_least("all writes, as a part of what the pools take",
                 (speeds[0] + speeds[1] + speeds[2] + speeds[3]) / Trial::capacity(kNodes), 0.9);
  score.at_most("p99 of a modest tenant's writes in ms",
                in_ms(trial.writes("modest:light", 40s, 100s).percentile(0.99)), 20);
}

// Tenants on different hosts meet in no fair queue, only through their hosts' windows.
constexpr double kLeastIfApart = 0.7;

// The nodes' links give out, and the logs never fill.
void drill_tenants_on_links(Score& score, bool is_shallow, bool are_apart = false) {
  constexpr int kNodes = 3;
  constexpr uint64_t kLinkSpeed = 4 * kMiB;
  constexpr double kCarried = double{kLinkSpeed} * kNodes / 2 / sent_for(8 * kKiB);
  std::vector<Habit> habits{{"hog", 100, 2 * kCarried / 100, 0, 8 * kKiB},
                            {"few:hog", 3, 2 * kCarried / 3, 0, 8 * kKiB}};
  habits[1].tenant_weight = 1;
  if (are_apart) {
    habits[0].hosts = {0, 1};
    habits[1].hosts = {2};
  }
  Plan plan = busy_plan(kNodes, 3, 2 * kLogBytes);
  if (!is_shallow) plan.repair_delay = 1h;  // or the image's third copy takes the links
  Trial trial(score, plan, habits);
  for (size_t i = 0; i < kNodes; ++i) {
    trial.node(i).process.downlink.speed = kLinkSpeed;
    trial.node(i).process.downlink.is_shallow = is_shallow;
  }
  trial.run_until(70s);
  const double many = trial.speed("hog", 30s, 70s);
  const double few = trial.speed("few:hog", 30s, 70s);
  score.at_least("a tenant's 3 hogs, against another's 100", few / many,
                 are_apart ? kLeastIfApart : 0.9);
  // One host reaches two links only, so equal shares leave a ninth unused.
  score.at_least("all writes, as a part of what the links carry", (many + few) / kCarried,
                 are_apart ? 0.8 : 0.9);
}

// Reads fill the links of all the nodes, or of all the hosts.
void drill_tenants_reading(Score& score, Role narrow, bool are_apart = false) {
  constexpr int kMachines = 3;
  constexpr uint64_t kLinkSpeed = 2 * kMiB;
  constexpr double kCarried = double{kLinkSpeed} * kMachines / sent_for(kBlockBytes);
  std::vector<Habit> habits{{"hog", 100, 0, 2 * kCarried / 100},
                            {"few:hog", 3, 0, 2 * kCarried / 3},
                            {"double:hog", 12, 0, 2 * kCarried / 12}};
  habits[1].tenant_weight = 1;
  habits[2].tenant_weight = 2;
  for (size_t i = 0; are_apart && i < habits.size(); ++i) habits[i].hosts = {i};
  Plan plan = busy_plan(kMachines, kMachines, kLogBytes);
  plan.host_bytes = 32 * kMiB;  // so that most reads miss the cache
  plan.repair_delay = 1h;       // or the image's third copy takes the links
  Trial trial(score, plan, habits);
  std::vector<Link*> links;
  for (Member* member : trial.stage.cluster.members(narrow)) {
    links.push_back(narrow == Role::kNode ? &member->process.uplink : &member->process.downlink);
    links.back()->speed = kLinkSpeed;
  }
  const auto carried_by = [&](Duration time) {
    trial.run_until(time);
    uint64_t bytes = 0;
    for (const Link* link : links) bytes += link->carried();
    return static_cast<double>(bytes);
  };
  const double before = carried_by(12s);
  const double use = (carried_by(25s) - before) / 13 / kLinkSpeed / kMachines;
  const auto speed = [&](size_t habit) {
    return static_cast<double>(trial.reads(habits[habit].name, 12s, 25s).latencies.size());
  };
  score.at_least("a tenant's 3 hogs, against another's 100", speed(1) / speed(0),
                 are_apart ? kLeastIfApart : 0.9);
  score.at_least("12 hogs of a tenant of weight 2, likewise", speed(2) / speed(0),
                 2 * (are_apart ? kLeastIfApart : 0.9));
  score.at_most("12 hogs of a tenant of weight 2, likewise", speed(2) / speed(0), 2.2);
  score.at_least("the part of the time in which the links are busy", use, 0.9);
}

// Writes take long with no queue, so holding any back would only lose throughput.
void drill_tenants_on_slow_logs(Score& score) {
  constexpr int kNodes = 3;
  constexpr double kAsked = 2000;
  std::vector<Habit> habits{{"desktop", 50, kAsked / 50}, {"other:light", 3, 10}};
  habits[1].tenant_weight = 1;
  Trial trial(score, busy_plan(kNodes, 3, 2 * kLogBytes), habits);
  for (size_t i = 0; i < kNodes; ++i) trial.node(i).log().write_latency = {30ms, 40ms};
  trial.run_until(25s);
  score.at_least("writes, as a part of what is asked", trial.speed("desktop", 5s, 25s) / kAsked,
                 0.97);
  score.at_most("their p99 in ms", in_ms(trial.writes("desktop", 5s, 25s).percentile(0.99)), 200);
}

// Any two of three logs and either of two copies will do, so guests should fare better than a bare
// round trip. Later one node all but stops, though it goes on answering.
void drill_jitter(Score& score) {
  constexpr int kNodes = 8;
  Plan plan = busy_plan(kNodes, kNodes, kLogBytes);
  plan.cache_bytes = 16 * kMiB;
  plan.repair_delay = 1h;
  Trial trial(score, plan, {{"desktop", 48, 130, 130}});
  for (size_t i = 0; i < kNodes; ++i) trial.node(i).pool().write_speed = kLogSpeed;
  Jitter jitter(trial.stage, score.options.seed);
  trial.run_until(3s);
  const auto judge = [&](std::string_view when, Duration to) {
    const Duration from = trial.now();
    const uint64_t before = jitter.intake();
    jitter.take_round_trips();
    trial.run_until(to);
    const double bare = in_ms(jitter.take_round_trips().percentile(0.99));
    const Tally writes = trial.writes("desktop", from, to);
    score.at_most(fmt::format("{}p99 of writes in ms, against a round trip's", when),
                  in_ms(writes.percentile(0.99)), bare);
    score.at_most("p99 of reads in ms, likewise",
                  in_ms(trial.reads("desktop", from, to).percentile(0.99)), bare);
    score.at_most("the nodes' intake, as a multiple of two copies",
                  static_cast<double>(jitter.intake() - before) /
                      static_cast<double>(writes.latencies.size()) / (2 * sent_for(kBlockBytes)),
                  1.3);
  };
  judge("", 12s);
  jitter.stalls_of(trial.node(0)) = {0.95, 30ms};
  judge("then, ", 19s);
}

// Its reads fill a host's link, but that queue is only a part of their delay.
void drill_partly_foreign_delay(Score& score) {
  const auto served = [&](bool has_tenants) {
    Plan plan = busy_plan(3, 1, kLogBytes);
    plan.host_bytes = 32 * kMiB;  // so that most reads miss the cache
    plan.repair_delay = 1h;
    std::vector<Habit> habits{{"hog", 4, 0, 200}, {has_tenants ? "other:hog" : "other", 4, 0, 200}};
    habits[1].tenant_weight = has_tenants ? 1 : 0;
    Trial trial(score, plan, habits);
    Process& host = trial.stage.cluster.members(Role::kHost).front()->process;
    host.downlink.speed = 2 * kMiB;
    host.network_delay = 10ms;
    trial.run_until(64s);
    return static_cast<double>(trial.reads(habits[0].name, 0s, 64s).latencies.size() +
                               trial.reads(habits[1].name, 0s, 64s).latencies.size());
  };
  score.at_least("reads, against those with no fair queue", served(true) / served(false), 0.95);
}

// Each host meets another kind of delay that is not of its making, and that holding back cannot
// shorten. So fair queues must leave its desktops as they would be without.
void drill_foreign_delays(Score& score) {
  constexpr int kNodes = 4;
  constexpr double kRate = 130;
  constexpr Duration kTo = 20s;
  constexpr std::array kTroubles{"stalls", "standing", "traffic", "cores", "far"};
  const auto outcome = [&](bool has_queues) {
    Plan plan = busy_plan(kNodes, kTroubles.size(), kLogBytes);
    plan.host_bytes = 64 * kMiB;  // so that most reads miss the cache
    plan.repair_delay = 1h;
    std::vector<Habit> habits;
    for (size_t i = 0; i < kTroubles.size(); ++i) {
      habits.push_back({.name = kTroubles[i], .disks = 4, .writes = kRate, .reads = kRate});
      habits[i].hosts = {i};
      if (!has_queues) continue;
      habits[i].name += ":desktop";
      habits[i].tenant_weight = 1;
    }
    Trial trial(score, plan, habits);
    for (size_t i = 0; i < kNodes; ++i) trial.node(i).pool().write_speed = kLogSpeed;
    const std::vector<Member*> hosts = trial.stage.cluster.members(Role::kHost);
    Jitter jitter(trial.stage, score.options.seed);
    jitter.stalls_of(*hosts[2]) = {0.85, 3ms};
    Random random(score.options.seed);
    for (Duration at = 1s; at < kTo; at += 20ms) {
      trial.run_until(at);
      const Duration spell = at % 7s >= 1s && at % 7s < 2500ms ? 45ms : 0ms;
      hosts[0]->process.network_delay = 2ms + spell;
      hosts[1]->process.network_delay = std::max<Duration>(20ms, spell);
      hosts[2]->process.network_delay = hosts[3]->process.network_delay = 6ms + spell;
      random.chance(0.5) ? hosts[3]->process.pause() : hosts[3]->process.resume();
      hosts[4]->process.network_delay = 30ms + spell / 3;
    }
    std::vector<Tally> tallies;
    for (const Habit& habit : habits) {
      tallies.push_back(trial.writes(habit.name, 0s, kTo));
      tallies.push_back(trial.reads(habit.name, 0s, kTo));
    }
    return tallies;
  };
  const auto without = outcome(false);
  const auto with = outcome(true);
  score.at_least("times that a fair queue was engaged",
                 static_cast<double>(probe_counts()["admission.fair_queue_engaged"]), 1);
  double least_served = 1;
  double worst_p99 = 0;
  for (size_t i = 0; i < with.size(); ++i) {
    const Tally& tally = with[i];
    const Tally& plain = without[i];
    least_served = std::min(least_served, static_cast<double>(tally.latencies.size()) /
                                              static_cast<double>(plain.latencies.size()));
    worst_p99 = std::max(worst_p99, in_ms(tally.percentile(0.99)) / in_ms(plain.percentile(0.99)));
  }
  score.at_least("a host's writes or reads, against those with no queue", least_served, 0.95);
  score.at_most("their p99, likewise", worst_p99, 2);
}

using Drills = std::vector<std::pair<std::string, std::function<void(Score&)>>>;

Drills all_drills() {
  const auto slow = [](const Fault& fault) {
    return [=](Score& score) { drill_slow_node(score, fault); };
  };
  const auto stopped = [](const Fault& fault) {
    return [=](Score& score) { drill_stopped_node(score, fault); };
  };
  return {
      {"overload-1.5", [](Score& score) { drill_overload(score, 1.5); }},
      {"overload-3", [](Score& score) { drill_overload(score, 3); }},
      {"overload-packed", [](Score& score) { drill_overload(score, 3, Compressing::kAll); }},
      {"overload-packed-hogs", [](Score& score) { drill_overload(score, 3, Compressing::kHogs); }},
      {"crowd", [](Score& score) { drill_crowd(score, 8); }},
      {"tenants", drill_tenants},
      {"tenants-on-links", [](Score& score) { drill_tenants_on_links(score, true); }},
      {"tenants-on-deep-links", [](Score& score) { drill_tenants_on_links(score, false); }},
      {"tenants-apart", [](Score& score) { drill_tenants_on_links(score, false, true); }},
      {"tenants-apart-shallow", [](Score& score) { drill_tenants_on_links(score, true, true); }},
      {"tenants-reading", [](Score& score) { drill_tenants_reading(score, Role::kNode); }},
      {"tenants-reading-apart",
       [](Score& score) { drill_tenants_reading(score, Role::kNode, true); }},
      {"tenants-reading-at-hosts", [](Score& score) { drill_tenants_reading(score, Role::kHost); }},
      {"tenants-on-slow-logs", drill_tenants_on_slow_logs},
      {"tiny-logs", drill_tiny_logs},
      {"narrow-uplinks", drill_narrow_uplinks},
      {"narrow-nodes-0.8", [](Score& score) { drill_narrow_nodes(score, 0.8, false); }},
      {"narrow-nodes-1.5", [](Score& score) { drill_narrow_nodes(score, 1.5, false); }},
      {"narrow-nodes-3", [](Score& score) { drill_narrow_nodes(score, 3, false); }},
      {"narrow-nodes-killed", [](Score& score) { drill_narrow_nodes(score, 0.8, true); }},
      {"shallow-links", drill_shallow_links},
      {"jitter", drill_jitter},
      {"foreign-tenants", drill_foreign_delays},
      {"foreign-partly", drill_partly_foreign_delay},
      {"wrap", [](Score& score) { drill_wrapping(score, {100, 100}, 2.3, 1.5); }},
      {"wrap-narrow-links", [](Score& score) { drill_wrapping(score, {1.4, 100}, 2.3, 500); }},
      {"wrap-slow-drives",
       [](Score& score) { drill_wrapping(score, {100, 16, 32 * kKiB}, 4.2, 20); }},
      {"wrap-few-cores", [](Score& score) { drill_few_cores(score, false); }},
      {"wrap-few-cores-slow-pools", [](Score& score) { drill_few_cores(score, true); }},
      {"wrap-both", [](Score& score) { drill_wrapping(score, {1.4, 5}, 2.6, 5000); }},
      {"takeover", drill_takeover},
      {"rack", [](Score& score) { drill_rack(score, 0, {50, 10s}); }},
      {"rack-0.2", [](Score& score) { drill_rack(score, 0.2, {50, 60s}); }},
      {"rack-0.4", [](Score& score) { drill_rack(score, 0.4, {100, 70s}); }},
      {"killed", stopped(kill_node)},
      {"frozen", stopped([](World&, Member& node) { node.process.pause(); })},
      {"cut-off", stopped([](World& world, Member& node) { world.wires().isolate(node.process); })},
      {"no-power", stopped([](World&, Member& node) { node.process.cut_power(); })},
      {"slow-pool-10", slow(slower_drive(&Member::pool, 10))},
      {"slow-pool-100", slow(slower_drive(&Member::pool, 100))},
      {"slow-log-10", slow(slower_drive(&Member::log, 10))},
      {"slow-log-100", slow(slower_drive(&Member::log, 100))},
      {"slow-link-10", slow([](World&, Member& node) { node.process.network_delay = 800us; })},
      {"slow-link-100", slow([](World&, Member& node) { node.process.network_delay = 8ms; })},
      {"narrow-link", slow(narrow_link)},
      {"narrow-link-named", drill_naming},
      {"slow-pool-of-three", drill_slow_pool_of_three},
      {"lossy-link", slow([](World&, Member& node) { node.process.loss_rate = 0.02; })},
  };
}

}  // namespace

std::vector<std::string> load_drill_names() {
  std::vector<std::string> names;
  for (const auto& [name, drill] : all_drills()) names.push_back(name);
  return names;
}

bool run_load_drill(const std::string& name, const DrillOptions& options) {
  const Drills drills = all_drills();
  fmt::print("{}, seed {}\n", name, options.seed);
  Score score(options);
  std::ranges::find(drills, name, &Drills::value_type::first)->second(score);
  if (options.by_second) {
    for (const auto& [probe, passes] : probe_counts()) fmt::print("probe {} {}\n", probe, passes);
  }
  return score.is_met();
}

}  // namespace millpond::sim
