// Boots of clones, on the real roles.
#include "protocol/images/images.h"

#include <gtest/gtest.h>

#include "host/cache/chunk.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/methods.h"
#include "protocol/images/orders.h"
#include "protocol/keys/names.h"
#include "protocol/pool/protocol.h"
#include "runtime/base/mix.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/nbd_client.h"
#include "sim/cluster/tool.h"
#include "storage/pool/unpacking.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// Hosts have 16 MiB of memory for blocks, and a file of 24.
constexpr uint64_t kImageBlocks = 8192;
constexpr uint32_t kReadBlocks = 8;
constexpr uint64_t kSetBytes = 8 * kMiB;
constexpr uint64_t kCompressible = 5;  // an owner

class Images : public testing::Test {
 protected:
  using Reads = std::vector<uint64_t>;

  Images() {
    world.run(stage.process, sim::await_health(stage));
    world.run_for(2s);
    make_image("golden", 1);
  }

  static sim::Plan images_plan() {
    sim::Plan plan{};
    plan.copies = 2;
    plan.nodes = plan.hosts = 3;
    plan.managers = 1;
    plan.pool_bytes = 512 * kMiB;
    plan.cache_bytes = kMiB;
    plan.host_bytes = 64 * kMiB;
    plan.repair_delay = 1min;
    plan.log_bytes = 32 * kMiB;
    plan.host_cache_bytes = 25 * kMiB;
    return plan;
  }

