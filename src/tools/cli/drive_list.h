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

  // `file` is the path by which `config` was read. A link in it may later lead elsewhere.
  DriveList(Env& env, std::filesystem::path file, config::Config config, std::string name);

  const std::vector<node::DriveOptions>& drives() const { return drives_; }
  bool awaits_more() const { return !late_.empty(); }

  // Returns once there is a drive to start with.
  Task<> read();
  // Then gives the node the list after each SIGHUP, and whenever a late file system has answered.
  Task<> follow(Remote<node::Controls> controls);
  // Throws if a path of `drive` has turned out to be a directory, as a late mount can make it. The
  // node is then given the list again.
  Task<> require_current(node::DriveOptions drive);

 private:
  Task<> note_signals();
  Task<> reload();
  Task<> take_late();
  Task<> examine(config::Config config);
  Task<bool> try_to_examine(const config::Config& config, Duration patience);

  Env& env_;
  const std::filesystem::path file_;
  config::Config config_;
  const std::string name_;
  std::vector<node::DriveOptions> drives_;
  std::map<std::string, Answered> late_;
  bool is_told_ = false;
  bool is_outdated_ = false;
  Condition told_;
  TaskGroup signals_{env_};
};

}  // namespace millpond::cli
