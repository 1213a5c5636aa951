#include <gmock/gmock.h>

#include "protocol/meta/store.pb.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/frame.h"
#include "runtime/rpc/network.h"
#include "sim/world/open_handshake.h"
#include "sim/world/world.h"
#include "unit/probe_count.h"

namespace millpond::rpc {
namespace {

Bytes encode_header(FrameHeader header) { return Bytes::copy(bytes_of(with_checksum(header))); }

using testing::HasSubstr;

constexpr Method<Raw, Raw> kEcho{1};
constexpr Method<pb::Entry, pb::Entry> kRefuse{2};
constexpr Method<Raw, Raw> kHold{3};
constexpr Method<Raw, Raw> kLarge{4};
constexpr Notice<Raw> kNote{5};
constexpr const char* kAddress = "server:1";

Task<Rope> reply_with(Bytes bytes) { co_return Rope{std::move(bytes)}; }

Task<pb::Entry> refuse(pb::Entry entry) {
  throw Error(Code::kFenced, "{} is taken", entry.key());
  co_return entry;
}

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    router.on(kEcho, reply_with);
    router.on(kRefuse, refuse);
    router.on(kHold, [this](const Bytes&) { return hold(); });
    router.on(kLarge, [this](const Bytes&) {
      ++started;
      return reply_with(Bytes::zeros(kMiB));
    });
    router.on(kNote, [this](const std::shared_ptr<Connection>& from, const Bytes& note) {
      if (note.text() == "bad") throw Error(Code::kDamaged, "a bad note");
      notes.emplace_back(note.text());
      accepted = from;
    });
    start_server();
  }

  void start_server() {
    server.emplace(server_network, server_process.env().listen(kAddress), router);
  }

  Task<Rope> hold() {
    ++started;
    co_await release.get();
    ++finished;
    co_return Rope{};
  }

  template <class T>
  Result<T> run(Task<T> task) {
    return world.run(client, attempt(std::move(task)));
  }
  Result<Bytes> echo(std::string_view text, Duration timeout = 1s) {
    return run(network.peer(kAddress).call(kEcho, {Bytes::copy(text)}, timeout));
  }
  static Task<> call_and_forget(Caller& caller, Method<Raw, Raw> method) {
    (void)co_await attempt(caller.call(method, {}, 1min));
  }

  sim::World world;
  sim::Process& client = world.process("client");
  sim::Process& server_process = world.process("server");
  sim::OpenHandshake handshake;
  Network network{client.env(), handshake};
  Network server_network{server_process.env(), handshake};
  Router router;
  Promise<> release;
  int started = 0;
  int finished = 0;
  std::vector<std::string> notes;
  std::shared_ptr<Connection> accepted;
  std::optional<Server> server;
  TaskGroup calls{client.env()};
};

TEST_F(RpcTest, CarriesMessagesOfAnySize) {
  world.wires().split_rate = 1;
  for (const size_t size : {0UL, 1UL, 4096UL, 3 * kMiB}) {
    const std::string text(size, 'x');
    EXPECT_EQ(echo(text).value().text(), text);
  }
}

TEST_F(RpcTest, WaitsForAnAnswerThatIsStillArriving) {
  client.downlink.speed = kMiB;
  client.downlink.is_shallow = true;
  const std::string text(10 * kMiB, 'x');
  EXPECT_TRUE(echo(text).value().text() == text);
}

TEST_F(RpcTest, WaitsWhileEarlierAnswersFillTheLink) {
  client.downlink.speed = kMiB;
  for (const size_t size : {kKiB, kMiB}) {
    std::vector<Task<Bytes>> asked;
    for (size_t total = 0; total < 10 * kMiB; total += size) {
      asked.push_back(network.peer(kAddress).call(kEcho, {Bytes::zeros(size)}, 2s));
    }
    EXPECT_TRUE(run(gather(client.env(), std::move(asked)))) << size;
  }
}

