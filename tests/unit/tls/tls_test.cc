#include <sys/stat.h>

#include "runtime/os/files.h"
#include "runtime/os/loop.h"
#include "runtime/rpc/frame.h"
#include "runtime/tls/handshake.h"
#include "unit/os/fixture.h"
#include "unit/probe_count.h"

namespace millpond::tls {
namespace {

using os::connect_pair;
using os::error_of;
using os::error_of_call;
using os::noise;
using os::StreamPair;

bool is_encrypted(const Stream& stream) { return dynamic_cast<const Session*>(&stream) != nullptr; }

// Writes at once, so that these bytes arrive together with the end of the handshake.
Task<Result<std::unique_ptr<Stream>>> greet(Task<rpc::Proved> handshake) {
  Result<rpc::Proved> proved = co_await attempt(std::move(handshake));
  if (!proved) co_return std::unexpected(proved.error());
  proved->stream->write(Bytes::copy("greetings"));
  co_return std::move(proved->stream);
}

Task<std::vector<Result<std::unique_ptr<Stream>>>> shake(Env& env, StreamPair wires,
                                                         const Handshake& client,
                                                         const Handshake& server) {
  std::vector<Task<Result<std::unique_ptr<Stream>>>> ends;
  ends.push_back(greet(client.as_client(std::move(wires.client))));
  ends.push_back(greet(server.as_server(std::move(wires.server))));
  co_return co_await gather(env, std::move(ends));
}

Task<StreamPair> secure(Env& env, StreamPair wires, Encryption client, Encryption server) {
  const Key key = Key::generate();
  const Handshake as_client(key, client);
  const Handshake as_server(key, server);
  auto ends = co_await shake(env, std::move(wires), as_client, as_server);
  StreamPair pair{unwrap(std::move(ends[0])), unwrap(std::move(ends[1]))};
  EXPECT_EQ((co_await pair.client->read(9)).text(), "greetings");
  EXPECT_EQ((co_await pair.server->read(9)).text(), "greetings");
  EXPECT_EQ(is_encrypted(*pair.client), is_encrypted(*pair.server));
  co_return pair;
}

// Passes bytes between two connections, keeps what it saw, and can spoil it.
class Relay {
 public:
  explicit Relay(Env& env) : env_(env), tasks_(env) {}

  Task<StreamPair> connect() {
    StreamPair first = co_await connect_pair(env_);
    StreamPair second = co_await connect_pair(env_);
    inner_ = {std::move(second.client), std::move(first.server)};
    tasks_.spawn(forward(*inner_.client, *inner_.server));
    tasks_.spawn(forward(*inner_.server, *inner_.client));
    co_return StreamPair{std::move(first.client), std::move(second.server)};
  }

  std::string seen;
  bool spoil = false;

 private:
  Task<> forward(Stream& from, Stream& to) {
    while (Result<Bytes> bytes = co_await attempt(from.read_some(1, kMiB))) {
      seen += bytes->text();
      if (spoil) bytes->mutable_data()[bytes->size() - 1] ^= 1;
      to.write(*bytes);
    }
  }

