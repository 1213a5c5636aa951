#include <fmt/ranges.h>

#include "site.h"
#include "storage/cleaner/census.h"
#include "storage/cleaner/usage.h"
#include "storage/pool/writer.h"

namespace millpond::cleaner {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr Duration kToFinish = 40s;

pool::StoredSegment write_uncommitted(Site& site, pool::SegmentId name) {
  pool::Writer writer(site.client, name, pool::Purpose::kDestage);
  const pool::Address address = site.run(writer.write(pool::blocks_of(1, 4)));
  meta::Transaction unsent(site.meta);
  pb::Layer layer;
  writer.prepare_commit(unsent, layer);
  return {address.segment, address.group, 4};
}

void make_image(Site& site, uint64_t blocks) {
  site.create("image");
  site.write("image", blocks_between(0, blocks));
  site.snapshot("image", "golden");
}

// One operation of an operator or a guest.
void act_at_random(Site& site, int step) {
  const auto pick = [&](uint64_t limit) { return site.world.random()() % limit; };
  const auto [name, reader] =
      *std::next(site.readers.begin(), static_cast<ptrdiff_t>(pick(site.readers.size())));
  const uint64_t choice = pick(10);
  if (choice < 2 && site.readers.size() > 3) {
    site.remove(name);
  } else if (reader.disk == 0) {
    if (site.readers.size() < 10) site.create(fmt::format("d{}", step), name);
  } else if (choice < 4) {
    site.snapshot(name, fmt::format("s{}", step));
  } else {
    site.write(name, some_blocks(site, 1 << pick(10), 400), choice == 4);
  }
}

packing::Key key_of(Site& site, packing::KeyName name) {
  return *site.run(site.client.keys().get({name})).find(name);
}

uint64_t sum_of(const Site& site, uint64_t (pb::PoolReport::*figure)() const) {
  uint64_t sum = 0;
  for (const auto& [node, report] : site.reports) sum += (report.*figure)();
  return sum;
}

TEST(Cleaner, MovesPackedBlocksWhoseKeyIsMissingAndLeavesFullSegmentsAlone) {
  Site site;
  site.packs_with = packing::Key{{.owner = 1, .tenant = 9}};
  site.create("a");
  site.write("a", blocks_between(0, 2048));
  const std::vector<pool::StoredSegment> written = site.segments();
  site.start_cleaner();
  site.world.run_for(kToFinish);
  EXPECT_EQ(site.segments(), written);
  const uint64_t used = sum_of(site, &pb::PoolReport::used_bytes);
  site.write("a", blocks_between(0, 2048, 4), true);
  site.world.run_for(kToFinish);
  EXPECT_NEAR(sum_of(site, &pb::PoolReport::used_bytes), 0.77 * used, 0.03 * used);
  EXPECT_EQ(site.run(attempt(site.read(site.chain_of("a")))).error().code(), Code::kNoKey);
}

TEST(Cleaner, KeepsABusyPoolsPackedGarbageToHalfOfItsLiveBytes) {
  Site site;
  site.packs_with = key_of(site, {.owner = 1});
  site.create("a");
  site.write("a", blocks_between(0, 4096));
  site.world.run_for(1s);
  const uint64_t live = sum_of(site, &pb::PoolReport::used_bytes);
  site.write("a", blocks_between(0, 4096, 2));
  site.write("a", blocks_between(1, 4096, 4));
  site.write("a", blocks_between(0, 4096, 4));
  site.create("busy");
  site.start_cleaner();
  for (int i = 0; i < 20; ++i, site.world.run_for(500ms)) site.write("busy", blocks_between(0, 64));
  EXPECT_LT(sum_of(site, &pb::PoolReport::used_bytes), 1.7 * live);
}

TEST(Cleaner, ConvertsPlainBlocksOnceAndMergedLayersKeepTheirKeys) {
  Site site;
  make_image(site, 600);
  site.write("image", blocks_between(100, 300));
  site.packs_with = key_of(site, {.owner = 1});
  site.write("image", blocks_between(600, 900));
  const LayerId golden = site.readers.at("golden").layer;
  site.start_cleaner();
  site.world.run_for(kToFinish);
  EXPECT_GE(sum_of(site, &pb::PoolReport::unencrypted_bytes), 2 * kBlockBytes * 800);
  site.converts = true;
  site.world.run_for(kToFinish);
  EXPECT_EQ(sum_of(site, &pb::PoolReport::unencrypted_bytes), 0);
  site.expect_contents();
  const std::vector<pool::StoredSegment> converted = site.segments();
  site.world.run_for(kToFinish);
  EXPECT_EQ(site.segments(), converted);

  site.remove("golden");
  site.world.run_for(kToFinish);
  std::set<uint64_t> owners;
  const pb::Layer merged = site.layer_of("image");
  for (const pb::KeyName& name : merged.keys()) owners.insert(name.owner());
  EXPECT_EQ(owners, (std::set<uint64_t>{1, golden, merged.id()}));
  site.expect_contents();
}

TEST(Cleaner, TwoThatCompeteAndDieChangeNoByteAndLeaveNoGarbage) {
  for (uint64_t seed = 1; seed <= 14; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    if (seed > 8 && seed <= 11) site.open_segments = 6;
    site.converts = seed > 11;
    site.start_cleaner("a");
    site.start_cleaner("b");
    make_image(site, 400);
    for (int step = 0; step < 80; ++step) {
      act_at_random(site, step);
      // A reader that goes on with an old chain gets the right bytes, or is told that it is stale.
      const auto [name, reader] = *site.readers.begin();
      const map::Chain chain = site.chain_of(name);
      site.world.run_for(1ms * (site.world.random()() % (step % 20 == 19 ? 15'000 : 500)));
      const Result<BlockSeeds> old = site.run(attempt(site.read(chain)));
      ASSERT_TRUE(old ? *old == reader.contents : old.error().code() == Code::kStale);
      if (step % 7 == 6) {
        site.world.process("a").kill();
        site.start_cleaner("a");
        ASSERT_THAT(site.run(site.adviser.check_maps()).problems, IsEmpty());
      }
    }
    site.expect_contents();
    site.world.run_for(kToFinish);
    site.expect_contents();
    EXPECT_LE(site.stored_blocks(), site.live_blocks() * 12 / 10);
    EXPECT_EQ(sum_of(site, &pb::PoolReport::unencrypted_bytes) == 0, site.converts);

    while (!site.readers.empty()) site.remove(site.readers.begin()->first);
    site.world.run_for(10s);
    EXPECT_THAT(site.segments(), IsEmpty());
    EXPECT_EQ(site.layer_count(), 0U);
  }
}

std::vector<std::string> describe(const Census& census) {
  std::vector<std::string> lines;
  lines.reserve(census.layers.size());
  for (const auto& [id, layer] : census.layers) {
    lines.push_back(
        fmt::format("{:x} at {}: {} {} {} '{}' {}", id, layer.revision, layer.readers, layer.in_use,
                    layer.can_clean, layer.owner,
                    fmt::join(LayerSet(layer.children.begin(), layer.children.end()), ",")));
  }
  for (const auto& [id, heir] : std::map(census.absorbers.begin(), census.absorbers.end())) {
    lines.push_back(fmt::format("{:x} in {:x}", id, heir));
  }
  return lines;
}

TEST(Cleaner, ACensusThatFollowsChangesIsAsOneTakenAfresh) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Site site(seed);
    sim::Process& cleaner = site.start_cleaner();
    make_image(site, 400);
    CensusTaker taker(site.meta);
    int read_all = 0;
    for (int step = 0; step < 100; ++step) {
      act_at_random(site, step);
      site.world.run_for(1ms * (site.world.random()() % 2000));
      if (site.world.random()() % 3 == 0) continue;
      cleaner.pause();
      site.world.run_for(10ms);
      const std::vector<std::string> before = describe(taker.census());
      taker.take_touched();
      read_all += site.run(taker.update()) ? 1 : 0;
      const std::vector<std::string> after = describe(taker.census());
      ASSERT_EQ(after, describe(site.run(take_census(site.meta)))) << seed << " " << step;
      const LayerSet touched = taker.take_touched();
      for (const std::string& line : before) {
        const LayerId id = std::stoull(line, nullptr, 16);
        const bool moved_on = line.contains(" in ") && taker.census().heir_of(id) != nullptr;
        EXPECT_TRUE(std::ranges::count(after, line) == 1 || touched.contains(id) || moved_on)
            << line;
      }
      cleaner.resume();
    }
    EXPECT_LT(read_all, 10);  // at first, and after new groups, which change the cluster's record
  }
}

TEST(Cleaner, DropsWhatEveryCloneHidesAndMovesTheRestWithoutTouchingThem) {
  Site site;
  make_image(site, 1000);
  for (const char* clone : {"a", "b", "c"}) {
    site.create(clone, "golden");
    site.write(clone, blocks_between(0, 1000, 2), true);
  }
  site.snapshot("c", "c@early");
  site.write("a", blocks_between(1, 1000, 4), true);
  site.write("b", blocks_between(1, 1000, 4), true);
  site.write("c", blocks_between(1, 1000, 4), true);
  site.start_cleaner();
  site.remove("image");
  site.world.run_for(kToFinish);
  EXPECT_GE(site.stored_blocks(), 1000U);

  const std::string clones_map = site.layer_of("a").map();
  site.remove("golden");
  site.world.run_for(kToFinish);
  EXPECT_NEAR(site.stored_blocks(), 500, 20);
  site.expect_contents();

  site.remove("c@early");
  site.world.run_for(kToFinish);
  EXPECT_NEAR(site.stored_blocks(), 250, 20);
  EXPECT_EQ(site.layer_of("a").map(), clones_map);
  site.expect_contents();
}

TEST(Cleaner, SparesWhatAnOwnerMayStillCommit) {
  Site site;
  site.create("a");
  pb::Disk disk = site.get(meta::disks() / site.readers["a"].disk)->record;
  disk.set_owner("a host that is out of reach");
  site.put(meta::disks() / disk.id(), disk);
  pb::Layer layer = site.layer_of("a");
  layer.set_term(5);
  layer.set_floor(10);
  site.put(meta::layers() / layer.id(), layer);

  write_uncommitted(site, {layer.id(), 4, 99});
  write_uncommitted(site, {layer.id(), 5, 9});
  const pool::StoredSegment at_floor = write_uncommitted(site, {layer.id(), 5, 10});
  const pool::StoredSegment later_term = write_uncommitted(site, {layer.id(), 6, 0});
  write_uncommitted(site, {layer.id() + 1, 1, 0});
  site.start_cleaner();
  site.world.run_for(2min);
  EXPECT_THAT(site.segments(), ElementsAre(at_floor, later_term));

  disk.clear_owner();
  site.put(meta::disks() / disk.id(), disk);
  site.world.run_for(kToFinish);
  EXPECT_THAT(site.segments(), Not(Contains(at_floor)));
}

TEST(Cleaner, SparesTheSegmentsOfALayerThatIsNewerThanItsCensus) {
  Site site;
  site.start_cleaner();
  // Each disk appears while the cleaner stands still, at another point of a round.
  sim::Process& cleaner = site.world.process("cleaner");
  for (int i = 0; i < 60; ++i) {
    site.world.run_for(300us * i);
    cleaner.pause();
    site.create(std::to_string(i));
    site.write(std::to_string(i), {1});
    cleaner.resume();
    site.world.run_for(50ms);
    cleaner.kill();
    site.start_cleaner();
  }
  site.world.run_for(kToFinish);
  site.expect_contents();
}

TEST(Cleaner, SparesTheSegmentsOfALayerThatAStaleReadMisses) {
  Site site;
  const Revision before = site.store.revision();
  site.create("a");
  site.write("a", {1});
  site.store.stale_at = before;
  site.start_cleaner();
  site.world.run_for(kToFinish);
  site.store.stale_at.reset();
  EXPECT_THAT(site.segments(), Not(IsEmpty()));
  site.expect_contents();
}

TEST(Cleaner, FollowsWhatChangesWithoutListingThePoolAgain) {
  Site site;
  site.create("a");
  site.create("b");
  site.write("a", blocks_between(0, 200));
  site.start_cleaner();
  site.world.run_for(3s);
  const ProbeCount listings("cleaner.listed_all");
  const uint64_t before = site.stored_blocks();
  site.write("b", blocks_between(0, 200));
  site.world.run_for(5s);
  site.remove("b");
  site.world.run_for(15s);
  EXPECT_EQ(site.stored_blocks(), before);
  EXPECT_EQ(listings(), 0);
  site.expect_contents();
}

TEST(Cleaner, ListsThePoolAgainAsSoonAfterListingsThatWereSlow) {
  Site site;
  site.start_cleaner();
  const sim::Latency usual = std::exchange(site.world.wires().latency, {300ms, 300ms});
  for (int i = 0; i < 5; ++i) {
    site.nodes[0].process.kill();
    site.start(site.nodes[0]);
    site.create(fmt::format("early{}", i));
    site.world.run_for(1min);
  }
  site.world.wires().latency = usual;
  const ProbeCount listings("cleaner.listed_all");
  for (int i = 0; i < 14; ++i, site.world.run_for(10s)) site.create(fmt::format("late{}", i));
  EXPECT_GE(listings(), 2);
}

TEST(Cleaner, ListsThePoolOnceAfterTheLastChangeHoweverSlowItsSurveys) {
  Site site;
  site.world.wires().latency = {50ms, 50ms};
  site.start_cleaner();
  site.world.run_for(1s);
  site.create("a");
  const ProbeCount listings("cleaner.listed_all");
  site.world.run_for(2min);
  EXPECT_EQ(listings(), 1);
}

TEST(Cleaner, MovesAroundADeadBlockWithNoGoodCopyAndSparesALiveOne) {
  Site site;
  site.create("a");
  site.write("a", blocks_between(0, 768));
  const auto ruin = [&](uint64_t block) {
    const uint64_t seed = site.readers["a"].contents[block];
    for (pool::Rig::Node& node : site.nodes) {
      const Bytes all = node.drive().peek(0, node.options.size_if_new);
      const size_t at = all.text().find(Bytes::copy(bytes_of(seed)).text());
      if (at != std::string_view::npos) node.drive().flip_bit(at + 100);
      site.restart(node);
    }
  };
  ruin(10);
  ruin(301);
  site.wait_until_whole();
  const std::vector<pool::StoredSegment> before = site.segments();
  site.write("a", blocks_between(0, 768, 2), true);
  site.start_cleaner();
  site.world.run_for(kToFinish);
  const std::vector<pool::StoredSegment> after = site.segments();
  EXPECT_THAT(after, Not(Contains(before[0])));
  EXPECT_THAT(after, Contains(before[1]));
  EXPECT_THAT(after, Not(Contains(before[2])));

  site.write("a", {301});
  site.expect_contents();
}

TEST(Cleaner, DeletesNothingOnceDeletionIsStopped) {
  Site site;
  make_image(site, 100);
  site.remove("golden");
  site.remove("image");
  pb::Cluster cluster = site.get(meta::cluster_key())->record;
  cluster.set_deletion_stopped(true);
  site.put(meta::cluster_key(), cluster);
  site.start_cleaner();
  site.world.run_for(2min);
  EXPECT_EQ(site.stored_blocks(), 100U);
  EXPECT_EQ(site.layer_count(), 2U);
}

TEST(Cleaner, MergesSmallSegmentsAndKeepsTheRecordOfALongLineSmall) {
  Site site;
  site.create("a");
  for (uint64_t i = 0; i < 100; ++i) {
    site.write("a", blocks_between(i * 10, i * 10 + 10));
    site.snapshot("a", std::to_string(i));
  }
  for (uint64_t i = 0; i < 100; ++i) site.remove(std::to_string(i));
  site.start_cleaner();
  site.world.run_for(kToFinish);
  EXPECT_EQ(site.layer_count(), 1U);
  EXPECT_LT(site.segments().size(), 16U);
  EXPECT_LT(site.layer_of("a").absorbed_size(), 8);
  site.expect_contents();

  const Revision at_rest = site.store.revision();
  site.world.run_for(10min);
  EXPECT_EQ(site.store.revision(), at_rest);
}

TEST(Cleaner, ComesToRestInAPoolTooSmallForLargeOrders) {
  Site site;
  site.create("a");
  for (uint64_t i = 0; i < 10; ++i) site.write("a", blocks_between(i * 120, i * 120 + 120));
  site.start_cleaner();
  site.world.run_for(kToFinish);
  const Revision at_rest = site.store.revision();
  site.world.run_for(1min);
  EXPECT_EQ(site.store.revision(), at_rest);
  EXPECT_LE(site.segments().size(), 5U);
}

TEST(Cleaner, ForetellsWhatEachRemovalFrees) {
  Site site(3);
  make_image(site, 400);
  for (int step = 0; step < 60; ++step) {
    act_at_random(site, step);
    for (const auto& [name, reader] : std::map(site.readers)) {
      const uint64_t before = site.live_blocks();
      auto node = site.readers.extract(name);
      const uint64_t freed = before - site.live_blocks();
      site.readers.insert(std::move(node));
      ASSERT_THAT(
          site.run(site.adviser.usage().exclusive_bytes({reader.layer}, site.host.env().now())),
          ElementsAre(freed * kBlockBytes));
    }
  }
}

TEST(Cleaner, CheckReportsDamageOnlyInASegmentThatAMapNames) {
  Site site;
  site.create("a");
  site.write("a", blocks_between(0, 200, 2));
  const pool::SegmentId named = site.segments().front().id;
  const pool::SegmentId garbage{named.layer, named.term, named.counter + 100};
  const auto fault = [](pool::StoredSegment) -> Task<std::vector<Fault>> {
    co_return std::vector{Fault{"has one copy"}};
  };
  EXPECT_THAT(site.run(site.adviser.check_maps({{garbage, fault}})).problems, IsEmpty());
  EXPECT_THAT(site.run(site.adviser.check_maps({{garbage, fault}, {named, fault}})).problems,
              ElementsAre(HasSubstr("has one copy")));
}

TEST(Cleaner, CheckAllowsSegmentsAboveTheFloorButNoneOfALaterTerm) {
  Site site;
  site.create("a");
  site.write("a", blocks_between(0, 200, 2));
  pb::Layer layer = site.layer_of("a");
  layer.set_term(site.segments().front().id.term);
  layer.set_floor(0);
  site.put(meta::layers() / layer.id(), layer);
  EXPECT_THAT(site.run(site.adviser.check_maps()).problems, IsEmpty());
  layer.set_term(layer.term() - 1);
  site.put(meta::layers() / layer.id(), layer);
  EXPECT_THAT(site.run(site.adviser.check_maps()).problems,
              testing::Contains(HasSubstr("is not its own")));
}

TEST(Cleaner, CheckFindsAMissingSegmentAndAMissingPage) {
  Site site;
  site.create("a");
  site.write("a", blocks_between(0, 200, 2));
  const std::vector<pool::StoredSegment> segments = site.segments();
  ASSERT_EQ(segments.size(), 2U);
  EXPECT_THAT(site.run(site.adviser.check_maps()).problems, IsEmpty());
  site.run(site.client.erase({segments[0]}));
  EXPECT_THAT(site.run(site.adviser.check_maps()).problems, ElementsAre(HasSubstr("is missing")));
  site.run(site.client.erase({segments[1]}));
  EXPECT_THAT(site.run(site.adviser.check_maps()).problems,
              ElementsAre(HasSubstr("cannot be read")));
}

TEST(Rewrite, RefusesAnOrderThatDoesNotFitItsLayer) {
  Site site;
  make_image(site, 10);
  const pb::Layer layer = site.layer_of("image");
  const auto refusal = [&](const std::function<void(pb::Cleaning&)>& change) {
    pb::Cleaning order;
    order.set_layer(layer.id());
    change(order);
    pool::SegmentId next{layer.id(), layer.term(), layer.floor()};
    pool::Writer writer(site.client, next, pool::Purpose::kUpkeep);
    meta::Transaction transaction(site.meta);
    return site.run(attempt(rewrite(site.tools, layer, order, writer, transaction))).error().code();
  };
  const pb::Segment parents = to_message(site.segments().front());
  const pb::Segment pending = to_message(write_uncommitted(site, {layer.id(), layer.term(), 7}));
  EXPECT_EQ(refusal([](pb::Cleaning& order) { order.set_layer(1); }), Code::kStale);
  EXPECT_EQ(refusal([](pb::Cleaning& order) { order.set_absorb(1); }), Code::kStale);
  EXPECT_EQ(refusal([&](pb::Cleaning& order) { *order.add_victims() = parents; }), Code::kStale);
  EXPECT_EQ(refusal([&](pb::Cleaning& order) { *order.add_cold_victims() = pending; }),
            Code::kStale);
  EXPECT_EQ(refusal([](pb::Cleaning& order) { order.add_unread()->set_count(1); }), Code::kInvalid);
}

}  // namespace
}  // namespace millpond::cleaner
