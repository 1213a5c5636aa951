// Temporary disks and snapshots go when their command does, and nothing else ever goes with them.
#include <gmock/gmock.h>

#include "protocol/admin/renewal.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

constexpr Duration kPromised = 40s;
constexpr uint64_t kIntent = 77;

class Temporaries : public Site {
 protected:
  void create_temporary() {
    pb::CreateDiskRequest request;
    request.mutable_intent()->set_id(kIntent);
    request.set_name("t");
    request.set_size(kMiB);
    request.set_temporary(true);
    command(admin::kCreateDisk, request);
  }
  void take_temporary(const std::string& path, uint64_t intent) {
    pb::SnapshotRequest request;
    request.mutable_intent()->set_id(intent);
    request.set_snapshot(path);
    request.set_temporary(true);
    command(admin::kCreateSnapshot, request);
  }
  static pb::RenameRequest renaming(const std::string& from, const std::string& to,
                                    uint64_t made_by = 0) {
    pb::RenameRequest request;
    request.set_name(from);
    request.set_new_name(to);
    request.set_made_by(made_by);
    return request;
  }
  static pb::RemoveRequest discarding(const std::string& name) {
    pb::RemoveRequest request;
    request.add_names(name);
    request.set_made_by(kIntent);
    return request;
  }
  bool exists(const std::string& disk) { return !record(disk).name().empty(); }
  size_t snapshots() { return cluster.store().records(meta::all_snapshots()).size(); }
  size_t marks() { return cluster.store().records(meta::temporaries()).size(); }

  TaskGroup background{stage.env};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Temporaries, kSeeds);

TEST_P(Temporaries, GoOnceNobodyRenewsThem) {
  create_temporary();
  open(1, "t")->write(0, 1);
  create("importing-1");
  snapshot("d@exporting-1");
  take_temporary("d@attached", 1);
  take_temporary("importing-1@detached", 2);
  world.run_for(kPromised);
  EXPECT_FALSE(exists("t"));
  EXPECT_TRUE(exists("importing-1"));
  ASSERT_EQ(snapshots(), 1U);
  EXPECT_EQ(cluster.store().records(meta::all_snapshots())[0].name(), "exporting-1");
  EXPECT_EQ(marks(), 0U);
}

TEST_P(Temporaries, OutlastOutagesWhileTheirCommandRuns) {
  create_temporary();
  background.spawn(admin::keep_renewing(stage.network, cluster.manager_addresses(), kIntent));
  world.run_for(kPromised);
  cluster.store().available = false;
  world.run_for(kPromised);
  cluster.store().available = true;
  world.run_for(5s);
  manager().pause();
  world.run_for(kPromised);
  manager().resume();
  world.run_for(5s);
  restart(*cluster.members(sim::Role::kManager)[0], [&] { world.run_for(kPromised); });
  world.run_for(kPromised);
  EXPECT_TRUE(exists("t"));
}

TEST_P(Temporaries, HaveTheirWholeLifeAgainAfterAnOutage) {
  create_temporary();
  world.run_for(admin::kTemporaryLife / 2);
  cluster.store().available = false;
  world.run_for(2min);
  cluster.store().available = true;
  world.run_for(admin::kTemporaryLife - 1s);
  EXPECT_TRUE(exists("t"));
  EXPECT_TRUE(eventually([&] { return !exists("t"); }));
}

TEST_P(Temporaries, WaitForTheirClient) {
  create_temporary();
  std::unique_ptr<Client> importer = open(1, "t");
  world.run_for(kPromised);
  importer->write(0, 1);
  importer.reset();
  EXPECT_TRUE(eventually([&] { return !exists("t"); }));
}

TEST_P(Temporaries, AreTheUsersOnceRenamedEvenToTheSameName) {
  create_temporary();
  command(admin::kRename, renaming("t", "mine", kIntent));
  command(admin::kRename, renaming("mine", "t"));
  world.run_for(kPromised);
  EXPECT_TRUE(exists("t"));
}

TEST_P(Temporaries, SurviveAReapingThatIsOvertakenByTheirFinish) {
  create_temporary();
  const ProbeCount reapings("manager.reaping_disk");
  world.run_for(admin::kTemporaryLife - 1s);
  cluster.store().late_commit_rate = 1;
  cluster.store().lateness = 10min;
  ASSERT_TRUE(eventually([&] { return reapings() > 0; }));
  world.run_for(100ms);
  restart(*cluster.members(sim::Role::kManager)[0], [&] { cluster.store().late_commit_rate = 0; });
  ASSERT_TRUE(exists("t"));
  command(admin::kRename, renaming("t", "done", kIntent));
  world.run_for(10min);
  EXPECT_TRUE(exists("done"));
}

TEST_P(Temporaries, StayWhenFinishedByAManagerThatKnowsNoMarks) {
  create_temporary();
  pb::Disk disk = record("t");
  disk.set_name("done");
  pb::CommitRequest commit;
  pb::Entry& put = *commit.add_puts();
  put.set_key((meta::disks() / disk.id()).text);
  put.set_value(meta::encode_value(0, disk));
  cluster.store().commit_now(commit);
  world.run_for(kPromised);
  EXPECT_TRUE(exists("done"));
  EXPECT_EQ(marks(), 0U);
}

TEST_P(Temporaries, AreNotConfusedWithTheirNamesakes) {
  create_temporary();
  world.run_for(kPromised);
  create("t");
  snapshot("d@t");
  EXPECT_FALSE(try_command(admin::kRename, renaming("t", "done", kIntent)));
  pb::AdoptRequest adopt;
  adopt.set_snapshot("done@s");
  adopt.set_staged("t");
  adopt.set_made_by(kIntent);
  EXPECT_FALSE(try_command(admin::kAdopt, adopt));
  command(admin::kRemoveDisks, discarding("t"));
  command(admin::kRemoveSnapshots, discarding("d@t"));
  EXPECT_TRUE(exists("t"));
  EXPECT_EQ(snapshots(), 1U);
}

}  // namespace
}  // namespace millpond::host
