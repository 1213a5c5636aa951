#include "storage/admission/admission_gate.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"
#include "storage/admission/tenant_shares.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::admission {
namespace {

class AdmissionGateTest : public testing::Test {
 protected:
  AdmissionGateTest() { show_pool(kTiB, 0); }
  ~AdmissionGateTest() override { world.shut_down(); }

  // Three equal nodes, and two hosts.
  void show_pool(uint64_t capacity, uint64_t used, uint64_t debt = 0) {
    pb::ClusterView view;
    view.set_copies(2);
    view.set_hosts(2);
    for (NodeId id = 1; id <= 3; ++id) {
      pb::NodeView& node = *view.add_nodes();
      node.mutable_node()->set_id(id);
      node.mutable_node()->set_domain(std::to_string(id));
      node.set_up(true);
      node.set_pool_capacity_bytes(capacity);
      node.set_pool_used_bytes(used);
      node.set_log_debt_bytes(debt);
    }
    directory.update(view);
  }
  void limit(uint64_t operations, uint64_t bytes) {
    pb::Limits limits;
    limits.set_operations_per_second(operations);
    limits.set_bytes_per_second(bytes);
    admission_gate.set_limits(limits);
  }

  // Leaves the pool with so much slack for `need`.
  void show_slack(int64_t slack, Need need) {
    show_pool(kGiB, 800 * kMiB);
    show_pool(kGiB, 800 * kMiB, (*pool_slack(directory.view(), need) - slack) * 2 / 3);
    world.run_for(200ms);
  }

  Task<> admit(log::RecordHeader header, Need need = Need::kData) {
    if (!admission_gate.writes_are_free()) co_await admission_gate.pass(header, {});
    while (!admission_gate.try_take_room(header, need)) co_await admission_gate.await_room(need);
    admission_gate.note_logged(header);
  }
  Task<> keep_writing(uint64_t bytes) {
    while (co_await attempt(admit({.length = bytes}))) {
      written += bytes;
      co_await env.sleep(100us);
    }
  }
  void start_writers(int count, uint64_t bytes = kBlockBytes) {
    for (int i = 0; i < count; ++i) host.spawn(keep_writing(bytes));
  }
  uint64_t written_in(Duration duration) {
    written = 0;
    world.run_for(duration);
    return written;
  }
  Duration time_of(Task<> task) {
    const Duration start = world.now();
    world.run(host, std::move(task));
    return world.now() - start;
  }

