#include "runtime/rpc/network.h"

#include <spdlog/spdlog.h>

#include <map>

#include "runtime/io/pre_auth_queue.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/channel.h"
#include "runtime/rpc/dialler.h"

namespace millpond::rpc {

namespace {

// Until it has proved itself, a stranger gets a place for a short time only.
constexpr uint64_t kMaxHandshakes = 512;
constexpr Duration kWarningInterval = 10s;

}  // namespace

// Calls share one attempt to connect. After it has failed they fail at once with its reason, until
// the next attempt is due.
class Network::Peer final : public Caller {
 public:
  Peer(Network& network, std::string address, Traffic traffic)
      : network_(network), env_(network.env()), address_(std::move(address)), traffic_(traffic) {}

  Task<Bytes> call_bytes(Procedure method, Rope request, Duration timeout) override {
    if (!connected()) {
      const Time start = env_.now();
      co_await reconnect(start + std::min(timeout, kNever - start));
      timeout -= env_.now() - start;
    }
    co_return co_await connection_->call_bytes(method, std::move(request), timeout);
  }

  void vouch(Right right) override {
    if (connected()) return connection_->vouch(right);
    unvouched_.push_back(right);
  }

  Time last_answered() override { return connected() ? connection_->last_answered() : Time::min(); }
  std::shared_ptr<Connection> connection() const { return connected() ? connection_ : nullptr; }

 private:
  bool connected() const { return connection_ && connection_->is_open(); }

  Task<> reconnect(Time deadline) {
    if (dialling_.empty() && env_.now() >= next_attempt_) dialling_.spawn(try_to_connect());
    if (dialling_.empty()) {
      // A caller that retries at once must not starve the loop.
      co_await env_.sleep(0ns);
    } else {
      co_await attempted_.wait_until(deadline);
    }
    if (connected()) co_return;
    if (failure_) throw Error(*failure_);
    throw Error(Code::kUnavailable, "cannot reach {}: no answer", address_);
  }

  Task<> try_to_connect() {
    Result<std::shared_ptr<Connection>> result =
        co_await attempt(network_.connect_to_any(address_, &network_.notices_, traffic_));
    if (result) {
      connection_ = std::move(*result);
      for (const Right right : unvouched_) connection_->vouch(right);
      failure_.reset();
      backoff_.reset();
    } else {
      failure_.emplace(result.error());
      next_attempt_ = env_.now() + backoff_.next();
    }
    unvouched_ = {};
    attempted_.notify_all();
  }

  Network& network_;
  Env& env_;
  std::string address_;
  Traffic traffic_;
  std::shared_ptr<Connection> connection_;
  std::vector<Right> unvouched_;  // by the calls that wait for it
  std::optional<Error> failure_;
  Time next_attempt_ = Time::min();
  Backoff backoff_{10ms, 200ms};
  Condition attempted_;
  TaskGroup dialling_{env_};
};

struct Network::State {
  State(Env& env, const Handshake& handshake) : dialler(env, handshake), tasks(env) {}

  Dialler dialler;
  TaskGroup tasks;
  std::map<std::string, std::map<int, Peer>> peers;
  std::vector<std::string> addresses{""};  // all that it has connected to
};

Network::Network(Env& env, const Handshake& handshake)
    : env_(env), handshake_(handshake), state_(std::make_unique<State>(env, handshake)) {}

// A handler may be in the middle of a call to a peer.
Network::~Network() { state_->tasks.cancel(); }

Task<std::shared_ptr<Connection>> Network::connect(std::string address, const Router* router,
                                                   Traffic traffic) {
  std::shared_ptr<Connection> connection = co_await connect_to_any(address, router, traffic);
  if (!connection->peer().is_host()) co_return connection;
  throw Error(Code::kUnavailable, "cannot reach {}: the host {} answers there", address,
              connection->peer().host);
}

Task<std::shared_ptr<Connection>> Network::connect_to_any(std::string address, const Router* router,
                                                          Traffic traffic) {
  Result<Proved> stream = co_await attempt(state_->dialler.dial(address));
  if (!stream) {
    throw Error(stream.error().code(), "cannot reach {}: {}", address, stream.error().what());
  }
  std::vector<std::string>& known = state_->addresses;
  const size_t number = std::ranges::find(known, address) - known.begin();
  if (number == known.size()) known.push_back(address);
  auto channel = std::make_shared<Channel>(env_, handshake_, std::move(*stream), router,
                                           state_->tasks, number);
  if (traffic == Traffic::kBulk) channel->pace_by_backlog();
  state_->tasks.spawn(Channel::run(channel));
  // The caller's references are counted apart from the reader's, and the last of them closes it.
  co_return std::shared_ptr<Connection>(channel.get(),
                                        [channel](Connection*) { channel->close(); });
}

Caller& Network::peer(const std::string& address, int lane, Traffic traffic) {
  return state_->peers[address].try_emplace(lane, *this, address, traffic).first->second;
}

std::shared_ptr<Connection> Network::connection_to(const std::string& address, int lane) {
  const std::map<int, Peer>& lanes = state_->peers[address];
  const auto found = lanes.find(lane);
  return found == lanes.end() ? nullptr : found->second.connection();
}

std::string Network::address_of(uint64_t peer) const { return state_->addresses.at(peer); }

struct Server::State {
  Task<> accept_all() {
    PreAuthQueue pre_auth_queue(
        network.env(), kMaxHandshakes, kHandshakeTimeout,
        [this](std::unique_ptr<Stream> stream) { return vet(std::move(stream)); },
        [this](const Error& error) { warn(error); });
    co_await pre_auth_queue.receive_from(*listener);
  }

  Task<> vet(std::unique_ptr<Stream> stream) {
    Proved trusted = co_await network.handshake().as_server(std::move(stream));
    tasks.spawn(Channel::run(std::make_shared<Channel>(network.env(), network.handshake(),
                                                       std::move(trusted), &router, tasks)));
  }

  void warn(const Error& error) {
    if (error.code() == Code::kUnavailable || network.env().now() < quiet_until) return;
    quiet_until = network.env().now() + kWarningInterval;
    spdlog::warn("refused a connection to {}: {}", listener->address(), error.what());
  }

  Network& network;
  std::unique_ptr<Listener> listener;
  const Router& router;
  Time quiet_until = Time::min();
  TaskGroup tasks{network.env()};
};

Server::Server(Network& network, std::unique_ptr<Listener> listener, const Router& router)
    : state_(new State{network, std::move(listener), router}) {
  state_->tasks.spawn(state_->accept_all());
}

Server::~Server() = default;

}  // namespace millpond::rpc
