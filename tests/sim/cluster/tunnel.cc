#include "sim/cluster/tunnel.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::sim {

DeadTunnel::DeadTunnel(Stage& stage, NbdClient connection, size_t session)
    : stage_(stage),
      connection_(std::move(connection)),
      session_(stage.history.sessions[session]),
      stamp_(++stage.last_stamp) {
  stage.history.accesses.push_back({.kind = History::Kind::kWrite,
                                    .session = session,
                                    .count = 1,
                                    .time = {.start = stage.tick()},
                                    .stamp = stamp_});
  tasks_.spawn(await_close());
  tasks_.spawn(linger());
}

Task<> DeadTunnel::linger() {
  Random& random = stage_.random;
  TaskGroup commands(stage_.env);
  if (random.chance(0.5)) commands.spawn(disconnect());
  const Duration longest = random.one_of<Duration>({20ms, 500ms, 4s});
  co_await replaced_.wait_until(stage_.env.now() + random.between(0ns, longest));
  co_await stage_.idle(2ms);
  probe("sim.tunnel_delivered_late");
  connection_.send({.command = nbd::kCmdWrite, .length = kSectorBytes},
                   stamped_sectors(stamp_, 0, 1));
  co_await stage_.idle(random.one_of<Duration>({100us, 20ms}));
  connection_.close();
  note_closed();
}

Task<> DeadTunnel::disconnect() {
  co_await stage_.idle(100ms);
  pb::DetachRequest request;
  request.add_names(stage_.history.disks[session_.disk].name);
  spdlog::info("command: disconnect {}", request.names(0));
  const Tick start = stage_.tick();
  const Result<pb::Outcomes> reply =
      co_await attempt(stage_.admin.call(admin::kDisconnect, request));
  if (!reply || reply->outcomes(0).code() != 0) co_return;
  probe("sim.disconnected");
  stage_.history.disconnects.push_back({session_.disk, {start, stage_.tick()}});
}

Task<> DeadTunnel::await_close() {
  while (co_await attempt(connection_.receive())) {
  }
  note_closed();
}

void DeadTunnel::note_closed() { session_.closed = std::min(session_.closed, stage_.tick()); }

}  // namespace millpond::sim
