// What a host can do with its own credential. Host 2 has been given the disk "own", a clone of
// "golden@v1", and nothing else. The tests speak with its credential, and ask for more.
#include "protocol/admin/credentials.h"
#include "manager/access/fields.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/methods.h"
#include "protocol/control/host_methods.h"
#include "protocol/images/images.h"
#include "protocol/keys/methods.h"
#include "protocol/keys/names.h"
#include "protocol/log/confirmation.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/marks.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/pool/protocol.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Credentials : public Site {
 protected:
  using Edit = std::function<void(pb::Disk&, pb::Layer&, pb::CommitRequest&)>;

  Credentials() {
    allow("*", /*remove=*/true);
    client->write(0, 7);
    create("golden");
    open(1, "golden")->write(1, 5);
    snapshot("golden@v1");
    make_clone("golden@v1", "own");
    own = open(2, give("own"));
    own->write(0, 1);
  }

  const sim::OpenHandshake& with_copy_of_credential() const {
    const sim::OpenHandshake& all = cluster.handshake();
    all.credentials["copy"] = all.credentials.at("host2");
    return all;
  }
  void allow(const std::string& pattern, bool remove = false) {
    pb::AllowRequest request;
    request.set_name("host2");
    request.add_patterns(pattern);
    request.set_remove(remove);
    command(admin::kAllowHost, request);
  }
  std::string give(const std::string& name, const std::string& to = "host2", bool force = false) {
    pb::AttachRequest request;
    request.add_names(name);
    request.set_host(to);
    request.set_force(force);
    const pb::Outcomes outcomes = command(admin::kAttach, request);
    admin::require_success(outcomes);
    return outcomes.outcomes(0).export_name().empty() ? name : outcomes.outcomes(0).export_name();
  }
  // As libvirt's hook does on host2.
  Result<pb::VmAttached> start_vm(const std::string& disk) {
    pb::VmOrder start;
    start.set_name(disk);
    start.set_pid_file("/run/vm.pid");
    return world.run(stage.process,
                     attempt(stage.network.peer("host2:1").call(control::kAttachVm, start, 5s)));
  }
  void detach_own(bool force) {
    pb::DetachRequest request;
    request.add_names("own");
    request.set_force(force);
    admin::require_success(command(admin::kDetach, request));
  }

  template <class Request, class Reply>
  Result<rpc::Received<Reply>> ask(const std::string& address, rpc::Method<Request, Reply> method,
                                   rpc::Sent<Request> request) {
    method.hosts |= rpc::kWithPermits;
    return world.run(copy, attempt(network.peer(address).call(method, std::move(request), 5s)));
  }
  template <class Order>
  Result<pb::ErrandAnswer> send_errand(uint16_t method, const Order& order) {
    pb::Errand errand;
    errand.set_address("host0:1");
    errand.set_method(method);
    errand.set_order(std::string(flatten(rpc::encode(order)).text()));
    return ask(kManager, control::kRunErrand, errand);
  }
  template <class T>
  static std::string why(const Result<T>& result) {
    return result ? "it was done" : result.error().what();
  }
  template <class T>
  static testing::AssertionResult says(const Result<T>& result, std::string_view words) {
    return testing::AssertionResult(why(result).contains(words)) << why(result);
  }
  Result<pb::ReadReply> read(pb::KeyRange range) {
    pb::ReadRequest request;
    *request.add_ranges() = std::move(range);
    return ask(kManager, cluster::kRead, request);
  }
  // It brings the grants for a disk that the host owns.
  pb::Disk read_disk(const std::string& name) {
    pb::KeyRange range;
    range.set_begin((meta::disks() / record(name).id()).text);
    pb::Disk disk;
    meta::decode_value(unwrap(read(range)).results(0).entries(0), disk);
    return disk;
  }
  bool gets_key_of(const std::string& disk) {
    pb::KeyNames names;
    *names.add_names() = keys::stored(keys::name_of(record(disk)));
    return !unwrap(ask(kManager, cluster::kDeriveKeys, names)).keys(0).secret().empty();
  }
  template <class Record>
  static void put(pb::CommitRequest& commit, const meta::Key<Record>& key, const Record& value) {
    pb::Entry& entry = *commit.add_puts();
    entry.set_key(key.text);
    entry.set_value(meta::encode_value(1, value));
  }
  pb::Layer layer(LayerId id) {
    const std::vector<pb::Layer> all = cluster.store().records(meta::layers());
    return *std::ranges::find(all, id, &pb::Layer::id);
  }
  // Of the disk's record and its writable layer's.
  Result<pb::CommitReply> commit(const std::string& name, const Edit& edit) {
    pb::Disk disk = record(name);
    pb::Layer top = layer(disk.layer());
    pb::CommitRequest request;
    edit(disk, top, request);
    put(request, meta::disks() / disk.id(), disk);
    put(request, meta::layers() / top.id(), top);
    return ask(kManager, cluster::kCommit, request);
  }
  pb::Node node() {
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    return *std::ranges::find(all, first->name(), &pb::Node::name);
  }
  Result<pb::SurveyReply> survey(const pb::Disk& disk, uint32_t term) {
    pb::SurveyRequest request;
    request.mutable_successor()->set_disk(disk.id());
    request.mutable_successor()->set_term(term);
    network.peer(node().log_address()).vouch(log::right_to(disk.id(), term));
    return ask(node().log_address(), log::kSurvey, request);
  }
  void release_everything_of(const pb::Disk& disk) {
    pb::Release release;
    release.set_disk(disk.id());
    release.set_destaged(UINT64_MAX);
    for (const pb::Node& each : cluster.store().records(meta::nodes())) {
      const auto connection = world.run(copy, network.connect(each.log_address()));
      connection->vouch(log::right_to(disk.id(), 0));
      // A log spares its records from a term that is past a leap.
      for (const uint32_t term : {disk.term() + 100, UINT32_MAX}) {
        release.set_term(term);
        connection->notify(log::kRelease, release);
      }
      world.run_for(10ms);
    }
  }
  // That the first node has, as a member sees them.
  std::vector<pool::StoredSegment> segments_of(LayerId id) {
    std::vector<pool::StoredSegment> found;
    for (const pb::Group& group : cluster.store().records(meta::groups())) {
      pb::InventoryRequest request;
      request.set_node(node().id());
      request.set_group(group.id());
      request.set_limit(pool::kInventoryPage);
      const auto reply =
          world.run(stage.process,
                    stage.network.peer(node().pool_address()).call(pool::kInventory, request, 1s));
      std::ranges::copy_if(pool::decode_segments(reply.segments()), std::back_inserter(found),
                           [id](const auto& each) { return each.id.layer == id; });
    }
    return found;
  }

  static constexpr const char* kManager = "manager0:1";
  sim::Process& copy = world.process("copy");
  const sim::OpenHandshake handshake{with_copy_of_credential(), "copy"};
  rpc::Network network{copy.env(), handshake};
  std::unique_ptr<Client> own;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Credentials, testing::Values(1));

