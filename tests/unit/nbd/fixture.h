// A server in a simulated world, and clients that speak the protocol byte by byte. Their calls
// block, running the world meanwhile.
#pragma once

#include <gmock/gmock.h>

#include "host/nbd/server.h"
#include "sim/world/nbd_wire.h"
#include "sim/world/world.h"
#include "unit/nbd/memory_exports.h"

namespace millpond::nbd {

class RawClient {
 public:
  struct Answer {
    uint32_t type = 0;
    std::string payload;
  };
  struct Reply {
    uint64_t cookie = 0;
    uint32_t error = 0;
    bool structured = false;
    std::string payload;  // data, descriptors or a message
  };

  explicit RawClient(sim::World& world, uint32_t flags = kFixedNewstyle | kNoZeroes)
      : world_(world), process_(world.process("client")) {
    stream_ = world_.run(process_, process_.env().connect("server:10809"));
    greeting = receive<Greeting>();
    send(wire(Big32(flags)));
  }

  void send(const std::string& bytes) { stream_->write(Bytes::copy(bytes)); }
  std::string receive(size_t size) {
    return size == 0 ? "" : std::string(world_.run(process_, stream_->read(size)).text());
  }
  template <Fixed T>
  T receive() {
    return load<T>(Bytes::copy(receive(sizeof(T))));
  }
  // Whether the server closes the connection, without sending anything more.
  bool is_closed() { return !world_.run(process_, attempt(stream_->read(1))).has_value(); }
  void hang_up() { stream_.reset(); }

  void send_option(uint32_t option, const std::string& payload) {
    send(wire(OptionHeader{.option = option, .length = static_cast<uint32_t>(payload.size())}));
    if (!payload.empty()) send(payload);
  }
  // Up to the acknowledgement or the error.
  std::vector<Answer> ask(uint32_t option, const std::string& payload = {}) {
    send_option(option, payload);
    std::vector<Answer> answers;
    do {
      const auto reply = receive<OptionReply>();
      EXPECT_EQ(reply.magic, kOptionReplyMagic);
      EXPECT_EQ(reply.option, option);
      answers.push_back({reply.type, receive(reply.length)});
    } while (answers.back().type != kRepAck && answers.back().type < kRepError);
    return answers;
  }
  uint32_t verdict(uint32_t option, const std::string& payload = {}) {
    return ask(option, payload).back().type;
  }

  static std::string naming(const std::string& name) { return counted(name) + wire(Big16(0)); }
  static std::string querying(const std::string& name, const std::string& query) {
    return counted(name) + wire(Big32(1)) + counted(query);
  }

  // As QEMU does.
  void open(const std::string& name) {
    EXPECT_EQ(verdict(kOptStructuredReply), kRepAck);
    EXPECT_EQ(verdict(kOptSetMetaContext, querying(name, "base:allocation")), kRepAck);
    EXPECT_EQ(verdict(kOptGo, naming(name)), kRepAck);
  }

  // Gives the cookie.
  uint64_t request(uint16_t command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
    sent_.push_back({.flags = flags,
                     .command = command,
                     .cookie = sent_.size(),
                     .offset = offset,
                     .length = length});
    send(wire(sent_.back()));
    return sent_.size() - 1;
  }
  uint64_t write(uint64_t offset, const std::string& data, uint16_t flags = 0) {
    const uint64_t cookie = request(kCmdWrite, offset, data.size(), flags);
    if (!data.empty()) send(data);
    return cookie;
  }

  Reply reply() {
    const std::string magic = receive(sizeof(Big32));
    if (magic == wire(Big32(kChunkMagic))) return chunk(finish<ChunkHeader>(magic));
    const auto simple = finish<SimpleReply>(magic);
    EXPECT_EQ(simple.magic, kSimpleReplyMagic);
    const Request& asked = sent_.at(simple.cookie);
    const bool has_data = asked.command == kCmdRead && simple.error == 0;
    return {simple.cookie, simple.error, false, has_data ? receive(asked.length) : ""};
  }
  Reply call(uint16_t command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
    const uint64_t cookie = command == kCmdWrite ? write(offset, std::string(length, 'w'), flags)
                                                 : request(command, offset, length, flags);
    Reply answer = reply();
    EXPECT_EQ(answer.cookie, cookie);
    return answer;
  }

  Greeting greeting;

 private:
  template <Fixed T>
  T finish(const std::string& start) {
    return load<T>(Bytes::copy(start + receive(sizeof(T) - start.size())));
  }

  Reply chunk(const ChunkHeader& header) {
    Reply reply{.cookie = header.cookie, .structured = true};
    if (header.type == kChunkOffsetData) {
      EXPECT_EQ(receive<Big64>(), sent_.at(header.cookie).offset);
      reply.payload = receive(header.length - sizeof(Big64));
      if (header.flags != kChunkDone) {
        const Reply end = chunk(receive<ChunkHeader>());
        EXPECT_EQ(end.cookie, reply.cookie);
        return end.error == 0 ? reply : end;
      }
    } else if (header.type == kChunkNone) {
      EXPECT_EQ(header.length, 0);
    } else if (header.type == kChunkBlockStatus) {
      EXPECT_EQ(receive<Big32>(), kAllocationContextId);
      reply.payload = receive(header.length - sizeof(Big32));
    } else {
      EXPECT_EQ(header.type, kChunkError);
      reply.error = receive<Big32>();
      reply.payload = receive(receive<Big16>());
      EXPECT_EQ(header.length, sizeof(Big32) + sizeof(Big16) + reply.payload.size());
    }
    EXPECT_EQ(header.flags, kChunkDone);
    return reply;
  }

  sim::World& world_;
  sim::Process& process_;
  std::unique_ptr<Stream> stream_;
  std::vector<Request> sent_;  // by cookie
};

class ServerTest : public testing::Test {
 protected:
  ServerTest() {
    exports.disks["frozen"].info.read_only = true;
    start({});
  }

  void start(const Limits& limits) {
    server.reset();
    Env& env = world.process("server").env();
    server.emplace(env, env.listen("server:10809"), exports, limits);
  }

  RawClient open(const std::string& name = "disk") {
    RawClient client(world);
    client.open(name);
    return client;
  }

  sim::World world;
  MemoryExports exports;
  MemoryDisk& disk = exports.disks["disk"];
  MemoryDisk& other = exports.disks["other"];
  std::optional<Server> server;
};

}  // namespace millpond::nbd
