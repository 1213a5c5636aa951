// Whole storms, against storage in memory that can be told to lie.
#include "storm/storm.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"

namespace millpond::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;

enum class Lie : uint8_t {
  kNone,
  kFlipsABit,
  kDropsAWrite,
  kForgetsAWriteOnDetach,
  kSnapshotsLate,
  kSnapshotsEarly,
  kSharesAClone,
  kIgnoresTrims,
};

using Sectors = std::map<uint64_t, Bytes>;

struct Storage {
  // True once, on a call well into the storm.
  bool lies_now(Lie kind) { return lie == kind && ++chances == 300; }

  Lie lie = Lie::kNone;
  int chances = 0;
  Duration latency = 2ms;
  std::map<std::string, std::shared_ptr<Sectors>> disks;
  std::map<std::string, std::string> owners;
  std::string frozen_host;
  Duration time_to_locate{};
  Duration snapshots_open_after{};  // the first try
};

class MemoryLink final : public Link {
 public:
  MemoryLink(Env& env, Storage& storage, std::string host, std::shared_ptr<Sectors> sectors)
      : env_(env), storage_(storage), host_(std::move(host)), sectors_(std::move(sectors)) {}

  uint64_t size() const override { return kGiB; }

  Task<Bytes> read(Range range) override {
    co_await travel();
    Bytes data = Bytes::copy(Bytes::zeros(range.length));
    for (auto it = sectors_->lower_bound(range.offset);
         it != sectors_->end() && it->first < range.end(); ++it) {
      std::memcpy(data.mutable_data() + (it->first - range.offset), it->second.data(),
                  kSectorBytes);
    }
    if (storage_.lies_now(Lie::kFlipsABit)) data.mutable_data()[data.size() - 1] ^= 1;
    co_await travel();
    co_return data;
  }

  Task<> write(uint64_t offset, Bytes data) override {
    co_await travel();
    if (storage_.lies_now(Lie::kDropsAWrite)) co_return;
    for (size_t at = 0; at < data.size(); at += kSectorBytes) {
      (*sectors_)[offset + at] = data.slice(at, kSectorBytes);
    }
    co_await travel();
  }

  Task<> zero(Range /*range*/) override { panic("a storm that makes its disks zeroes none"); }

  Task<> trim(Range range) override {
    co_await travel();
    if (storage_.lie == Lie::kIgnoresTrims) co_return;
    sectors_->erase(sectors_->lower_bound(range.offset), sectors_->lower_bound(range.end()));
  }

  Task<> flush() override { return travel(); }

  void close() override {
    closed_ = true;
    closing_.notify_all();
  }

 private:
  Task<> travel() {
    co_await closing_.wait_until(env_.now() + storage_.latency * (env_.random() % 100) / 100);
    if (!closed_ && host_ == storage_.frozen_host) co_await closing_.wait();
    if (closed_) throw Error(Code::kUnavailable, "closed");
  }

  Env& env_;
  Storage& storage_;
  std::string host_;
  std::shared_ptr<Sectors> sectors_;
  bool closed_ = false;
  Condition closing_;
};

// An address is HOST/NAME.
class MemorySite final : public Site, public DiskMaker {
 public:
  MemorySite(Env& env, Storage& storage) : env_(env), storage_(storage) {}

  Task<std::unique_ptr<Link>> connect(std::string address) override {
    if (address.contains('@'))
      co_await env_.sleep(std::exchange(storage_.snapshots_open_after, {}));
    const size_t slash = address.find('/');
    co_return std::make_unique<MemoryLink>(env_, storage_, address.substr(0, slash),
                                           storage_.disks.at(address.substr(slash + 1)));
  }

  bool trims_to_zeros() const override { return true; }
  DiskMaker* maker() override { return this; }

  Task<> create(std::string name, uint64_t /*size*/) override {
    storage_.disks[name] = std::make_shared<Sectors>();
    co_return;
  }

  Task<> snapshot(std::string name) override {
    const std::shared_ptr<Sectors> disk = storage_.disks.at(name.substr(0, name.find('@')));
    const bool running = name.ends_with("@storm");
    co_await env_.sleep(20ms);
    auto copy = std::make_shared<Sectors>(*disk);
    if (running && storage_.lie == Lie::kSnapshotsLate) copy = disk;
    if (running && storage_.lie == Lie::kSnapshotsEarly) copy->erase(std::prev(copy->end()));
    storage_.disks[name] = copy;
    co_await env_.sleep(20ms);
  }

  Task<> remove_snapshot(std::string name) override {
    storage_.disks.erase(name);
    co_return;
  }

  Task<Space> space() override { co_return {.capacity_bytes = kTiB}; }