TEST(HostsRules, EveryFieldOfADisksRecordsHasOne) {
  for (const auto* record : {pb::Disk::descriptor(), pb::DiskRef::descriptor(),
                             pb::Layer::descriptor(), pb::Snapshot::descriptor()}) {
    for (int i = 0; i < record->field_count(); ++i) {
      EXPECT_TRUE(access::setter_of(*record->field(i)))
          << "say in src/manager/access/fields.cc who sets " << record->field(i)->full_name();
    }
  }
}

// No lookup counts what such a write replaces, once the map is large and its page is not cached.
TEST_P(Credentials, AnOwnerDestagesIntoAMapThatItHasNotCached) {
  constexpr uint64_t kExtents = 80'000;
  create("large", 2 * kExtents);
  const auto destage = [&](std::unique_ptr<Client> writer) {
    writer->say_goodbye();
    pb::DetachRequest request;
    request.add_names("large");
    admin::require_success(command(admin::kDetach, request));
  };
  const Bytes data = Bytes::copy(std::string(kBlockBytes, 'x'));
  std::unique_ptr<Client> writer = open(1, "large");
  for (uint64_t i = 1; i <= kExtents; ++i) {
    const Client::Ticket ticket = writer->send_bytes((2 * i - 1) * kBlockBytes, data);
    ASSERT_TRUE(i % 100 != 0 || writer->succeeds(ticket));
  }
  destage(std::move(writer));
  const uint64_t before = layer(record("large").layer()).uncounted_blocks();

  writer = open(2, give("large"));
  for (uint64_t block = 1; block < 2 * kExtents; block += kExtents / 8) writer->write(block, 9);
  destage(std::move(writer));
  EXPECT_GT(layer(record("large").layer()).uncounted_blocks(), before);
  EXPECT_EQ(open(1, "large")->read(1), 9);
}

TEST_P(Credentials, AnOwnerNumbersItsSnapshots) {
  snapshot("own@one");
  snapshot("own@two");
  const auto taken = cluster.store().records(meta::snapshots(record("own").id()));
  EXPECT_EQ(record("own").snapshots_taken(), 2);
  EXPECT_EQ(taken.at(1).number(), 2);
  EXPECT_NE(taken.at(1).id(), 0);
  const Edit miscount = [](pb::Disk& disk, auto&...) { disk.set_snapshots_taken(1); };
  EXPECT_TRUE(says(commit("own", miscount), "miscount"));
}

