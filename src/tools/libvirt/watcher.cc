#include "tools/libvirt/watcher.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <map>
#include <thread>

#include "protocol/meta/migration.h"
#include "runtime/os/files.h"
#include "tools/libvirt/freezer.h"
#include "tools/libvirt/notes.h"
#include "tools/libvirt/resumer.h"
#include "tools/libvirt/save_tokens.h"
#include "tools/libvirt/saves.h"
#include "tools/libvirt/statuses.h"
#include "tools/libvirt/virsh.h"
#include "tools/libvirt/vm_disks.h"

namespace millpond::libvirt {
namespace {

// One thing that is to be done for a VM, on a thread of its own, so that nothing waits for anything
// else.
class Duty {
 public:
  bool is_busy() const { return work_.valid() && work_.wait_for(0s) != std::future_status::ready; }
  // `goal` is a text that changes whenever it must be done again.
  bool is_done_for(const std::string& goal) const { return !is_busy() && done_for_ == goal; }

  // Unless it is busy. `verb` and `vm` are for the log.
  void start(const char* verb, const std::string& vm, const std::string& goal,
             std::function<void()> work) {
    if (is_busy()) return;
    work_ = std::async(std::launch::async, [this, verb, vm, goal, work = std::move(work)] {
      try {
        work();
        done_for_ = goal;
        spdlog::debug("{} the VM {}: done", verb, vm);
      } catch (const Error& error) {
        if (std::exchange(complaint_, error.what()) == error.what()) return;
        spdlog::warn("cannot {} the VM {}: {}", verb, vm, error.what());
      }
    });
  }

 private:
  std::string done_for_;
  std::string complaint_;
  std::future<void> work_;
};

// Which jobs have copied the memory of one QEMU, under each of its stamps.
class Copies {
 public:
  void note(const Status& status, bool after_gap) {
    auto& jobs = jobs_[status.serial()];
    if (status.job == Job::kSave || status.job == Job::kSnapshot ||
        status.job == Job::kMigrationOut) {
      jobs.emplace(status.job, status.job_began);
    }
    if (status.job == Job::kSave) savers_[status.serial()].insert(status.written_by);
    if (!after_gap) return;
    jobs.emplace(Job::kOther, 0);
    jobs_[std::nullopt].emplace(Job::kOther, 0);
  }

  // The first under which there has been none.
  uint32_t fresh_serial() const {
    uint32_t fresh = 0;
    for (const auto& [serial, jobs] : jobs_) {
      if (serial) fresh = *serial + (jobs.empty() ? 0 : 1);
    }
    return fresh;
  }

  // Whether just these jobs may have put memory with that stamp in a file.
  bool are_just(std::optional<uint32_t> serial, const std::vector<Job>& expected) const {
    if (!jobs_.contains(serial)) return false;
    std::vector<Job> found;
    for (const auto& [job, began] : jobs_.at(serial)) {
      if (job != Job::kMigrationOut) found.push_back(job);
    }
    // A libvirtd lets a VM run on after a save only if it has left no complete file. One that has
    // replaced it cannot know.
    if (savers_.contains(serial) && savers_.at(serial).size() == 1) {
      found.erase(std::ranges::unique(found).begin(), found.end());
    }
    return found == expected;
  }

