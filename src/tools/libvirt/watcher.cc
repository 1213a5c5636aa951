#include "tools/libvirt/watcher.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <deque>
#include <future>
#include <map>
#include <thread>

#include "protocol/meta/attachments.h"
#include "tools/libvirt/notes.h"
#include "tools/libvirt/resumer.h"
#include "tools/libvirt/virsh.h"
#include "tools/libvirt/vm_disks.h"

namespace millpond::libvirt {
namespace {

// libvirt saves a VM's status at least six times in a snapshot. So if the service sees none of
// those, it finds this many changes at once, just before or just after one of its looks.
constexpr int kGap = 3;

// How often the status of each has changed, by name.
using Changes = std::map<std::string, int>;

// Which VMs libvirt has saved a new status for. Its own events come later, and only at the end of
// a start, when a save may already have begun.
class StatusChanges {
 public:
  // Waits for at most a second. At first, and after a loss of events, it gives kGap for every VM.
  Changes next() {
    Changes names;
    // With IN_MOVED_FROM between them, the kernel merges no two changes into one event.
    const int watch = inotify_add_watch(fd_.get(), kRunDirectory, IN_MOVE | IN_DELETE);
    bool missed = watch != std::exchange(watch_, watch);
    if (!missed) {
      pollfd readable{.fd = fd_.get(), .events = POLLIN};
      poll(&readable, 1, 1000);
      missed = !read_events(names) || watch < 0;
    }
    if (missed) {
      std::error_code absent;
      for (const auto& file : std::filesystem::directory_iterator(kRunDirectory, absent)) {
        add(file.path(), kGap, names);
      }
    }
    return names;
  }

 private:
  static void add(const std::filesystem::path& file, int count, Changes& names) {
    if (file.extension() == ".xml") names[file.stem()] += count;
  }

  // False if the kernel has dropped some.
  bool read_events(Changes& names) {
    std::array<char, 16384> buffer{};
    const ssize_t size = read(fd_.get(), buffer.data(), buffer.size());
    inotify_event event{};
    for (ssize_t at = 0; at < size; at += static_cast<ssize_t>(sizeof event + event.len)) {
      std::memcpy(&event, &buffer.at(at), sizeof event);
      if ((event.mask & IN_Q_OVERFLOW) != 0) return false;
      if (event.len > 0) add(&buffer.at(at + sizeof event), 1, names);
    }
    return size <= 0 || read_events(names);
  }

  os::Descriptor fd_{os::must(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "watch", kRunDirectory)};
  int watch_ = -1;
};

// One thing that is to be done for a VM's process, on a thread of its own, so that nothing waits
// for anything else.
class Duty {
 public:
  bool is_busy() const { return work_.valid() && work_.wait_for(0s) != std::future_status::ready; }
  // `goal` is a text that changes whenever it must be done again.
  bool is_done_for(const std::string& goal) const { return !is_busy() && done_for_ == goal; }

  // Unless it is busy. `verb` is for the log.
  void start(const char* verb, const RunningVm& vm, const std::string& goal,
             std::function<void()> work) {
    if (is_busy()) return;
    work_ = std::async(std::launch::async, [this, verb, vm, goal, work = std::move(work)] {
      try {
        work();
        done_for_ = goal;
        spdlog::debug("{} the VM {}: done", verb, vm.domain.name);
      } catch (const Error& error) {
        if (std::exchange(complaint_, error.what()) == error.what()) return;
        spdlog::warn("cannot {} the VM {}: {}", verb, vm.domain.name, error.what());
      }
    });
  }

 private:
  std::string done_for_;
  std::string complaint_;
  std::future<void> work_;
};

// A memory image carries the stamp of a VM that runs on, so that stamp must become void, and the VM
// needs the next. One that has been replaced is void too: the VM was not saved with it.
struct Serials {
  void update(const RunningVm& vm, bool after_gap) {
    if (!meta::is_same_process(process, vm.process)) *this = {.process = vm.process};
    const std::optional<uint32_t> serial = vm.serial();
    if (!serial) return;
    first_valid = std::max(first_valid, *serial + (vm.job == Job::kSnapshot ? 1 : 0));
    // A gap may hide an image. A save may have begun too, so the stamp is only replaced.
    wanted = std::max({wanted, first_valid, *serial + (after_gap ? 1 : 0)});
  }

  pb::Process process;
  uint32_t first_valid = 0;
  uint32_t wanted = 0;
};

class Watcher {
 public:
  explicit Watcher(const config::Config& config) : config_(config) {}

