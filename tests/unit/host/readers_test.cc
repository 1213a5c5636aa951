// Snapshots and those who read them.
#include "protocol/meta/readers.h"

#include "protocol/admin/schedules.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

class SnapshotReaders : public ClientsSite {
 protected:
  SnapshotReaders() { stop_vm(); }

  std::unique_ptr<Client> read_on(size_t index, const ProcessName& process,
                                  const std::string& path = "d@s") {
    return open(index, name_for(pb::Attachment::TOOL, index, path), process);
  }
  std::string remove_snapshot(bool force = false) {
    pb::RemoveRequest request;
    request.set_force(force);
    return run(admin::kRemoveSnapshots, request, "d@s");
  }
  int recorded() {
    int count = 0;
    for (const pb::Readers& own : cluster.store().records(meta::readers())) {
      for (const auto& each : own.snapshots()) count += each.attachments_size();
    }
    return count;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotReaders, testing::Values(1, 2));

TEST_P(SnapshotReaders, KeepItUntilTheLastHasLeft) {
  const ProcessName near = newcomer();
  const ProcessName far = newcomer();
  auto one = read_on(0, near);
  auto twin = read_on(0, near);
  auto other = read_on(1, far);
  one.reset();
  EXPECT_THAT(remove_snapshot(), HasSubstr(fmt::format("on host0 by guest (pid {})", near.pid)));
  EXPECT_EQ(twin->read(0), 1);
  twin->say_goodbye();
  EXPECT_THAT(remove_snapshot(), HasSubstr(fmt::format("on host1 by guest (pid {})", far.pid)));
  other.reset();
  EXPECT_EQ(remove_snapshot(), "");
  EXPECT_EQ(recorded(), 0);
}

TEST_P(SnapshotReaders, AreCutOffByForce) {
  const auto reader = read_on(1, newcomer());
  EXPECT_EQ(remove_snapshot(/*force=*/true), "");
  EXPECT_TRUE(eventually([&] { return !reader->is_open(); }));
  EXPECT_TRUE(eventually([&] { return recorded() == 0; }, 30s));
}

TEST_P(SnapshotReaders, KeepItThroughARestartOfTheirHostUntilTheyExit) {
  Process idle = start();
  const auto broken = read_on(1, idle->name());
  restart_host(1);
  world.run_for(30s);
  EXPECT_THAT(remove_snapshot(), HasSubstr("may reconnect"));
  idle.reset();
  EXPECT_EQ(remove_snapshot(), "");
}

TEST_P(SnapshotReaders, LetGoOnceTheyHaveReconnected) {
  const ProcessName process = newcomer();
  auto reader = read_on(1, process);
  restart_host(1);
  reader.reset();
  reader = read_on(1, process);
  EXPECT_EQ(recorded(), 1);
  reader->say_goodbye();
  EXPECT_EQ(remove_snapshot(), "");
}

TEST_P(SnapshotReaders, OfADeadHostDoNotKeepIt) {
  const auto reader = read_on(1, newcomer());
  host(1).kill();
  world.run_for(10s);
  EXPECT_EQ(remove_snapshot(), "");
  restart_host(1);
  EXPECT_TRUE(eventually([&] { return recorded() == 0; }, 30s));
}

TEST_P(SnapshotReaders, PutOffItsExpiryAndTheRemovalOfItsDisk) {
  ASSERT_EQ(remove_snapshot(), "");
  pb::CreateScheduleRequest schedule;
  schedule.mutable_settings()->set_schedule("often");
  schedule.mutable_settings()->set_period_minutes(1);
  schedule.mutable_settings()->mutable_keep()->set_last(1);
  command(admin::kCreateSchedule, schedule);
  const auto all = [&] { return cluster.store().records(meta::all_snapshots()); };
  ASSERT_TRUE(eventually([&] { return !all().empty(); }, 2min));
  const std::string oldest = all().front().name();
  auto reader = read_on(1, newcomer(), "d@" + oldest);
  world.run_for(150s);
  EXPECT_THAT(run(admin::kRemoveDisks), HasSubstr("in use on host1"));
  EXPECT_EQ(all().size(), 2U);
  EXPECT_EQ(reader->read(0), 2);
  reader.reset();
  EXPECT_TRUE(eventually([&] { return all().front().name() != oldest; }, 2min));
}

TEST_P(SnapshotReaders, OpenANameOnlyOnTheHostThatItIsFor) {
  const std::string name = name_for(pb::Attachment::VM, 0, "d@s");
  EXPECT_EQ(open(0, name, newcomer())->read(0), 1);
  EXPECT_FALSE(try_open(1, name, newcomer()));
  EXPECT_THAT(refusal, HasSubstr("for another host"));

  pb::AttachRequest moving;
  moving.set_host(host(0).name());
  moving.set_for_libvirt(true);
  for (const pb::AttachRequest& request : {pb::AttachRequest(), moving})
    EXPECT_EQ(open(1, printed(admin::kAttach, request, "d@s"), newcomer())->read(0), 1);
}

// Such a manager has no view of the cluster until it has given the node time to report.
TEST_P(SnapshotReaders, GetNoNameForAllHostsFromAManagerThatHasJustStarted) {
  spare->process.kill();
  restart(*cluster.members(sim::Role::kManager)[0], [] {});
  const std::string name = name_for(pb::Attachment::VM, 0, "d@s");
  EXPECT_EQ(open(0, name, newcomer())->read(0), 1);
  EXPECT_FALSE(try_open(1, name, newcomer()));
}

}  // namespace
}  // namespace millpond::host