  template <class Request, class Reply>
  Reply command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, stage.admin.call(method, std::move(request)));
  }
  sim::Member& host(size_t index) { return *stage.cluster.members(sim::Role::kHost)[index]; }
  sim::NbdClient open(size_t index, const std::string& disk) {
    return world.run(stage.process, sim::attach_and_open(stage, disk, host(index).name()));
  }
  Bytes request(sim::NbdClient& client, uint16_t kind, uint64_t block, uint32_t blocks,
                Bytes data = {}) {
    client.send({.command = kind,
                 .cookie = 1,
                 .offset = block * kBlockBytes,
                 .length = static_cast<uint32_t>(blocks * kBlockBytes)},
                std::move(data));
    const sim::NbdClient::Reply reply = world.run(stage.process, client.receive());
    EXPECT_EQ(reply.error, 0);
    return reply.data;
  }

  // The first words of a block say whose it is, and where. The rest does not compress.
  static Bytes contents(uint64_t owner, uint64_t block, uint32_t blocks) {
    Bytes data = Bytes::allocate(blocks * kBlockBytes);
    for (size_t at = 0; at < data.size(); at += 8) {
      uint64_t word = owner << 56 | (block + at / kBlockBytes);
      if (at % kBlockBytes >= (owner == kCompressible ? 2400 : 16))
        word = mix(word, at % kBlockBytes);
      std::memcpy(data.mutable_data() + at, &word, 8);
    }
    return data;
  }
  void write(size_t index, const std::string& disk, uint64_t owner, uint64_t blocks) {
    sim::NbdClient client = open(index, disk);
    for (uint64_t block = 0; block < blocks; block += 64) {
      request(client, nbd::kCmdWrite, block, 64, contents(owner, block, 64));
    }
  }
  void snapshot_and_clone(const std::string& snapshot, const std::string& clones, int count) {
    pb::SnapshotRequest freeze;
    freeze.set_snapshot(snapshot);
    command(admin::kCreateSnapshot, freeze);
    pb::CloneRequest clone;
    clone.set_snapshot(snapshot);
    clone.set_name(clones);
    clone.set_count(count);
    command(admin::kClone, clone);
  }
  // Host 2 writes the images, so the others stay cold.
  void make_image(const std::string& name, uint64_t owner) {
    pb::CreateDiskRequest create;
    create.set_name(name);
    create.set_size(kImageBlocks * kBlockBytes);
    command(admin::kCreateDisk, create);
    write(2, name, owner, kImageBlocks);
    snapshot_and_clone(name + "@v1", name, 9);
  }

  // Every fourth stretch of the disk, in an order of its own, and a few others.
  Reads boot_reads(uint64_t stride = 4) {
    Reads reads;
    for (uint64_t block = 0; block < kImageBlocks; block += stride * kReadBlocks)
      reads.push_back(block);
    for (int i = 0; i < 4; ++i)
      reads.push_back(stage.random.below(kImageBlocks / kReadBlocks) * kReadBlocks);
    std::shuffle(reads.begin(), reads.end(), stage.random);
    return reads;
  }
  // Gives the longest wait. The blocks below `patched` are those of owner 9.
  Duration boot(size_t index, const std::string& disk, const Reads& reads, uint64_t owner = 1,
                uint64_t patched = 0) {
    sim::NbdClient client = open(index, disk);
    world.run_for(500ms);
    Duration longest{};
    for (const uint64_t block : reads) {
      const Duration start = world.now();
      EXPECT_TRUE(request(client, nbd::kCmdRead, block, kReadBlocks) ==
                  contents(block < patched ? 9 : owner, block, kReadBlocks));
      longest = std::max(longest, world.now() - start);
      world.run_for(1ms);
    }
    return longest;
  }
  void learn(const std::string& image = "golden", uint64_t owner = 1, uint64_t stride = 4) {
    for (int i = 1; i <= 2; ++i)
      boot(2, fmt::format("{}-000{}", image, i), boot_reads(stride), owner);
    world.run_for(10s);
  }
  void warm(size_t index, const std::string& snapshot) {
    pb::NameImageRequest name;
    name.set_snapshot(snapshot);
    pb::WarmOrder order;
    order.set_layer(command(images::kName, name).layer());
    rpc::Caller& caller = stage.network.peer(host(index).name() + ":1");
    for (int tries = 0; !world.run(stage.process, caller.call(images::kWarm, order, 1s)).finished();
         ++tries) {
      ASSERT_LT(tries, 100);
      world.run_for(200ms);
    }
  }
  // `swarm` may also name addresses at which no host answers.
  void warm_together(const std::vector<size_t>& hosts, const std::vector<std::string>& swarm) {
    pb::NameImageRequest name;
    name.set_snapshot("golden@v1");
    const auto orders = images::warm_orders(command(images::kName, name).layer(), swarm);
    for (int tries = 0, finished = 0; finished < std::ssize(hosts); ++tries) {
      ASSERT_LT(tries, 100);
      world.run_for(200ms);
      finished = 0;
      for (const size_t index : hosts) {
        rpc::Caller& caller = stage.network.peer(swarm[index]);
        finished +=
            int{world.run(stage.process, caller.call(images::kWarm, orders[index], 1s)).finished()};
      }
    }
  }
  void restart(size_t index, const std::function<void()>& meanwhile = [] {}) {
    host(index).process.kill();
    meanwhile();
    stage.cluster.start(host(index));
    world.run_for(3s);
  }
  // The cleaner moves each image to give it one, and hosts hear of that within 15 s.
  void await_third_copies() {
    const auto lacks_one = [](const pb::ImageStatus& image) { return image.copies() < 3; };
    for (int tries = 0; std::ranges::any_of(command(admin::kStatus, {}).images(), lacks_one);
         ++tries) {
      ASSERT_LT(tries, 60);
      world.run_for(5s);
    }
    world.run_for(20s);
  }
  pb::CacheReport report(size_t index) {
    world.run_for(1s);
    return command(admin::kStatus, {}).hosts(static_cast<int>(index)).cache();
  }
  pb::CacheReport report_now(size_t index) {
    rpc::Caller& caller = stage.network.peer(host(index).name() + ":1");
    return world.run(stage.process, caller.call(cluster::kFigures, {}, 1s)).host().cache();
  }
  uint64_t fetched(size_t index) {
    const pb::CacheReport cache = report(index);
    return cache.node_read_bytes() + cache.fetched_ahead_bytes();
  }
  pool::SealedRun unpack(pool::Address address, const pool::SealedRun& run) {
    for (const packing::KeyName name : keys_for(run)) {
      if (known_keys.find(name) != nullptr) continue;
      pb::KeyNames names;
      *names.add_names() = keys::stored(name);
      rpc::Caller& manager = stage.network.peer("manager0:1");
      const auto given = world.run(stage.process, manager.call(cluster::kDeriveKeys, names, 1s));
      known_keys.add({name, load<packing::Secret>(bytes_in(given.keys(0).secret()))});
    }
    return pool::unpack(known_keys, address, run);
  }
  // Blocks of that owner in the host's file, which must hold nothing plain, and nothing unlisted.
  size_t blocks_on_disk(size_t index, uint64_t owner) {
    const Bytes file = host(index).cache().peek(0, plan.host_cache_bytes);
    size_t count = 0;
    for (uint64_t chunk = 1; chunk < file.size() / kMiB; ++chunk) {
      const auto header = cache::ChunkHeader::decode(file.slice(chunk * kBlockBytes, kBlockBytes))
                              .value_or(cache::ChunkHeader());
      const Bytes data = file.slice(chunk * kMiB, kMiB);
      EXPECT_FALSE(header.has_plain_blocks);
      EXPECT_TRUE(data.slice(header.bounds.back()) == Bytes::zeros(kMiB - header.bounds.back()));
      for (uint32_t at = 0; const auto& [segment, tag, slot, blocks] : header.runs) {
        const pool::SealedRun run = unpack(
            {segment, 0, slot}, header.extract(at, blocks, tag, data.slice(header.bounds[at])));
        for (uint32_t i = 0; i < blocks; ++i, ++at) {
          count += load<uint64_t>(run.block(i)) >> 56 == owner ? 1 : 0;
        }
      }
    }
    return count;
  }
  void remove(const std::string& disk, const std::string& snapshot = "") {
    pb::RemoveRequest disks;
    if (!snapshot.empty()) {
      pb::RemoveRequest snapshots;
      snapshots.add_names(disk + "@" + snapshot);
      admin::require_success(command(admin::kRemoveSnapshots, snapshots));
      for (int i = 1; i <= 9; ++i) disks.add_names(fmt::format("{}-000{}", disk, i));
    }
    disks.add_names(disk);
    admin::require_success(command(admin::kRemoveDisks, disks));
  }

  sim::World world;
  const sim::Plan plan = images_plan();
  sim::Stage stage{world, plan};
  packing::Keys known_keys;
};