  [[noreturn]] void run() {
    std::chrono::steady_clock::time_point retry;
    for (StatusChanges changes;;) {
      Changes due = changes.next();
      if (const auto now = std::chrono::steady_clock::now(); now >= retry) {
        due.merge(std::exchange(unsettled_, {}));
        retry = now + 900ms;
      }
      for (const auto& [name, count] : due) {
        if (!attend(name, count >= kGap)) unsettled_.emplace(name, 0);
      }
    }
  }

 private:
  struct Duties {
    Duty confirm;
    Duty stamp;
    Duty voiding;
    Serials serials;
    std::deque<RunningVm> to_void;  // each with its first valid serial, until the host has that
  };

  // These are false if it must be looked at again, even if its status stays as it is.
  bool attend(const std::string& name, bool after_gap) {
    Duties& duties = duties_[name];
    std::optional<RunningVm> vm = find_running(name);
    if (!vm || VmDisks(config_, vm->domain).empty()) {
      if (!void_stamps(duties) || duties.confirm.is_busy() || duties.stamp.is_busy()) return false;
      duties_.erase(name);
      return true;
    }
    duties.serials.update(*vm, after_gap);
    const bool confirmed = confirm(duties.confirm, *vm);
    const bool stamped = stamp(duties.stamp, *vm, duties.serials.wanted);
    vm->process.set_serial(duties.serials.first_valid);
    if (vm->process.serial() > 0 &&
        (duties.to_void.empty() || voiding_goal(duties.to_void.back()) != voiding_goal(*vm))) {
      duties.to_void.push_back(*vm);
    }
    return void_stamps(duties) && confirmed && stamped;
  }

  // The hook kills a QEMU that boots under a migration's attachment, but only after it has run.
  bool confirm(Duty& duty, const RunningVm& vm) const {
    const std::string goal = Stamp{vm.process}.xml();
    if (!vm.has_run || !vm.has_loaded_memory || vm.job == Job::kStart) return true;
    if (duty.is_done_for(goal)) return true;
    duty.start("confirm", vm, goal,
               [disks = VmDisks(config_, vm.domain), at = vm.process] { disks.confirm(at); });
    return false;
  }

  // libvirt has this wait until a start or a snapshot has ended, and so puts it before the user's
  // next command. During a migration it would hold one of the few threads that libvirt needs to
  // finish that.
  static bool stamp(Duty& duty, const RunningVm& vm, uint32_t serial) {
    Stamp stamp{vm.process, noted_snapshots(vm.domain.name)};
    stamp.process.set_serial(serial);
    const std::string xml = stamp.xml();
    const bool is_leaving = vm.job == Job::kMigrationOut || vm.job == Job::kSave;
    if (is_leaving || (vm.job == Job::kMigrationIn && !vm.has_run)) return true;
    if (vm.domain.stamp && vm.domain.stamp->xml() == xml) return true;
    duty.start("stamp", vm, xml, [uuid = vm.domain.uuid, xml] {
      ask({"metadata", uuid, kStampNamespace, "--live", "--key", "millpond", "--set", xml});
    });
    return false;
  }

  // A disk that is plugged later must be told too.
  static std::string voiding_goal(const RunningVm& vm) {
    std::string goal = Stamp{vm.process}.xml();
    for (const NbdDisk& disk : vm.domain.disks) goal += " " + disk.name;
    return goal;
  }

  bool void_stamps(Duties& duties) const {
    for (; !duties.to_void.empty(); duties.to_void.pop_front()) {
      const RunningVm& vm = duties.to_void.front();
      if (duties.voiding.is_done_for(voiding_goal(vm))) continue;
      duties.voiding.start(
          "void the old stamps of", vm, voiding_goal(vm),
          [disks = VmDisks(config_, vm.domain), at = vm.process] { disks.void_stamps(at); });
      return false;
    }
    return true;
  }

  const config::Config& config_;
  std::map<std::string, Duties> duties_;  // by the VM's name
  Changes unsettled_;
};

}  // namespace

void watch_vms(const config::Config& config) {
  const os::Descriptor lock = take_service_lock();
  std::vector<std::string> sockets;
  sockets.reserve(config.hosts.size());
  for (const host::Options& host : config.hosts) sockets.push_back(host.socket);
  std::thread(resume_vms, sockets).detach();
  Watcher(config).run();
}

}  // namespace millpond::libvirt
