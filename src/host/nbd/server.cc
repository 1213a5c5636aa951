#include "host/nbd/server.h"

#include <spdlog/spdlog.h>

#include "host/nbd/option_exchange.h"
#include "runtime/base/probe.h"
#include "runtime/io/pre_auth_queue.h"

namespace millpond::nbd {

Server::Server(Env& env, std::unique_ptr<Listener> listener, Exports& exports, const Limits& limits,
               std::shared_ptr<RequestMemory> memory)
    : env_(env),
      server_state_{env, exports, limits, std::move(memory)},
      serving_(env),
      accepting_(env) {
  if (listener) accepting_.spawn(accept_clients(std::move(listener)));
}

void Server::adopt(Packed connection, std::unique_ptr<Export> served) {
  std::unique_ptr<Stream> stream;
  try {
    if (!is_shut_down_) stream = connection.stream(env_);
  } catch (const Error& error) {
    spdlog::warn("closing an NBD connection: {}", error.what());
  }
  if (!stream) return served->disconnected(Parting::kCutOff);
  serving_.spawn(serve(connections_.insert(
      connections_.end(),
      std::make_shared<Connection>(server_state_, std::move(stream), std::move(served),
                                   std::move(connection.terms)))));
}

std::vector<std::shared_ptr<Connection>> Server::connections_to(uint64_t id) const {
  std::vector<std::shared_ptr<Connection>> found;
  for (const std::shared_ptr<Connection>& connection : connections_) {
    const Export* served = connection->served();
    if (served != nullptr && served->info().id == id) found.push_back(connection);
  }
  return found;
}

Task<> Server::fence_gone_clients(uint64_t id) const {
  std::vector<std::weak_ptr<Connection>> connections;
  std::ranges::copy(connections_to(id), std::back_inserter(connections));
  for (const auto& connection : connections) co_await Connection::fence_if_gone(connection);
}

std::vector<const Export*> Server::exports_of(const ProcessName& client) const {
  std::vector<const Export*> found;
  for (const std::shared_ptr<Connection>& connection : connections_) {
    const ProcessName& process = connection->peer().process;
    if (connection->served() != nullptr && process.pid == client.pid &&
        process.boot == client.boot) {
      found.push_back(connection->served());
    }
  }
  return found;
}

void Server::serve_remote(std::unique_ptr<Listener> listener, StartTls start_tls) {
  start_tls_ = std::move(start_tls);
  accepting_.spawn(accept_strangers(std::move(listener)));
}

Task<> Server::shut_down() {
  accepting_.cancel();
  is_shut_down_ = true;
  for (const std::shared_ptr<Connection>& connection : connections_) connection->finish();
  co_await serving_.join();
}

Task<> Server::accept_clients(std::unique_ptr<Listener> listener) {
  while (true) admit(co_await listener->accept(), std::nullopt);
}

Task<> Server::accept_strangers(std::unique_ptr<Listener> listener) {
  PreAuthQueue pre_auth_queue(
      server_state_.scheduler, server_state_.limits.strangers, server_state_.limits.patience,
      [this](std::unique_ptr<Stream> stream) { return secure(std::move(stream)); },
      [](const Error& error) {
        spdlog::debug("a remote NBD client is turned away: {}", error.what());
      });
  co_await pre_auth_queue.receive_from(*listener);
}

Task<> Server::secure(std::unique_ptr<Stream> stream) {
  const uint32_t flags =
      co_await demand_tls({server_state_.scheduler, *stream, server_state_.limits.patience});
  stream->watch_closely();
  admit(co_await start_tls_(std::move(stream)), Remote{flags});
}

void Server::admit(std::unique_ptr<Stream> stream, std::optional<Remote> remote) {
  if (server_state_.memory->for_reads.connections < server_state_.limits.connections) {
    serving_.spawn(serve(connections_.insert(
        connections_.end(),
        std::make_shared<Connection>(server_state_, std::move(stream), remote))));
  } else {
    probe("nbd.too_many_clients");
  }
}

Task<> Server::serve(Connections::iterator connection) {
  co_await (*connection)->run();
  connections_.erase(connection);
}

}  // namespace millpond::nbd
