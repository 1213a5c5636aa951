#include "tools/libvirt/freezer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <semaphore>

#include "protocol/control/freezes.h"
#include "runtime/io/task_group.h"
#include "runtime/os/blocking_calls.h"
#include "runtime/os/os.h"
#include "tools/libvirt/virsh.h"

namespace millpond::libvirt {
namespace {

// libvirtd waits for an agent without end, on one of its 20 workers. The agent of a paused guest
// answers only after a resume, which needs a worker too. So agents get 12 of them at most. Late
// thaws may have all of those, so that none waits behind the hung agents of the service's last run.
constexpr int kAgentsAtOnce = 12;
constexpr int kFreezesAtOnce = 8;
// A manager must still be waiting when the guest is frozen.
constexpr Duration kPatienceWithOtherGuests = control::kPatienceWithAgent - 10s;

std::counting_semaphore<>& libvirts_workers() {
  static std::counting_semaphore<> workers(kAgentsAtOnce);
  return workers;
}

// One thread at a time freezes or thaws a VM.
class FreezeTurn {
 public:
  FreezeTurn(std::string vm, Duration patience) : vm_(std::move(vm)) {
    std::unique_lock lock(mutex_);
    if (!ended_.wait_for(lock, patience, [this] { return taken_.insert(vm_).second; })) {
      throw Error(Code::kBusy, "its guest's agent is busy with an earlier freeze");
    }
  }
  FreezeTurn(const FreezeTurn&) = delete;
  FreezeTurn& operator=(const FreezeTurn&) = delete;
  ~FreezeTurn() {
    const std::lock_guard lock(mutex_);
    taken_.erase(vm_);
    ended_.notify_all();
  }

 private:
  static inline std::mutex mutex_;
  static inline std::condition_variable ended_;
  static inline std::set<std::string> taken_;
  const std::string vm_;
};

std::vector<Status> running_vms() {
  std::vector<Status> all;
  std::error_code has_none;
  for (const auto& file : std::filesystem::directory_iterator(kRunDirectory, has_none)) {
    if (file.path().extension() != ".pid") continue;
    if (std::optional<Status> vm = find_running(file.path().stem())) all.push_back(std::move(*vm));
  }
  return all;
}

Domain domain_of_process(const pb::Process& process) {
  for (const Status& vm : running_vms()) {
    if (vm.process.pid() == process.pid() && vm.process.started() == process.started()) {
      return vm.domain;
    }
  }
  throw Error(Code::kNotFound, "its VM is not libvirt's");
}

void remove_freeze_mark(const Domain& vm) {
  ask({"metadata", vm.uuid, kFreezeNamespace, "--live", "--remove"});
}

// virsh has no other way to say that the agent never began. It disables the command while another
// program has the guest frozen, which is that one's to thaw. A guest that is in doubt is thawed.
bool froze_nothing(const Error& error) {
  const std::string_view text = error.what();
  return std::ranges::any_of(
      std::array{"agent is not configured", "agent is not connected", "domain is not running",
                 "has been disabled", "command is not allowed"},
      [&](const char* words) { return text.contains(words); });
}

// `hold` tells the host, and returns when the guest is to be thawed. The VM keeps its turn and its
// place until its agent has answered, though the snapshots have long been taken without it.
void freeze_while(const pb::Process& process, const std::stop_token& stop,
                  const std::function<void()>& hold) {
  static std::counting_semaphore<> places(kFreezesAtOnce);
  const Domain vm = domain_of_process(process);
  const FreezeTurn turn(vm.name, control::kLongestFreeze);  // two schedules may have one time
  const auto deadline = std::chrono::steady_clock::now() + kPatienceWithOtherGuests;
  const auto enter = [deadline](std::counting_semaphore<>& limit) {
    if (!limit.try_acquire_until(deadline))
      throw Error(Code::kBusy, "the agents of other guests on its machine have yet to answer");
    return absl::Cleanup([&limit] { limit.release(); });
  };
  const auto place = enter(places);
  const auto worker = enter(libvirts_workers());
  const Status status = find_running(vm.name).value_or(Status());
  if (status.job != Job::kNone) throw Error(Code::kBusy, "libvirt is moving or saving its VM");
  if (status.domain.may_be_frozen) throw Error(Code::kBusy, "its guest has yet to be thawed");
  ask({"metadata", vm.uuid, kFreezeNamespace, "--live", "--key", "freeze", "--set", "<frozen/>"});
  try {
    ask_patiently({"domfsfreeze", vm.uuid}, stop);
  } catch (const Error& error) {
    if (froze_nothing(error)) remove_freeze_mark(vm);
    throw;  // the watcher sees to a mark that is left
  }
  hold();
  ask_patiently({"domfsthaw", vm.uuid}, stop);
  remove_freeze_mark(vm);
}

class Freezer {
 public:
  Freezer(Env& env, const rpc::Handshake& handshake, std::string address)
      : network_(env, handshake), address_(std::move(address)) {}

