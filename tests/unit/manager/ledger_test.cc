// What managers know of changes without asking the store.
#include "manager/membership/ledger.h"

#include <gmock/gmock.h>

#include "protocol/cluster/methods.h"
#include "protocol/images/catalogue.h"
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

using testing::ElementsAre;
using testing::Optional;

pb::CommitReply made(Revision revision, uint32_t makers) {
  pb::CommitReply reply;
  reply.set_revision(revision);
  reply.set_makers(makers);
  return reply;
}

std::optional<meta::Store::Keys> disks_changed(const Ledger& ledger, uint64_t history,
                                               Revision after, Revision through) {
  pb::ChangeQuery query;
  query.set_history(history);
  query.set_after(after);
  query.set_through(through);
  query.set_prefix("disk/");
  std::array answers{ledger.answer(query)};
  return Ledger::combine(query, answers);
}

TEST(Ledger, KnowsARevisionOnlyOnceAllItsCommitsAreNoted) {
  Ledger ledger;
  ledger.set_history(1);
  ledger.note(1, {"disk/a", "layer/a"}, made(5, 2));
  ledger.note(1, {"disk/refused"}, made(5, 0));
  EXPECT_EQ(disks_changed(ledger, 1, 4, 5), std::nullopt);
  ledger.note(1, {"disk/b"}, made(5, 2));
  EXPECT_THAT(disks_changed(ledger, 1, 4, 5), Optional(ElementsAre("disk/a", "disk/b")));
}

TEST(Ledger, AnswersOnlyForItsOwnHistory) {
  Ledger ledger;
  ledger.set_history(1);
  ledger.note(1, {"disk/a"}, made(5, 1));
  EXPECT_EQ(disks_changed(ledger, 3, 4, 5), std::nullopt);
  ledger.set_history(3);
  ledger.note(1, {"disk/late"}, made(5, 1));
  EXPECT_EQ(disks_changed(ledger, 3, 4, 5), std::nullopt);
}

using Ledgers = Site;

TEST_F(Ledgers, ListingsShowWhatWentThroughNoManager) {
  start(3, 3, 3);
  desktops(600);  // a short listing reads each record from the store
  world.run_for(5s);
  const ProbeCount whole("manager.ledgers_whole");
  const ProbeCount gaps("manager.ledgers_have_a_gap");
  attach({"desk-0001", "desk-0002", "desk-0003"});
  EXPECT_NE(ask(admin::kListDisks).disks(0).owner(), "");
  world.run_for(5s);
  EXPECT_GT(whole(), 0);
  EXPECT_EQ(gaps(), 0);

  pb::Disk record = disk("desk-0001");
  record.set_size(2 * record.size());
  pb::CommitRequest request;
  pb::Entry& put = *request.add_puts();
  put.set_key((meta::disks() / record.id()).text);
  put.set_value(meta::encode_value(1, record));
  store.commit_now(request);
  EXPECT_EQ(ask(admin::kListDisks).disks(0).size(), record.size());
}

using Bulletins = Site;

TEST_F(Bulletins, TellWhatTheStoreHeldWhenTheyWereAsked) {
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
