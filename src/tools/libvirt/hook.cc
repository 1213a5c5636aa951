#include "tools/libvirt/hook.h"

#include <thread>

#include "tools/libvirt/notes.h"
#include "tools/libvirt/vm_disks.h"

namespace millpond::libvirt {
namespace {

// The ways in which a VM can start.
constexpr const char* kBoot = "boot";
constexpr const char* kRestore = "restore";
constexpr const char* kMigrate = "migrate";

// The ways for which its disks are rightly attached, and why it is refused if it came another way.
struct Verdict {
  std::vector<std::string> ways;
  std::string refusal{};
};

Note way_note(const std::string& vm) { return {"way", vm, 10min}; }
Note verdict_note(const std::string& vm) { return {"verdict", vm}; }
Note allowance_note(const std::string& vm) { return {"allowed", vm, 10min}; }

// With the stamp in it, few notes that are left over match a later start.
std::string way_text(const std::string& way, const Domain& domain) {
  return way + (domain.stamp ? domain.stamp->xml() : "");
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

Verdict attach_for_restore(const VmDisks& disks, const Domain& domain) try {
  if (!domain.stamp && disks.has_writable()) {
    throw Error(Code::kExists,
                "this save has no stamp to check against its disks: it was made under Millpond "
                "0.6.0, or while millpond-libvirt was not running");
  }
  attach(disks, domain, {.resumes = domain.stamp});
  return {{kRestore, kBoot}, "a restore of this VM was begun meanwhile: try again"};
} catch (const Error& error) {
  if (error.code() != Code::kExists) throw;
  throw Error(Code::kExists, "{}",
              with_advice(error.what(), "Boot it afresh, with `virsh start --force-boot`", domain));
}

// A VM of 0.6.0 has no stamp, and nor has one whose disks are being copied in from files.
Verdict attach_for_migration(const VmDisks& disks, const Domain& domain, bool checks) try {
  const std::string in_use =
      attach(disks, domain, {.migrating = true, .resumes = checks ? domain.stamp : std::nullopt});
  if (in_use.empty())
    return {{kMigrate, kBoot}, "a migration of this VM was begun meanwhile: try again"};
  return {{kMigrate}, in_use + ". Stop its client there, and try again"};
} catch (const Error& error) {
  if (error.code() != Code::kExists) throw;
  const std::string refusal =
      with_advice(error.what(), "Start the VM afresh, instead of moving it", domain);
  // It may be a boot after all, from XML that has kept an old stamp.
  disks.release();
  try {
    attach(disks, domain);
  } catch (const Error&) {
    throw Error(Code::kExists, "{}", refusal);
  }
  return {{kBoot}, refusal};
}

Verdict attach_as_noted(const VmDisks& disks, const Domain& domain) {
  const std::optional<std::string> note = way_note(domain.name).take();
  const bool checks = !allowance_note(domain.name).take();
  const bool migrating = note == way_text(kMigrate, domain);
  if (migrating || domain.stamp) require_service();
  if (migrating) return attach_for_migration(disks, domain, checks);
  if (checks && note == way_text(kRestore, domain)) return attach_for_restore(disks, domain);
  attach(disks, domain);
  if (!checks || !disks.has_writable()) return {{kBoot, kRestore, kMigrate}};
  return {{kBoot},
          with_advice("this VM's memory was loaded with no check against its disks",
                      "Repeat the command", domain)};
}

void start(const VmDisks& disks, const Domain& domain) {
  const Verdict verdict = attach_as_noted(disks, domain);
  std::string text;
  for (const std::string& way : verdict.ways) text += way + " ";
  verdict_note(domain.name).leave(text + "\n" + verdict.refusal);
}

void check_started(const Domain& domain) {
  const std::optional<std::string> verdict = verdict_note(domain.name).take();
  const std::optional<RunningVm> vm = find_running(domain.name);
  if (!verdict || !vm) {
    throw Error(Code::kNotFound, "the start of {} has left no {}: try again", domain.name,
                vm ? "note" : fmt::format("process in {}", kRunDirectory));
  }
  const char* way = kBoot;
  if (vm->has_loaded_memory) way = vm->job == Job::kMigrationIn ? kMigrate : kRestore;
  const size_t end = verdict->find('\n');
  if (verdict->find(way) > end) throw Error(Code::kStale, "{}", verdict->substr(end + 1));
}

// The service voids the stamp of each memory image that it sees. This is for those that it missed.
void note_stopped(const VmDisks& disks, const Domain& domain) {
  const std::optional<Job> job = find_last_job(domain);
  const bool lives_on = job == Job::kMigrationOut || (job == Job::kSave && is_service_running());
  if (domain.stamp && job && !lives_on) disks.void_all_stamps(domain.stamp->process);
}

}  // namespace

void run_hook(const config::Config& config, const std::string& operation, const Domain& domain) {
  const VmDisks disks(config, domain);
  if (disks.empty()) return;
  if (operation == "start") {
    // Not at `prepare`, when libvirt has yet to read which disks back a file.
    start(disks, domain);
  } else if (operation == "started") {
    check_started(domain);
  } else if (operation == "stopped") {
    note_stopped(disks, domain);
  } else if (operation == "release") {
    way_note(domain.name).take();
    verdict_note(domain.name).take();
    forget_snapshots(domain.name);
    disks.release();
  } else {
    way_note(domain.name).leave(way_text(operation, domain));
  }
}

void allow_resume(const std::string& vm) { allowance_note(vm).leave(""); }

pb::Process require_running(const std::string& vm) {
  if (const std::optional<RunningVm> running = find_running(vm)) return running->process;
  throw Error(Code::kNotFound,
              "libvirt runs no VM {} on this machine, as far as {} shows this user", vm,
              kRunDirectory);
}

void attach_to_running(const config::Config& config, const std::string& vm, const NbdDisk& disk) {
  if (disk.name.contains('@')) return;  // a snapshot's printed name opens it
  const VmDisks disks(config, {.name = vm, .disks = {disk}});
  if (disks.empty()) throw Error(Code::kInvalid, "no host of this machine serves {}", disk.socket);
  disks.attach_to_running(require_running(vm));
}

}  // namespace millpond::libvirt
