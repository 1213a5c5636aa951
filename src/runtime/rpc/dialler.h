// One thread's attempts to connect, and its budget for those that follow an unfinished handshake.
//
// A handshake costs its server milliseconds, even if the client has given up meanwhile. Clients
// that all try again as before therefore keep a server late for good. So an address at which a
// handshake did not finish gets one at a time, with more patience, until one does. Other addresses
// never wait, so a frozen peer holds up no connection to a sound one.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "runtime/io/sync.h"
#include "runtime/rpc/network.h"

namespace millpond::rpc {

// How long a server waits for a client to prove itself.
inline constexpr Duration kHandshakeTimeout = 5s;

class Dialler {
 public:
  Dialler(Env& env, const Handshake& handshake) : env_(env), handshake_(handshake) {}

  // A stream whose ends have proved themselves. Throws kUnavailable or kDenied.
  Task<Proved> dial(std::string address);

 private:
  bool must_wait(const std::string& address) const;
  Task<Proved> try_once(std::string address);

  Env& env_;
  const Handshake& handshake_;
  std::map<std::string, Duration> late_;  // with the patience for the next handshake there
  std::set<std::string> retrying_;
  Condition retry_ended_;
};

}  // namespace millpond::rpc
