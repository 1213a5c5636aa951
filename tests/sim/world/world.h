// A simulated world: processes, a network and disks, on one thread and in virtual time. The same
// seed and the same calls give the same run.
//
//   sim::World world(seed);
//   sim::Process& node = world.process("node1");
//   node.spawn(serve(node.env()));
//   int answer = world.run(world.process("client"), ask("node1:7000"));
//
// Declare the World before whatever uses it. Set MILLPOND_SIM_LOG=debug to see the log, stamped
// with virtual time and process name.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "sim/world/process.h"
#include "sim/world/random.h"
#include "sim/world/wires.h"

namespace spdlog {
class logger;
}

namespace millpond::sim {

// A time limit passed, or an Error escaped a spawned task. Not an Error, so nothing retries it.
class Failure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class World {
 public:
  explicit World(uint64_t seed = 1);
  ~World();

  // The process of that name, created on first use. Each has a machine of its own.
  Process& process(const std::string& name);
  Wires& wires() { return wires_; }
  Random& random() { return random_; }

  // True time since the start, which no process can read.
  Duration now() const { return now_; }
  // Runs `action` outside every process.
  void after(Duration delay, std::function<void()> action);
  // Waits in true time, for a task of any process.
  Task<> sleep(Duration duration);

  // Runs the world until `task` has finished on `process`. Returns its result, or throws its Error.
  template <class T>
  T run(Process& process, Task<T> task, Duration limit = 10min) {
    std::optional<Result<T>> result;
    Condition unheard;
    TaskGroup group(process.env());
    group.spawn(deliver(std::move(task), result, unheard));
    run_until([&] { return result.has_value(); }, limit);
    return unwrap(std::move(*result));
  }
  // Throws Failure if `done` is still false after `limit`.
  void run_until(const std::function<bool()>& done, Duration limit = 10min);
  void run_for(Duration duration);

  // Kills every process: call it before destroying anything that their spawned tasks use.
  void shut_down();

  // A digest of all that has happened, which two runs of one seed must share.
  uint64_t trace() const { return trace_; }
  void add_to_trace(uint64_t value) { trace_ = (trace_ ^ value) * 0x100000001b3; }
  uint64_t steps() const { return steps_; }

 private:
  friend class Loop;
  friend class Process;

  struct Event {
    Duration time;
    uint64_t order;
    std::function<void()> action;
  };

  // Does the next thing that is due by `limit`, if there is one.
  bool step(Duration limit);
  void redirect_log();

  Random random_;
  Duration now_{};
  uint64_t trace_ = 0xcbf29ce484222325;
  uint64_t steps_ = 0;
  uint64_t events_made_ = 0;
  std::vector<Event> events_;  // a heap, earliest first
  std::vector<Loop*> loops_;
  const Process* running_ = nullptr;
  std::optional<std::string> failure_;
  std::shared_ptr<spdlog::logger> outer_logger_;
  Wires wires_{*this};
  std::map<std::string, std::unique_ptr<Process>> processes_;
};

}  // namespace millpond::sim
