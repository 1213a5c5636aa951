#include "runtime/process/identity.h"

#include <absl/strings/str_split.h>

#include <csignal>
#include <fstream>
#include <vector>

#include "runtime/os/descriptor.h"

namespace millpond::process {
namespace {

// What proc(5) says of a process.
struct Stat {
  bool zombie;
  bool ending;
  int threads;
  std::string started;
};

std::optional<Stat> read_stat(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return {};
  const std::vector<std::string> fields = absl::StrSplit(line.substr(name_end + 2), ' ');
  const auto field = [&](size_t number) { return fields.at(number - 3); };
  constexpr uint64_t kExitingOrSignaled = 0x4 | 0x400;  // the kernel's PF_ flags
  const bool kill_pending = (std::stoull(field(31)) & (1U << (SIGKILL - 1))) != 0;
  return Stat{.zombie = field(3) == "Z" || field(3) == "X",
              .ending = kill_pending || (std::stoull(field(9)) & kExitingOrSignaled) != 0,
              .threads = std::stoi(field(20)),
              .started = field(22)};
}

const std::string& this_boot() {
  static const std::string boot = [] {
    std::string id = "unknown";
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  return boot;
}

}  // namespace

std::optional<Identity> Identity::of(pid_t pid) {
  const std::optional<Stat> stat = read_stat(pid);
  if (!stat) return {};
  Identity identity;
  identity.pid_ = pid;
  identity.started_ = stat->started;
  identity.boot_ = this_boot();
  return identity;
}

std::optional<Identity> Identity::load(const std::filesystem::path& file) {
  Identity identity;
  std::ifstream stream(file);
  if (!(stream >> identity.pid_ >> identity.started_ >> identity.boot_)) return {};
  return identity;
}

void Identity::save(const std::filesystem::path& file) const {
  std::ofstream stream(file);
  if (!(stream << pid_ << '\n' << started_ << '\n' << boot_ << '\n' << std::flush)) {
    throw os::failure(errno, "write", file.native());
  }
}

Identity::State Identity::state() const {
  const std::optional<Stat> stat = read_stat(pid_);
  if (!stat || stat->started != started_ || boot_ != this_boot()) return State::kGone;
  // The first thread becomes a zombie while the others may still be exiting.
  if (stat->zombie && stat->threads <= 1) return State::kGone;
  return stat->zombie || stat->ending ? State::kDying : State::kRunning;
}

void Identity::signal(int number) const {
  if (state() != State::kGone && kill(pid_, number) != 0 && errno != ESRCH) {
    throw os::failure(errno, "signal process", std::to_string(pid_), Code::kDenied);
  }
}

}  // namespace millpond::process
