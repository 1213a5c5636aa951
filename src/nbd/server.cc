#include "nbd/server.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace millpond::nbd {
namespace {

// Accepting fails when descriptors run out, which trying again at once would not mend.
constexpr Duration kAcceptRetryPause = 1s;

}  // namespace

Server::Server(Env& env, std::unique_ptr<Listener> listener, Exports& exports, const Limits& limits)
    : commons_(env, exports, limits),
      listener_(std::move(listener)),
      serving_(env),
      accepting_(env) {
  accepting_.spawn(accept_clients());
}

Task<> Server::shut_down() {
  accepting_.cancel();
  listener_.reset();
  for (Connection& connection : connections_) connection.finish();
  co_await serving_.join();
}

Task<> Server::accept_clients() {
  while (true) {
    Result<std::unique_ptr<Stream>> stream = co_await attempt(listener_->accept());
    if (!stream) {
      spdlog::warn("cannot accept an NBD client: {}", stream.error().what());
      co_await commons_.scheduler.sleep(kAcceptRetryPause);
    } else if (connections_.size() < commons_.limits.connections) {
      serving_.spawn(serve(connections_.emplace(connections_.end(), commons_, std::move(*stream))));
    } else {
      probe("nbd.too_many_clients");
    }
  }
}

Task<> Server::serve(std::list<Connection>::iterator connection) {
  co_await connection->run();
  connections_.erase(connection);
}

}  // namespace millpond::nbd
