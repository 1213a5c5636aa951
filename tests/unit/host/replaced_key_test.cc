// Disks while the master key is replaced.
#include <gmock/gmock.h>

#include "protocol/admin/tenants.h"
#include "protocol/cluster/usage.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/key_replacement.h"
#include "unit/host/going_back.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// The snapshot d@s has kKept blocks of 1. Then d has a 2 in block 0, which is only in its log.
class ReplacedKey : public Site {
 protected:
  static constexpr uint32_t kKept = 40;

  ReplacedKey() {
    EXPECT_TRUE(client->succeeds(client->send_write(0, 1, kKept)));
    snapshot("d@s");
    world.run_for(2s);
    client->write(0, 2);
  }

  pb::KeystoreRecord keystore() {
    return cluster.store()
        .records(meta::Prefix<pb::Cluster>{meta::cluster_key().text})
        .front()
        .keystore();
  }
  std::string problems() {
    std::string text;
    const pb::ClusterStatus status = command(admin::kStatus, {});
    for (const pb::Problem& each : status.problems()) text += each.what() + "\n";
    return text;
  }
  void replace() {
    sim::give_second_master_key(keeper);
    ASSERT_TRUE(eventually([&] { return keystore().tenant() != 0; }));
  }
  void await_conversion() {
    ASSERT_TRUE(eventually(
        [&] {
          world.run_for(200ms);
          return keystore().tenant() != 0 && !problems().contains("master key") &&
                 command(admin::kStatus, {}).health() == "ok";
        },
        2min))
        << problems();
  }
  // As the former key gives it.
  bool is_on_a_drive(uint64_t block, const Bytes& data, const std::string& disk = "d") {
    const std::string mac(as_stored(block, data, disk).slice(16, 16).text());
    for (const sim::Member* node : nodes()) {
      for (const sim::Drive* file : node->files()) {
        for (const auto& [index, held] : file->save().blocks) {
          if (held.text().contains(mac)) return true;
        }
      }
    }
    return false;
  }
  void cycle_power(const std::function<void()>& meanwhile = [] {}) {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    meanwhile();
    for (sim::Member* member : cluster.members()) cluster.start(*member);
  }
  void expect_whole(Client& disk) {
    const std::unique_ptr<Client> image = open(2, "d@s");
    for (uint32_t block = 0; block < kKept; ++block) {
      EXPECT_EQ(disk.read(block), block == 0 ? 2 : 1);
      EXPECT_EQ(image->read(block), 1);
    }
  }

  sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
};
INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedKey, kSeeds);

TEST_P(ReplacedKey, AnOpenDiskGoesOnUnderTheNewOne) {
  ASSERT_TRUE(is_on_a_drive(0, client->read_bytes(0)));
  replace();
  delay_destage(1min);
  world.run_for(5s);
  client->write(kKept, 3);
  EXPECT_FALSE(is_on_a_drive(kKept, client->read_bytes(kKept)));
  EXPECT_EQ(client->read(0), 2);
  EXPECT_THAT(problems(), testing::HasSubstr("former master key"));
}

TEST_P(ReplacedKey, ATenantsDiskStaysUnderItsTenantsKey) {
  replace();
  await_conversion();
  pb::TenantRequest tenant;
  tenant.set_name("acme");
  command(admin::kCreateTenant, tenant);
  create("acme:e");
  const pb::Disk made = record("acme:e");
  open(1, "acme:e")->write(0, 7);
  snapshot("acme:e@s");
  ASSERT_TRUE(eventually([&] { return record("acme:e").destaged() > 0; }));
  EXPECT_EQ(record("acme:e").tenant(), made.tenant());
  const std::vector<pb::Layer> layers = cluster.store().records(meta::layers());
  const pb::Layer& written = *std::ranges::find(layers, made.layer(), &pb::Layer::id);
  ASSERT_EQ(written.keys_size(), 1);
  EXPECT_EQ(written.keys(0).tenant(), made.tenant());
}

TEST_P(ReplacedKey, ItsNumberIsTakenForNoTenants) {
  replace();
  await_conversion();
  client->write(1, 3);
  snapshot("d@later");
  world.run_for(20s);
  for (const pb::Layer& layer : cluster.store().records(meta::layers()))
    EXPECT_EQ(layer.tenant(), 0);
  const pb::HostUsage usage = cluster.store().records(cluster::host_usages()).at(0);
  ASSERT_EQ(usage.tenants_size(), 1);
  EXPECT_EQ(usage.tenants(0).tenant(), 0);
}

