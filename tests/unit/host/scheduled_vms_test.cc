// A schedule's snapshots of the disks of one VM.
#include "protocol/admin/backups.h"
#include "protocol/admin/schedules.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

using testing::UnorderedElementsAre;

class ScheduledVms : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, ScheduledVms, kSeeds);

TEST_P(ScheduledVms, HaveOneInstantForTheirDisksAndGetItThoughTheirGuestsCannotBeFrozen) {
  create("log");
  create("anothers");
  const auto log = open(0, name_for(pb::Attachment::VM, 0, "log"), vm->name());
  const auto another = open(0, name_for(pb::Attachment::VM, 0, "anothers"), newcomer());
  another->write(0, 1);
  std::vector<int> commits;
  cluster.store().on_commit = [&](const pb::CommitRequest& commit) {
    const auto snapshots = std::ranges::count_if(commit.puts(), [](const pb::Entry& put) {
      return put.key().starts_with("snapshot/") && put.key().contains("/night-");
    });
    if (snapshots != 0) commits.push_back(static_cast<int>(snapshots));
  };
  pb::CreateScheduleRequest request;
  request.mutable_settings()->set_schedule("night");
  request.mutable_settings()->set_period_minutes(1);
  request.mutable_settings()->mutable_keep()->set_last(1);
  request.mutable_settings()->set_freezes(true);
  command(admin::kCreateSchedule, request);
  const auto last_run = [&] { return command(admin::kListSchedules, {}).schedules(0).run(); };
  const auto await_run = [&] {
    const int64_t due = last_run().due();
    for (int second = 0; second < 90 && last_run().due() == due; ++second) world.run_for(1s);
  };
  await_run();
  EXPECT_THAT(commits, UnorderedElementsAre(1, 2));
  EXPECT_EQ(last_run().failed_disks(), 0);
  EXPECT_EQ(last_run().unfrozen_disks(), 3);
  log->write(0, 1);
  await_run();
  pb::DiskInfoRequest listing;
  listing.set_name("log");
  EXPECT_EQ(command(admin::kListSnapshots, listing).snapshots_size(), 1) << "the first has expired";
  cluster.store().on_commit = nullptr;
}

TEST_P(ScheduledVms, AreBackedUpInStepUnlessOneIsFailing) {
  create("log");
  const auto log = open(0, name_for(pb::Attachment::VM, 0, "log"), vm->name());
  log->write(0, 1);
  pb::CreateScheduleRequest request;
  request.mutable_settings()->set_schedule("night");
  request.mutable_settings()->set_period_minutes(1);
  request.mutable_settings()->mutable_keep()->set_last(1);
  request.mutable_settings()->mutable_keep_backups();
  command(admin::kCreateSchedule, request);
  const auto jobs = [&] { return cluster.store().records(meta::backup_jobs()); };
  world.run_for(70s);
  std::vector<pb::BackupJob> first = jobs();
  ASSERT_EQ(first.size(), 2U);
  ASSERT_EQ(first[0].mates_size(), 1);
  EXPECT_EQ(first[0].mates(0).disk(), first[1].disk());

  const auto change = [&](const std::function<void(meta::Transaction&)>& fill) {
    meta::Transaction transaction({manager().env(), cluster.store()});
    fill(transaction);
    ASSERT_TRUE(world.run(manager(), transaction.commit()));
  };
  change([&](meta::Transaction& each) { each.erase(meta::backup_jobs() / first[0].layer()); });
  world.run_for(70s);
  EXPECT_EQ(jobs().size(), 1U);
  first[1].set_trouble("a block cannot be read");
  change(
      [&](meta::Transaction& each) { each.put(meta::backup_jobs() / first[1].layer(), first[1]); });
  world.run_for(70s);
  EXPECT_EQ(jobs().size(), 2U);
}

}  // namespace
}  // namespace millpond::host
