// Operators' commands: what they do, what they refuse, and that each takes effect once.
#include <gmock/gmock.h>

#include "runtime/base/probe.h"
#include "runtime/rpc/frame.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

using testing::HasSubstr;

class Commands : public Site {
 protected:
  void SetUp() override { start(2, 3, 3); }

  static Code code_of(const pb::Outcomes& outcomes, int index = 0) {
    return static_cast<Code>(outcomes.outcomes(index).code());
  }
  pb::Outcomes remove(const std::string& name) {
    return ask(admin::kRemoveDisks, about<pb::RemoveRequest>(name));
  }
  pb::Layer layer(LayerId id) const {
    const auto found = records(meta::Prefix<pb::Layer>{(meta::layers() / id).text});
    return found.empty() ? pb::Layer() : found.front();
  }
  void set_epoch(const std::string& name, const std::vector<pb::Node>& members) {
    pb::Disk record = disk(name);
    record.clear_epochs();
    pb::Epoch& epoch = *record.add_epochs();
    for (const pb::Node& node : members) {
      pb::Member& member = *epoch.add_members();
      member.set_node(node.id());
      member.set_boot(node.boot());
    }
    put(meta::disks() / record.id(), record);
  }
  template <class Record>
  void put(const meta::Key<Record>& key, const Record& record) {
    pb::CommitRequest commit;
    pb::Entry& entry = *commit.add_puts();
    entry.set_key(key.text);
    entry.set_value(meta::encode_value(1, record));
    store.commit_now(commit);
  }
  static pb::CloneRequest clones(const std::string& name, uint32_t count) {
    auto request = about<pb::CloneRequest>(name);
    request.set_snapshot("golden@v1");
    request.set_count(count);
    return request;
  }
};

TEST_F(Commands, OneWhoseAnswerIsDamagedIsRepeatedAndTakesEffectOnce) {
  int flips = 0;
  bool is_next = false;
  process("operator").on_received = [&](Bytes bytes) {
    if (std::exchange(is_next, false) && flips++ == 0) bytes.mutable_data()[0] ^= 1;
    if (bytes.size() != sizeof(rpc::FrameHeader)) return;
    const auto header = load<rpc::FrameHeader>(bytes);
    is_next = header.kind == rpc::Kind::kReply && !records(meta::disks()).empty();
  };
  pb::CreateDiskRequest request;
  request.set_name("flipped");
  request.set_size(kMiB);
  EXPECT_NO_THROW(ask(admin::kCreateDisk, request));
  process("operator").on_received = nullptr;
  EXPECT_GT(flips, 1);
  EXPECT_EQ(records(meta::disks()).size(), 1U);
}

TEST_F(Commands, ClonesShareTheSnapshotsLayerAndListInOrder) {
  desktops(2000);
  const pb::DiskList list = ask(admin::kListDisks);
  ASSERT_EQ(list.disks_size(), 2001);
  EXPECT_EQ(list.disks(1999).name(), "desk-2000");
  EXPECT_EQ(list.disks(1999).parent(), "golden@v1");
  EXPECT_EQ(list.disks(2000).snapshots(), 1U);
  const pb::Layer image = layer(layer(disk("desk-0001").layer()).parent());
  EXPECT_EQ(image.id(), records(meta::all_snapshots()).at(0).layer());
  EXPECT_EQ(image.disk(), 0U);
  const auto snapshots = ask(admin::kListSnapshots, about<pb::DiskInfoRequest>("golden"));
  EXPECT_EQ(snapshots.snapshots(0).clones(), 2000U);
}

TEST_F(Commands, ADisksBytesStayItsOwnWhenASnapshotIsRemoved) {
  create("a");
  pb::Layer written = layer(disk("a").layer());
  written.set_data_blocks(5);
  put(meta::layers() / written.id(), written);
  snapshot("a@s");
  EXPECT_EQ(ask(admin::kListDisks).disks(0).used_bytes(), 5 * kBlockBytes);
  ask(admin::kRemoveSnapshots, about<pb::RemoveRequest>("a@s"));
  EXPECT_EQ(ask(admin::kListDisks).disks(0).used_bytes(), 5 * kBlockBytes);
}

