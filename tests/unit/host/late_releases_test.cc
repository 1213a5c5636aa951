// Every run of a VM has the same pid file, and the release of one must not undo the next's start.
#include "protocol/control/host_methods.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

class LateReleases : public ClientsSite {
 protected:
  LateReleases() { stop_vm(); }

  static pb::VmOrder order_about(const std::string& name) {
    pb::VmOrder order;
    order.set_name(name);
    order.set_pid_file("/run/vm.pid");
    return order;
  }
  template <class Reply>
  Task<Result<Reply>> send_order(rpc::Method<pb::VmOrder, Reply> method, pb::VmOrder order,
                                 Duration patience = kPatience) {
    rpc::Caller& peer = stage.network.peer(host(0).name() + ":1");
    co_return co_await attempt(peer.call(method, order, patience));
  }
  void expect_start(const pb::VmOrder& order) {
    const auto attached = world.run(stage.process, send_order(control::kAttachVm, order));
    EXPECT_TRUE(attached) << attached.error().what();
  }
  bool opens(const pb::VmOrder& order) {
    const Process qemu = start();
    wires.pid_files[order.pid_file()] = qemu->name().pid;
    const bool has_opened = try_open(0, order.name(), qemu->name()) != nullptr;
    wires.pid_files.erase(order.pid_file());
    return has_opened;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateReleases, kSeeds);

TEST_P(LateReleases, OneThatTheMetadataHoldsUpEndsBeforeTheNextStart) {
  for (const char* name : {"d", "d@s"}) {
    const pb::VmOrder order = order_about(name);
    expect_start(order);
    const Duration slow = world.random().between(200ms, 400ms);
    const auto usual = std::exchange(cluster.store().latency, {slow, slow});
    ASSERT_FALSE(world.run(stage.process, send_order(control::kReleaseVm, order, 20ms)));
    cluster.store().latency = usual;
    expect_start(order);
    world.run_for(2s);
    EXPECT_TRUE(opens(order)) << name << ": " << refusal;
  }
}

TEST_P(LateReleases, OneThatComesAfterItsHookHasExitedDoesNothing) {
  const pb::VmOrder order = order_about("d");
  pb::VmOrder late = order;
  *late.add_requesters() = meta::to_record(start()->name());
  expect_start(order);
  EXPECT_TRUE(world.run(stage.process, send_order(control::kReleaseVm, late)));
  EXPECT_TRUE(opens(order)) << refusal;
}

}  // namespace
}  // namespace millpond::host
