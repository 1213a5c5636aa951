#include "runtime/os/tcp_counts.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/os/descriptor.h"

namespace millpond::os {
namespace {

constexpr size_t kListingBytes = 64 * kKiB;

// Zeros for what has none, such as a connection that is only half made.
TcpCounts counts_in(ByteSpan entry) {
  for (size_t at = NLMSG_LENGTH(sizeof(inet_diag_msg)); at + sizeof(rtattr) <= entry.size();) {
    const auto attribute = load<rtattr>(entry, at);
    if (attribute.rta_len < sizeof(rtattr)) break;
    if (attribute.rta_type == INET_DIAG_INFO && attribute.rta_len >= RTA_LENGTH(sizeof(TcpCounts)))
      return load<TcpCounts>(entry, at + sizeof(rtattr));
    at += RTA_ALIGN(attribute.rta_len);
  }
  return {};
}

bool is_shortage(int error) {
  return error == EMFILE || error == ENFILE || error == ENOMEM || error == ENOBUFS;
}

bool is_any_of_family(uint8_t family, const std::function<bool(const TcpCounts&)>& matches) {
  const auto give_up = [](int error) {
    if (is_shortage(error)) throw failure(error, "list", "this machine's connections");
    return false;
  };
  const Descriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP, 0, 0},
             {.sdiag_family = family,
              .sdiag_protocol = IPPROTO_TCP,
              .idiag_ext = 1 << (INET_DIAG_INFO - 1),
              .idiag_states = 1U << TCP_ESTABLISHED | 1U << TCP_CLOSE_WAIT}};
  if (!netlink || send(netlink.get(), &question, sizeof question, 0) < 0) return give_up(errno);
  for (std::vector<uint8_t> buffer(kListingBytes);;) {
    const ssize_t size = recv(netlink.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return give_up(errno);
    const ByteSpan listing = ByteSpan(buffer).first(size);
    for (size_t at = 0; at < listing.size();) {
      const auto header = load<nlmsghdr>(listing, at);
      // Both of the kinds that end a listing begin with a negated errno, or zero.
      if (header.nlmsg_type != SOCK_DIAG_BY_FAMILY)
        return give_up(-load<int>(listing, at + sizeof header));
      if (matches(counts_in(listing.subspan(at, header.nlmsg_len)))) return true;
      at += NLMSG_ALIGN(header.nlmsg_len);
    }
  }
}

}  // namespace

TcpCounts TcpCounts::of(int socket) {
  TcpCounts counts;
  socklen_t size = sizeof counts;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &counts, &size);
  return counts;
}

bool is_any_connection(const std::function<bool(const TcpCounts&)>& matches) {
  return is_any_of_family(AF_INET, matches) || is_any_of_family(AF_INET6, matches);
}

}  // namespace millpond::os
