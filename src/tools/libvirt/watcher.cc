#include "tools/libvirt/watcher.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "tools/libvirt/notes.h"
#include "tools/libvirt/resumer.h"
#include "tools/libvirt/virsh.h"
#include "tools/libvirt/vm_disks.h"

namespace millpond::libvirt {
namespace {

// Which VMs libvirt has saved a new status for. Its own events come later, and only at the end of
// a start, when a save may already have begun.
class StatusChanges {
 public:
  // Waits for at most a second. At first, and after any gap, it gives every VM.
  std::set<std::string> next() {
    std::set<std::string> names;
    const int watch = inotify_add_watch(fd_.get(), kRunDirectory, IN_MOVED_TO | IN_DELETE);
    bool missed = watch != std::exchange(watch_, watch);
    if (!missed) {
      pollfd readable{.fd = fd_.get(), .events = POLLIN};
      poll(&readable, 1, 1000);
      missed = !read_events(names) || watch < 0;
    }
    if (missed) {
      std::error_code absent;
      for (const auto& file : std::filesystem::directory_iterator(kRunDirectory, absent)) {
        add(file.path(), names);
      }
    }
    return names;
  }

 private:
  static void add(const std::filesystem::path& file, std::set<std::string>& names) {
    if (file.extension() == ".xml") names.insert(file.stem());
  }

  // False if the kernel has dropped some.
  bool read_events(std::set<std::string>& names) {
    std::array<char, 16384> buffer{};
    const ssize_t size = read(fd_.get(), buffer.data(), buffer.size());
    inotify_event event{};
    for (ssize_t at = 0; at < size; at += static_cast<ssize_t>(sizeof event + event.len)) {
      std::memcpy(&event, &buffer.at(at), sizeof event);
      if ((event.mask & IN_Q_OVERFLOW) != 0) return false;
      if (event.len > 0) add(&buffer.at(at + sizeof event), names);
    }
    return true;
  }

  os::Descriptor fd_{os::must(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "watch", kRunDirectory)};
  int watch_ = -1;
};

// One thing that is to be done for a VM's process, on a thread of its own, so that nothing waits
// for anything else.
class Duty {
 public:
  bool is_busy() const { return work_.valid() && work_.wait_for(0s) != std::future_status::ready; }
  bool is_done_for(const RunningVm& vm) const {
    return !is_busy() && done_for_ == Stamp{vm.process}.xml();
  }

  // Unless it is busy. `verb` is for the log.
  void start(const char* verb, const RunningVm& vm, std::function<void()> work) {
    if (is_busy()) return;
    work_ = std::async(std::launch::async, [this, verb, vm, work = std::move(work)] {
      try {
        work();
        done_for_ = Stamp{vm.process}.xml();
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

class Watcher {
 public:
  explicit Watcher(const config::Config& config) : config_(config) {}

  [[noreturn]] void run() {
    std::chrono::steady_clock::time_point retry;
    for (StatusChanges changes;;) {
      std::set<std::string> due = changes.next();
      if (const auto now = std::chrono::steady_clock::now(); now >= retry) {
        due.merge(std::exchange(unsettled_, {}));
        retry = now + 900ms;
      }
      for (const std::string& name : due) {
        if (!attend(name)) unsettled_.insert(name);
      }
    }
  }

 private:
  struct Duties {
    Duty confirm;
    Duty stamp;
  };

  // False if it must be looked at again, even if its status stays as it is.
  bool attend(const std::string& name) {
    Duties& duties = duties_[name];
    const std::optional<RunningVm> vm = find_running(name);
    const VmDisks disks(config_, vm ? vm->domain : Domain());
    if (disks.empty()) {
      if (duties.confirm.is_busy() || duties.stamp.is_busy()) return false;
      duties_.erase(name);
      return true;
    }
    // The hook kills a QEMU that boots under a migration's attachment, but only after it has run.
    const bool confirms = vm->has_run && vm->has_loaded_memory && !vm->is_starting &&
                          !duties.confirm.is_done_for(*vm);
    if (confirms) {
      duties.confirm.start("confirm", *vm, [disks, at = vm->process] { disks.confirm(at); });
    }
    // libvirt has this wait until a start has ended, and so puts it before the user's next command.
    // During a migration it would hold one of the few threads that libvirt needs to finish that.
    const std::string stamp = Stamp{vm->process, noted_snapshots(name)}.xml();
    const bool stamps = (vm->has_run || !vm->is_migrating_in) &&
                        (!vm->domain.stamp || vm->domain.stamp->xml() != stamp);
    if (stamps) {
      duties.stamp.start("stamp", *vm, [uuid = vm->domain.uuid, stamp] {
        ask({"metadata", uuid, kStampNamespace, "--live", "--key", "millpond", "--set", stamp});
      });
    }
    return !confirms && !stamps;
  }

  const config::Config& config_;
  std::map<std::string, Duties> duties_;  // by the VM's name
  std::set<std::string> unsettled_;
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
