// Many clients connect to servers that are short of CPU.
#include <gtest/gtest.h>

#include <list>

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"
#include "sim/world/world.h"

namespace millpond::rpc {
namespace {

// One core serves every handshake in turn, and cannot tell that a client has given up.
class CostlyHandshake final : public Handshake {
 public:
  explicit CostlyHandshake(Env& server) : server_(server) {}

  Task<rpc::Proved> as_client(std::unique_ptr<Stream> stream) const override {
    co_await stream->read(1);
    co_return {std::move(stream)};
  }
  Task<rpc::Proved> as_server(std::unique_ptr<Stream> stream) const override {
    const Semaphore::Permit turn = co_await core_.acquire();
    co_await server_.sleep(cost);
    stream->write(Bytes::copy("!"));
    co_return {std::move(stream)};
  }

  Duration cost{};

 private:
  Env& server_;
  mutable Semaphore core_;
};

class Handshakes : public testing::Test {
 protected:
  static constexpr Method<Raw, Raw> kNothing{1};
  static constexpr int kPorts = 10;

  Handshakes() {
    router.on(kNothing, [](const Bytes& /*request*/) -> Task<Rope> { co_return Rope{}; });
    for (int port = 1; port <= kPorts; ++port) {
      servers.emplace_back(server_network, server.env().listen(address(port)), router);
    }
  }
  ~Handshakes() override { world.shut_down(); }

  static std::string address(int port) { return fmt::format("server:{}", port); }
  Task<> call_until_answered(Caller& peer, Env& env) {
    while (!co_await attempt(peer.call(kNothing, {}, 1s))) co_await env.sleep(20ms);
    --waiting;
  }
  Task<> run_client(Env& env, int lanes) {
    Network network(env, handshake);
    std::vector<Task<>> calls;
    for (int i = 0; i < kPorts * lanes; ++i, ++waiting) {
      calls.push_back(call_until_answered(network.peer(address(1 + i % kPorts), i / kPorts), env));
    }
    co_await run_all(env, std::move(calls));
  }
  void start_clients(int count, int lanes) {
    for (int i = 0; i < count; ++i) {
      sim::Process& client = world.process(fmt::format("client{}", i));
      client.spawn(run_client(client.env(), lanes));
    }
  }

  sim::World world;
  sim::Process& server = world.process("server");
  CostlyHandshake handshake{server.env()};
  Network server_network{server.env(), handshake};
  Router router;
  std::list<Server> servers;
  int waiting = 0;
};

TEST_F(Handshakes, AllFinishWithinSecondsOfAnOverloadsEnd) {
  handshake.cost = 100ms;
  start_clients(20, 7);
  world.run_for(20s);
  ASSERT_GT(waiting, 1000);
  handshake.cost = 2500us;
  world.run_for(5s);
  EXPECT_EQ(waiting, 0);
}

TEST_F(Handshakes, GetMorePatienceAfterOneWasLate) {
  handshake.cost = 250ms;
  start_clients(2, 1);
  world.run_for(20s);
  EXPECT_EQ(waiting, 0);
}

TEST_F(Handshakes, WithAFrozenServerHoldUpNoneWithAnother) {
  sim::Process& frozen = world.process("frozen");
  sim::Process& client = world.process("client");
  Network network(client.env(), handshake);
  std::vector<std::unique_ptr<Listener>> ports;
  TaskGroup calls(client.env());
  for (int port = 1; port <= 50; ++port) {
    ports.push_back(frozen.env().listen(fmt::format("frozen:{}", port)));
    calls.spawn(call_until_answered(network.peer(ports.back()->address()), client.env()));
  }
  world.run_for(10s);
  EXPECT_TRUE(world.run(client, attempt(network.peer(address(1)).call(kNothing, {}, 5ms))));
}

}  // namespace
}  // namespace millpond::rpc
