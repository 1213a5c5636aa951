// Every version restores the buckets that earlier ones wrote. To store another, name a new folder
// in $STORE_BUCKET.
#include <deque>
#include <filesystem>
#include <fstream>

#include "runtime/os/files.h"
#include "unit/bucket/memory_bucket.h"

namespace millpond::bucket {
namespace {

namespace fs = std::filesystem;

// An image, and five days of another tenant's clone.
std::deque<Snapshot> stored_snapshots() {
  std::deque<Snapshot> all;
  for (uint64_t day = 0; day < 6; ++day) {
    Snapshot& made = all.emplace_back(day == 0 ? "golden" : "acme:desk", day + 1, kMiB,
                                      day == 0 ? nullptr : &all.back());
    made.point.set_created(1'700'000'000 + static_cast<int64_t>(day) * 86'400);
    if (day != 0) {
      *made.point.mutable_image() = all[0].name();
      made.point.set_image_snapshot("s1");
    }
    made.change(0, day * kBlockBytes, true);
    const Change& change = made.changes.emplace_back(day * 100 * kKiB, (day == 4 ? 8 : 200) * kKiB);
    for (uint64_t at = change.offset; at < change.offset + change.length; ++at) {
      made.content[at] = static_cast<char>(day + at / 1000);
    }
  }
  return all;
}

void store_bucket(const fs::path& folder) {
  MemoryBucket bucket;
  const std::deque<Snapshot> snapshots = stored_snapshots();
  for (const Snapshot& each : snapshots) back_up(*bucket.open(), each);
  bucket.open()->remove({snapshots[1].name()});
  bucket.open()->prune();
  for (const auto& [name, object] : bucket.objects.all) {
    fs::create_directories((folder / name).parent_path());
    std::ofstream(folder / name) << object.content.text();
  }
}

TEST(StoredBucket, RestoresEveryByte) {
  if (const char* folder = std::getenv("STORE_BUCKET")) store_bucket(folder);
  MemoryBucket bucket;
  bucket.objects.all.clear();
  const fs::path folder = MILLPOND_FIXTURES "/bucket-1";
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder)) {
    if (!file.is_regular_file()) continue;
    bucket.objects.all[fs::relative(file, folder)] = {Bytes::copy(os::read_file(file))};
  }
  const std::deque<Snapshot> snapshots = stored_snapshots();
  const auto repository = bucket.open();
  EXPECT_THAT(repository->list(), testing::SizeIs(5));
  EXPECT_THAT(repository->prune().faults, testing::IsEmpty());
  for (const int day : {0, 2, 3, 4, 5}) EXPECT_TRUE(restores(*repository, snapshots[day]));
  EXPECT_TRUE(restores(*repository, snapshots[5], &snapshots[1]));
}

}  // namespace
}  // namespace millpond::bucket
