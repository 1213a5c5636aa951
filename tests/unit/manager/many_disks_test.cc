// Commands for many disks, and about one among many.
#include <gmock/gmock.h>

#include "protocol/admin/bulk.h"
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

class ManyDisks : public Site {
 protected:
  ManyDisks() { start(2, 3, 2); }

  static pb::EachDiskRequest each(const std::string& snapshot, const std::string& prefix = "") {
    pb::EachDiskRequest request;
    request.set_snapshot(snapshot);
    request.mutable_disks()->set_prefix(prefix);
    request.mutable_disks()->set_all(prefix.empty());
    return request;
  }
  static ptrdiff_t with_code(const pb::Outcomes& outcomes, std::optional<Code> code) {
    return std::ranges::count(outcomes.outcomes(), code ? static_cast<uint32_t>(*code) : 0,
                              &pb::Outcome::code);
  }
  ptrdiff_t snapshots_named(const std::string& name) const {
    return std::ranges::count(records(meta::all_snapshots()), name, &pb::Snapshot::name);
  }
};

TEST_F(ManyDisks, AQuestionAboutOneScansNothingAndSeesTheLatestChange) {
  desktops(600);
  admin::require_success(ask(admin::kSnapshotEach, each("mon", "desk-")));
  world.run_for(10s);
  const ProbeCount scans("meta.long_listing");
  auto request = about<pb::DiskInfoRequest>("desk-0007");
  request.set_freed(true);
  snapshot("desk-0007@tue");
  auto clone = about<pb::CloneRequest>("twin");
  clone.set_snapshot("desk-0007@tue");
  ask(admin::kClone, clone);
  const pb::SnapshotList list = ask(admin::kListSnapshots, request);
  ASSERT_EQ(list.snapshots_size(), 2);
  EXPECT_EQ(list.snapshots(0).clones(), 0);
  EXPECT_EQ(list.snapshots(1).clones(), 1);
  EXPECT_TRUE(list.snapshots(1).has_exclusive_bytes());
  EXPECT_EQ(ask(admin::kDiskInfo, request).snapshots(), 2);
  pb::ListDisksRequest page;
  page.set_limit(10);
  EXPECT_EQ(ask(admin::kListDisks, page).disks(9).parent(), "golden@v1");
  EXPECT_EQ(scans(), 0);
}

TEST_F(ManyDisks, PagesMakeUpTheWholeListing) {
  const std::vector<std::string> names = desktops(520);
  create("a");
  for (const uint32_t limit : {0, 130, 519, 520, 521}) {
    pb::ListDisksRequest request;
    request.set_prefix("desk-");
    request.set_limit(limit);
    std::vector<std::string> listed;
    for (bool more = true; more; request.set_after(listed.back())) {
      const pb::DiskList page = ask(admin::kListDisks, request);
      ASSERT_FALSE(page.disks().empty()) << limit;
      ASSERT_TRUE(limit == 0 || std::cmp_less_equal(page.disks_size(), limit));
      for (const pb::DiskInfo& info : page.disks()) listed.push_back(info.name());
      more = page.more();
    }
    EXPECT_EQ(listed, names) << limit;
  }
}

TEST_F(ManyDisks, EachGetsOneSnapshotThoughAManagerDiesAndItTakesLong) {
  desktops(5000);
  world.after(1s, [&] { process("m0").kill(); });
  world.after(1500ms, [&] { start_manager("m0"); });
  world.after(2s, [&] { process("m1").kill(); });
  const ProbeCount late("manager.cut_too_late");
  EXPECT_EQ(with_code(ask(admin::kSnapshotEach, each("mon", "desk-")), std::nullopt), 5000);
  EXPECT_EQ(snapshots_named("mon"), 5000);
  EXPECT_EQ(late(), 0);
}

TEST_F(ManyDisks, ASecondCommandTakesOnlyWhatIsMissing) {
  desktops(20);
  admin::require_success(ask(admin::kSnapshotEach, each("mon", "desk-000")));
  const LayerId top = disk("desk-0001").layer();
  const pb::Outcomes again = ask(admin::kSnapshotEach, each("mon", "desk-"));
  EXPECT_EQ(with_code(again, Code::kExists), 9);
  EXPECT_EQ(with_code(again, std::nullopt), 11);
  pb::EachDiskRequest skipping = each("mon");
  skipping.set_skip_existing(true);
  EXPECT_EQ(with_code(ask(admin::kSnapshotEach, skipping), std::nullopt), 21);
  EXPECT_EQ(disk("desk-0001").layer(), top);

  EXPECT_EQ(with_code(ask(admin::kRemoveFromEach, each("mon", "desk-001")), std::nullopt), 10);
  EXPECT_EQ(ask(admin::kRemoveFromEach, each("mon")).outcomes_size(), 11);
  EXPECT_EQ(snapshots_named("mon"), 0);
  EXPECT_EQ(snapshots_named("v1"), 1);
}

TEST_F(ManyDisks, ABadChoiceIsRefusedAndAnImportsDiskIsNotChosen) {
  create("a");
  auto staged = about<pb::CreateDiskRequest>("staged");
  staged.set_size(kMiB);
  staged.set_temporary(true);
  ask(admin::kCreateDisk, staged);
  EXPECT_EQ(refusal(admin::kSnapshotEach, each("a b")), Code::kInvalid);
  EXPECT_EQ(refusal(admin::kSnapshotEach, each("mon", "typo")), Code::kNotFound);
  pb::EachDiskRequest request = each("mon");
  request.mutable_disks()->add_names("missing");
  EXPECT_EQ(refusal(admin::kRemoveFromEach, request), Code::kInvalid);
  request.mutable_disks()->clear_all();
  EXPECT_EQ(with_code(ask(admin::kSnapshotEach, request), Code::kNotFound), 1);
  EXPECT_EQ(with_code(ask(admin::kRemoveFromEach, request), Code::kNotFound), 1);
  request.clear_disks();
  EXPECT_EQ(refusal(admin::kRemoveFromEach, request), Code::kInvalid);
  EXPECT_EQ(ask(admin::kSnapshotEach, each("mon")).outcomes_size(), 1);
}

}  // namespace
}  // namespace millpond::manager