TEST_F(RpcTest, GivesUpOnAnAnswerThatStopsArriving) {
  client.downlink.speed = kMiB;
  client.downlink.is_shallow = true;
  world.after(3s, [this] { world.wires().cut(client, server_process); });
  EXPECT_FALSE(echo(std::string(10 * kMiB, 'x')));
  EXPECT_LT(world.now(), 6s);
}

TEST_F(RpcTest, LaterAnswersDoNotProlongACall) {
  for (int i = 1; i < 100; ++i) {
    world.after(i * 100ms,
                [this] { calls.spawn(call_and_forget(network.peer(kAddress), kLarge)); });
  }
  EXPECT_FALSE(run(network.peer(kAddress).call(kHold, {}, 2050ms)));
  EXPECT_LT(world.now(), 2100ms);
}

TEST_F(RpcTest, CarriesAnErrorWithItsCodeAndMessage) {
  pb::Entry entry;
  entry.set_key("vm{1}");
  const Error error = run(network.peer(kAddress).call(kRefuse, entry, 1s)).error();
  EXPECT_EQ(error.code(), Code::kFenced);
  EXPECT_STREQ(error.what(), "vm{1} is taken");
}

TEST_F(RpcTest, RefusesBadCallsAndCarriesOn) {
  Caller& peer = network.peer(kAddress);
  EXPECT_EQ(run(peer.call_bytes({99}, {}, 1s)).error().code(), Code::kInvalid);
  EXPECT_EQ(
      run(peer.call_bytes(kRefuse.untyped(), {Bytes::copy("not a message")}, 1s)).error().code(),
      Code::kUnavailable);
  EXPECT_EQ(run(peer.call(kEcho, Rope(65, Bytes::zeros(kMiB)), 1s)).error().code(), Code::kInvalid);
  EXPECT_TRUE(echo("still here"));
}

TEST_F(RpcTest, NoticesArriveInOrderAndTheServerCanCallBack) {
  const auto connection = run(network.connect(kAddress, &router)).value();
  for (const char* note : {"a", "b", "c"}) connection->notify(kNote, {Bytes::copy(note)});
  world.run_for(10ms);
  EXPECT_THAT(notes, testing::ElementsAre("a", "b", "c"));
  EXPECT_EQ(world.run(server_process, accepted->call(kEcho, {Bytes::copy("hi")}, 1s)).text(), "hi");
}

TEST_F(RpcTest, DroppingTheLastReferenceOrABadNoticeCloses) {
  auto connection = run(network.connect(kAddress)).value();
  connection->notify(kNote, {});
  world.run_for(10ms);
  connection.reset();
  world.run(server_process, accepted->closed(), 1s);

  connection = run(network.connect(kAddress)).value();
  connection->notify(kNote, {Bytes::copy("bad")});
  world.run(client, connection->closed(), 1s);
  EXPECT_EQ(run(connection->call(kEcho, {}, 1s)).error().code(), Code::kUnavailable);
}

TEST_F(RpcTest, ASlowHandlerTimesOutWithoutCostingTheConnection) {
  const auto connection = run(network.connect(kAddress)).value();
  EXPECT_THAT(run(connection->call(kHold, {}, 20s)).error().what(), HasSubstr("within 20000 ms"));
  EXPECT_TRUE(connection->is_open());
}

TEST_F(RpcTest, AHandlerOutlivesItsConnectionButNotItsServer) {
  const auto connection = run(network.connect(kAddress)).value();
  EXPECT_FALSE(run(connection->call(kHold, {}, 10ms)));
  connection->close();
  world.run_for(10ms);
  std::exchange(release, {}).set();
  world.run_for(10ms);
  EXPECT_EQ(finished, 1);

  EXPECT_FALSE(run(network.peer(kAddress).call(kHold, {}, 10ms)));
  server.reset();
  release.set();
  world.run_for(10ms);
  EXPECT_EQ(started, 2);
  EXPECT_EQ(finished, 1);
}

