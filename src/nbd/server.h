// An NBD server on one listening socket. It belongs to the thread of its Env.
//
// It accepts clients until it is shut down or destroyed. Destroying it cancels their requests.
#pragma once

#include <list>

#include "nbd/connection.h"

namespace millpond::nbd {

class Server {
 public:
  Server(Env& env, std::unique_ptr<Listener> listener, Exports& exports, const Limits& limits = {});

  // Stops accepting and reading, answers the requests in flight, and closes the sockets. A client
  // sends its other requests again when it reconnects, which it would not do after ESHUTDOWN.
  Task<> shut_down();

 private:
  Task<> accept_clients();
  Task<> serve(std::list<Connection>::iterator connection);

  Commons commons_;
  std::unique_ptr<Listener> listener_;
  std::list<Connection> connections_;
  TaskGroup serving_;
  TaskGroup accepting_;
};

}  // namespace millpond::nbd