  sim::World world;
  sim::Process& host = world.process("host");
  Env& env = host.env();
  cluster::Directory directory;
  Credits credits{env};
  RoomBooks books;
  RoomLedger pool{env, directory, credits, books};
  AdmissionGate admission_gate{env, credits, pool, 1};
  uint64_t written = 0;
};

TEST(CostTest, PartialBlocksCountAsWholeOnes) {
  const uint64_t block = pool_bytes_for(0, kBlockBytes, false);
  EXPECT_GT(block, kBlockBytes);
  EXPECT_EQ(pool_bytes_for(512, 512, false), block);
  EXPECT_EQ(pool_bytes_for(3584, 1024, false), 2 * block);
  EXPECT_LT(pool_bytes_for(0, kTiB, true), kSectorBytes);
  EXPECT_GT(pool_bytes_for(512, kTiB, true), 2 * block);
}

TEST_F(AdmissionGateTest, WithNoPressureAndNoLimitsNothingSuspends) {
  EXPECT_TRUE(admission_gate.reads_are_free());
  EXPECT_TRUE(admission_gate.writes_are_free());
  EXPECT_TRUE(admission_gate.try_take_room({.length = kBlockBytes}));
}

TEST_F(AdmissionGateTest, TheLowestGrantRulesUntilItIsWithdrawn) {
  credits.set_grant(1, {.share = 4 * kMiB, .burst = 64 * kKiB});
  credits.set_grant(2, {.share = kMiB, .burst = 64 * kKiB});
  start_writers(4);
  EXPECT_NEAR(written_in(10s), 10 * kMiB, 128 * kKiB);
  EXPECT_TRUE(admission_gate.reads_are_free());
  credits.set_grant(2, {});
  EXPECT_NEAR(written_in(1s), 4 * kMiB, 128 * kKiB);
  credits.set_grant(1, {});
  EXPECT_GT(written_in(1s), 50 * kMiB);
}

TEST_F(AdmissionGateTest, AnIdleDiskSavesNoMoreThanItsBurst) {
  credits.set_grant(1, {.share = kMiB, .burst = 64 * kKiB});
  world.run(host, admit({.length = kBlockBytes}));
  world.run_for(1min);
  start_writers(4);
  EXPECT_NEAR(written_in(1s), kMiB + 64 * kKiB, 16 * kKiB);
}

TEST_F(AdmissionGateTest, LimitsHoldAndChangeWhileRequestsWait) {
  limit(100, 0);
  start_writers(16);
  EXPECT_NEAR(written_in(10s), 1000 * kBlockBytes, 20 * kBlockBytes);
  limit(0, 2 * kMiB);
  EXPECT_NEAR(written_in(10s), 20 * kMiB, 256 * kKiB);
  limit(0, 1);
  EXPECT_LE(written_in(10s), kBlockBytes);
  limit(0, 0);
  EXPECT_GT(written_in(10ms), 100 * kBlockBytes);
}

TEST_F(AdmissionGateTest, AReadCountsButDoesNotQueueBehindWrites) {
  limit(100, 0);
  start_writers(64);
  world.run_for(1s);
  written = 0;
  Duration total{};
  for (int i = 0; i < 50; ++i) {
    const Duration took = time_of(admission_gate.admit_read(kBlockBytes));
    EXPECT_LT(took, 25ms);
    total += took;
  }
  const uint64_t requests = written / kBlockBytes + 50;
  EXPECT_NEAR(requests, total / 10ms, 3);
}

TEST_F(AdmissionGateTest, ADiskWhoseDestageIsBehindIsHeldToItsSpeed) {
  const ProbeCount reached("admission.paced");
  start_writers(4);
  for (Seq destaged = 1000; destaged <= 3000; destaged += 1000) {
    admission_gate.note_destaged(destaged, 0.45);
    written_in(1s);
  }
  EXPECT_NEAR(written, 1000 * kBlockBytes, 20 * kBlockBytes);
  admission_gate.note_destaged(4000, 0.1);
  EXPECT_GT(written_in(1s), 50 * kMiB);
  EXPECT_GT(reached(), 0);
}

TEST_F(AdmissionGateTest, ClosingLetsWaitersGo) {
  credits.set_grant(1, {.share = 1, .burst = 1});
  start_writers(1);
  world.run_for(1s);
  admission_gate.close();
  EXPECT_GT(written_in(1ms), 0);
}

TEST_F(AdmissionGateTest, AHostTakesOnlyItsPartOfTheSlackUntilTheViewCouldShowIt) {
  show_pool(kGiB, 900 * kMiB);
  const auto slack = static_cast<double>(*pool_slack(directory.view()));
  start_writers(8, kSectorBytes);
  const uint64_t blocks = written_in(1min) / kSectorBytes;
  EXPECT_NEAR(blocks * pool_bytes_for(0, kSectorBytes, false), slack / 2, 2 * kBlockBytes);
  directory.confirm(env.now());
  EXPECT_GT(written_in(1s), 0);
}

TEST_F(AdmissionGateTest, ALittleSlackSlowsWritesEvenly) {
  show_slack(8 * kMiB, Need::kData);
  Duration longest{};
  const auto confirm = [](Env& on, cluster::Directory& shown) -> Task<> {
    for (;; co_await on.sleep(200ms)) shown.confirm(on.now());
  };
  host.spawn(confirm(env, directory));
  const Duration start = world.now();
  for (int i = 0; i < 5000; ++i)
    longest = std::max(longest, time_of(admit({.length = kBlockBytes})));
  EXPECT_LT(longest, 60ms);
  EXPECT_LT(world.now() - start, 20s);
}

TEST_F(AdmissionGateTest, ADiskDoesNotWaitForRoomBehindAnothersWholeQueue) {
  show_slack(64 * kMiB, Need::kData);
  start_writers(256);
  world.run_for(500ms);
  AdmissionGate light(env, credits, pool, 2);
  EXPECT_LT(time_of(light.pass({.length = kBlockBytes}, {})), 5ms);
  EXPECT_TRUE(light.try_take_room({.length = kBlockBytes}));
}

// The view follows what the disks take, less what a cleaner frees.
class CleanedPool : public AdmissionGateTest {
 protected:
  struct Guest {
    Guest(Env& on, Credits& shared, RoomLedger& room, DiskId disk)
        : admission_gate(on, shared, room, disk) {}

    AdmissionGate admission_gate;
    uint64_t written = 0;
    uint64_t refused = 0;
    Duration longest{};
  };