TEST_F(Images, ABootInAnotherOrderOnAColdHostFindsItsBlocksFetchedOnce) {
  learn();
  boot(0, "golden-0003", boot_reads());
  boot(0, "golden-0004", boot_reads());
  EXPECT_LT(report(0).node_read_bytes(), kSetBytes / 20);
  EXPECT_LT(fetched(0), kSetBytes * 11 / 10);
  const pb::ImageStatus image = command(admin::kStatus, {}).images(0);
  EXPECT_EQ(image.name(), "golden@v1");
  EXPECT_EQ(image.warm_on(0), "host0");
}

TEST_F(Images, ABusyHostStopsFetchingAheadWhatItsGuestsDoNotRead) {
  boot(2, "golden-0001", boot_reads(1));
  Reads reads = boot_reads(1);
  reads.resize(reads.size() / 4);
  sim::NbdClient client = open(0, "golden-0002");
  // The host is busy before it hears of the set, and stays so.
  for (const uint64_t block : reads) {
    request(client, nbd::kCmdRead, block, kReadBlocks);
    world.run_for(2ms);
  }
  const pb::CacheReport cache = report_now(0);
  EXPECT_GT(cache.fetched_ahead_bytes(), 0);
  EXPECT_LT(cache.fetched_ahead_bytes(), cache.read_bytes() / 2);
  EXPECT_EQ(cache.file_bytes(), 0);
}

TEST_F(Images, ABusyHostKeepsAheadOfAGuestThatFollowsAnother) {
  Reads reads = boot_reads(1);
  boot(2, "golden-0001", reads);
  reads.resize(reads.size() / 4);
  sim::NbdClient client = open(0, "golden-0002");
  for (const uint64_t block : reads) {
    request(client, nbd::kCmdRead, block, kReadBlocks);
    world.run_for(2ms);
  }
  const pb::CacheReport cache = report_now(0);
  EXPECT_LT(cache.node_read_bytes(), cache.read_bytes() / 3);
  EXPECT_LT(cache.node_read_bytes() + cache.fetched_ahead_bytes(), cache.read_bytes() * 3 / 2);
}

TEST_F(Images, ABusyHostKeepsAheadOfAGuestThroughASetThatMemoryCannotHold) {
  const Reads reads = boot_reads(1);
  boot(2, "golden-0001", reads);
  sim::NbdClient client = open(0, "golden-0002");
  for (const uint64_t block : reads) {
    EXPECT_TRUE(request(client, nbd::kCmdRead, block, kReadBlocks) ==
                contents(1, block, kReadBlocks));
    world.run_for(1ms);
  }
  const pb::CacheReport cache = report_now(0);
  EXPECT_LT(cache.node_read_bytes(), cache.read_bytes() / 10);
  EXPECT_LT(cache.node_read_bytes() + cache.fetched_ahead_bytes(), cache.read_bytes() * 11 / 10);
}

