// Starts virtual machines as libvirt and its hook do: by a disk's plain name, for the process in a
// pid file. They may be saved, resumed and migrated.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/control/host.pb.h"
#include "sim/cluster/machine.h"

namespace millpond::sim {

class Libvirt {
 public:
  explicit Libvirt(Stage& stage) : stage_(stage), hooks_(stage.env) {}

  // Each of these is the life of one virtual machine. `resumes` is a client that was saved.
  Task<> run(Target target, std::optional<size_t> resumes = std::nullopt);
  // Some migrations are given up. Some mirror the disk onto itself, and so are never confirmed.
  Task<> migrate(Target target);
  Task<> read_snapshot(Target target);
  // Waits for the hooks of those that have ended.
  Task<> join() { return hooks_.join(); }

  // The clients that were saved, oldest first.
  const std::vector<size_t>& saves(size_t disk) { return saves_[disk]; }

 private:
  class Domain;

  template <class Reply>
  Task<Result<Reply>> call_hook(rpc::Method<pb::VmOrder, Reply> method, size_t host,
                                pb::VmOrder order);
  // Whether the machine may start.
  Task<bool> prepare(Domain& domain);
  Task<> confirm(Domain& domain, Time at);
  Task<> release(size_t host, pb::VmOrder order, std::optional<size_t> saved);

  Stage& stage_;
  std::set<std::string> pid_files_;        // of the domains that are running, or being released
  std::map<size_t, pb::Process> stamps_;   // of every client that was started
  std::map<size_t, size_t> last_started_;  // for each disk
  std::map<size_t, std::vector<size_t>> saves_;
  TaskGroup hooks_;
};

}  // namespace millpond::sim
