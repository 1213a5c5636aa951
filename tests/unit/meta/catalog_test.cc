#include "protocol/meta/catalog.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "sim/world/world.h"

namespace millpond::meta {
namespace {

TEST(Catalog, NamesAreSafeInUrisPathsAndShells) {
  for (const char* good : {"a", "7", "win11.golden_v2-0001"}) EXPECT_NO_THROW(check_name(good));
  EXPECT_NO_THROW(check_name(std::string(kMaxNameLength, 'x')));
  EXPECT_THROW(check_name(std::string(kMaxNameLength + 1, 'x')), Error);
  EXPECT_THROW(check_name(std::string("a\0b", 3)), Error);
  for (const char* bad : {"", "-rf", "..", ".a", "a/b", "a b", "a@b", "a?b", "$a", "a\n", "é"}) {
    EXPECT_THROW(check_name(bad), Error) << bad;
  }
}

TEST(Catalog, PathsNameADiskAndPerhapsASnapshot) {
  EXPECT_EQ(parse_path("a").snapshot, "");
  EXPECT_EQ(parse_path("a@b").disk, "a");
  EXPECT_EQ(parse_path("a@b").snapshot, "b");
  for (const char* bad : {"@", "a@", "@b", "a@b@c"}) EXPECT_THROW(parse_path(bad), Error) << bad;
}

TEST(Catalog, SizesAreWholeSectorsWithinTheLimit) {
  for (const uint64_t good : {kSectorBytes, kMaxDiskBytes}) EXPECT_NO_THROW(check_size(good));
  for (const uint64_t bad : {0UL, 513UL, kMaxDiskBytes + kSectorBytes}) {
    EXPECT_THROW(check_size(bad), Error) << bad;
  }
}

TEST(Catalog, HintsLoadADeepChainInFewRounds) {
  sim::World world;
  Env& env = world.process("p").env();
  std::map<LayerId, pb::Layer> layers;
  const pb::Layer* top = nullptr;
  for (int depth = 0; depth < 1000; ++depth) {
    pb::Layer layer = new_layer(env, 1, top);
    EXPECT_LT(layer.ancestors_size(), 50);
    top = &(layers[layer.id()] = layer);
  }
  std::set<LayerId> loaded{top->id()};
  int rounds = 0;
  for (; loaded.size() < layers.size(); ++rounds) {
    for (const LayerId id : std::set(loaded)) {
      loaded.insert(layers[id].ancestors().begin(), layers[id].ancestors().end());
    }
  }
  EXPECT_LE(rounds, 8);
}

}  // namespace
}  // namespace millpond::meta
