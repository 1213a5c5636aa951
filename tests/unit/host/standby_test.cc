// A standby disk is always at a whole restore point, and nothing but its follower changes it.
#include "protocol/meta/standby.h"

#include <gmock/gmock.h>

#include "protocol/admin/receiving.h"
#include "protocol/admin/tenants.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class StandbyDisks : public Site {
 protected:
  struct Writer {
    pb::BeginReceivingReply begun;
    std::unique_ptr<Client> client;
  };

  pb::BeginReceivingRequest beginning(const std::string& disk, uint64_t identity) {
    pb::BeginReceivingRequest request;
    request.set_name(disk);
    request.set_identity(identity);
    request.set_size(kDiskBlocks * kBlockBytes);
    request.set_host(cluster.members(sim::Role::kHost)[1]->name());
    const pb::Standby standby = record(disk).standby();
    request.set_at(standby.identity());
    if (!standby.snapshot().empty()) request.set_base(disk + "@" + standby.snapshot());
    request.set_base_identity(standby.identity());
    return request;
  }
  Writer begin(const pb::BeginReceivingRequest& request) {
    Writer writer{command(admin::kBeginReceiving, request), nullptr};
    const std::string& uri = writer.begun.uri();
    const size_t from = uri.find("///") + 3;
    writer.client = open(1, uri.substr(from, uri.find('?') - from));
    return writer;
  }
  bool finish(const std::string& disk, const Writer& writer, const std::string& name,
              bool only_snapshot = false) {
    pb::FinishReceivingRequest request;
    request.set_name(disk);
    request.set_incarnation(writer.begun.incarnation());
    request.set_snapshot(name);
    request.set_only_snapshot(only_snapshot);
    request.add_ancestry()->set_site(9);
    return try_command(admin::kFinishReceiving, request).has_value();
  }
  // The disk "s" at the point 1, whose first block is 1.
  void receive_first() {
    const Writer writer = begin(beginning("s", 1));
    writer.client->write(0, 1);
    ASSERT_TRUE(finish("s", writer, "p1"));
  }
  pb::Outcome promote(const std::string& disk) {
    pb::PromoteRequest request;
    request.add_names(disk);
    return command(admin::kPromote, request).outcomes(0);
  }
  pb::Outcome demote_since(const std::string& sent) {
    pb::DemoteRequest request;
    request.add_names("d");
    request.add_identities(snapshots().at(sent).identity());
    request.set_snapshot("unsent");
    return command(admin::kDemote, request).outcomes(0);
  }
  std::map<std::string, pb::Snapshot> snapshots() {
    std::map<std::string, pb::Snapshot> all;
    for (const pb::Snapshot& each : cluster.store().records(meta::all_snapshots()))
      all[each.name()] = each;
    return all;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, StandbyDisks, kSeeds);

TEST_P(StandbyDisks, TakeNoGuestAndNoChange) {
  receive_first();
  for (const bool is_receiving : {false, true}) {
    const Writer writer = is_receiving ? begin(beginning("s", 2)) : Writer();
    EXPECT_FALSE(try_open(1, "s"));
    EXPECT_THAT(refusal, testing::HasSubstr("standby"));
    pb::SnapshotRequest snapshot;
    snapshot.set_snapshot("s@partial");
    EXPECT_FALSE(try_command(admin::kCreateSnapshot, snapshot));
    snapshot.set_snapshot("s@p1");
    EXPECT_FALSE(try_command(admin::kRollback, snapshot));
    pb::ResizeRequest resize;
    resize.set_name("s");
    resize.set_size(kGiB);
    EXPECT_FALSE(try_command(admin::kResize, resize));
    pb::RemoveRequest removal;
    removal.add_names("s@p1");
    EXPECT_NE(command(admin::kRemoveSnapshots, removal).outcomes(0).code(), 0U);
  }
  EXPECT_EQ(open(2, "s@p1")->read(0), 1);
}

TEST_P(StandbyDisks, AreRefusedToATenantThatMayHaveNoSnapshot) {
  pb::TenantRequest limit;
  limit.set_name("default");
  limit.mutable_quota()->set_snapshots_per_disk(0);
  command(admin::kSetTenant, limit);
  const auto begun = try_command(admin::kBeginReceiving, beginning("s", 1));
  ASSERT_FALSE(begun);
  EXPECT_EQ(begun.error().code(), Code::kOverQuota);
  EXPECT_EQ(record("s").id(), 0U);

  limit.mutable_quota()->set_snapshots_per_disk(1);
  command(admin::kSetTenant, limit);
  receive_first();
  EXPECT_TRUE(finish("s", begin(beginning("s", 2)), "p2"));
}

TEST_P(StandbyDisks, ArePromotedAtTheirLastWholePoint) {
  receive_first();
  pb::BeginReceivingRequest larger = beginning("s", 2);
  larger.set_size(2 * larger.size());
  const Writer writer = begin(larger);
  writer.client->write(0, 2);
  EXPECT_EQ(promote("s").error(), "");
  EXPECT_FALSE(writer.client->succeeds(writer.client->send_write(0, 3)));
  EXPECT_FALSE(finish("s", writer, "p2"));
  EXPECT_EQ(open(2, "s")->read(0), 1);
  EXPECT_EQ(record("s").size(), kDiskBlocks * kBlockBytes);
  snapshot("s@own");
  EXPECT_EQ(snapshots().at("own").ancestry_size(), 1);
}