  Task<Names> clone(std::string snapshot, std::string stem, uint32_t count) override {
    Names names;
    const std::shared_ptr<Sectors> parent = storage_.disks.at(snapshot);
    while (names.size() < count) {
      names.push_back(fmt::format("{}-{}", stem, names.size()));
      const bool shares = storage_.lie == Lie::kSharesAClone && names.size() == 1;
      storage_.disks[names.back()] = shares ? parent : std::make_shared<Sectors>(*parent);
    }
    co_return names;
  }

  Task<> remove_all(std::string prefix) override {
    std::erase_if(storage_.disks, [&](const auto& disk) { return disk.first.starts_with(prefix); });
    co_return;
  }

  Task<Names> hosts() override {
    Names names{"a", "b", "c"};
    std::erase(names, storage_.frozen_host);
    co_return names;
  }

  Task<Names> attach(Names names, std::string host) override {
    for (std::string& name : names) {
      storage_.owners[name] = host;
      name = fmt::format("{}/{}", host, name);
    }
    co_return names;
  }

  Task<std::string> locate(std::string name, std::string /*last*/) override {
    co_await env_.sleep(storage_.time_to_locate);
    std::string& owner = storage_.owners.at(name);
    if (owner == storage_.frozen_host) owner = "c";
    co_return owner + "/" + name;
  }

  Task<> detach(Names names) override {
    Sectors& last = *storage_.disks.at(names.back());
    if (storage_.lie == Lie::kForgetsAWriteOnDetach && names.size() > 1) {
      last.erase(std::prev(last.end()));
    }
    co_return;
  }

 private:
  Env& env_;
  Storage& storage_;
};

class StormTest : public testing::Test {
 protected:
  Report run() {
    sim::Process& process = world.process("client");
    Storm storm(
        process.env(), [this](Env& env) { return std::make_unique<MemorySite>(env, storage); },
        options, [](const std::string& /*line*/) {});
    Report report = world.run(process, storm.run(), 1h);
    world.run(process, storm.clean_up());
    return report;
  }

  void expect_caught(Lie lie, const std::string& description) {
    storage.lie = lie;
    const Report report = run();
    EXPECT_FALSE(report.right());
    EXPECT_THAT(report.tally.wrong_reads.first, Contains(HasSubstr(description)));
    EXPECT_THAT(to_text(report), HasSubstr("WRONG READS"));
    EXPECT_FALSE(storage.disks.empty()) << "the evidence is gone";
  }

  sim::World world;
  Storage storage;
  Options options{.desktops = 6, .seconds = 3, .seed = 1, .clones = 4, .threads = 2};
};

TEST_F(StormTest, HonestStoragePassesAndIsLeftEmpty) {
  options.aged_bytes = kMiB;
  storage.latency = 20ms;  // so that reads and snapshots often overlap writes
  const Report report = run();
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.clones, 4);
  EXPECT_EQ(report.tally.snapshots.count(), 6);
  EXPECT_GT(report.tally.read_back_bytes, report.tally.written_bytes + 6 * options.aged_bytes);
  EXPECT_EQ(report.warm_hosts, 0);
  EXPECT_TRUE(storage.disks.empty());
}

TEST_F(StormTest, FullCopiesOfCompressibleImagesAreReportedByTheMinute) {
  options.desktops = 2;
  options.seconds = 120;
  options.image_size = 8 * kMiB;
  options.compressible = options.full_copies = true;
  const Report report = parse_report(to_json_text(run()));
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.minutes.size(), 2);
  EXPECT_THAT(to_text(report), testing::ContainsRegex("Minute.*\n1 .*\n2 "));
  EXPECT_TRUE(storage.disks.empty());
}

TEST_F(StormTest, ImagesThatBootedBeforeAreReadOnceMoreAndNotTimed) {
  const Tally cold = run().tally;
  options.booted_before = true;
  const Report report = run();
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.tally.latencies.reads.count(), cold.latencies.reads.count());
  EXPECT_GT(report.tally.read_back_bytes, cold.read_back_bytes + 4 * kMiB);
  EXPECT_TRUE(storage.disks.empty());
}

TEST_F(StormTest, CatchesOneFlippedBit) { expect_caught(Lie::kFlipsABit, "never written"); }
TEST_F(StormTest, CatchesOneDroppedWrite) { expect_caught(Lie::kDropsAWrite, "desk"); }
TEST_F(StormTest, CatchesALossAfterTheStorm) {
  expect_caught(Lie::kForgetsAWriteOnDetach, "before an acknowledged write");
}
TEST_F(StormTest, CatchesASnapshotWithLaterWrites) {
  expect_caught(Lie::kSnapshotsLate, "issued later");
}
TEST_F(StormTest, CatchesASnapshotWithoutAnEarlierWrite) {
  expect_caught(Lie::kSnapshotsEarly, "before an acknowledged write");
}
TEST_F(StormTest, CatchesACloneThatWritesToItsParent) {
  expect_caught(Lie::kSharesAClone, "@gold");
}

