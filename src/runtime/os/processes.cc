#include "runtime/os/processes.h"

#include <fmt/core.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"

namespace millpond::os {
namespace {

std::vector<std::string> arguments_of(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

// QEMU's `-name process=` replaces the name that the kernel took from its command.
std::string program_of(const ProcessStat& stat, const std::vector<std::string>& arguments) {
  constexpr size_t kKernelsLength = 15;
  if (arguments.empty()) return stat.program;
  const std::string command = arguments[0].substr(arguments[0].rfind('/') + 1, kKernelsLength);
  return command.starts_with("qemu-") || command == "kvm" ? command : stat.program;
}

bool is_booting_qemu(const std::vector<std::string>& arguments) {
  const auto has = [&](const char* word) { return std::ranges::count(arguments, word) != 0; };
  return has("-machine") && !has("-incoming") && !has("-loadvm");
}

// The inode of the socket that the unix socket `inode` is connected to, or zero. Nothing if this
// network namespace has no such socket, or the kernel does not tell.
std::optional<uint32_t> peer_inode(uint32_t inode) {
  const Descriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0},
             {.sdiag_family = AF_UNIX,
              .udiag_ino = inode,
              .udiag_show = UDIAG_SHOW_PEER,
              .udiag_cookie = {~0U, ~0U}}};
  struct {
    nlmsghdr header;
    unix_diag_msg body;
    rtattr first;
    uint32_t value;
  } answer{};
  if (send(netlink.get(), &question, sizeof question, 0) < 0 ||
      recv(netlink.get(), &answer, sizeof answer, MSG_DONTWAIT) < 0 ||
      answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return answer.first.rta_type == UNIX_DIAG_PEER ? answer.value : 0;
}

uint32_t far_end_of(int socket) {
  struct stat own{};
  return fstat(socket, &own) == 0 ? peer_inode(own.st_ino).value_or(0) : 0;
}

}  // namespace

std::optional<ProcessStat> stat_of(pid_t pid) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), text, '\0');
  const size_t name_start = text.find('(') + 1;
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return {};
  std::istringstream rest(text.substr(name_end + 2));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
  const auto field = [&](size_t number) { return fields.at(number - 3); };
  constexpr uint64_t kExitingOrSignaled = 0x4 | 0x400;  // the kernel's PF_ flags
  const bool kill_pending = (std::stoull(field(31)) & (1U << (SIGKILL - 1))) != 0;
  return ProcessStat{.program = text.substr(name_start, name_end - name_start),
                     .parent = std::stoi(field(4)),
                     .zombie = field(3) == "Z" || field(3) == "X",
                     .ending = kill_pending || (std::stoull(field(9)) & kExitingOrSignaled) != 0,
                     .threads = std::stoi(field(20)),
                     .started = std::stoull(field(22))};
}

const std::string& this_boot() {
  static const std::string boot = [] {
    std::string id = "unknown";
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id;
  }();
  return boot;
}

Peer peer_of(int socket) {
  if (const Endpoint far = Endpoint::far_end(socket); far.is_tcp()) return {.address = far.host()};
  ucred credentials{};
  socklen_t size = sizeof credentials;
  // The pid is zero for a process outside this one's namespace.
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  if (credentials.pid <= 0) return {.user = credentials.uid};
  const ProcessStat stat = stat_of(credentials.pid).value_or(ProcessStat());
  const std::vector<std::string> arguments = arguments_of(credentials.pid);
  return {.process = {this_boot(), static_cast<uint32_t>(credentials.pid), stat.started},
          .program = program_of(stat, arguments),
          .user = credentials.uid,
          .socket = far_end_of(socket),
          .boots = is_booting_qemu(arguments)};
}

bool is_open(uint64_t socket) { return peer_inode(socket).has_value(); }

uint32_t read_pid_file(const std::string& path) {
  uint32_t pid = 0;
  std::ifstream(path) >> pid;
  return pid;
}

bool has_other_link(const std::string& path) {
  struct stat file{};
  return stat(path.c_str(), &file) == 0 && file.st_nlink > 1;
}

std::optional<Duration> age_of(const ProcessName& process, Time now) {
  const auto pid = static_cast<pid_t>(process.pid);
  if (process.boot != this_boot() || (kill(pid, 0) != 0 && errno == ESRCH)) return {};
  // What cannot be read, as when descriptors have run out, is taken to be there still.
  const std::optional<ProcessStat> stat = stat_of(pid);
  if (!stat) return Duration::max();
  if (stat->zombie && stat->threads <= 1) return {};
  if (process.started == 0) return Duration::max();
  if (stat->started != process.started) return {};
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  return now.time_since_epoch() - tick * static_cast<int64_t>(process.started);
}

std::vector<ProcessName> lineage() {
  std::vector<ProcessName> processes;
  for (pid_t pid = getpid(); const std::optional<ProcessStat> stat = stat_of(pid);) {
    processes.push_back({this_boot(), static_cast<uint32_t>(pid), stat->started});
    pid = stat->parent;
  }
  return processes;
}

}  // namespace millpond::os
