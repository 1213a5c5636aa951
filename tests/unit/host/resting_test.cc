// Disks that nobody is writing need no dead node after a power cut.
#include "unit/host/clients_site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Resting : public ClientsSite {
 protected:
  void stop_hosts() {
    for (sim::Member* member : cluster.members(sim::Role::kHost)) member->stop.set();
    ASSERT_TRUE(eventually([&] { return record().epochs().rbegin()->has_end(); }));
  }
  void cut_power(const sim::Member& dead, const std::function<void()>& meanwhile = [] {}) {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    client.reset();
    meanwhile();
    for (sim::Member* member : cluster.members()) {
      if (member != &dead) cluster.start(*member);
    }
    world.run_for(5s);
  }
  std::unique_ptr<Client> open_anew() {
    return open(1, name_for(pb::Attachment::TOOL, 1), newcomer());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Resting, kSeeds);

TEST_P(Resting, AfterAnOrderlyStopAVmGoesOnWithoutADeadNode) {
  client->write(1, 3);
  stop_hosts();
  cut_power(*first);
  client = open(0, vms_name, vm->name());
  EXPECT_EQ(client->read(0), 2);
  EXPECT_EQ(client->read(1), 3);
  client->write(1, 4);
}

TEST_P(Resting, AnOldLogCannotHideWhatItLacksOfAnEndedEpoch) {
  world.run_for(5s);
  const sim::Drive::Image old = second->log().save();
  client->write(1, 3);
  stop_hosts();
  cut_power(*first, [&] { second->log().restore(old); });
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  cluster.start(*first);
  EXPECT_EQ(open(0, vms_name, vm->name())->read(1), 3);
}

TEST_P(Resting, ADiskWhoseClientHasLeftOpensWithoutADeadNode) {
  stop_vm();
  world.run_for(50s);
  EXPECT_EQ(record().owner(), host(0).name());
  world.run_for(45s);
  cut_power(*first);
  EXPECT_EQ(open_anew()->read(0), 2);
}

TEST_P(Resting, ADiskThatHasOrAwaitsAClientStays) {
  const ProbeCount detached("host.detached_unused");
  create("awaiting");
  ASSERT_NE(name_for(pb::Attachment::VM, 0, "awaiting"), "");
  world.run_for(5min);
  restart_host(0);
  world.run_for(5min);
  EXPECT_EQ(detached(), 0);
  EXPECT_NE(record().owner(), "");
  EXPECT_NE(record("awaiting").owner(), "");
}

TEST_P(Resting, AToolComesBackByItsNameToADiskThatWasDetachedMeanwhile) {
  stop_vm();
  const std::string name = name_for(pb::Attachment::TOOL, 0);
  open(0, name, newcomer())->say_goodbye();
  ASSERT_TRUE(eventually([&] { return record().owner().empty(); }, 2min));
  client = open(0, name, newcomer());
  EXPECT_EQ(client->read(0), 2);
  client->write(0, 3);
}

}  // namespace
}  // namespace millpond::host