  Task<> write_on(Guest& guest, uint64_t bytes, Duration pause) {
    const log::RecordHeader header{.length = bytes};
    for (;; co_await env.sleep(pause)) {
      const Time since = env.now();
      if (!guest.admission_gate.writes_are_free()) co_await guest.admission_gate.pass(header, {});
      Result<> room;
      while (room && !guest.admission_gate.try_take_room(header))
        room = co_await attempt(guest.admission_gate.await_room(Need::kData));
      if (room) guest.admission_gate.note_logged(header);
      guest.longest = std::max(guest.longest, env.now() - since);
      guest.refused += room ? 0 : 1;
      guest.written += room ? bytes : 0;
      slack -= room ? static_cast<int64_t>(pool_bytes_for(0, bytes, false)) : 0;
    }
  }
  Guest& start(int depth, uint64_t bytes, Duration pause = 1ms) {
    guests.push_back(std::make_unique<Guest>(env, credits, pool, guests.size() + 2));
    for (int i = 0; i < depth; ++i) writers.spawn(write_on(*guests.back(), bytes, pause));
    return *guests.back();
  }
  Task<> renew_at_a_roomy_log() {
    for (TenantShares log;; co_await env.sleep(200ms)) {
      pb::RenewRequest request;
      pb::RenewReply reply;
      credits.add_loads(request, /*log_has_tenants=*/true);
      log.update(env.now());
      log.answer(env.now(), request, reply);
      credits.set_boosts(1, request, reply);
    }
  }
  // The cleaner borrows so much during every other second.
  void run_for(Duration duration, int64_t freed_per_second, int64_t borrowed = 0) {
    for (const auto& guest : guests) guest->written = 0, guest->longest = {};
    for (int64_t step = 0; step < duration / 200ms; ++step) {
      slack += freed_per_second / 5;
      directory.confirm(env.now());
      show_slack(slack - step / 5 % 2 * borrowed, Need::kData);
    }
  }

