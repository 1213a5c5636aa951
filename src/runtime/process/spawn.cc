#include "runtime/process/spawn.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>

#include "runtime/base/error.h"
#include "runtime/os/descriptor.h"

namespace millpond::process {
namespace {

constexpr int kTickMs = 100;
constexpr int kNoSuchProgram = 127;  // setpriv's exit status

std::vector<char*> argv_of(const Command& command) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  return argv;
}

Error cannot_run(const Command& command, int number) {
  if (number == ENOENT) {
    return {Code::kNotFound, "{} is not installed, or not in $PATH", command.front()};
  }
  return os::failure(number, "run", command.front());
}

pid_t start(const Command& command, int out, int err, int detachment) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, out, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, err, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  if (detachment != 0) posix_spawn_file_actions_addchdir_np(&actions, "/");

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  constexpr int kFlags = POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF;
  posix_spawnattr_setflags(&attributes, static_cast<int16_t>(kFlags | detachment));

  pid_t pid = 0;
  const int failure = posix_spawnp(&pid, command.front().c_str(), &actions, &attributes,
                                   argv_of(command).data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (failure != 0) throw cannot_run(command, failure);
  return pid;
}

int reap(pid_t pid) {
  int status = 0;
  while (waitpid(pid, &status, 0) < 0) CHECK(errno == EINTR);
  return status;
}

}  // namespace

void reset_inheritance() {
  // While this is ignored, waitpid() learns no child's status.
  std::signal(SIGCHLD, SIG_DFL);
  // A write past an inherited limit on file sizes then fails, and does not end the process.
  std::signal(SIGXFSZ, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  // The next file opened would take a closed one's number, and receive the messages. A result that
  // goes nowhere is still a failure, so standard output stays unwritable.
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(fd, F_GETFD) < 0) open("/dev/null", fd == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

pid_t start_detached(const Command& command, const std::filesystem::path& log, Session session) {
  const os::Descriptor file(os::must(
      open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), "write", log.native()));
  return start(command, file.get(), file.get(),
               session == Session::kOwn ? POSIX_SPAWN_SETSID : POSIX_SPAWN_SETPGROUP);
}

std::string run(const Command& command, const std::function<void(std::string_view)>& on_output) {
  std::array<int, 2> ends{};
  const os::Descriptor errors(memfd_create("stderr", MFD_CLOEXEC));
  if (!errors || pipe2(ends.data(), O_CLOEXEC) != 0) throw cannot_run(command, errno);
  const os::Descriptor output(ends[0]);
  // posix_spawn cannot ask for this itself.
  Command tethered{"/usr/bin/setpriv", "--pdeathsig", "KILL"};
  tethered.insert(tethered.end(), command.begin(), command.end());
  const pid_t pid = start(tethered, os::Descriptor(ends[1]).get(), errors.get(), 0);
  absl::Cleanup abandon = [pid] {
    kill(pid, SIGKILL);
    reap(pid);
  };

  std::array<char, 4096> buffer{};
  for (bool ended = false; !ended;) {
    pollfd readable{.fd = output.get(), .events = POLLIN};
    ssize_t size = -1;
    if (poll(&readable, 1, kTickMs) > 0) size = read(output.get(), buffer.data(), buffer.size());
    ended = size == 0;
    on_output({buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))});
  }
  std::move(abandon).Cancel();

  const int status = reap(pid);
  const ssize_t size = pread(errors.get(), buffer.data(), buffer.size(), 0);
  std::string message(buffer.data(), std::max<ssize_t>(size, 0));
  absl::StripAsciiWhitespace(&message);
  if (status == 0) return message;
  if (WEXITSTATUS(status) == kNoSuchProgram && message.starts_with("setpriv")) {
    throw cannot_run(command, ENOENT);
  }
  if (message.empty()) message = fmt::format("{} {}", command.front(), describe_end(status));
  throw Error(Code::kIo, "{}", message);
}

std::string output_of(const Command& command) {
  std::string output;
  run(command, [&](std::string_view piece) { output += piece; });
  return output;
}

void become(const Command& command) {
  execvp(command.front().c_str(), argv_of(command).data());
  throw cannot_run(command, errno);
}

std::string describe_end(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  const char* name = sigabbrev_np(WTERMSIG(status));
  return name != nullptr ? fmt::format("was ended by SIG{}", name)
                         : fmt::format("was ended by signal {}", WTERMSIG(status));
}

}  // namespace millpond::process
