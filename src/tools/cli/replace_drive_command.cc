#include "tools/cli/replace_drive_command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "protocol/admin/methods.h"
#include "runtime/base/address.h"
#include "runtime/os/files.h"
#include "runtime/process/lock.h"
#include "tools/cli/progress.h"
#include "tools/cli/status_report.h"
#include "tools/dev/processes.h"
#include "tools/setup/machine.h"
#include "tools/setup/ownership.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenDriveLooks = 250ms;

const pb::NodeStatus* listed_node(const pb::ClusterStatus& status, const std::string& name) {
  const auto found = std::ranges::find(status.nodes(), name, &pb::NodeStatus::name);
  return found == status.nodes().end() ? nullptr : &*found;
}

// Other machines may have a drive at the same path.
const pb::Problem* failure_of(const pb::ClusterStatus& status, const std::string& name,
                              const std::string& pool) {
  const auto found = std::ranges::find_if(status.problems(), [&](const pb::Problem& problem) {
    return problem.drive() == pool && problem.what().contains(fmt::format(" {} ", name));
  });
  return found == status.problems().end() ? nullptr : &*found;
}

bool is_here(const node::Options& node) {
  return setup::Place::parse(bracketed(host_of(node.address))).is_this_machine();
}

bool is_blank_folder(const fs::path& path) {
  return fs::is_directory(path) &&
         std::ranges::all_of(fs::directory_iterator(path), [](const fs::path& entry) {
           return entry.filename() == "lost+found";
         });
}

// The old drive stays in the configuration until nothing needs it. Each step can tell from that
// file and from the status whether it is done, so the command goes on from wherever it was
// interrupted.
class DriveReplacement {
 public:
  DriveReplacement(Context& context, std::string old, const fs::path& path, setup::Machine sizes)
      : context_(context),
        old_(std::move(old)),
        path_(fs::absolute(path).lexically_normal()),
        sizes_(std::move(sizes)) {}

  void run() {
    status_ = context_.call(admin::kStatus, {});
    const std::string added = add_new();
    await_new(added);
    if (listed_node(status_, old_) != nullptr) drain_old();
    take_out(old_);
    await(fmt::format("Waiting for {} to stop", old_), [&] { return !is_up(old_); });
    if (listed_node(status_, old_) != nullptr) context_.call(admin::kRemoveNode, about_old());
    fmt::print(stderr, "{} has replaced {}, which may now be pulled.\n", added, old_);
  }

 private:
  config::Config read_config() const {
    return config::load(file_, {.drives = false, .caches = false});
  }
  std::string remark() const { return "replaces " + old_; }
  // Whether this very command has added the path before.
  bool has_remark(const std::string& text) const {
    const std::vector<std::string> lines = absl::StrSplit(text, absl::ByAnyChar("\r\n"));
    return std::ranges::any_of(lines, [&](const std::string& line) {
      return line.ends_with("# " + remark()) &&
             (line.contains(path_.string() + '"') || line.contains((path_ / "").string() + '"'));
    });
  }
  pb::MemberRequest about_old() const {
    pb::MemberRequest request;
    request.set_name(old_);
    return request;
  }
  bool is_up(const std::string& name) const {
    return listed_node(status_, name) != nullptr && listed_node(status_, name)->up();
  }

  void await(const std::string& activity, const std::function<bool()>& is_done) {
    for (Progress progress;; std::this_thread::sleep_for(kBetweenDriveLooks)) {
      status_ = context_.call(admin::kStatus, {});
      if (is_done()) return;
      progress.show(activity);
    }
  }

  // Gives the new drive's name.
  std::string add_new() {
    const os::Descriptor lock = process::lock_directory(file_.parent_path());
    const config::Config config = read_config();
    const node::Options* own = nullptr;
    for (const node::Options& node : config.nodes) {
      for (const node::DriveOptions& drive : node.drives) {
        if (drive.name == old_) own = &node;
        if (drive.pool_path != path_ / "pool" || !is_here(node)) continue;
        node_ = node.name;
        if (has_remark(config.text)) return drive.name;
        throw Error(
            Code::kExists, "{} is the path of drive {}{}", path_.string(), drive.name,
            drive.name == old_ ? ". If a blank one is there now, just reload the node" : "");
      }
    }
    if (own == nullptr || !is_here(*own)) {
      throw Error(Code::kNotFound,
                  "this machine has no drive {}. Run this on the drive's machine, with the name "
                  "that `millpond node ls` shows",
                  old_);
    }
    was_blank_folder_ = is_blank_folder(path_);
    if (!fs::is_block_file(path_) && !was_blank_folder_) {
      throw Error(Code::kInvalid, "{} is neither a block device nor an empty directory",
                  path_.string());
    }
    node_ = own->name;
    const std::string number = std::to_string(last_number(*own) + 1);
    config::Draft draft(file_, os::read_file(file_));
    setup::add_drive(draft, node_, number, path_, sizes_, remark());
    // So that no refusal comes after a change.
    config::Draft last = draft;
    last.remove_drive(*own, old_);
    config::parse(last.text(), file_, {.drives = false, .caches = false});
    if (fs::is_directory(path_)) setup::give_tree_to_owner_of(config.key_file, path_);
    draft.save(all_but_a_hung_one(*own));
    return fmt::format("{}.{}", node_, number);
  }

