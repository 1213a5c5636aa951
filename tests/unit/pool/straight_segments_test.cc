// A straight segment gets no commit that could fail, so it is whole from the moment of its answer.
#include "unit/pool/rig.h"
#include "unit/probe_count.h"

namespace millpond::pool {
namespace {

class StraightSegments : public testing::Test, protected Rig {
 protected:
  StraightSegments() { start_cluster(3); }

  // Whether it was stored.
  bool write_straight() {
    Writer writer(client, next, Purpose::kGuest);
    const uint64_t seed = world.random()();
    const Result<Address> address =
        world.run(host, attempt(with_timeout(host.env(), 2s, writer.write(blocks_of(seed, 4)))));
    if (address) committed.push_back({*address, 4, seed});
    return address.has_value();
  }

  SegmentId next{.layer = 2, .term = 1 | kStraight};
};

TEST_F(StraightSegments, NoneIsTakenForAGroupThatHasBeenCopiedSince) {
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(write_straight());
  host_hears_news = false;
  drain(nodes[0]);
  wait_until([&] { return used_bytes(nodes[0]) == 0; });

  const ProbeCount refused("poolstore.straight_refused");
  for (int i = 0; i < 30; ++i) write_straight();
  host_hears_news = true;
  expect_all_copies();
  EXPECT_GT(refused(), 0);
}

TEST_F(StraightSegments, TheMetadataIsNeededOnlyForAGroupsFirst) {
  store.available = false;
  EXPECT_FALSE(write_straight());
  store.available = true;
  world.run_for(10s);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(write_straight());
  for (const Written& written : committed) world.run(host, client.inventory(written.address.group));

  store.available = false;
  const ProbeCount moved_on("pool.write_moved_on");
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(write_straight());
  EXPECT_EQ(moved_on(), 0);
}

}  // namespace
}  // namespace millpond::pool