TEST_P(StandbyDisks, AreNotPromotedWithNoWholePoint) {
  begin(beginning("s", 1)).client->write(0, 1);
  EXPECT_EQ(promote("s").code(), static_cast<uint32_t>(Code::kNotFound));
  EXPECT_FALSE(try_open(1, "s"));
}

TEST_P(StandbyDisks, KeepTheirPointWhenAnOlderImageArrives) {
  receive_first();
  const Writer writer = begin(beginning("s", 2));
  writer.client->write(0, 2);
  ASSERT_TRUE(finish("s", writer, "image", /*only_snapshot=*/true));
  promote("s");
  EXPECT_EQ(open(2, "s")->read(0), 1);
  EXPECT_EQ(open(2, "s@image")->read(0), 2);
}

TEST_P(StandbyDisks, KeepNothingOfAnAbandonedPoint) {
  receive_first();
  const Writer replaced = begin(beginning("s", 2));
  replaced.client->write(1, 2);
  const pb::BeginReceivingRequest late = beginning("s", 2);
  const Writer writer = begin(beginning("s", 3));
  writer.client->write(2, 3);
  EXPECT_FALSE(finish("s", replaced, "p2"));
  ASSERT_TRUE(finish("s", writer, "p3"));
  EXPECT_FALSE(try_command(admin::kBeginReceiving, late));
  EXPECT_THAT(snapshots(), testing::ElementsAre(testing::Key("p3")));
  const auto reader = open(2, "s@p3");
  EXPECT_EQ(std::vector({reader->read(0), reader->read(1), reader->read(2)}),
            std::vector({1, 0, 3}));
}

TEST_P(StandbyDisks, GoOnWithTheSamePointAfterTheirHostDied) {
  const Writer first_try = begin(beginning("s", 1));
  first_try.client->write(0, 1);
  pb::ReceivingProgressRequest progress;
  progress.set_name("s");
  progress.set_incarnation(first_try.begun.incarnation());
  progress.set_through(kBlockBytes);
  command(admin::kReceivingProgress, progress);
  restart(*cluster.members(sim::Role::kHost)[1]);
  world.run_for(5s);
  const Writer writer = begin(beginning("s", 1));
  EXPECT_EQ(writer.begun.through(), kBlockBytes);
  ASSERT_TRUE(finish("s", writer, "p1"));
  EXPECT_EQ(open(2, "s@p1")->read(0), 1);
}

TEST_P(StandbyDisks, NeverReplaceAnOrdinaryDiskNorComeAfterPromotion) {
  client->write(0, 1);
  EXPECT_EQ(try_command(admin::kBeginReceiving, beginning("d", 1)).error().code(), Code::kExists);
  EXPECT_EQ(client->read(0), 1);
  pb::BeginReceivingRequest request = beginning("s", 1);
  request.set_follows("default");
  EXPECT_FALSE(try_command(admin::kBeginReceiving, request));
}

// Its last pass may overlap the promotion, and see the disk as the promotion has left it.
TEST_P(StandbyDisks, AreNotChangedByAFollowerThatHasBeenStopped) {
  receive_first();
  const Writer promoter = begin(beginning("s", 2));
  promoter.client->say_goodbye();
  const auto is_refused = [&](const auto& method, const auto& request) {
    const auto outcome = try_command(method, request);
    return !outcome && std::string_view(outcome.error().what()).contains("not followed");
  };
  pb::RenameRequest rename;
  rename.set_name("s");
  rename.set_new_name("former");
  rename.set_made_by(promoter.begun.incarnation());
  EXPECT_TRUE(is_refused(admin::kRenameFollowed, rename));
  pb::FinishReceivingRequest end;
  end.set_name("s");
  end.set_incarnation(promoter.begun.incarnation());
  end.set_snapshot("early");
  end.set_follows("default");
  EXPECT_TRUE(is_refused(admin::kFinishReceiving, end));
  pb::RemoveRequest removal;
  removal.add_names("s");
  removal.set_made_by(promoter.begun.incarnation());
  EXPECT_THAT(command(admin::kRemoveFollowed, removal).outcomes(0).error(),
              testing::HasSubstr("not followed"));
  EXPECT_TRUE(finish("s", promoter, "p2"));
}

TEST_P(StandbyDisks, KeepWhatWasWrittenSinceThePointThatWentOut) {
  client->write(0, 1);
  snapshot("d@sent");
  client->write(0, 2);
  EXPECT_EQ(demote_since("sent").code(), static_cast<uint32_t>(Code::kBusy));
  client->say_goodbye();
  EXPECT_THAT(demote_since("sent").warning(), testing::HasSubstr("d@unsent"));
  const Writer writer = begin(beginning("d", 5));
  writer.client->write(0, 5);
  ASSERT_TRUE(finish("d", writer, "sent"));
  EXPECT_EQ(open(2, "d@unsent")->read(0), 2);
  EXPECT_EQ(open(2, "d@sent")->read(0), 1);
  promote("d");
  EXPECT_EQ(open(2, attach(2))->read(0), 5);
}

TEST_P(StandbyDisks, GetNoSnapshotIfNothingWasWrittenSince) {
  client->write(0, 1);
  snapshot("d@sent");
  client->say_goodbye();
  EXPECT_EQ(demote_since("sent").warning(), "");
  EXPECT_EQ(record().standby().snapshot(), "sent");
}

}  // namespace
}  // namespace millpond::host
