// The rule of protocol/meta/vms.h, for VMs of three disks of which one is idle. The seed chooses
// how the VM is attached, the commands, the faults and their moments.
#include "protocol/admin/schedules.h"
#include "protocol/admin/tenants.h"
#include "protocol/meta/migration.h"
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

using testing::ElementsAre;

class WholeVms : public ClientsSite {
 protected:
  static constexpr std::array kDisks{"root", "data", "idle"};

  struct Side {
    size_t host = 0;
    Process process;
    std::array<std::string, 3> names{};
    std::array<std::unique_ptr<Client>, 3> drives{};
  };

  // As QEMU does, it connects again only for a request.
  bool writes(Side& side, size_t disk, uint8_t value) {
    std::unique_ptr<Client>& drive = side.drives[disk];
    for (int tries = 0; tries < 3; ++tries) {
      if (!drive || !drive->is_open())
        drive = try_open(side.host, side.names[disk], side.process->name());
      if (drive && drive->succeeds(drive->send_write(0, value))) return true;
      if (drive && drive->is_open()) break;
    }
    return false;
  }
  int disks_of(Side& side) {
    int count = 0;
    for (size_t disk = 0; disk < kDisks.size(); ++disk) count += writes(side, disk, 9) ? 1 : 0;
    return count;
  }
  Side boot(pb::Attachment::Kind kind, const char* program) {
    Side side{.process = start({.program = program})};
    for (size_t disk = 0; disk < kDisks.size(); ++disk) {
      create(kDisks[disk]);
      side.names[disk] = name_for(kind, 0, kDisks[disk]);
      EXPECT_TRUE(writes(side, disk, 0)) << refusal;
    }
    return side;
  }
  // The busy disks come back with their next requests.
  void leave_idle_disk_elsewhere(Side& side) {
    restart_host(0, 10s);
    ASSERT_TRUE(writes(side, 0, 0) && writes(side, 1, 0)) << refusal;
    ASSERT_NE(record("idle").owner(), record("root").owner());
  }
  pb::Attachment::Kind any_kind() const {
    return std::array{pb::Attachment::VM, pb::Attachment::TOOL,
                      pb::Attachment::RELAYED}[GetParam() % 3];
  }
};

class ScheduledWholeVms : public WholeVms {};
INSTANTIATE_TEST_SUITE_P(Seeds, ScheduledWholeVms, testing::Range(1, 7));

TEST_P(ScheduledWholeVms, EverySetIsOneInstant) {
  Side guest = boot(any_kind(), "kvm");
  if (GetParam() % 2 == 0) leave_idle_disk_elsewhere(guest);
  pb::CreateScheduleRequest request;
  request.mutable_settings()->set_schedule("night");
  request.mutable_settings()->set_period_minutes(1);
  request.mutable_settings()->mutable_keep()->set_last(1);
  command(admin::kCreateSchedule, request);
  std::vector<int> commits;
  cluster.store().on_commit = [&](const pb::CommitRequest& commit) {
    const auto snapshots = std::ranges::count_if(commit.puts(), [&](const pb::Entry& put) {
      return put.key().starts_with("snapshot/") && put.key().contains("/night-");
    });
    if (snapshots != 0) commits.push_back(static_cast<int>(snapshots));
  };
  while (stage.env.unix_seconds() % 60 != 59) world.run_for(100ms);
  const Time deadline = stage.env.now() + kPatience;
  for (uint8_t count = 1; commits.size() < 2 && stage.env.now() < deadline; ++count) {
    ASSERT_TRUE(writes(guest, 0, count));
    world.run_for(stage.random.between(0ms, 4ms));
    ASSERT_TRUE(writes(guest, 1, count));
  }
  world.run_for(5s);
  cluster.store().on_commit = nullptr;
  ASSERT_THAT(commits, testing::UnorderedElementsAre(1, 3)) << "the other is of the disk d";
  pb::DiskInfoRequest listing;
  listing.set_name("root");
  const std::string name = command(admin::kListSnapshots, listing).snapshots(0).name();
  const std::string snapshot = "@" + name.substr(name.find('@') + 1);
  const auto ahead = static_cast<uint8_t>(open(2, "root" + snapshot)->read(0) -
                                          open(2, "data" + snapshot)->read(0));
  EXPECT_LE(ahead, 1);
}

// Three VMs of two tenants are behind one proxy, and one has no room for another snapshot.
class ScheduledHiddenVms : public WholeVms {
 protected:
  ScheduledHiddenVms() {
    pb::TenantRequest tenant;
    tenant.set_name("acme");
    tenant.mutable_quota()->set_snapshots_per_disk(1);
    command(admin::kCreateTenant, tenant);
    for (const char* disk : {"acme:full", "acme:other", "own"}) {
      create(disk);
      drives.push_back(open(0, name_with_token(0, disk), proxy->name()));
    }
    snapshot("acme:full@s");
    pb::CreateScheduleRequest request;
    request.mutable_settings()->set_schedule("night");
    request.mutable_settings()->set_period_minutes(1);
    request.mutable_settings()->mutable_keep()->set_last(1);
    command(admin::kCreateSchedule, request);
    world.run_for(90s);
  }
  bool has_snapshot(const char* disk) {
    pb::DiskInfoRequest listing;
    listing.set_name(disk);
    return command(admin::kListSnapshots, listing).snapshots_size() != 0;
  }

  Process proxy = start({.program = "ssh"});
  std::vector<std::unique_ptr<Client>> drives;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ScheduledHiddenVms, testing::Values(1));

TEST_P(ScheduledHiddenVms, ADiskThatFailsStopsNoOtherTenants) { EXPECT_TRUE(has_snapshot("own")); }

