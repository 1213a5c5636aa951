// A virtual machine's disk driver, which behaves as QEMU's does: one connection to one host, and
// after a break it reconnects and sends every unanswered request again. Half of them reconnect only
// once they have a request. A relayed one's tunnel may give a connection up. It records all that it
// does in the history.
#pragma once

#include <map>
#include <optional>

#include "sim/cluster/machine.h"
#include "sim/cluster/tunnel.h"

namespace millpond::sim {

struct Request {
  uint16_t command = nbd::kCmdRead;
  uint64_t offset = 0;
  uint32_t length = 0;
};

class Guest {
 public:
  Guest(Stage& stage, Target target);
  // Closes the connection at once, as if the virtual machine were killed.
  ~Guest();
  // Mostly says goodbye, without which a relayed one keeps the disk in use.
  Task<> shut_down();
  Machine& machine() const { return *target_.machine; }

  // Waits for the first connection, and gives the export's size; or gives nothing at `deadline`.
  Task<std::optional<uint64_t>> connected(Time deadline);
  void submit(Request request);
  // Waits until at most `limit` requests are unanswered. False if `deadline` came first.
  Task<bool> drain(size_t limit, Time deadline);
  // Why it is not being served, if it is not.
  std::string trouble() const;

 private:
  struct Pending {
    Request request;
    Stamp stamp = kZeros;
    History::Access* access = nullptr;  // of its latest sending
  };

  void abandon_tunnel();
  Task<> connect();
  Task<> stay_connected();
  Task<> converse();
  void hang_up();
  // False if this connection cannot carry the request.
  bool send(uint64_t cookie, Pending& pending);
  void record(const Pending& pending, const NbdClient::Reply& reply);
  void record_holes(const History::Access& query, const NbdClient::Reply& reply);

  Stage& stage_;
  Target target_;
  std::string name_;  // for people to read
  const bool lazy_ = stage_.random.chance(0.5);
  bool times_out_ = false;  // it hangs up now and then, with no goodbye, and comes back
  bool was_served_ = false;
  int hosts_deaths_ = 0;  // as it last dialled
  Condition submitted_;
  std::optional<NbdClient> client_;
  std::optional<DeadTunnel> dead_tunnel_;
  size_t session_ = 0;
  std::string refusal_;
  std::map<uint64_t, Pending> pending_;
  uint64_t last_cookie_ = 0;
  Condition changed_;
  TaskGroup tasks_{stage_.env};
};

}  // namespace millpond::sim
