// The hosts as a manager directs them: which may be given a disk, and how they are given orders.
#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"
#include "protocol/control/host_methods.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

// A host that was frozen reads its orders later, and the silence that one rests on may be over.
inline constexpr Duration kVerdictLasts = 3s;
// About half a second of etcd's work.
inline constexpr size_t kConcurrentTakeovers = 2048;

// An order to take `disk` without asking, which is void once it has changed hands.
pb::AttachOrder takeover_of(const pb::Disk& disk);

// An AuditEntry that goes with an order ends in a signature, as a field that its readers skip. So a
// host can pass it on to the disk's owner, and cannot make one up.
std::string signed_entry(const rpc::Handshake& handshake, const std::string& entry);
bool is_signed_entry(const rpc::Handshake& handshake, std::string_view entry);

class Hosts {
 public:
  Hosts(rpc::Network& network, const Roster& roster, const Liveness& liveness,
        const WatchedStore& store)
      : network_(network), roster_(roster), liveness_(liveness), store_(store) {}

  Liveness::Voice voice_of(SessionId session) const;
  // Whether its disks may be taken from it without asking.
  bool is_silent(SessionId session) const;
  // The least that its clock will read at `time`. Nothing if it has not been heard.
  std::optional<int64_t> on_clock_of(const std::string& host, Time time) const;
  // Why it has lately failed to take a disk, if it has.
  std::optional<std::string> failure_of(const pb::Host& host) const;
  // Those that report here, and that the nodes have not lost. They last until the caller next
  // suspends.
  std::vector<const pb::Host*> serving() const;

  // The name of a host for each disk, other than its owner. Hosts fill up to an even level, and
  // below it clones of one image go together, since they share a cache. A host that has just failed
  // to take a disk, is draining, or is about to count as silent, is the last resort. Throws
  // kUnavailable if there is none.
  std::vector<std::string> place(std::span<const pb::Disk> disks);

  // Throws kUnavailable, with the reason, if an order to that host could not succeed.
  void check_can_serve(const std::string& name) const;
  // An order may take long. It ends with kUnavailable, and the reason, once it cannot succeed.
  template <class Order, class Reply>
  Task<Reply> ask(std::string host, rpc::Method<Order, Reply> method, Order order) {
    std::vector<rpc::Right> permits;
    if constexpr (requires { permit_for(order); }) permits.push_back(permit_for(order));
    if constexpr (requires { order.audit(); }) {
      if (!order.audit().empty())
        order.set_audit(signed_entry(network_.handshake(), order.audit()));
    }
    co_return rpc::decode<Reply>(
        co_await send(std::move(host), method.id, rpc::encode(order), std::move(permits)));
  }
  template <class Order, class Reply>
  Task<> order(std::string host, rpc::Method<Order, Reply> method, Order order) {
    co_await ask(std::move(host), method, std::move(order));
  }
  // A failover's order. It is not sent if the host is slow to connect, so that another can be
  // chosen.
  Task<> order_takeover(std::string name, pb::AttachOrder order);
  // Tells the host, if there is one and it answers soon, that these disks' records have changed.
  Task<> nudge(std::string host, std::span<const DiskId> disks);

 private:
  // What this manager has sent a host, which its heartbeats may not show yet.
  struct Load {
    SessionId session = 0;
    uint32_t expected = 0;
    Time expected_until;
    std::set<LayerId> images;
    uint32_t failures = 0;  // in a row, to take a disk
    std::string failure;
    Time failed = Time::min();
  };

  // What the host must show a manager in order to obey.
  static rpc::Right permit_for(const pb::AttachOrder& order);
  // Chooses the new layer's id.
  rpc::Right permit_for(pb::SnapshotOrder& order) const;

  Task<Bytes> send(std::string name, uint16_t method, Rope order, std::vector<rpc::Right> permits);
  void check_can_serve(const pb::Host& host) const;
  void note_outcome(const pb::Host& host, const Result<Bytes>& answer);
  Load& load_of(const pb::Host& host);

  rpc::Network& network_;
  const Roster& roster_;
  const Liveness& liveness_;
  const WatchedStore& store_;
  absl::node_hash_map<std::string, Load> loads_;
  absl::node_hash_map<std::pair<std::string, int>, int> open_orders_;  // by host and lane
};

}  // namespace millpond::manager