TEST_F(Commands, OneTakenNameRefusesAllTheClones) {
  desktops(1);
  create("lab-0150");
  EXPECT_EQ(refusal(admin::kClone, clones("lab", 200)), Code::kExists);
  EXPECT_EQ(records(meta::disks()).size(), 3U);
}

TEST_F(Commands, BadNamesAndSizesAreRefused) {
  desktops(1);
  EXPECT_THROW(create("a/b"), Error);
  EXPECT_THROW(create("a", 1000), Error);
  EXPECT_THROW(create("golden"), Error);
  EXPECT_THROW(snapshot("golden"), Error);
  EXPECT_THROW(snapshot("golden@v1"), Error);
  EXPECT_EQ(refusal(admin::kClone, clones(std::string(97, 'x'), 1)), Code::kInvalid);
  EXPECT_EQ(refusal(admin::kClone, clones("x", UINT32_MAX)), Code::kInvalid);
  EXPECT_EQ(code_of(remove("nothing")), Code::kNotFound);
  EXPECT_THROW(attach({"golden"}, "nowhere"), Error);
}

TEST_F(Commands, AttachFillsHostsEvenlyAndKeepsAnImagesClonesTogether) {
  const std::vector<std::string> first = desktops(4);
  snapshot("golden@v2");
  pb::CloneRequest others = clones("lab", 2);
  others.set_snapshot("golden@v2");
  ask(admin::kClone, others);
  const pb::Outcomes outcomes =
      attach({first[0], "lab-0001", first[1], "lab-0002", first[2], first[3]});
  for (const char* host : {"h0", "h1", "h2"}) EXPECT_EQ(owned(host), 2U);
  EXPECT_EQ(disk("lab-0001").owner(), disk("lab-0002").owner());
  EXPECT_EQ(outcomes.outcomes(0).uri(),
            "nbd+unix:///desk-0001?socket=/run/mill%20pond/" + disk(first[0]).owner());
  EXPECT_EQ(attach({"lab-0002"}).outcomes(0).uri(), outcomes.outcomes(3).uri());
}

TEST_F(Commands, ADiskInUseIsRefusedUnlessForced) {
  desktops(1, "h0");
  in_use.insert(disk("desk-0001").id());
  EXPECT_EQ(code_of(remove("desk-0001")), Code::kBusy);
  EXPECT_EQ(code_of(ask(admin::kReset, about<pb::ResetRequest>("desk-0001"))), Code::kBusy);
  EXPECT_EQ(code_of(attach({"desk-0001"}, "h1")), Code::kBusy);
  auto forced = about<pb::AttachRequest>("desk-0001");
  forced.set_host("h1");
  forced.set_force(true);
  admin::require_success(ask(admin::kAttach, forced));
  EXPECT_EQ(disk("desk-0001").owner(), "h1");
}

TEST_F(Commands, AnImageCanBeRemovedUnderItsClonesOnceItsSnapshotIs) {
  desktops(1, "h0");
  EXPECT_THAT(remove("golden").outcomes(0).error(), HasSubstr("snapshot rm golden@v1"));
  admin::require_success(ask(admin::kRemoveSnapshots, about<pb::RemoveRequest>("golden@v1")));
  admin::require_success(remove("golden"));
  const LayerId top = disk("desk-0001").layer();
  admin::require_success(remove("desk-0001"));
  EXPECT_EQ(layer(top).disk(), 0U);
  EXPECT_TRUE(records(meta::disk_names()).empty());
  EXPECT_TRUE(records(meta::all_owned()).empty());
}

TEST_F(Commands, RemovingADiskOfAHostThatJustDiedHasItTakenOverFirst) {
  desktops(1, "h0");
  process("h0").cut_power();
  admin::require_success(remove("desk-0001"));
}

TEST_F(Commands, DisksOnlyGrowAndRollbackRestoresTheSize) {
  desktops(1);
  auto resize = about<pb::ResizeRequest>("golden");
  resize.set_size(2 * kGiB);
  ask(admin::kResize, resize);
  EXPECT_EQ(disk("golden").size(), 2 * kGiB);
  resize.set_size(kGiB);
  EXPECT_EQ(refusal(admin::kResize, resize), Code::kInvalid);

  const LayerId abandoned = disk("golden").layer();
  ask(admin::kRollback, about<pb::SnapshotRequest>("golden@v1"));
  EXPECT_EQ(disk("golden").size(), kGiB);
  EXPECT_NE(disk("golden").layer(), abandoned);
  EXPECT_EQ(layer(abandoned).disk(), 0U);
}

