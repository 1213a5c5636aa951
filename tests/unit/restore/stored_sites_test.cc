// A bucket of 0.9.0 from the midst of failing back: see tests/fixtures/make_bucket_fixture.py.
#include <filesystem>
#include <fstream>

#include "runtime/os/files.h"
#include "runtime/tls/key.h"
#include "tools/restore/history.h"
#include "unit/bucket/memory_bucket.h"

namespace millpond::restore {
namespace {

class StoredSites : public testing::Test {
 protected:
  StoredSites() {
    const std::filesystem::path folder = MILLPOND_FIXTURES "/bucket-2";
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
      if (!file.is_regular_file()) continue;
      objects.all[std::filesystem::relative(file, folder)] = {Bytes::copy(os::read_file(file))};
    }
    std::ifstream keys(folder / "keys.txt");
    for (std::string key; std::getline(keys, key);)
      repository.unlock(tls::Key::from_hex(key).bytes);
  }

  // Each point begins with its snapshot's name.
  std::string contents_of(const pb::RestorePoint& point) {
    std::string text;
    const auto write = [&](uint64_t, const Bytes& data) { text = data.text().substr(0, 2); };
    repository.read(point.name(), std::nullopt, {.write = write});
    return text;
  }

  // `chosen` is the first letter of that site's snapshots.
  std::map<std::string, std::string> restored(char chosen = ' ') {
    const Listing listing = Listing::read(repository, {});
    uint64_t site = 0;
    for (const pb::RestorePoint& point : listing.points) {
      if (point.snapshot().front() == chosen) site = point.position().site();
    }
    std::map<std::string, std::string> all;
    for (const auto& [id, disk] : disks_in(listing, site)) {
      if (disk.is_removed) continue;
      all[disk.name] = disk.newest ? contents_of(*disk.newest) : disk.newest.error().what();
      if (all[disk.name].ends_with("--site")) all[disk.name] = "asks";
    }
    return all;
  }

  bucket::Objects objects;
  bucket::Repository repository{std::make_shared<bucket::MemoryStore>(objects)};
};

TEST_F(StoredSites, RestoresEveryPointAfterPruning) {
  EXPECT_THAT(repository.prune().faults, testing::IsEmpty());
  const Points points = repository.list();
  EXPECT_EQ(points.size(), 14U);
  for (const pb::RestorePoint& point : points) EXPECT_EQ(contents_of(point), point.snapshot());
}

TEST_F(StoredSites, GivesEachDiskItsNewestPointOrAsks) {
  // For the rehearsal's sake 0.9.0 brought `gone` back as a standby, and took its removal back.
  std::map<std::string, std::string> wanted{{"back", "a3"},  {"db", "b1"},   {"drilled", "asks"},
                                            {"gone", "a1"},  {"idle", "a1"}, {"last", "b2"},
                                            {"late", "asks"}};
  EXPECT_EQ(restored(), wanted);
  wanted["drilled"] = "r1";
  EXPECT_EQ(restored('r'), wanted);
  wanted["drilled"] = wanted["late"] = "b1";
  EXPECT_EQ(restored('b'), wanted);
}

}  // namespace
}  // namespace millpond::restore