  Task<> run() {
    for (pb::FreezeList taken;;) {
      const auto list =
          co_await attempt(network_.peer(address_).call(control::kAwaitFreezes, taken, 10s));
      if (!list) {
        co_await network_.env().sleep(1s);
        continue;
      }
      taken = *list;
      for (const pb::Freeze& order : taken.freezes()) tasks_.spawn(carry_out(order));
    }
  }

 private:
  Task<> report(pb::Freeze order) {
    const auto released = co_await attempt(
        network_.peer(address_).call(control::kGuestFrozen, order, control::kLongestFreeze));
    if (!released || !order.failure().empty()) co_return;
    co_await attempt(network_.peer(address_).call(control::kStillFrozen, order, 1s));
  }

  Task<> carry_out(pb::Freeze order) {
    const auto work = [order, remote = remote_](const std::stop_token& stop) {
      freeze_while(order.vm(), stop, [&] {
        call_and_block(remote, stop, [order](Freezer& freezer) { return freezer.report(order); });
      });
    };
    const Result<> done = co_await attempt(blocking_.run(work));
    if (done) co_return;
    order.set_failure(done.error().what());
    co_await report(order);
  }

  rpc::Network network_;
  const std::string address_;
  const Remote<Freezer> remote_;
  Remote<Freezer>::Home home_{remote_, network_.env(), *this};
  BlockingCalls blocking_{network_.env()};
  TaskGroup tasks_{network_.env()};
};

Task<> run_freezer(Env& env, const rpc::Handshake& handshake, std::string address) {
  Freezer freezer(env, handshake, std::move(address));
  co_await freezer.run();
}

}  // namespace

void freeze_guests(const config::Config& config, const host::Options& host) {
  for (std::string complaint;; std::this_thread::sleep_for(5s)) {
    try {
      const tls::Handshake handshake = config::handshake(config);
      os::run([&](Env& env) { return run_freezer(env, handshake, host.address); });
    } catch (const Error& error) {
      if (std::exchange(complaint, error.what()) == error.what()) continue;
      spdlog::warn("no schedule can freeze a guest: {}", error.what());
    }
  }
}

void thaw_if_left_frozen(const std::string& vm) {
  std::optional<FreezeTurn> turn;
  try {
    turn.emplace(vm, 0s);
  } catch (const Error&) {
    return;
  }
  libvirts_workers().acquire();
  const absl::Cleanup leave = [] { libvirts_workers().release(); };
  const std::optional<Status> status = find_running(vm);
  if (!status || !status->domain.may_be_frozen) return;
  ask({"domfsthaw", status->domain.uuid});
  remove_freeze_mark(status->domain);
  spdlog::info("thawed the guest of the VM {}", vm);
}

void thaw_guests() {
  std::vector<std::jthread> threads;
  for (const Status& vm : running_vms()) {
    if (!vm.domain.may_be_frozen) continue;
    threads.emplace_back([name = vm.domain.name] {
      try {
        thaw_if_left_frozen(name);
      } catch (const Error& error) {
        spdlog::warn("cannot thaw the VM {}: {}", name, error.what());
      }
    });
  }
}

}  // namespace millpond::libvirt
