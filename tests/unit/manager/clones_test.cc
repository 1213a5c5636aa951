// Commands that make disks and snapshots, while other operators act and managers die.
#include <gmock/gmock.h>

#include "protocol/meta/catalog.h"
#include "protocol/meta/receipts.h"
#include "runtime/base/outcome.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kManyDesks = 2000;

class Making : public Site {
 protected:
  void SetUp() override {
    start(1, 3, 1);
    create("golden");
    snapshot("golden@v1");
  }

  template <class Request, class Reply>
  Promise<Reply> begin(rpc::Method<Request, Reply> method, Request request) {
    const Promise<Reply> reply;
    commands_.spawn(relay(call(method, std::move(request)), reply));
    return reply;
  }
  // Empty if it succeeds.
  template <class Reply>
  std::string error_of(Promise<Reply> command) {
    const Result<Reply> reply = world.run(process("operator"), attempt(command.get()));
    return reply ? "" : reply.error().what();
  }
  static pb::CloneRequest desks() {
    auto request = about<pb::CloneRequest>("desk");
    request.set_snapshot("golden@v1");
    request.set_count(kManyDesks);
    return request;
  }
  // Returns with the first of them made, and the rest coming slowly.
  Promise<pb::CloneReply> begin_desks() {
    store.latency = {10ms, 10ms};
    const auto command = begin(admin::kClone, desks());
    world.run_until([&] { return exists("desk-0001"); });
    return command;
  }
  bool exists(const std::string& name) const {
    return !records(meta::Prefix<pb::DiskRef>{(meta::disk_names() / name).text}).empty();
  }
  size_t clones() const { return records(meta::disks()).size() - 1; }

  // As another operator's commands would, at an exact moment.
  template <class Record>
  void put(const meta::Key<Record>& key, const Record& record) {
    pb::CommitRequest commit;
    pb::Entry& entry = *commit.add_puts();
    entry.set_key(key.text);
    entry.set_value(meta::encode_value(1, record));
    store.commit_now(commit);
  }
  void erase(const std::string& key) {
    pb::CommitRequest commit;
    commit.add_erases(key);
    store.commit_now(commit);
  }
  void remove_at_once(const std::string& name) {
    erase((meta::disks() / disk(name).id()).text);
    erase((meta::disk_names() / name).text);
  }
  void take_name(const std::string& name) {
    pb::DiskRef ref;
    ref.set_disk(disk("golden").id());
    put(meta::disk_names() / name, ref);
  }
  void restart_manager() {
    process("m0").kill();
    start_manager("m0");
  }

 private:
  TaskGroup commands_{process("operator").env()};
};

TEST_F(Making, ClonesAreNeverOfTwoSnapshots) {
  snapshot("golden@v2");
  pb::Snapshot later = records(meta::all_snapshots()).at(1);
  later.set_name("v1");
  const auto command = begin_desks();
  put(meta::snapshots(later.disk()) / "v1", later);
  EXPECT_EQ(error_of(command), "the snapshot golden@v1 has been removed");
  EXPECT_EQ(clones(), 0U);
}

TEST_F(Making, ANameThatIsTakenOnTheWayLeavesNoClone) {
  const auto command = begin_desks();
  take_name("desk-2000");
  const std::string error = error_of(command);
  EXPECT_THAT(error, testing::HasSubstr("exists"));
  EXPECT_FALSE(says_left_open(error));
  EXPECT_EQ(clones(), 0U);
  erase((meta::disk_names() / "desk-2000").text);
  ask(admin::kClone, desks());
  EXPECT_EQ(clones(), kManyDesks);
}

TEST_F(Making, ACloneThatHasBeenUsedIsNotTakenBack) {
  const auto command = begin_desks();
  take_name("desk-2000");
  put(meta::disks() / disk("desk-0001").id(), disk("desk-0001"));
  EXPECT_TRUE(says_left_open(error_of(command)));
  EXPECT_EQ(clones(), 1U);
  EXPECT_TRUE(exists("desk-0001"));
}

TEST_F(Making, TheSameCommandFinishesOneThatWasCutShort) {
  const auto command = begin_desks();
  process("m0").kill();
  ASSERT_TRUE(says_left_open(error_of(command)));
  ASSERT_LT(clones(), kManyDesks);
  start_manager("m0");
  EXPECT_EQ(refusal(admin::kClone, desks()), std::nullopt);
  EXPECT_EQ(clones(), kManyDesks);
  remove_at_once("desk-0001");
  EXPECT_EQ(refusal(admin::kClone, desks()), Code::kExists);
}

