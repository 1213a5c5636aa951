// A drive's ports follow from its place in the configuration, so after a restart another drive of
// the same machine may answer where it used to.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class ShiftedPorts : public Site {
 protected:
  // The first drive's ports are fixed, so it is drained, and hosts log on the other two.
  ShiftedPorts() {
    for (sim::Member* node : nodes()) {
      cluster.add_drive(*node);
      cluster.add_drive(*node);
      pb::MemberRequest request;
      request.set_name(node->name());
      world.run_for(3s);
      command(admin::kDrainNode, request);
    }
    world.run_for(30s);
  }

  void restart_with_ports_swapped(sim::Member& node) {
    restart(node, [&] { std::swap(node.drives[1], node.drives[2]); });
  }
};
INSTANTIATE_TEST_SUITE_P(, ShiftedPorts, kSeeds);

TEST_P(ShiftedPorts, WritesGoOnThroughARollingRestart) {
  uint8_t value = 0;
  for (sim::Member* node : nodes()) {
    restart_with_ports_swapped(*node);
    world.run_for(10s);
    ASSERT_TRUE(client->succeeds(client->send_write(0, ++value))) << node->name();
  }
  EXPECT_EQ(client->read(0), value);
}

TEST_P(ShiftedPorts, AnotherDrivesAnswerIsNoProofThatARecordIsLost) {
  // After a takeover the record is only in the logs.
  delay_destage(1h);
  client->write(0, 7);
  world.run_for(1s);
  client->write(1, 8);
  host(0).kill();
  const auto reader = open(1);

  // The lease lasts while the read asks the old addresses, and the host cannot learn the new ones.
  manager().pause();
  for (sim::Member* node : nodes()) restart_with_ports_swapped(*node);
  const Client::Ticket read = reader->send_read(0);
  world.run_for(3s);
  delay_destage(0s);
  manager().resume();

  EXPECT_TRUE(reader->succeeds(read));
  EXPECT_EQ(record().loss(), "");
  EXPECT_EQ(reader->read(0), 7);
}

}  // namespace
}  // namespace millpond::host