TEST_P(Credentials, AHostListsOnlyItselfAsAReaderAndOnlyOfWhatItWasGiven) {
  snapshot("d@s");
  const auto stored = [&] { return cluster.store().records(meta::snapshots(record().id())).at(0); };
  const auto list = [&](const std::string& reader) {
    pb::Snapshot changed = stored();
    changed.add_read_on(reader);
    pb::CommitRequest request;
    put(request, meta::snapshots(changed.disk()) / changed.name(), changed);
    return ask(kManager, cluster::kCommit, request);
  };
  EXPECT_TRUE(says(list("host2"), "has not been given"));
  EXPECT_TRUE(says(list("host1"), "another host's readers"));
  const std::unique_ptr<Client> reader = open(2, give("d@s"));
  EXPECT_EQ(reader->read(0), 7);
  EXPECT_EQ(stored().read_on_size(), 1);
  reader->say_goodbye();
  EXPECT_TRUE(eventually([&] { return stored().read_on().empty(); }));
}

TEST_P(Credentials, AHostTakesADeadHostsDiskOnProbation) {
  host(2).kill();
  ASSERT_TRUE(eventually([&] { return record("own").owner() != "host2"; }));
  const auto listed = cluster.store().records(meta::owned_by(record("own").owner()));
  EXPECT_NE(std::ranges::find(listed, record("own").id(), &pb::DiskRef::disk)->taken_at(), 0);
}

TEST_P(Credentials, AnOwnerFinishesTheLayerOfARemovedSnapshot) {
  delay_destage(2s);
  snapshot("own@s");
  make_clone("own@s", "clone");
  pb::RemoveRequest removal;
  removal.add_names("own@s");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  const pb::Disk disk = record("own");
  ASSERT_EQ(disk.cuts_size(), 1);
  EXPECT_EQ(unwrap(ask(kManager, cluster::kCountNeededCuts, disk)).count(), 1);
  delay_destage(1ms);
  ASSERT_TRUE(eventually([&] { return record("own").cuts().empty(); }));
  EXPECT_EQ(layer(disk.cuts(0).layer()).whole_size(), disk.size());
  const Edit resize = [](pb::Disk&, pb::Layer& top, auto&) { top.set_whole_size(1); };
  EXPECT_TRUE(says(commit("own", resize), "Layer.whole_size"));
}

TEST_P(Credentials, AnOwnerGoesOnToTheSecondKeyAndNoOther) {
  const auto use = [](uint32_t tenant) -> Edit {
    return [tenant](pb::Disk& disk, pb::Layer& top, pb::CommitRequest&) {
      keys::add_to(top, {.owner = disk.id(), .tenant = tenant});
      keys::add_to(top, {.owner = top.id(), .tenant = tenant});
      top.set_rekeyed_blocks(5);
    };
  };
  EXPECT_TRUE(says(commit("own", use(9)), "another's key"));
  EXPECT_TRUE(says(commit("own", use(packing::kSecondTenant)), "it was done"));
  const auto move_to = [](uint32_t tenant) -> Edit {
    return [tenant](pb::Disk& disk, auto&...) { disk.set_tenant(tenant); };
  };
  EXPECT_TRUE(says(commit("own", move_to(packing::kSecondTenant)), "it was done"));
  EXPECT_TRUE(says(commit("own", move_to(packing::kDefaultTenant)), "Disk.tenant"));
}

TEST_P(Credentials, AHostVouchesOnlyForSavesOfItsOwnDisks) {
  const auto change = [&](const std::string& disk, const std::function<void(pb::Snapshot&)>& edit) {
    const auto key = meta::snapshots(record(disk).id()) / "s";
    pb::Snapshot stored = cluster.store().records(meta::snapshots(record(disk).id())).at(0);
    stored.clear_stopped_vms();
    stored.add_stopped_vms()->set_pid(7);
    stored.mutable_stopped_vms(0)->set_serial(meta::kNoSerial);
    pb::CommitRequest listing;
    put(listing, key, stored);
    cluster.store().commit_now(listing);
    edit(stored);
    pb::CommitRequest request;
    put(request, key, stored);
    return ask(kManager, cluster::kCommit, request);
  };
  const auto vouch = [](pb::Snapshot& stored) { stored.mutable_stopped_vms(0)->set_serial(1); };
  const auto add = [](pb::Snapshot& stored) { stored.add_stopped_vms()->set_pid(8); };
  snapshot("own@s");
  snapshot("d@s");
  EXPECT_TRUE(says(change("own", vouch), "it was done"));
  EXPECT_TRUE(says(change("own", add), "make a save fit"));
  EXPECT_TRUE(says(change("d", vouch), "has not been given"));
  EXPECT_TRUE(says(change("d", &pb::Snapshot::clear_stopped_vms), "it was done"));
  const Edit inherit = [](pb::Disk& disk, auto&...) { meta::note_heir(disk, {}, {}); };
  EXPECT_TRUE(says(commit("own", inherit), "it was done"));
  EXPECT_TRUE(says(commit("d", inherit), "has not been given"));
}

