#include "storm/sockets.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "runtime/base/bytes.h"

namespace millpond::bench {
namespace {

using TrafficByInode = std::map<uint64_t, Traffic>;

void add_socket(ByteSpan message, TrafficByInode& sockets) {
  const uint64_t inode = load<inet_diag_msg>(message).idiag_inode;
  for (size_t at = sizeof(inet_diag_msg); at < message.size();) {
    const auto attribute = load<rtattr>(message, at);
    const ByteSpan value =
        message.subspan(at + sizeof attribute, attribute.rta_len - sizeof attribute);
    at += RTA_ALIGN(attribute.rta_len);
    if (attribute.rta_type != INET_DIAG_INFO) continue;
    sockets[inode] = {load<uint64_t>(value, offsetof(tcp_info, tcpi_bytes_acked)),
                      load<uint64_t>(value, offsetof(tcp_info, tcpi_bytes_received))};
  }
}

// Adds nothing where the kernel does not tell.
void add_sockets(uint8_t family, TrafficByInode& sockets) {
  const int netlink = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (netlink < 0) return;
  const absl::Cleanup closer = [netlink] { close(netlink); };
  constexpr uint32_t kEstablished = 1 << 1;
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP, 0, 0},
             {.sdiag_family = family,
              .sdiag_protocol = IPPROTO_TCP,
              .idiag_ext = 1 << (INET_DIAG_INFO - 1),
              .idiag_states = kEstablished}};
  if (send(netlink, &question, sizeof question, 0) < 0) return;
  std::vector<uint8_t> buffer(64 * kKiB);
  for (ssize_t size = 0; (size = recv(netlink, buffer.data(), buffer.size(), 0)) > 0;) {
    for (size_t at = 0; at < static_cast<size_t>(size);) {
      const auto header = load<nlmsghdr>(buffer, at);
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return;
      add_socket(ByteSpan(buffer).subspan(at + sizeof header, header.nlmsg_len - sizeof header),
                 sockets);
      at += NLMSG_ALIGN(header.nlmsg_len);
    }
  }
}

}  // namespace

void SocketMeter::sample(const std::vector<pid_t>& pids) {
  TrafficByInode now;
  add_sockets(AF_INET, now);
  add_sockets(AF_INET6, now);
  std::erase_if(sockets_, [&](const auto& socket) { return !now.contains(socket.first); });
  if (now.size() > sockets_.size()) {
    for (const auto& [inode, traffic] : now) {
      sockets_.try_emplace(inode, Socket{.seen = begun_ ? Traffic{} : traffic});
    }
    find_owners(pids);
  }
  for (auto& [inode, socket] : sockets_) {
    const Traffic traffic = now.at(inode);
    totals_[socket.owner].sent_bytes += traffic.sent_bytes - socket.seen.sent_bytes;
    totals_[socket.owner].received_bytes += traffic.received_bytes - socket.seen.received_bytes;
    socket.seen = traffic;
  }
  begun_ = true;
}

void SocketMeter::find_owners(const std::vector<pid_t>& pids) {
  for (const pid_t pid : pids) {
    std::error_code gone;
    std::filesystem::directory_iterator files(fmt::format("/proc/{}/fd", pid), gone);
    for (; files != end(files); files.increment(gone)) {
      struct stat file{};
      if (stat(files->path().c_str(), &file) != 0 || !S_ISSOCK(file.st_mode)) continue;
      if (sockets_.contains(file.st_ino)) sockets_[file.st_ino].owner = pid;
    }
  }
}

}  // namespace millpond::bench