 private:
  // By Status::serial.
  std::map<std::optional<uint32_t>, std::set<std::pair<Job, uint64_t>>> jobs_;
  std::map<std::optional<uint32_t>, std::set<int>> savers_;
};

// See meta::handover_file. The status is read through the link, since it may be replaced meanwhile.
void show_handover(const std::string& name) {
  const std::string file = meta::handover_file(pid_file_of(name));
  const std::string draft = file + ".new";
  if (link(status_file_of(name).c_str(), draft.c_str()) == 0 || errno == EEXIST) {
    const std::optional<Status> status = read_status(draft);
    if (status && status->has_handed_over && rename(draft.c_str(), file.c_str()) != 0) {
      spdlog::warn("{}", os::failure(errno, "write", file).what());
    }
  }
  unlink(draft.c_str());
}

void hide_media(const std::string& name) {
  unlink(meta::media_link(pid_file_of(name)).c_str());
  unlink(meta::media_file(pid_file_of(name)).c_str());
}

// See meta::media_file. A link to the status of a handover would make that one's last too long.
void show_media(const config::Config& config, const std::string& name) {
  const os::Descriptor file(open(status_file_of(name).c_str(), O_RDONLY | O_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  const std::optional<Status> status = read_status(path);
  hide_media(name);
  if (!status || status->has_handed_over) return;
  const uint32_t media = VmDisks(config, status->domain).checksum_of_media();
  if (media == 0) return;
  show_number(meta::media_file(pid_file_of(name)), media);
  // This fails if the status has been replaced, and then the next is due.
  linkat(AT_FDCWD, path.c_str(), AT_FDCWD, meta::media_link(pid_file_of(name)).c_str(),
         AT_SYMLINK_FOLLOW);
}

class Watcher {
 public:
  explicit Watcher(const config::Config& config) : config_(config) {}

  [[noreturn]] void run() {
    for (std::chrono::steady_clock::time_point retry;;) {
      due_ = statuses_.await_changes();
      // In this order: a VM saves its last status, then has its request made, and then is gone.
      std::vector<RunName> ended;
      if (const auto now = std::chrono::steady_clock::now(); now >= retry) {
        due_.merge(std::exchange(to_retry_, {}));
        retry = now + 900ms;
      }
      for (const auto& [run, known] : runs_) {
        if (due_.contains(run.first) && has_ended(run)) ended.push_back(run);
      }
      const std::vector<SaveToken> requests = SaveToken::list(SaveToken::Kind::kRequested);
      statuses_.read_history(std::bind_front(&Watcher::note, this), [this] { runs_.clear(); });
      for (const SaveToken& request : requests) judge(request);
      for (const RunName& run : ended) runs_.erase(run);
      for (const std::string& name : due_) {
        if (!attend(name)) to_retry_.insert(name);
      }
      deliver_save_tokens();
    }
  }

 private:
  using RunName = std::pair<std::string, uint32_t>;  // with QEMU's pid
  struct Run {
    Copies copies;
    bool has_inherited = false;            // a stamp, for which it has no save token
    std::map<std::string, NbdDisk> disks;  // all that it has had, by name
    int daemon = 0;                        // the pid of its libvirtd
  };
  struct Duties {
    Duty confirm;
    Duty keep;
    Duty stamp;
    Duty unplug;
    Duty drives;
    Duty save;
    Duty thaw;

    bool is_busy() const {
      return std::ranges::any_of(
          std::array{&confirm, &keep, &stamp, &unplug, &drives, &save, &thaw}, &Duty::is_busy);
    }
  };

  static bool has_ended(const RunName& run) {
    const std::optional<Status> status = read_status(status_file_of(run.first));
    return !status || status->process.pid() != run.second;
  }

  static void store(const SaveToken& save_token) try {
    save_token.store();
  } catch (const Error& error) {
    spdlog::warn("cannot vouch for the VM {}: {}", save_token.domain.name, error.what());
  }

  void note(const Status& status, bool after_gap) {
    if (status.process.pid() == 0) return;
    due_.insert(status.domain.name);
    to_retry_.insert(status.domain.name);  // it may have ended already
    Run& run = runs_[{status.domain.name, status.process.pid()}];
    run.copies.note(status, after_gap);
    run.daemon = status.written_by;
    for (const NbdDisk& disk : status.domain.disks) run.disks[disk.name] = disk;
    if (!status.serial()) {
      run.has_inherited = run.has_inherited || (status.domain.stamp && status.job == Job::kStart);
    } else if (std::exchange(run.has_inherited, false) && run.copies.are_just(std::nullopt, {})) {
      store({SaveToken::Kind::kRestamped, status.domain});
    }
  }

  void judge(const SaveToken& request) const {
    const pb::Process stamp = request.domain.stamp.value_or(Stamp()).process;
    const auto run = runs_.find({request.domain.name, stamp.pid()});
    if (run != runs_.end() && run->second.copies.are_just(stamp.serial(), {Job::kSave})) {
      store({SaveToken::Kind::kSaved, request.domain});
    } else {
      spdlog::warn("the save of the VM {} will be refused: earlier memory may have its stamp too",
                   request.domain.name);
    }
    request.remove();
  }

  void deliver_save_tokens() {
    std::erase_if(deliveries_, [](const auto& each) { return each.second.is_done_for("host"); });
    for (const auto kind : {SaveToken::Kind::kSaved, SaveToken::Kind::kRestamped}) {
      for (const SaveToken& save_token : SaveToken::list(kind)) {
        deliveries_[save_token.path()].start(
            "vouch for", save_token.domain.name, "host", [=, this] {
              VmDisks(config_, save_token.domain).vouch(save_token);
              save_token.remove();
            });
      }
    }
  }

  // These are false if it must be looked at again, even if its status stays as it is.
  bool attend(const std::string& name) {
    Duties& duties = duties_[name];
    const std::optional<Status> vm = find_running(name);
    if (vm && vm->domain.may_be_frozen) {
      to_retry_.insert(name);
      if (vm->has_run && vm->job == Job::kNone) {
        duties.thaw.start("thaw", name, "", std::bind_front(thaw_if_left_frozen, name));
      }
    }
    const auto run = vm ? runs_.find({name, vm->process.pid()}) : runs_.end();
    const bool unplugged = !vm || run == runs_.end() || unplug(duties.unplug, *vm, run->second);
    if (!vm || VmDisks(config_, vm->domain).drives().empty()) {
      unlink(meta::handover_file(pid_file_of(name)).c_str());
      hide_media(name);
      if (!unplugged || duties.is_busy()) return false;
      duties_.erase(name);
      return true;
    }
    if (vm->has_handed_over) show_handover(name);
    show_media(config_, name);
    if (run == runs_.end()) return false;
    const VmDisks disks(config_, vm->domain);
    Stamp fresh{vm->process, noted_snapshots(name), disks.drives(),
                0,           disks.host(),          pid_file_of(name)};
    fresh.process.set_serial(run->second.copies.fresh_serial());
    if (vm->domain.stamp && vm->serial()) {
      fresh.changes =
          vm->domain.stamp->changes + (vm->domain.stamp->drives == fresh.drives ? 0 : 1);
    }
    if (vm->job == Job::kSave) {
      duties.save.start("follow the save of", name, "",
                        std::bind_front(follow_save, *vm, run->second.daemon));
    }
    const bool noted = note_drives(duties.drives, *vm, fresh);
    const bool confirmed = confirm(duties.confirm, *vm);
    const bool kept = keep(duties.keep, *vm, fresh);
    return stamp(duties.stamp, *vm, fresh) && confirmed && kept && unplugged && noted;
  }

  // The hook kills a QEMU that boots under a migration's attachment, but only after it has run.
  bool confirm(Duty& duty, const Status& vm) const {
    const std::string goal = Stamp{vm.process}.xml();
    const bool may_be_starting = vm.job == Job::kStart || vm.job == Job::kSnapshot;
    if (!vm.has_run || may_be_starting || !has_argument(vm.process, "-incoming")) return true;
    if (duty.is_done_for(goal)) return true;
    duty.start("confirm", vm.domain.name, goal,
               [disks = VmDisks(config_, vm.domain), at = vm.process] { disks.confirm(at); });
    return false;
  }

  // After any job that may have been a migration, which shows in the serial.
  bool keep(Duty& duty, const Status& vm, const Stamp& fresh) const {
    if (fresh.process.serial() == 0 || vm.may_leave() || duty.is_done_for(fresh.xml())) return true;
    duty.start("keep the disks of", vm.domain.name, fresh.xml(),
               [disks = VmDisks(config_, vm.domain), at = vm.process] { disks.keep(at); });
    return false;
  }

  // So that no migration's XML gives it earlier ones.
  bool note_drives(Duty& duty, const Status& vm, const Stamp& fresh) const {
    const std::string goal =
        fresh.changes == 0 ? "" : Stamp{vm.process, {}, fresh.drives, fresh.changes}.xml();
    if (duty.is_done_for(goal)) return true;
    duty.start("note the drives of", vm.domain.name, goal,
               [disks = VmDisks(config_, vm.domain), fresh] { disks.note_drives(fresh); });
    return false;
  }

  // QEMU cannot close a connection that a restart of the host has broken.
  bool unplug(Duty& duty, const Status& vm, const Run& run) const {
    Domain gone = vm.domain;
    gone.disks.clear();
    std::string goal;
    for (const auto& [name, disk] : run.disks) {
      if (std::ranges::count(vm.domain.disks, name, &NbdDisk::name) != 0) continue;
      gone.disks.push_back(disk);
      goal += name + " ";
    }
    if (duty.is_done_for(goal)) return true;
    duty.start("release the disks of", vm.domain.name, goal,
               [disks = VmDisks(config_, gone), at = vm.process] { disks.unplug(at); });
    return false;
  }

  // libvirt has this wait until a start, a snapshot or a save that fails has ended, and so puts it
  // before the user's next command. During a migration it would hold one of the few threads that
  // libvirt needs to finish that.
  static bool stamp(Duty& duty, const Status& vm, const Stamp& fresh) {
    const std::string xml = fresh.xml();
    if (vm.job == Job::kMigrationOut || (vm.job == Job::kMigrationIn && !vm.has_run)) return true;
    if (vm.domain.stamp && vm.domain.stamp->xml() == xml) return true;
    duty.start("stamp", vm.domain.name, xml, [domain = vm.domain, xml] {
      try {
        ask({"metadata", domain.uuid, kStampNamespace, "--live", "--key", "millpond", "--set",
             xml});
      } catch (const Error&) {
        if (find_running(domain.name)) throw;
      }
    });
    return false;
  }

  const config::Config& config_;
  Statuses statuses_{kSaveTokensDirectory};
  std::map<RunName, Run> runs_;
  std::map<std::string, Duties> duties_;  // by the VM's name
  std::map<std::filesystem::path, Duty> deliveries_;
  std::set<std::string> due_;
  std::set<std::string> to_retry_;
};

// A host that restarts forgets what the hook gave it, and no record gives it its VMs' snapshots.
[[noreturn]] void follow_restarts(const config::Config& config, const host::Options& host) {
  for (std::filesystem::file_time_type known;; std::this_thread::sleep_for(500ms)) {
    std::error_code is_down;
    const auto began = std::filesystem::last_write_time(host.socket, is_down);
    if (!is_down && began != known && give_every_disk(config, host)) known = began;
  }
}

}  // namespace

void watch_vms(const config::Config& config) {
  const os::Descriptor lock = take_service_lock();
  os::create_private_directories(kSaveTokensDirectory);
  Watcher watcher(config);
  std::vector<std::string> sockets;
  sockets.reserve(config.hosts.size());
  for (const host::Options& host : config.hosts) {
    sockets.push_back(host.socket);
    std::thread(follow_restarts, config, host).detach();
    if (runs_here(host)) std::thread(freeze_guests, config, host).detach();
  }
  std::thread(resume_vms, sockets).detach();
  watcher.run();
}

}  // namespace millpond::libvirt