TEST_F(Images, AHostKeepsAheadOfAGuestOnANetworkWithDelayOfItsOwn) {
  const Reads reads = boot_reads(1);
  boot(2, "golden-0001", reads);
  host(0).process.network_delay = 5ms;
  sim::NbdClient client = open(0, "golden-0002");
  for (const uint64_t block : reads) request(client, nbd::kCmdRead, block, kReadBlocks);
  const pb::CacheReport cache = report_now(0);
  EXPECT_LT(cache.node_read_bytes(), cache.read_bytes() / 10);
  EXPECT_LT(cache.node_read_bytes() + cache.fetched_ahead_bytes(), cache.read_bytes() * 12 / 10);
}

TEST_F(Images, AfterARestartBootsComeFromTheFile) {
  learn();
  warm(0, "golden@v1");
  restart(0);
  boot(0, "golden-0003", boot_reads());
  EXPECT_LT(fetched(0), kSetBytes / 20);
}

// The host is quiet between these reads, so it stores them a few at a time.
TEST_F(Images, SlowBootsDoNotFillTheFileWithChunksThatAreNearlyEmpty) {
  for (const char* disk : {"golden-0001", "golden-0002"}) {
    sim::NbdClient client = open(0, disk);
    for (const uint64_t block : boot_reads()) {
      request(client, nbd::kCmdRead, block, kReadBlocks);
      world.run_for(20ms);
    }
  }
  world.run_for(10s);
  warm(0, "golden@v1");
  EXPECT_GE(blocks_on_disk(0, 1), kSetBytes / kBlockBytes);
}

TEST_F(Images, WhatWasFetchedForABootReachesTheFileWithNoSecondFetch) {
  learn();
  boot(0, "golden-0003", boot_reads());
  world.run_for(30s);
  EXPECT_GE(blocks_on_disk(0, 1), kSetBytes / kBlockBytes);
  EXPECT_LT(fetched(0), kSetBytes * 11 / 10);
}

TEST_F(Images, TheFileHoldsTwiceAsMuchOfAnImageThatCompresses) {
  make_image("light", kCompressible);
  warm(0, "light@v1");
  EXPECT_EQ(blocks_on_disk(0, kCompressible), kImageBlocks);
  EXPECT_TRUE(host(0).cache().peek(17 * kMiB, kMiB) == Bytes::zeros(kMiB));
  restart(0);
  boot(0, "light-0003", boot_reads(), kCompressible);
  EXPECT_LT(fetched(0), kSetBytes / 20);
}

TEST_F(Images, NeighbouringPatchesComeFromTheFile) {
  constexpr uint32_t kPatched = 400;
  {
    sim::NbdClient client = open(2, "golden-0001");
    for (uint64_t block = 0; block < kPatched; ++block) {
      client.send({.command = nbd::kCmdWrite,
                   .offset = block * kBlockBytes + block % 7 * kSectorBytes,
                   .length = kSectorBytes},
                  contents(1, block, 1).slice(block % 7 * kSectorBytes, kSectorBytes));
      ASSERT_EQ(world.run(stage.process, client.receive()).error, 0);
    }
  }
  snapshot_and_clone("golden-0001@v2", "next", 9);
  Reads reads;
  for (uint64_t block = 0; block < kPatched; block += kReadBlocks) reads.push_back(block);
  boot(2, "next-0001", reads);
  world.run_for(10s);
  warm(0, "golden-0001@v2");
  restart(0);
  boot(0, "next-0002", reads);
  EXPECT_LT(fetched(0), kPatched * kBlockBytes / 10);
}

TEST_F(Images, ASwarmFetchesTheSetFromTheNodesOnce) {
  learn();
  warm_together({0, 1}, {"host0:1", "host1:1"});
  EXPECT_LT(fetched(0) + fetched(1), kSetBytes * 11 / 10);
  EXPECT_GT(report(0).from_hosts_bytes(), kSetBytes / 3);
  EXPECT_EQ(report(0).from_hosts_bytes(), report(1).to_hosts_bytes());
  restart(0);
  boot(0, "golden-0003", boot_reads());
  EXPECT_LT(fetched(0), kSetBytes / 20);
}