TEST_F(Commands, ResetGoesToTheOriginOrToANewImageButNeverToANamesake) {
  desktops(2, "h0");
  ask(admin::kRemoveSnapshots, about<pb::RemoveRequest>("golden@v1"));
  snapshot("golden@v1");
  auto reset = about<pb::ResetRequest>("desk-0001");
  const LayerId origin = disk("desk-0001").origin_layer();
  admin::require_success(ask(admin::kReset, reset));
  EXPECT_EQ(layer(disk("desk-0001").layer()).parent(), origin);
  EXPECT_NE(origin, records(meta::all_snapshots())[0].layer());
  reset.set_snapshot("golden@v1");
  admin::require_success(ask(admin::kReset, reset));

  const LayerId before = disk("desk-0001").layer();
  reset.clear_snapshot();
  admin::require_success(ask(admin::kReset, reset));
  EXPECT_NE(disk("desk-0001").layer(), before);
  EXPECT_EQ(layer(disk("desk-0001").layer()).parent(), records(meta::all_snapshots())[0].layer());
}

TEST_F(Commands, BriefInfoNamesTheOwnerAndLeavesOutWhatTakesAScan) {
  desktops(1);
  snapshot("desk-0001@now");
  admin::require_success(attach({"desk-0001"}, "h0"));
  auto request = about<pb::DiskInfoRequest>("desk-0001");
  EXPECT_EQ(ask(admin::kDiskInfo, request).snapshots(), 1U);
  request.set_brief(true);
  const pb::DiskInfo brief = ask(admin::kDiskInfo, request);
  EXPECT_EQ(brief.owner(), "h0");
  EXPECT_EQ(brief.snapshots(), 0U);
}