TEST_F(RpcTest, ASilentPeerIsDroppedLongBeforeTheTimeout) {
  ASSERT_TRUE(echo("hello"));
  world.wires().cut_one_way(server_process, client);
  const Duration start = world.now();
  EXPECT_EQ(echo("anyone?", 1min).error().code(), Code::kUnavailable);
  EXPECT_LT(world.now() - start, 6s);
  world.wires().heal_all();
  EXPECT_TRUE(echo("again"));
}

TEST_F(RpcTest, APeerFailsFastWhileRefusedAndThenReconnects) {
  ASSERT_TRUE(echo("hello"));
  server.reset();
  for (int i = 0; i < 100; ++i) {
    const Duration start = world.now();
    EXPECT_EQ(echo("anyone?").error().code(), Code::kUnavailable);
    EXPECT_LT(world.now() - start, 1ms);
    world.run_for(30ms);
  }
  start_server();
  world.run_for(200ms);
  EXPECT_TRUE(echo("again"));
}

TEST_F(RpcTest, BoundsTheHandlersOfOneConnection) {
  for (int i = 0; i < 3000; ++i) calls.spawn(call_and_forget(network.peer(kAddress), kHold));
  world.run_for(500ms);
  EXPECT_EQ(started, 2048);
  release.set();
  world.run(client, calls.join());
  EXPECT_EQ(finished, 3000);
}

TEST_F(RpcTest, StopsServingAPeerThatTakesNoReplies) {
  const auto stream = run(client.env().connect(kAddress)).value();
  for (uint32_t call = 0; call < 200; ++call) {
    stream->write(encode_header({.kind = Kind::kCall, .subject = kLarge.id, .call = call}));
    world.run_for(1ms);
  }
  EXPECT_LT(started, 40);
}

TEST_F(RpcTest, ACallWaitsForABacklogWithinItsTimeout) {
  const ProbeCount waited("rpc.call_waited_for_backlog");
  const auto connection = run(network.connect(kAddress)).value();
  const auto call = [&](Duration timeout) {
    return run(connection->call(kEcho, {Bytes::copy("small")}, timeout));
  };
  server_process.pause();
  for (int i = 0; i < 40; ++i) connection->notify(kNote, {Bytes::zeros(kMiB)});
  const Duration start = world.now();
  EXPECT_EQ(call(100ms).error().code(), Code::kUnavailable);
  EXPECT_LT(world.now() - start, 110ms);
  server_process.resume();
  EXPECT_EQ(call(10s).value().text(), "small");
  EXPECT_EQ(notes.size(), 40);
  EXPECT_EQ(waited(), 2);
}

TEST_F(RpcTest, ClosesOnAFrameThatCannotBeTrusted) {
  Bytes flipped = encode_header({.kind = Kind::kPing});
  flipped.mutable_data()[offsetof(FrameHeader, size)] ^= 1;
  for (const Bytes& header :
       {flipped, encode_header({.version = 2, .kind = Kind::kPing}), encode_header({}),
        encode_header({.kind = Kind::kCall, .size = kMaxMessageBytes + 1})}) {
    const auto stream = run(client.env().connect(kAddress)).value();
    stream->write(header);
    EXPECT_FALSE(run(stream->read(1)));
  }
}

TEST_F(RpcTest, TellsADamagedGreetingFromAWrongKey) {
  handshake.failures = 2;
  EXPECT_TRUE(echo("hello"));
  handshake.failures = 1000;
  EXPECT_EQ(run(network.connect(kAddress)).error().code(), Code::kDenied);
}

// Waits for a byte that never comes.
class StalledHandshake final : public Handshake {
 public:
  Task<rpc::Proved> as_client(std::unique_ptr<Stream> stream) const override {
    co_await stream->read(1);
    co_return {std::move(stream)};
  }
  Task<rpc::Proved> as_server(std::unique_ptr<Stream> stream) const override {
    return as_client(std::move(stream));
  }
};