  int64_t slack = 100 * kMiB;
  std::vector<std::unique_ptr<Guest>> guests;
  TaskGroup writers{env};
};

TEST_F(CleanedPool, BusyDisksShareWhatIsFreedAndAQuietOneDoesNotWait) {
  const Guest& quiet = start(1, kBlockBytes, 50ms);
  const Guest& deep = start(64, 64 * kKiB);
  const Guest& shallow = start(2, kBlockBytes, 10us);
  Guest& weighty = start(8, 64 * kKiB);
  pb::Limits limits;
  limits.set_weight(2);
  weighty.admission_gate.set_limits(limits);
  run_for(30s, 8 * kMiB);
  EXPECT_LT(quiet.longest, 1ms);
  run_for(30s, 8 * kMiB);
  EXPECT_LT(quiet.longest, 1ms);
  EXPECT_NEAR(deep.written, 60 * kMiB, 6 * kMiB);
  EXPECT_NEAR(shallow.written, 60 * kMiB, 6 * kMiB);
  EXPECT_NEAR(weighty.written, 120 * kMiB, 12 * kMiB);
  EXPECT_LT(shallow.longest, 10ms);
  EXPECT_EQ(deep.refused, 0);
}

TEST_F(CleanedPool, NorDoesItWhileTheCleanerBorrowsAllThatIsLeft) {
  const Guest& quiet = start(1, kBlockBytes, 50ms);
  const Guest& busy = start(8, 64 * kKiB);
  run_for(1min, kMiB / 2);
  const ProbeCount refused("admission.no_space");
  run_for(1min, kMiB / 2, slack + int64_t{8 * kMiB});
  EXPECT_LT(quiet.longest, 20ms);
  EXPECT_GT(busy.written, 10 * kMiB);
  EXPECT_EQ(refused(), 0);
}

TEST_F(CleanedPool, ADeepQueueIsNotRefusedWhileThereIsRoomToSpare) {
  const Guest& busy = start(128, 256 * kKiB);
  run_for(2min, 3 * kMiB);
  EXPECT_GT(busy.longest, 5s);
  EXPECT_EQ(busy.refused, 0);
}

TEST_F(CleanedPool, NorWhileTheCleanerFreesOnlySlivers) {
  const Guest& quiet = start(1, kBlockBytes, 50ms);
  const Guest& busy = start(32, 256 * kKiB, 10ms);
  run_for(2min, kMiB / 2);
  run_for(1min, kMiB / 2);
  EXPECT_EQ(busy.refused + quiet.refused, 0);
  EXPECT_GT(busy.written + quiet.written, 25 * kMiB);
  EXPECT_LT(quiet.longest, 20ms);
  EXPECT_LT(busy.longest, 24s) << "its queue is freed in 16 s";
}

TEST_F(CleanedPool, NorWhileItWorksOffWhatItHasBorrowed) {
  const Guest& busy = start(8, 64 * kKiB);
  run_for(1min, kMiB);
  slack -= 10 * kMiB;
  run_for(6s, kMiB);
  ASSERT_LT(slack, 0);
  run_for(20s, kMiB);
  EXPECT_EQ(busy.refused, 0);
  EXPECT_GT(busy.written, 10 * kMiB);
}

TEST_F(CleanedPool, ItsWritesAreAllRefusedOnceNothingHasBeenFreedFor3Seconds) {
  const Guest& busy = start(256, 256 * kKiB, 1s);
  run_for(1min, kMiB);
  while (slack > 0) run_for(200ms, 0);
  EXPECT_EQ(busy.refused, 0);
  run_for(kRefuseAfter + 200ms, 0);
  EXPECT_GE(busy.refused, 250);
}

TEST_F(CleanedPool, DisksOnLoopsOfTheirOwnAreSlowedAsEvenly) {
  std::deque<Credits> of_loops;
  std::deque<RoomLedger> ledgers;
  for (DiskId disk = 2; disk < 14; ++disk) {
    Credits& own = of_loops.emplace_back(env);
    RoomLedger& ledger = ledgers.emplace_back(env, directory, own, books);
    guests.push_back(std::make_unique<Guest>(env, own, ledger, disk));
    writers.spawn(write_on(*guests.back(), 4 * kBlockBytes, 5ms));
  }
  run_for(20s, 12 * kMiB);
  run_for(20s, 12 * kMiB);
  for (const auto& guest : guests) {
    EXPECT_LT(guest->longest, 50ms);
    EXPECT_NEAR(guest->written, 20 * kMiB, 2 * kMiB);
  }
  writers.cancel();
  guests.clear();
}

// It frees a few segments at a time.
TEST_F(CleanedPool, ACleanerThatBarelyKeepsUpSlowsOnlyTheBusyAndRefusesNobody) {
  slack = 8 * kMiB;
  show_slack(slack, Need::kData);
  const Guest& quiet = start(1, kBlockBytes, 50ms);
  const Guest& busy = start(256, 256 * kKiB, 10ms);
  uint64_t written = 0;
  for (int round = 0; round < 60; ++round) {
    slack += 5 * kMiB;
    run_for(3s, 0);
    EXPECT_LT(quiet.longest, 20ms) << round;
    EXPECT_LT(busy.longest, 57s) << "its queue is freed in 38 s";
    written += busy.written + quiet.written;
  }
  EXPECT_GT(written, 270 * kMiB);
  EXPECT_EQ(busy.refused + quiet.refused, 0);
}

TEST_F(CleanedPool, ADeepQueueAtTheLimitShouldBeAnsweredWithin3Seconds) {
  slack = 8 * kMiB;
  show_slack(slack, Need::kData);
  const Guest& busy = start(256, 256 * kKiB, 10ms);
  Duration longest{};
  for (int round = 0; round < 20; ++round) {
    slack += 5 * kMiB;
    run_for(3s, 0);
    longest = std::max(longest, busy.longest);
  }
  expect_to_fail("it is answered in time", longest <= kRefuseAfter);
}

TEST_F(CleanedPool, TenantsShareWhatIsFreedHoweverManyDisksEachHas) {
  Guest& lone = start(8, 64 * kKiB);
  lone.admission_gate.set_tenant(1, {.weight = 1});
  for (int disk = 0; disk < 3; ++disk)
    start(8, 64 * kKiB).admission_gate.set_tenant(2, {.weight = 1});
  writers.spawn(renew_at_a_roomy_log());
  run_for(30s, 8 * kMiB);
  run_for(30s, 8 * kMiB);
  EXPECT_NEAR(lone.written, 120 * kMiB, 12 * kMiB);
}

TEST_F(CleanedPool, TheShareIsLiftedOnceTheRushIsOver) {
  start(8, 64 * kKiB);
  run_for(10s, 8 * kMiB);
  EXPECT_FALSE(admission_gate.writes_are_free());
  writers.cancel();
  run_for(2s, 0);
  EXPECT_TRUE(admission_gate.writes_are_free());
}

TEST_F(AdmissionGateTest, AWriteThatCompressesWellStopsAtTheLineToo) {
  show_slack(-int64_t{kMiB}, Need::kData);
  EXPECT_FALSE(pool.try_take(pool_bytes_for_pieces(0, kBlockBytes, 100), Need::kData));
}

TEST_F(AdmissionGateTest, AtTheLineWritesAreRefusedAndZeroingsGoOn) {
  show_pool(kGiB, 800 * kMiB, 160 * kMiB);
  const Result<> refused = world.run(host, attempt(admit({.length = kBlockBytes})));
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code(), Code::kNoSpace);
  EXPECT_LT(time_of(admit({.length = kGiB, .kind = log::Kind::kZero}, Need::kNone)), 1ms);
  show_pool(kGiB, 800 * kMiB, 100 * kMiB);
  world.run_for(200ms);
  EXPECT_LT(time_of(admit({.length = kBlockBytes})), 1ms);
}

