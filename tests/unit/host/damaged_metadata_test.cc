// The store gives records that nobody wrote, or has lost some.
#include <gmock/gmock.h>

#include "protocol/meta/client.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class DamagedMetadata : public Site {
 protected:
  using Copy = sim::MemoryStore::Copy;

  DamagedMetadata() {
    client->write(0, 1);
    snapshot("d@s");
    client->write(1, 2);
  }
  void let_go() {
    client->say_goodbye();
    detach();
  }
  void restart_all_after(const std::function<void(Copy&)>& change) {
    world.run_for(3s);
    Copy copy = cluster.store().save();
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    change(copy);
    cluster.store().put_back(std::move(copy));
    for (sim::Member* member : cluster.members()) cluster.start(*member);
  }
  static void remove_checksums(Copy& copy) {
    for (auto& [key, history] : copy.keys) {
      for (auto& version : history) {
        if (!version.value) continue;
        pb::Entry entry;
        entry.set_key(key);
        entry.set_value(*version.value);
        meta::remove_checksum(entry);
        version.value = entry.value();
      }
    }
  }
  std::vector<std::string> keys_without_checksum() {
    pb::ReadRequest request;
    *request.add_ranges() = meta::prefix_range("");
    const pb::ReadReply reply = cluster.store().read_now(request);
    std::vector<std::string> keys;
    for (const pb::Entry& entry : reply.results(0).entries()) {
      if (!meta::has_checksum(entry)) keys.push_back(entry.key());
    }
    return keys;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DamagedMetadata, kSeeds);

TEST_P(DamagedMetadata, AChangedRecordIsNotServed) {
  let_go();
  const std::string key = (meta::disks() / record().id()).text;
  restart_all_after([&](Copy& copy) {
    std::string& value = *copy.keys.at(key).back().value;
    const std::string name_field{0x12, 1, 'd'};
    value[value.find(name_field) + 2] = 'e';
  });
  const auto listed = try_command(admin::kListDisks, {});
  ASSERT_FALSE(listed);
  EXPECT_THAT(listed.error().what(), testing::HasSubstr(key + " is damaged"));
  EXPECT_EQ(try_reconnect(0), nullptr);
}

TEST_P(DamagedMetadata, NothingIsDeletedWhileALayerIsMissing) {
  let_go();
  const std::string key = (meta::layers() / record().layer()).text;
  sim::MemoryStore::History lost;
  restart_all_after([&](Copy& copy) { lost = copy.keys.extract(key).mapped(); });
  world.run_for(2min);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.DebugString(), testing::HasSubstr(key));

  restart_all_after([&](Copy& copy) { copy.keys[key] = lost; });
  world.run_for(5s);
  client = open(0);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 2);
}

TEST_P(DamagedMetadata, RecordsOfEarlierReleasesGainChecksums) {
  create("idle");
  let_go();
  restart_all_after(remove_checksums);
  world.run_for(3s);
  client = open(0);
  world.run_for(20s);
  client->write(2, 3);
  snapshot("d@later");
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(2), 3);
  let_go();
  EXPECT_THAT(keys_without_checksum(), testing::IsEmpty());
}

}  // namespace
}  // namespace millpond::host
