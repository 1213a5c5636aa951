#include "tools/libvirt/resumer.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "runtime/base/units.h"
#include "runtime/os/descriptor.h"
#include "tools/libvirt/domain.h"
#include "tools/libvirt/virsh.h"

namespace millpond::libvirt {
namespace {

using Clock = std::chrono::steady_clock;

// QEMU fails one request before it reconnects, and others while it waits to try again.
constexpr Duration kFirstRetry = 100ms;
constexpr Duration kSlowestRetry = 2s;
constexpr Duration kEpisode = 10s;  // a pause within this of the last is the same trouble
constexpr Duration kRecheck = 10s;  // in case an event was missed

std::vector<std::string> lines_of(const std::string& text) {
  return absl::StrSplit(text, '\n', absl::SkipWhitespace());
}

bool is_listening(const std::string& path) {
  if (path.empty()) return true;  // only QEMU can try a server that it reaches by TCP
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  const os::Descriptor fd(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  return connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// libvirt can give the wrong reason either way: it blames the user if a request fails as a
// migration ends, and the request if one fails as a user suspends the VM. QEMU knows which came
// first. Any other state of QEMU's, as after a failed save, leaves libvirt's reason standing.
bool user_paused(const std::string& vm, bool libvirt_says_so) {
  const std::string status = ask({"qemu-monitor-command", vm, R"({"execute":"query-status"})"});
  return libvirt_says_so ? !status.contains(R"("io-error")") : status.contains(R"("paused")");
}

// The sockets that the VM waits for. None if it is paused for any other reason.
std::vector<std::string> awaited(const std::string& vm, const std::vector<std::string>& sockets) {
  const std::string state = ask({"domstate", "--reason", vm});
  const bool blames_user = state.starts_with("paused (user)");
  if (!blames_user && !state.starts_with("paused (I/O error)")) return {};
  const std::vector<NbdDisk> disks = parse_domain(ask({"dumpxml", vm})).disks;
  const std::vector<std::string> errors = lines_of(ask({"domblkerror", vm}));
  // A migration carries the pause over, but not which disk failed. If the trouble is not ours, the
  // VM pauses again and says so.
  const bool is_unknown = errors.empty() || errors.front() == "No errors found";
  std::set<std::string> unexplained(errors.begin(), errors.end());
  std::vector<std::string> found;
  for (const NbdDisk& disk : disks) {
    const auto is_there = std::bind_front(&NbdDisk::is_served_at, &disk);
    if (!disk.has_printed_name() && std::ranges::none_of(sockets, is_there)) continue;
    const std::string error = disk.target + ": unspecified error";
    if (is_unknown || std::ranges::count(errors, error) != 0) found.push_back(disk.socket);
    unexplained.erase(error);
  }
  if (found.empty() || (!is_unknown && !unexplained.empty())) return {};
  // Last, since libvirt marks a VM whose QEMU has been asked as tainted.
  if (user_paused(vm, blames_user || is_unknown)) return {};
  return found;
}

// One paused VM at a time, on a thread of its own, so that none waits for another.
class VmWorker {
 public:
  bool is_busy() const { return work_.valid() && work_.wait_for(0s) != std::future_status::ready; }
  bool is_done() const { return !is_busy() && Clock::now() > last_ + kEpisode; }

  void start(const std::string& vm, const std::vector<std::string>& sockets) {
    work_ = std::async(std::launch::async, &VmWorker::attend, this, vm, sockets);
  }

 private:
  void attend(const std::string& vm, const std::vector<std::string>& sockets) try {
    // The event for a pause that follows at once may come while this is still busy.
    for (std::vector<std::string> hosts; !(hosts = awaited(vm, sockets)).empty();) {
      if (!std::ranges::all_of(hosts, is_listening)) {
        while (!std::ranges::all_of(hosts, is_listening)) std::this_thread::sleep_for(kFirstRetry);
        continue;
      }
      if (Clock::now() > last_ + kEpisode) {
        spdlog::info("resuming the VM {}, which paused at a failed request", vm);
        delay_ = kFirstRetry;
      }
      ask({"resume", vm});
      spdlog::debug("resumed the VM {}", vm);
      last_ = Clock::now();
      std::this_thread::sleep_for(std::exchange(delay_, std::min(2 * delay_, kSlowestRetry)));
    }
  } catch (const Error& error) {
    spdlog::warn("cannot resume the VM {}: {}", vm, error.what());
  }

  Clock::time_point last_ = Clock::now() - kEpisode;  // of the latest resume
  Duration delay_ = kFirstRetry;
  std::future<void> work_;
};

class Resumer {
 public:
  explicit Resumer(std::vector<std::string> sockets) : sockets_(std::move(sockets)) {}

  // Until libvirt goes away.
  void watch() {
    due_ = Clock::now() + 1s;  // by when events are heard
    look();
    process::run(virsh({"event", "--loop", "--event", "lifecycle"}), [&](std::string_view event) {
      if (event.empty() && Clock::now() < due_) return;
      due_ = Clock::now() + kRecheck;
      look();
    });
  }

 private:
  void look() {
    std::erase_if(vm_workers_, [](const auto& entry) { return entry.second.is_done(); });
    for (const std::string& line : lines_of(ask({"list", "--state-paused", "--uuid"}))) {
      const std::string vm = line.substr(0, line.find(' '));
      if (VmWorker& vm_worker = vm_workers_[vm]; vm_worker.is_busy()) {
        due_ = std::min(due_, Clock::now() + 1s);
      } else {
        vm_worker.start(vm, sockets_);
      }
    }
  }

  const std::vector<std::string> sockets_;
  std::map<std::string, VmWorker> vm_workers_;  // by UUID
  Clock::time_point due_;
};

}  // namespace

void resume_vms(const std::vector<std::string>& sockets) {
  Resumer resumer(sockets);
  for (std::string complaint;; std::this_thread::sleep_for(1s)) {
    try {
      resumer.watch();
    } catch (const Error& error) {
      if (std::exchange(complaint, error.what()) == error.what()) continue;
      spdlog::warn("waiting for libvirt: {}", error.what());
    }
  }
}

}  // namespace millpond::libvirt
