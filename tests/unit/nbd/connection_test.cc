#include "unit/nbd/fixture.h"
#include "unit/probe_count.h"

namespace millpond::nbd {
namespace {

using ConnectionTest = ServerTest;

constexpr Limits kTight{
    .own_bytes = 64 * kKiB, .borrowed_bytes = 256 * kKiB, .shared_bytes = 8 * kMiB};

void flood(RawClient& client, int writes) {
  for (int i = 0; i < writes; ++i) client.write(0, std::string(kBlockBytes, 'w'));
}

TEST_F(ConnectionTest, ReadsOvertakeWaitingWrites) {
  RawClient client = open();
  disk.writes_held = true;
  flood(client, 100);
  EXPECT_EQ(client.call(kCmdRead, 0, 512).error, 0);
  disk.release_writes();
  for (uint64_t cookie = 0; cookie < 100; ++cookie) EXPECT_EQ(client.reply().cookie, cookie);
}

TEST_F(ConnectionTest, AHalfSentWriteChangesNothing) {
  RawClient client = open();
  client.request(kCmdWrite, 0, 4096);
  client.send(std::string(4095, 'w'));
  EXPECT_EQ(open().call(kCmdRead, 0, 512).error, 0);
  client.hang_up();
  world.run_for(1s);
  EXPECT_TRUE(disk.sectors.empty());
  EXPECT_EQ(disk.holders, 0);
}

TEST_F(ConnectionTest, GarbageClosesOnlyItsOwnConnection) {
  RawClient bystander = open();
  RawClient garbled = open();
  RawClient enormous = open();
  garbled.send(std::string(sizeof(Request), 'x'));
  enormous.request(kCmdWrite, 0, kGiB);
  EXPECT_TRUE(garbled.is_closed());
  EXPECT_TRUE(enormous.is_closed());
  EXPECT_EQ(bystander.call(kCmdWrite, 0, 512).error, 0);
}

TEST_F(ConnectionTest, AHangUpCancelsTheWritesThatWait) {
  RawClient client = open();
  disk.writes_held = true;
  flood(client, 1);
  world.run_for(1s);
  client.hang_up();
  world.run_for(1s);
  EXPECT_EQ(disk.disconnections, 1);
  EXPECT_EQ(disk.parting, Parting::kHungUp);
  EXPECT_EQ(disk.holders, 0);
  disk.release_writes();
  world.run_for(1s);
  EXPECT_TRUE(disk.sectors.empty());
}

// Otherwise they could land after the writes of the client's next connection.
TEST_F(ConnectionTest, AHangUpDropsTheWritesThatWereNeverRead) {
  start({.own_bytes = 8 * kKiB, .shared_bytes = 1});
  RawClient client = open();
  disk.writes_held = true;
  flood(client, 1);
  client.write(kMiB, std::string(512, 'w'));
  world.run_for(1s);
  client.hang_up();
  world.run_for(1s);
  EXPECT_EQ(disk.disconnections, 1);
  EXPECT_EQ(disk.parting, Parting::kHungUp);
  disk.release_writes();
  world.run_for(1s);
  EXPECT_FALSE(disk.sectors.contains(kMiB));
}

TEST_F(ConnectionTest, AGoodbyeWaitsForTheRequestsBeforeIt) {
  RawClient client = open();
  disk.writes_held = true;
  flood(client, 1);
  client.request(kCmdDisconnect, 0, 0);
  world.run_for(1min);
  EXPECT_EQ(disk.disconnections, 0);
  disk.release_writes();
  EXPECT_EQ(client.reply().error, 0);
  EXPECT_TRUE(client.is_closed());
  EXPECT_EQ(disk.disconnections, 1);
  EXPECT_EQ(disk.parting, Parting::kGoodbye);
}

TEST_F(ConnectionTest, RevokingAnExportClosesItsConnections) {
  RawClient client = open();
  disk.revocation.set();
  EXPECT_TRUE(client.is_closed());
  world.run_for(1s);
  EXPECT_EQ(disk.parting, Parting::kCutOff);
}

TEST_F(ConnectionTest, ShuttingDownAnswersWhatIsInFlightAndThenCloses) {
  RawClient client = open();
  RawClient greeted(world);
  disk.writes_held = true;
  flood(client, 1);
  world.run_for(1s);
  world.after(100ms, [&] { client.write(kMiB, std::string(512, 'w')); });
  world.after(1s, [&] { disk.release_writes(); });
  world.run(world.process("server"), server->shut_down());
  EXPECT_THAT(client.reply(), testing::FieldsAre(0, 0, false, ""));
  EXPECT_TRUE(client.is_closed());
  EXPECT_TRUE(greeted.is_closed());
  EXPECT_FALSE(disk.sectors.contains(kMiB));
  EXPECT_EQ(disk.holders, 0);
}

TEST_F(ConnectionTest, ShuttingDownDoesNotWaitForEverOnAClientThatDoesNotRead) {
  RawClient client = open();
  client.request(kCmdRead, 0, kMaxPayloadBytes);
  world.run_for(1s);
  world.run(world.process("server"), server->shut_down(), 11s);
  EXPECT_EQ(disk.holders, 0);
}

TEST_F(ConnectionTest, TheServerMayBeDestroyedUnderLoad) {
  RawClient client = open();
  disk.writes_held = true;
  flood(client, 1000);
  world.run_for(1s);
  server.reset();
  EXPECT_EQ(disk.holders, 0);
}

TEST_F(ConnectionTest, AThrottledClientHoldsBoundedMemoryAndDelaysNobody) {
  start(kTight);
  RawClient throttled = open();
  disk.writes_held = true;
  flood(throttled, 2000);
  world.run_for(1min);
  EXPECT_GT(disk.waiting_write_bytes, kTight.own_bytes);
  EXPECT_LE(disk.waiting_write_bytes, kTight.own_bytes + kTight.borrowed_bytes);

  RawClient bystander = open("other");
  EXPECT_EQ(bystander.call(kCmdWrite, 0, 4 * kMiB).error, 0);
  disk.release_writes();
  for (int i = 0; i < 2000; ++i) ASSERT_EQ(throttled.reply().error, 0);
}

TEST_F(ConnectionTest, ManyThrottledClientsHoldLittleMoreThanTheServersBudget) {
  constexpr uint64_t kBudget = 2 * kMiB;
  constexpr int kClients = 10;
  start(Limits::within(kBudget));
  disk.writes_held = true;
  std::vector<RawClient> clients;
  clients.reserve(kClients);
  for (int i = 0; i < kClients; ++i) flood(clients.emplace_back(open()), 300);
  world.run_for(1min);
  EXPECT_LE(disk.waiting_write_bytes, kBudget / 2 + kClients * Limits().least_own_bytes);

  RawClient bystander = open("other");
  EXPECT_EQ(bystander.call(kCmdWrite, 0, 64 * kKiB).error, 0);
  disk.release_writes();
  for (RawClient& client : clients) {
    for (int i = 0; i < 300; ++i) ASSERT_EQ(client.reply().error, 0);
  }
}

TEST_F(ConnectionTest, AClientThatDoesNotReadHoldsBoundedMemory) {
  start(kTight);
  RawClient stalled = open();
  for (int i = 0; i < 1000; ++i) stalled.request(kCmdRead, 0, 32 * kKiB);
  world.run_for(1h);
  EXPECT_LT(disk.read_bytes, 8 * kMiB);  // the sockets hold most of that
  for (int i = 0; i < 1000; ++i) ASSERT_EQ(stalled.reply().error, 0);
}

TEST_F(ConnectionTest, ClientsBeyondTheLimitAreTurnedAway) {
  const ProbeCount reached("nbd.too_many_clients");
  start({.connections = 1});
  RawClient first = open();
  EXPECT_THROW(RawClient{world}, Error);
  first.hang_up();
  world.run_for(1s);
  EXPECT_EQ(open().call(kCmdRead, 0, 512).error, 0);
  EXPECT_GT(reached(), 0);
}

}  // namespace
}  // namespace millpond::nbd
