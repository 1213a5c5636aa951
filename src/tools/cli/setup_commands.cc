#include <fmt/format.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "tools/cli/commands.h"
#include "tools/cli/output.h"

#include "runtime/base/address.h"
#include "runtime/os/block_device.h"
#include "runtime/os/files.h"
#include "tools/cli/credential_commands.h"
#include "tools/setup/setup.h"

namespace millpond::cli {
namespace {

void add_machine(CLI::App& command, setup::Machine& machine) {
  const auto add_path = [&](const std::string& flag, std::filesystem::path& path,
                            const std::string& help) {
    command
        .add_option_function<std::string>(
            flag, [&path](const std::string& text) { path = text; }, help)
        ->type_name("PATH");
  };
  command.add_flag_callback(
      "--no-node", [&] { machine.runs_node = false; }, "This machine stores no data");
  command.add_flag_callback(
      "--no-host", [&] { machine.runs_host = false; }, "This machine runs no VMs");
  add_path("--data", machine.data, "For the log, the pool and etcd; default /var/lib/millpond");
  add_path("--log", machine.log, "A file, directory or empty block device for the log");
  add_path("--pool", machine.pool, "A file, directory or empty block device for the pool");
  command
      .add_option_function<std::vector<std::string>>(
          "--drives",
          [&](const std::vector<std::string>& paths) {
            machine.drives.assign(paths.begin(), paths.end());
          },
          "Empty block devices or directories, each for a log and a pool")
      ->type_name("PATH")
      ->excludes("--log", "--pool");
  add_size(command, "--log-size", machine.log_bytes,
           "Default a sixteenth of the pool, from 1G to 64G");
  add_size(command, "--pool-size", machine.pool_bytes, "Of a file; default 70% of the free space");
  command
      .add_option("--domain", machine.domain,
                  "Copies go to different failure domains; default the machine")
      ->type_name("LABEL");
  add_path("--socket", machine.socket, "The host's NBD socket; default /run/millpond/nbd.sock");
  command
      .add_option("--socket-group", machine.socket_group,
                  "A group that may use the socket, such as QEMU's")
      ->type_name("GROUP");
}

std::vector<std::string> drive_paths(const config::Config& config) {
  std::vector<std::string> paths;
  for (const node::Options& node : config.nodes) {
    for (const node::DriveOptions& drive : node.drives) {
      paths.insert(paths.end(), {drive.log_path, drive.pool_path});
    }
  }
  return paths;
}

// Those of the node's devices, and the one that the host gives its socket to.
std::set<std::string> groups_needed(const config::Config& config) {
  std::set<std::string> groups;
  for (const std::string& path : drive_paths(config)) {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 || !S_ISBLK(status.st_mode)) continue;
    const group* owner = getgrgid(status.st_gid);
    if (owner != nullptr && owner->gr_gid != 0) groups.insert(owner->gr_name);
  }
  for (const host::Options& host : config.hosts) {
    if (!host.socket_group.empty()) groups.insert(host.socket_group);
  }
  return groups;
}

// Where the roles store files, other than the folders that the package makes for them.
std::set<std::filesystem::path> folders_needed(const config::Config& config) {
  std::set<std::filesystem::path> folders;
  for (const std::filesystem::path path : drive_paths(config)) {
    if (!std::filesystem::exists(path)) folders.insert(path.parent_path());
  }
  for (const etcd::MemberOptions& member : config.etcd_members) {
    if (member.name == config.machine)
      folders.insert(std::filesystem::path(member.directory).parent_path());
  }
  for (const host::Options& host : config.hosts) {
    for (const std::filesystem::path path : {host.cache_path, host.socket}) {
      // One that exists may be shared, as /run is, and is not taken from its owner.
      std::error_code unreadable;
      if (!path.empty() && !exists(path.parent_path(), unreadable))
        folders.insert(path.parent_path());
    }
  }
  folders.erase(setup::Machine().data);
  folders.erase(std::filesystem::path(config::kUsualSocket).parent_path());
  return folders;
}

void warn_of_key_beside_data(const config::Config& config) {
  const std::filesystem::path& key = config.master_key.file;
  for (const std::string& path : drive_paths(config)) {
    if (!exists(key) || !os::share_a_drive(key, path)) continue;
    fmt::print(
        "\nWarning: {} is on the same drive as {}.\n"
        "Whoever takes that drive can decrypt what is on it. Encrypt the key's file system, or\n"
        "give the node drives of its own.\n",
        key.string(), path);
    return;
  }
}

void explain_start(const config::Config& config) {
  std::vector<std::string> units;
  const auto add = [&]<class Options>(const char* role, const std::vector<Options>& listed) {
    if (std::ranges::count(listed, config.machine, &Options::name) != 0) {
      units.push_back(fmt::format("millpond-{}", role));
    }
  };
  add("etcd", config.etcd_members);
  add("manager", config.managers);
  add("node", config.nodes);
  add("host", config.hosts);
  fmt::print("Wrote {} for {}.\n", config.file.string(), config.machine);
  warn_of_key_beside_data(config);
  if (units.empty()) return;
  fmt::print("\nStart this machine:\n");
  for (const std::filesystem::path& folder : folders_needed(config)) {
    fmt::print("  sudo install -d -o millpond {}\n", shell_word(folder));
    if (!folder.native().starts_with("/run/") && !folder.native().starts_with("/var/run/"))
      continue;
    // It goes at each boot.
    fmt::print("  echo {} | sudo tee /etc/tmpfiles.d/millpond-socket.conf\n",
               shell_word(fmt::format("d \"{}\" - millpond", folder.native())));
  }
  for (const std::string& path : drive_paths(config)) {
    if (!std::filesystem::is_regular_file(path)) continue;
    fmt::print("  sudo chown millpond {}\n", shell_word(path));
  }
  if (const std::set<std::string> groups = groups_needed(config); !groups.empty()) {
    fmt::print("  sudo usermod -aG {} millpond\n", fmt::join(groups, ","));
  }
  fmt::print("  sudo systemctl enable --now {}\n", fmt::join(units, " "));
}

void explain_invitations(const config::Config& config, const std::string& socket_group) {
  const std::string options =
      socket_group.empty() ? "" : " --socket-group " + shell_word(socket_group);
  std::string here;
  std::vector<std::string> others;
  for (const config::Manager& manager : config.managers) {
    if (manager.name == config.machine) {
      here = host_of(manager.options.address);
    } else {
      others.push_back(manager.name);
    }
  }
  if (others.empty()) {
    fmt::print(
        "\nHealth is degraded until three machines have etcd, a manager and the master key.\n"
        "So invite the next two as NAME=ADDRESS, and start them before you invite more.\n");
    others.emplace_back("NAME=ADDRESS");
  }
  others.emplace_back("NAME");
  fmt::print("\nThen, on each other machine, with its name:\n");
  for (const std::string& name : others) {
    fmt::print("  ssh {} sudo millpond invite {} | sudo millpond join{}\n", here, name, options);
  }
}

void add_init(CLI::App& app, Context& context) {
  auto& founders = context.make<std::vector<std::string>>();
  auto& copies = context.make<std::optional<int>>();
  auto& machine = context.make<setup::Machine>();
  CLI::App& command = add_command(
      app, "init",
      "Write a new cluster's configuration, keys and certificates, on its first machine",
      {"init a=10.0.0.1 b=10.0.0.2 c=10.0.0.3",
       "init a=10.0.0.1 b=10.0.0.2 c=10.0.0.3 --drives /dev/nvme0n1 /dev/nvme1n1"});
  add_operands(command, "MACHINE", founders,
               "As NAME=ADDRESS: the 1, 3 or 5 that run etcd and a manager, this one among them");
  add_count(command, "--copies", copies, config::kMinCopies, config::kMaxCopies,
            "Copies of all data: 2, the default, or 3");
  add_machine(command, machine);
  command.callback([&] {
    const config::Config config = setup::init(config::locate(context.config_flag), founders,
                                              copies.value_or(config::kMinCopies), machine);
    explain_start(config);
    explain_invitations(config, machine.socket_group);
    fmt::print(
        "\nDisks are encrypted. Copy the recovery key to a safe place outside the cluster:\n  {}\n",
        config.master_key.file.string());
  });
}

void add_invite(CLI::App& app, Context& context) {
  auto& name = context.make<std::string>();
  CLI::App& command =
      add_command(app, "invite", "Print what a machine needs to join, including its keys",
                  {"invite b | ssh b sudo millpond join", "invite b=10.0.0.2 > invitation"});
  add_operand(
      command, "NAME", name,
      "The machine: one given to `init`, or a new name. As NAME=ADDRESS it gets etcd, a manager "
      "and the master key");
  auto& host_only = context.make<bool>();
  command.add_flag("--host-only", host_only,
                   "It only runs VMs: leave the cluster's key out of the invitation");
  command.callback([&] { fmt::print("{}\n", setup::invite(context.config(), name, host_only)); });
}

std::string read_invitation(const std::string& file) {
  if (file != "-") return os::read_file(file);
  if (isatty(STDIN_FILENO) == 1) {
    throw CLI::RequiredError("An invitation from `millpond invite`, in FILE or on standard input,");
  }
  return os::read_standard_input();
}

void add_join(CLI::App& app, Context& context) {
  auto& file = context.make<std::string>() = "-";
  auto& address = context.make<std::string>();
  auto& machine = context.make<setup::Machine>();
  CLI::App& command = add_command(
      app, "join", "Write this machine's configuration and keys, from an invitation",
      {"join --pool /dev/sdb < invitation", "join invitation --no-node --socket-group kvm"});
  command.add_option("FILE", file, "What `millpond invite` printed; by default standard input")
      ->type_name("");
  command
      .add_option("--address", address,
                  "This machine's; by default the one from which it reaches the managers")
      ->type_name("HOST[:PORT]");
  add_machine(command, machine);
  auto& only_keys = context.make<bool>();
  command.add_flag("--keys", only_keys,
                   "It has joined already: replace only its cluster key and its credential");
  command.callback([&] {
    if (only_keys) {
      setup::take_keys(context.config(), read_invitation(file));
      fmt::print("Now restart this machine's roles:\n  sudo systemctl try-restart 'millpond-*'\n");
      return;
    }
    explain_start(
        setup::join(config::locate(context.config_flag), read_invitation(file), address, machine));
  });
}

}  // namespace

void add_setup_commands(CLI::App& app, Context& context) {
  add_init(app, context);
  add_invite(app, context);
  add_join(app, context);
  add_cluster_key_commands(app, context);
}

}  // namespace millpond::cli
