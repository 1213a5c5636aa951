// Making and accepting cluster connections, on one thread.
#pragma once

#include <memory>
#include <string>

#include "runtime/io/env.h"
#include "runtime/io/hedging.h"
#include "runtime/rpc/connection.h"

namespace millpond::rpc {

struct Proved {
  std::unique_ptr<Stream> stream;  // to use from then on
  Identity peer{};
};

// Proves both ends of a new stream to each other, or throws kDenied. Shared by all threads.
class Handshake {
 public:
  virtual ~Handshake() = default;
  virtual Task<Proved> as_client(std::unique_ptr<Stream> stream) const = 0;
  virtual Task<Proved> as_server(std::unique_ptr<Stream> stream) const = 0;

  virtual Identity self() const { return {}; }
  // Only a member can do these. It signs with the key that `holder` has proved, so that a signature
  // is accepted wherever, and for as long as, its holder is.
  virtual Signature sign(std::string_view /*text*/, const Identity& /*holder*/) const { return {}; }
  virtual bool is_signed(std::string_view /*text*/, const Signature& /*by*/) const { return false; }
  Trust& trust() const { return trust_; }

 private:
  mutable Trust trust_;
};

// Bulk is spread over time, so that it leaves no queue in the network for prompt traffic to wait
// in.
enum class Traffic : uint8_t { kPrompt, kBulk };

// Outlives every connection, caller and server made from it.
class Network {
 public:
  Network(Env& env, const Handshake& handshake);
  ~Network();

  Env& env() const { return env_; }
  const Handshake& handshake() const { return handshake_; }
  // The budget for this thread's hedges, retries and fetching ahead.
  Extras& extras() { return extras_; }

  // A connection of the caller's own, open until close() or until its last reference is dropped.
  // `router` handles what the other end sends. Gives up after a few seconds. Only a member may
  // answer.
  Task<std::shared_ptr<Connection>> connect(std::string address, const Router* router = nullptr,
                                            Traffic traffic = Traffic::kPrompt);

  // A shared caller that connects on demand, and again after a break or a long silence. Each `lane`
  // is a separate connection, so that bulk transfers do not delay small ones. A lane keeps the
  // `traffic` of its first use.
  Caller& peer(const std::string& address, int lane = 0, Traffic traffic = Traffic::kPrompt);
  // The connection that such a caller has now, if any.
  std::shared_ptr<Connection> connection_to(const std::string& address, int lane = 0);
  // Handles the notices that come back on those connections.
  Router& notices() { return notices_; }
  // Of the peer that a Wait for a call names. Empty if the peer made the connection.
  std::string address_of(uint64_t peer) const;

 private:
  struct State;
  class Peer;

  Task<std::shared_ptr<Connection>> connect_to_any(std::string address, const Router* router,
                                                   Traffic traffic);

  Env& env_;
  const Handshake& handshake_;
  Extras extras_{env_};
  Router notices_;
  std::unique_ptr<State> state_;
};

// Accepts connections until destroyed, which closes them and cancels their handlers.
class Server {
 public:
  Server(Network& network, std::unique_ptr<Listener> listener, const Router& router);
  ~Server();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace millpond::rpc
