// `check` looks at a map more than once. What changes between its looks must hide no loss.
#include "site.h"
#include "storage/cleaner/census.h"
#include "storage/cleaner/layer_writer.h"

namespace millpond::cleaner {
namespace {

Task<> keep_taking_terms(Site& site, LayerId id) {
  for (;;) {
    meta::Reader reader(site.meta);
    auto [layer, revision] = *co_await reader.get(meta::layers() / id);
    meta::next_term(layer);
    meta::Transaction transaction(site.meta);
    transaction.expect(meta::layers() / id, revision);
    transaction.put(meta::layers() / id, layer);
    co_await transaction.commit();
  }
}

Task<> merge_after(Site& site, Duration delay, Census::Layer child) {
  co_await site.host.env().sleep(delay);
  LayerWriter writer(site.tools);
  pb::Cleaning order;
  order.set_absorb(child.record.parent());
  order.set_disk(child.record.disk());
  order.set_layer(child.record.id());
  co_await writer.carry_out({.order = order});
}

Task<MapReport> check_after(Site& site, Duration delay) {
  co_await site.host.env().sleep(delay);
  co_return co_await site.adviser.check_maps();
}

TEST(MapAudit, NamesADiskWhoseLostMapIsInARecordThatKeepsChanging) {
  Site site;
  site.create("a");
  site.write("a", blocks_between(0, 200, 2));
  site.run(site.client.erase(site.segments()));
  site.host.spawn(keep_taking_terms(site, site.readers.at("a").layer));
  EXPECT_EQ(site.run(site.adviser.check_maps()).victims["disk "].kind, Harm::kLost);
}

TEST(MapAudit, NamesADiskThatAbsorbsTheLossAtAnyMoment) {
  for (int step = 0; step < 16; ++step) {
    Site site;
    site.create("a");
    site.write("a", blocks_between(0, 8));
    site.snapshot("a", "old");
    site.remove("old");
    site.run(site.client.erase(site.segments()));
    const Duration began = site.world.now();
    site.run(site.adviser.check_maps());
    const Duration took = site.world.now() - began;

    site.host.spawn(merge_after(site, took * step / 8, {.record = site.layer_of("a")}));
    EXPECT_EQ(site.run(check_after(site, took)).victims["disk "].kind, Harm::kLost) << step;
  }
}

}  // namespace
}  // namespace millpond::cleaner
