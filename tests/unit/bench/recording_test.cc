#include "storm/recording.h"

#include <gmock/gmock.h>
#include <lz4.h>

#include <set>

#include "storm/ledger.h"
#include "storm/plan.h"

namespace millpond::bench {
namespace {

TEST(Recording, RequestsShareAStepOnlyIfTheGuestSentThemTogether) {
  const Recording recording = Recording::parse(
      "gap_us,op,sector,sectors\n"
      "0,R,0,8\n"
      "9000000,W,8,8\n10,W,16,8\n"
      "10,W,8,1\n"  // overlaps
      "10,F,0,0\n"
      "1000,D,0,0\n"
      "2000,T,64,64\n");
  std::vector<std::pair<Duration, size_t>> steps;
  steps.reserve(recording.steps.size());
  for (const auto& step : recording.steps) steps.emplace_back(step.pause, step.requests.size());
  EXPECT_EQ(steps, (decltype(steps){{0s, 1}, {2s, 2}, {10us, 1}, {10us, 1}, {3ms, 1}}));
  EXPECT_EQ(recording.steps.back().requests[0].kind, Kind::kTrim);
  EXPECT_EQ(recording.first(1s).size(), 4) << "a desktop always comes up";
  EXPECT_EQ(recording.first(3s).size(), 5);
}

TEST(Recording, DesktopsDifferAndTheHeldOutRecordingsAreKeptApart) {
  std::set<const void*> recordings[2];
  std::set<Duration> starts;
  std::set<double> paces;
  for (const bool held_out : {false, true}) {
    const Plan plan({.workload = Workload::kRecorded, .desktops = 120, .held_out = held_out}, 1, {},
                    0);
    for (const Plan::User& user : plan.users) {
      const Plan::Replay replay = plan.replay_of(user);
      recordings[held_out ? 1 : 0].insert(replay.steps.data());
      starts.insert(replay.start);
      paces.insert(replay.pause_factor);
    }
  }
  EXPECT_GE(recordings[0].size(), 5);
  EXPECT_GE(recordings[1].size(), 5);
  for (const void* recording : recordings[1]) EXPECT_FALSE(recordings[0].contains(recording));
  EXPECT_EQ(starts.size(), 120);
  EXPECT_EQ(paces.size(), 120);
}

struct Compression {
  double ratio;  // of the blocks that are not zeros
  double zeros;
};

Compression compress_blocks(Texture texture) {
  constexpr size_t kBlocks = 8192;
  double zeros = 0;
  double packed = 0;
  std::array<char, LZ4_COMPRESSBOUND(kBlockBytes)> room{};
  for (size_t i = 0; i < kBlocks; ++i) {
    const Bytes block = make_pattern({1, texture}, {i * kBlockBytes, kBlockBytes});
    if (holds_zeros(block)) {
      ++zeros;
      continue;
    }
    packed +=
        std::min<int>(kBlockBytes, LZ4_compress_default(reinterpret_cast<const char*>(block.data()),
                                                        room.data(), kBlockBytes, room.size()));
  }
  return {(kBlocks - zeros) * kBlockBytes / packed, zeros / kBlocks};
}

TEST(Recording, DataCompressesAsTheGuestsDid) {
  EXPECT_EQ(compress_blocks(Texture::kNoise).ratio, 1);
  EXPECT_NEAR(compress_blocks(Texture::kImage).ratio, 1.8, 0.05);
  EXPECT_NEAR(compress_blocks(Texture::kWrites).ratio, 3.3, 0.1);
  EXPECT_NEAR(compress_blocks(Texture::kWrites).zeros, 0.15, 0.01);
}

TEST(Recording, APatchChangesATenthOfAnImage) {
  const Image image(1, kRecordedDiskBytes, system_of(0), 0s);
  const Image patched = image.patched();
  double changed = 0;
  for (const Range extent : image.extents()) {
    const Bytes block = patched.contents({extent.offset, kBlockBytes});
    ASSERT_TRUE(patched.matches(extent.offset, block));
    changed += image.matches(extent.offset, block) ? 0 : 1;
  }
  EXPECT_EQ(changed, patched.patched_extents().size());
  EXPECT_NEAR(changed / image.extents().size(), 0.1, 0.01);
}

TEST(Ledger, ATrimLeavesZerosOrWhereAllowedWhatWasThere) {
  const Image image(1, kGiB, kMiB);
  const Range block{image.extents()[0].offset, kBlockBytes};
  for (const auto effect : {Ledger::Effect::kZeros, Ledger::Effect::kZerosOrNone}) {
    Ledger ledger(image, 2);
    ledger.acknowledge(ledger.issue(block));
    ledger.acknowledge(ledger.issue(block));
    ledger.acknowledge(ledger.issue({0, kGiB}, effect));
    const auto passes = [&](const Bytes& data) {
      return !ledger.check(block.offset, data, ledger.open_window());
    };
    EXPECT_TRUE(passes(Bytes::zeros(kBlockBytes)));
    EXPECT_EQ(passes(ledger.contents(1)), effect == Ledger::Effect::kZerosOrNone);
    EXPECT_FALSE(passes(ledger.contents(0)));
    EXPECT_FALSE(passes(image.contents(block)));
    EXPECT_EQ(ledger.written_blocks().size(), 4) << "only the image's data is remembered";
  }
}

}  // namespace
}  // namespace millpond::bench
