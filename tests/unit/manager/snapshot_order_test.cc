// The order in which a disk's snapshots are listed.
#include <gmock/gmock.h>

#include "protocol/admin/methods.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class SnapshotOrder : public Site {
 protected:
  SnapshotOrder() {
    start(1, 3, 1);
    create("d");
    for (const char* path : {"d@mon", "d@tue", "d@wed", "d@thu"}) {
      snapshot(path);
      world.run_for(2s);
    }
  }

  void rewrite(const std::string& name, const std::function<void(pb::Snapshot&)>& change) {
    const auto all = meta::snapshots(disk("d").id());
    std::vector<pb::Snapshot> snapshots = records(all);
    pb::Snapshot& record = *std::ranges::find(snapshots, name, &pb::Snapshot::name);
    change(record);
    world.run(process("operator"), put(all / name, record));
  }
  std::vector<std::string> listed() {
    const pb::SnapshotList list = ask(admin::kListSnapshots, about<pb::DiskInfoRequest>("d"));
    std::vector<std::string> names;
    for (const pb::SnapshotInfo& each : list.snapshots()) names.push_back(each.name());
    return names;
  }

 private:
  Task<> put(meta::Key<pb::Snapshot> key, pb::Snapshot record) {
    const meta::Client meta{process("operator").env(), store};
    meta::Reader reader(meta);
    meta::Transaction transaction(meta);
    transaction.expect(key, (co_await reader.get(key))->revision);
    transaction.put(key, record);
    co_await transaction.commit();
  }
};

TEST_F(SnapshotOrder, OutlastsChangesToRecordsAndClocksThatDisagree) {
  rewrite("mon", [](pb::Snapshot& record) { record.set_created(record.created() + 3600); });
  EXPECT_THAT(listed(), testing::ElementsAre("mon", "tue", "wed", "thu"));
}

TEST_F(SnapshotOrder, GoesByDateForThoseOfOlderReleases) {
  for (const char* name : {"wed", "mon"}) rewrite(name, &pb::Snapshot::clear_number);
  EXPECT_THAT(listed(), testing::ElementsAre("mon", "tue", "wed", "thu"));
}

}  // namespace
}  // namespace millpond::manager
