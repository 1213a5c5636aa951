// A disk that goes back serves nobody who knew its later contents.
#include "unit/host/clients_site.h"
#include "unit/host/going_back.h"

namespace millpond::host {
namespace {

class OlderContents : public ClientsSite {
 protected:
  // Every process runs on.
  void go_back_to(sim::MemoryStore::Copy copy) {
    host::go_back_to(stage, std::move(copy));
    world.run_for(5s);
    ASSERT_TRUE(command(admin::kStatus, {}).deletion_stopped());
    command(admin::kResumeDeletion, {});
  }
  void expect_shut_out(size_t index, const std::string& name, const ProcessName& as) {
    EXPECT_FALSE(try_open(index, name, as));
    EXPECT_THAT(refusal, HasSubstr("no attachment"));
  }
  int read_afresh() { return open(0, name_for(pb::Attachment::VM, 0), newcomer())->read(0); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OlderContents, kSeeds);

TEST_P(OlderContents, AreKeptFromAVmThatRanWhileTheMetadataWentBack) {
  client->say_goodbye();
  vms_name = name_for(pb::Attachment::VM, 0);
  detach();
  sim::MemoryStore::Copy old = cluster.store().save();
  client = open(0, vms_name, vm->name());
  client->write(0, 3);
  go_back_to(std::move(old));
  world.run_for(5s);
  expect_shut_out(0, vms_name, vm->name());
  EXPECT_EQ(read_afresh(), 2);
}

TEST_P(OlderContents, AreKeptFromATokenThatHadBeenEnded) {
  stop_vm();
  const std::string token = name_with_token(0);
  client = open(0, token, newcomer());
  sim::MemoryStore::Copy old = cluster.store().save();
  detach(/*force=*/true);
  go_back_to(std::move(old));
  expect_shut_out(0, token, newcomer());
}

TEST_P(OlderContents, AreKeptFromTheDestinationOfAnEarlierMigration) {
  const std::string next = name_of_next(1);
  sim::MemoryStore::Copy old = cluster.store().save();
  detach(/*force=*/true);
  go_back_to(std::move(old));
  expect_shut_out(1, next, newcomer());
}

TEST_P(OlderContents, AreKeptFromAVmThatWaitedUntilItsLossWasAccepted) {
  world.run_for(3s);
  delay_destage(1h);
  client->write(0, 3);
  world.run_for(2s);
  restart(*cluster.members(sim::Role::kHost)[0], [&] {
    for (sim::Member* node : nodes()) wipe_and_give_up(*node);
  });
  delay_destage(0s);
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }, 2min));
  accept_loss();
  expect_shut_out(0, vms_name, vm->name());
  EXPECT_TRUE(try_open(0, name_for(pb::Attachment::VM, 0), newcomer())) << refusal;
}

TEST_P(OlderContents, OpenByANameThatIsPrintedJustAfterTheyAreAccepted) {
  stop_vm();
  detach();
  sim::MemoryStore::Copy old = cluster.store().save();
  client = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  client->write(0, 3);
  client->say_goodbye();
  world.run_for(1s);
  host::go_back_to(stage, std::move(old));
  ASSERT_TRUE(eventually([&] { return command(admin::kStatus, {}).deletion_stopped(); }));
  command(admin::kResumeDeletion, {});
  EXPECT_EQ(open(0, name_for(pb::Attachment::TOOL, 0), newcomer())->read(0), 2);
}

TEST_P(OlderContents, GiveNoLaterSnapshotThePrintedNameOfALostOne) {
  stop_vm();
  detach();
  const auto snapshot_of = [&](uint8_t value) {
    client = open(0, name_for(pb::Attachment::VM, 0), newcomer());
    client->write(0, value);
    snapshot("d@t");
    client->say_goodbye();
    return name_for(pb::Attachment::TOOL, 1, "d@t");
  };
  sim::MemoryStore::Copy old = cluster.store().save();
  const std::string lost = snapshot_of(3);
  ASSERT_EQ(open(1, lost, newcomer())->read(0), 3);
  go_back_to(std::move(old));
  const std::string later = snapshot_of(4);
  EXPECT_FALSE(try_open(1, lost, newcomer()));
  EXPECT_EQ(open(1, later, newcomer())->read(0), 4);
}

TEST_P(OlderContents, KeepThePrintedNamesOfTheirOwnSnapshots) {
  stop_vm();
  detach();
  const std::string name = name_for(pb::Attachment::TOOL, 1, "d@s");
  sim::MemoryStore::Copy old = cluster.store().save();
  create("later");
  go_back_to(std::move(old));
  EXPECT_EQ(open(1, name, newcomer())->read(0), 1);
}

TEST_P(OlderContents, AreTakenOverUnaskedSoThatHealthTellsOfALoss) {
  world.run_for(3s);
  sim::MemoryStore::Copy old = cluster.store().save();
  client->write(0, 3);
  snapshot("d@later");
  world.run_for(3s);
  go_back_to(std::move(old));
  EXPECT_NE(command(admin::kStatus, {}).health(), "ok");
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  accept_loss();
}

}  // namespace
}  // namespace millpond::host