  Env& env_;
  StreamPair inner_;
  TaskGroup tasks_;
};

LOOP_TEST(Handshakes, EncryptIfEitherEndWantsTo) {
  using enum Encryption;
  for (const Encryption client : {kBetweenMachines, kNever, kAlways}) {
    for (const Encryption server : {kBetweenMachines, kNever, kAlways}) {
      const StreamPair direct = co_await secure(env, co_await connect_pair(env), client, server);
      EXPECT_EQ(is_encrypted(*direct.client), client == kAlways || server == kAlways);

      Relay relay(env);
      co_await secure(env, co_await relay.connect(), client, server);
      EXPECT_EQ(relay.seen.contains("greetings"), client == kNever && server == kNever);
    }
  }
}

LOOP_TEST(Handshakes, RefuseAnotherKeyAtBothEnds) {
  const Handshake client(Key::generate(), Encryption::kNever);
  const Handshake server(Key::generate(), Encryption::kNever);
  for (const auto& end : co_await shake(env, co_await connect_pair(env), client, server)) {
    EXPECT_TRUE(!end && end.error().code() == Code::kDenied);
  }
}

LOOP_TEST(Handshakes, RefuseWhatIsNotTls) {
  const Handshake handshake(Key::generate());
  auto [client, server] = co_await connect_pair(env);
  client->write(Bytes::copy("GET / HTTP/1.1\r\n\r\n"));
  EXPECT_EQ(co_await error_of(handshake.as_server(std::move(server))), Code::kDenied);
}

Task<> carry_a_mix(Env& env) {
  const auto [client, server] =
      co_await secure(env, co_await connect_pair(env), Encryption::kAlways, Encryption::kAlways);
  std::mt19937_64 random(1);
  const auto any_size = [&] { return 1 + random() % (size_t{1} << (random() % 22)); };
  const Bytes bytes = noise(48 * kMiB, 1);
  for (Bytes rest = bytes; !rest.empty();) {
    const size_t size = std::min(any_size(), rest.size());
    client->write(rest.slice(0, size));
    rest = rest.slice(size);
  }
  EXPECT_EQ(client->backlog(), bytes.size());
  TaskGroup drainer(env);
  drainer.spawn(client->drain(0));
  for (Bytes rest = bytes; !rest.empty();) {
    const size_t least = std::min(any_size(), rest.size());
    const Result<Bytes> got = co_await attempt(
        with_timeout(env, Duration(random() % 300'000), server->read_some(least, 2 * least)));
    if (!got) continue;
    CHECK(got->size() >= least && got->size() <= 2 * least && *got == rest.slice(0, got->size()));
    rest = rest.slice(got->size());
  }
  co_await drainer.join();
}

LOOP_TEST(Sessions, CarryAnyMixOfSizesAcrossCancelledReads) { co_await carry_a_mix(env); }

LOOP_TEST(Sessions, CarryTheSameWithHelp) {
  const ProbeCount helped("tls.opened_with_help");
  os::Loop::of(env).strain().always_help();
  co_await carry_a_mix(env);
  EXPECT_GT(helped(), 0);
}

LOOP_TEST(Sessions, MayGoWhileHelpersWork) {
  os::Loop::of(env).strain().always_help();
  for (int round = 0; round < 20; ++round) {
    const auto [client, server] =
        co_await secure(env, co_await connect_pair(env), Encryption::kAlways, Encryption::kAlways);
    client->write(Bytes::zeros(64 * kMiB));
    EXPECT_EQ(co_await error_of(with_timeout(env, round * 100us, server->read(65 * kMiB))),
              Code::kUnavailable);
  }
}

LOOP_TEST(Sessions, EndWhenTheWireIsTamperedWith) {
  Relay relay(env);
  const auto [client, server] =
      co_await secure(env, co_await relay.connect(), Encryption::kAlways, Encryption::kAlways);
  relay.spoil = true;
  client->write(Bytes::copy("one"));
  EXPECT_EQ(co_await error_of(server->read(3)), Code::kUnavailable);
}

// What it takes on the wire to send 16 MiB.
Task<size_t> wire_bytes(Env& env, uint64_t bytes_per_key) {
  const Context context(Key::generate(), "test", bytes_per_key);
  Relay relay(env);
  StreamPair wires = co_await relay.connect();
  std::vector<Task<std::unique_ptr<Session>>> handshakes;
  handshakes.push_back(context.connect(std::move(wires.client)));
  handshakes.push_back(context.accept(std::move(wires.server)));
  const auto ends = co_await gather(env, std::move(handshakes));
  const Bytes bytes = noise(16 * kMiB, 1);
  ends[0]->write(bytes);
  EXPECT_TRUE(co_await ends[1]->read(bytes.size()) == bytes);
  co_return relay.seen.size();
}

LOOP_TEST(Sessions, ChangeKeysAsTheyGo) {
  constexpr size_t kKeyUpdateBytes = 27;
  const size_t under_one_key = co_await wire_bytes(env, Context::kBytesPerKey);
  EXPECT_EQ(co_await wire_bytes(env, 4 * kMiB), under_one_key + 3 * kKeyUpdateBytes);
}

// Sends back what it reads, and goes on from a new thread after each piece.
Task<> echo_on_the_move(Env& env, std::unique_ptr<Stream> stream, std::span<const size_t> pieces) {
  stream->write(co_await stream->read(pieces.front()));
  co_await stream->park();
  if (pieces.size() == 1) co_return;
  Stream::Parcel parcel = std::exchange(stream, nullptr)->pack();
  co_await env.run_on_new_thread(
      "echo", [&](Env& next) { return echo_on_the_move(next, parcel(next), pieces.subspan(1)); });
}

LOOP_TEST(Sessions, MoveBetweenThreadsWithWhatIsUnread) {
  const std::array<size_t, 6> pieces{1, 70'000, 28, 300'000, 5, 4096};
  const Bytes bytes = noise(374'130, 2);
  for (const Encryption encryption : {Encryption::kAlways, Encryption::kNever}) {
    auto [client, server] =
        co_await secure(env, co_await connect_pair(env), encryption, encryption);
    TaskGroup echo(env);
    echo.spawn(echo_on_the_move(env, std::move(server), pieces));
    // The first moves find bytes waiting, and the last a receive that must be withdrawn.
    for (const Bytes& part : {bytes.slice(0, 370'034), bytes.slice(370'034)}) {
      client->write(part);
      EXPECT_TRUE(co_await client->read(part.size()) == part);
      co_await env.sleep(20ms);
    }
    co_await echo.join();
  }
}

TEST(Keys, SurviveTheirFile) {
  const os::ScratchDirectory directory;
  const Key key = Key::generate();
  EXPECT_NE(key.bytes, Key::generate().bytes);
  key.save(directory / "key");
  EXPECT_EQ(Key::load(directory / "key").bytes, key.bytes);
  chmod((directory / "key").c_str(), 0644);
  EXPECT_EQ(error_of_call([&] { Key::load(directory / "key"); }), Code::kDenied);
  for (const std::string& wrong : {std::string(), key.hex().substr(2), "x" + key.hex().substr(1)}) {
    EXPECT_EQ(error_of_call([&] { Key::from_hex(wrong); }), Code::kInvalid);
  }
}

}  // namespace
}  // namespace millpond::tls