TEST_F(AdmissionGateTest, WritesWaitOutALargeDebtUnlessThePoolIsFullWithoutIt) {
  show_pool(kGiB, 580 * kMiB, 420 * kMiB);
  TaskGroup waiting(env);
  waiting.spawn(admit({.length = kBlockBytes}));
  world.run_for(10min);
  EXPECT_FALSE(waiting.empty());
  show_pool(kGiB, 600 * kMiB);
  world.run_for(200ms);
  EXPECT_TRUE(waiting.empty());

  show_pool(kGiB, 990 * kMiB, 420 * kMiB);
  world.run_for(200ms);
  const Result<> refused = world.run(host, attempt(admit({.length = kBlockBytes})));
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code(), Code::kNoSpace);
}

TEST_F(AdmissionGateTest, PartsOfSharedBlocksGetHalfTheReserveAndOwnOnesWaitForTheRest) {
  const log::RecordHeader part{.length = 512, .kind = log::Kind::kZero};
  show_slack(-int64_t{kMiB}, Need::kData);
  EXPECT_FALSE(admission_gate.try_take_room({.length = 512}));
  EXPECT_TRUE(admission_gate.try_take_room(part, Need::kHiding));
  show_slack(-int64_t{kMiB}, Need::kHiding);
  EXPECT_FALSE(world.run(host, attempt(admit(part, Need::kHiding))));
  EXPECT_TRUE(admission_gate.try_take_room(part, Need::kPatching));
  show_slack(-int64_t{kMiB}, Need::kPatching);
  TaskGroup waiting(env);
  waiting.spawn(admit(part, Need::kPatching));
  world.run_for(2min);
  EXPECT_FALSE(waiting.empty());
  show_slack(kMiB, Need::kPatching);
  EXPECT_TRUE(waiting.empty());
}

TEST_F(AdmissionGateTest, RoomIsHeldUntilAViewCanShowItsRecordOrItsDiskHasStopped) {
  const log::RecordHeader header{.length = log::kMaxRecordBytes};
  const auto has_room_after = [&](Duration wait) {
    world.run_for(wait);
    directory.confirm(env.now());
    return pool.has_room(Need::kData);
  };
  show_slack(log::kMaxRecordBytes, Need::kData);
  const std::array<std::function<void()>, 2> ends{[&] { admission_gate.note_logged(header); },
                                                  [&] { admission_gate.close(); }};
  for (const auto& end : ends) {
    ASSERT_TRUE(admission_gate.try_take_room(header));
    EXPECT_FALSE(has_room_after(1min));
    end();
    EXPECT_FALSE(has_room_after(900ms));
    EXPECT_TRUE(has_room_after(300ms));
  }
}

TEST_F(AdmissionGateTest, SmallZeroingsThatFreeNothingStopWithinTheMargin) {
  show_pool(kGiB, 800 * kMiB, 160 * kMiB);
  const log::RecordHeader small{.length = kBlockBytes, .kind = log::Kind::kZero};
  uint64_t admitted = 0;
  while (admitted < 1'000'000 && admission_gate.try_take_room(small, Need::kHiding)) ++admitted;
  EXPECT_GT(admitted, 10'000);
  EXPECT_LT(admitted * pool_bytes_for(0, kBlockBytes, true), 16 * kMiB);
  EXPECT_FALSE(world.run(host, attempt(admit(small, Need::kHiding))));
  EXPECT_TRUE(
      admission_gate.try_take_room({.length = kMiB, .kind = log::Kind::kZero}, Need::kNone));
  show_pool(kGiB, 800 * kMiB, 100 * kMiB);
  world.run_for(200ms);
  EXPECT_TRUE(admission_gate.try_take_room(small, Need::kHiding));
}

}  // namespace
}  // namespace millpond::admission