TEST_P(ScheduledHiddenVms, NorShouldItStopAnotherVmOfItsTenant) {
  expect_to_fail("the other VM has its snapshot", has_snapshot("acme:other"));
}

class MigratingWholeVms : public WholeVms {
 protected:
  Side prepare(const char* program, bool in_one_command) {
    Side next{.host = 1, .process = start({.program = program})};
    pb::MigrateRequest request;
    request.set_host(host(1).name());
    if (in_one_command) {
      for (const char* disk : kDisks) request.add_names(disk);
      const pb::Outcomes outcomes = command(admin::kMigrate, request);
      for (int disk = 0; disk < 3; ++disk) next.names[disk] = outcomes.outcomes(disk).export_name();
    } else {
      for (const int disk : {2, 0, 1})
        next.names[disk] = printed(admin::kMigrate, request, kDisks[disk]);
    }
    for (size_t disk = 0; disk < kDisks.size(); ++disk)
      next.drives[disk] = open(1, next.names[disk], next.process->name());
    return next;
  }
  Task<> cancel(Duration delay, std::vector<std::string> names, std::optional<pb::Outcomes>& said) {
    co_await stage.env.sleep(delay);
    pb::MigrateRequest request;
    request.mutable_names()->Assign(names.begin(), names.end());
    said = co_await stage.admin.call(admin::kMigrate, request);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, MigratingWholeVms, testing::Range(1, 37));

// The migration fails at its very end: the destination runs, and the source is resumed.
TEST_P(MigratingWholeVms, OneProcessHasAllThree) {
  sim::Random& random = stage.random;
  const bool is_hidden = any_kind() == pb::Attachment::RELAYED && random.chance(0.5);
  const char* program = is_hidden ? "socat" : "kvm";
  Side source = boot(any_kind(), program);
  if (random.chance(0.4)) leave_idle_disk_elsewhere(source);
  Side next = prepare(program, is_hidden || random.chance(0.5));

  cluster.store().latency = {2ms, 8ms};
  const int fault = GetParam() / 3 % 4;
  if (fault == 1) cluster.store().lost_reply_rate = 0.3;
  TaskGroup people(stage.env);
  std::optional<pb::Outcomes> said;
  const bool cancels = random.chance(0.7);
  if (cancels) {
    std::vector<std::string> names{"data"};
    if (random.chance(0.5)) names.assign(kDisks.begin(), kDisks.end());
    people.spawn(cancel(random.between(0ms, 300ms), names, said));
  }
  world.run_for(random.between(0ms, 150ms));
  const Client::Ticket first = next.drives[0]->send_write(1, 7);
  if (fault >= 2) {
    world.run_for(random.between(0ms, 60ms));
    restart_host(0, fault == 2 ? 0s : 10s);
  }
  const bool has_written = next.drives[0]->succeeds(first);
  // It must end while the fault lasts, though each lost reply costs it 2 s.
  ASSERT_TRUE(eventually([&] { return !cancels || said; }, fault == 1 ? 2min : kPatience));
  cluster.store().lost_reply_rate = 0;

  const int sources = disks_of(source);
  const int nexts = disks_of(next);
  const std::array in_the_end{disks_of(source), disks_of(next)};
  EXPECT_THAT(in_the_end, testing::AnyOf(ElementsAre(3, 0), ElementsAre(0, 3)));
  EXPECT_EQ(nexts, in_the_end[1]);
  EXPECT_THAT(sources, testing::AnyOf(0, 3));
  if (has_written) EXPECT_EQ(sources, 0) << "the source has written since the destination did";
  for (const pb::Outcome& outcome : said.value_or(pb::Outcomes()).outcomes())
    EXPECT_EQ(outcome.code() == 0, nexts == 0) << outcome.error();
}

class OtherVms : public MigratingWholeVms {};
INSTANTIATE_TEST_SUITE_P(Seeds, OtherVms, kSeeds);

TEST_P(OtherVms, StayThoughOneCommandHasNamedTheirDisksToo) {
  Side source = boot(pb::Attachment::VM, "kvm");
  pb::MigrateRequest request;
  request.set_host(host(1).name());
  for (const char* disk : {"d", "root"}) request.add_names(disk);
  const pb::Outcomes outcomes = command(admin::kMigrate, request);
  const auto roots_next = open(1, outcomes.outcomes(1).export_name(), newcomer());
  open(1, outcomes.outcomes(0).export_name(), newcomer())->write(0, 3);
  EXPECT_EQ(disks_of(source), 3);
  EXPECT_EQ(run(admin::kMigrate, {}, "root"), "");
}

class WholeVmsMovedUnaided : public MigratingWholeVms {};
INSTANTIATE_TEST_SUITE_P(Seeds, WholeVmsMovedUnaided, testing::Range(1, 4));

// The commit is the destination's, in place of a source's host of 0.9.0, which hears nothing of it.
TEST_P(WholeVmsMovedUnaided, ADriveThatReconnectsTakesItsDiskFromTheSource) {
  Side source = boot(any_kind(), "kvm");
  Side next = prepare("kvm", true);
  restart_host(1, 0s);
  pb::Disk moved = record("data");
  meta::finish_migration(moved, moved.migration().id(), {}, false);
  meta::Transaction transaction({stage.env, cluster.store()});
  transaction.put(meta::disks() / moved.id(), moved);
  ASSERT_TRUE(world.run(stage.process, transaction.commit()));
  EXPECT_TRUE(writes(next, 1, 7)) << refusal;
  EXPECT_FALSE(writes(source, 1, 8));
}

}  // namespace
}  // namespace millpond::host
