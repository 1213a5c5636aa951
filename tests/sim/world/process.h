// A simulated machine, and the one process that runs on it. The machine's files outlast the
// process.
#pragma once

#include <map>
#include <string>

#include "runtime/io/env.h"
#include "runtime/io/task_group.h"
#include "sim/world/drive.h"
#include "sim/world/link.h"
#include "sim/world/random.h"

namespace millpond::sim {

class Process;
class World;

// One thread of a process.
class Loop final : public Env {
 public:
  explicit Loop(Process& process, std::string name = "main");
  ~Loop() override;

  Time now() const override;
  bool is_strained() override;
  bool takes_shortcut() override;
  uint64_t random() override;
  int64_t unix_seconds() const override;
  Duration cpu_time() const override { return cpu_time_; }
  std::optional<Duration> age_of(const ProcessName& program) const override;
  std::string boot() const override;
  bool is_open(uint64_t socket) const override;
  uint32_t read_pid_file(const std::string& path) const override;
  bool has_other_link(const std::string& path) const override;
  Task<std::unique_ptr<Stream>> connect(std::string address) override;
  std::unique_ptr<Listener> listen(const std::string& address, const std::string& group) override;
  Task<std::unique_ptr<File>> open(std::string path, uint64_t size_if_new) override;
  Task<std::unique_ptr<File>> open_to_read(std::string path) override;
  Task<> offload(std::function<void()> work) override;
  Task<> run_on_new_thread(std::string name, std::function<Task<>(Env&)> main) override;
  const std::shared_ptr<Mailbox>& mailbox() override { return mailbox_; }

  Process& process() const { return process_; }
  // The true time at which this loop next has something to do.
  Duration next_turn() const;
  void take_turn();

 private:
  Process& process_;
  World& world_;
  std::string name_;
  // A turn takes time, so that work gathers meanwhile and a spinning task cannot stop the clock.
  Duration busy_until_{};
  Duration cpu_time_{};
  bool has_mail_ = false;
  bool has_core_ = false;
  std::shared_ptr<Mailbox> mailbox_;
};

class Process {
 public:
  Process(World& world, std::string name);

  World& world() const { return world_; }
  const std::string& name() const { return name_; }
  // Stays valid across kill() and cut_power().
  Env& env() { return loop_; }

  // Runs `task` until it ends or the process dies, switching the machine on if need be. An Error
  // that escapes it fails the world's run.
  void spawn(Task<> task);
  // The same treatment of an Error, for a task that another TaskGroup is to own.
  Task<> watch(Task<> task);

  // Destroys the spawned tasks, and closes every socket and file. Unsynced writes survive. Neither
  // this nor cut_power() may be called by a task of this process.
  void kill();
  // As kill(), but peers hear nothing until the machine is on again, and unsynced writes are torn.
  void cut_power();
  void restore_power() { powered_ = true; }
  bool powered() const { return powered_; }
  int deaths() const { return deaths_; }

  // A paused process runs nothing. Its clock, its kernel's sockets and its disks carry on.
  void pause() { paused_ = true; }
  void resume() { paused_ = false; }
  bool paused() const { return paused_; }

  // From now on the clock gains this share of true time; it loses if `drift` is negative.
  void set_drift(double drift);
  Time clock() const;
  // The first true time at which the clock shows `time` or more.
  Duration true_time(Time time) const;

  // What is, or will be, behind `path`.
  Drive& drive(const std::string& path);

  Link uplink;
  Link downlink;
  Latency turn_latency{1us, 20us};
  Latency core_latency;  // how long a thread waits for a core before each turn
  Latency offload_latency{20us, 500us};
  double strain_rate = 0;     // how often its threads say that they are strained
  double slow_path_rate = 0;  // how often they forgo a fast path
  // Called with each buffer that it reads from a stream. A test may keep it, and spoil it later.
  std::function<void(const Bytes&)> on_received;
  std::function<void(const Bytes&)> on_sent;  // likewise
  std::string stuck_thread;                   // the name of one that runs nothing
  Duration clock_lead{};                      // of its Unix time
  Duration network_delay{};                   // added to all that it sends or receives
  double loss_rate = 0;                       // of that, the share that TCP must send again

 private:
  void set_clock(Time time);

  World& world_;
  std::string name_;
  bool powered_ = true;
  bool paused_ = false;
  int deaths_ = 0;
  double drift_ = 0;
  Duration clock_set_at_{};
  Time clock_set_to_;
  std::map<std::string, Drive> drives_;
  Loop loop_{*this};
  TaskGroup tasks_{loop_};
};

}  // namespace millpond::sim
