#include "storm/workload.h"

#include <gmock/gmock.h>

#include <set>

#include "storm/histogram.h"
#include "storm/plan.h"

namespace millpond::bench {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(Workload, DesktopsAverageTheSitesRates) {
  const Plan plan({.desktops = 600}, 1, {}, 0);
  double writes = 0;
  double reads = 0;
  for (const Plan::User& user : plan.users) {
    Arrivals arrivals(user.seed, user.activity);
    for (auto next = arrivals.next(); next.due < 30s; next = arrivals.next()) {
      ++(next.kind == Kind::kWrite ? writes : reads);
    }
  }
  EXPECT_NEAR(writes / 600 / 30, 39, 0.5);
  EXPECT_NEAR(reads / 600 / 30, 60, 0.5);
}

// Figures from different commits are compared, so this load must never change.
TEST(Workload, TheSyntheticStormKeepsItsLoad) {
  const Options options{.desktops = 60};
  const Image image(1, options.image_size, image_data_bytes(options));
  uint64_t fingerprint = 0;
  for (const Plan::User& user : Plan(options, 1, {}, 0).users) {
    Ledger ledger(image, 2);
    Arrivals arrivals(user.seed, user.activity);
    Addresses addresses(user.seed, ledger);
    for (auto next = arrivals.next(); next.due < 5s; next = arrivals.next()) {
      const Range range = next.kind == Kind::kRead ? addresses.next_read() : addresses.next_write();
      if (next.kind == Kind::kWrite) ledger.acknowledge(ledger.issue(range));
      fingerprint = derive(derive(fingerprint, range.offset + range.length), next.due / 1ms);
    }
  }
  EXPECT_EQ(fingerprint, 885367119895399260U);
}

TEST(Workload, UnorderedDesktopsShareBlocksAndNoOrder) {
  const Options options{.workload = Workload::kUnordered, .desktops = 200, .seconds = 10};
  const Image image(1, options.image_size, image_data_bytes(options), kUnorderedMix);
  const Ledger ledger(image, 2);
  double reads = 0;
  double writes = 0;
  double bytes = 0;
  std::set<uint64_t> places;
  std::set<std::pair<uint64_t, uint64_t>> successions;
  for (const Plan::User& user : Plan(options, 1, {}, 0).users) {
    Arrivals arrivals(user.seed, user.activity, kUnorderedMix);
    Addresses addresses(user.seed, ledger, kUnorderedMix);
    uint64_t last = 0;
    for (auto next = arrivals.next(); next.due < 10s; next = arrivals.next()) {
      ++(next.kind == Kind::kWrite ? writes : reads);
      if (next.kind == Kind::kWrite) continue;
      const Range read = addresses.next_read();
      bytes += read.length;
      places.insert(read.offset);
      successions.emplace(std::exchange(last, read.offset), read.offset);
    }
  }
  EXPECT_NEAR(writes / 200 / 10, 39, 1);
  EXPECT_NEAR(reads / 200 / 10, 100, 2);
  EXPECT_NEAR(bytes / reads / kKiB, 16, 1);
  EXPECT_LT(places.size(), reads / 20);
  EXPECT_GT(successions.size(), reads * 0.9);
}

TEST(Workload, WritesAreMostlyWholeBlocksAndOftenOverwrite) {
  const Image image(1, 40 * kGiB, 64 * kMiB);
  const Ledger ledger(image, 2);
  Addresses addresses(3, ledger);
  constexpr int kWrites = 20000;
  double bytes = 0;
  double partial = 0;
  std::set<uint64_t> blocks;
  for (int i = 0; i < kWrites; ++i) {
    const Range write = addresses.next_write();
    ASSERT_EQ((write.offset | write.length) % kSectorBytes, 0);
    ASSERT_LE(write.end(), image.size());
    bytes += write.length;
    partial += (write.offset | write.length) % kBlockBytes != 0 ? 1 : 0;
    blocks.insert(write.offset / kBlockBytes);
  }
  EXPECT_NEAR(bytes / kWrites / mean_bytes(kWriteSizes), 1, 0.03);
  EXPECT_NEAR(partial / kWrites, 0.17, 0.01);
  EXPECT_LT(blocks.size(), kWrites * 0.8);
}

TEST(Workload, ABootReadsEachBlockOfItsImageOnce) {
  const Image image(1, kGiB, 16 * kMiB);
  std::set<uint64_t> blocks;
  for (const Range read : image.boot_reads()) {
    for (uint64_t at = round_down(read.offset, kBlockBytes); at < read.end(); at += kBlockBytes) {
      ASSERT_TRUE(blocks.insert(at).second);
    }
  }
  EXPECT_EQ(blocks.size(), 16 * kMiB / kBlockBytes);
}

TEST(Workload, ThePatternNeverRepeatsAWord) {
  std::set<uint64_t> words;
  for (const uint64_t author : {1, 2}) {
    const Bytes data = make_pattern({author}, {0, kMiB});
    for (size_t at = 0; at < kMiB; at += sizeof(uint64_t)) words.insert(load<uint64_t>(data, at));
  }
  EXPECT_EQ(words.size(), 2 * kMiB / sizeof(uint64_t));
}

TEST(Ledger, AReadMayHoldAnyWriteThatOverlappedItAndNoOther) {
  const Image image(1, kGiB, kMiB);
  Ledger ledger(image, 2);
  const Range sector{kSectorBytes, kSectorBytes};
  ledger.acknowledge(ledger.issue(sector));
  ledger.acknowledge(ledger.issue(sector));
  const Ledger::Version in_flight = ledger.issue(sector);
  Ledger::Window window = ledger.open_window();
  ledger.acknowledge(in_flight);
  ledger.acknowledge(ledger.issue(sector));
  ledger.close_window(window);
  ledger.acknowledge(ledger.issue(sector));

  const auto check = [&](const Bytes& data) { return ledger.check(sector.offset, data, window); };
  EXPECT_THAT(check(ledger.contents(0)), Optional(HasSubstr("write 0, which is stale")));
  for (const Ledger::Version version : {1, 2, 3}) EXPECT_FALSE(check(ledger.contents(version)));
  EXPECT_THAT(check(ledger.contents(4)), Optional(HasSubstr("write 4, issued later")));
  EXPECT_TRUE(check(Bytes::zeros(kSectorBytes)));
  EXPECT_TRUE(ledger.check(0, ledger.contents(1), window)) << "a misplaced sector";
}

TEST(Plan, ShardsDivideOneStorm) {
  std::set<uint64_t> seeds;
  uint32_t clones = 0;
  for (uint32_t shard = 0; shard < 7; ++shard) {
    const Plan plan({.desktops = 1000, .shard = shard, .shards = 7}, 1, {"host"}, 0);
    for (const Plan::User& user : plan.users) ASSERT_TRUE(seeds.insert(user.seed).second);
    clones += plan.clones;
    EXPECT_EQ(plan.image_name(8).starts_with(plan.prefix()), shard == 1);
  }
  EXPECT_EQ(seeds.size(), 1000);
  EXPECT_EQ(clones, 2000);
}

TEST(Plan, TheSuggestedClusterLeavesEveryBusyHostCold) {
  EXPECT_EQ(default_desktops(2), 30);
  EXPECT_EQ(default_desktops(32), 600);
  const Options options{.desktops = 600};
  const Plan plan(options, 1, Site::Names(cluster_for(options).hosts, "host"), 0);
  EXPECT_EQ(plan.busy_hosts, 20);
  EXPECT_EQ(plan.warm_hosts(), 0);
}

TEST(Plan, PutsAnyNumberOfDesktopsOnAHost) {
  const Options options{.desktops = 240, .desktops_per_host = 240};
  EXPECT_EQ(cluster_for(options).hosts, 2);
  EXPECT_EQ(Plan(options, 1, Site::Names(9, "host"), 0).busy_hosts, 1);
}

TEST(Histogram, QuantilesAreNeverLowAndNearlyExact) {
  Histogram histogram;
  for (int i = 1; i <= 100000; ++i) histogram.record(i * 10us);
  for (const double share : {0.0001, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(in_seconds(histogram.quantile(share)), share);
    EXPECT_LE(in_seconds(histogram.quantile(share)), share * 65 / 64);
  }
  EXPECT_EQ(Histogram().quantile(0.99), 0ns);
}

}  // namespace
}  // namespace millpond::bench