TEST_F(Making, TheSameCommandMakesAgainTheClonesThatWereTidiedAway) {
  const auto command = begin_desks();
  process("m0").kill();
  ASSERT_TRUE(says_left_open(error_of(command)));
  remove_at_once("desk-0001");
  start_manager("m0");
  EXPECT_EQ(refusal(admin::kClone, desks()), std::nullopt);
  EXPECT_EQ(clones(), kManyDesks);
}

TEST_F(Making, ARefusedRepeatTakesBackTheClonesOfTheCommandThatItTookOver) {
  const auto first = begin_desks();
  process("m0").kill();
  ASSERT_TRUE(says_left_open(error_of(first)));
  start_manager("m0");
  const size_t before = clones();
  const auto second = begin(admin::kClone, desks());
  world.run_until([&] { return clones() > before; });
  take_name("desk-2000");
  EXPECT_THAT(error_of(second), testing::HasSubstr("exists"));
  EXPECT_EQ(clones(), 0U);
}

TEST_F(Making, ALargerCountExtendsAPoolOfTheSameSnapshot) {
  pb::CloneRequest more = desks();
  ask(admin::kClone, more);
  EXPECT_EQ(refusal(admin::kClone, more), Code::kExists);
  const DiskId kept = disk("desk-0001").id();
  remove_at_once("desk-0007");
  more.set_count(kManyDesks + 100);
  const pb::CloneReply reply = ask(admin::kClone, more);
  EXPECT_EQ(reply.names_size(), 101);
  EXPECT_EQ(reply.names(0), "desk-0007");
  EXPECT_EQ(reply.kept(), kManyDesks - 1);

  snapshot("golden@v2");
  more.set_snapshot("golden@v2");
  more.set_count(kManyDesks + 200);
  EXPECT_EQ(refusal(admin::kClone, more), Code::kExists);
  EXPECT_EQ(clones(), kManyDesks + 100);
  EXPECT_EQ(disk("desk-0001").id(), kept);
}

TEST_F(Making, AllClonesAreMadeThoughTheOperatorLeaves) {
  begin_desks();
  store.latency = {500ms, 500ms};
  process("operator").pause();
  world.run_for(1min);
  EXPECT_EQ(clones(), kManyDesks);
  process("operator").resume();
}

TEST_F(Making, TheSameCommandBeginsAgainIfOneWasCutShortAsItTookClonesBack) {
  const auto command = begin_desks();
  take_name("desk-2000");
  world.run_until([&] { return !exists("desk-0001"); });
  process("m0").kill();
  ASSERT_TRUE(says_left_open(error_of(command)));
  ASSERT_GT(clones(), 0U);
  erase((meta::disk_names() / "desk-2000").text);
  start_manager("m0");
  EXPECT_EQ(refusal(admin::kClone, desks()), std::nullopt);
  EXPECT_EQ(clones(), kManyDesks);
}

TEST_F(Making, OfTwoCommandsForTheSameClonesOneSucceeds) {
  const auto first = begin_desks();
  const auto second = begin(admin::kClone, desks());
  EXPECT_NE(error_of(first).empty(), error_of(second).empty());
  EXPECT_EQ(clones(), kManyDesks);
}

TEST_F(Making, ARemovedCloneDoesNotComeBackWithTheNextManager) {
  const auto command = begin_desks();
  remove_at_once("desk-0001");
  restart_manager();
  EXPECT_EQ(error_of(command), "");
  EXPECT_FALSE(exists("desk-0001"));
  EXPECT_EQ(clones(), kManyDesks - 1);
}

TEST_F(Making, ARemovedDiskDoesNotComeBackWithTheNextManager) {
  auto request = about<pb::CreateDiskRequest>("d");
  request.set_size(kMiB);
  const auto command = begin(admin::kCreateDisk, request);
  world.run_until([&] { return exists("d"); });
  restart_manager();
  remove_at_once("d");
  EXPECT_EQ(error_of(command), "");
  EXPECT_FALSE(exists("d"));
}

TEST_F(Making, ARemovedSnapshotDoesNotComeBackWithTheNextManager) {
  const auto command = begin(admin::kCreateSnapshot, about<pb::SnapshotRequest>("golden@v2"));
  world.run_until([&] { return records(meta::all_snapshots()).size() == 2; });
  restart_manager();
  erase((meta::snapshots(disk("golden").id()) / "v2").text);
  EXPECT_EQ(error_of(command), "");
  EXPECT_EQ(records(meta::all_snapshots()).size(), 1U);
}

