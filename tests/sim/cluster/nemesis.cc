// Faults that pass without a trace.
#include "sim/cluster/nemesis.h"

#include <spdlog/spdlog.h>

namespace millpond::sim {

namespace {

constexpr double kMaxDrift = 0.005;

}  // namespace

Task<> Nemesis::run() {
  set_weather();
  std::vector<Fault> enabled;
  while (enabled.empty()) {
    for (const Fault fault : {&Nemesis::kill,
                              &Nemesis::kill,
                              &Nemesis::cut_power,
                              &Nemesis::pause,
                              &Nemesis::pause,
                              &Nemesis::stop_host,
                              &Nemesis::kill_host_and_node,
                              &Nemesis::blackout,
                              &Nemesis::isolate,
                              &Nemesis::cut_link,
                              &Nemesis::cut_link,
                              &Nemesis::reset_connections,
                              &Nemesis::slow_network,
                              &Nemesis::slow_drive,
                              &Nemesis::store_outage,
                              &Nemesis::flaky_store,
                              &Nemesis::compact_store,
                              &Nemesis::wipe,
                              &Nemesis::restore_old_copy,
                              &Nemesis::rot,
                              &Nemesis::damage_and_check,
                              &Nemesis::io_errors,
                              &Nemesis::read_errors_in_rebuild,
                              &Nemesis::mount_late,
                              &Nemesis::give_up_too_soon,
                              &Nemesis::fill_file_system,
                              &Nemesis::replace_node,
                              &Nemesis::fatal_blackout,
                              &Nemesis::add_node,
                              &Nemesis::replace_drive,
                              &Nemesis::add_drive,
                              &Nemesis::stick_thread,
                              &Nemesis::drain_node}) {
      if (random_.chance(stage_.plan.fault_share)) enabled.push_back(fault);
    }
  }
  for (size_t more = stage_.plan.racks == 0 ? 0 : 1 + enabled.size() / 6; more > 0; --more) {
    enabled.insert(enabled.end(),
                   {&Nemesis::stop_rack, &Nemesis::cut_off_rack, &Nemesis::lose_rack});
  }
  if (stage_.plan.loses_etcd) {
    recoveries_.spawn(recover_when_told());
    for (size_t more = 1 + enabled.size() / 12; more > 0; --more) {
      enabled.insert(enabled.end(),
                     {&Nemesis::lose_store, &Nemesis::damage_store, &Nemesis::put_store_back});
    }
  }
  std::vector<Task<>> streams;
  streams.reserve(stage_.plan.fault_streams);
  for (int i = 0; i < stage_.plan.fault_streams; ++i) streams.push_back(strike_repeatedly(enabled));
  Task<> faults = run_all(stage_.env, std::move(streams));
  co_await (overflows_logs ? overflow_logs(std::move(faults)) : std::move(faults));
}

// Conditions that last for the whole run.
void Nemesis::set_weather() {
  const double straggler_rate = random_.one_of({0.0, 0.002, 0.03});
  wires_.latency = {20us, random_.one_of<Duration>({150us, 1ms}), straggler_rate, 30ms};
  wires_.window = random_.one_of({16, 256, 4096}) * kKiB;
  cluster_.store().latency = {200us, random_.one_of<Duration>({2ms, 20ms}), straggler_rate, 300ms};
  const bool drifting = random_.chance(0.5);
  for (Member* member : cluster_.members()) {
    if (drifting) member->process.set_drift(random_.one_of({-kMaxDrift, 0.0, kMaxDrift}));
    member->process.offload_latency = {20us, 500us, straggler_rate, 100ms};
    member->process.strain_rate = random_.one_of({0.0, 0.5, 1.0});
    member->process.slow_path_rate = random_.one_of({0.0, 0.1, 0.5});
    if (member->role != Role::kNode) continue;
    for (Drive* drive : member->files()) {
      drive->read_latency = {50us, 200us, straggler_rate, 50ms};
      drive->write_latency = {100us, 600us, straggler_rate, 50ms};
    }
  }
}

Task<> Nemesis::strike_repeatedly(std::vector<Fault> enabled) {
  for (;;) {
    co_await stage_.idle(stage_.plan.fault_gap);
    co_await wait_for_cue();
    if (stage_.calm) co_return;
    Interval& fault = stage_.history.faults.emplace_back(Interval{.start = stage_.tick()});
    co_await (this->*random_.pick(enabled))();
    fault.end = stage_.tick();
  }
}

// Lands a fault within an append, a command, or the steps that follow a commit.
Task<> Nemesis::wait_for_cue() {
  Condition* cue = random_.one_of({&stage_.writing, &stage_.writing, &stage_.commanding,
                                   &cluster_.committed(), &cluster_.committed()});
  co_await cue->wait_until(stage_.env.now() + 2s);
  co_await stage_.idle(random_.one_of<Duration>({50us, 400us, 3ms}));
}

Waiter Nemesis::hold() {
  const Duration longest = stage_.plan.longest_fault;
  return stage_.env.sleep(random_.between(0ns, random_.one_of<Duration>({30ms, longest, longest})));
}

Member* Nemesis::idle_member(std::optional<Role> role) {
  if (!role)
    role = random_.one_of({Role::kNode, Role::kNode, Role::kHost, Role::kHost, Role::kManager});
  std::vector<Member*> idle = cluster_.members(*role);
  std::erase_if(idle, [](const Member* member) { return member->struck; });
  return idle.empty() ? nullptr : random_.pick(idle);
}

Task<> Nemesis::outage(std::vector<Member*> members, bool power, std::function<void()> meanwhile) {
  std::erase(members, nullptr);
  for (Member* member : members) {
    spdlog::warn("fault: {} {}", member->name(), power ? "loses power" : "is killed");
    member->struck = true;
    power ? member->process.cut_power() : member->process.kill();
  }
  if (meanwhile) meanwhile();
  co_await hold();
  std::shuffle(members.begin(), members.end(), random_);
  for (Member* member : members) {
    spdlog::warn("fault over: {} starts", member->name());
    cluster_.start(*member);
    member->struck = false;
    if (members.size() > 1 && random_.chance(0.3)) co_await stage_.idle(500ms);
  }
}

Task<> Nemesis::kill() { return outage({idle_member()}, false); }

Task<> Nemesis::cut_power() { return outage({idle_member()}, true); }

Task<> Nemesis::kill_host_and_node() {
  return outage({idle_member(Role::kHost), idle_member(Role::kNode)}, random_.chance(0.5));
}

Task<> Nemesis::blackout() {
  std::vector<Member*> members = cluster_.members();
  std::erase_if(members, [](const Member* member) { return member->struck; });
  return outage(members, true);
}

Task<> Nemesis::pause() {
  Member* member = idle_member();
  if (member == nullptr) co_return;
  spdlog::warn("fault: {} is paused", member->name());
  member->struck = true;
  member->process.pause();
  if (member->role == Role::kHost) stage_.host_stranded.notify_all();
  co_await hold();
  spdlog::warn("fault over: {} resumes", member->name());
  member->process.resume();
  member->struck = false;
}

Task<> Nemesis::stop_host() {
  Member* host = idle_member(Role::kHost);
  if (host == nullptr) co_return;
  spdlog::warn("fault: {} is told to stop", host->name());
  host->stop.set();
}

Task<> Nemesis::isolate() {
  const std::vector<Member*> members =
      random_.chance(0.5) ? cluster_.members(Role::kHost) : cluster_.members();
  const Member& member = *random_.pick(members);
  const Process& process = member.process;
  spdlog::warn("fault: {} is isolated", process.name());
  if (member.role == Role::kHost) stage_.host_stranded.notify_all();
  wires_.isolate(process);
  co_await hold();
  spdlog::warn("fault over: {} rejoins", process.name());
  wires_.rejoin(process);
}

// Between one process and some of the others, in either direction or both.
Task<> Nemesis::cut_link() {
  std::vector<const Process*> processes{&cluster_.store_process()};
  for (const Member* member : cluster_.members()) processes.push_back(&member->process);
  const Process* centre = random_.pick(processes);
  const double share = random_.one_of({0.2, 0.5, 1.0});
  const int directions = random_.one_of({1, 2, 3});
  std::vector<std::pair<const Process*, const Process*>> cuts;
  for (const Process* other : processes) {
    if (other == centre || !random_.chance(share)) continue;
    if ((directions & 1) != 0) cuts.emplace_back(centre, other);
    if ((directions & 2) != 0) cuts.emplace_back(other, centre);
  }
  for (const auto& [from, to] : cuts) {
    spdlog::warn("fault: {} cannot send to {}", from->name(), to->name());
    wires_.cut_one_way(*from, *to);
  }
  co_await hold();
  spdlog::warn("fault over: the cuts around {} heal", centre->name());
  for (const auto& [from, to] : cuts) wires_.heal_one_way(*from, *to);
}

Task<> Nemesis::reset_connections() {
  const Member* member = idle_member();
  if (member == nullptr) co_return;
  spdlog::warn("fault: connections of {} are reset", member->name());
  wires_.reset_connections(member->process, random_.one_of({0.3, 1.0}));
}

Task<> Nemesis::slow_network() {
  const std::vector<Member*> members = cluster_.members();
  Process& process = random_.pick(members)->process;
  const auto delay = random_.one_of<Duration>({3ms, 40ms, 600ms});
  spdlog::warn("fault: the network of {} is slower by {} ms", process.name(), delay / 1ms);
  process.network_delay += delay;
  co_await hold();
  spdlog::warn("fault over: the network of {} is quick again", process.name());
  process.network_delay -= delay;
}

Task<> Nemesis::slow_drive() {
  const std::vector<Member*> nodes = cluster_.members(Role::kNode);
  Member& node = *random_.pick(nodes);
  const std::vector<Drive*> files = node.files();
  Drive& drive = *random_.pick(files);
  const auto delay = random_.one_of<Duration>({10ms, 200ms, 3s});
  spdlog::warn("fault: a log or a pool of {} is slower by up to {} ms", node.name(), delay / 1ms);
  drive.read_latency.most += delay;
  drive.write_latency.most += delay;
  co_await hold();
  spdlog::warn("fault over: a drive of {} is quick again", node.name());
  drive.read_latency.most -= delay;
  drive.write_latency.most -= delay;
}

Task<> Nemesis::stick_thread() {
  const bool of_host = stage_.plan.more_loops > 0 && random_.chance(0.5);
  Member* member = idle_member(of_host ? Role::kHost : Role::kNode);
  if (member == nullptr) co_return;
  member->struck = true;
  std::string& stuck = member->process.stuck_thread;
  stuck = of_host ? random_.one_of({"main", "loop1", "loop1"})
                  : random_.one_of({"main", "log0", "pool0", "shard0"});
  spdlog::warn("fault: the thread {} of {} is stuck", stuck, member->name());
  co_await hold();
  spdlog::warn("fault over: the threads of {} run", member->name());
  stuck.clear();
  member->struck = false;
}

Task<> Nemesis::store_outage() {
  spdlog::warn("fault: etcd is down");
  ++store_outages_;
  cluster_.store().available = false;
  co_await hold();
  spdlog::warn("fault over: etcd is up");
  cluster_.store().available = --store_outages_ == 0;
}

Task<> Nemesis::flaky_store() {
  spdlog::warn("fault: etcd loses messages and applies commits late");
  MemoryStore& store = cluster_.store();
  store.lost_request_rate = random_.one_of({0.0, 0.1});
  store.lost_reply_rate = random_.one_of({0.0, 0.1, 0.4});
  store.late_commit_rate = random_.one_of({0.0, 0.2, 0.6});
  co_await hold();
  spdlog::warn("fault over: etcd is reliable");
  store.lost_request_rate = store.lost_reply_rate = store.late_commit_rate = 0;
}

Task<> Nemesis::compact_store() {
  spdlog::warn("fault: etcd forgets its history");
  cluster_.store().compact(cluster_.store().revision());
  co_return;
}

}  // namespace millpond::sim
