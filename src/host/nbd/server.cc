#include "host/nbd/server.h"

#include <spdlog/spdlog.h>

#include "host/nbd/haggling.h"
#include "runtime/base/probe.h"

namespace millpond::nbd {

Server::Server(Env& env, std::unique_ptr<Listener> listener, Exports& exports, const Limits& limits)
    : commons_(env, exports, limits), serving_(env), accepting_(env) {
  accepting_.spawn(accept_clients(std::move(listener), false));
}

void Server::serve_remote(std::unique_ptr<Listener> listener, StartTls start_tls) {
  start_tls_ = std::move(start_tls);
  accepting_.spawn(accept_clients(std::move(listener), true));
}

Task<> Server::shut_down() {
  accepting_.cancel();
  for (Connection& connection : connections_) connection.finish();
  co_await serving_.join();
}

Task<> Server::accept_clients(std::unique_ptr<Listener> listener, bool remote) {
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener->accept();
    if (!remote) {
      admit(std::move(stream), std::nullopt);
    } else if (strangers_ < commons_.limits.strangers) {
      ++strangers_;
      accepting_.spawn(admit_stranger(std::move(stream)));
    }
  }
}

Task<> Server::secure(std::unique_ptr<Stream> stream) {
  const uint32_t flags =
      co_await demand_tls({commons_.scheduler, *stream, commons_.limits.patience});
  admit(co_await start_tls_(std::move(stream)), Remote{flags, &seats_});
}

Task<> Server::admit_stranger(std::unique_ptr<Stream> stream) {
  const Result<> secured = co_await attempt(
      with_timeout(commons_.scheduler, commons_.limits.patience, secure(std::move(stream))));
  if (!secured) spdlog::debug("a remote NBD client is turned away: {}", secured.error().what());
  --strangers_;
}

void Server::admit(std::unique_ptr<Stream> stream, std::optional<Remote> remote) {
  if (connections_.size() < commons_.limits.connections) {
    serving_.spawn(
        serve(connections_.emplace(connections_.end(), commons_, std::move(stream), remote)));
  } else {
    probe("nbd.too_many_clients");
  }
}

Task<> Server::serve(std::list<Connection>::iterator connection) {
  co_await connection->run();
  connections_.erase(connection);
}

}  // namespace millpond::nbd
