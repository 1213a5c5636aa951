#include "tools/device/server.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

#include "runtime/process/spawn.h"
#include "tools/device/fuse_file.h"

namespace millpond::device {
namespace {

// What the server tells its parent. Anything else is why it has failed.
constexpr std::string_view kServesDisk = "w";
constexpr std::string_view kServesReadOnly = "r";
constexpr int kParent = 3;

void tell_parent(std::string_view text) { send(kParent, text.data(), text.size(), MSG_NOSIGNAL); }

void leave_parent(int socket) {
  setsid();
  std::ignore = chdir("/");
  dup2(socket, kParent);
  const int nothing = open("/dev/null", O_RDWR | O_CLOEXEC);
  for (int fd = 0; fd < kParent; ++fd) dup2(nothing, fd);
  closefrom(kParent + 1);
  prctl(PR_SET_NAME, "millpond-map");
  // A file system on the device may have writes to flush until it is unmounted.
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGPIPE}) std::signal(number, SIG_IGN);
  // The kernel may need this process in order to free memory.
  prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);
  mlockall(MCL_CURRENT | MCL_ONFAULT);
  std::ofstream("/proc/self/oom_score_adj") << -1000;
}

void serve(const Export& from, const std::filesystem::path& path, const Arrival& arrival) {
  Link link(from);
  close(os::must(open(path.c_str(), O_CREAT | O_CLOEXEC, 0600), "create", path.native()));
  const absl::Cleanup removal = [&] { unlink(path.c_str()); };
  HeldWrites way_in(link, arrival);
  FuseFile file(link, way_in, path);
  tell_parent(link.is_read_only() ? kServesReadOnly : kServesDisk);
  while (!file.is_closed()) {
    std::array fds{link.interest(), pollfd{.fd = file.fd(), .events = POLLIN},
                   pollfd{.fd = file.was_opened() ? -1 : kParent, .events = POLLIN}};
    poll(fds.data(), fds.size(), way_in.timeout_ms());
    if (fds[2].revents != 0) return;
    if (fds[1].revents != 0) file.take_request();
    way_in.advance(fds[0].revents);
  }
}

// Otherwise systemd would kill it with the service or the login from which it was started. At a
// shutdown nothing is to wait for it.
void give_own_scope(pid_t pid) try {
  if (!std::filesystem::exists("/run/systemd/system")) return;
  process::output_of({"busctl", "call", "org.freedesktop.systemd1", "/org/freedesktop/systemd1",
                      "org.freedesktop.systemd1.Manager", "StartTransientUnit", "ssa(sv)a(sa(sv))",
                      fmt::format("millpond-map-{}.scope", pid), "fail", "2", "PIDs", "au", "1",
                      std::to_string(pid), "DefaultDependencies", "b", "false", "0"});
} catch (const Error& error) {
  spdlog::warn("the mapping ends if the service that has made it stops: {}", error.what());
}

}  // namespace

Served start_server(const Export& from, const std::filesystem::path& path, const Arrival& arrival,
                    const std::function<void()>& prepare) {
  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make", "a socket");
  const os::Descriptor ours(ends[0]);
  const pid_t child = fork();
  if (child == 0) {
    leave_parent(ends[1]);
    try {
      prepare();
      serve(from, path, arrival);
    } catch (const std::exception& error) {
      tell_parent(error.what());
    }
    _exit(0);
  }
  close(ends[1]);
  os::must(child, "start", "a process");

  std::string said(4096, '\0');
  said.resize(os::must(read(ours.get(), said.data(), said.size()), "hear from", "its process"));
  if (said != kServesDisk && said != kServesReadOnly) {
    throw Error(Code::kIo, "{}", said.empty() ? "the mapping's process has died" : said);
  }
  give_own_scope(child);
  const int mode = said == kServesDisk ? O_RDWR : O_RDONLY;
  return {os::Descriptor(
              os::must(open(path.c_str(), mode | O_DIRECT | O_CLOEXEC), "open", path.native())),
          mode == O_RDONLY};
}

}  // namespace millpond::device
