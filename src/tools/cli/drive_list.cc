#include "tools/cli/drive_list.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "runtime/os/blocking.h"
#include "runtime/os/os.h"

namespace millpond::cli {
namespace {

constexpr Duration kLookPatience = 3s;

// A device has no size to set. The node itself reads the label of a drive that is divided.
void note_unmet_sizes(node::DriveOptions& drive) {
  if (drive.pool_path == drive.log_path) return;
  const auto check = [&](std::string_view key, const std::string& path, uint64_t wanted) {
    std::error_code not_a_file;
    const uint64_t size = std::filesystem::file_size(path, not_a_file);
    if (!not_a_file) drive.note_size(key, path, wanted, size);
  };
  check("log_size", drive.log_path, drive.log_bytes);
  check("pool_size", drive.pool_path, drive.pool_bytes);
}

// A look cannot be cancelled, so nothing waits for its thread.
DriveList::Answered look_at(const node::DriveOptions& drive) {
  auto answered = std::make_shared<std::atomic<bool>>(false);
  try {
    std::thread([answered, drive] {
      for (const std::filesystem::path path : {drive.log_path, drive.pool_path}) {
        std::error_code ignored;
        std::ignore = exists(path.parent_path(), ignored);
        std::ignore = exists(path, ignored);
      }
      *answered = true;
    }).detach();
  } catch (const std::system_error&) {
    *answered = true;
  }
  return answered;
}

std::vector<node::DriveOptions> examined_drives(const config::Config& listed,
                                                const std::string& node,
                                                const std::set<std::string>& names) {
  const config::Config config = config::parse(
      listed.text, listed.file, {.drives = false, .caches = false, .named_drives = names});
  std::vector drives = config::find_own(config, config.nodes, "node", node).drives;
  std::erase_if(drives, [&](const auto& drive) { return !names.contains(drive.name); });
  std::ranges::for_each(drives, note_unmet_sizes);
  return drives;
}

Task<bool> try_to_take(Task<> change) {
  const Result<> taken = co_await attempt(std::move(change));
  if (!taken) spdlog::error("the drives stay as they are: {}", taken.error().what());
  co_return taken.has_value();
}

}  // namespace

DriveList::DriveList(Env& env, std::filesystem::path file, config::Config config, std::string name)
    : env_(env), file_(std::move(file)), config_(std::move(config)), name_(std::move(name)) {
  signals_.spawn(note_signals());
}

Task<> DriveList::read() {
  co_await examine(config_);
  while (drives_.empty() && !late_.empty()) {
    if (std::exchange(is_told_, false)) {
      co_await try_to_take(reload());
    } else {
      co_await take_late();
    }
  }
}

Task<> DriveList::follow(Remote<node::Controls> controls) {
  for (;;) {
    while (!is_told_ && !is_outdated_ && late_.empty()) co_await told_.wait();
    const bool is_reload = std::exchange(is_told_, false);
    const std::pair before(drives_, late_.size());
    if (!co_await try_to_take(is_reload ? reload() : take_late())) continue;
    if (!is_reload && before == std::pair(drives_, late_.size())) continue;
    co_await controls.call_once_served(
        env_, [drives = drives_, more = awaits_more()](node::Controls& node) {
          node.await_more_drives(more);
          node.set_drives(drives);
        });
  }
}

Task<> DriveList::require_current(node::DriveOptions drive) {
  for (const std::string& path : std::set{drive.log_path, drive.pool_path}) {
    const auto is_folder = std::make_shared<bool>();
    const auto look = [path, is_folder] {
      std::error_code unreadable;
      *is_folder = std::filesystem::is_directory(path, unreadable);
    };
    co_await os::run_blocking(env_, look);
    if (!*is_folder) continue;
    is_outdated_ = true;
    told_.notify_all();
    throw Error(Code::kUnavailable, "{} is a directory", path);
  }
}

Task<> DriveList::note_signals() {
  for (;;) {
    co_await os::reload_signal(env_);
    is_told_ = true;
    told_.notify_all();
  }
}

Task<> DriveList::reload() {
  config::Config config = co_await compute(
      env_, [file = file_] { return config::load(file, {.drives = false, .caches = false}); });
  co_await examine(config);
  config_ = std::move(config);
  spdlog::info("taking the drives from {} again", config_.file.string());
}

// From the text that was last asked for: the file may be half edited by now.
Task<> DriveList::take_late() {
  const auto has_answered = [](const auto& each) { return each.second->load(); };
  while (!std::exchange(is_outdated_, false) && std::ranges::none_of(late_, has_answered)) {
    if (is_told_) co_return;
    co_await env_.sleep(100ms);
  }
  std::erase_if(late_, has_answered);
  co_await examine(config_);
}

Task<> DriveList::examine(config::Config config) {
  for (Duration patience = kLookPatience; !co_await try_to_examine(config, patience);
       patience *= 2) {
    spdlog::warn("a drive's file system is slow to answer");
  }
}

// False if a file system has begun to hang since its own look.
Task<bool> DriveList::try_to_examine(const config::Config& config, Duration patience) {
  const node::Options listed = config::find_own(config, config.nodes, "node", name_);
  std::map<std::string, Answered> late;
  for (const node::DriveOptions& drive : listed.drives) late[drive.name] = look_at(drive);
  std::set<std::string> prompt;
  for (const Time deadline = env_.now() + kLookPatience; !late.empty() && env_.now() < deadline;) {
    co_await env_.sleep(1ms);
    std::erase_if(late, [&](const auto& each) {
      return each.second->load() && prompt.insert(each.first).second;
    });
  }
  const auto found = std::make_shared<std::vector<node::DriveOptions>>();
  const auto examine_all = [=, name = name_] { *found = examined_drives(config, name, prompt); };
  const auto examined =
      co_await attempt(with_timeout(env_, patience, attempt(os::run_blocking(env_, examine_all))));
  if (!examined) co_return false;
  unwrap(*examined);
  std::vector<node::DriveOptions> drives = std::move(*found);
  for (const auto& [name, answered] : late) {
    spdlog::warn("drive {} waits for its file system, which does not answer", name);
    const auto known = std::ranges::find(drives_, name, &node::DriveOptions::name);
    if (known != drives_.end()) drives.push_back(*known);
  }
  drives_ = std::move(drives);
  late_ = std::move(late);
  co_return true;
}

}  // namespace millpond::cli
