// Where one of a node's configured drives runs, stops and runs again. For the node's main thread.
#pragma once

#include "node/role/drive.h"
#include "node/role/poll.h"
#include "runtime/io/backoff.h"

namespace millpond::node {

class DriveSlot {
 public:
  struct Threads {
    DataThread& log;
    DataThread& pool;
  };

  // Starts the drive. Notifies `stopped` whenever it has stopped with an error.
  DriveSlot(const Surroundings& surroundings, DriveOptions options, uint32_t number,
            Threads threads, Condition& stopped);

  const DriveOptions& options() const { return options_; }
  // Null between runs.
  const Drive* drive() const { return run_ ? &run_->drive : nullptr; }
  // Why it last stopped, unless it has joined the cluster since.
  const Error* stopped_by() const;
  // Whether it has stopped, other than while it was being started again after a failure.
  bool cannot_start() const { return stopped_by() != nullptr && !is_recovering_; }
  // Whether it has stopped, or its device takes no writes or hangs.
  bool has_failed() const;

  void ask(const std::shared_ptr<Round>& round);
  // Adds what has been answered since the last call.
  void report(pb::Heartbeat& heartbeat, bool with_pool);

 private:
  struct Run {
    Run(const Surroundings& surroundings, const DriveOptions& options, uint32_t number)
        : drive(surroundings, options, number), log(surroundings.env), pool(surroundings.env) {}

    Drive drive;
    Poll<pb::LogReport> log;
    Poll<pb::PoolReport> pool;
    bool log_failed = false;
    bool pool_failed = false;
    std::string failure;  // why its log or its pool takes no more writes
    bool is_released = false;
  };

  Task<> run_once(Threads threads);
  Task<bool> could_join_again();
  Task<> await_recovery();
  std::optional<bool> is_away(const pb::Node& record) const;
  Task<> await_release();
  Task<> keep_running(Threads threads, Condition& stopped);

  const Surroundings& surroundings_;
  DriveOptions options_;
  uint32_t number_;
  std::unique_ptr<Run> run_;
  std::optional<Error> error_;
  Backoff recoveries_;
  bool is_recovering_ = false;
  TaskGroup task_;
};

}  // namespace millpond::node
