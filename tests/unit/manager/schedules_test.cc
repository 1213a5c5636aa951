// Schedules, on managers that die, freeze and have their clocks set.
#include "protocol/admin/schedules.h"

#include <gmock/gmock.h>

#include "protocol/admin/audit.h"
#include "protocol/admin/backups.h"
#include "protocol/admin/labels.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/tenants.h"
#include "protocol/meta/labels.h"
#include "protocol/meta/retention.h"
#include "protocol/meta/standby.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Scheduling : public Site {
 protected:
  static constexpr std::array kManagers{"m0", "m1"};

  Scheduling() {
    start(kManagers.size(), 3, 1);
    ask(admin::kCreateTenant, about<pb::TenantRequest>("acme"));
    world.run_for(1s * (61 - (now() % 60)));
    first_minute_ = now() - (now() % 60);
    settings.set_schedule("s");
    settings.set_period_minutes(1);
    settings.mutable_keep()->set_last(2);
    store.on_commit = [this](const pb::CommitRequest& commit) {
      for (const pb::Entry& put : commit.puts()) {
        if (put.key().starts_with("snapshot/") && put.key().contains("/s-")) ++taken;
      }
    };
  }

  int64_t now() { return process("operator").env().unix_seconds(); }
  // To the middle of that minute of the test.
  void run_to(int64_t minute) { world.run_for(1s * (first_minute_ + 60 * minute + 30 - now())); }
  std::string at(int64_t minute) const {
    return meta::scheduled_name("s", first_minute_ + 60 * minute);
  }
  void make() { ask(admin::kCreateSchedule, request); }
  void step_clocks(Duration by) {
    for (const char* name : kManagers) process(name).clock_lead += by;
  }
  void limit_snapshots(uint32_t count) {
    auto limit = about<pb::TenantRequest>("acme");
    limit.mutable_quota()->set_snapshots_per_disk(count);
    ask(admin::kSetTenant, limit);
  }
  static pb::RemoveScheduleRequest removal(bool with_snapshots) {
    pb::RemoveScheduleRequest removal;
    removal.set_schedule("s");
    removal.set_with_snapshots(with_snapshots);
    return removal;
  }
  void change(const std::function<void(meta::Transaction&)>& fill) {
    meta::Transaction transaction({process("operator").env(), store});
    fill(transaction);
    ASSERT_TRUE(world.run(process("operator"), transaction.commit()));
  }
  // As the manager that runs them would. These managers have no bucket.
  void finish_backups() {
    for (const pb::BackupJob& job : records(meta::backup_jobs())) {
      pb::DiskBackup last;
      last.set_disk(job.disk());
      last.set_layer(job.layer());
      last.set_created(job.created());
      change([&](meta::Transaction& transaction) {
        transaction.erase(meta::backup_jobs() / job.layer());
        transaction.put(meta::last_backups() / job.disk(), last);
      });
    }
  }

  std::vector<std::string> snapshots_of(const pb::Disk& record) const {
    std::vector<std::string> names;
    for (const auto& each : records(meta::snapshots(record.id()))) names.push_back(each.name());
    return names;
  }
  std::vector<std::string> snapshots_of(const std::string& name) const {
    return snapshots_of(disk(name));
  }
  std::string warning(std::string_view about) {
    const pb::ClusterStatus status = ask(admin::kStatus);
    for (const pb::Problem& problem : status.problems()) {
      if (problem.what().contains(about)) return problem.what() + ": " + problem.why();
    }
    return "";
  }

  pb::CreateScheduleRequest request;
  pb::ScheduleSettings& settings = *request.mutable_settings();
  int taken = 0;

 private:
  int64_t first_minute_ = 0;
};

TEST_F(Scheduling, EachDiskGetsOneForEachTimeThoughManagersDieAndFreezeInTheRuns) {
  constexpr int kDisks = 300;
  desktops(kDisks - 1);
  make();
  for (int minute = 1; minute <= 4; ++minute) {
    world.run_until([&] { return taken > (minute - 1) * kDisks + 100; });
    const std::string victim = kManagers[minute % 2];
    minute <= 2 ? process(victim).kill() : process(victim).pause();
    run_to(minute);
    EXPECT_EQ(taken, minute * kDisks);
    minute <= 2 ? start_manager(victim) : process(victim).resume();
  }
  run_to(5);
  EXPECT_EQ(taken, 5 * kDisks);
  EXPECT_EQ(records(meta::all_snapshots()).size(), 2 * kDisks + 1);
  EXPECT_THAT(snapshots_of("desk-0123"), ElementsAre(at(4), at(5)));
  EXPECT_EQ(warning("schedule"), "");
}

TEST_F(Scheduling, AfterAnOutageThereIsOneLateRunAndWhatWasRemovedIsNotTakenAgain) {
  create("a");
  settings.set_period_minutes(1);
  settings.mutable_keep()->set_last(9);
  make();
  run_to(1);
  for (const char* name : kManagers) process(name).kill();
  run_to(6);
  for (const char* name : kManagers) start_manager(name);
  world.run_until([&] { return taken == 2; });
  EXPECT_THAT(snapshots_of("a"), ElementsAre(at(1), at(6)));
  admin::require_success(ask(admin::kRemoveSnapshots, about<pb::RemoveRequest>("a@" + at(6))));
  run_to(7);
  EXPECT_THAT(snapshots_of("a"), ElementsAre(at(1), at(7)));
}

