// The storm's libnbd client on real sockets, against the real NBD server and a lesser one.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include "host/nbd/protocol.h"
#include "host/nbd/server.h"
#include "storm/nbd_link.h"
#include "storm/storm.h"
#include "storm/transmission.h"
#include "storm/uri_site.h"
#include "unit/nbd/memory_exports.h"
#include "unit/os/fixture.h"

namespace millpond::bench {
namespace {

class Rig {
 public:
  explicit Rig(Env& env) : env_(env), background_(env) { restart_server(); }

  void restart_server() {
    server_.reset();
    server_.emplace(env_, env_.listen(directory_ / "nbd"), exports_);
  }

  // Calls `during` while each desktop's first write waits, however the threads are scheduled.
  Task<Report> storm(std::function<void()> during) {
    Site::Names uris;
    for (const char* name : {"one", "two"}) {
      exports_.disks[name].sectors[0] = os::noise(kSectorBytes, 1);
      uris.push_back(fmt::format("nbd+unix:///{}?socket={}", name, directory_ / "nbd"));
    }
    const Options options{.seconds = 1, .closed_loop = true, .seed = 1};
    Storm storm(env_, uri_site(uris), options, [&](const std::string& line) {
      if (!line.starts_with("attaching")) return;
      for (auto& [name, disk] : exports_.disks) disk.writes_held = true;
      background_.spawn(run_once_all_wait(during));
    });
    co_return co_await storm.run();
  }

  nbd::MemoryDisk& disk() { return exports_.disks["one"]; }

 private:
  Task<> run_once_all_wait(std::function<void()> action) {
    for (const auto& [name, disk] : exports_.disks) {
      while (disk.waiting_write_bytes == 0) co_await env_.sleep(10ms);
    }
    action();
    for (auto& [name, disk] : exports_.disks) disk.release_writes();
  }

