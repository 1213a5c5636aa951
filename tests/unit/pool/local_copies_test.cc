#include "runtime/base/checksum.h"
#include "storage/pool/unpacking.h"
#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

class LocalCopiesTest : public testing::Test, protected Rig, LocalCopies {
 protected:
  LocalCopiesTest() {
    start_cluster(3);
    segment = write(4);
    client.set_local_copies(this);
  }

  bool holds(Address /*address*/) const override { return true; }
  Task<SealedRun> read(Address address, uint32_t /*count*/) override {
    const Bytes plain = content_of(segment.seed, address.slot);
    const Bytes packed = pack({address.slot, plain, checksum(plain)}, key).data;
    co_return join_blocks({{seal_of(address, address.slot, packed), packed}});
  }
  Duration time_to_read(uint32_t slot) {
    const Duration start = world.now();
    world.run(host, read_and_compare(segment, slot, 1, Purpose::kGuest));
    return world.now() - start;
  }

  Written segment;
  const packing::Key key{{.owner = 9}};
};

TEST_F(LocalCopiesTest, OneWhoseKeyIsLackingOrWrongIsPassedOver) {
  store.available = false;
  EXPECT_LT(time_to_read(0), 100ms);
  store.available = true;
  world.run_for(5s);
  ASSERT_NE(client.keys().find(key.name), nullptr);
  EXPECT_LT(time_to_read(1), 100ms);
}

}  // namespace
}  // namespace millpond::pool