TEST_F(StormTest, SlowStorageGetsTheSameRequestsAndIsChargedForTheQueue) {
  const Latencies fast = run().tally.latencies;
  storage.latency = 2s;
  const Report slow = run();
  EXPECT_EQ(slow.tally.latencies.writes.count(), fast.writes.count());
  EXPECT_EQ(slow.tally.latencies.reads.count(), fast.reads.count());
  EXPECT_GT(slow.tally.never_issued, 0);
  EXPECT_GT(slow.tally.latencies.reads.quantile(0.5), 2 * storage.latency);
  EXPECT_LT(slow.tally.lag.max(), 10ms);
}

TEST_F(StormTest, FollowsDisksFromAFrozenHost) {
  options.desktops = 32;
  options.snapshots = 0;
  world.after(3s, [&] { storage.frozen_host = "a"; });
  const Report report = run();
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.tally.reconnections, 16);
  EXPECT_GT(Summary(report).longest_stall_ms, 1000);
  EXPECT_LT(report.undisturbed.writes.max(), 100ms);
}

TEST_F(StormTest, DesktopsFollowTheirDisksEvenIfTheyAreSlowToLocate) {
  storage.time_to_locate = 5s;
  world.after(3s, [&] { storage.frozen_host = "a"; });
  const Report report = run();
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_EQ(report.tally.reconnections, 6);
}

TEST_F(StormTest, TheReadBackOutlastsAnOutage) {
  storage.snapshots_open_after = 40s;
  EXPECT_TRUE(run().right());
  EXPECT_EQ(storage.snapshots_open_after, 0s);
}

TEST_F(StormTest, AClosedLoopReportsTimeToDesktop) {
  options.closed_loop = true;
  const Tally tally = run().tally;
  EXPECT_EQ(tally.time_to_desktop.count(), 6);
  EXPECT_EQ(tally.latencies.writes.count() + tally.latencies.reads.count(), 6 * 3 * 99);
  EXPECT_LT(tally.time_to_desktop.max(), 1s);
}

TEST_F(StormTest, AReplayIsChargedForEveryWaitAndItsTrimsAreChecked) {
  options = {.workload = Workload::kRecorded,
             .desktops = 1,
             .seconds = 50,
             .seed = 1,
             .clones = 0,
             .snapshots = 0};
  const Report report = run();
  const Tally& tally = report.tally;
  EXPECT_TRUE(report.right()) << to_text(report);
  EXPECT_GT(tally.latencies.others.count(), 100);
  EXPECT_GT(tally.image_read_bytes, tally.read_bytes * 0.95);
  EXPECT_NEAR(1.0 * report.needed_image_bytes / tally.image_read_bytes, 1, 0.05);
  // Most steps are one request, which takes `latency` on average.
  EXPECT_NEAR(1.0 * (tally.wait.max() / storage.latency) / tally.latencies.count(), 0.8, 0.3);
  EXPECT_LT(tally.wait_to_desktop.max(), tally.wait.max());
  EXPECT_GT(tally.time_to_desktop.max(), tally.wait_to_desktop.max() + 5s);
  expect_caught(Lie::kIgnoresTrims, "stale");
}

TEST_F(StormTest, AnOldMorningFillsNoLargePoolUnasked) {
  options = {.workload = Workload::kRecorded, .desktops = 1, .old = true};
  EXPECT_THAT([&] { run(); }, testing::ThrowsMessage<Error>(HasSubstr("--fill 70")));
  EXPECT_TRUE(storage.disks.empty());
}

TEST_F(StormTest, LaterMorningsBootTheFirstOnesImages) {
  options.keep_images = true;
  EXPECT_TRUE(run().right());
  const auto images = storage.disks;
  EXPECT_EQ(images.size(), 4) << "two images, each with a snapshot";
  options.morning = 2;
  EXPECT_TRUE(run().right());
  EXPECT_EQ(storage.disks, images);
  options.morning = 3;
  options.patched = true;
  options.keep_images = false;
  EXPECT_TRUE(run().right());
  EXPECT_TRUE(storage.disks.empty());
}

TEST_F(StormTest, ReportsSurviveJsonAndAddUp) {
  const Report report = run();
  Report sum = parse_report(to_json_text(report));
  EXPECT_EQ(to_json_text(sum), to_json_text(report));
  sum += report;
  EXPECT_EQ(sum.desktops, 12);
  EXPECT_DOUBLE_EQ(Summary(sum).writes_per_second, 2 * Summary(report).writes_per_second);
  EXPECT_EQ(sum.tally.latencies.reads.quantile(0.99), report.tally.latencies.reads.quantile(0.99));
  EXPECT_THROW(sum += Report{.seed = 2}, Error);
  EXPECT_THROW(parse_report("{}"), Error);
}

}  // namespace
}  // namespace millpond::bench