  Env& env_;
  os::ScratchDirectory directory_;
  nbd::MemoryExports exports_;
  std::optional<nbd::Server> server_;
  TaskGroup background_;
};

LOOP_TEST(StormOverNbd, ReconnectsWhenTheServerRestarts) {
  Rig rig(env);
  const Report report = co_await rig.storm([&] { rig.restart_server(); });
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.tally.reconnections, 2);
}

LOOP_TEST(StormOverNbd, FailsOnAnErrorReply) {
  Rig rig(env);
  EXPECT_EQ(co_await os::error_of(rig.storm([&] { rig.disk().fault = Code::kNoSpace; })),
            Code::kIo);
}

// Serves one client in the old style, offering `flags`, and notes each command until the stream
// ends.
Task<> note_commands(Listener& listener, uint16_t flags, std::vector<uint16_t>& commands) {
  struct OldGreeting {
    nbd::Big64 magic = nbd::kGreetingMagic;
    nbd::Big64 style = 0x420281861253;
    nbd::Big64 size = kMiB;
    nbd::Big32 flags;
    std::array<uint8_t, nbd::kExportReplyPadding> padding{};
  };
  const std::unique_ptr<Stream> stream = co_await listener.accept();
  stream->write(Bytes::copy(bytes_of(OldGreeting{.flags = flags})));
  while (const Result<Bytes> header = co_await attempt(stream->read(sizeof(nbd::Request)))) {
    const auto request = load<nbd::Request>(*header);
    commands.push_back(request.command);
    if (request.command == nbd::kCmdDisconnect) break;
    if (request.command == nbd::kCmdWrite) co_await stream->read(request.length);
    stream->write(Bytes::copy(bytes_of(nbd::SimpleReply{.cookie = request.cookie})));
  }
}

// What a server that offers `flags` is sent for one write and one zeroing.
Task<std::vector<uint16_t>> commands_sent_to(Env& env, uint16_t flags) {
  const os::ScratchDirectory directory;
  const std::unique_ptr<Listener> listener = env.listen(directory / "nbd");
  std::vector<uint16_t> commands;
  TaskGroup server(env);
  server.spawn(note_commands(*listener, nbd::kHasFlags | nbd::kSendWriteZeroes | flags, commands));
  std::unique_ptr<Link> link =
      co_await connect_nbd(env, "nbd+unix:///?socket=" + directory / "nbd");
  co_await link->write(0, Bytes::zeros(kBlockBytes));
  co_await link->zero({0, kBlockBytes});
  link.reset();
  co_await server.join();
  co_return commands;
}

// The light link's result for a read of two sectors, when the server answers with those chunks.
struct Chunk {
  uint16_t type;
  std::string body;
};

Task<Result<Bytes>> read_answered_with(Env& env, std::vector<Chunk> chunks) {
  std::array<int, 2> ends{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  const std::unique_ptr<Link> link = transmit_on(env, os::Descriptor(ends[0]), kMiB);
  const std::unique_ptr<Stream> server = os::adopt(env, os::Descriptor(ends[1]));
  const Promise<Bytes> data;
  TaskGroup client(env);
  client.spawn(relay(link->read({kBlockBytes, 2 * kSectorBytes}), data));
  const auto request = load<nbd::Request>(co_await server->read(sizeof(nbd::Request)));
  for (const Chunk& chunk : chunks) {
    server->write_copy(bytes_of(nbd::Big32(0x668e33ef)));
    server->write_copy(bytes_of(nbd::Big16(&chunk == &chunks.back() ? 1 : 0)));
    server->write_copy(bytes_of(nbd::Big16(chunk.type)));
    server->write_copy(bytes_of(request.cookie));
    server->write_copy(bytes_of(nbd::Big32(chunk.body.size())));
    server->write(Bytes::copy(chunk.body));
  }
  co_return co_await attempt(data.get());
}

template <class T>
std::string text_of(T value) {
  return std::string(Bytes::copy(bytes_of(value)).text());
}

LOOP_TEST(Transmission, AssemblesChunksAndPassesNoShortOrOrphanReply) {
  const std::string sector(kSectorBytes, 'x');
  const auto data = [&](uint64_t at) { return Chunk{1, text_of(nbd::Big64(at)) + sector}; };
  const Chunk hole{2, text_of(nbd::Big64(kBlockBytes)) + text_of(nbd::Big32(kSectorBytes))};
  const Chunk second = data(kBlockBytes + kSectorBytes);
  EXPECT_EQ(unwrap(co_await read_answered_with(env, {second, hole})).text(),
            std::string(kSectorBytes, '\0') + sector);
  EXPECT_FALSE(holds_zeros(unwrap(co_await read_answered_with(env, {hole, hole}))));
  const Chunk error{0x8001, text_of(nbd::Big32(EIO)) + text_of(nbd::Big16(0))};
  const std::vector<std::vector<Chunk>> wrong{
      {second}, {hole, data(0)}, {hole, second, second}, {error}};
  for (const std::vector<Chunk>& chunks : wrong) {
    const Result<Bytes> result = co_await read_answered_with(env, chunks);
    EXPECT_TRUE(!result && result.error().code() == Code::kIo);
  }
}

LOOP_TEST(NbdLink, FlushesOnlyWithoutFuaAndSaysWhenItLeaves) {
  using namespace nbd;
  using testing::ElementsAre;
  EXPECT_THAT(co_await commands_sent_to(env, kSendFlush),
              ElementsAre(kCmdWrite, kCmdFlush, kCmdWriteZeroes, kCmdFlush, kCmdDisconnect));
  EXPECT_THAT(co_await commands_sent_to(env, kSendFlush | kSendFua),
              ElementsAre(kCmdWrite, kCmdWriteZeroes, kCmdDisconnect));
  EXPECT_THAT(co_await commands_sent_to(env, 0),
              ElementsAre(kCmdWrite, kCmdWriteZeroes, kCmdDisconnect));
}

}  // namespace
}  // namespace millpond::bench
