// What `check` and `status` say of damage, and how a disk comes back from a loss.
#include <gmock/gmock.h>

#include "protocol/admin/check.h"
#include "runtime/base/mix.h"
#include "sim/cluster/audit.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Checking : public Site {
 protected:
  // Bytes that do not compress.
  static Bytes noise(uint64_t seed, uint64_t size = kBlockBytes) {
    std::string text(size, 0);
    for (size_t i = 0; i < size; ++i) text[i] = static_cast<char>(mix(seed, i));
    return Bytes::copy(bytes_in(text));
  }
  static size_t find(sim::Drive& drive, uint64_t size, const Bytes& data) {
    return drive.peek(0, size).text().find(data.text().substr(0, kSectorBytes));
  }

  // A write that is in the logs only, and far from their last batches.
  void log_noise() {
    client->write_bytes(0, noise(1));
    for (uint64_t block = 1; block < 10; ++block) client->write(block, 1);
    world.run_for(1s);
  }
  void settle() {
    client.reset();
    detach();
    world.run_for(10s);
  }
  void rot_in_every_pool(const Bytes& data) {
    int copies = 0;
    for (sim::Member* node : nodes()) {
      const size_t at = find(node->pool(), 16 * kMiB, data);
      if (at == std::string::npos) continue;
      node->pool().flip_bit(at);
      ++copies;
    }
    ASSERT_EQ(copies, 2);
    for (size_t i = 0; i < 3; ++i) restart(*cluster.members(sim::Role::kHost)[i]);
    for (sim::Member* node : nodes()) restart(*node);
    world.run_for(10s);
  }
  void lose_host_and_logs() {
    restart(*cluster.members(sim::Role::kHost)[0], [&] {
      for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
    });
  }
  void remove(const std::string& name) {
    pb::RemoveRequest request;
    request.add_names(name);
    admin::require_success(
        command(name.contains('@') ? admin::kRemoveSnapshots : admin::kRemoveDisks, request));
  }

  std::vector<std::string> faults() {
    const pb::CheckReport report = unwrap(try_command(admin::kCheck, {}));
    return {report.faults().begin(), report.faults().end()};
  }
  std::vector<std::string> victims() {
    std::vector<std::string> lines = faults();
    std::erase_if(lines, [](const std::string& line) { return line.starts_with("layer "); });
    return lines;
  }
  std::string health() { return command(admin::kStatus, {}).health(); }
  void await_health() { world.run(stage.process, sim::await_health(stage)); }

  // Leaves the loss of d's log on record, while only its clone "desk" needs it.
  std::string lose_the_log_of_a_removed_image() {
    client->write(0, 1);
    spare_metadata_copies(nodes());
    delay_destage(1h);
    snapshot("d@s");
    make_clone("d@s", "desk");
    const DiskId id = record().id();
    client.reset();
    remove("d@s");
    remove("d");
    delay_destage(1ms);
    restart(*spare);
    lose_host_and_logs();
    const std::string name = fmt::format("removing-{:016x}", id);
    EXPECT_TRUE(eventually([&] { return !record(name).loss().empty(); }, 1min));
    return name;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Checking, kSeeds);

TEST_P(Checking, AfterItABadRecordInALogIsNeededNoMore) {
  log_noise();
  first->log().flip_bit(find(first->log(), 4 * kMiB, as_stored(0, noise(1))) + 100);
  const pb::CheckReport report = command(admin::kCheck, {});
  EXPECT_THAT(report.faults(), IsEmpty());
  EXPECT_GT(report.mended(), 0U);
  host(0).kill();
  wipe(*second);
  EXPECT_EQ(open(1)->read_bytes(0).text(), noise(1).text());
}

// Many disks, whose pools are slow to read. The first block of "d" is lost.
class LongCheck : public Checking {
 protected:
  LongCheck() {
    client->write_bytes(0, noise(1, 64 * kBlockBytes));
    pb::DetachRequest others;
    for (int i = 0; i < 32; ++i) {
      others.add_names(fmt::format("other{}", i));
      create(others.names(i));
      open(i % 3, others.names(i))->write_bytes(0, noise(2 + i, 16 * kBlockBytes));
    }
    admin::require_success(command(admin::kDetach, others));
    settle();
    rot_in_every_pool(as_stored(0, noise(1)));
    for (sim::Member* node : nodes()) node->pool().read_latency = {900ms, 900ms};
    const Duration began = world.now();
    whole = run(request_of(1));
    took = world.now() - began;
  }

