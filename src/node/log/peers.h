// The connections that append to a log, and the answers on their way to them. Belongs to the log's
// thread. All that one batch has to tell a connection leaves in one message.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "protocol/log/protocol.h"
#include "runtime/io/serial_writer.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/connection.h"

namespace millpond::logstore {

struct Peer {
  std::shared_ptr<rpc::Connection> connection;
  std::vector<log::Ack> unsent;
  SessionId session = 0;             // zero unless its host says when it hears a manager
  uint64_t bytes_since_manager = 0;  // appended since then
};

class Peers {
 public:
  explicit Peers(Env& env);

  // The reference lasts until the next call.
  const std::shared_ptr<Peer>& of(const std::shared_ptr<rpc::Connection>& connection);
  void acknowledge(const std::shared_ptr<Peer>& peer, const log::Ack& ack);
  SerialWriter& serial_writer() { return serial_writer_; }

 private:
  Task<> send_acks(Env& env);
  Task<> forget_when_closed(std::shared_ptr<rpc::Connection> connection);

  absl::flat_hash_map<const rpc::Connection*, std::shared_ptr<Peer>> peers_;
  std::vector<std::shared_ptr<Peer>> owed_;
  Condition owing_;
  SerialWriter serial_writer_;
  TaskGroup tasks_;
};

}  // namespace millpond::logstore
