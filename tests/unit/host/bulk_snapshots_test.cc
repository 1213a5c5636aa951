// A snapshot of each of many attached disks, while a host fails.
#include <gmock/gmock.h>

#include "protocol/admin/bulk.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

// Each host has four disks, whose first block holds 1.
class BulkSnapshots : public Site {
 protected:
  static constexpr int kDisks = 12;

  BulkSnapshots() {
    for (int i = 0; i < kDisks; ++i) {
      create(name_of(i));
      guests.emplace_back(open(i % 3, name_of(i)))->write(0, 1);
    }
    request.set_snapshot("s");
    request.mutable_disks()->set_prefix("vm");
  }

  static std::string name_of(int index) { return fmt::format("vm{:02}", index); }
  size_t taken() { return cluster.store().records(meta::all_snapshots()).size(); }

  std::vector<std::unique_ptr<Client>> guests;
  pb::EachDiskRequest request;
};

TEST_P(BulkSnapshots, FollowTheDisksOfAHostThatFreezes) {
  host(1).pause();
  admin::require_success(command(admin::kSnapshotEach, request));
  guests[0]->write(0, 2);
  for (int i = 0; i < kDisks; ++i) EXPECT_EQ(open(2, name_of(i) + "@s")->read(0), 1) << i;
}

TEST_P(BulkSnapshots, AreNotTakenLaterByAHostThatGaveNoAnswer) {
  const auto eras = [this] { return cluster.store().records(meta::Prefix<pb::Era>{"era"}).size(); };
  ASSERT_EQ(eras(), 0);
  wires.cut(manager(), host(1));
  const pb::Outcomes outcomes = unwrap(try_command(admin::kSnapshotEach, request));
  for (int i = 0; i < kDisks; ++i) EXPECT_EQ(outcomes.outcomes(i).code() == 0, i % 3 != 1) << i;
  EXPECT_EQ(eras(), 1);
  wires.heal_all();
  world.run_for(10s);
  EXPECT_EQ(taken(), 8);
  request.set_skip_existing(true);
  admin::require_success(command(admin::kSnapshotEach, request));
  EXPECT_EQ(taken(), kDisks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BulkSnapshots, kSeeds);

}  // namespace
}  // namespace millpond::host