// Commits that change one key cannot share a batch, so thousands would take turns.
TEST_F(Commands, RemovalsOfSiblingsChangeNoKeyInCommon) {
  pb::GroupSnapshotRequest group;
  pb::RemoveRequest snapshots;
  pb::RemoveRequest disks;
  for (const std::string& name : desktops(3)) {
    group.add_names(name + "@s");
    snapshots.add_names(name + "@s");
    disks.add_names(name);
  }
  ask(admin::kCreateSnapshots, group);
  std::map<std::string, int> erasures;
  store.on_commit = [&](const pb::CommitRequest& commit) {
    for (const std::string& key : commit.erases()) ++erasures[key];
  };
  admin::require_success(ask(admin::kRemoveSnapshots, snapshots));
  admin::require_success(ask(admin::kRemoveDisks, disks));
  store.on_commit = nullptr;
  EXPECT_GE(erasures.size(), 9U);
  EXPECT_THAT(erasures, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(Commands, AListOfHostsWaitsOnlyForAHeartbeatThatIsOverdue) {
  pb::StatusRequest request;
  request.set_hosts_only(true);
  process("h0").pause();
  EXPECT_TRUE(ask(admin::kStatus, request).hosts(0).up());
  world.run_for(600ms);
  const pb::ClusterStatus status = ask(admin::kStatus, request);
  EXPECT_FALSE(status.hosts(0).up());
  EXPECT_TRUE(status.hosts(1).up());
}

// A record that cannot be decoded stops any scan that meets it.
TEST_F(Commands, BriefReportsReadNothingOfUnrelatedDisks) {
  desktops(2);
  snapshot("desk-0001@now");
  pb::Disk released = disk("desk-0002");
  released.clear_origin_disk();
  put(meta::disks() / released.id(), released);
  pb::CommitRequest commit;
  commit.add_puts()->set_key((meta::snapshots(1) / "unreadable").text);
  store.commit_now(commit);
  const auto briefly = [](const std::string& name) {
    auto request = about<pb::DiskInfoRequest>(name);
    request.set_brief(true);
    return request;
  };
  EXPECT_EQ(ask(admin::kDiskInfo, briefly("desk-0002")).parent(), "golden@v1");
  auto rename = about<pb::RenameRequest>("golden");
  rename.set_new_name("old");
  ask(admin::kRename, rename);
  EXPECT_EQ(ask(admin::kDiskInfo, briefly("desk-0001")).parent(), "old@v1");
  EXPECT_EQ(ask(admin::kListSnapshots, briefly("desk-0001")).snapshots(0).name(), "now");

  commit.add_erases(commit.puts(0).key());
  commit.clear_puts();
  store.commit_now(commit);
  EXPECT_EQ(ask(admin::kDiskInfo, briefly("desk-0002")).parent(), "old@v1");
}

TEST_F(Commands, AClonesParentFollowsTheRenamingOfItsImage) {
  desktops(1);
  auto rename = about<pb::RenameRequest>("golden");
  rename.set_new_name("old");
  ask(admin::kRename, rename);
  create("golden");
  snapshot("golden@v1");

  EXPECT_EQ(ask(admin::kDiskInfo, about<pb::DiskInfoRequest>("desk-0001")).parent(), "old@v1");
  EXPECT_EQ(ask(admin::kListDisks).disks(0).parent(), "old@v1");
  const LayerId image = layer(disk("desk-0001").layer()).parent();
  const LayerId before = disk("desk-0001").layer();
  admin::require_success(ask(admin::kReset, about<pb::ResetRequest>("desk-0001")));
  EXPECT_NE(disk("desk-0001").layer(), before);
  EXPECT_EQ(layer(disk("desk-0001").layer()).parent(), image);
}

TEST_F(Commands, ALateAttemptLeavesANewerDiskOfTheSameNameAlone) {
  create("a");
  const Revision then = store.revision();
  admin::require_success(remove("a"));
  create("a");
  EXPECT_TRUE(send_raw(admin::kRemoveDisks, about<pb::RemoveRequest>("a"), 5, then));
  EXPECT_NE(disk("a").id(), 0U);
}

TEST_F(Commands, ALateAttemptDoesNotRollBackAgain) {
  desktops(1);
  const auto request = about<pb::SnapshotRequest>("golden@v1");
  const Revision then = store.revision();
  ASSERT_TRUE(send_raw(admin::kRollback, request, 5, then));
  LayerId top = disk("golden").layer();
  EXPECT_TRUE(send_raw(admin::kRollback, request, 5, then));
  EXPECT_EQ(disk("golden").layer(), top);

  ask(admin::kRollback, request);
  top = disk("golden").layer();
  EXPECT_FALSE(send_raw(admin::kRollback, request, 5, then));
  EXPECT_EQ(disk("golden").layer(), top);
}

TEST_F(Commands, ARefusedRemovalStaysRefusedWhenAFrozenManagerWakes) {
  for (const std::string& name : desktops(40, "h0")) {
    in_use.insert(disk(name).id());
    const Duration delay = std::stoi(name.substr(name.size() - 2)) * 250us;
    world.after(delay, [&] { process("m0").pause(); });
    ASSERT_EQ(code_of(remove(name)), Code::kBusy);
    in_use.clear();
    ask(admin::kDetach, about<pb::DetachRequest>(name));
    world.run_for(20ms);
    process("m0").resume();
    world.run_for(5s);
    ASSERT_NE(disk(name).id(), 0U) << name;
  }
  EXPECT_GT(probe_counts()["manager.era_over"], 0U);
}

TEST_F(Commands, AnEndedEraCutsShortOnlyTheCommandsOfItsCalendar) {
  const auto era_for = [&](uint64_t intent) {
    pb::HelloRequest hello;
    hello.set_want_revision(true);
    hello.set_intent(intent);
    return ask(admin::kHello, hello).era();
  };
  const auto create_in = [&](Revision era, const std::string& name) {
    auto request = about<pb::CreateDiskRequest>(name);
    request.set_size(kGiB);
    request.mutable_intent()->set_era(era);
    return send_raw(admin::kCreateDisk, request, name[0], store.revision()).has_value();
  };
  const Revision ended = era_for(3);
  const Revision other = era_for(5);
  pb::HelloRequest ending;
  ending.set_era(ended);
  const Revision next = ask(admin::kStartEra, ending).era();
  EXPECT_FALSE(create_in(ended, "a"));
  EXPECT_TRUE(create_in(other, "b"));
  EXPECT_TRUE(create_in(next, "c"));
}

TEST_F(Commands, TakeEffectOnceWhenTheirManagerDiesAtAnyStep) {
  desktops(1);
  int round = 0;
  for (Duration delay = 0ms; delay < 25ms; delay += 500us, ++round) {
    const auto crash_soon = [&] {
      world.after(delay, [&] {
        for (const char* name : {"m0", "m1"}) process(name).kill();
        for (const char* name : {"m0", "m1"}) start_manager(name);
      });
    };
    const std::string name = fmt::format("r{}", round);
    crash_soon();
    ask(admin::kClone, clones(name, 50));
    crash_soon();
    snapshot("golden@" + name);
    crash_soon();
    auto rename = about<pb::RenameRequest>(name + "-0001");
    rename.set_new_name(name);
    ask(admin::kRename, rename);
    crash_soon();
    admin::require_success(remove(name));
    world.run_for(100ms);
  }
  EXPECT_EQ(records(meta::disks()).size(), 2U + 49 * round);
  EXPECT_EQ(records(meta::disk_names()).size(), 2U + 49 * round);
  EXPECT_EQ(records(meta::all_snapshots()).size(), 1U + round);
  world.run_for(130s);
  EXPECT_TRUE(records(meta::tickets()).empty());
}

TEST_F(Commands, SayWithinSecondsThatEtcdIsDown) {
  const std::vector<std::string> names = desktops(500);
  store.available = false;
  const Duration began = world.now();
  EXPECT_THAT([&] { attach(names); }, testing::ThrowsMessage<Error>(HasSubstr("etcd")));
  EXPECT_LT(world.now() - began, 20s);
  const pb::ClusterStatus status = ask(admin::kStatus);
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.DebugString(), HasSubstr("etcd does not answer"));
}

TEST_F(Commands, StatusIsNeverOkOnTheWordOfANodeThatHasJustDied) {
  EXPECT_EQ(ask(admin::kStatus).health(), "ok");
  process("n2").cut_power();
  const pb::ClusterStatus status = ask(admin::kStatus);
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.DebugString(), HasSubstr("node n2 is down"));
  process("n1").cut_power();
  EXPECT_EQ(ask(admin::kStatus).health(), "unavailable");
}