TEST_P(Credentials, EveryDiskOfACommitIsChecked) {
  create("second");
  give("second");
  const auto with = [&](const std::string& name) -> Edit {
    return [other = record(name)](pb::Disk&, pb::Layer&, pb::CommitRequest& request) {
      put(request, meta::disks() / other.id(), other);
    };
  };
  EXPECT_TRUE(says(commit("own", with("second")), "it was done"));
  EXPECT_TRUE(says(commit("own", with("d")), "has not been given"));
}

TEST_P(Credentials, AHostAsksNodesForTheirFiguresAndNoOtherHost) {
  rpc::Caller& peer = stage.network.peer("host2:1");
  pb::NodeIds asked;
  asked.add_nodes(node().id());
  EXPECT_EQ(world.run(stage.process, peer.call(cluster::kFindSound, asked, 5s)).nodes_size(), 1);
  pb::Introduction introduction;
  introduction.set_manager(kManager);
  EXPECT_TRUE(world.run(stage.process, attempt(peer.call(cluster::kIntroduce, introduction, 5s))));
  EXPECT_TRUE(says(ask("host0:1", cluster::kFigures, {}), "may not call"));
}

TEST_P(Credentials, AHostAttachesToItselfOnlyWhatItWasGiven) {
  pb::AttachRequest request;
  request.mutable_intent()->set_id(1);
  request.add_names("golden");
  request.set_host("host2");
  request.set_needs_id(true);
  create("lab");
  allow("lab");
  EXPECT_TRUE(says(ask(kManager, admin::kAttach, request), "has not been given"));
  request.set_names(0, "lab");
  EXPECT_TRUE(
      try_open(2, unwrap(ask(kManager, admin::kAttach, request)).outcomes(0).export_name()));
  request.set_force(true);
  EXPECT_TRUE(says(ask(kManager, admin::kAttach, request), "may not attach"));
  request.set_force(false);
  request.set_host("host1");
  EXPECT_TRUE(says(ask(kManager, admin::kAttach, request), "may not attach"));
}

TEST_P(Credentials, AHookThatHasTheClustersKeyLetsItsHostTakeAnyDisk) {
  create("other");
  pb::VmOrder start;
  start.set_name("other");
  start.set_pid_file("/run/vm.pid");
  rpc::Caller& hook = stage.network.peer("host2:1");
  const auto try_start = [&] {
    return world.run(stage.process, attempt(hook.call(control::kAttachVm, start, 5s)));
  };
  EXPECT_TRUE(says(try_start(), "has not been given"));
  hook.vouch({rpc::Right::Kind::kAnyDisk});
  EXPECT_TRUE(says(try_start(), "it was done"));
}

TEST_P(Credentials, AHostCallsOnlyWhatIsMeantForHosts) {
  EXPECT_TRUE(says(ask(kManager, admin::kRemoveDisks, {}), "may not call"));
  EXPECT_TRUE(says(ask(kManager, admin::kListDisks, {}), "may not call"));
  EXPECT_TRUE(says(ask(kManager, admin::kAllowHost, {}), "may not call"));
  EXPECT_TRUE(says(ask(kManager, keys::kDeriveForPeer, {}), "may not call"));
  EXPECT_TRUE(says(ask(node().pool_address(), keys::kOfferKeystore, {}), "may not call"));
  EXPECT_TRUE(says(ask(node().pool_address(), pool::kInventory, {}), "may not call"));
  EXPECT_TRUE(says(ask(node().log_address(), log::kFenceBefore, {}), "may not call"));
  EXPECT_TRUE(says(ask("host0:1", control::kDisconnect, {}), "may not call"));
  pb::VmStoppedRequest stopped;
  stopped.add_names("d");
  EXPECT_TRUE(says(ask(kManager, admin::kVmStopped, stopped), "has not been given"));
  pb::DetachOrder order;
  order.set_disk(record().id());
  order.set_term(record().term());
  order.set_force(true);
  EXPECT_TRUE(says(ask("host0:1", control::kDetach, order), "by force"));
  EXPECT_EQ(client->read(0), 7);
}

TEST_P(Credentials, AHostCannotAnswerForAMember) {
  rpc::Caller& peer = stage.network.peer("host2:1");
  EXPECT_TRUE(says(world.run(stage.process, attempt(peer.call(keys::kOfferKeystore, {}, 1s))),
                   "may not answer"));
  EXPECT_TRUE(
      says(world.run(stage.process, attempt(stage.network.connect("host2:1"))), "answers there"));
}

