// A clone knows its image by identity, whatever becomes of the image's name.
#include <gmock/gmock.h>

#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/lookup.h"
#include "manager/commands/scheduled_snapshots.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/tenants.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class ReusedNames : public Site {
 protected:
  void SetUp() override {
    start(1, 3, 1);
    pb::TrashTimeRequest keep;
    keep.set_keep_seconds(100'000);
    ask(admin::kSetTrashTime, keep);
  }

  // Its snapshot `v1` is as a schedule's, which does not keep a disk from the trash.
  LayerId make_image(const std::string& name) {
    create(name);
    auto request = about<pb::SnapshotRequest>(name + "@v1");
    request.mutable_intent()->set_id(intent_for(disk(name).id(), scheduled_intent("v1")));
    ask(admin::kCreateSnapshot, request);
    return records(meta::snapshots(disk(name).id())).front().layer();
  }
  static pb::CloneRequest clone_of(const std::string& snapshot, const std::string& name) {
    auto request = about<pb::CloneRequest>(name);
    request.set_snapshot(snapshot);
    return request;
  }
  void change_record(const std::string& name, const std::function<void(pb::Disk&)>& edit) {
    pb::Disk record = disk(name);
    edit(record);
    pb::CommitRequest commit;
    pb::Entry& put = *commit.add_puts();
    put.set_key((meta::disks() / record.id()).text);
    put.set_value(meta::encode_value(0, record));
    store.commit_now(commit);
  }
  LayerId layer_below(const std::string& name) const {
    const std::vector<pb::Layer> layers = records(meta::layers());
    return std::ranges::find(layers, disk(name).layer(), &pb::Layer::id)->parent();
  }
  std::map<std::string, std::string> listed_parents() {
    const pb::DiskList list = ask(admin::kListDisks);
    std::map<std::string, std::string> parents;
    for (const pb::DiskInfo& each : list.disks()) parents[each.name()] = each.parent();
    return parents;
  }
  template <class Request>
  pb::Outcome outcome_of(rpc::Method<Request, pb::Outcomes> method, Request request) {
    return ask(method, std::move(request)).outcomes(0);
  }
};

// After each command an image is renamed or trashed, and a twin takes its name.
TEST_F(ReusedNames, NeverChangeWhatACloneIsResetToOrListedUnder) {
  std::map<std::string, LayerId> images{{"a", make_image("a")}, {"b", make_image("b")}};
  ask(admin::kClone, clone_of("a@v1", "desk"));
  LayerId origin = images["a"];
  LayerId next = 0;
  const auto name_of = [&](LayerId layer) {
    const auto found =
        std::ranges::find(images, layer, [](const auto& each) { return each.second; });
    return found == images.end() ? "" : found->first;
  };
  int passed_over = 0;
  for (int round = 0; round < 150; ++round) {
    SCOPED_TRACE(round);
    const std::string chosen = world.random().one_of({"a", "b"});
    if (world.random().chance(0.4)) {
      auto request = about<pb::OnStopRequest>("desk");
      request.set_next_image(chosen + "@v1");
      ASSERT_EQ(outcome_of(admin::kSetOnStop, request).error(), "");
      next = images[chosen];
    } else if (world.random().chance(0.5)) {
      ASSERT_EQ(outcome_of(admin::kReset, about<pb::ResetRequest>("desk")).error(), "");
    } else {
      ASSERT_EQ(outcome_of(admin::kVmStopped, about<pb::VmStoppedRequest>("desk")).error(), "");
      passed_over += next != 0 && name_of(next).empty() ? 1 : 0;
      if (!name_of(next).empty()) origin = next;
    }
    if (next == origin && !disk("desk").on_stop().has_next_image()) next = 0;
    if (images[chosen] != origin && world.random().chance(0.6)) {
      ASSERT_EQ(outcome_of(admin::kRemoveDisks, about<pb::RemoveRequest>(chosen)).error(), "");
    } else {
      auto request = about<pb::RenameRequest>(chosen);
      request.set_new_name(fmt::format("former-{}", round));
      ask(admin::kRename, request);
      images[request.new_name()] = images[chosen];
    }
    images[chosen] = make_image(chosen);
    ASSERT_EQ(layer_below("desk"), origin);
    ASSERT_EQ(listed_parents().at("desk"), name_of(origin) + "@v1");
  }
  EXPECT_GT(passed_over, 5);
}

TEST_F(ReusedNames, AnOriginThatAnEarlierReleaseTookFromTheTrashIsListedAndResetTo) {
  const LayerId image = make_image("next");
  ask(admin::kClone, clone_of("next@v1", "desk"));
  change_record("desk", [](pb::Disk& desk) { desk.set_origin("next (in the trash)@v1"); });
  EXPECT_EQ(listed_parents().at("desk"), "next@v1");
  change_record("next", [](pb::Disk& next) { next.set_trashed(true); });
  EXPECT_EQ(ask(admin::kDiskInfo, about<pb::DiskInfoRequest>("desk")).removed_parent(), "next@v1");
  EXPECT_EQ(outcome_of(admin::kReset, about<pb::ResetRequest>("desk")).error(), "");
  EXPECT_EQ(layer_below("desk"), image);
}

class RecordCounter : public meta::ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    pb::ReadReply reply = co_await ForwardingStore::read(std::move(request));
    for (const pb::RangeResult& result : reply.results()) records += result.entries_size();
    co_return reply;
  }

  int records = 0;
};

TEST_F(ReusedNames, ARenamedImageIsFoundByTwoRecordsWhateverElseThereIs) {
  for (int i = 0; i < 20; ++i) make_image(fmt::format("image-{}", i));
  ask(admin::kClone, clone_of("image-7@v1", "desk"));
  auto renaming = about<pb::RenameRequest>("image-7");
  renaming.set_new_name("golden");
  ask(admin::kRename, renaming);
  RecordCounter counter(store);
  meta::Reader reader({process("operator").env(), counter});
  const auto origin = world.run(process("operator"), find_origin(reader, disk("desk")));
  EXPECT_EQ(origin.value_or(SeenSnapshot()).path, "golden@v1");
  EXPECT_EQ(counter.records, 2);
}

TEST_F(ReusedNames, NoRefusalTellsAnotherTenantsSnapshotFromOneThatIsAbsent) {
  ask(admin::kCreateTenant, about<pb::TenantRequest>("acme"));
  make_image("private");
  create("acme:taken");
  auto protection = about<pb::ProtectRequest>("acme:taken");
  protection.set_is_protected(true);
  ask(admin::kProtect, protection);
  for (const std::string path : {"private@v1", "private@v2"}) {
    EXPECT_EQ(refusal(admin::kClone, clone_of(path, "acme:taken")), Code::kNotFound);
    pb::CloneRequest labelled = clone_of(path, "acme:new");
    labelled.add_labels()->set_key("not valid");
    EXPECT_EQ(refusal(admin::kClone, labelled), Code::kNotFound);
    auto reset = about<pb::ResetRequest>("acme:taken");
    reset.set_snapshot(path);
    EXPECT_THAT(outcome_of(admin::kReset, reset).error(), testing::HasSubstr("is on offer"));
  }
}

}  // namespace
}  // namespace millpond::manager
