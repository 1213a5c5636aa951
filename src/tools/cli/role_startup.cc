#include "tools/cli/role_startup.h"

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/os/files.h"
#include "tools/config/lasting.h"

namespace millpond::cli {

namespace fs = std::filesystem;

void make_parent(const fs::path& path) {
  config::require_no_private_tmp(path);
  os::create_directories(path.parent_path());
}

Task<> either(Env& env, Task<> one, Task<> other) {
  const Promise<> ended;
  TaskGroup tasks(env);
  tasks.spawn(relay(std::move(one), ended));
  tasks.spawn(relay(std::move(other), ended));
  co_await ended.get();
}

}  // namespace millpond::cli
