// Clones that are freed from their images while they run.
#include "protocol/admin/flatten.h"

#include <gmock/gmock.h>

#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/tenants.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Flatten : public Site {
 protected:
  static constexpr uint64_t kImageBlocks = 6144;

  // The pool is small, so that the copy takes several turns.
  Flatten() : Site(96 * kMiB) {
    create("gold", 2 * kImageBlocks);
    client = open(0, "gold");
    for (uint64_t block = 0; block < kImageBlocks; block += 256) {
      EXPECT_TRUE(client->succeeds(client->send_write(block, in_image(block), 256)));
    }
    snapshot("gold@v1");
    client->say_goodbye();
    make_clone("gold@v1", "c");
    client = open(1, "c");
  }

  static uint8_t in_image(uint64_t block) { return 1 + block / 256; }

  void start(bool cancel = false) {
    pb::FlattenRequest request;
    request.add_names("c");
    request.set_cancel(cancel);
    admin::require_success(command(admin::kFlatten, request));
  }
  pb::FlattenProgress progress() {
    pb::FlattenQuery query;
    query.set_name("c");
    return command(admin::kFlattenProgress, query);
  }
  void start_and_copy_some() {
    start();
    ASSERT_TRUE(eventually([&] { return progress().copied_bytes() > 0; }));
    ASSERT_LT(progress().copied_bytes(), (kImageBlocks - 512) * kBlockBytes);
  }
  void finish() {
    ASSERT_TRUE(eventually([&] { return progress().is_flat(); }, 1min)) << progress().trouble();
  }
  void remove_snapshot(const std::string& path) {
    pb::RemoveRequest removal;
    removal.add_names(path);
    admin::require_success(command(admin::kRemoveSnapshots, removal));
  }
  void remove_image() {
    remove_snapshot("gold@v1");
    pb::RemoveRequest removal;
    removal.add_names("gold");
    removal.set_skip_trash(true);
    admin::require_success(command(admin::kRemoveDisks, removal));
  }
  pb::Outcome reset_clone(const std::string& to = "") {
    client.reset();
    pb::ResetRequest request;
    request.set_snapshot(to);
    request.add_names("c");
    request.set_force(true);
    return command(admin::kReset, request).outcomes(0);
  }
  // Those of "d" are left out.
  std::vector<pb::Layer> final_layers() {
    world.run_for(40s);
    meta::Reader reader({stage.env, cluster.store()});
    std::vector<pb::Layer> layers;
    for (const auto& each : world.run(stage.process, reader.list(meta::layers()))) {
      if (each.record.made_for() != record("d").id()) layers.push_back(each.record);
    }
    return layers;
  }
  static void expect_image_from(uint64_t first, Client& reader) {
    for (uint64_t block = first; block < kImageBlocks; block += 97)
      ASSERT_EQ(reader.read(block), in_image(block)) << block;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Flatten, testing::Range(1, 3));

TEST_P(Flatten, FreesTheDiskAndItsSnapshotsAndCopiesEachBlockOnceUnderItsOwnKey) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 100, 256)));
  ASSERT_TRUE(client->succeeds(client->send_trim(256 * kBlockBytes, kBlockBytes)));
  ASSERT_TRUE(client->succeeds(client->send_trim(257 * kBlockBytes + 512, 512)));
  const Bytes patched = client->read_bytes(257);
  snapshot("c@old");
  client->write(300, 101);
  const ProbeCount by_manager("pool.repacked_by_manager");
  start_and_copy_some();
  snapshot("c@during");
  client->write(301, 102);
  finish();
  EXPECT_EQ(by_manager(), 0);
  remove_image();

  uint64_t blocks = 0;
  for (const pb::Layer& layer : final_layers()) {
    EXPECT_EQ(layer.made_for(), record("c").id());
    for (const pb::KeyName& key : layer.keys()) EXPECT_EQ(key.owner(), record("c").id());
    blocks += layer.data_blocks();
  }
  EXPECT_NEAR(blocks, kImageBlocks, 8);
  EXPECT_EQ(record("c").origin(), "");
  // A host that has just started is given only the keys that the chain names.
  restart(*cluster.members(sim::Role::kHost)[2]);
  world.run_for(5s);
  const std::unique_ptr<Client> old = open(2, "c@old");
  for (Client* reader : {client.get(), old.get()}) {
    EXPECT_EQ(reader->read(5), 100);
    EXPECT_EQ(reader->read(256), 0);
    EXPECT_TRUE(reader->read_bytes(257) == patched);
    EXPECT_EQ(reader->read(301), reader == old.get() ? 2 : 102);
    expect_image_from(512, *reader);
  }
}