TEST_F(Images, AHostThatIsWarmGivesItsShareFromItsFile) {
  learn();
  warm(1, "golden@v1");
  restart(1);
  warm_together({0}, {"host0:1", "host1:1"});
  EXPECT_GT(report(1).to_hosts_bytes(), kSetBytes / 3);
  EXPECT_EQ(fetched(1), 0);
}

TEST_F(Images, MembersOfASwarmThatAreFrozenGoneOrWrongCostOnlyTime) {
  learn();
  rpc::Router router;
  router.on(images::kShare, [](pb::ShareRequest request) -> Task<Rope> {
    uint32_t blocks = 0;
    for (const pool::Step& step : pool::decode_steps(request.steps())) blocks += step.count;
    Bytes wrong = Bytes::allocate(blocks * (sizeof(pool::Seal) + kBlockBytes));
    std::memset(wrong.mutable_data(), 7, wrong.size());
    co_return Rope{wrong};
  });
  const rpc::Server wrong(stage.network, stage.env.listen("users:1"), router);
  host(1).process.pause();
  warm_together({0}, {"host0:1", "host1:1", "users:1", "nobody:1"});
  EXPECT_GT(report(0).from_hosts_bytes(), 0);
  boot(0, "golden-0003", boot_reads());
  EXPECT_LT(report(0).node_read_bytes(), kSetBytes / 20);
}

TEST_F(Images, ASquadWaitsOnlyOnceForAMemberThatIsSilent) {
  std::vector<Duration> asked;
  const auto answer_late = [](Env& env) -> Task<Rope> {
    co_await env.sleep(1h);
    co_return Rope{};
  };
  rpc::Router router;
  router.on(images::kShare, [&](const pb::ShareRequest& request) {
    if (!request.steps().empty()) asked.push_back(world.now());
    return answer_late(stage.env);
  });
  const rpc::Server silent(stage.network, stage.env.listen("users:1"), router);
  // So that the warming outlasts several timeouts.
  for (sim::Member* node : stage.cluster.members(sim::Role::kNode)) {
    node->log().read_latency = node->pool().read_latency = {400ms, 400ms};
  }
  pb::NameImageRequest name;
  name.set_snapshot("golden@v1");
  const std::vector<std::string> swarm{"host0:1", "users:1"};
  const pb::WarmOrder order = images::warm_orders(command(images::kName, name).layer(), swarm)[0];
  for (int second = 0; second < 30; ++second, world.run_for(1s)) {
    world.run(stage.process, stage.network.peer(swarm[0]).call(images::kWarm, order, 1s));
  }
  ASSERT_FALSE(asked.empty());
  EXPECT_LE(asked.back() - asked.front(), 5s);
}

TEST_F(Images, AHostGivesNoShareOfAnImageThatItKnowsUnderAnotherId) {
  learn();
  const pb::Image image = stage.cluster.store().records(images::records()).at(0);
  const auto is_given = [&](uint64_t id) {
    pb::ShareRequest request;
    request.set_layer(image.layer());
    request.set_image(id);
    rpc::Caller& caller = stage.network.peer("host0:1");
    return world.run(stage.process, attempt(caller.call(images::kShare, request, 5s))).has_value();
  };
  EXPECT_TRUE(is_given(image.id()));
  EXPECT_FALSE(is_given(image.id() + 1));
}

TEST_F(Images, TheFirstBootOfAnImageFindsMostOfALongRunFetchedAhead) {
  Reads reads;
  for (uint64_t block = 0; block < kImageBlocks / 4; block += kReadBlocks) reads.push_back(block);
  boot(0, "golden-0001", reads);
  EXPECT_LT(report(0).node_read_bytes(), kSetBytes / 10);
  EXPECT_LT(fetched(0), kSetBytes * 11 / 10);
}

TEST_F(Images, GuessesAskSlowManagersOnlyOnceForTheChain) {
  const ProbeCount asked("cache.chain_asked_for");
  stage.cluster.store().latency = {150ms, 150ms};
  sim::NbdClient client = open(0, "golden-0001");
  const sim::NbdClient neighbour = open(0, "golden-0002");
  world.run_for(2s);  // for the host to hear that it is an image
  for (uint64_t block = 0; block < kImageBlocks / 4; block += kReadBlocks) {
    EXPECT_TRUE(request(client, nbd::kCmdRead, block, kReadBlocks) ==
                contents(1, block, kReadBlocks));
  }
  EXPECT_EQ(asked(), 1);
}

TEST_F(Images, AnIdleHostFetchesAnImageThatItHasNeverServed) {
  learn();
  world.run_for(11min);
  EXPECT_GE(report(1).file_bytes(), kSetBytes);
}

