// Boots of clones that have replaced much of their image, with 1 ms between machines.
#include <gmock/gmock.h>

#include "protocol/cluster/figures.h"
#include "sim/cluster/audit.h"
#include "storage/map/boot_list.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class OldDesktops : public Site {
 protected:
  static constexpr uint64_t kBlocks = 4096;
  static constexpr uint32_t kRead = 2;

  // "desk" has booted once, and has then replaced a third of what it read, in three updates.
  OldDesktops() : Site(256 * kMiB, 32 * kMiB) {
    for (uint64_t block = 0; block < kBlocks; block += 4) reads.push_back(block);
    std::shuffle(reads.begin() + 1, reads.end(), stage.random);
    create("golden", kBlocks);
    client = open(2, "golden");
    for (uint64_t at = 0; at < kBlocks; at += 64) {
      EXPECT_TRUE(client->succeeds(client->send_write(at, 1, 64)));
    }
    snapshot("golden@v1");
    for (const char* name : {"desk", "fresh", "other"}) make_clone("golden@v1", name);
    boot("other");
    open(1, "desk")->write(3, 9);
    put_away("desk");
    boot("desk");
    for (uint64_t night = 0; night < 3; ++night) {
      client = open(1, "desk");
      for (const uint64_t block : reads) {
        if (block % 9 == 3 * night)
          EXPECT_TRUE(client->succeeds(client->send_write(block, 2, kRead)));
      }
      snapshot(fmt::format("desk@{}", night));
      put_away("desk");
    }
  }

  void put_away(const std::string& disk) {
    client.reset();
    pb::DetachRequest request;
    request.add_names(disk);
    request.set_force(true);
    admin::require_success(command(admin::kDetach, request));
  }
  pb::CacheReport cache() {
    rpc::Network network(stage.env, cluster.handshake());
    rpc::Caller& peer = network.peer(sim::Cluster::address_of(host(0).name()));
    return world.run(stage.process, peer.call(cluster::kFigures, {}, 5s)).host().cache();
  }
  struct Waits {
    Duration time{};
    uint64_t requests = 0;
  };
  Waits boot(const std::string& disk, bool is_updated = false) {
    client = open(0, disk);
    world.run_for(500ms);
    Waits waits{.requests = cache().node_reads()};
    for (const uint64_t block : reads) {
      const Duration start = world.now();
      const Client::Ticket read = client->send_read(block, kRead * kBlockBytes);
      while (!client->has_succeeded(read) && world.now() < start + kPatience) world.run_for(10us);
      waits.time += world.now() - start;
      EXPECT_EQ(client->read(block + 1), is_updated && block % 3 == 0 ? 2 : 1);
    }
    waits.requests = cache().node_reads() - waits.requests;
    put_away(disk);
    return waits;
  }
  Waits morning(const std::string& disk) {
    world.run_for(40s);
    restart(*cluster.members(sim::Role::kHost)[0]);
    world.run_for(3s);
    const auto usual = std::exchange(wires.latency, {500us, 500us});
    const Waits waits = boot(disk, disk == "desk");
    wires.latency = usual;
    return waits;
  }
  // By its tag, in the tables of segments.
  void damage_every_boot_list() {
    for (sim::Member* node : nodes()) {
      const Bytes all = node->pool().peek(0, 64 * kMiB);
      const Bytes tag = Bytes::copy(bytes_of(map::kBootListBlocks.first));
      for (size_t at = 0; at < all.size(); at += kBlockBytes) {
        if (all.slice(at, tag.size()) == tag) node->pool().flip_bit(at + tag.size());
      }
      restart(*node);
    }
    world.run_for(10s);
  }

  std::vector<uint64_t> reads;
};
INSTANTIATE_TEST_SUITE_P(Seeds, OldDesktops, testing::Values(1));

TEST_P(OldDesktops, WaitHardlyLongerThanFreshClones) {
  const ProbeCount stored("disk.boot_list_stored");
  const Waits fresh = morning("fresh");
  const Waits old = morning("desk");
  EXPECT_LE(old.requests, fresh.requests + 5);
  EXPECT_LE(old.time, fresh.time * 5 / 4);
  EXPECT_EQ(stored(), 0) << "neither boot had anything to teach";
}

TEST_P(OldDesktops, AFileThatNoBootHasReadIsFetchedAheadToo) {
  client = open(1, "fresh");
  for (uint64_t at = 64; at < 576; at += 64)
    ASSERT_TRUE(client->succeeds(client->send_write(at, 3, 64)));
  snapshot("fresh@0");
  put_away("fresh");
  client = open(0, "fresh");
  client->read(0);
  const uint64_t before = cache().node_reads();
  for (uint64_t at = 64; at < 576; ++at) {
    ASSERT_EQ(client->read(at), 3);
    world.run_for(1ms);
  }
  EXPECT_LE(cache().node_reads() - before, 16);
}

TEST_P(OldDesktops, KeepTheirBootListsThroughMergesAndCleaning) {
  const ProbeCount merged("cleaner.absorbed");
  pb::RemoveRequest request;
  for (const char* name : {"desk@0", "desk@1", "desk@2"}) request.add_names(name);
  request.set_skip_trash(true);
  admin::require_success(command(admin::kRemoveSnapshots, request));
  ASSERT_TRUE(eventually([&] { return merged() >= 3; }, 2min));
  EXPECT_LE(morning("desk").requests, 10);
  EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
}

TEST_P(OldDesktops, ADamagedBootListHarmsNothingAndIsLearntAgain) {
  world.run_for(40s);
  damage_every_boot_list();
  EXPECT_THAT(unwrap(try_command(admin::kCheck, {})).faults(), testing::IsEmpty());
  EXPECT_GT(morning("desk").requests, 300);
  EXPECT_LE(morning("desk").requests, 10);
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(OldDesktops, APoolThatTakesNoBootListHoldsUpNoDetach) {
  damage_every_boot_list();
  spare_metadata_copies(nodes());
  delay_destage(1h);
  const ProbeCount given_up("disk.boot_list_not_stored");
  boot("desk", true);
  EXPECT_EQ(given_up(), 1);
}

}  // namespace
}  // namespace millpond::host
