// Migrations that fail, are repeated, or leave a VM that has not written.
#include "protocol/meta/migration.h"

#include "runtime/base/checksum.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

class Migrating : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, Migrating, kSeeds);

TEST_P(Migrating, IsRetriedAfterTheDestinationsMachineFails) {
  ASSERT_EQ(migrate(1), "");
  Process doomed = start();
  const auto first_try = open(1, nexts_name, doomed->name());
  host(1).kill();
  doomed.reset();
  restart_host(1);
  ASSERT_EQ(migrate(1), "");
  open(1, nexts_name, newcomer())->write(0, 3);
}

TEST_P(Migrating, ABitThatFlipsInAReadThatIsPassedOnCostsOnlyAnotherTry) {
  const Bytes right = client->read_bytes(0);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  int flips = 0;
  host(1).on_received = [&](Bytes bytes) {
    if (bytes.text().contains(right.text()) && flips++ == 0) bytes.mutable_data()[1000] ^= 8;
  };
  EXPECT_NO_THROW(EXPECT_TRUE(moved->read_bytes(0) == right));
  host(1).on_received = nullptr;
  EXPECT_EQ(flips, 2);
}

TEST_P(Migrating, DamagedGreetingsCostAReadThatIsPassedOnOnlyTime) {
  const Bytes right = client->read_bytes(0);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  cluster.handshake().failures = 10;
  EXPECT_NO_THROW(EXPECT_TRUE(moved->read_bytes(0) == right));
  EXPECT_EQ(cluster.handshake().failures, 0);
}

TEST_P(Migrating, AStrangerDoesNotPassForTheDestination) {
  const std::string next = name_of_next(1);
  EXPECT_FALSE(try_open_as_tool(1, "d", newcomer()));
  open(1, next, newcomer())->write(0, 3);
}

TEST_P(Migrating, ARepeatedCommandLeavesADestinationAlone) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  const std::string name = nexts_name;
  EXPECT_THAT(migrate(1), HasSubstr("still migrating to host1"));
  EXPECT_FALSE(try_open(1, name, newcomer()));
  moved->write(0, 3);
}

TEST_P(Migrating, ReachesAHostThatLostTheDiskToAFailover) {
  stop_vm();
  world.run_for(100ms);
  restart_host(0, 10s);
  const size_t owner = record().owner() == host(1).name() ? 1 : 2;
  pb::Disk disk = record();
  // The source is a VM that has not been back since the failover.
  pb::Attachment& source = *disk.add_attachments();
  vm = start();
  *source.mutable_client() = meta_client(*vm);
  source.mutable_client()->set_host(host(owner).name());
  source.set_incarnation(disk.intent());
  plant(disk);
  ASSERT_EQ(migrate(0), "");
  const auto moved = open(0, nexts_name, newcomer());
  client = open(owner, "d", vm->name());
  moved->write(0, 3);
}

TEST_P(Migrating, TheDiskFollowsOnceTheSourceHasGone) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  world.run_for(5s);
  EXPECT_EQ(record().owner(), host(0).name());
  stop_vm();
  world.run_for(5s);
  manager().pause();
  EXPECT_EQ(moved->read(0), 2);
  moved->write(0, 3);
}

TEST_P(Migrating, ItStaysWithASourceThatIsOnlyAway) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  restart_host(0);
  world.run_for(5s);
  open(0, vms_name, vm->name())->write(0, 3);
  EXPECT_EQ(moved->read(0), 3);
}

TEST_P(Migrating, ABitThatFlipsInAReadThatIsPassedOnIsNotServed) {
  const Bytes right = Bytes::copy(std::string(kBlockBytes, 'x'));
  client->write_bytes(0, right);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  // A flip after the message's own check is staged as one that the check passes.
  bool flipped = false;
  host(1).on_received = [&](Bytes body) {
    if (flipped || !body.text().contains(right.text())) return;
    flipped = true;
    body.mutable_data()[1000] ^= 8;
    const uint32_t sum = checksum(ByteSpan(body).subspan(sizeof sum));
    std::memcpy(body.mutable_data(), &sum, sizeof sum);
  };
  EXPECT_NO_THROW(EXPECT_TRUE(moved->read_bytes(0) == right));
  host(1).on_received = nullptr;
  EXPECT_TRUE(flipped);
}