TEST_P(ReplacedKey, IsWarnedOfWhileACutOffHostWritesUnderTheFormer) {
  create("e");
  const std::unique_ptr<Client> guest = open(1, "e");
  world.wires().cut(host(1), manager());
  replace();
  world.run_for(1min);
  guest->write(0, 3);
  ASSERT_TRUE(is_on_a_drive(0, guest->read_bytes(0), "e"));
  EXPECT_THAT(problems(), testing::HasSubstr("former master key"));
  world.wires().heal(host(1), manager());
  await_conversion();
}

TEST_P(ReplacedKey, TheFormerOneOpensNothingOnDrivesThatAreFilledAfterwards) {
  constexpr uint32_t kLarge = 1280;  // more than one order converts
  create("large", kLarge);
  const std::unique_ptr<Client> large = open(0, "large");
  for (uint32_t at = 0; at < kLarge; at += 256)
    ASSERT_TRUE(large->succeeds(large->send_write(at, 4, 256)));
  replace();
  await_conversion();
  world.run_for(30s);
  for (sim::Member* node : nodes()) {
    wipe(*node);
    world.run_for(5s);
    world.run(stage.process, sim::await_health(stage));
  }
  const std::unique_ptr<Client> image = open(1, "d@s");
  EXPECT_FALSE(is_on_a_drive(0, client->read_bytes(0)));
  EXPECT_FALSE(is_on_a_drive(0, image->read_bytes(0)));
  for (const uint32_t block : {0U, 1023U, 1024U, kLarge - 1}) {
    EXPECT_EQ(large->read(block), 4);
    EXPECT_FALSE(is_on_a_drive(block, large->read_bytes(block), "large"));
  }
}

TEST_P(ReplacedKey, ADiskThatWasIdleIsNotConvertedAgainAfterATakeover) {
  snapshot("d@t");
  world.run_for(2s);
  replace();
  await_conversion();
  const ProbeCount rekeyed("cleaner.rekeyed");
  client->write(1, 3);
  restart(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(1min);
  EXPECT_EQ(rekeyed(), 0U);
}

TEST_P(ReplacedKey, APowerCutAfterEveryCommitLosesNothing) {
  const auto progress = [&] {
    std::string text = keystore().SerializeAsString();
    for (const pb::Layer& layer : cluster.store().records(meta::layers())) {
      for (const pb::KeyName& name : layer.keys()) text += name.SerializeAsString();
    }
    return text;
  };
  sim::give_second_master_key(keeper);
  int cuts = 0;
  for (std::string last = progress(); eventually([&] { return progress() != last; }); ++cuts) {
    last = progress();
    // The manager's machine is then set up again, from the new recovery key alone.
    cycle_power([&] { keeper.former_master_key.reset(); });
  }
  EXPECT_GE(cuts, 3);
  await_conversion();
  expect_whole(*open(1));
}

TEST_P(ReplacedKey, WritesUnderTheNewOneOutlastMetadataFromBeforeIt) {
  create("e");
  const std::unique_ptr<Client> guest = open(0, "e");
  sim::MemoryStore::Copy old = cluster.store().save();
  replace();
  world.run_for(4s);
  guest->write(0, 3);
  ASSERT_FALSE(is_on_a_drive(0, guest->read_bytes(0), "e"));
  cycle_power([&] {
    keeper.former_master_key.reset();
    keeper.master_key = sim::true_master_key();
    cluster.store().wipe();
  });
  go_back_to(stage, std::move(old), Hosts::kRestart);
  world.run_for(5s);
  command(admin::kResumeDeletion, {});
  world.run_for(20s);
  EXPECT_THAT(problems(), testing::HasSubstr("cannot be destaged for disk e"));
  keeper.master_key = sim::second_master_key();
  ASSERT_TRUE(eventually([&] { return keystore().tenant() != 0; }));
  const sim::Program afresh(wires, {.program = "guest"});
  EXPECT_EQ(open_as_tool(1, "e", afresh.name())->read(0), 3);
}

}  // namespace
}  // namespace millpond::host