  static pb::CheckRequest request_of(uint64_t id, bool resumes = false) {
    pb::CheckRequest request;
    request.set_run(id);
    request.set_resume(resumes);
    return request;
  }
  pb::CheckReport run(const pb::CheckRequest& request) {
    return world.run(stage.process, stage.admin.call(admin::kCheck, request), 10min);
  }
  void interrupt(uint64_t id, Duration delay) {
    const auto cut_short = with_timeout<pb::CheckReport>;
    ASSERT_FALSE(world.run(
        stage.process,
        attempt(cut_short(stage.env, delay, stage.admin.call(admin::kCheck, request_of(id)))),
        10min));
    restart(*cluster.members(sim::Role::kManager)[0]);
    world.run_for(4s);
  }

  pb::CheckReport whole;
  Duration took{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongCheck, testing::Values(1));

TEST_P(LongCheck, GoesOnFromItsCheckpointAndStillReportsWhatItFoundBefore) {
  ASSERT_THAT(whole.faults(), Contains("disk d has lost data, first at byte 0"));
  for (const int quarters : {1, 2, 3}) {
    interrupt(2, took * quarters / 4);
    EXPECT_TRUE(command(admin::kCheckProgress, request_of(2)).unfinished());
    const Duration resumed = world.now();
    const pb::CheckReport report = run(quarters == 2 ? request_of(3, true) : request_of(2));
    EXPECT_THAT(report.faults(), testing::ElementsAreArray(whole.faults())) << quarters;
    EXPECT_TRUE(quarters == 1 || world.now() - resumed < took * 9 / 10) << quarters;
    EXPECT_THAT(cluster.store().records(meta::Prefix<pb::Ticket>{"check"}), IsEmpty());
  }
}

TEST_P(LongCheck, StopsOnceItsClientHasGone) {
  const auto cut_short = with_timeout<pb::CheckReport>;
  ASSERT_FALSE(
      world.run(stage.process,
                attempt(cut_short(stage.env, 1s, stage.admin.call(admin::kCheck, request_of(2))))));
  world.run_for(2 * took);
  EXPECT_TRUE(command(admin::kCheckProgress, request_of(2)).unfinished());
}

TEST_P(LongCheck, BeginsAgainUnlessItIsToldToResume) {
  interrupt(2, took / 2);
  EXPECT_GT(command(admin::kCheckProgress, request_of(2)).bytes(), 0);
  const ProbeCount resumed("manager.check_resumed");
  run(request_of(3));
  EXPECT_EQ(resumed(), 0);
  EXPECT_FALSE(command(admin::kCheckProgress, request_of(2)).unfinished());
}

TEST_P(Checking, NorIsABadTable) {
  log_noise();
  const size_t batch =
      round_down(find(first->log(), 4 * kMiB, as_stored(0, noise(1))) - 1, kBlockBytes);
  first->log().flip_bit(batch + 8);
  EXPECT_THAT(faults(), IsEmpty());
  manager().pause();
  host(0).kill();
  wipe(*second);
  restart(*first);
  manager().resume();
  EXPECT_EQ(open(1)->read_bytes(0).text(), noise(1).text());
}

TEST_P(Checking, NorIsAClosedChunkWithABadTableAndABadSummary) {
  constexpr uint64_t kFirstChunkEnd = 4 * kBlockBytes + 320 * kKiB;
  log_noise();
  ASSERT_TRUE(client->succeeds(client->send_write(64, 1, 64)));
  client->write(10, 1);
  const size_t batch =
      round_down(find(first->log(), 4 * kMiB, as_stored(0, noise(1))) - 1, kBlockBytes);
  ASSERT_LT(batch, kFirstChunkEnd);
  first->log().flip_bit(batch + 8);
  first->log().flip_bit(kFirstChunkEnd - 8);
  const ProbeCount found("log.audit_found_damage");
  const ProbeCount head("log.audit_closed_head");
  EXPECT_THAT(faults(), IsEmpty());
  EXPECT_EQ(found(), 1);
  EXPECT_EQ(head(), 0);
  EXPECT_GT(record().destaged(), 0);
}

TEST_P(Checking, AfterItAFreeChunkWithTwoBadEndsCastsNoDoubtOnItsLog) {
  constexpr uint64_t kChunkBytes = 320 * kKiB;
  constexpr uint64_t kUnused = 4 * kBlockBytes + 5 * kChunkBytes;
  log_noise();
  first->log().flip_bit(kUnused + 8);
  first->log().flip_bit(kUnused + kChunkBytes - 8);
  EXPECT_THAT(faults(), IsEmpty());
  const ProbeCount damage("log.damage");
  manager().pause();
  host(0).kill();
  wipe(*second);
  restart(*first);
  manager().resume();
  EXPECT_EQ(open(1)->read_bytes(0).text(), noise(1).text());
  EXPECT_EQ(damage(), 0);
}

TEST_P(Checking, ItMendsABadRecordThatCannotBeDestaged) {
  log_noise();
  first->log().flip_bit(find(first->log(), 4 * kMiB, as_stored(0, noise(1))) + 100);
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  EXPECT_THAT(faults(), IsEmpty());
  wipe(*second);
  cluster.start(*cluster.members(sim::Role::kHost)[1]);
  world.run_for(kPatience);
  EXPECT_EQ(open(1, attach(1, /*force=*/true))->read_bytes(0).text(), noise(1).text());
}

TEST_P(Checking, ItMendsARecordThatCannotBeReadOrDestaged) {
  log_noise();
  first->log().bad_byte = find(first->log(), 4 * kMiB, as_stored(0, noise(1))) + 100;
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  const ProbeCount mended("log.record_mended");
  EXPECT_THAT(faults(), IsEmpty());
  EXPECT_GT(mended(), 0);
}

TEST_P(Checking, ItFailsWhileABadRecordCanBeNeitherDestagedNorMended) {
  log_noise();
  first->log().flip_bit(find(first->log(), 4 * kMiB, as_stored(0, noise(1))) + 100);
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  for (const sim::Member* other : {second, spare})
    wires.cut_one_way(first->process, other->process);
  std::vector<std::string> found = faults();
  std::erase_if(found, [](const std::string& each) { return each.contains("cannot reach"); });
  EXPECT_THAT(found, ElementsAre(HasSubstr("its log has bad copies")));
}

TEST_P(Checking, ItNamesJustThoseThatReadALostBlock) {
  client->write_bytes(0, noise(1, 64 * kBlockBytes));
  snapshot("d@s");
  make_clone("d@s", "desk");
  create("other");
  client->write(5, 2);
  settle();
  rot_in_every_pool(as_stored(5, noise(1, 6 * kBlockBytes).slice(5 * kBlockBytes)));
  EXPECT_THAT(victims(), ElementsAre("disk desk has lost data, first at byte 20480",
                                     "snapshot d@s has lost data, first at byte 20480"));
  world.run_for(5s);
  EXPECT_THAT(
      command(admin::kStatus, {}).problems(),
      Contains(testing::Property(&pb::Problem::what, "disk desk and 1 more have lost data")));
  remove("desk");
  remove("d@s");
  EXPECT_THAT(faults(), IsEmpty());
  await_health();
}

TEST_P(Checking, ALossLastsUntilEverySectorIsWrittenAgain) {
  client->write_bytes(0, noise(1, 64 * kBlockBytes));
  settle();
  rot_in_every_pool(as_stored(0, noise(1)));
  client = open(0);
  client->write_bytes(0, noise(2, kSectorBytes));
  client->write_bytes(kBlockBytes, noise(3, 63 * kBlockBytes));
  settle();
  world.run_for(1min);
  EXPECT_THAT(victims(), ElementsAre("disk d has lost data, first at byte 0"));
  for (sim::Member* node : nodes()) restart(*node);
  restart(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(30s);
  EXPECT_EQ(health(), "degraded");
  client = open(0);
  client->write(0, 1);
  settle();
  EXPECT_THAT(faults(), IsEmpty());
  await_health();
}

// A patch that is lost leaves a block that is stored whole, with its other sectors marked.
TEST_P(Checking, SectorsThatAreStoredAsLostCountToo) {
  client->write_bytes(0, noise(1, 64 * kBlockBytes));
  snapshot("d@s");
  make_clone("d@s", "desk");
  settle();
  const auto write_sector = [&](uint64_t sector) {
    open(0, "desk")->write_bytes(sector * kSectorBytes, noise(10 + sector, kSectorBytes));
    pb::DetachRequest request;
    request.add_names("desk");
    admin::require_success(command(admin::kDetach, request));
    world.run_for(1min);
  };
  write_sector(0);
  rot_in_every_pool(as_stored(0, noise(10, kSectorBytes), "desk"));
  write_sector(1);
  EXPECT_EQ(health(), "degraded");
  EXPECT_THAT(victims(), ElementsAre("disk desk has lost data, first at byte 0"));
}

TEST_P(Checking, ACloneThatHasRewrittenItsImagesLostSectorsIsNotNamed) {
  const auto write_and_settle = [&](const std::string& disk, uint64_t sector, const Bytes& data) {
    open(0, disk)->write_bytes(sector * kSectorBytes, data);
    pb::DetachRequest request;
    request.add_names(disk);
    admin::require_success(command(admin::kDetach, request));
    world.run_for(1min);
  };
  client->write_bytes(0, noise(1, 64 * kBlockBytes));
  snapshot("d@s");
  make_clone("d@s", "image");
  settle();
  write_and_settle("image", 0, noise(10, kSectorBytes));
  rot_in_every_pool(as_stored(0, noise(10, kSectorBytes), "image"));
  write_and_settle("image", 1, noise(11, kSectorBytes));
  snapshot("image@s");
  make_clone("image@s", "desk");
  open(0, "desk")->write_bytes(0, noise(12, kSectorBytes));
  write_and_settle("desk", 2, noise(13, 6 * kSectorBytes));
  EXPECT_EQ(open(0, "desk")->read_bytes(0).slice(kSectorBytes, kSectorBytes).text(),
            noise(11, kSectorBytes).text());
  make_clone("image@s", "short");
  write_and_settle("short", 2, noise(13, 6 * kSectorBytes));
  const std::vector<std::string> named = victims();
  EXPECT_THAT(named, testing::Not(Contains(HasSubstr("disk desk"))));
  EXPECT_THAT(named, Contains(HasSubstr("disk short"))) << "its patch leaves a lost sector bare";
  EXPECT_THAT(named, Contains(HasSubstr("disk image")));
}

TEST_P(Checking, ADiskComesBackByItselfOnceItsLogsHave) {
  log_noise();
  const std::array logs{first->log().save(), second->log().save()};
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  EXPECT_THAT(faults(), Contains(HasSubstr("disk d is down")));
  world.run_for(1min);
  ASSERT_NE(record().loss(), "");
  for (size_t i = 0; i < logs.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(logs[i]); });
  }
  ASSERT_TRUE(eventually([&] { return record().loss().empty(); }, 30s));
  await_health();
  EXPECT_EQ(open(1)->read_bytes(0).text(), noise(1).text());
}

