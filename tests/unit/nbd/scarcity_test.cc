// What a client gets while others hold all the memory that can be shared.
#include "unit/nbd/fixture.h"
#include "unit/probe_count.h"

namespace millpond::nbd {
namespace {

class ScarcityTest : public ServerTest {
 protected:
  static constexpr uint64_t kBudget = 32 * kMiB;
  static constexpr uint32_t kLong = 4 * kMiB + 512;
  static constexpr size_t kHoarders = 12;

  // Each has writes that are being slowed, and replies that it does not take.
  ScarcityTest() {
    start(Limits::within(kBudget));
    other.info.id = disk.info.id + 1;
    disk.writes_held = true;
    hoarders.reserve(kHoarders);
    for (size_t i = 0; i < kHoarders; ++i) {
      RawClient& client = hoarders.emplace_back(open());
      for (int n = 0; n < 6; ++n) {
        if (i % 2 == 0) client.write(0, std::string(kMiB, 'w'));
        if (i % 2 == 1) client.request(kCmdRead, 0, 16 * kMiB);
      }
    }
    world.run_for(1s);
  }

  static std::string numbered(size_t size) {
    std::string text;
    for (int i = 0; text.size() < size; ++i) text += std::to_string(i);
    return text.substr(0, size);
  }

  RawClient open_simple() {
    RawClient client(world);
    EXPECT_EQ(client.verdict(kOptGo, RawClient::naming("other")), kRepAck);
    return client;
  }

  std::vector<RawClient> hoarders;
};

TEST_F(ScarcityTest, RequestsOfAnyLengthWaitForNobody) {
  const ProbeCount reached("nbd.served_in_pieces");
  for (const bool structured : {true, false}) {
    RawClient client = structured ? open("other") : open_simple();
    for (const uint32_t length : {4096U, 131072U, kPieceBytes, kPieceBytes + 512, kLong}) {
      const Duration start = world.now();
      const std::string text = numbered(length + (structured ? 1 : 2)).substr(structured ? 1 : 2);
      client.write(512, text);
      EXPECT_EQ(client.reply().error, 0);
      EXPECT_TRUE(client.call(kCmdRead, 512, length).payload == text);
      EXPECT_LT(world.now() - start, 500ms);
    }
  }
  EXPECT_GE(reached(), 4);
  EXPECT_LE(disk.waiting_write_bytes, kBudget / 2 + kHoarders * kPieceBytes);

  world.run_for(1h);
  EXPECT_EQ(disk.disconnections, 0);
  disk.release_writes();
  for (int n = 0; n < 6; ++n) EXPECT_EQ(hoarders[0].reply().error, 0);
  EXPECT_EQ(hoarders[1].reply().payload.size(), 16 * kMiB);
}

TEST_F(ScarcityTest, AHeldWriteThatStallsDoesNotKeepTheRoomOfOthers) {
  RawClient stalled = open("other");
  RawClient client = open("other");
  world.run(world.process("server"), server->fence_gone_clients(other.info.id));
  stalled.request(kCmdWrite, 0, kMaxPayloadBytes);
  stalled.send(std::string(2UL * kPieceBytes, 's'));
  world.run_for(1s);
  client.write(0, std::string(kLong, 'w'));
  EXPECT_EQ(client.reply().error, 0);
  EXPECT_TRUE(stalled.is_closed());
  EXPECT_TRUE(client.call(kCmdRead, 0, kLong).payload == std::string(kLong, 'w'));
}

// A migration's first write waits so for its own connection, which would then outlive its server.
TEST_F(ScarcityTest, AWaitForAStalledWriteKeepsNoConnectionAlive) {
  RawClient stalled = open("other");
  stalled.request(kCmdWrite, 0, kMaxPayloadBytes);
  stalled.send(std::string(2UL * kPieceBytes, 's'));
  world.run_for(20ms);
  TaskGroup waiting(world.process("server").env());
  waiting.spawn(server->fence_gone_clients(other.info.id));
  world.run_for(1ms);
  ASSERT_FALSE(waiting.empty());
  const std::weak_ptr<Connection> connection = server->connections_to(other.info.id).at(0);
  server.reset();
  EXPECT_TRUE(connection.expired());
}

TEST_F(ScarcityTest, RepliesThatNobodyTakesCountAsMemory) {
  constexpr size_t kStalled = 100;
  std::vector<RawClient> stalled;
  stalled.reserve(kStalled);
  for (size_t i = 0; i < kStalled; ++i) {
    RawClient& client = stalled.emplace_back(open("other"));
    for (int n = 0; n < 16; ++n) client.request(kCmdRead, 0, 128 * kKiB);
    world.run_for(100ms);
  }
  // Some of each one's replies are in its socket.
  EXPECT_LE(other.read_bytes, kBudget + kStalled * 2 * kPieceBytes);
}

TEST_F(ScarcityTest, AClientGetsNoMoreMemoryByMakingMoreConnections) {
  for (int i = 0; i < 200; ++i)
    hoarders.emplace_back(open()).write(0, std::string(kPieceBytes, 'w'));
  world.run_for(1s);
  EXPECT_LE(disk.waiting_write_bytes, kBudget / 2 + kPieceBytes);
  EXPECT_EQ(open("other").call(kCmdWrite, 0, kLong).error, 0);
  disk.release_writes();
  EXPECT_EQ(hoarders.back().reply().error, 0);
}

TEST_F(ScarcityTest, NoOtherReplyComesInTheMiddleOfOneInPieces) {
  RawClient client = open("other");
  other.writes_held = true;
  client.write(kGiB / 2, std::string(512, 'w'));
  client.request(kCmdRead, 0, 16 * kMiB);
  world.run_for(1s);
  EXPECT_LT(other.read_bytes, 8 * kMiB);
  other.release_writes();
  world.run_for(1s);
  EXPECT_TRUE(client.reply().payload == std::string(16 * kMiB, '\0'));
  EXPECT_THAT(client.reply(), testing::FieldsAre(0, 0, false, ""));
  EXPECT_EQ(other.first_pieces, 1);
}

TEST_F(ScarcityTest, NorDoesTheReplyToATicket) {
  RawClient client = open("other");
  other.writes_held = true;
  client.write(kGiB / 2, std::string(kBlockBytes, 'w'));
  client.request(kCmdRead, 0, 16 * kMiB);
  world.run_for(1s);
  ASSERT_EQ(other.held_tickets.size(), 1);
  other.release_writes();
  world.run_for(1s);
  EXPECT_TRUE(client.reply().payload == std::string(16 * kMiB, '\0'));
  EXPECT_THAT(client.reply(), testing::FieldsAre(0, 0, false, ""));
}

TEST_F(ScarcityTest, AFaultInALaterPieceIsNeverTakenForSuccess) {
  RawClient client = open("other");
  other.sound_bytes = kMiB;
  other.fault = Code::kDamaged;
  EXPECT_EQ(client.call(kCmdRead, 0, kLong).error, kEIo);
  other.fault = Code::kNoSpace;
  EXPECT_EQ(client.call(kCmdWrite, 0, kLong).error, kENoSpc);
  EXPECT_EQ(client.call(kCmdRead, 0, 512).error, 0);
  other.fault = Code::kDenied;
  EXPECT_THROW(client.call(kCmdWrite, 0, kLong), Error);

  other.fault = Code::kDamaged;
  EXPECT_THROW(open_simple().call(kCmdRead, 0, kLong), Error);
}

}  // namespace
}  // namespace millpond::nbd