TEST_P(Flatten, GoesOnAfterTheManagerAndTheOwnerHaveDied) {
  const ProbeCount by_owner("cleaner.flattened_writable");
  start_and_copy_some();
  client->write(0, 100);
  host(1).kill();
  manager().kill();
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  finish();
  EXPECT_GT(by_owner(), 0);
  remove_image();
  EXPECT_EQ(final_layers().size(), 1U);
  cluster.start(*cluster.members(sim::Role::kHost)[1]);
  world.run_for(5s);
  client = open(1, "c");
  EXPECT_EQ(client->read(0), 100);
  expect_image_from(1, *client);
}

TEST_P(Flatten, CopiesWhatAResetBringsBackIntoView) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 100, 256)));
  world.run_for(3min);
  start_and_copy_some();
  ASSERT_EQ(reset_clone().error(), "");
  finish();
  remove_image();
  EXPECT_EQ(final_layers().size(), 1U);
  const sim::Program next(wires);
  expect_image_from(0, *open_as_tool(2, "c", next.name()));
}

// Were it a clone still, a reset could go back to a layer that the cleaner is dropping.
TEST_P(Flatten, MakesTheDiskNoCloneBeforeItLetsGoOfTheImage) {
  remove_image();
  const ProbeCount moved("cleaner.flattened_writable");
  start();
  world.run_until([&] { return moved() > 0; });
  EXPECT_EQ(record("c").origin(), "");
}

TEST_P(Flatten, ThatIsCancelledLeavesACloneAndNoCopy) {
  const size_t before = final_layers().size();
  start_and_copy_some();
  start(/*cancel=*/true);
  EXPECT_EQ(final_layers().size(), before);
  EXPECT_FALSE(progress().is_running() || progress().is_flat());
  EXPECT_EQ(record("c").origin(), "gold@v1");
  expect_image_from(0, *client);
}

// The copy then has two children and stays, so a merge makes it a parent once more.
TEST_P(Flatten, LetsASnapshotBeMergedAfterwardsThoughTheDiskWasReset) {
  snapshot("c@before");
  ASSERT_EQ(reset_clone().error(), "");
  const sim::Program next(wires);
  const std::unique_ptr<Client> guest = open_as_tool(1, "c", next.name());
  guest->write(0, 100);
  start();
  finish();
  const size_t layers = final_layers().size();
  snapshot("c@after");
  remove_snapshot("c@after");
  EXPECT_EQ(final_layers().size(), layers);
  ASSERT_TRUE(guest->is_open());
  EXPECT_EQ(guest->read(0), 100);
}

class FlattenUnderAClone : public Flatten {
 protected:
  FlattenUnderAClone() {
    snapshot("c@v2");
    make_clone("c@v2", "desk");
    desk = open(2, "desk");
    world.run_for(5s);
  }

  void expect_image_to_go() {
    finish();
    for (const pb::Layer& layer : final_layers()) {
      EXPECT_TRUE(layer.made_for() == record("c").id() || layer.made_for() == record("desk").id());
    }
  }

  std::unique_ptr<Client> desk;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FlattenUnderAClone, testing::Range(1, 3));

