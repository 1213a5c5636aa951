// Disks' histories, from a host's counts through a manager's files to what is shown.
#include <gmock/gmock.h>

#include <fstream>

#include "host/disk/load_recorder.h"
#include "sim/world/world.h"
#include "tools/history/batches.h"
#include "tools/history/periods.h"
#include "tools/history/store.h"
#include "unit/os/fixture.h"

namespace millpond::histories {
namespace {

namespace fs = std::filesystem;
using control::kPeriodSeconds;
using control::LoadRow;
using control::machine_tag;
using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

class Recording : public testing::Test {
 protected:
  Recording() { world.run_for((kPeriodSeconds - env.unix_seconds() % kPeriodSeconds) * 1s); }

  // Gives how many were to be explained.
  int run(int requests, bool write, Duration took, std::string_view cause = "",
          std::string_view machine = "") {
    int explained = 0;
    for (int i = 0; i < requests; ++i) {
      if (!recorder.count(1, write, kBlockBytes, took, !cause.empty(), env.now())) continue;
      recorder.blame(1, write, cause, machine);
      ++explained;
    }
    return explained;
  }
  // With all that it has offered before, as managers may have stored that.
  pb::DiskHistory shown() {
    const pb::LoadBatches offered = recorder.batches("host", session);
    for (const pb::LoadBatch& batch : offered.batches()) select_rows(batch.rows(), 1, 0, rows);
    return history_of(rows, {{machine_tag("host"), "host"}, {machine_tag("b"), "b"}},
                      env.unix_seconds());
  }