TEST_F(Images, APatchedImageInheritsTheSetAndFetchesOnlyWhatChanged) {
  learn();
  warm(0, "golden@v1");
  const uint64_t patched = uint64_t{13} * 64;
  write(2, "golden", 9, patched);
  snapshot_and_clone("golden@v2", "next", 3);
  const uint64_t before = fetched(0);
  warm(0, "golden@v2");
  boot(0, "next-0001", boot_reads(), 1, patched);
  EXPECT_LT(fetched(0) - before, kSetBytes * 15 / 100);
  EXPECT_LT(report(0).node_read_bytes(), kSetBytes / 20);
}

TEST_F(Images, SetsOfTwiceTheFileHitInProportion) {
  make_image("second", 2);
  make_image("third", 3);
  const std::array<std::string, 3> names{"golden", "second", "third"};
  for (uint64_t i = 0; i < 3; ++i) learn(names[i], i + 1, 2);
  await_third_copies();
  for (uint64_t i = 0; i < 3; ++i) boot(0, names[i] + "-0003", boot_reads(2), i + 1);
  world.run_for(30s);
  restart(0);
  for (uint64_t i = 0; i < 3; ++i) boot(0, names[i] + "-0004", boot_reads(2), i + 1);
  world.run_for(30s);
  EXPECT_LT(fetched(0), report(0).read_bytes() * 6 / 10);
}

TEST_F(Images, ScansLeaveTheSetInMemory) {
  learn();
  warm(0, "golden@v1");
  Reads everything;
  for (uint64_t block = 0; block < kImageBlocks; block += kReadBlocks) everything.push_back(block);
  for (const char* disk : {"golden-0003", "golden-0004", "golden-0005"}) boot(0, disk, everything);
  const pb::CacheReport before = report(0);
  boot(0, "golden-0006", boot_reads());
  const pb::CacheReport after = report(0);
  EXPECT_LT(after.node_read_bytes() + after.file_read_bytes() - before.node_read_bytes() -
                before.file_read_bytes(),
            kSetBytes / 20);
}

TEST_F(Images, ADesktopsOwnDataNeverReachesTheFile) {
  learn();
  write(0, "golden-0003", 9, kImageBlocks / 4);
  snapshot_and_clone("golden-0003@mine", "restored", 7);
  boot(0, "golden-0003", boot_reads(), 1, kImageBlocks / 4);
  for (const char* disk : {"restored-0001", "restored-0002"}) {
    boot(1, disk, boot_reads(), 1, kImageBlocks / 4);
  }
  pb::CloneRequest more;
  more.set_snapshot("golden-0003@mine");
  more.set_name("more");
  more.set_count(13);
  command(admin::kClone, more);
  for (const char* disk : {"more-0001", "more-0002", "more-0003"}) {
    boot(1, disk, boot_reads(), 1, kImageBlocks / 4);
  }
  world.run_for(15min);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  ASSERT_EQ(status.images_size(), 2);
  EXPECT_TRUE(status.images(0).memory_only() && !status.images(1).memory_only());
  EXPECT_GE(blocks_on_disk(0, 1), kSetBytes / kBlockBytes);
  EXPECT_EQ(blocks_on_disk(0, 9) + blocks_on_disk(1, 9), 0);
  warm(0, "golden-0003@mine");
  EXPECT_GT(blocks_on_disk(0, 9), 0) << "an operator has called it an image";
}

TEST_F(Images, NorDoesThatOfADiskWhoseRecordNoLongerSaysThatItWasAClone) {
  write(0, "golden-0003", 9, kImageBlocks / 4);
  snapshot_and_clone("golden-0003@mine", "restored", 9);
  // As release 0.8.4 left a disk that it had rolled back to before it was one.
  const std::vector<pb::Disk> disks = stage.cluster.store().records(meta::disks());
  pb::Disk disk = *std::ranges::find(disks, "golden-0003", &pb::Disk::name);
  disk.clear_origin();
  disk.clear_origin_layer();
  disk.clear_origin_disk();
  pb::CommitRequest commit;
  pb::Entry& entry = *commit.add_puts();
  entry.set_key((meta::disks() / disk.id()).text);
  entry.set_value(meta::encode_value(1, disk));
  meta::add_checksum(entry);
  stage.cluster.store().commit_now(commit);

  for (const char* name : {"restored-0001", "restored-0002", "restored-0003"}) {
    boot(1, name, boot_reads(), 1, kImageBlocks / 4);
  }
  world.run_for(15min);
  ASSERT_GE(command(admin::kStatus, {}).images_size(), 1);
  EXPECT_EQ(blocks_on_disk(0, 9) + blocks_on_disk(1, 9), 0);
}

