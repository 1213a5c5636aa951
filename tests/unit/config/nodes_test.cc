#include "tools/config/nodes.h"

#include <gmock/gmock.h>

namespace millpond::config {
namespace {

Config with_tables(const std::string& tables) {
  return parse(
      "[etcd.e]\naddress = 'e:1'\npeer_address = 'e:2'\ndir = 'e'\n[manager.m]\naddress = 'm:1'\n" +
          tables,
      "/nowhere/millpond.toml");
}

TEST(Nodes, TakeDrivesOfEveryKind) {
  const Config config = with_tables(R"(
    [node.a]
    log_address = "10.0.0.1:7401"
    pool_address = "10.0.0.1:7402"
    log = "first/"
    pool = "first/"
    pool_size = "160G"
    [node.a.drive.raw]
    path = "/dev/sdb"
    [node.a.drive.split]
    path = "split/"
    log = "/dev/fast1"
    pool_size = "4T"
  )");
  EXPECT_EQ(config.nodes.at(0).address, "10.0.0.1:7420");
  const std::vector<node::DriveOptions> expected{
      {"a", "/nowhere/first/log", "/nowhere/first/pool", 10 * kGiB, 160 * kGiB, "10.0.0.1:7401",
       "10.0.0.1:7402"},
      {"a.raw", "/dev/sdb", "/dev/sdb", 0, 160 * kGiB},
      {"a.split", "/dev/fast1", "/nowhere/split/pool", 64 * kGiB, 4 * kTiB}};
  EXPECT_TRUE(config.nodes.at(0).drives == expected);
}

TEST(Nodes, DivideTheirMachinesCores) {
  const auto node = [](const char* name, const char* machine) {
    return fmt::format("[node.{0}]\naddress = '{1}:7420'\ndrive.1.path = '{0}/'\n", name, machine);
  };
  Config config = with_tables(node("alone", "a") + node("one", "b") + node("other", "b") +
                              node("hosting", "c") + "[host.h]\naddress = 'c:1'\n");
  const auto shards_with = [&](uint32_t cores) {
    for (node::Options& each : config.nodes) each.shards = 0;
    share_cores(config, cores);
    std::vector<uint32_t> shards;
    shards.reserve(config.nodes.size());
    for (const node::Options& each : config.nodes) shards.push_back(each.shards);
    return shards;
  };
  EXPECT_THAT(shards_with(1), testing::Each(1));
  EXPECT_THAT(shards_with(16), testing::ElementsAre(8, 4, 4, 4));
  EXPECT_THAT(shards_with(256), testing::Each(16));
}

}  // namespace
}  // namespace millpond::config