TEST_P(Credentials, AHostSeesLittleOfOthersDisks) {
  EXPECT_EQ(read_disk("own").layer(), record("own").layer());
  EXPECT_EQ(read_disk("d").layer(), 0);
  EXPECT_TRUE(read_disk("d").attachments().empty());
  pb::KeyRange pages = meta::prefix_range(meta::disks().text);
  pages.set_limit(1);
  EXPECT_EQ(unwrap(read(pages)).results(0).entries().at(0).key(),
            (meta::disks() / record("own").id()).text);
  EXPECT_EQ(unwrap(read(meta::prefix_range("disk/"))).results(0).entries_size(), 1);
  EXPECT_EQ(unwrap(read(meta::prefix_range("snapshot/"))).results(0).entries_size(), 0);
  for (const char* prefix : {"", "d", "name/", "layer/", "owned/host0/", "former/", "allowance/"}) {
    EXPECT_TRUE(says(read(meta::prefix_range(prefix)), "may not read")) << prefix;
  }
  pages.set_end("z");
  EXPECT_TRUE(says(read(pages), "may not read"));
}

TEST_P(Credentials, AHostGetsOnlyTheKeysOfItsChains) {
  EXPECT_EQ(own->read(1), 5);
  EXPECT_TRUE(gets_key_of("own"));
  EXPECT_TRUE(gets_key_of("golden"));
  EXPECT_FALSE(gets_key_of("d"));
  snapshot("d@s");
  const uint64_t id = meta::id_of(cluster.store().records(meta::snapshots(record().id())).at(0));
  EXPECT_FALSE(try_open(2, meta::with_token("d@s", id)));
  EXPECT_FALSE(gets_key_of("d"));
  EXPECT_EQ(open(2, give("d@s"))->read(0), 7);
}

TEST_P(Credentials, AHostTakesOnlyWhatItIsGiven) {
  const Edit claim = [](pb::Disk& disk, pb::Layer& top, pb::CommitRequest& request) {
    request.add_erases((meta::owned_by(disk.owner()) / disk.id()).text);
    disk.set_owner("host2");
    disk.set_term(disk.term() + 1);
    meta::next_term(top);
    pb::DiskRef ref;
    ref.set_disk(disk.id());
    ref.set_owner_session(disk.owner_session());
    put(request, meta::owned_by("host2") / disk.id(), ref);
  };
  EXPECT_TRUE(says(commit("d", claim), "has not been given"));

  create("lab-1");
  create("other");
  EXPECT_TRUE(says(start_vm("lab-1"), "millpond disk attach lab-1 --host host2"));
  allow("lab-*");
  EXPECT_TRUE(start_vm("lab-1"));
  EXPECT_TRUE(says(start_vm("other"), "has not been given"));
}

TEST_P(Credentials, ADiskStaysGivenUntilItIsTakenBack) {
  own->say_goodbye();
  pb::AttachRequest xml;
  xml.add_names("own");
  xml.set_host("host2");
  xml.set_for_libvirt(true);
  admin::require_success(command(admin::kAttach, xml));
  pb::ResetRequest reset;
  reset.add_names("own");
  admin::require_success(command(admin::kReset, reset));
  detach_own(/*force=*/false);
  EXPECT_TRUE(start_vm("own"));
  detach_own(/*force=*/true);
  EXPECT_TRUE(says(start_vm("own"), "has not been given"));
}