TEST_F(Scheduling, GoesOnAfterTheClockWasAYearAheadAndRepeatsNothingAfterASmallStepBack) {
  constexpr int64_t kYear = int64_t{365} * 24 * 60;
  create("a");
  settings.mutable_keep()->set_last(3);
  make();
  run_to(2);
  step_clocks(kYear * 1min);
  world.run_for(15s);
  step_clocks(-kYear * 1min);
  run_to(4);
  EXPECT_THAT(snapshots_of("a"), ElementsAre(at(2), at(3), at(4), at(kYear + 2)));
  create("b");
  step_clocks(-2min);
  run_to(7);
  EXPECT_THAT(snapshots_of("b"), ElementsAre(at(5)));
}

TEST_F(Scheduling, RetentionSparesOthersAndTheProtectedClonedAndOffered) {
  create("a");
  snapshot("a@" + at(0));
  settings.mutable_keep()->set_last(1);
  make();
  run_to(1);
  auto protection = about<pb::ProtectRequest>("a@" + at(1));
  protection.set_is_protected(true);
  admin::require_success(ask(admin::kProtect, protection));
  run_to(2);
  auto clone = about<pb::CloneRequest>("twin");
  clone.set_snapshot("a@" + at(2));
  ask(admin::kClone, clone);
  run_to(3);
  auto offer = about<pb::OfferRequest>("a@" + at(3));
  offer.set_all(true);
  ask(admin::kOffer, offer);
  run_to(5);
  EXPECT_THAT(snapshots_of("a"), ElementsAre(at(0), at(1), at(2), at(3), at(5)));
  protection.set_is_protected(false);
  ask(admin::kProtect, protection);
  run_to(6);
  EXPECT_THAT(snapshots_of("a"), ElementsAre(at(0), at(2), at(3), at(6)));
}

TEST_F(Scheduling, ChoosesByTenantAndLabelAndLeavesTheTrashAlone) {
  pb::LabelRequest labelling;
  meta::parse_labels("tier=gold", *labelling.mutable_labels());
  for (const char* name : {"gold", "acme:gold", "acme:trashed"})
    create(*labelling.add_names() = name);
  create("acme:plain");
  admin::require_success(ask(admin::kLabel, labelling));
  pb::TrashTimeRequest trash;
  trash.set_keep_seconds(3600);
  ask(admin::kSetTrashTime, trash);
  settings.set_tenant("acme");
  *settings.mutable_selector() = labelling.labels();
  make();
  run_to(2);
  const pb::Disk trashed = disk("acme:trashed");
  admin::require_success(ask(admin::kRemoveDisks, about<pb::RemoveRequest>("acme:trashed")));
  run_to(4);
  EXPECT_THAT(snapshots_of("acme:gold"), ElementsAre(at(3), at(4)));
  EXPECT_THAT(snapshots_of(trashed), ElementsAre(at(1), at(2)));
  EXPECT_EQ(taken, 6);
  ask(admin::kPurgeFromTrash, about<pb::TrashRequest>("acme:trashed"));
  EXPECT_THAT(snapshots_of(trashed), IsEmpty());
}

TEST_F(Scheduling, ADiskOverItsQuotaHoldsUpNoOtherIsNamedAndIsTriedAgain) {
  limit_snapshots(2);
  for (const char* name : {"acme:a", "acme:b"}) create(name);
  for (const char* name : {"acme:a@x", "acme:a@y"}) snapshot(name);
  settings.set_tenant("acme");
  EXPECT_EQ(refusal(admin::kCreateSchedule, request), Code::kOverQuota);
  settings.mutable_keep()->set_last(1);
  settings.set_period_minutes(60);
  settings.set_offset_minutes((now() / 60 + 1) % 60);
  make();
  run_to(1);
  EXPECT_THAT(snapshots_of("acme:b"), ElementsAre(at(1)));
  EXPECT_THAT(warning("schedule"), HasSubstr("acme:s fails for disk acme:a: disk acme:a has 2"));
  ask(admin::kRemoveSnapshots, about<pb::RemoveRequest>("acme:a@x"));
  create("acme:later");
  run_to(2);
  EXPECT_THAT(snapshots_of("acme:a"), ElementsAre(at(1), "y"));
  EXPECT_EQ(taken, 2);
  EXPECT_EQ(warning("schedule"), "");
}

TEST_F(Scheduling, ItsSnapshotsGoWithTheirDiskUnlessOneIsProtected) {
  create("a");
  make();
  run_to(2);
  auto protection = about<pb::ProtectRequest>("a@" + at(2));
  for (const bool is_protected : {true, false}) {
    protection.set_is_protected(is_protected);
    ask(admin::kProtect, protection);
    ask(admin::kRemoveDisks, about<pb::RemoveRequest>("a"));
    EXPECT_EQ(records(meta::disks()).size(), is_protected ? 1 : 0);
    EXPECT_EQ(records(meta::all_snapshots()).size(), is_protected ? 2 : 0);
  }
}