TEST_P(Checking, AnOldCopyOfOneLogDoesNotEndALoss) {
  const sim::Drive::Image old = first->log().save();
  log_noise();
  const sim::Drive::Image whole = second->log().save();
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  restart(*first, [&] { first->log().restore(old); });
  world.run_for(1min);
  EXPECT_FALSE(try_open(1));
  ASSERT_NE(record().loss(), "");
  restart(*second, [&] { second->log().restore(whole); });
  ASSERT_TRUE(eventually([&] { return record().loss().empty(); }, 30s));
  EXPECT_EQ(open(1)->read_bytes(0).text(), noise(1).text());
}

TEST_P(Checking, AcceptingALossKeepsWhatHasComeBack) {
  log_noise();
  const sim::Drive::Image whole = first->log().save();
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  restart(*first, [&] { first->log().restore(whole); });
  world.run_for(1min);
  ASSERT_NE(record().loss(), "");
  accept_loss();
  EXPECT_EQ(open_as_tool(1, "d", sim::Program(wires).name())->read_bytes(0).text(),
            noise(1).text());
}

TEST_P(Checking, AMapThatIsOutOfReachIsNamedWithoutAWait) {
  create("wide", 4000);
  {
    const std::unique_ptr<Client> writer = open(0, "wide");
    for (uint64_t block = 0; block < 4000; block += 2) writer->write(block, 1);
  }
  pb::DetachRequest request;
  request.add_names("wide");
  admin::require_success(command(admin::kDetach, request));
  for (sim::Member* node : nodes()) node->process.kill();
  world.run_for(5s);
  const std::vector<std::string> found = faults();
  EXPECT_THAT(found, Contains(HasSubstr("its map")));
  EXPECT_THAT(found, Contains("disk wide needs data that is out of reach"));
}