TEST_F(Making, ReceiptsAreErasedInTime) {
  const meta::Prefix<pb::Ticket> all{std::string(meta::kReceipts)};
  world.run_for(30min);
  EXPECT_FALSE(records(all).empty());
  world.run_for(95min);
  EXPECT_TRUE(records(all).empty());
}

// Whether the snapshots are as an earlier release took them.
class RolledBackClones : public Making, public testing::WithParamInterface<bool> {
 protected:
  void clone(const std::string& image, const std::string& name) {
    auto request = about<pb::CloneRequest>(name);
    request.set_snapshot(image);
    ask(admin::kClone, request);
  }
  // Gives the error, if there is one.
  std::string reset(const std::string& name, const std::string& to = "") {
    auto request = about<pb::ResetRequest>(name);
    request.set_snapshot(to);
    request.set_force(!to.empty());
    return ask(admin::kReset, request).outcomes(0).error();
  }
  void roll_back(const std::string& path) {
    for (pb::Snapshot each : records(meta::all_snapshots())) {
      if (GetParam()) each.clear_origin();
      put(meta::snapshots(each.disk()) / each.name(), each);
    }
    ask(admin::kRollback, about<pb::SnapshotRequest>(path));
  }
};
INSTANTIATE_TEST_SUITE_P(Releases, RolledBackClones, testing::Bool());

TEST_P(RolledBackClones, ADiskThatIsRolledBackPastAResetIsNoCloneAgain) {
  create("accounts");
  snapshot("accounts@v1");
  ASSERT_EQ(reset("accounts", "golden@v1"), "");
  roll_back("accounts@v1");
  EXPECT_THAT(reset("accounts"), testing::HasSubstr("is not a clone"));
}

TEST_P(RolledBackClones, ACloneThatIsRolledBackPastAResetNeverGetsTheLaterImage) {
  snapshot("golden@v2");
  clone("golden@v2", "desk");
  snapshot("desk@v1");
  ASSERT_EQ(reset("desk", "golden@v1"), "");
  roll_back("desk@v1");
  EXPECT_EQ(reset("desk").empty(), !GetParam());
  EXPECT_EQ(disk("desk").origin(), GetParam() ? "" : "golden@v2");
}

TEST_P(RolledBackClones, ACloneThatIsOnlyRolledBackKeepsItsImage) {
  clone("golden@v1", "desk");
  snapshot("desk@v1");
  snapshot("desk@v2");
  roll_back("desk@v2");
  EXPECT_EQ(reset("desk"), "");
  EXPECT_EQ(disk("desk").origin(), "golden@v1");
}

TEST_F(Making, OneMalformedNameKeepsNoOtherFromBeingAttached) {
  const pb::Outcomes outcomes = attach({"bad name", "golden@bad name", "golden"});
  EXPECT_THAT(outcomes.outcomes(0).error(), testing::HasSubstr("'bad name' is not a valid"));
  EXPECT_THAT(outcomes.outcomes(1).error(), testing::HasSubstr("'bad name' is not a valid"));
  EXPECT_EQ(disk("golden").owner(), "h0");
}

class Adopting : public Making {
 protected:
  std::optional<Code> refusal_of_a_backup_since_v1() {
    auto request = about<pb::AdoptRequest>("golden@next");
    request.set_base("golden@v1");
    request.set_base_identity(meta::identity_of(records(meta::all_snapshots()).at(0)));
    return refusal(admin::kAdopt, request);
  }
};

TEST_F(Adopting, ADiskThatWasOnlySnapshottedHasNotChanged) {
  snapshot("golden@v2");
  snapshot("golden@v3");
  EXPECT_EQ(refusal_of_a_backup_since_v1(), std::nullopt);
}

TEST_F(Adopting, ADiskWhoseOwnerIsDeadStaysAttached) {
  attach({"golden"}, "h0");
  start_host("h1", "h1");
  world.run_for(1s);
  process("h0").kill();
  EXPECT_EQ(refusal_of_a_backup_since_v1(), std::nullopt);
  EXPECT_EQ(disk("golden").owner(), "h1");
}

TEST_F(Adopting, ADiskHasChangedIfALaterSnapshotHoldsAWrite) {
  const auto key = meta::layers() / disk("golden").layer();
  snapshot("golden@v2");
  pb::Layer written = records(meta::Prefix<pb::Layer>{key.text}).at(0);
  written.set_map("a root");
  put(key, written);
  EXPECT_EQ(refusal_of_a_backup_since_v1(), Code::kBusy);
}

}  // namespace
}  // namespace millpond::manager