TEST_F(Scheduling, ItsRemovalStopsARun) {
  desktops(1500);
  make();
  world.run_until([&] { return taken > 50; });
  ask(admin::kRemoveSchedule, removal(true));
  run_to(2);
  EXPECT_LT(taken, 1500);
  EXPECT_EQ(records(meta::all_snapshots()).size(), 1);
  EXPECT_EQ(refusal(admin::kRemoveSchedule, removal(false)), Code::kNotFound);
}

TEST_F(Scheduling, ALongerRetentionHoldsEvenForARunThatIsUnderWay) {
  desktops(1500);
  settings.mutable_keep()->set_last(1);
  make();
  world.run_until([&] { return taken > 1550; });
  settings.mutable_keep()->set_last(2);
  EXPECT_EQ(refusal(admin::kCreateSchedule, request), Code::kExists);
  request.set_replace(true);
  make();
  run_to(2);
  EXPECT_EQ(records(meta::all_snapshots()).size(), 2 * 1501 + 1);
}

TEST_F(Scheduling, ATenantsAreInItsAuditLogAndGoWithIt) {
  settings.set_tenant("acme");
  make();
  settings.clear_tenant();
  EXPECT_EQ(refusal(admin::kCreateSchedule, request), Code::kExists);
  settings.set_schedule("all");
  make();
  run_to(1);
  pb::AuditQuery query;
  query.set_tenant("acme");
  const pb::AuditReply log = ask(admin::kReadAuditLog, query);
  std::vector<std::string> operations;
  for (const pb::AuditEntry& entry : log.entries()) operations.push_back(entry.operation());
  EXPECT_THAT(operations, ElementsAre("tenant create", "schedule create", "schedule run"));
  ask(admin::kRemoveTenant, about<pb::RemoveTenantRequest>("acme"));
  EXPECT_THAT(records(meta::schedules("acme")), IsEmpty());
  EXPECT_EQ(ask(admin::kListSchedules).schedules_size(), 1);
}

TEST_F(Scheduling, ABackupThatHangsKeepsOneSnapshotAndItsBaseAndIsCalledLate) {
  create("a");
  settings.mutable_keep()->set_last(1);
  settings.mutable_keep_backups();
  make();
  run_to(1);
  finish_backups();
  run_to(3);
  EXPECT_NEAR(ask(admin::kDiskInfo, about<pb::DiskInfoRequest>("a")).lag_seconds(), 150, 3);
  EXPECT_NEAR(ask(admin::kStatus).backup().worst(0).lag_seconds(), 150, 3);
  EXPECT_EQ(warning("is late"), "");
  run_to(12);
  EXPECT_THAT(snapshots_of("a"), ElementsAre(at(1), at(2), at(12)));
  EXPECT_EQ(warning("is late"), "the backup is late for disk a: the lag of a is 11 min");
  finish_backups();
  world.run_until([&] { return !records(meta::backup_jobs()).empty(); });
  const std::string base = records(meta::backup_jobs()).front().snapshot();
  finish_backups();
  run_to(13);
  EXPECT_THAT(snapshots_of("a"), testing::Each(testing::AnyOf(base, at(13))));
  EXPECT_EQ(warning("is late"), "");
}

TEST_F(Scheduling, ACopyGetsNoBackupAndIsNamed) {
  create("a");
  pb::Disk disk = records(meta::disks()).front();
  disk.add_ancestry()->set_site(9);
  pb::DiskNotice notice;
  notice.set_generation(1);
  change([&](meta::Transaction& transaction) {
    transaction.put(meta::disks() / disk.id(), disk);
    transaction.put(meta::disk_notices() / disk.id(), notice);
  });
  settings.mutable_keep_backups();
  make();
  run_to(1);
  EXPECT_THAT(records(meta::backup_jobs()), IsEmpty());
  EXPECT_THAT(ask(admin::kStatus).SerializeAsString(), HasSubstr("--take-over"));
}

TEST_F(Scheduling, AStandbyGetsNoSnapshotAndShowsItsLag) {
  create("acme:a");
  pb::Disk standby = disk("acme:a");
  standby.mutable_standby()->set_created(now() - 500);
  pb::Following following;
  following.set_tenant("acme");
  change([&](meta::Transaction& transaction) {
    transaction.put(meta::disks() / standby.id(), standby);
    transaction.put(meta::followings() / "acme", following);
  });
  make();
  world.run_for(100s);
  EXPECT_EQ(taken, 0);
  EXPECT_EQ(warning("schedule"), "");
  EXPECT_NEAR(ask(admin::kStatus).standby().longest_lag_seconds(), 600, 3);
  EXPECT_NEAR(ask(admin::kListDisks).disks(0).lag_seconds(), 600, 3);
}

}  // namespace
}  // namespace millpond::manager
