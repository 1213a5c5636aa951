#include "runtime/process/identity.h"

#include <csignal>
#include <fstream>

#include "runtime/os/descriptor.h"
#include "runtime/os/processes.h"

namespace millpond::process {

std::optional<Identity> Identity::of(pid_t pid) {
  const std::optional<os::ProcessStat> stat = os::stat_of(pid);
  if (!stat) return {};
  Identity identity;
  identity.pid_ = pid;
  identity.started_ = stat->started;
  identity.boot_ = os::this_boot();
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
  const std::optional<os::ProcessStat> stat = os::stat_of(pid_);
  if (!stat || stat->started != started_ || boot_ != os::this_boot()) return State::kGone;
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
