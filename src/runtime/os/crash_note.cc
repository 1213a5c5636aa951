#include "runtime/os/crash_note.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>

namespace millpond::os {
namespace {

std::array<char, PATH_MAX> crash_note{};

void leave_crash_note(int number) {
  mknod(crash_note.data(), S_IFREG | 0600, 0);  // which needs no descriptor
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

int64_t exchange_crash_note(const std::string& path) {
  struct stat status{};
  const bool crashed = lstat(path.c_str(), &status) == 0 && unlink(path.c_str()) == 0;
  path.copy(crash_note.data(), crash_note.size() - 1);
  for (const int number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    struct sigaction present{};
    sigaction(number, nullptr, &present);
    if (present.sa_handler == SIG_DFL) std::signal(number, leave_crash_note);  // not a sanitizer's
  }
  return crashed ? status.st_mtime : 0;
}

}  // namespace millpond::os
