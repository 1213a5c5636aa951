// When a write goes to the spare log, and when it must not.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using Hedging = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, Hedging, kSeeds);

TEST_P(Hedging, AddsNoLoadWhileEveryLogIsSlow) {
  client->write(0, 1);
  delay_writes(first->log(), 300ms);
  delay_writes(second->log(), 400ms);
  delay_writes(spare->log(), 400ms);
  const ProbeCount hedges("appender.hedged");
  client->write(1, 2);
  EXPECT_EQ(hedges(), 0U);
}

TEST_P(Hedging, PassesAFrozenNodeOnceItsSlowPartnerHasAnswered) {
  client->write(0, 1);
  delay_writes(first->log(), 100ms);
  second->process.pause();
  EXPECT_TRUE(client->succeeds(client->send_write(1, 2), 300ms));
}

TEST_P(Hedging, IsNotNeededOnceALogIsCalledLossy) {
  const auto write_for = [&](Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; world.run_for(25ms)) {
      client->write(0, 1);
    }
  };
  first->process.loss_rate = 0.02;
  const auto is_named = [&] {
    return command(admin::kStatus, admin::health_request()).DebugString().contains(" is lossy");
  };
  for (int seconds = 0; !is_named(); write_for(1s)) ASSERT_LT(++seconds, 30);
  write_for(2s);
  const ProbeCount hedges("appender.hedged");
  write_for(8s);
  EXPECT_EQ(hedges(), 0U);
}

// More requests are late at once than the budget pays for, and their node goes on answering.
class SpentBudget : public Site {
 protected:
  static constexpr uint64_t kBlocks = 4096;

  SpentBudget() : Site(256 * kMiB, 256 * kMiB) {
    create("wide", kBlocks);
    writer = open(0, "wide");
  }

  // Those of a burst that are unanswered after 100 ms.
  auto count_held_up(Client& sender, const std::function<Client::Ticket(uint64_t block)>& send) {
    std::vector<Client::Ticket> tickets;
    for (uint64_t i = 0; i < 500; ++i) {
      // Scattered, so that nothing is fetched ahead.
      tickets.push_back(send(i * 1031 % kBlocks));
      world.run_for(10us);
    }
    world.run_for(95ms);
    return std::ranges::count_if(tickets, [&](auto each) { return !sender.has_succeeded(each); });
  }

  std::unique_ptr<Client> writer;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SpentBudget, kSeeds);

TEST_P(SpentBudget, OneNarrowLinkHoldsUpNoWrite) {
  writer->write(0, 1);
  first->process.downlink.speed = 4 * kMiB;
  EXPECT_EQ(count_held_up(*writer, [&](uint64_t at) { return writer->send_write(at, 2); }), 0);
}

TEST_P(SpentBudget, OneNarrowLinkHoldsUpNoRead) {
  for (uint64_t block = 0; block < kBlocks; block += 4) {
    ASSERT_TRUE(writer->succeeds(writer->send_write(block, 1, 4)));
  }
  snapshot("wide@s");
  world.run_for(20s);
  const std::unique_ptr<Client> reader = open(1, "wide@s");
  first->process.uplink.speed = kMiB;
  EXPECT_EQ(count_held_up(*reader, [&](uint64_t at) { return reader->send_read(at); }), 0);
}

class SlowPool : public Site {
 protected:
  explicit SlowPool(uint64_t log_bytes = 4 * kMiB) : Site(256 * kMiB, log_bytes) {}

  bool holds_up_no_write() {
    for (uint64_t i = 0; i < 2000; ++i) {
      if (i == 500) first->pool().read_latency = first->pool().write_latency = {1s, 1s};
      if (!client->succeeds(client->send_write(i % kDiskBlocks, 1), 100ms)) return false;
      world.run_for(5ms);
    }
    return true;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowPool, kSeeds);

TEST_P(SlowPool, HoldsUpNoWriteToASmallLog) { EXPECT_TRUE(holds_up_no_write()); }

TEST_P(SlowPool, IsWaitedForIfNoOtherGroupIsOpen) {
  spare->process.kill();
  world.run_for(5s);
  delay_writes(first->pool(), 400ms);
  const ProbeCount given_up("pool.overdue_write_given_up");
  for (uint64_t i = 0; i < 2 * kDiskBlocks; ++i) client->write(i % kDiskBlocks, 1);
  EXPECT_EQ(given_up(), 0U);
}

class SlowPoolAndRoomyLog : public SlowPool {
 protected:
  SlowPoolAndRoomyLog() : SlowPool(64 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowPoolAndRoomyLog, kSeeds);

TEST_P(SlowPoolAndRoomyLog, HoldsUpNoWrite) { EXPECT_TRUE(holds_up_no_write()); }

TEST_P(Hedging, AReadStopsWaitingForTheLogsOnceItsBlockIsInThePool) {
  client->write(0, 1);
  client->write(1, 2);
  delay_destage(200ms);
  attach(1, true);
  const std::unique_ptr<Client> successor = open(1);
  world.run_for(50ms);
  for (const sim::Member* node : nodes()) node->log().read_latency = {2500ms, 2500ms};
  const ProbeCount overtaken("disk.log_read_overtaken");
  EXPECT_TRUE(successor->succeeds(successor->send_read(0), 2s));
  EXPECT_GT(overtaken(), 0U);
}

// Gives how many of `count` reads, 32 at a time, went to a second copy.
class FullLink : public Site {
 protected:
  uint64_t hedges_among(uint64_t count, uint32_t blocks) {
    constexpr uint64_t kAtOnce = 32;
    create("wide", 2 * count * blocks);
    const std::unique_ptr<Client> writer = open(0, "wide");
    for (uint64_t i = 0; i < count; ++i) {
      EXPECT_TRUE(writer->succeeds(writer->send_write(2 * i * blocks, 1, blocks)));
    }
    snapshot("wide@s");
    world.run_for(20s);
    const std::unique_ptr<Client> reader = open(1, "wide@s");
    host(1).downlink.speed = kMiB / 16 * blocks;

    const ProbeCount hedges("pool.hedged_read");
    std::vector<Client::Ticket> reads;
    for (uint64_t i = 0; i < count + kAtOnce; ++i) {
      if (i >= kAtOnce) EXPECT_TRUE(reader->succeeds(reads[i - kAtOnce], 1min));
      if (i >= count) continue;
      // Backwards, so that nothing is fetched ahead.
      reads.push_back(reader->send_read(2 * (count - 1 - i) * blocks, blocks * kBlockBytes));
    }
    return hedges();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullLink, kSeeds);

// A full budget holds 64, and its debt as many.
TEST_P(FullLink, SmallReadsKeepToTheBudgetForHedges) {
  EXPECT_LE(hedges_among(512, 16), 128 + 512 / 10);
}

TEST_P(FullLink, SoDoLongOnes) { EXPECT_LE(hedges_among(512, 48), 128 + 512 / 10); }

}  // namespace
}  // namespace millpond::host