TEST_F(Commands, StatusIsDegradedWhileAnEpochNamesADeadBoot) {
  create("a");
  std::vector<pb::Node> members = records(meta::nodes());
  members[0].set_boot("an earlier boot");
  set_epoch("a", members);
  const pb::ClusterStatus status = ask(admin::kStatus);
  EXPECT_EQ(status.health(), "degraded");
  EXPECT_THAT(status.problems(0).what(), HasSubstr("lack a copy on disk a"));
}

TEST_F(Commands, ADrainedNodeStaysWhileAnEpochNamesIt) {
  pb::Node drained;
  drained.set_name("n3");
  drained.set_id(4);
  drained.set_draining(true);
  put(meta::nodes() / "n3", drained);
  start_node("n3", "n3", 4);
  world.run_for(3s);
  const auto n3 = about<pb::MemberRequest>("n3");
  create("a");
  std::vector<pb::Node> members = records(meta::nodes());
  set_epoch("a", members);
  ASSERT_EQ(ask(admin::kStatus).nodes(3).groups(), 0U);
  EXPECT_EQ(ask(admin::kStatus).nodes(3).log_disks(), 1U);
  EXPECT_EQ(refusal(admin::kRemoveNode, n3), Code::kBusy);
  members.pop_back();
  set_epoch("a", members);
  ask(admin::kRemoveNode, n3);
}

TEST_F(Commands, OnlyMembersThatAreNotNeededCanBeRemoved) {
  EXPECT_EQ(refusal(admin::kRemoveNode, about<pb::MemberRequest>("n0")), Code::kBusy);
  EXPECT_EQ(refusal(admin::kRemoveHost, about<pb::MemberRequest>("h0")), Code::kBusy);
  process("n0").kill();
  process("h0").kill();
  world.run_for(2s);
  ask(admin::kRemoveNode, about<pb::MemberRequest>("n0"));
  ask(admin::kRemoveHost, about<pb::MemberRequest>("h0"));
  EXPECT_EQ(records(meta::nodes()).size() + records(meta::hosts()).size(), 4U);
}

}  // namespace
}  // namespace millpond::manager
