#include "sim/cluster/machine.h"

#include <spdlog/spdlog.h>

namespace millpond::sim {

namespace {

bool has_token(const History& history, const Target& target) {
  return target.attachment &&
         history.attachments[*target.attachment].kind == History::Attachment::kRelayed;
}

bool is_qemu_with_token(const History& history, const Target& target) {
  return has_token(history, target) && target.route != kOverTcp && *target.attachment % 3 == 0;
}

Peer looks_of(const History& history, const Target& target) {
  if (target.route == kOverTcp) return {.address = "10.0.0.1"};
  Peer looks{.program = is_qemu_with_token(history, target) ? "qemu-system-x86" : "guest"};
  looks.user = target.route;
  return looks;
}

}  // namespace

Machine::Machine(Stage& stage, const Target& target)
    : stage_(stage),
      snapshot_(target.snapshot),
      host_(target.host),
      looks_(looks_of(stage.history, target)),
      program_(stage.world.wires(), looks_),
      index_(stage.history.clients.size()) {
  stage.history.clients.push_back(
      {.life = {.start = stage.tick()},
       .disk = target.disk,
       .proxied = has_token(stage.history, target) && !is_qemu_with_token(stage.history, target),
       .attachment = target.attachment,
       .route = target.route});
}

const std::string& Machine::export_name() const {
  const History& history = stage_.history;
  if (const History::Attachment* own = history.attachment_of(index_)) return own->name;
  return snapshot_ ? history.snapshots[*snapshot_].name : history.disks[record().disk].name;
}

Task<std::pair<NbdClient, size_t>> Machine::open() {
  const Tick dialled = stage_.tick();
  if (record().proxied) proxy_.emplace(stage_.world.wires(), looks_);
  std::unique_ptr<Stream> stream = co_await stage_.world.wires().connect(
      stage_.process, Cluster::socket_of(Cluster::host_name(host_)),
      proxy_ ? proxy_->name() : name());
  NbdClient connection =
      co_await NbdClient::open(std::move(stream), export_name(), stage_.random.chance(0.7));
  stage_.history.sessions.push_back(
      {record().disk, snapshot_, host_, dialled, stage_.tick(), kForever, index_});
  co_return std::pair(std::move(connection), stage_.history.sessions.size() - 1);
}

Task<> Machine::try_to_open() {
  const auto opened = co_await attempt(with_timeout(stage_.env, 5s, open()));
  spdlog::info("{} (pid {}) on host{}, with no right: {}", export_name(), name().pid, host_,
               opened ? "opened" : opened.error().what());
  if (opened) stage_.history.sessions[opened->second].closed = stage_.tick();
}

}  // namespace millpond::sim
