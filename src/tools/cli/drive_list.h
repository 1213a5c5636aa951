// A node's drives, as its configuration has them. What a path names is known only once its file
// system answers. Until then its drive stays as it was, or is left out, and holds up no other.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "node/role/node.h"
#include "runtime/io/task_group.h"
#include "tools/config/config.h"

namespace millpond::cli {

class DriveList {
 public:
  using Answered = std::shared_ptr<std::atomic<bool>>;

  DriveList(Env& env, config::Config config, std::string name);

  const std::vector<node::DriveOptions>& drives() const { return drives_; }
  bool awaits_more() const { return !late_.empty(); }

  // Returns once there is a drive to start with.
  Task<> read();
  // Then gives the node the list after each SIGHUP, and whenever a late file system has answered.
  Task<> follow(Remote<node::Controls> controls);

 private:
  Task<> note_signals();
  Task<> reload();
  Task<> take_late();
  Task<> examine(config::Config config);
  Task<bool> try_to_examine(const config::Config& config, Duration patience);

  Env& env_;
  config::Config config_;
  const std::string name_;
  std::vector<node::DriveOptions> drives_;
  std::map<std::string, Answered> late_;
  bool is_told_ = false;
  Condition told_;
  TaskGroup signals_{env_};
};

}  // namespace millpond::cli