TEST_P(Credentials, AnOwnerChangesOnlyWhatIsItsToChange) {
  const pb::Disk other = record();
  const auto disk_edit = [&](const std::function<void(pb::Disk&)>& edit) {
    return commit("own", [&](pb::Disk& disk, auto&...) { edit(disk); });
  };
  EXPECT_TRUE(says(disk_edit([](pb::Disk&) {}), "it was done"));
  EXPECT_TRUE(says(disk_edit([](pb::Disk& disk) { disk.set_size(kTiB); }), "Disk.size"));
  EXPECT_TRUE(says(disk_edit([](pb::Disk& disk) { disk.set_tenant(9); }), "Disk.tenant"));
  EXPECT_TRUE(
      says(disk_edit([](pb::Disk& disk) { disk.mutable_limits()->set_weight(9); }), "Disk.limits"));
  EXPECT_TRUE(says(disk_edit([](pb::Disk& disk) { disk.set_term(1000); }), "begin that term"));
  EXPECT_TRUE(says(disk_edit([](pb::Disk& disk) { disk.mutable_migration()->set_to("host1"); }),
                   "give a disk to another"));
  EXPECT_TRUE(says(disk_edit([&](pb::Disk& disk) { disk.set_layer(other.layer()); }),
                   "begin a layer unasked"));
  EXPECT_TRUE(says(disk_edit([&](pb::Disk& disk) { disk.add_cuts()->set_layer(other.layer()); }),
                   "choose a disk's layers"));

  const auto layer_edit = [&](const std::function<void(pb::Layer&)>& edit) {
    return commit("own", [&](pb::Disk&, pb::Layer& top, pb::CommitRequest&) { edit(top); });
  };
  EXPECT_TRUE(says(layer_edit([&](pb::Layer& top) { top.set_parent(other.layer()); }),
                   "choose a layer's parent"));
  EXPECT_TRUE(says(layer_edit([&](pb::Layer& top) { keys::add_to(top, keys::name_of(other)); }),
                   "another's key"));
  EXPECT_TRUE(says(layer_edit([&](pb::Layer& top) { top.add_absorbed(other.layer()); }),
                   "another layer's segments"));
  EXPECT_TRUE(says(layer_edit([&](pb::Layer& top) { top.set_disk(other.id()); }), "Layer.disk"));
  const Edit absorb_image = [](pb::Disk&, pb::Layer& top, pb::CommitRequest& request) {
    request.add_erases((meta::layers() / top.parent()).text);
    top.clear_parent();
    top.clear_ancestors();
  };
  EXPECT_TRUE(says(commit("own", absorb_image), "choose a layer's parent"));
}

TEST_P(Credentials, ACommitTouchesNoOtherRecord) {
  for (const std::string& key :
       {(meta::layers() / record().layer()).text, (meta::disk_names() / "d").text,
        (meta::snapshots(record("golden").id()) / "v1").text,
        (meta::owned_by("host0") / record().id()).text, (meta::hosts() / "host0").text,
        (meta::marks() / "host0").text, (meta::allowances() / "host2").text,
        meta::cluster_key().text}) {
    const Edit erase = [&](pb::Disk&, pb::Layer&, pb::CommitRequest& request) {
      request.add_erases(key);
    };
    EXPECT_TRUE(says(commit("own", erase), "may not")) << key;
  }
  const Edit audit = [](pb::Disk&, pb::Layer&, pb::CommitRequest& request) {
    pb::Host entry;
    entry.set_name("made up");
    put(request, {"audit/new/1"}, entry);
  };
  EXPECT_TRUE(says(commit("own", audit), "its own audit entry"));
  pb::CommitRequest garbled;
  put(garbled, meta::marks() / "host2", {});
  garbled.mutable_puts(0)->mutable_value()->append("\xff");
  EXPECT_TRUE(says(ask(kManager, cluster::kCommit, garbled), "malformed"));
}

// Such a commit is not checked, so it must never come true.
TEST_P(Credentials, ACommitThatExpectsAFutureRevisionFails) {
  pb::Disk disk = record();
  const meta::Key<pb::Disk> key = meta::disks() / disk.id();
  const Revision now = cluster.store().revision();
  pb::CommitRequest honest;
  put(honest, key, disk);
  disk.set_size(kTiB);
  TaskGroup calls(copy.env());
  const auto send = [](rpc::Caller& manager, pb::CommitRequest request) -> Task<> {
    co_await attempt(manager.call(cluster::kCommit, std::move(request), 5s));
  };
  for (int step = 0; step < 200; ++step) {
    pb::CommitRequest request;
    put(request, key, disk);
    pb::Compare& compare = *request.add_compares();
    compare.set_key(key.text);
    compare.set_revision(now + 20);
    calls.spawn(send(network.peer(kManager), request));
    world.run_for(200us);
  }
  while (cluster.store().revision() < now + 20) cluster.store().commit_now(honest);
  world.run_for(2s);
  EXPECT_NE(record().size(), kTiB);
}

// The manager still has the disk's record that it expects, beside the layer that it made.
TEST_P(Credentials, ALateCopyOfASnapshotsCommitFailsAndIsNotRefused) {
  pb::KeyRange range;
  range.set_begin((meta::disks() / record("own").id()).text);
  pb::CommitRequest late;
  pb::Compare& compare = *late.add_compares();
  compare.set_key(range.begin());
  compare.set_revision(unwrap(read(range)).results(0).entries(0).revision());
  put(late, {range.begin()}, record("own"));
  compare.set_revision(unwrap(ask(kManager, cluster::kCommit, late)).revision());

  // As if another manager had applied it.
  pb::Disk disk = record("own");
  pb::Layer next = layer(disk.layer());
  next.set_parent(disk.layer());
  next.set_id(disk.layer() + 1);
  disk.add_cuts()->set_layer(disk.layer());
  disk.set_layer(next.id());
  late.clear_puts();
  put(late, {range.begin()}, disk);
  put(late, meta::layers() / next.id(), next);
  ASSERT_TRUE(cluster.store().commit_now(late).applied());

  const Result<pb::CommitReply> reply = ask(kManager, cluster::kCommit, late);
  ASSERT_TRUE(reply) << why(reply);
  EXPECT_FALSE(reply->applied());
}

