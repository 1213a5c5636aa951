#include "host/disk/straight_floor.h"

#include <gtest/gtest.h>

#include "protocol/log/record.h"
#include "storage/cleaner/rewrite.h"

namespace millpond::disk {
namespace {

// The third owner of a disk, which fills layer 7 in that layer's fifth term.
class StraightFloorTest : public testing::Test {
 protected:
  StraightFloorTest() {
    disk.set_term(3);
    disk.add_epochs()->set_id(log::epoch_id(3, 1));
    layer.set_id(7);
    layer.set_disk(1);
    layer.set_term(5);
  }

  void destage(Seq through) {
    disk.set_destaged(through);
    floor.raise(disk, layer, /*next=*/100);
  }
  bool may_sweep(uint32_t term, uint32_t counter) const {
    return cleaner::is_final(layer, {7, term | pool::kStraight, counter});
  }

  pb::Disk disk;
  pb::Layer layer;
  StraightFloor floor;
};

TEST_F(StraightFloorTest, StaysBelowAWriteThatHasNoNumberYet) {
  floor.begin_write(40);
  destage(1);
  EXPECT_TRUE(may_sweep(5, 39));
  EXPECT_FALSE(may_sweep(5, 40));
  floor.end_write(40);
  destage(2);
  EXPECT_TRUE(may_sweep(5, 99));
  EXPECT_FALSE(may_sweep(5, 100));
}

TEST_F(StraightFloorTest, StaysBelowEveryPointerThatIsNotDestaged) {
  floor.note_pointer(1, 42);
  floor.note_pointer(2, 41);
  floor.note_pointer(3, 40);
  destage(1);
  EXPECT_FALSE(may_sweep(5, 40));
  destage(3);
  EXPECT_TRUE(may_sweep(5, 42));
}

TEST_F(StraightFloorTest, SparesEarlierTermsUntilAllThatWasInheritedIsDestaged) {
  floor.inherit(10);
  destage(9);
  EXPECT_FALSE(may_sweep(4, 0));
  destage(10);
  EXPECT_TRUE(may_sweep(4, 1000));
}

TEST_F(StraightFloorTest, SparesEarlierTermsWhileTheirEpochIsOpen) {
  disk.mutable_epochs(0)->set_id(log::epoch_id(2, 0));
  destage(10);
  EXPECT_FALSE(may_sweep(4, 0));
  disk.mutable_epochs(0)->set_end(10);
  destage(10);
  EXPECT_TRUE(may_sweep(4, 0));
}

TEST_F(StraightFloorTest, SparesNothingOfALayerThatIsFinished) {
  layer.clear_disk();
  EXPECT_TRUE(may_sweep(5, 1000));
}

}  // namespace
}  // namespace millpond::disk
