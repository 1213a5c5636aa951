// Who moves the blocks of a layer that no host owns, and how they are laid out.
#include "protocol/meta/flattening.h"
#include "protocol/packing/piece.h"
#include "site.h"
#include "storage/map/boot_list.h"
#include "unit/probe_count.h"

namespace millpond::cleaner {
namespace {

// Leaves 2,048 live blocks in segments that are half dead.
void leave_half_dead(Site& site) {
  site.create("a");
  site.write("a", blocks_between(0, 4096));
  site.write("a", blocks_between(0, 4096, 2), true);
}

// By level: older nodes cannot copy.
class Copying : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Levels, Copying,
                         testing::Values(cluster::kTenantsLevel - 1, cluster::kTenantsLevel));

TEST_P(Copying, PassesThroughAManagerOnlyUntilTheUpgradeIsComplete) {
  Site site(1, GetParam());
  leave_half_dead(site);
  site.world.run_for(1s);
  const sim::Process& manager = site.start_cleaner();
  site.world.run_for(40s);
  EXPECT_NEAR(site.stored_blocks(), 2048, 20);
  const uint64_t carried = manager.uplink.carried() + manager.downlink.carried();
  EXPECT_EQ(carried < kMiB, GetParam() >= cluster::kTenantsLevel) << carried;
  site.expect_contents();
}

TEST_P(Copying, PutsBootBlocksTogetherInTheirOrderAndTheRestByNumber) {
  Site site(1, GetParam());
  for (int i = 0; i < 3; ++i) site.add_node(4 * kGiB);  // orders are small in a small pool
  site.wait_until_whole();
  map::BootList boot;
  for (uint64_t block = 4095; block > 200; block -= 200) boot.push_back({{block, 1}});
  site.fixed_data[map::kBootListBlocks.first] = map::encode_boot_list(boot);
  site.create("a");
  site.write("a", blocks_between(0, 4096));
  std::set<uint64_t> dead = blocks_between(0, 4096);
  std::erase_if(dead, [](uint64_t block) { return block % 5 == 0 || block % 16 == 1; });
  site.write("a", {map::kBootListBlocks.first});
  site.readers.at("a").contents.erase(map::kBootListBlocks.first);
  site.create("other");  // so that no room is needed, and all victims wait for the same order
  site.write("other", blocks_between(0, 8192));
  site.write("a", dead, true);
  site.start_cleaner();
  site.world.run_for(40s);

  const map::Chain chain = site.chain_of("a");
  const auto address_of = [&](uint64_t block) {
    return *site.run(chain.lookup({block, 1})).at(0).address;
  };
  for (size_t i = 1; i < boot.size(); ++i)
    EXPECT_EQ(address_of(boot[i].blocks.first), address_of(4095) + i);
  EXPECT_EQ(address_of(10), address_of(0) + 3);
  EXPECT_TRUE(site.run(site.read(chain)) == site.readers.at("a").contents);
}

TEST(Merging, LeavesAnotherTenantsLayerApart) {
  Site site;
  site.create("image");
  site.write("image", blocks_between(0, 400));
  site.snapshot("image", "golden");
  site.create("clone", "golden");
  pb::Layer layer = site.layer_of("clone");
  layer.set_tenant(7);
  site.put(meta::layers() / layer.id(), layer);
  site.write("clone", blocks_between(0, 300), true);
  site.remove("golden");
  site.remove("image");
  site.start_cleaner();
  site.world.run_for(40s);
  EXPECT_EQ(site.layer_of("clone").parent(), layer.parent());
  EXPECT_NEAR(site.stored_blocks(), 100, 5);
  site.expect_contents();
}

TEST(Flattening, LeavesNoBlockUnderTheImagesKey) {
  Site site;
  const packing::KeyName of_image{.owner = 1};
  site.packs_with = *site.run(site.client.keys().get({of_image})).find(of_image);
  site.create("image");
  site.write("image", blocks_between(0, 300));
  site.snapshot("image", "golden");
  site.create("clone", "golden");
  pb::Flattening request;
  request.set_disk(site.readers.at("clone").disk);
  site.put(meta::flattenings() / request.disk(), request);
  site.start_cleaner();
  site.world.run_for(20s);

  std::vector<packing::KeyName> names;
  for (const map::Extent& extent : site.run(site.chain_of("clone").lookup({0, 300}))) {
    for (const pool::Block& block :
         site.run(site.client.read_blocks(*extent.address, extent.blocks.count))) {
      packing::list_keys(block.data, names);
    }
  }
  EXPECT_THAT(std::set(names.begin(), names.end()),
              testing::ElementsAre(packing::KeyName{.owner = request.disk()}));
  site.expect_contents();
}

TEST(CopyingByNodes, LosesNothingToNodesThatFailInTheMiddle) {
  const ProbeCount changed("pool.copier_changed");
  for (uint64_t seed = 1; seed <= 6 || (changed() == 0 && seed <= 30); ++seed) {
    Site site(seed);
    leave_half_dead(site);
    const ProbeCount copies("pool.copied_by_node");
    for (const Site::Node& node : site.nodes) node.drive().write_latency = {20ms, 20ms};
    site.start_cleaner();
    site.world.run_until([&] { return copies() > 0; });
    site.world.run_for(37ms * (seed % 7));
    Site::Node& node = site.nodes[seed % 3];
    seed % 2 == 0 ? node.process.kill() : node.process.pause();
    site.world.run_for(5s);
    site.restart(node);
    site.world.run_for(2min);
    EXPECT_NEAR(site.stored_blocks(), 2048, 20) << seed;
    site.expect_contents();
  }
  EXPECT_GT(changed(), 0);
}

}  // namespace
}  // namespace millpond::cleaner