TEST_F(RpcTest, BothEndsGiveUpOnAStalledHandshake) {
  const StalledHandshake stalled;
  Network stalled_client(client.env(), stalled);
  EXPECT_THAT(run(stalled_client.connect(kAddress)).error().what(), HasSubstr(kAddress));

  Network stalled_network(server_process.env(), stalled);
  const Server stalled_server(stalled_network, server_process.env().listen("server:2"), router);
  const auto stream = run(client.env().connect("server:2")).value();
  EXPECT_FALSE(run(stream->read(1)));
}

TEST_F(RpcTest, StrangersThatFillEveryPlaceKeepNobodyOut) {
  const ProbeCount reached("pre_auth_queue.stranger_put_out");
  const StalledHandshake until_a_byte;
  Network guarded(server_process.env(), until_a_byte);
  const Server guarded_server(guarded, server_process.env().listen("server:2"), router);
  const auto dial = [&](sim::Process& from) {
    return world.run(from, from.env().connect("server:2"));
  };
  const auto is_served = [&](Stream& stream) {
    stream.write(Bytes::copy("!"));
    stream.write(encode_header({.kind = Kind::kPing}));
    return run(with_timeout(client.env(), 500ms, stream.read(sizeof(FrameHeader)))).has_value();
  };
  const auto slow = dial(client);
  sim::Process& stranger = world.process("stranger");
  std::vector<std::unique_ptr<Stream>> silent(1500);
  for (auto& stream : silent) stream = dial(stranger);
  EXPECT_TRUE(is_served(*dial(client)));
  EXPECT_TRUE(is_served(*slow)) << "the oldest of all is from another address";
  EXPECT_GE(reached(), silent.size() - 512);
}

// Silent connections come from 2,000 addresses, 10,000 in a second.
class RpcAmongManyStrangers : public RpcTest {
 protected:
  std::unique_ptr<Stream> dial() { return world.run(client, client.env().connect("server:2")); }
  bool is_served(Stream& stream) {
    stream.write(Bytes::copy("!"));
    stream.write(encode_header({.kind = Kind::kPing}));
    return run(with_timeout(client.env(), 200ms, stream.read(sizeof(FrameHeader)))).has_value();
  }
  Task<> loiter(Env& env) { silent.push_back(co_await env.connect("server:2")); }
  void let_strangers_come_for(Duration time) {
    for (int i = 0; i < time / 100us; ++i) {
      Env& env = world.process(fmt::format("stranger{}", i % 2000)).env();
      arriving.emplace_back(env).spawn(loiter(env));
      world.run_for(100us);
    }
  }

  const StalledHandshake until_a_byte{};
  Network guarded{server_process.env(), until_a_byte};
  const Server guarded_server{guarded, server_process.env().listen("server:2"), router};
  std::vector<std::unique_ptr<Stream>> silent;
  std::deque<TaskGroup> arriving;
};

TEST_F(RpcAmongManyStrangers, APeerThatHasProvedTheKeyBeforeKeepsItsPlace) {
  ASSERT_TRUE(is_served(*dial()));
  const auto slow = dial();
  let_strangers_come_for(300ms);
  EXPECT_TRUE(is_served(*slow));
}

TEST_F(RpcAmongManyStrangers, ANewPeerDoesNotQueueBehindThem) {
  let_strangers_come_for(600ms);
  EXPECT_TRUE(is_served(*dial()));
}

TEST(RouterDeathTest, TakesOneHandlerForEachId) {
  const auto ignore = [](const std::shared_ptr<Connection>& /*from*/, const Bytes& /*note*/) {};
  Router router;
  router.on(kEcho, reply_with);
  router.on(kNote, ignore);
  EXPECT_DEATH(router.on(kEcho, reply_with), "check failed");
  EXPECT_DEATH(router.on(kNote, ignore), "check failed");
}

}  // namespace
}  // namespace millpond::rpc