TEST_P(Checking, AcceptingALossNamesANodeThatIsDown) {
  log_noise();
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  spare->process.kill();
  world.run_for(5s);
  pb::AcceptLossRequest request;
  request.set_name("d");
  const auto done = try_command(admin::kAcceptLoss, request);
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().what(), HasSubstr("node " + spare->process.name() + " is down"));
}

TEST_P(Checking, AcceptingALossNamesALogThatOnlyTheHostsDoNotReach) {
  log_noise();
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  for (size_t i = 0; i < 3; ++i) wires.cut(host(i), spare->process);
  pb::AcceptLossRequest request;
  request.set_name("d");
  const auto done = try_command(admin::kAcceptLoss, request);
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().what(), HasSubstr("the log of node " + spare->name()));
  wires.heal_all();
  world.run_for(1min);
  EXPECT_NE(record().loss(), "");
}

TEST_P(Checking, ALossIsAcceptedThoughALogIsLongOutOfTheHostsReach) {
  log_noise();
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  for (size_t i = 0; i < 3; ++i) wires.cut(host(i), spare->process);
  world.run_for(GetParam() == 1 ? 30s : 0s);
  TaskGroup faults(stage.env);
  faults.spawn(after(8s, [&] { wires.heal_all(); }));
  accept_loss();
  EXPECT_EQ(record().loss(), "");
}