  int last_number(const node::Options& node) const {
    int last = 0;
    const auto count = [&](const std::string& name) {
      int number = 0;
      if (name.starts_with(node_ + ".") && absl::SimpleAtoi(name.substr(node_.size() + 1), &number))
        last = std::max(last, number);
    };
    for (const node::DriveOptions& drive : node.drives) count(drive.name);
    for (const pb::NodeStatus& each : status_.nodes()) count(each.name());
    return last;
  }

  // Only a look at the others shows that the path is a link to one of them.
  config::Examined all_but_a_hung_one(const node::Options& node) const {
    config::Examined examined{.drives = false, .caches = false};
    examined.named_drives.insert(fmt::format("{}.{}", node_, last_number(node) + 1));
    for (const node::DriveOptions& drive : node.drives) {
      const pb::NodeStatus* listed = listed_node(status_, drive.name);
      if (listed == nullptr || listed->impairment().empty())
        examined.named_drives.insert(drive.name);
    }
    return examined;
  }

  void await_new(const std::string& name) {
    const std::string pool = fs::is_directory(path_) ? path_ / "pool" : path_;
    reload();
    await(fmt::format("Waiting for {} to start", name),
          [&] { return is_up(name) || failure_of(status_, name, pool) != nullptr; });
    if (is_up(name)) return;
    const Error failure(Code::kInvalid, "the new drive cannot be used, so {} stays: {}", old_,
                        failure_of(status_, name, pool)->why());
    if (listed_node(status_, name) != nullptr) throw Error(failure);  // it may have data
    take_out(name);
    await("Undoing", [&] { return failure_of(status_, name, pool) == nullptr; });
    if (was_blank_folder_ && listed_node(status_, name) == nullptr) {
      for (const char* file : {"log", "pool", "pool.mounts"}) fs::remove(path_ / file);
    }
    throw Error(failure);
  }

  void drain_old() {
    try {
      context_.call(admin::kDrainNode, about_old());
    } catch (const Error& error) {
      // Too few nodes have noted it. The drain waits for them anyway, and so does this command.
      status_ = context_.call(admin::kStatus, {});
      const pb::NodeStatus* old = listed_node(status_, old_);
      if (error.code() != Code::kUndecided || old == nullptr || !old->draining()) throw;
    }
    await(fmt::format("Emptying {}: see `millpond status`", old_), [&] {
      const pb::NodeStatus* old = listed_node(status_, old_);
      return old == nullptr || is_drained(status_, *old);
    });
  }

  void take_out(const std::string& name) {
    const os::Descriptor lock = process::lock_directory(file_.parent_path());
    const config::Config config = read_config();
    config::Draft draft(file_, os::read_file(file_));
    draft.remove_drive(config::find_own(config, config.nodes, "node", node_), name);
    draft.save({.drives = false, .caches = false});
    reload();
  }

  void reload() const {
    std::vector<dev::Process> own = dev::processes(read_config());
    std::erase_if(own, [&](const dev::Process& each) { return each.name != node_ || !each.pid; });
    if (!own.empty()) return dev::reload_nodes(own);
    try {
      process::output_of({"systemctl", "reload", "millpond-node"});
    } catch (const Error& error) {
      fmt::print(stderr, "Start node {}, or send it SIGHUP: {}\n", node_, error.what());
    }
  }

  Context& context_;
  const fs::path file_ = context_.config().file;
  const std::string old_;
  const fs::path path_;
  const setup::Machine sizes_;
  std::string node_;
  bool was_blank_folder_ = false;  // when this very run began
  pb::ClusterStatus status_;
};

}  // namespace

void add_replace_drive(CLI::App& family, Context& context) {
  auto& old = context.make<std::string>();
  auto& path = context.make<std::string>();
  auto& sizes = context.make<setup::Machine>();
  CLI::App& command =
      add_command(family, "replace-drive",
                  "On a node's machine: add a drive, then empty and remove the old one",
                  {"node replace-drive a.3 /dev/disk/by-id/nvme-SAMSUNG_S6XNNS0W"});
  add_operand(command, "NAME", old, "The old drive, as `node ls` names it");
  add_operand(command, "PATH", path, "The new one: a blank block device, or an empty directory");
  add_size(command, "--log-size", sizes.log_bytes,
           "Default a sixteenth of the pool, from 1G to 64G");
  add_size(command, "--pool-size", sizes.pool_bytes,
           "In a directory; default 80% of the free space");
  command.callback([&] { DriveReplacement(context, old, path, sizes).run(); });
}

}  // namespace millpond::cli
