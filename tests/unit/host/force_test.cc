// Forced commands, and a VM that starts on an attached disk after they have begun.
#include "protocol/control/host_methods.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

class Force : public ClientsSite {
 protected:
  // The VM starts at each point of the command's course, until the command has had its way first.
  template <class Request>
  void expect_spares_newcomers(rpc::Method<Request, pb::Outcomes> method, Request request) {
    request.add_names("d");
    request.set_force(true);
    cluster.store().latency = {5ms, 5ms};
    manager().network_delay = 5ms;
    int spared = 0;
    for (Duration lead = 0ms; lead < 500ms; lead += 5ms) {
      stop_vm();
      world.run_for(1s);
      attach(0);
      Condition ended;
      std::optional<Result<pb::Outcomes>> answer;
      // It has begun, but is slow enough for the VM to get a name and open it.
      request.mutable_intent()->set_revision(cluster.store().revision());
      TaskGroup commanding(stage.env);
      commanding.spawn(after(200ms, [&] {
        commanding.spawn(deliver(stage.admin.call(method, request), answer, ended));
      }));
      world.run_for(lead);
      vm = start();
      client = try_open_as_tool(0, "d", vm->name());
      const bool wrote = client && client->succeeds(client->send_write(0, 3));
      ASSERT_TRUE(eventually([&] { return answer.has_value(); }));
      if (!wrote) continue;
      ASSERT_TRUE(client->succeeds(client->send_read(0))) << lead / 1ms;
      EXPECT_EQ(client->read(0), 3);
      spared += (*answer)->outcomes(0).code() != 0 ? 1 : 0;
    }
    EXPECT_GT(spared, 0);
  }

  Task<> fail_over(pb::AttachOrder order, Duration delay) {
    co_await stage.env.sleep(delay);
    for (const pb::Host& known : cluster.store().records(meta::hosts())) {
      if (known.name() != host(1).name()) continue;
      co_await attempt(stage.network.peer(known.address()).call(control::kAttach, order, 10s));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Force, kSeeds);

TEST_P(Force, IsNotHeldUpByAVisitorThatHasGone) {
  ASSERT_EQ(migrate(1), "");
  auto visitor = open(1, nexts_name, newcomer());
  snapshot("d@now");
  world.run_for(2s);
  visitor->say_goodbye();
  world.run_for(3s);
  pb::DetachRequest request;
  request.set_force(true);
  EXPECT_EQ(run(admin::kDetach, request), "");
}

// An order to attach shares an opening that is under way on its host, whatever began that.
TEST_P(Force, AnAttachEndsTheAttachmentThoughTheDiskIsOnItsWayAlready) {
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 20ms);
  cluster.store().latency = {20ms, 20ms};
  for (Duration lead = 0ms; lead < 400ms; lead += 20ms) {
    stop_vm();
    vm = start();
    client = open_as_tool(0, "d", vm->name());
    client->write(0, 3);
    restart_host(0);
    pb::AttachOrder order;
    order.set_disk(record().id());
    order.set_take_from(record().owner_session());
    TaskGroup failing_over(stage.env);
    failing_over.spawn(fail_over(order, lead));
    pb::AttachRequest request;
    request.set_host(host(1).name());
    request.set_force(true);
    if (!run(admin::kAttach, request).empty()) continue;
    EXPECT_FALSE(try_open(0, given(0, "d", vm->name()), vm->name())) << lead / 1ms;
  }
}

TEST_P(Force, AResetSparesAVmThatStartsAfterItBegan) {
  pb::ResetRequest request;
  request.set_snapshot("d@s");
  expect_spares_newcomers(admin::kReset, request);
}

TEST_P(Force, SoDoesADetach) { expect_spares_newcomers(admin::kDetach, {}); }

TEST_P(Force, SoDoesAnAttachElsewhere) {
  pb::AttachRequest request;
  request.set_host(host(1).name());
  expect_spares_newcomers(admin::kAttach, request);
}

}  // namespace
}  // namespace millpond::host
