// A client's process, and what it is to open.
#pragma once

#include <memory>
#include <optional>

#include "sim/cluster/nbd_client.h"
#include "sim/cluster/stage.h"

namespace millpond::sim {

// Local users, and the route that is no user's.
inline constexpr uint32_t kUsualUser = 1000;
inline constexpr uint32_t kOtherUser = 1001;
inline constexpr uint32_t kOverTcp = 1;

class Machine;

struct Target {
  size_t disk = 0;
  std::optional<size_t> snapshot;  // to read, instead of the disk
  size_t host = 0;
  std::shared_ptr<Machine> machine = nullptr;       // if its process is running already
  std::optional<size_t> attachment = std::nullopt;  // with none, it opens the plain name
  uint32_t route = kUsualUser;
};

// The process of a virtual machine or a tool, which exits when this is destroyed. A relayed one is
// a QEMU beside its host, or else out of its sight: each of its connections comes from a new proxy,
// or over TCP.
class Machine {
 public:
  Machine(Stage& stage, const Target& target);
  ~Machine() { record().life.end = stage_.tick(); }

  const ProcessName& name() const { return program_.name(); }
  size_t index() const { return index_; }
  History::Client& record() const { return stage_.history.clients[index_]; }
  // The name that it opens.
  const std::string& export_name() const;

  // Adds a session to the history if it succeeds, and gives that too.
  Task<std::pair<NbdClient, size_t>> open();
  // For an opening that should be refused. It is closed at once if it is not.
  Task<> try_to_open();

  int guests = 0;
  bool can_be_saved = false;
  bool is_saved = false;

 private:
  Stage& stage_;
  const std::optional<size_t> snapshot_;
  const size_t host_;
  const Peer looks_;
  Program program_;
  std::optional<Program> proxy_;
  size_t index_;
};

}  // namespace millpond::sim