  sim::World world;
  Env& env = world.process("host").env();
  disk::LoadRecorder recorder{env};
  SessionId session = 1;
  std::string rows;
};

TEST_F(Recording, ReadsAndWritesEachHaveAP99) {
  run(990, false, 200us);
  run(10, false, 3s);
  run(989, true, 200us);
  run(11, true, 40ms);
  const pb::HistoryPeriod period = shown().periods().at(0);
  EXPECT_EQ(period.reads(), 1000);
  EXPECT_EQ(period.written_bytes(), 1000 * kBlockBytes);
  EXPECT_THAT(period.read_p99_us(), AllOf(Ge(200), Le(225)));
  EXPECT_THAT(period.write_p99_us(), AllOf(Ge(40'000), Le(45'000)));
  EXPECT_THAT(period.slowest_us(), AllOf(Ge(3'000'000), Le(3'375'000)));
  EXPECT_EQ(period.cause(), "");
  EXPECT_EQ(period.machine(), "");
}

TEST_F(Recording, TheCauseIsWhatTookMostTimeAndFewRequestsAreExplained) {
  run(1, true, 5s, "lease");
  EXPECT_LT(run(100'000, true, 10ms, "limit"), 60);
  run(100'000, true, 3ms, "credits");
  const pb::HistoryPeriod period = shown().periods().at(0);
  EXPECT_EQ(period.cause(), "limit");
  EXPECT_EQ(period.machine(), "host");
}

TEST_F(Recording, ANodeIsBlamedForWhatItSaidOfLikeRequests) {
  run(10, true, 10ms, control::kNodeCause, "a");
  run(50, true, 10ms, control::kNodeCause, "b");
  recorder.note_finding("b", false, "drive read", 1s);
  EXPECT_EQ(shown().periods().at(0).cause(), "node");
  recorder.note_finding("b", true, "network", 1ms);
  recorder.note_finding("b", true, "drive write", 9ms);
  const pb::HistoryPeriod period = shown().periods().at(0);
  EXPECT_EQ(period.cause(), "drive write");
  EXPECT_EQ(period.machine(), "b");
}

TEST_F(Recording, RepeatsCountOnceAndIdleDisksNotAtAll) {
  run(3, true, 1ms);
  shown();
  run(4, true, 1ms);
  world.run_for(kPeriodSeconds * 1s);
  EXPECT_TRUE(recorder.batches("host", session).batches().at(0).closed());
  run(5, true, 1ms);
  const pb::DiskHistory history = shown();
  ASSERT_EQ(history.periods_size(), 2);
  EXPECT_EQ(history.periods(0).writes(), 7);
  EXPECT_EQ(history.periods(1).writes(), 5);
  EXPECT_EQ(history.periods(1).start(), history.periods(0).start() + kPeriodSeconds);
  world.run_for(kPeriodSeconds * 1s);
  EXPECT_EQ(recorder.batches("host", session).batches_size(), 1);
  world.run_for(kPeriodSeconds * 1s);
  EXPECT_EQ(recorder.batches("host", session).batches_size(), 0);
}

TEST_F(Recording, APeriodIsStoredOnceWhenItEndsOrItsHostFallsSilent) {
  Batches batches;
  std::vector<uint32_t> stored;
  const auto poll_for = [&](Duration time, bool answers) {
    for (const Time end = env.now() + time; env.now() < end; world.run_for(10s)) {
      if (answers) batches.add(recorder.batches("host", session), env.now());
      batches.forget_old(env.now());
      for (const auto& text : batches.take_final(env.now())) {
        stored.push_back(load<LoadRow>(bytes_in(*text)).requests[1]);
      }
    }
  };
  run(3, true, 1ms);
  poll_for(2min, true);
  run(4, true, 1ms);
  poll_for(2min, true);
  EXPECT_THAT(stored, ElementsAre());
  poll_for(80s, true);
  EXPECT_THAT(stored, ElementsAre(7));
  run(5, true, 1ms);
  poll_for(2min, true);
  poll_for(2min, false);
  EXPECT_THAT(stored, ElementsAre(7, 5));
  poll_for(5min, false);
  EXPECT_TRUE(batches.all().empty());
}

class Storing : public testing::Test {
 protected:
  static constexpr int64_t kFirstDay = 20'000;

  static int64_t noon(int64_t day) { return (kFirstDay + day) * kDaySeconds + kDaySeconds / 2; }
  static std::string rows_of(uint64_t disks, int64_t start) {
    std::string rows;
    for (uint64_t disk = 1; disk <= disks; ++disk) {
      LoadRow row{.disk = disk, .start = static_cast<uint32_t>(start)};
      row.check = row.sum();
      control::append(rows, row);
    }
    return rows;
  }
  static std::vector<int64_t> days_in(const Store& store, int64_t today, int64_t since = 0) {
    std::vector<int64_t> days;
    for (const LoadRow& row : load_all<LoadRow>(bytes_in(store.read(1, since, noon(today))))) {
      days.push_back(row.start / kDaySeconds - kFirstDay);
    }
    return days;
  }
  std::vector<fs::path> files() const {
    std::vector<fs::path> found;
    for (const auto& entry : fs::recursive_directory_iterator(folder.path())) {
      if (entry.is_regular_file()) found.push_back(entry);
    }
    return found;
  }

  const os::ScratchDirectory folder;
  const Store::Limits roomy{.spared_bytes = 0};
};

TEST_F(Storing, AWeekIsKeptThroughRestarts) {
  for (int day = 0; day <= 10; ++day)
    Store(folder.path(), roomy).add(rows_of(1, noon(day)), noon(day));
  Store store(folder.path(), roomy);
  store.add(rows_of(1, noon(1)) + rows_of(1, noon(400)), noon(10));
  EXPECT_THAT(days_in(store, 10), ElementsAre(3, 4, 5, 6, 7, 8, 9, 10));
  EXPECT_THAT(days_in(store, 10, noon(8) + kPeriodSeconds), ElementsAre(9, 10));
  EXPECT_EQ(files().size(), 8);
}

TEST_F(Storing, TheOldestDaysMakeRoomAndThenItStops) {
  Store store(folder.path(), {.most_bytes = 3000 * sizeof(LoadRow), .spared_bytes = 0});
  for (int day = 0; day <= 4; ++day) store.add(rows_of(1000, noon(day)), noon(day));
  EXPECT_THAT(days_in(store, 4), ElementsAre(2, 3, 4));
  store.add(rows_of(2000, noon(4)), noon(4));
  EXPECT_THROW(store.add(rows_of(1, noon(4)), noon(4)), Error);
  EXPECT_THAT(days_in(store, 4), ElementsAre(4, 4));
}

TEST_F(Storing, ADamagedOrShortRowSpoilsNoOther) {
  Store store(folder.path(), roomy);
  for (int i = 0; i < 3; ++i) store.add(rows_of(1, noon(0)), noon(0));
  std::fstream(files().at(0), std::ios::in | std::ios::out).seekp(25).put(1);
  fs::resize_file(files().at(0), 3 * sizeof(LoadRow) - 5);
  EXPECT_THAT(days_in(store, 0), ElementsAre(0));
  store.add(rows_of(1, noon(0)), noon(0));
  EXPECT_THAT(days_in(store, 0), ElementsAre(0, 0));
}

}  // namespace
}  // namespace millpond::histories
