#include "host/disk/layer_view.h"

#include <gtest/gtest.h>

#include "unit/map/fixture.h"

namespace millpond::disk {
namespace {

TEST(LayerView, AStaleMapDoesNotFallThrough) {
  map::Rig rig(0);
  const map::Extents changes = rig.scatter(3000, 100'000);
  const LayerView view{.top = rig.run(map::LayerMap(rig.cache, {}).apply(changes, rig.pool))};
  EXPECT_EQ(rig.run(view.locate(changes.front().blocks)), map::Extents{changes.front()});
  rig.pool.segments.clear();
  const Result<map::Extents> found = rig.run(attempt(view.locate(changes.back().blocks)));
  ASSERT_FALSE(found);
  EXPECT_EQ(found.error().code(), Code::kStale);
}

}  // namespace
}  // namespace millpond::disk
