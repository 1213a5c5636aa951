// What a host does with the buffers that it has received: which it keeps, and when it checks them.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class HostBuffers : public Site {
 protected:
  HostBuffers() : Site(kGiB, 128 * kMiB) {
    host(0).on_received = [this](const Bytes& bytes) {
      if (bytes.size() < kBlockBytes) return;
      std::erase_if(kept, [](const Bytes& each) { return !each.is_shared(); });
      kept.push_back(bytes);
      most_kept = std::max(most_kept, total_size({kept.begin(), kept.end()}));
    };
  }
  ~HostBuffers() override { host(0).on_received = nullptr; }

  static void flip_bit(Bytes buffer) { buffer.mutable_data()[1000] ^= 8; }

  std::vector<Bytes> kept;  // by the host, when it last received one
  size_t most_kept = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostBuffers, kSeeds);

TEST_P(HostBuffers, ABitThatFlipsDuringADestageIsNeitherServedNorStored) {
  client->write(5, 1);
  const Bytes buffer = kept.back();
  const Bytes right = Bytes::copy(buffer);
  delay_destage(200ms);
  snapshot("d@s");
  world.run_for(100ms);
  ASSERT_EQ(record().destaged(), 0);
  flip_bit(buffer);
  ASSERT_TRUE(eventually([&] { return record().destaged() == 1; }));
  world.run_for(100ms);
  EXPECT_TRUE(client->read_bytes(5) == right);

  client->write_bytes(5 * kBlockBytes, right.slice(0, kSectorBytes));
  snapshot("d@t");
  EXPECT_TRUE(open(1, "d@t")->read_bytes(5) == right);
}

TEST_P(HostBuffers, ABitThatFlipsWhileAReadWaitsForThePoolIsNotServed) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
  snapshot("d@s");
  world.run_for(1s);
  client->write(0, 2);
  const Bytes buffer = kept.back();
  const Bytes right = Bytes::copy(buffer);
  host(0).network_delay = 50ms;
  TaskGroup fault(stage.env);
  fault.spawn(after(50ms, [&] { flip_bit(buffer); }));
  EXPECT_TRUE(client->read_bytes(0, 2 * kBlockBytes).slice(0, kBlockBytes) == right);
  EXPECT_TRUE(fault.empty());
}

TEST_P(HostBuffers, ABitThatFlipsBeforeTheSecondCopyClosesOnlyItsOwnDisk) {
  create("other");
  const std::unique_ptr<Client> other = open(0, "other");
  for (sim::Member* node : {second, spare}) node->process.kill();
  const Client::Ticket write = client->send_write(5, 1);
  world.run_for(100ms);
  flip_bit(kept.back());
  for (sim::Member* node : {second, spare}) cluster.start(*node);

  EXPECT_FALSE(client->succeeds(write));
  ASSERT_FALSE(client->is_open());
  other->write(0, 2);
  client = open(0);
  EXPECT_LE(client->read(5), 1);
  client->write(5, 3);
}

TEST_P(HostBuffers, AReplyThatIsNotTakenDoesNotKeepTheWriteThatItCameFrom) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
  const Bytes buffer = kept.back();
  kept.clear();
  client->send_read(512, 2 * wires.window);
  const Client::Ticket read = client->send_read(7);
  stage.process.pause();
  ASSERT_TRUE(eventually([&] { return record().destaged() > 0; }, 3min));
  world.run_for(1s);
  EXPECT_FALSE(buffer.is_shared());
  stage.process.resume();
  EXPECT_TRUE(client->succeeds(read));
}

TEST_P(HostBuffers, AReadOfSmallPiecesOfLongWritesHoldsFewOfThemAtOnce) {
  constexpr uint8_t kWrites = 200;
  manager().kill();
  for (uint8_t i = 0; i < kWrites; ++i) {
    ASSERT_TRUE(client->succeeds(client->send_write(i, i + 1, 64)));
  }
  kept.clear();
  most_kept = 0;
  const Bytes all = client->read_bytes(0, kWrites * kBlockBytes);
  for (uint8_t i = 0; i < kWrites; ++i) ASSERT_EQ(all.data()[i * kBlockBytes], i + 1);
  EXPECT_GT(most_kept, 0) << "some writes are only in the log";
  EXPECT_LT(most_kept, plan.host_bytes / 16);
}

}  // namespace
}  // namespace millpond::host
