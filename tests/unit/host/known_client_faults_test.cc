// Open bugs in who may use a disk. The last line of each test states what should hold.
#include "protocol/control/host_methods.h"
#include "protocol/meta/migration.h"
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownFaultsByName : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaultsByName, testing::Values(1));

TEST_P(KnownFaultsByName, AStrangerDoesNotPassForAMigrationsDestination) {
  ASSERT_EQ(migrate(1), "");
  const auto stranger = try_open(1, "d", newcomer());
  const bool has_written = stranger && stranger->succeeds(stranger->send_write(0, 9));
  expect_to_fail("the stranger cannot write", !has_written);
}

TEST_P(KnownFaultsByName, AReaderDoesNotReconnectToAnotherSnapshot) {
  const ProcessName reader = newcomer();
  ASSERT_EQ(open(0, "d@s", reader)->read(0), 1);
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
  snapshot("d@s");
  const auto again = try_open(0, "d@s", reader);
  expect_to_fail("it is refused, or reads as before", !again || again->read(0) == 1);
}

class KnownClientFaults : public ClientsSite {
 protected:
  KnownClientFaults() : ClientsSite(/*open_by_name=*/false) { stop_vm(); }

  template <class Reply>
  void tell(size_t index, rpc::Method<pb::VmOrder, Reply> method, const pb::VmOrder& order) {
    rpc::Caller& peer = stage.network.peer(sim::Cluster::address_of(host(index).name()));
    world.run(stage.process, peer.call(method, order, kPatience));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownClientFaults, testing::Values(1));

TEST_P(KnownClientFaults, AnUnknownProxysOldWriteDoesNotLandOnANewerOne) {
  const std::string name = name_for(pb::Attachment::TOOL, 0);
  const ProcessName proxy = newcomer({.program = "relay"});
  const auto abandoned = open(0, name, proxy);
  const auto fresh = try_open(0, name, proxy);
  if (fresh) fresh->write(0, 4);
  std::ignore = abandoned->succeeds(abandoned->send_write(0, 3));
  expect_to_fail("the newer write stays", !fresh || fresh->read(0) == 4);
}

TEST_P(KnownClientFaults, ANewAttachmentIsNotForWhoeverHadTheLast) {
  const std::string last = name_for(pb::Attachment::TOOL, 0);
  open(0, last, newcomer())->say_goodbye();
  world.run_for(2s);
  const std::string next = name_for(pb::Attachment::TOOL, 0);
  ASSERT_EQ(refusal, "");
  expect_to_fail("it has a name of its own", next != last);
}

TEST_P(KnownClientFaults, ASnapshotsPrintedNameOpensOnlyOnItsHost) {
  const std::string name = name_for(pb::Attachment::VM, 0, "d@s");
  const auto meant = open(0, name, newcomer());
  expect_to_fail("another host refuses it", !try_open(1, name, newcomer()));
}

TEST_P(KnownClientFaults, ASeventeenthTokenLeavesTheFirstValid) {
  const std::string oldest = name_with_token(0);
  ASSERT_EQ(refusal, "");
  for (int i = 0; i < 16; ++i) name_with_token(0);
  expect_to_fail("the first opens", try_open(0, oldest, newcomer()) != nullptr);
}

// In post-copy, the source has stopped for good but keeps the disk open.
TEST_P(KnownClientFaults, AVmInPostCopyGetsNoErrorWhileItsConfirmationIsLate) {
  pb::VmOrder order;
  order.set_name("d");
  const auto launch = [&](size_t index, const ProcessName& qemu) {
    order.set_pid_file(fmt::format("/run/machine{}/vm.pid", index));
    tell(index, control::kAttachVm, order);
    wires.pid_files[order.pid_file()] = qemu.pid;
    return open(index, "d", qemu);
  };
  const ProcessName old_qemu = newcomer();
  const auto source = launch(0, old_qemu);
  const std::string handover = meta::handover_file(order.pid_file());
  *order.mutable_resumes() = meta::to_record(old_qemu);
  order.set_migrating(true);
  const auto moved = launch(1, newcomer());
  wires.linked_files.insert(handover);

  const Client::Ticket write = moved->send_write(0, 4);
  world.run_for(30s);
  tell(1, control::kConfirmVm, order);
  expect_to_fail("it is written, or left to be resent",
                 moved->succeeds(write) || !moved->is_open());
}

}  // namespace
}  // namespace millpond::host
