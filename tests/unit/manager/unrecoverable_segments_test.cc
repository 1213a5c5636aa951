#include "protocol/pool/protocol.h"
#include "protocol/pool/unrecoverable.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class ManyUnrecoverableSegments : public Site {
 protected:
  // No disk needs any of them.
  std::string health_with(size_t count) {
    nodes["n0"].unrecoverable = pool::encode_segments(std::vector<pool::StoredSegment>(count));
    world.run_for(20s);
    return ask(admin::kStatus).health();
  }
};

TEST_F(ManyUnrecoverableSegments, KeepHealthFromOk) {
  start(1, 3, 1);
  EXPECT_EQ(health_with(pool::kMostUnrecoverableReported), "degraded");
  EXPECT_EQ(health_with(pool::kMostUnrecoverableReported - 1), "ok");
}

}  // namespace
}  // namespace millpond::manager