TEST_P(Migrating, ForceCutsOffAnIdleDestination) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  detach(/*force=*/true);
  EXPECT_TRUE(eventually([&] { return !moved->is_open(); }, 2s));
}

// The source's host dies as the source is killed, and so never sees it go.
TEST_P(Migrating, ASecondStartOnTheOldHostIsRefusedAndDoesNotHang) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  restart_host(0);
  stop_vm();
  EXPECT_FALSE(try_open_as_tool(0, "d", newcomer()));
  EXPECT_THAT(refusal, HasSubstr("in use on host1"));
}

class MigratingVm : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, MigratingVm, kSeeds);

// A process that exits closes its sockets first.
TEST_P(MigratingVm, IsOverOnceItsDestinationHasExited) {
  Process destination = start();
  open(1, name_of_next(1), destination->name());
  world.run_for(100ms);
  destination.reset();
  EXPECT_EQ(info().migrating_to(), "");
  EXPECT_TRUE(eventually([&] { return record().migration().to().empty(); }));
}

TEST_P(MigratingVm, ACancelSucceedsOnlyIfTheSourceKeepsTheDisk) {
  cluster.store().latency = {10ms, 10ms};
  std::set<bool> outcomes;
  for (Duration lead = 0ms; lead < 1100ms; lead += 20ms) {
    const std::string name = fmt::format("e{}", lead / 1ms);
    create(name);
    const auto source = open(0, name_for(pb::Attachment::VM, 0, name), newcomer());
    pb::MigrateRequest request;
    request.set_host(host(1).name());
    const auto next = open(1, printed(admin::kMigrate, request, name), newcomer());
    Client::Ticket write = 0;
    TaskGroup writing(stage.env);
    writing.spawn(after(1s, [&] { write = next->send_write(0, 4); }));
    world.run_for(lead);
    const std::string answer = run(admin::kMigrate, {}, name);
    world.run_for(1s);
    EXPECT_THAT(answer, testing::AnyOf("", HasSubstr("has already moved to host1")));
    EXPECT_NE(next->succeeds(write), answer.empty()) << name;
    EXPECT_EQ(source->succeeds(source->send_write(0, 3)), answer.empty()) << name;
    outcomes.insert(answer.empty());
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(MigratingVm, TheNextMigrationSparesADestinationThatHasNotReconnected) {
  const std::string name = name_of_next(1);
  const ProcessName& moved = newcomer();
  const auto broken = open(1, name, moved);
  restart_host(1);
  EXPECT_THAT(migrate(2), HasSubstr("still migrating to host1"));
  EXPECT_TRUE(try_open(1, name, moved));
}

TEST_P(MigratingVm, TheNameOfADestinationIsNotPrintedForAnother) {
  const auto moved = open(1, name_of_next(1), newcomer());
  EXPECT_THAT(migrate(1), HasSubstr("still migrating to host1"));
  moved->write(0, 3);
}

TEST_P(MigratingVm, DrainingAHostNamesAnIdleVmWhoseDiskAFailoverHasMoved) {
  restart_host(0, 10s);
  ASSERT_NE(record().owner(), host(0).name());
  pb::MemberRequest drain;
  drain.set_name(host(0).name());
  const pb::Outcomes refusals = command(admin::kDrainHost, drain);
  ASSERT_EQ(refusals.outcomes_size(), 1);
  EXPECT_THAT(refusals.outcomes(0).error(), HasSubstr("in use on host0 by guest"));
  stop_vm();
  EXPECT_EQ(command(admin::kDrainHost, drain).outcomes_size(), 0);
}

// A QEMU that has not written is migrating to host1, and a script on host0 reads its disk.
class MigratingBesideAReader : public ClientsSite {
 protected:
  static Peer qemu() { return {.program = "qemu-system-x86"}; }

  void begin(Peer other = {.program = "python3"}) {
    stop_vm();
    world.run_for(5s);
    reader = open_as_tool(0, "d", newcomer(std::move(other)));
    vm = start(qemu());
    client = open(0, name_for(pb::Attachment::VM, 0), vm->name());
    moved = open(1, name_of_next(1), newcomer(qemu()));
  }
  void finish() {
    stop_vm();
    world.run_for(5s);
  }

  std::unique_ptr<Client> reader, moved;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MigratingBesideAReader, kSeeds);

TEST_P(MigratingBesideAReader, ASecondStartIsRefusedOnceTheSourceHasGone) {
  begin();
  stop_vm();
  EXPECT_FALSE(try_open_as_tool(0, "d", newcomer(qemu())));
  world.run_for(5s);
  EXPECT_FALSE(try_open_as_tool(0, "d", newcomer(qemu())));
  moved->write(0, 3);
}

TEST_P(MigratingBesideAReader, TheNextMigrationLeavesTheVmItsDisk) {
  begin();
  finish();
  name_of_next(0);
  world.run_for(5s);
  EXPECT_TRUE(moved->is_open() && moved->succeeds(moved->send_read(0)));
}

TEST_P(MigratingBesideAReader, TheSourceKeepsTheDiskWhenTheReaderGoes) {
  begin();
  reader.reset();
  world.run_for(5s);
  client->write(0, 3);
  EXPECT_EQ(moved->read(0), 3);
}

TEST_P(MigratingBesideAReader, ThatIsAVmTheSourceKeepsTheDiskWhenThatGoes) {
  begin(qemu());
  reader.reset();
  world.run_for(5s);
  EXPECT_TRUE(client->succeeds(client->send_write(0, 3)));
}

TEST_P(MigratingBesideAReader, ThatIsAVmNoLaterVmWrites) {
  begin(qemu());
  finish();
  EXPECT_FALSE(reader->succeeds(reader->send_write(0, 9)));
  EXPECT_FALSE(try_open_as_tool(0, "d", newcomer(qemu())));
  EXPECT_EQ(moved->read(0), 2);
  moved->write(0, 3);
}

TEST_P(MigratingBesideAReader, ThatIsAVmTheNextMigrationLeavesTheVmItsDisk) {
  begin(qemu());
  finish();
  name_of_next(2);
  world.run_for(5s);
  EXPECT_TRUE(moved->is_open() && moved->succeeds(moved->send_read(0)));
}

TEST_P(MigratingBesideAReader, ALateCancelLetsNoSecondStartIn) {
  begin();
  finish();
  EXPECT_THAT(run(admin::kMigrate, {}), HasSubstr("has already moved to host1"));
  EXPECT_FALSE(try_open_as_tool(0, "d", newcomer(qemu())));
  moved->write(0, 9);
}

TEST_P(Migrating, EndsThoughTheLogCannotBeDestaged) {
  world.run_for(2s);
  for (const sim::Member* node : nodes()) node->pool().full = true;
  for (uint64_t block = 1; block < kDiskBlocks / 4; block += 64)
    client->succeeds(client->send_write(block, 2, 64));
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  const Client::Ticket trim = moved->send_trim(0, kBlockBytes);
  // Each read has the old owner open the disk again.
  const auto deadline = world.now() + 30s;
  while (record().owner() != host(1).name() && world.now() < deadline) {
    ASSERT_EQ(moved->read(1), 2);
  }
  ASSERT_EQ(record().owner(), host(1).name());
  EXPECT_TRUE(moved->succeeds(trim));
  EXPECT_EQ(moved->read(0), 0);
  EXPECT_EQ(moved->read(1), 2);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 3)));
}

TEST_P(Migrating, ADestinationsNameOutlastsARestartOfTheOwner) {
  host(1).clock_lead = 1h;
  ASSERT_EQ(migrate(1), "");
  restart_host(0);
  world.run_for(100s);
  open(1, nexts_name, newcomer())->write(0, 3);
}

}  // namespace
}  // namespace millpond::host
