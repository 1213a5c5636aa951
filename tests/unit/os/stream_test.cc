#include <fcntl.h>
#include <grp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"
#include "runtime/os/files.h"
#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

// From one byte to a few megabytes, evenly on a log scale.
size_t any_size(std::mt19937_64& random) { return 1 + random() % (size_t{1} << (random() % 23)); }

Task<> write_in_pieces(Env& env, Stream& stream, Bytes bytes, uint64_t seed) {
  std::mt19937_64 random(seed);
  while (!bytes.empty()) {
    const size_t size = std::min(any_size(random), bytes.size());
    stream.write(bytes.slice(0, size));
    bytes = bytes.slice(size);
    if (random() % 4 == 0) co_await stream.drain(any_size(random));
    if (random() % 8 == 0) co_await env.sleep(0ns);
  }
}

// Some reads are cancelled part way, and the reader is sometimes away.
Task<> read_in_pieces(Env& env, Stream& stream, Bytes expected, uint64_t seed) {
  std::mt19937_64 random(seed);
  while (!expected.empty()) {
    const size_t least = std::min(any_size(random), expected.size());
    const size_t most = least + (random() % 2 == 0 ? 0 : any_size(random));
    const Duration limit = random() % 3 == 0 ? Duration(random() % 100'000) : 60s;
    const Result<Bytes> got =
        co_await attempt(with_timeout(env, limit, stream.read_some(least, most)));
    if (!got && limit < 1s) continue;
    CHECK(got && got->size() >= least && got->size() <= most);
    CHECK(*got == expected.slice(0, got->size()));
    expected = expected.slice(got->size());
    if (random() % 16 == 0) co_await env.sleep(200us);
  }
}

LOOP_TEST(Streams, CarryAnyMixOfSizesBothWays) {
  const ScratchDirectory directory;
  const Bytes bytes = noise(48 * kMiB, 1);
  std::vector<StreamPair> pairs;
  std::vector<Task<>> tasks;
  for (int i = 0; i < 6; ++i) {
    pairs.push_back(co_await connect_pair(env, i % 2 == 0 ? "127.0.0.1:0" : directory / "socket"));
    for (Stream* stream : {pairs.back().client.get(), pairs.back().server.get()}) {
      EXPECT_TRUE(stream->is_local());
      tasks.push_back(write_in_pieces(env, *stream, bytes, tasks.size()));
      tasks.push_back(read_in_pieces(env, *stream, bytes, tasks.size()));
    }
  }
  co_await run_all(env, std::move(tasks));
}

LOOP_TEST(Streams, TellWhoIsAtTheOtherEnd) {
  const ScratchDirectory directory;
  const Peer remote = (co_await connect_pair(env)).server->peer();
  EXPECT_EQ(remote.address, "127.0.0.1");
  EXPECT_EQ(remote.process.pid, 0);

  const Peer local = (co_await connect_pair(env, directory / "socket")).server->peer();
  EXPECT_EQ(local.process.pid, getpid());
  EXPECT_EQ(local.program, "os_test");
  const Duration age = env.age_of(local.process).value_or(-1s);
  EXPECT_TRUE(age >= 0s && age < 1h);
  // Its pid is another's after a reboot, or once it has been used again.
  EXPECT_FALSE(env.age_of({"earlier", local.process.pid, local.process.started}));
  EXPECT_FALSE(env.age_of({local.process.boot, local.process.pid, local.process.started - 1}));
}

LOOP_TEST(Streams, TellWhetherTheOtherEndHasBeenClosed) {
  const ScratchDirectory directory;
  auto [client, server] = co_await connect_pair(env, directory / "socket");
  const uint64_t socket = server->peer().socket;
  server.reset();
  co_await client->hung_up();
  EXPECT_TRUE(env.is_open(socket));
  client.reset();
  for (int turn = 0; turn < 10'000 && env.is_open(socket); ++turn) co_await env.sleep(1ms);
  EXPECT_FALSE(env.is_open(socket));
}

LOOP_TEST(Streams, CarryMorePiecesThanOneCallTakes) {
  const auto [client, server] = co_await connect_pair(env);
  const Bytes bytes = noise(50'000, 2);
  for (size_t i = 0; i < bytes.size(); ++i) client->write(bytes.slice(i, 1));
  EXPECT_EQ(client->backlog(), bytes.size());
  EXPECT_TRUE(co_await server->read(bytes.size()) == bytes);
}

LOOP_TEST(Streams, OutnumberTheReceiveBuffers) {
  const ScratchDirectory directory;
  std::vector<StreamPair> pairs;
  pairs.reserve(450);
  for (int i = 0; i < 450; ++i) pairs.push_back(co_await connect_pair(env, directory / "socket"));
  for (int round = 0; round < 3; ++round) {
    for (size_t i = 0; i < pairs.size(); ++i) pairs[i].client->write(noise(40'000, i + round));
    for (size_t i = pairs.size(); i-- > 0;) {
      EXPECT_TRUE(co_await pairs[i].server->read(40'000) == noise(40'000, i + round));
    }
  }
}

LOOP_TEST(Streams, HoldThePeerBackWhileNobodyReads) {
  const ScratchDirectory directory;
  const auto [client, server] = co_await connect_pair(env, directory / "socket");
  const Bytes bytes = noise(32 * kMiB, 3);
  client->write(bytes);
  EXPECT_EQ(co_await error_of(with_timeout(env, 200ms, client->drain(24 * kMiB))),
            Code::kUnavailable);
  EXPECT_TRUE(co_await server->read(bytes.size()) == bytes);
  co_await client->drain(0);
  EXPECT_EQ(client->backlog(), 0);
}

LOOP_TEST(Streams, DeliverWhatWasSentBeforeTheEnd) {
  auto [client, server] = co_await connect_pair(env);
  client->write(Bytes::copy("last words"));
  co_await client->drain(0);
  client.reset();
  co_await env.sleep(10ms);
  EXPECT_EQ((co_await server->read(4)).text(), "last");
  EXPECT_EQ(co_await error_of(server->read(7)), Code::kUnavailable);
}

LOOP_TEST(Streams, AnswerAPeerThatHasOnlyStoppedSending) {
  const ScratchDirectory directory;
  const auto listener = env.listen(directory / "socket");
  const Endpoint endpoint = Endpoint::resolve(listener->address(), Endpoint::Lookup::kNames)[0];
  const Descriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  CHECK(::connect(client.get(), endpoint.get(), endpoint.size) == 0);
  const auto server = co_await listener->accept();
  TaskGroup watcher(env);
  watcher.spawn(server->hung_up());
  co_await env.sleep(5ms);
  shutdown(client.get(), SHUT_WR);
  EXPECT_EQ(co_await error_of(server->read(1)), Code::kUnavailable);
  co_await env.sleep(20ms);
  EXPECT_FALSE(watcher.empty());
  server->write(Bytes::copy("!"));
  co_await server->drain(0);
  char answer = 0;
  EXPECT_EQ(::read(client.get(), &answer, 1), 1);
  EXPECT_EQ(answer, '!');
  shutdown(client.get(), SHUT_RD);
  co_await watcher.join();
}

Task<> expect_end(Stream& stream) {
  EXPECT_EQ(co_await error_of(stream.read(kMiB)), Code::kUnavailable);
}

LOOP_TEST(Streams, WakeTheirWaitersWhenClosedOrDestroyed) {
  for (const bool destroy : {false, true}) {
    auto [client, server] = co_await connect_pair(env);
    client->write(Bytes::zeros(64 * kMiB));
    TaskGroup waiters(env);
    waiters.spawn(expect_end(*client));
    waiters.spawn(client->drain(0));
    waiters.spawn(client->hung_up());
    co_await env.sleep(10ms);
    destroy ? client.reset() : client->close();
    co_await waiters.join();
    EXPECT_EQ(co_await error_of(server->read(64 * kMiB)), Code::kUnavailable);
  }
}

LOOP_TEST(Streams, StopSendingToAPeerThatHasGone) {
  auto [client, server] = co_await connect_pair(env);
  server.reset();
  client->write(Bytes::zeros(64 * kMiB));
  co_await client->drain(0);
  client->write(Bytes::zeros(1));
  EXPECT_EQ(client->backlog(), 0);
}

LOOP_TEST(Streams, SendNoFasterThanTheirPace) {
  auto [client, server] = co_await connect_pair(env);
  client->pace(8 * kMiB);
  const Time began = env.now();
  client->write(Bytes::zeros(4 * kMiB));
  co_await server->read(4 * kMiB);
  // Not the whole half second: the kernel lets a connection's first packets go unpaced.
  EXPECT_GE(env.now() - began, 250ms);
}

TEST(Streams, WithinAMachineBeginWithoutPacing) {
  const Endpoint here = Endpoint::resolve("127.0.0.1:0", Endpoint::Lookup::kNumbersOnly).front();
  for (const Descriptor& socket : {here.make_socket(), here.bind("a port")}) {
    std::array<char, 16> name{};
    socklen_t size = name.size();
    getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    EXPECT_STREQ(name.data(), "reno");
  }
}

LOOP_TEST(Addresses, AreResolvedOrRefused) {
  auto listener = env.listen("localhost:0");
  const std::string address = listener->address();
  EXPECT_TRUE((co_await env.connect(address))->is_local());
  EXPECT_EQ(error_of_call([&] { env.listen(address); }), Code::kBusy);
  listener.reset();
  EXPECT_EQ(co_await error_of(env.connect(address)), Code::kUnavailable);
  for (const char* wrong :
       {"", "localhost", "localhost:", ":1", "localhost:65536", "localhost:a"}) {
    EXPECT_EQ(co_await error_of(env.connect(wrong)), Code::kInvalid) << wrong;
  }
  EXPECT_EQ(co_await error_of(env.connect("/" + std::string(200, 'x'))), Code::kInvalid);
}

LOOP_TEST(Addresses, AreFreeAsSoonAsTheirListenerGoes) {
  auto listener = env.listen("127.0.0.1:0");
  const std::string address = listener->address();
  EXPECT_EQ(co_await error_of(with_timeout(env, 5ms, listener->accept())), Code::kUnavailable);
  listener.reset();
  EXPECT_EQ(env.listen(address)->address(), address);
}

mode_t mode_of(const std::string& path) {
  return static_cast<mode_t>(std::filesystem::status(path).permissions());
}

LOOP_TEST(UnixSockets, ArePrivate) {
  const ScratchDirectory directory;
  const auto alone = env.listen(directory / "alone");
  const auto shared = env.listen(directory / "shared", getgrgid(getegid())->gr_name);
  EXPECT_EQ(mode_of(alone->address()), 0600);
  EXPECT_EQ(mode_of(shared->address()), 0660);
  EXPECT_EQ(error_of_call([&] { env.listen(directory / "a", "no-such-group"); }), Code::kNotFound);
  co_return;
}

LOOP_TEST(UnixSockets, ReplaceOnlyAStaleSocket) {
  const ScratchDirectory directory;
  const std::string path = directory / "socket";
  {
    const Endpoint endpoint = Endpoint::resolve(path, Endpoint::Lookup::kNames)[0];
    const Descriptor foreign(socket(AF_UNIX, SOCK_STREAM, 0));
    CHECK(bind(foreign.get(), endpoint.get(), endpoint.size) == 0);
    CHECK(::listen(foreign.get(), 1) == 0);
    EXPECT_EQ(error_of_call([&] { env.listen(path); }), Code::kBusy);
  }
  const auto listener = env.listen(path);
  EXPECT_EQ(error_of_call([&] { env.listen(path); }), Code::kBusy);
  EXPECT_EQ(co_await error_of(env.connect(path)), std::nullopt);

  write_private_file(directory / "file", "precious");
  EXPECT_EQ(error_of_call([&] { env.listen(directory / "file"); }), Code::kExists);
  EXPECT_EQ(read_private_file(directory / "file"), "precious");
}

// UBSan opens a pipe to check a virtual call, and without a descriptor for it reports a bad object.
#if !__has_feature(undefined_behavior_sanitizer)
LOOP_TEST(Listeners, SurviveRunningOutOfDescriptors) {
  const auto listener = env.listen("127.0.0.1:0");
  const auto client = co_await env.connect(listener->address());
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  Task<std::unique_ptr<Stream>> accepting = listener->accept();
  TaskGroup group(env);
  group.spawn([](Env& env, rlimit limit) -> Task<> {
    co_await env.sleep(20ms);
    setrlimit(RLIMIT_NOFILE, &limit);
  }(env, limit));
  const auto server = co_await accepting;
  EXPECT_TRUE(group.empty());
  client->write(Bytes::copy("x"));
  EXPECT_EQ((co_await server->read(1)).text(), "x");
}
#endif

}  // namespace
}  // namespace millpond::os