TEST_P(Credentials, AHostReportsOnlyForItself) {
  pb::Pulse pulse;
  pulse.set_host("host2");
  pb::HostReport& report = *pulse.mutable_heartbeat()->mutable_host();
  report.set_name("host0");
  EXPECT_TRUE(says(ask(kManager, cluster::kPulse, pulse), "report for another"));
  report.set_name("host2");
  report.set_session(record().owner_session());
  EXPECT_TRUE(says(ask(kManager, cluster::kPulse, pulse), "another host's session"));

  const ProbeCount went_back("manager.metadata_went_back");
  report.set_session(record("own").owner_session());
  pulse.set_leap(5);
  pulse.set_revision(1'000'000);
  EXPECT_TRUE(ask(kManager, cluster::kPulse, pulse));
  world.run_for(5s);
  EXPECT_EQ(went_back(), 0);

  pulse.set_manager("host2:1");
  EXPECT_TRUE(ask(kManager, cluster::kPulse, pulse));
  EXPECT_TRUE(unwrap(ask(kManager, cluster::kPulse, pulse)).other_managers().empty());
}

// It must be free to try another manager, which a refusal would not let it.
TEST_P(Credentials, AnotherClustersRecordsRefuseNothing) {
  const Edit foreign = [](pb::Disk& disk, pb::Layer&, pb::CommitRequest& request) {
    disk.set_size(kTiB);
    request.set_cluster(1);
  };
  EXPECT_TRUE(says(commit("own", foreign), "another cluster's metadata"));
  pb::Pulse pulse;
  pulse.set_cluster(1);
  EXPECT_TRUE(says(ask(kManager, cluster::kPulse, pulse), "another cluster's metadata"));
}

TEST_P(Credentials, AMigrationsDestinationGetsTheKeys) {
  pb::MigrateRequest request;
  request.add_names("d");
  request.set_host("host2");
  const pb::Outcomes outcomes = command(admin::kMigrate, request);
  admin::require_success(outcomes);
  const auto destination = try_open(2, outcomes.outcomes(0).export_name());
  ASSERT_TRUE(destination) << refusal;
  EXPECT_EQ(destination->read(0), 7);
}

TEST_P(Credentials, AHostCannotUseAnothersMigration) {
  pb::MigrateRequest request;
  request.add_names("d");
  request.set_host("host1");
  admin::require_success(command(admin::kMigrate, request));
  pb::VisitOrder visit;
  visit.set_disk(record().id());
  visit.set_migration(record().migration().id());
  visit.set_length(kBlockBytes);
  EXPECT_TRUE(says(ask("host0:1", control::kVisitRead, visit), "a migration to another host"));
  EXPECT_TRUE(says(send_errand(control::kVisitRead.id, visit), "a migration to another host"));
}

TEST_P(Credentials, AManagerPassesOnNoOrderThatAHostCouldNotGive) {
  pb::DetachOrder order;
  order.set_disk(record().id());
  order.set_force(true);
  EXPECT_TRUE(says(send_errand(control::kDetach.id, order), "take a disk by force"));
  EXPECT_TRUE(says(send_errand(control::kDisconnect.id, order), "have that order passed on"));
  EXPECT_EQ(client->read(0), 7);
}

TEST_P(Credentials, AHostCannotGiveItselfADiskForGood) {
  const Edit keep = [](pb::Disk& disk, pb::Layer&, pb::CommitRequest&) {
    disk.set_given_to(disk.given_to().empty() ? "host2" : "");
  };
  EXPECT_TRUE(says(commit("own", keep), "Disk.given_to"));
}