TEST_F(Images, NorDoesWhatItsClonesReadTogetherBeforeItBecameAnImage) {
  write(0, "golden-0003", 9, kImageBlocks / 4);
  snapshot_and_clone("golden-0003@mine", "restored", 7);
  const sim::NbdClient one = open(1, "restored-0001");
  const sim::NbdClient other = open(1, "restored-0002");
  boot(1, "restored-0003", boot_reads(), 1, kImageBlocks / 4);
  pb::CloneRequest more;
  more.set_snapshot("golden-0003@mine");
  more.set_name("more");
  more.set_count(13);
  command(admin::kClone, more);
  const sim::NbdClient last = open(1, "more-0001");
  world.run_for(5min);
  ASSERT_TRUE(command(admin::kStatus, {}).images(0).memory_only());
  EXPECT_EQ(blocks_on_disk(1, 9), 0);
}

TEST_F(Images, ADeletedImageLeavesTheFileAndTheMetadata) {
  learn();
  warm(0, "golden@v1");
  warm(1, "golden@v1");
  ASSERT_GT(blocks_on_disk(0, 1), 0);
  host(1).process.kill();
  remove("golden", "v1");
  world.run_for(1min);
  restart(1);
  EXPECT_EQ(blocks_on_disk(0, 1) + blocks_on_disk(1, 1), 0);
  EXPECT_TRUE(stage.cluster.store().records(images::records()).empty());
  EXPECT_TRUE(stage.cluster.store().records(images::all_parts()).empty());
}

TEST_F(Images, ADeletedImageLeavesTheFileOfAHostThatIsNeverQuiet) {
  learn();
  warm(0, "golden@v1");
  ASSERT_GT(blocks_on_disk(0, 1), 0);
  pb::CreateDiskRequest create;
  create.set_name("other");
  create.set_size(kMiB);
  command(admin::kCreateDisk, create);
  write(0, "other", 2, 64);
  snapshot_and_clone("other@v1", "other", 1);
  sim::NbdClient guest = open(0, "other-0001");
  const auto read_for = [&](Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; world.run_for(2ms)) {
      request(guest, nbd::kCmdRead, 0, 1);
    }
  };
  read_for(2s);
  remove("golden", "v1");
  read_for(1min);
  EXPECT_EQ(blocks_on_disk(0, 1), 0);
}

TEST_F(Images, ARemovedSnapshotIsAnImageUntilOneCloneIsLeft) {
  learn();
  warm(0, "golden@v1");
  pb::RemoveRequest snapshots;
  snapshots.add_names("golden@v1");
  admin::require_success(command(admin::kRemoveSnapshots, snapshots));
  for (int i = 3; i <= 9; ++i) remove(fmt::format("golden-000{}", i));
  world.run_for(1min);
  EXPECT_EQ(stage.cluster.store().records(images::records()).size(), 1);
  EXPECT_EQ(command(admin::kStatus, {}).images(0).name(), "golden@v1 (removed)");
  boot(0, "golden-0002", boot_reads());
  world.run_for(1min);
  EXPECT_EQ(blocks_on_disk(0, 1), 0) << "it is kept in memory only";
  remove("golden-0002");
  world.run_for(1min);
  EXPECT_EQ(blocks_on_disk(0, 1), 0);
  EXPECT_TRUE(stage.cluster.store().records(images::records()).empty());
  boot(0, "golden-0001", boot_reads());
}

TEST_F(Images, AnImageIsListedByItsDisksPresentName) {
  warm(0, "golden@v1");
  pb::RenameRequest rename;
  rename.set_name("golden");
  rename.set_new_name("old");
  command(admin::kRename, rename);
  world.run_for(4s);
  EXPECT_EQ(command(admin::kStatus, {}).images(0).name(), "old@v1");
  pb::RemoveRequest snapshots;
  snapshots.add_names("old@v1");
  admin::require_success(command(admin::kRemoveSnapshots, snapshots));
  world.run_for(4s);
  EXPECT_EQ(command(admin::kStatus, {}).images(0).name(), "old@v1 (removed)");
}

