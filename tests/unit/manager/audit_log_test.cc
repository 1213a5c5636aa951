// What the audit log says, its order, and its size.
#include "manager/commands/audit_log.h"

#include <gmock/gmock.h>

#include "protocol/admin/tenants.h"
#include "protocol/admin/tokens.h"
#include "protocol/meta/audit.h"
#include "protocol/packing/key.h"
#include "unit/known_bug.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class AuditLog : public Site {
 protected:
  void SetUp() override { start(1, 3, 1); }

  // Adds "OPERATION SUBJECT" for each entry since the last call. Their numbers must have no gap.
  void follow(std::vector<std::string>& lines, uint32_t limit) {
    pb::AuditQuery query;
    query.set_limit(limit);
    for (bool more = true; more;) {
      query.set_after(lines.size());
      const pb::AuditReply reply = ask(admin::kReadAuditLog, query);
      for (const pb::AuditEntry& entry : reply.entries()) {
        lines.push_back(entry.operation() + " " + entry.subjects(0).name());
        ASSERT_EQ(entry.number(), lines.size());
      }
      more = reply.more();
    }
  }

  void create_many(const std::string& prefix, int count) {
    for (int i = 0; i < count; ++i) create(prefix + std::to_string(i));
  }
};

TEST_F(AuditLog, HasEachChangeOnceAndInOrderWhileCommitsAreLostAndPagesAreMade) {
  store.lost_reply_rate = store.lost_request_rate = 0.01;
  store.timeout = 100ms;
  std::vector<std::string> made;
  std::vector<std::string> followed;
  for (int i = 0; i < 130; ++i) {
    const std::string name = fmt::format("d{}", i);
    create(name);
    snapshot(name + "@s");
    EXPECT_EQ(refusal(admin::kCreateSnapshot, about<pb::SnapshotRequest>(name + "@s")),
              Code::kExists);
    made.insert(made.end(), {"disk create " + name, "snapshot create " + name + "@s"});
    if (i % 11 == 0) follow(followed, 7);
    world.run_for(200ms);
  }
  world.run_for(11s);
  follow(followed, 7);
  EXPECT_EQ(followed, made);
  EXPECT_EQ(records(meta::audit_pages()).size(), 2);
  std::vector<std::string> again;
  follow(again, 100);
  EXPECT_EQ(again, made);
}

TEST_F(AuditLog, DropsItsOldestPagesAndSaysSo) {
  constexpr uint64_t kRoom = 4 * kKiB;
  int64_t last_round = 0;
  for (int round = 0; round < 6; ++round) {
    world.run_for(1s);
    last_round = process("m0").env().unix_seconds();
    create_many(fmt::format("r{}-", round), kAuditPageEntries);
    world.run(process("operator"), pack_audit_log({process("operator").env(), store}, kRoom));
  }
  size_t bytes = 0;
  for (const pb::AuditPage& page : records(meta::audit_pages())) bytes += page.ByteSizeLong();
  EXPECT_LE(bytes, kRoom);
  EXPECT_THAT(records(meta::new_audit_entries()), testing::IsEmpty());
  const pb::AuditReply all = ask(admin::kReadAuditLog);
  EXPECT_GT(all.oldest(), 1);
  EXPECT_EQ(all.entries(0).number(), all.oldest());
  EXPECT_EQ(all.through(), 6 * kAuditPageEntries);

  pb::AuditQuery recent;
  recent.set_since(last_round);
  EXPECT_EQ(ask(admin::kReadAuditLog, recent).entries_size(), kAuditPageEntries);
}

TEST_F(AuditLog, ShowsDefaultItsDisksThatHaveGoneOnToTheSecondKey) {
  create("d");
  pb::Disk disk = records(meta::disks()).at(0);
  disk.set_tenant(packing::kSecondTenant);
  pb::CommitRequest commit;
  pb::Entry& put = *commit.add_puts();
  put.set_key((meta::disks() / disk.id()).text);
  put.set_value(meta::encode_value(0, disk));
  store.commit_now(commit);
  snapshot("d@s");
  pb::AuditQuery query;
  query.set_tenant("default");
  EXPECT_EQ(ask(admin::kReadAuditLog, query).entries_size(), 2);
}

TEST_F(AuditLog, ABusyTenantShouldNotShortenAnothersHistory) {
  ask(admin::kCreateTenant, about<pb::TenantRequest>("quiet"));
  create("quiet:d");
  pb::AuditQuery query;
  query.set_tenant("quiet");
  const int before = ask(admin::kReadAuditLog, query).entries_size();
  ASSERT_GT(before, 0);
  for (int round = 0; round < 6; ++round) {
    create_many(fmt::format("r{}-", round), kAuditPageEntries);
    world.run(process("operator"), pack_audit_log({process("operator").env(), store}, 4 * kKiB));
  }
  expect_to_fail("its entries stay", ask(admin::kReadAuditLog, query).entries_size() == before);
}

TEST_F(AuditLog, HoldsNoSecret) {
  pb::TokenRequest request;
  request.mutable_token()->set_name("portal");
  request.mutable_token()->set_digest("secret");
  ask(admin::kCreateToken, request);
  const pb::AuditReply reply = ask(admin::kReadAuditLog);
  EXPECT_EQ(reply.entries(0).details(), R"(token { name: "portal" })");
}

}  // namespace
}  // namespace millpond::manager
