// Whether a slow request is blamed on the queue and the machine that held it.
#include <gmock/gmock.h>

#include "protocol/control/load.h"
#include "protocol/control/slow.h"
#include "unit/host/site.h"
#include "unit/host/unlisting.h"

namespace millpond::host {
namespace {

class SlowRequests : public Site {
 protected:
  // The longest step of the slowest request of late, as "MACHINE QUEUE".
  std::string blamed(Duration least, const std::string& host = "host0",
                     const std::string& disk = "d") {
    world.run_for(2s);
    pb::SlowQuery query;
    query.set_last_ms(3000);
    const pb::SlowRequests slow = world.run(
        stage.process, stage.network.peer(host + ":1").call(control::kSlowRequests, query, 1s));
    if (slow.requests().empty()) return "nothing";
    const pb::SlowRequest& worst =
        *std::ranges::max_element(slow.requests(), {}, &pb::SlowRequest::us);
    EXPECT_EQ(worst.disk(), disk);
    EXPECT_GE(worst.steps().at(0).us(), least / 1us);
    return fmt::format("{} {}", worst.steps(0).machine(), worst.steps(0).queue());
  }

  // The main cause of the present period in the history of the host's one disk.
  void expect_recorded(const std::string& machine, std::string_view cause,
                       const std::string& host = "host0") {
    const pb::LoadBatches offered = world.run(
        stage.process, stage.network.peer(host + ":1").call(control::kLoadBatches, {}, 1s));
    ASSERT_FALSE(offered.batches().empty());
    const auto row = load<control::LoadRow>(bytes_in(offered.batches().rbegin()->rows()));
    EXPECT_EQ(control::kCauses.at(row.cause), cause);
    EXPECT_EQ(row.machine, control::machine_tag(machine));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowRequests, kSeeds);

TEST_P(SlowRequests, QuickOnesAreNotKept) {
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100us);
  client->write(0, 1);
  client->read(0);
  EXPECT_EQ(blamed(0ms), "nothing");
}

TEST_P(SlowRequests, ASlowDriveIsToldFromASlowLink) {
  spare->process.kill();
  world.run_for(3s);
  const sim::Latency usual = second->log().write_latency;
  delay_writes(second->log(), 40ms);
  client->write(0, 1);
  EXPECT_EQ(blamed(35ms), second->name() + " drive write");
  expect_recorded(second->name(), "drive write");

  second->log().write_latency = usual;
  world.run_for(3s);
  first->process.network_delay = 20ms;
  client->write(0, 2);
  EXPECT_EQ(blamed(10ms), first->name() + " network");
}

TEST_P(SlowRequests, AReadIsBlamedOnTheNodeThatItAsked) {
  client->write(0, 1);
  snapshot("d@s");
  make_clone("d@s", "clone");
  const std::unique_ptr<Client> guest = open(1, "clone");
  world.run_for(50ms);  // for its first lease
  for (const sim::Member* node : nodes()) node->process.network_delay = 10ms;
  guest->read(0);
  EXPECT_THAT(blamed(10ms, "host1", "clone"), testing::MatchesRegex("node[0-9] network"));
}

// The cleaner moves a block, and the host is not told.
TEST_P(SlowRequests, AWaitForMetadataIsBlamedOnNoNode) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
  snapshot("d@old");
  ASSERT_TRUE(client->succeeds(client->send_write(0, 2, 128)));
  snapshot("d@image");
  make_clone("d@image", "clone");
  const std::unique_ptr<Client> guest = open(1, "clone");
  wires.cut(host(1), manager());
  hide_from_cleaner(cluster, host(1));
  pb::RemoveRequest removal;
  removal.add_names("d@old");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  world.run_for(2min);
  manager().network_delay = 20ms;
  wires.heal_all();
  world.run_for(3s);
  EXPECT_EQ(guest->read(200), 1);
  EXPECT_EQ(blamed(20ms, "host1", "clone"), "manager0:1 metadata");
  expect_recorded("manager0:1", "metadata", "host1");
}

TEST_P(SlowRequests, AnOperatorsLimitIsNamed) {
  pb::LimitsRequest request;
  request.set_name("d");
  request.set_operations_per_second(5);
  command(admin::kSetLimits, request);
  for (int i = 0; i < 4; ++i) client->write(0, 1);
  EXPECT_EQ(blamed(100ms), " limit");
  expect_recorded("host0", "limit");
}

}  // namespace
}  // namespace millpond::host
