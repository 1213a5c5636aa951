// Protection, the trash, and the erasure of a tenant.
#include "protocol/meta/lifecycle.h"

#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/tenants.h"
#include "protocol/keys/methods.h"
#include "protocol/keys/table.h"
#include "protocol/meta/tenants.h"
#include "unit/host/clients_site.h"
#include "unit/host/going_back.h"

namespace millpond::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Lifecycle : public ClientsSite {
 protected:
  std::string protect(const std::string& name, bool wanted = true) {
    pb::ProtectRequest request;
    request.set_is_protected(wanted);
    return run(admin::kProtect, request, name);
  }
  void keep_trash(uint64_t seconds) {
    pb::TrashTimeRequest request;
    request.set_keep_seconds(seconds);
    command(admin::kSetTrashTime, request);
  }
  Result<pb::AdminDone> bring_back(const std::string& as = "", DiskId id = 0) {
    pb::TrashRequest request;
    request.set_name("d");
    request.set_new_name(as);
    request.set_id(id);
    return try_command(admin::kRestoreFromTrash, request);
  }
  int trashed() { return command(admin::kListTrash, {}).disks_size(); }
  size_t disk_records() { return cluster.store().records(meta::disks()).size(); }

  // With the image acme:golden@v1, which all may clone. Gives its key's entry, as pools store it.
  std::string add_acme() {
    pb::TenantRequest request;
    request.set_name("acme");
    command(admin::kCreateTenant, request);
    create("acme:golden");
    const auto guest = open_as_tool(1, "acme:golden", newcomer());
    guest->write(0, 7);
    guest->say_goodbye();
    snapshot("acme:golden@v1");
    pb::OfferRequest offer;
    offer.set_snapshot("acme:golden@v1");
    offer.set_all(true);
    command(admin::kOffer, offer);
    const keys::TableEntry entry{record("acme:golden").tenant()};
    const Bytes start = Bytes::copy(bytes_of(entry).first(offsetof(keys::TableEntry, wrapper)));
    const sim::Drive::Image pool = first->pool().save();
    for (const auto& [place, block] : pool.blocks) {
      const size_t at = block.text().find(start.text());
      if (at != std::string_view::npos) return std::string(block.text().substr(at, sizeof entry));
    }
    throw Error(Code::kNotFound, "no pool has the tenant's key");
  }
  ptrdiff_t pools_with(const std::string& bytes) {
    return std::ranges::count_if(nodes(), [&](const sim::Member* node) {
      return std::ranges::any_of(node->pool().save().blocks, [&](const auto& block) {
        return block.second.text().contains(bytes);
      });
    });
  }
  Task<bool> clone_golden_after(Duration delay) {
    co_await stage.env.sleep(delay);
    pb::CloneRequest request;
    request.set_snapshot("acme:golden@v1");
    request.set_name("late");
    co_return (co_await attempt(stage.admin.call(admin::kClone, request))).has_value();
  }
  Task<bool> erase_acme_after(Duration delay) {
    co_await stage.env.sleep(delay);
    pb::EraseTenantRequest request;
    request.set_name("acme");
    co_return (co_await attempt(stage.admin.call(admin::kEraseTenant, request))).has_value();
  }
  Task<bool> protect_after(Duration delay, std::string name) {
    co_await stage.env.sleep(delay);
    pb::ProtectRequest request;
    request.add_names(name);
    request.set_is_protected(true);
    co_return (co_await stage.admin.call(admin::kProtect, request)).outcomes(0).code() == 0;
  }
  bool bar_key_replacement() { return command(keys::kCheckMasterKey, replacement()).has_tenants(); }
  pb::MasterKeyCheck replacement() {
    pb::MasterKeyCheck question;
    question.set_master(cluster.store()
                            .records(meta::Prefix<pb::Cluster>{meta::cluster_key().text})
                            .front()
                            .keystore()
                            .master());
    question.set_asks_for_tenants(true);
    return question;
  }
  Result<pb::ErasureReport> erase_acme() {
    pb::EraseTenantRequest request;
    request.set_name("acme");
    Result<pb::ErasureReport> report = try_command(admin::kEraseTenant, request);
    refusal = report ? "" : report.error().what();
    return report;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Lifecycle, kSeeds);

TEST_P(Lifecycle, WhatIsProtectedIsNotDestroyedEvenByForce) {
  for (const char* name : {"d", "d@s"}) ASSERT_EQ(protect(name), "");
  EXPECT_THAT(reset(/*force=*/true), HasSubstr("disk unprotect d"));
  EXPECT_THAT(run(admin::kRemoveSnapshots, {}, "d@s"), HasSubstr("snapshot unprotect d@s"));
  EXPECT_EQ(client->read(0), 2);
  stop_vm();
  detach();
  ASSERT_EQ(protect("d@s", false), "");
  EXPECT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
  EXPECT_THAT(run(admin::kRemoveDisks), HasSubstr("is protected"));
  ASSERT_EQ(protect("d", false), "");
  EXPECT_EQ(run(admin::kRemoveDisks), "");
}

TEST_P(Lifecycle, TheTrashFreesTheNameAndKeepsWritesThatWereOnlyInTheLog) {
  keep_trash(3600);
  stop_vm();
  const DiskId id = record().id();
  delay_destage(2s);
  remove();
  host(0).kill();
  delay_destage(1ms);
  EXPECT_THAT(command(admin::kListDisks, {}).disks(), IsEmpty());
  EXPECT_FALSE(try_open_as_tool(1, "d", newcomer()));
  create("d");
  EXPECT_EQ(bring_back().error().code(), Code::kExists);
  ASSERT_EQ(run(admin::kRemoveDisks), "");
  EXPECT_TRUE(eventually([&] { return cluster.store().records(meta::all_owned()).empty(); }));
  world.run_for(1min);
  ASSERT_TRUE(bring_back());
  ASSERT_TRUE(bring_back("old", id));
  EXPECT_EQ(open_as_tool(1, "d", newcomer())->read(0), 0);
  EXPECT_EQ(open_as_tool(1, "old", newcomer())->read(0), 2);
  EXPECT_EQ(trashed(), 0);
}

TEST_P(Lifecycle, ADiskComesBackAtOnceToTheOwnerThatStillHasIt) {
  keep_trash(10);
  stop_vm();
  remove();
  ASSERT_TRUE(bring_back());
  const auto guest = open_as_tool(0, "d", newcomer());
  world.run_for(30s);
  EXPECT_EQ(guest->read(0), 2);
}

TEST_P(Lifecycle, TheTrashKeepsADiskForItsTimeWhateverTheClockShows) {
  keep_trash(600);
  stop_vm();
  remove();
  manager().clock_lead = 24h;
  world.run_for(5min);
  EXPECT_EQ(trashed(), 1);
  manager().clock_lead = -24h;
  restart(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(295s);
  EXPECT_EQ(trashed(), 1);
  EXPECT_TRUE(eventually([&] { return disk_records() == 0; }, 90s));
}

TEST_P(Lifecycle, TheTrashGivesUpItsRoomWhenTheTimeIsOver) {
  keep_trash(60);
  stop_vm();
  remove();
  keep_trash(0);
  world.run_for(55s);
  EXPECT_EQ(trashed(), 1);
  EXPECT_TRUE(eventually([&] { return disk_records() == 0; }));
  EXPECT_EQ(bring_back().error().code(), Code::kNotFound);
  world.run_for(2min);
  EXPECT_EQ(command(admin::kStatus, {}).pool().used_bytes(), 0);
}

TEST_P(Lifecycle, NothingIsPurgedOrErasedAfterARestore) {
  add_acme();
  keep_trash(10);
  stop_vm();
  remove();
  pb::Cluster stopped =
      cluster.store().records(meta::Prefix<pb::Cluster>{meta::cluster_key().text}).front();
  stopped.set_deletion_stopped(true);
  pb::CommitRequest commit;
  commit.add_puts()->set_key(meta::cluster_key().text);
  commit.mutable_puts(0)->set_value(meta::encode_value(1, stopped));
  cluster.store().commit_now(commit);
  world.run_for(1min);
  EXPECT_FALSE(erase_acme());
  EXPECT_THAT(refusal, HasSubstr("resume-deletion"));
  EXPECT_EQ(disk_records(), 2);
}

TEST_P(Lifecycle, AnErasureNamesWhoIsAwayAndReachesThemLater) {
  const std::string entry = add_acme();
  keep_trash(3600);
  make_clone("acme:golden@v1", "acme:old");
  ASSERT_EQ(run(admin::kRemoveDisks, {}, "acme:old"), "");
  ASSERT_EQ(pools_with(entry), 3);
  spare->process.kill();
  host(2).pause();
  world.run_for(5s);
  const pb::ErasureReport report = unwrap(erase_acme());
  EXPECT_THAT(report.outstanding(), ElementsAre("host host2", "node " + spare->name()));
  EXPECT_EQ(report.completed(), 0);
  EXPECT_EQ(pools_with(entry), 1);
  EXPECT_EQ(disk_records(), 1);

  restart(*cluster.members(sim::Role::kManager)[0]);
  cluster.start(*spare);
  world.run_for(20s);
  EXPECT_EQ(pools_with(entry), 0);
  EXPECT_THAT(command(admin::kStatus, {}).DebugString(), HasSubstr("have a key: host host2\""));
  host(2).resume();
  world.run_for(15s);
  EXPECT_THAT(command(admin::kStatus, {}).DebugString(), testing::Not(HasSubstr("erasure")));
  EXPECT_EQ(unwrap(erase_acme()).completed(),
            cluster.store().records(meta::all_former_tenants()).front().erased());
  EXPECT_NE(erase_acme()->completed(), 0);
}

TEST_P(Lifecycle, AnErasureThatLosesARaceToACloneChangesNothing) {
  constexpr Duration kLead = 60ms;
  int clones = 0;
  int erasures = 0;
  for (Duration delay = 0ms; delay < 3 * kLead; delay += 4ms) {
    if (cluster.store().records(meta::tenants()).empty()) add_acme();
    std::vector<Task<bool>> both;
    both.push_back(erase_acme_after(kLead));
    both.push_back(clone_golden_after(delay));
    const std::vector<bool> done = world.run(stage.process, gather(stage.env, std::move(both)));
    ASSERT_NE(done[0], done[1]) << in_ms(delay);
    ++(done[0] ? erasures : clones);
    if (done[0]) continue;
    make_clone("acme:golden@v1", "acme:own");
    for (const char* name : {"late", "acme:own"}) ASSERT_EQ(run(admin::kRemoveDisks, {}, name), "");
  }
  EXPECT_GT(clones, 0);
  EXPECT_GT(erasures, 0);
}

TEST_P(Lifecycle, OnlyAKeyThatNoTenantHasHadGivesWayToAReplacementOfTheMasterKey) {
  pb::TenantRequest request;
  request.set_name("acme");
  command(admin::kCreateTenant, request);
  EXPECT_TRUE(bar_key_replacement());
  pb::RemoveTenantRequest removal;
  removal.set_name("acme");
  command(admin::kRemoveTenant, removal);
  EXPECT_TRUE(bar_key_replacement());
  EXPECT_TRUE(erase_acme());

  // As if its commit had been interrupted.
  command(admin::kCreateTenant, request);
  pb::CommitRequest commit;
  commit.add_erases((meta::tenants() / "acme").text);
  cluster.store().commit_now(commit);
  EXPECT_FALSE(bar_key_replacement());
}

TEST_P(Lifecycle, TheKeyOfATenantThatAForcedRecoveryForgotGoesOnlyByName) {
  const sim::MemoryStore::Copy before = cluster.store().save();
  const std::string entry = add_acme();
  const std::string name = fmt::format("forgotten-{:08x}", record("acme:golden").tenant());
  go_back_to(stage, before, Hosts::kRestart);
  world.run_for(10s);
  command(admin::kResumeDeletion, {});
  const auto answer = try_command(keys::kCheckMasterKey, replacement());
  ASSERT_FALSE(answer);
  EXPECT_THAT(answer.error().what(), HasSubstr(name));
  world.run_for(10s);
  EXPECT_GT(pools_with(entry), 0);
  pb::EraseTenantRequest erasure;
  erasure.set_name(name);
  command(admin::kEraseTenant, erasure);
  EXPECT_EQ(pools_with(entry), 0);
  EXPECT_FALSE(bar_key_replacement());
}

TEST_P(Lifecycle, AProtectionComesBeforeAllOfAnErasureOrNotAtAll) {
  constexpr Duration kLead = 20ms;
  for (const char* name : {"acme:other", "acme:golden@v1"}) {
    int erasures = 0;
    int protections = 0;
    for (Duration delay = 0ms; erasures < 3; delay += 4ms) {
      if (cluster.store().records(meta::tenants()).empty()) {
        add_acme();
        create("acme:other");
      }
      std::vector<Task<bool>> both;
      both.push_back(erase_acme_after(kLead));
      both.push_back(protect_after(delay, name));
      const std::vector<bool> done = world.run(stage.process, gather(stage.env, std::move(both)));
      ASSERT_NE(done[0], done[1]) << name << " " << in_ms(delay);
      ++(done[0] ? erasures : protections);
      if (done[0]) continue;
      ASSERT_FALSE(cluster.store().records(meta::tenants()).at(0).closed()) << in_ms(delay);
      ASSERT_EQ(open(2, "acme:golden@v1")->read(0), 7);
      ASSERT_EQ(protect(name, false), "");
    }
    EXPECT_GT(protections, 0);
  }
}

TEST_P(Lifecycle, AnErasureIsRefusedWhileAnotherTenantReadsItsImage) {
  const std::string entry = add_acme();
  make_clone("acme:golden@v1", "c");
  EXPECT_FALSE(erase_acme());
  EXPECT_THAT(refusal, testing::EndsWith("remove disk c"));
  EXPECT_EQ(disk_records(), 3);

  snapshot("c@s");
  pb::ResetRequest other_image;
  other_image.set_snapshot("d@s");
  ASSERT_EQ(run(admin::kReset, other_image, "c"), "");
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "acme:golden@v1"), "");
  ASSERT_EQ(run(admin::kRemoveDisks, {}, "acme:golden"), "");
  pb::RemoveTenantRequest removal;
  removal.set_name("acme");
  command(admin::kRemoveTenant, removal);
  world.run_for(2min);
  EXPECT_FALSE(erase_acme());
  EXPECT_THAT(refusal, HasSubstr("c@s"));
  EXPECT_EQ(open(2, "c@s")->read(0), 7);

  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "c@s"), "");
  EXPECT_NE(unwrap(erase_acme()).completed(), 0);
  EXPECT_EQ(pools_with(entry), 0);
}

TEST_P(Lifecycle, ARefusedErasureRemovesNothing) {
  add_acme();
  create("acme:other");
  for (const char* name : {"acme:other", "acme:golden@v1"}) {
    ASSERT_EQ(protect(name), "");
    EXPECT_FALSE(erase_acme());
    EXPECT_THAT(refusal, HasSubstr("is protected"));
    ASSERT_EQ(protect(name, false), "");
  }
  const auto guest = open_as_tool(2, "acme:other", newcomer());
  EXPECT_FALSE(erase_acme());
  EXPECT_THAT(refusal, HasSubstr("in use"));
  EXPECT_EQ(open(2, "acme:golden@v1")->read(0), 7);
}

}  // namespace
}  // namespace millpond::host
