#include "tools/cli/libvirt_commands.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "protocol/meta/catalog.h"
#include "runtime/os/files.h"
#include "tools/libvirt/domain.h"
#include "tools/libvirt/resumer.h"

namespace millpond::cli {
namespace {

// Does what `disk migrate` would, for the VM's disks on this machine's host.
void admit_migration(Context& context, const std::string& domain) {
  const std::vector<libvirt::NbdDisk> disks = libvirt::nbd_disks(domain);
  if (disks.empty() || !exists(config::locate(context.config_flag))) return;
  for (const host::Options& host : context.config().hosts) {
    pb::MigrateRequest request;
    request.set_host(host.name);
    // libvirt also calls the hook for a migration that is offline, or that it then gives up.
    request.set_incoming_only(true);
    for (const libvirt::NbdDisk& disk : disks) {
      if (!disk.is_served_at(host.socket)) continue;
      const meta::Path path = meta::parse_export_name(disk.name).path;
      if (path.snapshot.empty()) request.add_names(path.disk);
    }
    if (request.names_size() != 0) context.report_failures(context.call(admin::kMigrate, request));
  }
}

}  // namespace

void add_libvirt_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "libvirt", "What the package runs for VMs under libvirt");
  add_command(family, "incoming",
              "Let the disks of a VM, whose XML is on standard input, follow it to this machine",
              {"libvirt incoming < vm.xml"})
      .callback([&] { admit_migration(context, os::read_standard_input()); });

  add_command(family, "resume",
              "Keep resuming the VMs that paused while this machine's host was away",
              {"libvirt resume"})
      .callback([&] {
        std::vector<std::string> sockets;
        for (const host::Options& host : context.config().hosts) sockets.push_back(host.socket);
        spdlog::set_level(spdlog::level::info);
        spdlog::cfg::load_env_levels();
        libvirt::resume_vms(sockets);
      });
}

}  // namespace millpond::cli
