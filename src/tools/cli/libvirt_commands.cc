#include "tools/cli/libvirt_commands.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <map>
#include <sstream>

#include "protocol/meta/catalog.h"
#include "runtime/os/files.h"
#include "tools/libvirt/domain.h"
#include "tools/libvirt/resumer.h"

namespace millpond::cli {
namespace {

// The names of a VM's disks, by the host on this machine that serves them. Snapshots are left out.
std::map<std::string, std::vector<std::string>> disks_by_host(Context& context,
                                                              const std::string& domain) {
  const std::vector<libvirt::NbdDisk> disks = libvirt::nbd_disks(domain);
  if (disks.empty() || !exists(config::locate(context.config_flag))) return {};
  std::map<std::string, std::vector<std::string>> names;
  for (const host::Options& host : context.config().hosts) {
    for (const libvirt::NbdDisk& disk : disks) {
      if (!disk.is_served_at(host.socket)) continue;
      const meta::Path path = meta::parse_export_name(disk.name).path;
      if (path.snapshot.empty()) names[host.name].push_back(path.disk);
    }
  }
  return names;
}

// Does what `disk migrate` would, for the VM's disks on this machine's host.
void admit_migration(Context& context, const std::string& domain) {
  for (const auto& [host, names] : disks_by_host(context, domain)) {
    pb::MigrateRequest request;
    request.set_host(host);
    // libvirt also calls the hook for a migration that is offline, or that it then gives up.
    request.set_incoming_only(true);
    request.mutable_names()->Add(names.begin(), names.end());
    context.report_failures(context.call(admin::kMigrate, request));
  }
}

pb::DiskInfo look_up(Context& context, const std::string& name, bool brief) {
  pb::DiskInfoRequest request;
  request.set_name(name);
  request.set_brief(brief);
  return context.call(admin::kDiskInfo, request);
}

// Clones that were made together share their first incarnation.
std::string identity_of(const pb::DiskInfo& disk) {
  return fmt::format("{:016x}-{:016x}", disk.id(), disk.incarnation());
}

// The note has a line for each disk: its name and its identity.
void note_disks(Context& context, const std::string& domain, const std::string& note) {
  context.patience = 2s;  // the machine may be shutting down, after the rest of the cluster
  std::string lines;
  for (const auto& [host, names] : disks_by_host(context, domain)) {
    for (const std::string& name : names) {
      const pb::DiskInfo disk = look_up(context, name, /*brief=*/true);
      if (disk.incarnation() != 0) lines += fmt::format("{} {}\n", name, identity_of(disk));
    }
  }
  if (!lines.empty()) os::write_private_file(note, lines);
}

void check_same_as_noted(const pb::DiskInfo& disk, const std::string& note) {
  if (disk.incarnation() == 0 || !std::filesystem::exists(note)) return;
  std::istringstream lines(os::read_file(note));
  for (std::string name, identity; lines >> name >> identity;) {
    if (name != disk.name() || identity == identity_of(disk)) continue;
    throw Error(Code::kStale,
                "disk {} was rolled back, reset or replaced after this VM was saved. Boot the VM "
                "with `virsh start --force-boot`, or, if the disk is again just as it was at the "
                "save, remove {}",
                name, note);
  }
}

// A host cannot tell a restore from a migration, and would let it take the disk under a leave that
// is left over. Withdrawing the leave instead could break a migration that is using it.
void check_takes_no_leave(Context& context, const pb::DiskInfo& disk, const std::string& host) {
  if (disk.migrating_to() != host) return;
  const pb::DiskInfo full = look_up(context, disk.name(), /*brief=*/false);
  for (const pb::ClientInfo& client : full.clients()) {
    const pb::Attachment& other = client.attachment();
    if (other.state() != pb::Attachment::ACTIVE || other.client().host() == host) continue;
    throw Error(Code::kBusy, "disk {} is in use on {}. Stop its client there first", disk.name(),
                other.client().host());
  }
}

void check_restore(Context& context, const std::string& domain, const std::string& note) {
  for (const auto& [host, names] : disks_by_host(context, domain)) {
    for (const std::string& name : names) {
      const pb::DiskInfo disk = look_up(context, name, /*brief=*/true);
      check_same_as_noted(disk, note);
      check_takes_no_leave(context, disk, host);
    }
  }
}

}  // namespace

void add_libvirt_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "libvirt", "What the package runs for VMs under libvirt");
  add_command(family, "incoming",
              "Let the disks of a VM, whose XML is on standard input, follow it to this machine",
              {"libvirt incoming < vm.xml"})
      .callback([&] { admit_migration(context, os::read_standard_input()); });

  auto& note = context.make<std::string>();
  CLI::App& saved = add_command(
      family, "saved", "Note which disks a VM, whose XML is on standard input, was saved with",
      {"libvirt saved vm.note < vm.xml"});
  add_operand(saved, "NOTE", note, "The file to make");
  saved.callback([&] { note_disks(context, os::read_standard_input(), note); });

  CLI::App& restoring = add_command(
      family, "restoring", "Fail if the disks of a saved VM have been replaced, or are another's",
      {"libvirt restoring vm.note < vm.xml"});
  add_operand(restoring, "NOTE", note, "What `libvirt saved` made. It need not exist");
  restoring.callback([&] { check_restore(context, os::read_standard_input(), note); });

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
