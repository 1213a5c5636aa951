// An NBD server on one listening socket, and perhaps one more for remote clients. It belongs to the
// thread of its Env.
//
// It accepts clients until it is shut down or destroyed. Destroying it cancels their requests.
#pragma once

#include <functional>
#include <list>

#include "host/nbd/connection.h"

namespace millpond::nbd {

// Runs the server's side of a TLS handshake, and gives the encrypted stream.
using StartTls = std::function<Task<std::unique_ptr<Stream>>(std::unique_ptr<Stream>)>;

class Server {
 public:
  // `listener` may be null. The limits are for all the servers that share `memory` together.
  Server(Env& env, std::unique_ptr<Listener> listener, Exports& exports, const Limits& limits = {},
         std::shared_ptr<RequestMemory> memory = std::make_shared<RequestMemory>());

  // Goes on with a connection of another server.
  void adopt(Packed connection, std::unique_ptr<Export> served);
  // Those that are taking requests for the export with that id.
  std::vector<std::shared_ptr<Connection>> connections_to(uint64_t id) const;
  // Connection::fence_if_gone, for each of those.
  Task<> fence_gone_clients(uint64_t id) const;
  std::vector<const Export*> exports_of(const ProcessName& client) const;

  // Its clients must start TLS before anything else.
  void serve_remote(std::unique_ptr<Listener> listener, StartTls start_tls);

  // Stops accepting and reading, answers the requests in flight, and closes the sockets. A client
  // sends its other requests again when it reconnects, which it would not do after ESHUTDOWN.
  Task<> shut_down();

 private:
  using Connections = std::list<std::shared_ptr<Connection>>;

  Task<> accept_clients(std::unique_ptr<Listener> listener);
  Task<> accept_strangers(std::unique_ptr<Listener> listener);
  Task<> secure(std::unique_ptr<Stream> stream);
  void admit(std::unique_ptr<Stream> stream, std::optional<Remote> remote);
  Task<> serve(Connections::iterator connection);

  Env& env_;
  ServerState server_state_;
  StartTls start_tls_;
  Connections connections_;
  bool is_shut_down_ = false;
  TaskGroup serving_;
  TaskGroup accepting_;
};

}  // namespace millpond::nbd
