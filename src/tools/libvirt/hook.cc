#include "tools/libvirt/hook.h"

#include <unistd.h>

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

// How long the end of a save, and a restore, wait for the host to have the save's save token.
constexpr Duration kSavePatience = 5s;
constexpr Duration kRestorePatience = 20s;

// The ways for which its disks are rightly attached, and why it is refused if it came another way.
struct Verdict {
  std::vector<std::string> ways;
  std::string refusal{};
};

Note way_note(const std::string& vm) { return {"way", vm, 10min}; }
Note verdict_note(const std::string& vm) { return {"verdict", vm}; }
Note unreset_note(const std::string& vm) { return {"unreset", vm}; }
Note allowance_note(const std::string& vm) { return {"allowed", vm, 10min}; }

// With the stamp in it, few notes that are left over match a later start.
std::string way_text(const std::string& way, const Domain& domain) {
  return way + (domain.stamp ? Stamp{domain.stamp->process, domain.stamp->snapshots}.xml() : "");
}

// An offline migration is announced like a live one, but ends by defining the VM, and starts none.
std::optional<std::string> take_way(const Domain& domain) {
  const Note note = way_note(domain.name);
  const bool is_defined_since = note.predates(fmt::format("/etc/libvirt/qemu/{}.xml", domain.name));
  std::optional<std::string> way = note.take();
  return is_defined_since && way == kMigrate ? std::nullopt : way;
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

// `note` is of its way.
void check_outlasts_restart(const VmDisks& disks, const Domain& domain,
                            const std::optional<std::string>& note) try {
  disks.check_outlasts_restart();
} catch (const Error& error) {
  if (note != way_text(kMigrate, domain) && note != way_text(kRestore, domain)) throw;
  throw Error(
      error.code(),
      "{}. A migration or a restore takes such XML with --xml. To go on with this risk, run "
      "`millpond libvirt allow-resume {}` on {}, and try again",
      error.what(), domain.name, config::machine_name());
}

// Returns Attached::in_use.
std::string attach(const VmDisks& disks, const Domain& domain, const Memory& memory = {}) {
  const Attached attached = disks.attach(memory);
  note_snapshots(domain.name, attached.snapshots);
  unreset_note(domain.name).leave(attached.unreset);
  return attached.in_use;
}

// Returns what tells that save from others, as the fields of a stamp.
pb::Process check_xml_is_the_saves(const config::Config& config, const VmDisks& disks,
                                   const Domain& domain) {
  const std::vector<Save> saves = read_open_saves(domain.uuid);
  for (const auto& [saved, memory, written] : saves) {
    if (way_text(kRestore, saved) != way_text(kRestore, domain) || memory != saves[0].memory ||
        written != saves[0].written) {
      throw Error(Code::kExists,
                  "this XML has another stamp than its save: begin with what `virsh "
                  "save-image-dumpxml` prints");
    }
    disks.check_drives(VmDisks(config, saved).drives());
  }
  pb::Process file = domain.stamp.value_or(Stamp()).process;
  file.set_memory(saves[0].memory);
  file.set_written_from(saves[0].written);
  file.set_written_until(saves[0].written);
  return file;
}

// For a VM that has only snapshots. Returns the stamp that it had as it was saved.
Stamp check_was_saved_here(const VmDisks& disks, const Domain& domain, const pb::Process& file) {
  const std::optional<Stamp> kept = find_kept_stamp(domain.uuid, file);
  disks.check_drives(kept.value_or(domain.stamp.value_or(Stamp())).drives);
  if (kept) return *kept;
  throw Error(Code::kExists,
              "this VM has only snapshots, so only the machine that saved it can check its save. "
              "This one was made elsewhere or under an earlier release, or has been edited or "
              "copied");
}

Verdict attach_for_restore(const config::Config& config, const VmDisks& disks,
                           const Domain& domain) try {
  const pb::Process file = check_xml_is_the_saves(config, disks, domain);
  if (!domain.stamp) {
    throw Error(Code::kExists,
                "this save has no stamp to check against its disks: it was made under an earlier "
                "release, or while millpond-libvirt was not running");
  }
  await_save_tokens(*domain.stamp, kRestorePatience);
  Stamp stamp = *domain.stamp;
  stamp.process = file;
  if (disks.are_all_snapshots()) stamp = check_was_saved_here(disks, domain, file);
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
  const std::optional<std::string> note = take_way(domain);
  const bool checks = !allowance_note(domain.name).take();
  const bool migrating = note == way_text(kMigrate, domain);
  if (checks) check_outlasts_restart(disks, domain, note);
  if (migrating || domain.stamp) require_service();
  if (migrating) return attach_for_migration(disks, domain, checks);
  if (checks && note == way_text(kRestore, domain))
    return attach_for_restore(config, disks, domain);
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

void check_started(const VmDisks& disks, const Domain& domain) {
  const std::optional<std::string> verdict = verdict_note(domain.name).take();
  const std::optional<Status> vm = find_running(domain.name);
  if (!verdict || !vm) {
    throw Error(Code::kNotFound, "the start of {} has left no {}: try again", domain.name,
                vm ? "note" : fmt::format("process in {}", kRunDirectory));
  }
  std::string_view way = kBoot;
  if (has_argument(vm->process, "-incoming") || has_argument(vm->process, "-loadvm") ||
      vm->job != Job::kStart) {
    way = vm->job == Job::kMigrationIn ? kMigrate : kRestore;
  } else {
    disks.check_outlasts_restart();
  }
  if (vm->leaves_disks_alone)
    show_number(meta::no_copy_file(pid_file_of(domain.name)), vm->process.pid());
  const size_t end = verdict->find('\n');
  if (verdict->find(way) > end) throw Error(Code::kStale, "{}", verdict->substr(end + 1));
  // Only now is it known to be a boot. The notes that hid this are gone, so the next start resets.
  const std::string unreset = unreset_note(domain.name).take().value_or("");
  if (way == kBoot && !unreset.empty()) {
    throw Error(Code::kStale,
                "a restore or a migration of this VM was expected, so disk {} has not been reset "
                "for a boot: start it again",
                unreset);
  }
}

void note_saved(const VmDisks& disks, Domain domain, const Status& last) {
  if (disks.are_all_snapshots()) domain.stamp = Stamp{last.process, noted_snapshots(domain.name)};
  if (!domain.stamp) return;
  describe_save(last, domain.stamp->process);
  domain.stamp->drives = disks.drives();
  if (disks.are_all_snapshots()) return keep_stamp_of_save(domain);
  if (last.serial()) SaveToken{SaveToken::Kind::kRequested, domain}.store();
}

void note_stopped(const VmDisks& disks, const Domain& domain) {
  const std::optional<Status> last = read_status(status_file_of(domain.name));
  if (last && last->job == Job::kSave) note_saved(disks, domain, *last);
  if (disks.empty() || !domain.stamp || !last || !last->serial()) return;
  if (last->has_handed_over) disks.leave(domain.stamp->process);
  // The service may have missed the failure of a migration, and a host that is down must not take
  // the exit for its end.
  if (!last->may_leave() && !disks.keep_stopped(domain.stamp->process)) {
    show_number(meta::stay_file(pid_file_of(domain.name)), domain.stamp->process.pid());
  }
  if (last->job == Job::kNone && !last->may_leave()) disks.end(domain.stamp->process);
  if (is_service_running()) await_save_tokens(*domain.stamp, kSavePatience);
}

void start_without_orders(const config::Config& config, const VmDisks& disks,
                          const Domain& domain) try {
  const std::optional<std::string> note = take_way(domain);
  const bool migrating = note == way_text(kMigrate, domain);
  if (!migrating && note != way_text(kRestore, domain)) return disks.check_outlasts_restart();
  if (allowance_note(domain.name).take()) return;
  check_outlasts_restart(disks, domain, note);
  if (!migrating) {
    check_was_saved_here(disks, domain, check_xml_is_the_saves(config, disks, domain));
    return;
  }
  // One with no host may be left from a disk that the VM once had: no service kept it current.
  if (domain.stamp && !domain.stamp->host.empty()) disks.check_drives(domain.stamp->drives);
  disks.check_source_reads_the_same();
} catch (const Error& error) {
  if (error.code() != Code::kExists) throw;
  throw Error(Code::kExists, "{}", with_advice(error.what(), "Or start the VM afresh", domain));
}

// For a VM that has only snapshots' printed names, and so nothing to keep a save token in.
void run_without_orders(const config::Config& config, const std::string& operation,
                        const VmDisks& disks, const Domain& domain) {
  if (operation == kRestore || operation == kMigrate) {
    way_note(domain.name).leave(way_text(operation, domain));
  } else if (operation == "start") {
    start_without_orders(config, disks, domain);
  } else if (operation == "stopped") {
    note_stopped(disks, domain);
  } else if (operation == "release") {
    forget_snapshots(domain.name);
  }
}

// `virsh blockcopy` keeps a drive's own error policies, whatever its XML has.
void check_no_drive_is_impatient(const Domain& vm, const NbdDisk& disk) {
  if (disk.outlasts_restart || vm.impatient_drives.empty()) return;
  throw Error(Code::kInvalid,
              "the drive {0} of {1} has no error policies, and would keep none if `virsh "
              "blockcopy` moved it to {2}: a restart of the host would give the guest I/O errors. "
              "Add error_policy='stop' rerror_policy='stop' to its <driver>, and start the VM "
              "afresh or migrate it with that XML. If {2} is for a new drive, say --new-drive",
              vm.impatient_drives.front(), vm.name, disk.name);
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
    unreset_note(domain.name).take();
    forget_snapshots(domain.name);
    std::filesystem::remove(meta::no_copy_file(pid_file_of(domain.name)));
    disks.release();
  } else {
    way_note(domain.name).leave(way_text(operation, domain));
  }
}

void allow_resume(const std::string& vm) { allowance_note(vm).leave(""); }

void check_running_vms(const config::Config& config) {
  if (geteuid() != 0) throw Error(Code::kDenied, "only root can read libvirt's statuses");
  std::string risks;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(kRunDirectory, absent)) {
    if (file.path().extension() != ".xml") continue;
    const std::optional<Status> vm = find_running(file.path().stem());
    try {
      if (vm) VmDisks(config, vm->domain).check_outlasts_restart();
    } catch (const Error& error) {
      risks += fmt::format("\n{}: {}", file.path().stem().native(), error.what());
    }
  }
  if (!risks.empty())
    throw Error(Code::kInvalid, "before this machine's host restarts, mend or stop these VMs:{}",
                risks);
}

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
  if (!is_plugged) check_no_drive_is_impatient(running.domain, disk);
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