// The order waits for the logs itself, or behind the host's own look at the loss.
TEST_P(Checking, AnInterruptedAcceptanceGivesNothingUpLater) {
  log_noise();
  const std::array logs{first->log().save(), second->log().save()};
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  for (size_t i = 0; i < 3; ++i) wires.cut(host(i), spare->process);
  world.run_for(GetParam() == 1 ? 30s : 0s);

  const auto accept = [](sim::Cluster& cluster, Env& env) -> Task<> {
    rpc::Network network(env, cluster.handshake());
    admin::Client link(network, cluster.manager_addresses());
    pb::AcceptLossRequest request;
    request.set_name("d");
    co_await attempt(link.call(admin::kAcceptLoss, request));
  };
  sim::Process& terminal = world.process("terminal");
  terminal.spawn(accept(cluster, terminal.env()));
  world.run_for(500ms);
  terminal.kill();
  restart(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(1min);
  wires.heal_all();
  world.run_for(1min);

  ASSERT_NE(record().loss(), "");
  for (size_t i = 0; i < logs.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(logs[i]); });
  }
  ASSERT_TRUE(eventually([&] { return record().loss().empty(); }, 1min));
  EXPECT_EQ(open(1)->read_bytes(0).text(), noise(1).text());
}

TEST_P(Checking, OldCopiesOfEveryLostLogDoNotEndALoss) {
  const std::array old{first->log().save(), second->log().save()};
  log_noise();
  lose_host_and_logs();
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  for (size_t i = 0; i < old.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(old[i]); });
  }
  world.run_for(1min);
  EXPECT_NE(record().loss(), "");
}

TEST_P(Checking, TheCloneOfARemovedImageThatIsLostGetsNoOtherBytes) {
  pb::AcceptLossRequest request;
  request.set_name(lose_the_log_of_a_removed_image());
  const auto done = try_command(admin::kAcceptLoss, request);
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().what(), HasSubstr("remove desk with"));
  EXPECT_FALSE(try_open(1, "desk"));
  EXPECT_THAT(refusal, HasSubstr("accept-loss " + request.name()));

  create("gold");
  open(1, "gold")->write(0, 7);
  snapshot("gold@s");
  pb::ResetRequest reset;
  reset.add_names("desk");
  reset.set_snapshot("gold@s");
  reset.set_force(true);
  admin::require_success(command(admin::kReset, reset));
  EXPECT_TRUE(eventually([&] { return record(request.name()).id() == 0; }, 2min));
  await_health();
  EXPECT_EQ(open(1, "desk")->read(0), 7);
}

TEST_P(Checking, ItGoesByItselfWithItsLastClone) {
  const std::string name = lose_the_log_of_a_removed_image();
  remove("desk");
  EXPECT_TRUE(eventually([&] { return record(name).id() == 0; }, 2min));
  await_health();
}

}  // namespace
}  // namespace millpond::host
