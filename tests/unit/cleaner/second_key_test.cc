// Once the master key has been replaced, nothing that the cleaner writes prolongs the former one.
#include "protocol/keys/names.h"
#include "protocol/meta/flattening.h"
#include "protocol/packing/piece.h"
#include "site.h"
#include "unit/probe_count.h"

namespace millpond::cleaner {
namespace {

using testing::Each;
using testing::ElementsAre;

// Views here never show the replacement, so no rekeying hides what the other orders have done.
class SecondKey : public testing::TestWithParam<uint32_t> {
 protected:
  void replace_master_key() {
    pb::Cluster cluster = site.get(meta::cluster_key())->record;
    cluster.mutable_keystore()->set_tenant(packing::kSecondTenant);
    site.put(meta::cluster_key(), cluster);
  }
  void pack_with(uint32_t tenant) {
    const packing::KeyName name{.owner = 1, .tenant = tenant};
    site.packs_with = *site.run(site.client.keys().get({name})).find(name);
  }
  // Of the blocks that `name` reads.
  std::map<pool::SegmentId, std::set<uint32_t>> tenants_by_segment(const std::string& name) {
    std::map<pool::SegmentId, std::set<uint32_t>> tenants;
    for (const auto& [blocks, address] : site.run(site.chain_of(name).lookup({0, 8192}))) {
      if (!address) continue;
      for (const pool::Block& block : site.run(site.client.read_blocks(*address, blocks.count))) {
        tenants[address->segment].insert(packing::key_of(block.data).tenant);
      }
    }
    EXPECT_FALSE(tenants.empty());
    return tenants;
  }
  void expect_only_the_second(const std::string& name) {
    for (const auto& [segment, tenants] : tenants_by_segment(name)) {
      EXPECT_THAT(tenants, ElementsAre(packing::kSecondTenant));
    }
    site.expect_contents();
  }
  DiskId ask_to_flatten_a_clone() {
    pack_with(packing::kDefaultTenant);
    site.create("image");
    site.write("image", blocks_between(0, 300));
    site.snapshot("image", "golden");
    site.create("clone", "golden");
    pb::Flattening request;
    request.set_disk(site.readers.at("clone").disk);
    site.put(meta::flattenings() / request.disk(), request);
    return request.disk();
  }

  Site site{1, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Levels, SecondKey,
                         testing::Values(cluster::kTenantsLevel - 1, cluster::kTenantsLevel));

TEST_P(SecondKey, EncryptsWhatIsConverted) {
  site.create("a");
  site.write("a", blocks_between(0, 300));
  replace_master_key();
  site.converts = true;
  site.start_cleaner();
  site.world.run_for(20s);
  expect_only_the_second("a");
}

TEST_P(SecondKey, EncryptsTheCopyOfADiskThatHasNotBeenOpenedSince) {
  ask_to_flatten_a_clone();
  replace_master_key();
  site.start_cleaner();
  site.world.run_for(20s);
  expect_only_the_second("clone");
  EXPECT_THAT(site.layer_of("clone").keys(),
              Each(testing::Property(&pb::KeyName::tenant, packing::kSecondTenant)));
}

TEST_P(SecondKey, IsListedInACopyThatWasBegunBefore) {
  const DiskId disk = ask_to_flatten_a_clone();
  const ProbeCount begun("cleaner.copy_begun");
  sim::Process& manager = site.start_cleaner();
  site.world.run_until([&] { return begun() > 0; });
  manager.kill();
  replace_master_key();
  site.start_cleaner("next");
  site.world.run_for(20s);
  expect_only_the_second("clone");
  std::vector<packing::KeyName> listed;
  keys::collect(site.layer_of("clone"), listed);
  EXPECT_THAT(listed, ElementsAre(packing::KeyName{disk, packing::kSecondTenant}));
}

TEST_P(SecondKey, SharesNoSegmentWithTheFormerAfterAMove) {
  site.create("a");
  for (const uint32_t tenant : {packing::kDefaultTenant, packing::kSecondTenant}) {
    pack_with(tenant);
    site.write("a", blocks_between(tenant, 512, 2));
  }
  site.write("a", blocks_between(0, 400), true);
  const auto before = tenants_by_segment("a");
  site.start_cleaner();
  site.world.run_for(20s);
  for (const auto& [segment, tenants] : tenants_by_segment("a")) {
    EXPECT_FALSE(before.contains(segment));
    EXPECT_EQ(tenants.size(), 1);
  }
  site.expect_contents();
}

TEST_P(SecondKey, DoesNotKeepTheLayersOfBeforeAndAfterApart) {
  site.create("a");
  site.write("a", blocks_between(0, 100));
  pb::Disk disk = site.get(meta::disks() / site.readers.at("a").disk)->record;
  disk.set_tenant(packing::kSecondTenant);
  site.put(meta::disks() / disk.id(), disk);
  site.snapshot("a", "old");
  site.remove("old");
  site.start_cleaner();
  site.world.run_for(20s);
  EXPECT_EQ(site.layer_count(), 1);
}

}  // namespace
}  // namespace millpond::cleaner