TEST_P(Credentials, ALogAsksForAGrant) {
  const pb::Disk disk = read_disk("own");
  EXPECT_TRUE(says(survey(disk, disk.term()), "it was done"));
  EXPECT_TRUE(says(survey(disk, disk.term() + 1), "without a grant"));
  // With the signature of another right.
  rpc::Grant forged = handshake.trust().find(log::right_to(disk.id(), 0).name()).value();
  forged.right = log::right_to(record().id(), 99);
  handshake.trust().keep(forged);
  EXPECT_TRUE(says(survey(record(), 99), "without a grant"));

  pb::RenewRequest renewal;
  renewal.add_marks()->set_disk(record().id());
  EXPECT_TRUE(says(ask(node().log_address(), log::kRenew, renewal), "without a grant"));
  pb::FetchRequest fetch;
  fetch.set_disk(record().id());
  fetch.add_records()->set_epoch(record().epochs(0).id());
  EXPECT_TRUE(says(ask(node().log_address(), log::kFetch, fetch), "without a grant"));

  const auto confirming = world.run(copy, network.connect(node().log_address()));
  const log::Confirmation asked{.disks = {{.id = record().id(), .term = record().term()}}};
  confirming->notify(log::kConfirm, {asked.encode()});
  EXPECT_TRUE(eventually([&] { return !confirming->is_open(); }, 1s));

  log::RecordHeader header{.disk = record().id(),
                           .epoch = record().epochs(0).id(),
                           .seq = 2,
                           .mark = 1,
                           .length = kBlockBytes,
                           .kind = log::Kind::kZero};
  log::seal(header);
  const auto connection = world.run(copy, network.connect(node().log_address()));
  connection->notify(log::kAppend, {Bytes::copy(node().boot()), Bytes::copy(bytes_of(header))});
  EXPECT_TRUE(eventually([&] { return !connection->is_open(); }, 1s));
  client->write(1, 8);
}

TEST_P(Credentials, AFormerOwnerReleasesNothing) {
  const pb::Disk disk = read_disk("own");
  own->say_goodbye();
  own = open(1, give("own", "host1"));
  delay_destage(5s);
  own->write(0, 2);
  release_everything_of(disk);
  release_everything_of(record());
  host(0).kill();
  host(1).kill();
  delay_destage(1ms);
  ASSERT_TRUE(
      eventually([&] { return record().owner() == "host2" && record("own").owner() == "host2"; }));
  world.run_for(3s);
  snapshot("own@s");
  snapshot("d@s");
  EXPECT_EQ(open(2, "own@s")->read(0), 2);
  EXPECT_EQ(open(2, "d@s")->read(0), 7);
}

TEST_P(Credentials, APoolLetsAHostWriteAndEraseOnlyInItsOwnTerm) {
  const pb::Disk disk = read_disk("own");
  const auto write = [&](pool::SegmentId segment) {
    network.peer(node().pool_address()).vouch(pool::right_to(segment));
    return ask(node().pool_address(), pool::kWrite,
               {pool::encode_transfer({.node = node().id(), .address = {segment, 1}, .count = 1})});
  };
  EXPECT_FALSE(says(write({disk.layer(), 1}), "without a grant"));
  EXPECT_TRUE(says(write({disk.layer(), 50}), "without a grant"));
  EXPECT_TRUE(says(write({record().layer(), 1}), "without a grant"));

  snapshot("own@s");
  client->say_goodbye();
  detach();
  world.run_for(3s);
  for (const LayerId id : {disk.layer(), record().layer()}) {
    size_t kept = 0;
    for (sim::Member* member : nodes()) {
      std::swap(first, member);
      pb::EraseRequest request;
      request.set_node(node().id());
      request.set_segments(pool::encode_segments(segments_of(id)));
      EXPECT_TRUE(ask(node().pool_address(), pool::kErase, request));
      kept += segments_of(id).size();
      first = member;
    }
    EXPECT_GT(kept, 0);
  }
}

TEST_P(Credentials, ARevocationEndsEveryConnection) {
  const pb::Disk disk = read_disk("own");
  EXPECT_TRUE(survey(disk, disk.term()));
  EXPECT_TRUE(ask("host0:1", control::kRefresh, {}));
  pb::RevokeRequest request;
  request.set_name("host2");
  command(admin::kRevokeHost, request);
  world.run_for(1s);
  for (int connection = 0; connection < 2; ++connection) {
    EXPECT_TRUE(says(survey(disk, disk.term()), connection == 0 ? "revoked" : "lost"));
    EXPECT_TRUE(says(ask("host0:1", control::kRefresh, {}), "revoked"));
    EXPECT_FALSE(ask(kManager, cluster::kIsSilent, {}));
    world.run_for(100ms);
  }
  EXPECT_FALSE(own->succeeds(own->send_write(0, 2), 5s));
  EXPECT_NE(record("own").owner(), "host2");
  snapshot("own@s");
  EXPECT_EQ(open(1, "own@s")->read(0), 1);

  host(2).kill();
  cluster.handshake().credentials["host2"].serial = UINT64_MAX;
  cluster.start(*cluster.members(sim::Role::kHost)[2]);
  world.run_for(3s);
  create("fresh");
  open(2, give("fresh"))->write(0, 3);
  EXPECT_FALSE(ask(kManager, cluster::kIsSilent, {}));
}

TEST_P(Credentials, GrantsOutlastTheManagers) {
  manager().kill();
  world.run_for(10min);
  for (const sim::Member* member : nodes()) wires.reset_connections(member->process);
  own->write(0, 4);
  EXPECT_EQ(own->read(1), 5);
}

}  // namespace
}  // namespace millpond::host
