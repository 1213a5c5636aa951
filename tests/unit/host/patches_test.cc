// A clone writes parts of its image's blocks, and destage stores them without reading the image.
#include "protocol/meta/client.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Patches : public Site {
 protected:
  static constexpr uint64_t kBlocks = 64;

  Patches() {
    EXPECT_TRUE(client->succeeds(client->send_write(0, 1, kBlocks)));
    for (uint64_t block = 0; block < kBlocks; ++block) {
      std::ranges::copy(ByteSpan(client->read_bytes(block)), std::back_inserter(model));
    }
    snapshot("d@gold");
    make_clone("d@gold", "c");
    clone = open(1, "c");
  }

  void write(uint64_t sector, uint64_t sectors) {
    const std::span bytes = std::span(model).subspan(sector * kSectorBytes, sectors * kSectorBytes);
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(stage.env.random()); });
    clone->write_bytes(sector * kSectorBytes, Bytes::copy(bytes));
    ++records;
  }
  void trim(uint64_t sector, uint64_t sectors) {
    std::fill_n(&model[sector * kSectorBytes], sectors * kSectorBytes, 0);
    EXPECT_TRUE(clone->succeeds(clone->send_trim(sector * kSectorBytes, sectors * kSectorBytes)));
    ++records;
  }
  // Into every block, and none of them whole.
  void write_across_blocks() {
    for (uint64_t block = 0; block < kBlocks; block += 2) write(8 * block + 1 + block % 7, 8);
  }
  // Gives the name of the snapshot that has it done.
  std::string destage() {
    const std::string name = fmt::format("c@{}", records);
    snapshot(name);
    EXPECT_TRUE(eventually([&] { return record("c").destaged() == records; }));
    world.run_for(100ms);  // for the owner to hear of its commit
    return name;
  }
  void expect_model(Client& reader) {
    for (uint64_t block = 0; block < kBlocks; ++block) {
      const ByteSpan expected = ByteSpan(model).subspan(block * kBlockBytes, kBlockBytes);
      ASSERT_TRUE(reader.read_bytes(block) == Bytes::copy(expected)) << block;
    }
  }
  // From the owner, and twice from a host that starts with nothing cached.
  void expect_right(const std::string& snapshot) {
    expect_model(*clone);
    const std::unique_ptr<Client> reader = open(2, snapshot);
    for (int round = 0; round < 2; ++round) expect_model(*reader);
  }
  void remove(rpc::Method<pb::RemoveRequest, pb::Outcomes> method, const std::string& name) {
    pb::RemoveRequest removal;
    removal.add_names(name);
    admin::require_success(command(method, removal));
  }
  sim::Drive::Counts pool_counts() {
    sim::Drive::Counts all;
    for (sim::Member* node : nodes()) {
      all.reads += node->pool().counts().reads;
      all.bytes_written += node->pool().counts().bytes_written;
    }
    return all;
  }

  std::vector<uint8_t> model;
  Seq records = 0;
  std::unique_ptr<Client> clone;
  const ProbeCount patch_reads{"disk.patch_read"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Patches, kSeeds);

TEST_P(Patches, AreNeitherCompletedNorSent) {
  world.run_for(10s);
  write_across_blocks();
  const auto before = pool_counts();
  const std::string snapshot = destage();
  const auto after = pool_counts();
  EXPECT_EQ(after.reads, before.reads);
  EXPECT_LT(after.bytes_written - before.bytes_written,
            kBlocks * kBlockBytes);  // half of two copies
  expect_right(snapshot);
  EXPECT_GT(patch_reads(), 0);
}

TEST_P(Patches, GiveWayToWholeBlocksAndZeros) {
  write_across_blocks();
  destage();
  write(0, 16);
  trim(80, 8);
  expect_right(destage());
  std::fill(model.begin() + 32 * kBlockBytes, model.end(), 0);
  ASSERT_TRUE(clone->succeeds(clone->send_trim(32 * kBlockBytes, 900 * kBlockBytes)));
  ++records;
  expect_right(destage());
}

TEST_P(Patches, ASecondWriteKeepsWhatTheFirstLeft) {
  write_across_blocks();
  destage();
  for (uint64_t block = 0; block < kBlocks; ++block) {
    block % 3 == 0 ? trim(8 * block + 3, 2) : write(8 * block + 3, 2);
  }
  const std::string snapshot = destage();
  expect_right(snapshot);
  EXPECT_EQ(patch_reads(), 0);
}

TEST_P(Patches, OutlastMergesAndCleaningOfTheImage) {
  write_across_blocks();
  const std::string early = destage();
  write(0, 8 * kBlocks / 2);
  trim(8 * kBlocks - 1, 1);
  const std::string late = destage();
  const ProbeCount absorbed("cleaner.absorbed");
  client.reset();
  remove(admin::kRemoveSnapshots, early);
  remove(admin::kRemoveSnapshots, "d@gold");
  detach();
  remove(admin::kRemoveDisks, "d");
  world.run_for(60s);
  EXPECT_GE(absorbed(), 2);
  expect_right(late);
}

}  // namespace
}  // namespace millpond::host
