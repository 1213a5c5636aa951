// Clones that are reset after the removal of their image, while the cleaner is at work on it.
#include "protocol/admin/lifecycle_methods.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class RemovedImages : public Site {
 protected:
  // Block 0 is in the image's own layer, and block 1 in its parent's, which has another clone.
  void make_and_remove(const std::string& image) {
    create(image);
    open(0, image)->write(1, 1);
    snapshot(image + "@old");
    open(0, image)->write(0, 1);
    snapshot(image + "@new");
    make_clone(image + "@old", image + "-other");
    make_clone(image + "@new", image + "-clone");
    overwrite(image + "-other", 1);
    pb::RemoveRequest snapshots;
    for (const char* name : {"@old", "@new"}) snapshots.add_names(image + name);
    admin::require_success(command(admin::kRemoveSnapshots, snapshots));
    pb::RemoveRequest disk;
    disk.add_names(image);
    admin::require_success(command(admin::kRemoveDisks, disk));
  }
  void overwrite(const std::string& disk, uint64_t block) {
    open(0, disk)->write(block, 9);
    pb::DetachRequest request;
    request.add_names(disk);
    admin::require_success(command(admin::kDetach, request));
  }
  // One that succeeds must give the whole image.
  bool reset(const std::string& disk) {
    pb::ResetRequest request;
    request.add_names(disk);
    const pb::Outcome outcome = command(admin::kReset, request).outcomes(0);
    if (outcome.code() != 0) {
      EXPECT_TRUE(outcome.error().contains("may have been freed")) << outcome.error();
      return false;
    }
    world.run_for(10s);
    const std::unique_ptr<Client> guest = open(1, disk);
    EXPECT_EQ(std::pair(guest->read(0), guest->read(1)), std::pair(1, 1));
    return true;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RemovedImages, kSeeds);

TEST_P(RemovedImages, ALastCloneIsResetUntilItHasOverwrittenSomeOfItsImage) {
  for (const uint64_t block : {0, 1}) {
    const std::string image = fmt::format("image{}", block);
    make_and_remove(image);
    overwrite(image + "-clone", 2);
    world.run_for(20s);
    EXPECT_TRUE(reset(image + "-clone"));
    overwrite(image + "-clone", block);
    world.run_for(20s);
    EXPECT_FALSE(reset(image + "-clone"));
    pb::OnStopRequest request;
    request.add_names(image + "-clone");
    request.set_reset(true);
    EXPECT_TRUE(
        command(admin::kSetOnStop, request).outcomes(0).error().contains("cannot be reset"));
  }
}

TEST_P(RemovedImages, ACloneIsResetWhileItsImageIsStillInTheLog) {
  delay_destage(3s);
  for (const uint64_t block : {0, 1}) client->write(block, 1);
  snapshot("d@image");
  make_clone("d@image", "clone");
  pb::RemoveRequest removal;
  removal.add_names("d@image");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  client->write(0, 2);
  delay_destage(1ms);
  ASSERT_EQ(record().cuts_size(), 1);
  EXPECT_TRUE(reset("clone"));
}

// Slow pools leave a long time between the cleaner's decision and its commit.
TEST_P(RemovedImages, AResetThatRacesWithTheCleanerGivesTheImageOrIsRefused) {
  delay_destage(300ms);
  std::set<bool> outcomes;
  for (Duration lead = 0s; lead < 6s; lead += 400ms) {
    const std::string image = fmt::format("image{}", lead / 1ms);
    make_and_remove(image);
    overwrite(image + "-clone", GetParam() % 2);
    world.run_for(lead);
    outcomes.insert(reset(image + "-clone"));
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

}  // namespace
}  // namespace millpond::host
