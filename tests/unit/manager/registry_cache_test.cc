#include "protocol/cluster/methods.h"
#include "protocol/images/catalogue.h"
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

using RegistryCaches = Site;

TEST_F(RegistryCaches, TellWhatTheStoreHeldWhenTheyWereAsked) {
  start(1, 3, 1);
  const ProbeCount read_again("images.catalogue_read_again");
  Env& env = process("h0").env();
  images::Catalogue catalogue;
  for (int step = 0; step < 100; ++step) {
    pb::CommitRequest request;
    const std::string key = (images::records() / (env.random() % 8)).text;
    if (step % 5 == 4) {
      request.add_erases(key);
    } else {
      request.add_puts()->set_key(key);
      request.mutable_puts(0)->set_value(meta::encode_value(step, pb::Image()));
    }
    store.commit_now(request);
    const Revision asked_at = store.revision();
    meta::Reader reader(hosts["h0"].uplink->meta());
    world.run(process("h0"), catalogue.update(reader));

    pb::ReadRequest listing;
    *listing.add_ranges() = meta::prefix_range(images::records().text);
    listing.set_revision(catalogue.revision());
    pb::RangeResult kept;
    *kept.mutable_entries() = catalogue.entries();
    pb::RangeResult stored = store.read_now(listing).results(0);
    std::ranges::for_each(*stored.mutable_entries(), meta::remove_checksum);
    ASSERT_EQ(kept.DebugString(), stored.DebugString()) << step;
    // The manager erases these images, which have no layer, and may do so while its answer travels.
    ASSERT_GE(catalogue.revision(), asked_at);
  }
  EXPECT_GT(read_again(), 0);
  EXPECT_LT(read_again(), 50);
}

}  // namespace
}  // namespace millpond::manager