TEST_F(Images, AManagerThatHasJustStartedKeepsARemovedImageOutOfFiles) {
  warm(0, "golden@v1");
  pb::RemoveRequest snapshots;
  snapshots.add_names("golden@v1");
  admin::require_success(command(admin::kRemoveSnapshots, snapshots));
  world.run_for(30s);
  const auto record = [&] { return stage.cluster.store().records(images::records()).front(); };
  ASSERT_TRUE(record().memory_only());
  sim::Member& manager = *stage.cluster.members(sim::Role::kManager).front();
  manager.process.kill();
  stage.cluster.start(manager);
  pb::FindImagesRequest enquiry;
  enquiry.add_layers(record().layer());
  command(images::kFind, enquiry);
  EXPECT_TRUE(record().memory_only());
}

TEST_F(Images, TheIdThatTheMetricsShowDoesNotOpenTheSnapshot) {
  learn();
  pb::AttachRequest request;
  request.add_names("golden@v1");
  const std::string name = command(admin::kAttach, request).outcomes(0).export_name();
  EXPECT_FALSE(name.contains(command(admin::kStatus, {}).images(0).id())) << name;
}

TEST_F(Images, WhatWasTrimmedTakesNoRoomInAWarming) {
  constexpr uint64_t kTrimmed = kImageBlocks - 256;
  {
    sim::NbdClient client = open(2, "golden");
    request(client, nbd::kCmdTrim, 0, kTrimmed);
  }
  snapshot_and_clone("golden@v2", "desk", 1);
  warm(0, "golden@v2");
  EXPECT_EQ(blocks_on_disk(0, 1), kImageBlocks - kTrimmed);
}

TEST_F(Images, HostsFetchAgainWhatTheCleanerMoves) {
  // The older snapshot pins blocks that the image hides. Without it, segments are half garbage.
  {
    sim::NbdClient client = open(2, "golden");
    for (uint64_t block = 16; block < kImageBlocks; block += 32) {
      request(client, nbd::kCmdWrite, block, 16, contents(1, block, 16));
      request(client, nbd::kCmdWrite, block - 8, 8, contents(1, block - 8, 8));
    }
  }
  snapshot_and_clone("golden@v2", "next", 3);
  learn("next");
  warm(0, "golden@v2");
  const uint64_t before = fetched(0);
  pb::RemoveRequest old;
  old.add_names("golden@v1");
  command(admin::kRemoveSnapshots, old);
  for (int i = 1; i <= 9; ++i) remove(fmt::format("golden-000{}", i));
  world.run_for(5min);
  ASSERT_GT(command(admin::kStatus, {}).cleaned_bytes(), kSetBytes / 2);
  EXPECT_GT(fetched(0) - before, kSetBytes / 2);
  boot(0, "next-0003", boot_reads());
  EXPECT_LT(report(0).node_read_bytes(), kSetBytes / 20);
}

TEST_F(Images, AFullFileDropsWhatTheCleanerHasMoved) {
  warm(0, "golden@v1");
  await_third_copies();
  warm(0, "golden@v1");
  boot(0, "golden-0001", boot_reads());
  EXPECT_LT(report(0).node_read_bytes(), kSetBytes / 2);
}

TEST_F(Images, AFileThatIsDamagedOldFullSlowOrGoneCostsOnlyTime) {
  learn();
  sim::Drive& drive = host(0).cache();
  const sim::Drive::Image empty = drive.save();
  warm(0, "golden@v1");
  const ProbeCount damage("cache.chunk_damaged");
  const std::array<std::function<void()>, 6> faults{
      [&] {
        for (int i = 0; i < 50; ++i) drive.rot();
      },
      [&] { drive.read_error_rate = 0.5; },
      [&] { drive.read_latency = drive.write_latency = {3s, 3s}; },
      [&] { drive.restore(empty), drive.full = true; },
      [&] { drive.restore(empty); },
      [&] { drive.wipe(); }};
  for (const auto& fault : faults) {
    restart(0, fault);
    EXPECT_LT(boot(0, "golden-0003", boot_reads()), 100ms);
    drive.read_error_rate = 0;
    drive.read_latency = drive.write_latency = {100us, 200us};
    drive.full = false;
    world.run_for(2min);
    EXPECT_GE(report(0).file_bytes(), kSetBytes);
  }
  EXPECT_GT(damage(), 0);
}

}  // namespace
}  // namespace millpond::host
