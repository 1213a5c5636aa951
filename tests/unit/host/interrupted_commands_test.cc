// Commands whose operator has gone, and commands that meet each other.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class InterruptedCommands : public Site {
 protected:
  InterruptedCommands() {
    client->write(0, 1);
    snapshot("d@s");
    client->write(0, 2);
  }

  template <class Request, class Reply>
  Task<> run_command(sim::Process& process, rpc::Method<Request, Reply> method, Request request) {
    rpc::Network network(process.env(), cluster.handshake());
    admin::Client link(network, cluster.manager_addresses());
    co_await attempt(link.call(method, std::move(request)));
    ++ended;
  }
  // Returns once the command is waiting for host 0. No other host is left to take over.
  template <class Request, class Reply>
  void start_stuck(rpc::Method<Request, Reply> method, Request request) {
    for (size_t i = 0; i < 3; ++i) host(i).pause();
    terminal.spawn(run_command(terminal, method, std::move(request)));
    world.run_for(300ms);
    ASSERT_EQ(ended, 0);
  }
  void thaw_hosts() {
    for (size_t i = 0; i < 3; ++i) host(i).resume();
  }
  // The host obeys at once, and the manager hears of that only much later.
  void interrupt_while_the_manager_is_frozen() {
    manager().pause();
    thaw_hosts();
    world.run_for(1s);
    terminal.kill();
    world.run_for(20s);
    manager().resume();
    world.run_for(20s);
  }
  static pb::RemoveRequest removal_of(const std::string& name) {
    pb::RemoveRequest request;
    request.add_names(name);
    return request;
  }

  sim::Process& terminal = world.process("terminal");
  int ended = 0;
};
INSTANTIATE_TEST_SUITE_P(, InterruptedCommands, kSeeds);

TEST_P(InterruptedCommands, ARollbackDoesNotHappenLongAfterwards) {
  client.reset();
  world.run_for(1s);
  pb::SnapshotRequest request;
  request.set_snapshot("d@s");
  start_stuck(admin::kRollback, request);
  interrupt_while_the_manager_is_frozen();
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(InterruptedCommands, ARemovalDoesNotHappenLongAfterwards) {
  create("e");
  open(0, "e")->write(0, 3);
  world.run_for(1s);
  start_stuck(admin::kRemoveDisks, removal_of("e"));
  interrupt_while_the_manager_is_frozen();
  EXPECT_EQ(open(1, "e")->read(0), 3);
}

TEST_P(InterruptedCommands, AForcedDetachThatWasHeldUpCutsNobodyOff) {
  pb::DetachRequest request;
  request.add_names("d");
  request.set_force(true);
  start_stuck(admin::kDetach, request);
  terminal.kill();
  world.run_for(20s);
  thaw_hosts();
  world.run_for(20s);
  EXPECT_TRUE(client->succeeds(client->send_write(0, 3)));
}

TEST_P(InterruptedCommands, OneWhoseOperatorWasOnlyPausedGoesOn) {
  create("e");
  open(0, "e")->write(0, 3);
  world.run_for(1s);
  start_stuck(admin::kRemoveDisks, removal_of("e"));
  terminal.pause();
  world.run_for(20s);
  thaw_hosts();
  terminal.resume();
  ASSERT_TRUE(eventually([&] { return ended == 1; }));
  EXPECT_EQ(record("e").id(), 0);
}

TEST_P(InterruptedCommands, ARemovalSparesADiskThatIsRenamedMeanwhile) {
  for (int round = 0; round < 20; ++round) {
    const std::string name = fmt::format("e{}", round);
    create(name);
    open(0, name)->write(0, 3);
    world.run_for(1s);
    world.after(round * 100us, [&] {
      terminal.spawn(run_command(terminal, admin::kRemoveDisks, removal_of(name)));
    });
    pb::RenameRequest request;
    request.set_name(name);
    request.set_new_name("kept-" + name);
    const bool renamed = try_command(admin::kRename, request).has_value();
    ASSERT_TRUE(eventually([&] { return ended == round + 1; }));
    EXPECT_EQ(record(request.new_name()).id() != 0, renamed) << round;
  }
}

}  // namespace
}  // namespace millpond::host
