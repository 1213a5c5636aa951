// A connection that only the near end of its tunnel has given up. A write to the first sector is
// held up in it, and arrives late. It lasts until a keepalive fails, or an operator disconnects the
// disk.
#pragma once

#include "sim/cluster/nbd_client.h"
#include "sim/cluster/stage.h"

namespace millpond::sim {

class DeadTunnel {
 public:
  DeadTunnel(Stage& stage, NbdClient connection, size_t session);
  ~DeadTunnel() { note_closed(); }

  // Its VM has been let in again, which is the worst time for the write to arrive.
  void note_replaced() { replaced_.notify_all(); }
  bool is_over() const { return tasks_.empty(); }

 private:
  Task<> linger();
  Task<> disconnect();
  Task<> await_close();
  void note_closed();

  Stage& stage_;
  NbdClient connection_;
  History::Session& session_;
  const Stamp stamp_;
  Condition replaced_;
  TaskGroup tasks_{stage_.env};
};

}  // namespace millpond::sim
