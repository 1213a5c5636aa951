// Openings that meet a command, a migration, or the end of their own client.
#include "protocol/control/host_methods.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

constexpr auto kTool = pb::Attachment::TOOL;

class OpeningRaces : public ClientsSite {
 protected:
  OpeningRaces() { stop_vm(); }

  Task<> open_and_keep(std::string name, ProcessName as) {
    auto stream =
        co_await wires.connect(stage.process, sim::Cluster::socket_of(host(0).name()), as);
    const auto kept = co_await attempt(sim::NbdClient::open(std::move(stream), name, false));
    co_await stage.env.sleep(1h);
  }

  TaskGroup others{stage.env};
};
INSTANTIATE_TEST_SUITE_P(Seeds, OpeningRaces, kSeeds);

TEST_P(OpeningRaces, OneWhoseClientHasLeftDisplacesNobody) {
  const std::string relayed = name_with_token(0);
  const auto first_one = open(0, relayed, newcomer());
  others.spawn(open_and_keep(relayed, newcomer()));
  world.run_for(700ms);
  others.cancel();
  first_one->say_goodbye();
  const std::string name = name_for(pb::Attachment::VM, 0);
  world.run_for(2s);
  open(0, name, newcomer())->write(0, 3);
}

TEST_P(OpeningRaces, ADestinationIsRefusedBesideAClientOfItsOwnHost) {
  const std::string next = name_of_next(1);
  const auto tool = open(1, name_for(kTool, 1), newcomer());
  tool->write(0, 3);
  EXPECT_FALSE(try_open(1, next, newcomer()));
  EXPECT_THAT(refusal, HasSubstr("in use on host1"));
  tool->write(0, 4);
}

TEST_P(OpeningRaces, ADestinationThatHangsUpAndRunsOnComesBack) {
  const auto source = open(0, name_for(pb::Attachment::VM, 0), newcomer());
  const std::string next = name_of_next(1);
  const Process destination = start();
  open(1, next, destination->name());
  world.run_for(1s);
  open(1, next, destination->name())->write(0, 3);
}

TEST_P(OpeningRaces, ASnapshotBetweenTwoConnectionsOfAVmDoesNotFitItsSave) {
  const std::string name = name_for(pb::Attachment::VM, 0);
  Process running = start();
  open(0, name, running->name())->write(0, 3);
  world.run_for(1s);
  snapshot("d@between");
  open(0, name, running->name())->write(0, 4);
  pb::VmOrder order;
  order.set_name("d");
  order.set_pid_file("/run/vm.pid");
  *order.mutable_resumes() = meta::to_record(running->name());
  running.reset();
  pb::SnapshotRequest rollback;
  rollback.set_snapshot("d@between");
  command(admin::kRollback, rollback);
  rpc::Caller& peer = stage.network.peer(sim::Cluster::address_of(host(0).name()));
  const auto resumed =
      world.run(stage.process, attempt(peer.call(control::kAttachVm, order, kPatience)));
  ASSERT_FALSE(resumed);
  EXPECT_EQ(resumed.error().code(), Code::kExists);
}

// Over a range of moments, so that one falls between the command's first look and its commit.
TEST_P(OpeningRaces, ForceEndsAToolsNameThatIsLetGoMeanwhile) {
  cluster.store().latency = {2ms, 2ms};
  for (Duration lead = 0ms; lead < 12ms; lead += 1ms) {
    const std::string name = name_for(kTool, 0);
    Process tool = start();
    auto opened = open(0, name, tool->name());
    others.spawn(after(lead, [&] {
      opened.reset();
      tool.reset();
    }));
    pb::AttachRequest request;
    request.set_host(host(0).name());
    request.set_force(true);
    EXPECT_NE(printed(admin::kAttach, request, "d"), name);
    EXPECT_FALSE(try_open(0, name, newcomer()));
  }
}

TEST_P(OpeningRaces, AMigrationBackToTheSourcesHostLetsNoSecondWriterIn) {
  client = open(0, name_for(pb::Attachment::VM, 0), newcomer());
  const auto destination = open(1, name_of_next(1), newcomer());
  EXPECT_THAT(migrate(0), HasSubstr("still migrating to host1"));
  const auto twin = try_open_as_tool(0, "d", newcomer());
  EXPECT_FALSE(twin && twin->succeeds(twin->send_write(0, 3)));
  client->write(0, 4);
}

}  // namespace
}  // namespace millpond::host