TEST_P(FlattenUnderAClone, KeepsTheImageWhileItsHostReachesNoManager) {
  wires.cut(host(2), manager());
  start();
  remove_image();
  world.run_for(2min);
  EXPECT_TRUE(progress().trouble().contains("does not answer"));
  expect_image_from(0, *desk);
  wires.heal_all();
  expect_image_to_go();
  expect_image_from(1, *desk);
}

TEST_P(FlattenUnderAClone, KeepsItThoughTheDiskLeavesTheMovedLayerMeanwhile) {
  snapshot("d@other");
  wires.cut(host(2), manager());
  start();
  ASSERT_TRUE(eventually([&] { return progress().trouble().contains("does not answer"); }, 2min));
  remove_snapshot("c@v2");
  ASSERT_EQ(reset_clone("d@other").error(), "");
  remove_image();
  world.run_for(2min);
  expect_image_from(0, *desk);
  wires.heal_all();
  finish();
}

TEST_P(FlattenUnderAClone, DoesNotWaitForADeadHost) {
  host(2).kill();
  start();
  remove_image();
  expect_image_to_go();
}

// The clone has a snapshot, so a manager gives it its new parent.
class ErasureOfAFlattenedImage : public Site {
 protected:
  ErasureOfAFlattenedImage() {
    pb::TenantRequest tenant;
    tenant.set_name("acme");
    command(admin::kCreateTenant, tenant);
    create("acme:golden");
    guest = open(1, "acme:golden");
    guest->write(0, 7);
    guest->say_goodbye();
    snapshot("acme:golden@v1");
    pb::OfferRequest offer;
    offer.set_snapshot("acme:golden@v1");
    offer.set_all(true);
    command(admin::kOffer, offer);
    make_clone("acme:golden@v1", "c");
    snapshot("c@s");
    guest = open(2, "c");
  }

  Result<pb::ErasureReport> erase_acme() {
    pb::EraseTenantRequest request;
    request.set_name("acme");
    return try_command(admin::kEraseTenant, request);
  }
  void flatten(bool cancel = false) {
    pb::FlattenRequest request;
    request.set_cancel(cancel);
    request.add_names("c");
    admin::require_success(command(admin::kFlatten, request));
  }

  std::unique_ptr<Client> guest;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ErasureOfAFlattenedImage, kSeeds);

TEST_P(ErasureOfAFlattenedImage, LeavesItsCloneInNeedOfNoManager) {
  flatten();
  ASSERT_TRUE(eventually([&] { return erase_acme().has_value(); }));
  manager().kill();
  EXPECT_EQ(guest->read(0), 7);
}

TEST_P(ErasureOfAFlattenedImage, IsRefusedUntilTheClonesHostHasHeard) {
  make_clone("c@s", "desk");
  const std::unique_ptr<Client> desk = open(0, "desk");
  wires.cut(host(0), manager());
  flatten();
  world.run_for(kPatience);
  const Result<pb::ErasureReport> early = erase_acme();
  ASSERT_FALSE(early);
  EXPECT_THAT(early.error().what(), testing::EndsWith("remove disk c"));
  wires.heal_all();
  EXPECT_TRUE(eventually([&] { return erase_acme().has_value(); }, 1min));
}

// A flattening that is cancelled waits for no host.
TEST_P(ErasureOfAFlattenedImage, ThatOvertakesTheNewsHasAReadLoadTheChainAtOnce) {
  const auto parent_of = [this](LayerId id) {
    const std::vector<pb::Layer> layers = cluster.store().records(meta::layers());
    return std::ranges::find(layers, id, &pb::Layer::id)->parent();
  };
  const LayerId bottom = parent_of(record("c").layer());
  const LayerId image = parent_of(bottom);
  flatten();
  world.run_until([&] { return parent_of(bottom) != image; });
  flatten(/*cancel=*/true);
  ASSERT_TRUE(erase_acme());
  const ProbeCount reloads("disk.stale_view");
  guest->write(1, 3);
  EXPECT_TRUE(guest->succeeds(guest->send_read(0, 2 * kBlockBytes), 1s));
  EXPECT_GT(reloads(), 0);
}

}  // namespace
}  // namespace millpond::host
