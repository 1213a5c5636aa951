// One machine's own part of the configuration: its node and its host.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "tools/config/draft.h"
#include "tools/config/learnt_members.h"

namespace millpond::setup {

// A machine uses a run of ports, in this order.
enum class Port : uint8_t { kManager, kLog, kPool, kHost, kEtcd, kEtcdPeer, kCount };

struct Place {
  static constexpr int kUsualPort = 7400;

  // From "HOST", or "HOST:FIRST_PORT". Throws kInvalid.
  static Place parse(const std::string& text);
  // The address from which this machine would reach `address`. Sends nothing.
  static Place facing(const std::string& address);

  std::string address(Port port) const;
  config::Member member(const std::string& name) const;
  bool is_this_machine() const;
  bool is_loopback() const;

  std::string host;
  int first_port = kUsualPort;
};

// Throws kInvalid if this machine's name resolves to loopback, as Debian's /etc/hosts has it.
void require_outward(const Place& own, const std::vector<Place>& managers);

// What is empty or not set has a default.
struct Machine {
  bool runs_node = true;
  bool runs_host = true;
  std::filesystem::path data = config::kUsualData;
  std::filesystem::path log;
  std::filesystem::path pool;
  std::vector<std::filesystem::path> drives;  // in place of those two
  std::optional<uint64_t> log_bytes;
  std::optional<uint64_t> pool_bytes;
  std::string domain;
  std::filesystem::path socket = config::kUsualSocket;
  std::string socket_group;
};

// Adds to `draft`, which has the tables that all machines share, those of this one.
void describe_machine(config::Draft& draft, const std::string& name, const Place& place,
                      const Machine& machine);

// Adds the table of one more drive, with `remark` beside its path. Only the sizes of `machine`
// count.
void add_drive(config::Draft& draft, const std::string& node, const std::string& name,
               const std::filesystem::path& path, Machine machine, std::string remark);

}  // namespace millpond::setup
