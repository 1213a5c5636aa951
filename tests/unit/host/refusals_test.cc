// A plain refusal means that nothing was done. One that follows some of the work must say so.
#include <gmock/gmock.h>

#include "protocol/control/host_methods.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/receipts.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class Refusals : public Site {
 protected:
  static auto is_open_refusal(const std::string& reason) {
    return testing::AllOf(testing::HasSubstr(reason),
                          testing::HasSubstr("may have been carried out"));
  }

  // The command runs while the test goes on.
  template <class Request, class Reply>
  Promise<Reply> begin(rpc::Method<Request, Reply> method, Request request) {
    const Promise<Reply> reply;
    commands_.spawn(relay(stage.admin.call(method, std::move(request)), reply));
    return reply;
  }
  Promise<pb::Outcomes> begin_attach(size_t index, bool force) {
    pb::AttachRequest request;
    request.add_names("d");
    request.set_host(host(index).name());
    request.set_force(force);
    return begin(admin::kAttach, request);
  }
  template <class Reply>
  std::string refusal_of(Promise<Reply> command) {
    const Result<Reply> reply = world.run(stage.process, attempt(command.get()), 1min);
    if constexpr (std::same_as<Reply, pb::Outcomes>) {
      if (reply) return reply->outcomes(0).error();
    }
    return reply ? "" : reply.error().what();
  }

  // As another operator's command would, at an exact moment.
  void rename_at_once(const pb::Disk& disk, const std::string& name) {
    pb::DiskRef ref;
    ref.set_disk(disk.id());
    pb::CommitRequest commit;
    pb::Entry& put = *commit.add_puts();
    put.set_key((meta::disk_names() / name).text);
    put.set_value(meta::encode_value(0, ref));
    commit.add_erases((meta::disk_names() / disk.name()).text);
    cluster.store().commit_now(commit);
  }

 private:
  TaskGroup commands_{stage.env};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Refusals, kSeeds);

TEST_P(Refusals, AreOtherwisePlain) {
  EXPECT_THAT(refusal_of(begin_attach(1, /*force=*/false)),
              testing::EndsWith("Stop its client there first"));
}

TEST_P(Refusals, OfForceThatCameTooLateSayToRepeatIt) {
  snapshot("d@s");
  pb::HelloRequest greeting;
  greeting.set_want_revision(true);
  const pb::HelloReply hello = command(admin::kHello, greeting);
  attach(2, /*force=*/true);
  client = open(2);
  const auto expect_advice = [&](auto method, auto request) {
    request.add_names("d");
    request.set_force(true);
    request.mutable_intent()->set_id(1);
    request.mutable_intent()->set_revision(hello.revision());
    request.mutable_intent()->set_era(hello.era());
    rpc::Caller& peer = stage.network.peer(manager().name() + ":1");
    EXPECT_THAT(world.run(stage.process, peer.call(method, request, kPatience)).outcomes(0).error(),
                testing::EndsWith("in use on host2. To cut that client off, run it again"));
  };
  expect_advice(admin::kDetach, pb::DetachRequest());
  pb::AttachRequest move;
  move.set_host(host(1).name());
  expect_advice(admin::kAttach, move);
  pb::ResetRequest reset;
  reset.set_snapshot("d@s");
  expect_advice(admin::kReset, reset);
  client->write(0, 1);
}

TEST_P(Refusals, OfAnAttachThatHadMovedTheDiskAreLeftOpen) {
  attach(1, /*force=*/true);
  world.run_for(2s);
  cluster.store().latency = {5ms, 5ms};
  const auto attached = begin_attach(0, /*force=*/true);
  ASSERT_TRUE(eventually([&] { return record().owner() == host(0).name(); }));
  // The answer is lost, the idle disk moves on, and the command is repeated.
  wires.cut(stage.process, manager());
  world.run_for(3s);
  pb::AttachOrder order;  // of another command, which does reach the manager
  order.set_disk(record().id());
  order.set_term(record().term());
  order.set_seen_term(record().term());
  order.mutable_attachment();
  const pb::Attached printed = world.run(
      stage.process, stage.network.peer("host2:1").call(control::kAttach, order, kPatience));
  const sim::Program program(wires);
  const std::unique_ptr<Client> other = open(2, printed.export_name(), program.name());
  wires.heal_all();
  EXPECT_THAT(refusal_of(attached), is_open_refusal("in use on host2"));
}

TEST_P(Refusals, OfAnAttachThatWasOvertakenAreLeftOpen) {
  // Host 1 stays in touch with the manager, and cannot finish opening the disk.
  const auto attached = begin_attach(1, /*force=*/true);
  ASSERT_TRUE(eventually([&] { return record().owner() == host(1).name(); }));
  for (const sim::Member* node : nodes()) wires.cut(host(1), node->process);
  attach(2, /*force=*/true);
  client = open(2);
  wires.heal_all();
  EXPECT_THAT(refusal_of(attached), is_open_refusal("changed hands"));
}

TEST_P(Refusals, OfAnAttachThatFoundALossAreLeftOpen) {
  client->write(0, 1);
  client->write(1, 1);
  wires.isolate(host(0));
  wires.isolate(host(2));
  manager().pause();
  wipe_and_give_up(*first);
  wipe_and_give_up(*second);
  manager().resume();
  world.run_for(10s);
  ASSERT_NE(record().loss(), "");
  const uint32_t term = record().term();
  EXPECT_THAT(refusal_of(begin_attach(1, /*force=*/true)), is_open_refusal("stays down"));
  EXPECT_GT(record().term(), term);
}

TEST_P(Refusals, OfAnAttachThatDidNothingButClaimTheDiskAreLeftOpen) {
  client->write(0, 1);
  restart(*cluster.members(sim::Role::kHost)[0], [&] {
    for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
  });
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  // The first also ends the old client's attachment, which alone would leave it open.
  ASSERT_NE(refusal_of(begin_attach(1, /*force=*/true)), "");
  const uint32_t term = record().term();
  EXPECT_THAT(refusal_of(begin_attach(2, /*force=*/true)), is_open_refusal("stays down"));
  EXPECT_GT(record().term(), term);
  // With no force the manager changes nothing, so only the host knows.
  const uint32_t next_term = record().term();
  EXPECT_THAT(refusal_of(begin_attach(2, /*force=*/false)), is_open_refusal("stays down"));
  EXPECT_GT(record().term(), next_term);
}

TEST_P(Refusals, OfARepeatedCommandAreLeftOpen) {
  create("other");
  cluster.store().latency = {5ms, 5ms};
  pb::CreateDiskRequest request;
  request.set_name("e");
  request.set_size(kMiB);
  const auto created = begin(admin::kCreateDisk, request);
  ASSERT_TRUE(eventually([&] { return !record("e").name().empty(); }));
  const uint64_t intent = record("e").intent();
  restart(*cluster.members(sim::Role::kManager)[0], [&] {
    rename_at_once(record("e"), "f");
    rename_at_once(record("other"), "e");
    // As if the receipt had been swept.
    pb::CommitRequest commit;
    commit.add_erases(meta::receipt(intent).text);
    cluster.store().commit_now(commit);
  });
  EXPECT_THAT(refusal_of(created), is_open_refusal("exists"));
}

}  // namespace
}  // namespace millpond::host
