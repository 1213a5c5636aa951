#include "tools/cli/libvirt_commands.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/os/files.h"
#include "tools/cli/vm_arguments.h"
#include "tools/libvirt/freezer.h"
#include "tools/libvirt/hook.h"
#include "tools/libvirt/watcher.h"

namespace millpond::cli {
namespace {

// A file that is missing or wrong must not stop a VM whose disks are another server's.
bool may_have_our_disks(Context& context, const libvirt::Domain& domain) {
  if (domain.disks.empty()) return false;
  try {
    context.config();
    return true;
  } catch (const Error&) {
    return std::ranges::any_of(domain.disks, [](const libvirt::NbdDisk& disk) {
      return disk.socket.starts_with("/run/millpond/");
    });
  }
}

}  // namespace

void add_libvirt_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "libvirt", "For VMs under libvirt");

  auto& vm = context.make<std::string>();
  CLI::App& allow = add_command(
      family, "allow-resume",
      "Let a VM's next restore or migration to this machine skip the check of its disks",
      {"libvirt allow-resume desk-0001"});
  add_operand(allow, "VM", vm, "Its name in libvirt. This lapses after ten minutes");
  allow.callback([&] { libvirt::allow_resume(vm); });

  auto& disk = context.make<libvirt::NbdDisk>();
  CLI::App& plug = add_command(
      family, "plug", "Attach a disk to a VM that runs here, so that libvirt can plug it in",
      {"libvirt plug desk-0001 scratch /run/millpond/nbd.sock"});
  add_operand(plug, "VM", vm, "Its name in libvirt");
  add_operand(plug, "NAME", disk.name, "The disk, as its XML names it");
  add_operand(plug, "SOCKET", disk.socket, "The host's socket, likewise");
  plug.add_flag("--new-drive", disk.outlasts_restart, "It is not for `virsh blockcopy`");
  plug.callback([&] {
    disk.outlasts_restart = disk.outlasts_restart || libvirt_can_wait();
    libvirt::attach_to_running(context.config(), vm, disk);
  });

  add_command(family, "check", "Name the VMs here that a restart of the host would harm",
              {"libvirt check"})
      .callback([&] { libvirt::check_running_vms(context.config()); });

  add_command(family, "thaw", "Thaw the guests that the service had frozen as it stopped",
              {"libvirt thaw"})
      .callback(libvirt::thaw_guests);

  auto& operation = context.make<std::string>();
  CLI::App& hook = add_command(
      family, "hook", "What libvirt runs at an event of a VM, whose XML is on standard input",
      {"libvirt hook start < vm.xml"});
  add_operand(hook, "OPERATION", operation, "libvirt's name for the event");
  hook.get_option("OPERATION")
      ->check(CLI::IsMember({"migrate", "restore", "start", "started", "stopped", "release"}));
  hook.callback([&] {
    const libvirt::Domain domain = libvirt::parse_domain(os::read_standard_input());
    if (may_have_our_disks(context, domain)) libvirt::run_hook(context.config(), operation, domain);
  });

  add_command(family, "watch",
              "The service that confirms migrations, stamps VMs, and resumes those that paused",
              {"libvirt watch"})
      .alias("resume")
      ->callback([&] {
        spdlog::set_level(spdlog::level::info);
        spdlog::cfg::load_env_levels();
        libvirt::watch_vms(context.config());
      });
}

}  // namespace millpond::cli
