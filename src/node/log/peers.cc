#include "node/log/peers.h"

namespace millpond::logstore {
namespace {

// A peer that keeps appending and never reads is cut off here.
constexpr size_t kMaxBacklogBytes = 256 * kMiB;

}  // namespace

Peers::Peers(Env& env) : tasks_(env) { tasks_.spawn(send_acks(env)); }

const std::shared_ptr<Peer>& Peers::of(const std::shared_ptr<rpc::Connection>& connection) {
  std::shared_ptr<Peer>& peer = peers_[connection.get()];
  if (!peer) {
    peer = std::make_shared<Peer>(connection);
    tasks_.spawn(forget_when_closed(connection));
  }
  return peer;
}

void Peers::acknowledge(const std::shared_ptr<Peer>& peer, const log::Ack& ack) {
  if (peer->unsent.empty()) owed_.push_back(peer);
  peer->unsent.push_back(ack);
  owing_.notify_all();
}

Task<> Peers::send_acks(Env& env) {
  while (true) {
    for (const std::shared_ptr<Peer>& peer : owed_) {
      peer->connection->notify(log::kAcks, {log::encode_acks(peer->unsent)});
      serial_writer_.note_answer(env, peer->unsent.front().disk, peer->unsent.size() == 1);
      peer->unsent.clear();
      if (peer->connection->backlog() > kMaxBacklogBytes) peer->connection->close();
    }
    owed_.clear();
    co_await owing_.wait();
  }
}

Task<> Peers::forget_when_closed(std::shared_ptr<rpc::Connection> connection) {
  co_await connection->closed();
  peers_.erase(connection.get());
}

}  // namespace millpond::logstore
