#include "tools/libvirt/hook.h"

#include <fstream>
#include <thread>

#include "protocol/meta/migration.h"
#include "tools/libvirt/notes.h"
#include "tools/libvirt/saves.h"
#include "tools/libvirt/vm_disks.h"

namespace millpond::libvirt {
namespace {

// The ways in which a VM can start.
constexpr const char* kBoot = "boot";
constexpr const char* kRestore = "restore";
constexpr const char* kMigrate = "migrate";

// How long the end of a save, and a restore, wait for the host to have the save's voucher.
constexpr Duration kSavePatience = 5s;
constexpr Duration kRestorePatience = 20s;

// The ways for which its disks are rightly attached, and why it is refused if it came another way.
struct Verdict {
  std::vector<std::string> ways;
  std::string refusal{};
};

Note way_note(const std::string& vm) { return {"way", vm, 10min}; }
Note verdict_note(const std::string& vm) { return {"verdict", vm}; }
Note saved_drives_note(const std::string& vm) { return {"drives", vm}; }
Note allowance_note(const std::string& vm) { return {"allowed", vm, 10min}; }

// With the stamp in it, few notes that are left over match a later start.
std::string way_text(const std::string& way, const Domain& domain) {
  return way + (domain.stamp ? Stamp{domain.stamp->process, domain.stamp->snapshots}.xml() : "");
}

std::string with_advice(const std::string& problem, const std::string& advice,
                        const Domain& domain) {
  return fmt::format(
      "{}. {}. If you are sure that its memory fits its disks, run `millpond libvirt allow-resume "
      "{}` on {}, and try again",
      problem, advice, domain.name, config::machine_name());
}

// Without it a VM would wait for ever after its migration, or be saved with another run's stamp.
void require_service() {
  for (int tries = 0; !is_service_running(); ++tries) {
    if (tries == 100) {
      throw Error(Code::kUnavailable,
                  "the service millpond-libvirt is not running on {}: `systemctl restart` it",
                  config::machine_name());
    }
    std::this_thread::sleep_for(50ms);
  }
}

// Returns Attached::in_use.
std::string attach(const VmDisks& disks, const Domain& domain, const Memory& memory = {}) {
  const Attached attached = disks.attach(memory);
  note_snapshots(domain.name, attached.snapshots);
  return attached.in_use;
}

// Returns Process::memory.
uint64_t check_xml_is_the_saves(const config::Config& config, const VmDisks& disks,
                                const Domain& domain) {
  const std::vector<Save> saves = read_open_saves(domain.uuid);
  for (const auto& [saved, memory] : saves) {
    if (way_text(kRestore, saved) != way_text(kRestore, domain) || memory != saves[0].memory) {
      throw Error(Code::kExists,
                  "this XML has another stamp than its save: begin with what `virsh "
                  "save-image-dumpxml` prints");
    }
    disks.check_drives(VmDisks(config, saved).drives());
  }
  return saves.empty() ? 0 : saves[0].memory;
}

Verdict attach_for_restore(const config::Config& config, const VmDisks& disks,
                           const Domain& domain) try {
  const uint64_t memory = check_xml_is_the_saves(config, disks, domain);
  if (!domain.stamp) {
    throw Error(Code::kExists,
                "this save has no stamp to check against its disks: it was made under an earlier "
                "release, or while millpond-libvirt was not running");
  }
  if (disks.are_all_snapshots()) disks.check_drives(domain.stamp->drives);  // they have no voucher
  await_vouchers(*domain.stamp, kRestorePatience);
  Stamp stamp = *domain.stamp;
  stamp.process.set_memory(memory);
  attach(disks, domain, {.resumes = stamp});
  return {{kRestore, kBoot}, "a restore of this VM was begun meanwhile: try again"};
} catch (const Error& error) {
  if (error.code() != Code::kExists) throw;
  throw Error(Code::kExists, "{}",
              with_advice(error.what(), "Boot it afresh, with `virsh start --force-boot`", domain));
}

Verdict attach_for_migration(const VmDisks& disks, const Domain& domain, bool checks) try {
  Memory memory{.migrating = true};
  if (checks) {
    memory.resumes = domain.stamp.value_or(Stamp());
    disks.check_drives(memory.resumes->drives);
    disks.check_source_reads_the_same();
  }
  const std::string in_use = attach(disks, domain, memory);
  if (in_use.empty())
    return {{kMigrate, kBoot}, "a migration of this VM was begun meanwhile: try again"};
  return {{kMigrate}, in_use + ". Stop its client there, and try again"};
} catch (const Error& error) {
  if (error.code() != Code::kExists) throw;
  const std::string refusal =
      with_advice(error.what(), "Start the VM afresh, instead of moving it", domain);
  // It may be a boot after all, if no disk is another's. Attached so, it takes none that is.
  disks.release();
  std::string obstacle;
  try {
    obstacle = attach(disks, domain, {.migrating = true});
  } catch (const Error& another) {
    obstacle = another.what();
  }
  if (obstacle.empty()) return {{kBoot}, refusal};
  throw Error(Code::kExists, "{}. Nor can it boot here: {}", refusal, obstacle);
}

Verdict attach_as_noted(const config::Config& config, const VmDisks& disks, const Domain& domain) {
  const std::optional<std::string> note = way_note(domain.name).take();
  const bool checks = !allowance_note(domain.name).take();
  const bool migrating = note == way_text(kMigrate, domain);
  if (migrating || domain.stamp) require_service();
  if (migrating) return attach_for_migration(disks, domain, checks);
  if (checks && note == way_text(kRestore, domain))
    return attach_for_restore(config, disks, domain);
  if (checks) disks.check_firmware();
  attach(disks, domain, {.boots = checks});
  if (!checks) return {{kBoot, kRestore, kMigrate}};
  // No hook announces `virsh snapshot-revert`. Only snapshots can fit memory that is no save.
  try {
    if (!disks.are_all_snapshots()) {
      throw Error(Code::kExists, "this VM's memory was loaded with no check against its disks");
    }
    check_snapshots(noted_snapshots(domain.name), domain.stamp.value_or(Stamp()));
    return {{kBoot, kRestore, kMigrate}};
  } catch (const Error& error) {
    return {{kBoot},
            with_advice(error.what(), "Boot it afresh, or repeat a restore or migration", domain)};
  }
}

void start(const config::Config& config, const VmDisks& disks, const Domain& domain) {
  const Verdict verdict = attach_as_noted(config, disks, domain);
  std::filesystem::remove(meta::stay_file(pid_file_of(domain.name)));
  std::string text;
  for (const std::string& way : verdict.ways) text += way + " ";
  verdict_note(domain.name).leave(text + "\n" + verdict.refusal);
}

// In a file that the host may read.
void show_pid(const std::string& file, const pb::Process& process) {
  std::ofstream(file) << process.pid();
  std::error_code ignored;
  std::filesystem::permissions(file, static_cast<std::filesystem::perms>(0644), ignored);
}

void check_started(const VmDisks& disks, const Domain& domain) {
  const std::optional<std::string> verdict = verdict_note(domain.name).take();
  const std::optional<Status> vm = find_running(domain.name);
  if (!verdict || !vm) {
    throw Error(Code::kNotFound, "the start of {} has left no {}: try again", domain.name,
                vm ? "note" : fmt::format("process in {}", kRunDirectory));
  }
  const char* way = kBoot;
  if (has_argument(vm->process, "-incoming") || has_argument(vm->process, "-loadvm") ||
      vm->job != Job::kStart) {
    way = vm->job == Job::kMigrationIn ? kMigrate : kRestore;
  } else {
    disks.check_firmware();
  }
  if (vm->leaves_disks_alone) show_pid(meta::no_copy_file(pid_file_of(domain.name)), vm->process);
  const size_t end = verdict->find('\n');
  if (verdict->find(way) > end) throw Error(Code::kStale, "{}", verdict->substr(end + 1));
}

void note_stopped(const VmDisks& disks, Domain domain) {
  const std::optional<Status> last = read_status(status_file_of(domain.name));
  if (!domain.stamp || !last || !last->serial()) return;
  if (last->job == Job::kSave) {
    domain.stamp->process.set_memory(memory_of_save(*last));
    domain.stamp->drives = disks.drives();
    Voucher{Voucher::Kind::kRequested, domain}.store();
  }
  if (last->has_handed_over) disks.leave(domain.stamp->process);
  // The service may have missed the failure of a migration, and a host that is down must not take
  // the exit for its end.
  if (!last->may_leave() && !disks.keep_stopped(domain.stamp->process)) {
    show_pid(meta::stay_file(pid_file_of(domain.name)), domain.stamp->process);
  }
  if (last->job == Job::kNone && !last->may_leave()) disks.end(domain.stamp->process);
  if (is_service_running()) await_vouchers(*domain.stamp, kSavePatience);
}

std::string drives_text(const VmDisks& disks, const Stamp& stamp) {
  return Stamp{stamp.process, {}, disks.drives()}.xml();
}

// Earlier releases gave such a VM no stamp.
void start_without_orders(const config::Config& config, const VmDisks& disks,
                          const Domain& domain) try {
  const std::optional<std::string> note = way_note(domain.name).take();
  const bool migrating = note == way_text(kMigrate, domain);
  if (!migrating && note != way_text(kRestore, domain)) return;
  if (allowance_note(domain.name).take()) return;
  if (!migrating) check_xml_is_the_saves(config, disks, domain);
  if (!domain.stamp || saved_drives_note(domain.name).read() == drives_text(disks, *domain.stamp))
    return;
  // One with no host may be left from a disk that the VM once had: no service kept it current.
  if (!domain.stamp->host.empty()) disks.check_drives(domain.stamp->drives);
  if (migrating) disks.check_source_reads_the_same();
} catch (const Error& error) {
  if (error.code() != Code::kExists) throw;
  throw Error(Code::kExists, "{}", with_advice(error.what(), "Or start the VM afresh", domain));
}

// For a VM that has only snapshots' printed names, and so nothing to keep a voucher in.
void run_without_orders(const config::Config& config, const std::string& operation,
                        const VmDisks& disks, const Domain& domain) {
  if (operation == kRestore || operation == kMigrate) {
    way_note(domain.name).leave(way_text(operation, domain));
  } else if (operation == "start") {
    start_without_orders(config, disks, domain);
  } else if (operation == "stopped" && domain.stamp && domain.stamp->drives != disks.drives()) {
    const std::optional<Status> last = read_status(status_file_of(domain.name));
    if (last && last->job == Job::kSave) {
      saved_drives_note(domain.name).leave(drives_text(disks, *domain.stamp));
    }
  }
}

}  // namespace

void run_hook(const config::Config& config, const std::string& operation, const Domain& domain) {
  const VmDisks disks(config, domain);
  if (disks.drives().empty()) return;
  if (disks.empty()) return run_without_orders(config, operation, disks, domain);
  if (operation == "start") {
    // Not at `prepare`, when libvirt has yet to read which disks back a file.
    start(config, disks, domain);
  } else if (operation == "started") {
    check_started(disks, domain);
  } else if (operation == "stopped") {
    note_stopped(disks, domain);
  } else if (operation == "release") {
    way_note(domain.name).take();
    verdict_note(domain.name).take();
    forget_snapshots(domain.name);
    std::filesystem::remove(meta::no_copy_file(pid_file_of(domain.name)));
    disks.release();
  } else {
    way_note(domain.name).leave(way_text(operation, domain));
  }
}

void allow_resume(const std::string& vm) { allowance_note(vm).leave(""); }

Status require_running(const std::string& vm) {
  if (std::optional<Status> running = find_running(vm)) return *std::move(running);
  throw Error(Code::kNotFound,
              "libvirt runs no VM {} on this machine, as far as {} shows this user", vm,
              kRunDirectory);
}

void attach_to_running(const config::Config& config, const std::string& vm, const NbdDisk& disk) {
  if (disk.name.contains('@')) return;  // a snapshot's printed name opens it
  const VmDisks disks(config, {.name = vm, .disks = {disk}});
  if (disks.empty()) throw Error(Code::kInvalid, "no host of this machine serves {}", disk.socket);
  const Status running = require_running(vm);
  const bool is_plugged = std::ranges::any_of(running.domain.disks, [&](const NbdDisk& each) {
    return each.name == disk.name && each.is_served_at(disk.socket);
  });
  try {
    disks.attach_to_running(running.process, is_plugged);
  } catch (const Error& error) {
    if (error.code() != Code::kExists) throw;
    throw Error(Code::kExists,
                "{}. Unplug its old drive with `virsh detach-disk`, or start the VM afresh",
                error.what());
  }
}

}  // namespace millpond::libvirt
