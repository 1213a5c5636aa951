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
  Server(Env& env, std::unique_ptr<Listener> listener, Exports& exports, const Limits& limits = {});

  // Its clients must start TLS before anything else.
  void serve_remote(std::unique_ptr<Listener> listener, StartTls start_tls);

  // Stops accepting and reading, answers the requests in flight, and closes the sockets. A client
  // sends its other requests again when it reconnects, which it would not do after ESHUTDOWN.
  Task<> shut_down();

 private:
  Task<> accept_clients(std::unique_ptr<Listener> listener);
  Task<> accept_strangers(std::unique_ptr<Listener> listener);
  Task<> secure(std::unique_ptr<Stream> stream);
  void admit(std::unique_ptr<Stream> stream, std::optional<Remote> remote);
  Task<> serve(std::list<Connection>::iterator connection);

  Commons commons_;
  StartTls start_tls_;
  std::list<Connection> connections_;
  TaskGroup serving_;
  TaskGroup accepting_;
};

}  // namespace millpond::nbd
