// A keyed call has one attempt that may commit, and none once it has an answer.
#include <gmock/gmock.h>

#include "protocol/admin/backup_commands.h"
#include "protocol/admin/backups.h"
#include "protocol/admin/flatten.h"
#include "protocol/admin/keyed_attempt.h"
#include "protocol/admin/labels.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/tenants.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/tenants.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

using admin::KeyedAttempt;

// A command, as an attempt sends it.
using KeyedWork = std::function<Task<>(admin::Client&, pb::Intent, admin::Client::EraCheck)>;

template <class Request, class Reply>
Task<> send_as(rpc::Method<Request, Reply> method, Request request, admin::Client& client,
               pb::Intent intent, admin::Client::EraCheck check) {
  *request.mutable_intent() = std::move(intent);
  [[maybe_unused]] const Reply reply = co_await client.call(method, request, std::move(check));
  if constexpr (std::same_as<Reply, pb::Outcomes>) admin::require_success(reply);
}

template <class Request, class Reply>
KeyedWork work_of(rpc::Method<Request, Reply> method, Request request) {
  return std::bind_front(send_as<Request, Reply>, method, std::move(request));
}

// A setting that one command turns on, and another off.
struct Switch {
  std::string name;
  KeyedWork on;
  KeyedWork off;
  std::function<bool()> is_on;
};

class Repeats : public Site {
 protected:
  void SetUp() override { start(2, 3, 1); }

  // As the API does. The answer's body names the attempt that stored it.
  Task<std::string> serve_keyed(std::string portal, std::string manager, std::string key,
                                KeyedWork work, std::string tenant = "", size_t padding = 0) {
    rpc::Network network(process(portal).env(), handshake_);
    admin::Client client(network, {manager + ":1"});
    pb::KeyedCallRequest request;
    request.set_key(key);
    request.set_tenant(tenant);
    request.mutable_call()->set_digest("digest");
    KeyedAttempt own(client, request);
    const KeyedAttempt::Start began = co_await own.begin();
    if (began == KeyedAttempt::Start::kReused) co_return "reused";
    if (began == KeyedAttempt::Start::kAnswered) co_return own.answer().body();
    const Result<> done = co_await attempt(work(client, own.intent(), own.era_check()));
    if (!done && done.error().code() == Code::kUnavailable) throw Error(done.error());
    const std::string body = done ? "done by " + portal : done.error().what();
    co_return (co_await own.finish(done ? 200 : 409, body + std::string(padding, '.'))).body();
  }

  std::string answer_to(const std::string& key, KeyedWork work, const std::string& tenant = "",
                        size_t padding = 0) {
    return world.run(process("second"),
                     serve_keyed("second", "m1", key, std::move(work), tenant, padding));
  }

  std::vector<Switch> switches_of(const std::string& name);

  sim::OpenHandshake handshake_;
};

std::vector<Switch> Repeats::switches_of(const std::string& name) {
  const auto protecting = [](const std::string& path, bool is_protected) {
    auto request = about<pb::ProtectRequest>(path);
    request.set_is_protected(is_protected);
    return work_of(admin::kProtect, request);
  };
  const auto labelling = [&](bool has_it) {
    auto request = about<pb::LabelRequest>(name);
    pb::Label& label = *request.add_labels();
    label.set_key("pool");
    if (has_it) label.set_value("sales");
    return work_of(admin::kLabel, request);
  };
  const auto resetting = [&](bool resets) {
    auto request = about<pb::OnStopRequest>(name);
    request.set_reset(resets);
    return work_of(admin::kSetOnStop, request);
  };
  const auto offering = [&](bool offers) {
    auto request = about<pb::OfferRequest>("golden@v1");
    request.set_all(true);
    request.set_withdraw(!offers);
    return work_of(admin::kOffer, request);
  };
  const auto limiting = [&](uint32_t weight) {
    auto request = about<pb::LimitsRequest>(name);
    request.set_weight(weight);
    return work_of(admin::kSetLimits, request);
  };
  const auto weighing = [&](uint32_t weight) {
    auto request = about<pb::TenantRequest>("acme");
    request.set_weight(weight);
    return work_of(admin::kSetTenant, request);
  };
  const auto renaming = [](const std::string& from, const std::string& to) {
    auto request = about<pb::RenameRequest>(from);
    request.set_new_name(to);
    return work_of(admin::kRename, request);
  };
  const auto record = [this, id = disk(name).id()] {
    const std::vector<pb::Disk> all = records(meta::disks());
    return *std::ranges::find(all, id, &pb::Disk::id);
  };
  return {
      {"protect", protecting(name, true), protecting(name, false),
       [=] { return record().is_protected(); }},
      {"protect a snapshot", protecting("golden@v1", true), protecting("golden@v1", false),
       [this] { return !records(meta::protections()).empty(); }},
      {"label", labelling(true), labelling(false), [=] { return !record().labels().empty(); }},
      {"on-stop", resetting(true), resetting(false), [=] { return record().on_stop().reset(); }},
      {"offer", offering(true), offering(false),
       [this] { return !records(meta::offers()).empty(); }},
      {"limit", limiting(2), limiting(0), [=] { return record().limits().weight() == 2; }},
      {"tenant", weighing(2), weighing(0),
       [this] { return records(meta::tenants()).front().weight() == 2; }},
      {"rename", renaming(name, "other"), renaming("other", name),
       [=] { return record().name() == "other"; }},
      {"trash", work_of(admin::kRemoveDisks, about<pb::RemoveRequest>(name)),
       work_of(admin::kRestoreFromTrash, about<pb::TrashRequest>(name)),
       [=] { return record().trashed(); }},
  };
}

// The first attempt stands still at a random moment. Its repeat is answered, the opposite call is
// confirmed, before the repeat if it can be, and then the first attempt wakes.
TEST_F(Repeats, NeverUndoALaterCall) {
  pb::TrashTimeRequest keep;
  keep.set_keep_seconds(100'000);
  ask(admin::kSetTrashTime, keep);
  ask(admin::kCreateTenant, about<pb::TenantRequest>("acme"));
  const std::vector<Switch> switches = switches_of(desktops(1).front());
  int cut_short_after_its_commit = 0;
  int cut_short_before = 0;
  for (size_t round = 0; round < 30 * switches.size(); ++round) {
    const Switch& each = switches[round % switches.size()];
    SCOPED_TRACE(fmt::format("{}, in round {}", each.name, round));
    const std::string key = std::to_string(round);
    const Promise<std::string> first;
    process("first").spawn(relay(serve_keyed("first", "m0", key, each.on), first));
    world.run_for(static_cast<int64_t>(world.random().below(40'000)) * 1us);
    sim::Process& paused = process(world.random().below(2) == 0 ? "first" : "m0");
    paused.pause();
    world.run_for(20ms);
    const bool is_undone_early = each.is_on() && world.random().below(2) == 0;
    if (!first.is_ready()) ++(each.is_on() ? cut_short_after_its_commit : cut_short_before);
    if (is_undone_early) ASSERT_EQ(answer_to(key + "-off", each.off), "done by second");
    const std::string answer = answer_to(key, each.on);
    ASSERT_THAT(answer, testing::StartsWith("done by"));
    ASSERT_EQ(each.is_on(), !is_undone_early);
    if (!is_undone_early) ASSERT_EQ(answer_to(key + "-off", each.off), "done by second");
    paused.resume();
    EXPECT_EQ(world.run(process("first"), first.get()), answer);
    world.run_for(300ms);
    ASSERT_FALSE(each.is_on());
  }
  EXPECT_GT(cut_short_before, 20);
  EXPECT_GT(cut_short_after_its_commit, 20);
}

// The first attempt has done its work, and has gone with no answer.
template <class Request>
Request as_repeat(Request request, Revision began) {
  request.mutable_intent()->set_id(77);
  request.mutable_intent()->set_revision(began);
  request.mutable_intent()->set_is_repeat(true);
  return request;
}

TEST_F(Repeats, NeitherRenewNorCancelAFlatteningAgain) {
  const auto flattening = about<pb::FlattenRequest>(desktops(1).front());
  pb::FlattenRequest cancelling = flattening;
  cancelling.set_cancel(true);
  const auto is_running = [&] { return !records(meta::flattenings()).empty(); };
  const Revision began = store.revision();
  ask(admin::kFlatten, as_repeat(flattening, began));
  const Revision running = store.revision();
  ASSERT_TRUE(is_running());
  ask(admin::kFlatten, cancelling);
  ask(admin::kFlatten, as_repeat(flattening, began));
  EXPECT_FALSE(is_running());
  ask(admin::kFlatten, flattening);
  ask(admin::kFlatten, as_repeat(cancelling, running));
  EXPECT_TRUE(is_running());
}

TEST_F(Repeats, DoNotCancelABackupThatWasAskedForSince) {
  create("d");
  snapshot("d@s");
  const pb::BackupJob job =
      meta::backup_job_for(process("operator").env(), records(meta::all_snapshots()).front());
  pb::CommitRequest asking;
  pb::Entry& put = *asking.add_puts();
  put.set_key((meta::backup_jobs() / job.layer()).text);
  put.set_value(meta::encode_value(0, job));
  const Revision began = store.commit_now(asking).revision();
  const auto cancelling = as_repeat(about<pb::BackupRequest>("d"), began);
  ask(admin::kCancelBackups, cancelling);
  ASSERT_TRUE(records(meta::backup_jobs()).empty());
  store.commit_now(asking);
  ask(admin::kCancelBackups, cancelling);
  EXPECT_EQ(records(meta::backup_jobs()).size(), 1);
}

TEST_F(Repeats, LeaveDetachedWhatAnotherHasDetachedSince) {
  create("d");
  const auto attaching = as_repeat(about<pb::AttachRequest>("d"), store.revision());
  const pb::Outcomes first = ask(admin::kAttach, attaching);
  ASSERT_EQ(disk("d").owner(), "h0");
  ask(admin::kDetach, about<pb::DetachRequest>("d"));
  ASSERT_EQ(disk("d").owner(), "");
  EXPECT_EQ(ask(admin::kAttach, attaching).DebugString(), first.DebugString());
  EXPECT_EQ(disk("d").owner(), "");

  // This one's first attempt never arrived.
  pb::AttachRequest another = attaching;
  another.mutable_intent()->set_id(79);
  ask(admin::kAttach, another);
  EXPECT_EQ(disk("d").owner(), "h0");
}

Task<> take_long(int& runs, admin::Client& client, pb::Intent intent,
                 admin::Client::EraCheck check) {
  co_await client.env().sleep(5s);
  auto request = about<pb::CreateDiskRequest>("d");
  request.set_size(kMiB);
  co_await send_as(admin::kCreateDisk, request, client, std::move(intent), std::move(check));
  ++runs;
}

TEST_F(Repeats, LetALongCallEndThoughTheyKeepComing) {
  int runs = 0;
  const KeyedWork work = std::bind_front(take_long, std::ref(runs));
  std::vector<Promise<std::string>> answers(30);
  for (const Promise<std::string>& answer : answers) {
    process("first").spawn(relay(serve_keyed("first", "m0", "k", work), answer));
    world.run_for(1s);
  }
  EXPECT_EQ(runs, 1);
  ASSERT_TRUE(answers.back().is_ready());
  EXPECT_EQ(world.run(process("first"), answers.back().get()), "done by first");
}

// A client turns to whichever manager answers first, and one of 0.9.0 knows no turns.
class RepeatsInAnUpgrade : public Repeats {
 protected:
  void SetUp() override {
    Repeats::SetUp();
    process("any").spawn(serve_as_either());
    network_.emplace(process("portal").env(), handshake_);
    client_.emplace(*network_, std::vector<std::string>{"any:1"});
  }

  template <class Method>
  Task<pb::KeyedCallReply> pass_on(rpc::Network& network, Method method,
                                   pb::KeyedCallRequest request) {
    if (reaches_old) request.clear_turn();
    pb::KeyedCallReply reply = co_await network.peer("m0:1").call(method, request, 10s);
    if (reaches_old) reply.clear_turn();
    co_return reply;
  }
  Task<> serve_as_either() {
    rpc::Network network(process("any").env(), handshake_);
    rpc::Router router;
    router.on(admin::kHello, [](const pb::HelloRequest& /*hello*/) -> Task<pb::HelloReply> {
      co_return pb::HelloReply();
    });
    for (const auto& method : {admin::kBeginKeyedCall, admin::kEndKeyedCall}) {
      router.on(method, [&, method](pb::KeyedCallRequest request) {
        return pass_on(network, method, std::move(request));
      });
    }
    const rpc::Server server(network, network.env().listen("any:1"), router);
    co_await network.env().sleep_until(kNever);
  }

  KeyedAttempt begun() {
    pb::KeyedCallRequest request;
    request.set_key("k");
    request.mutable_call()->set_digest("digest");
    KeyedAttempt own(*client_, request);
    EXPECT_EQ(world.run(process("portal"), own.begin()), KeyedAttempt::Start::kHasTurn);
    return own;
  }
  bool may_use_new_era(KeyedAttempt& own) {
    const admin::Client::EraCheck check = own.era_check();
    return world.run(process("portal"), attempt(check(store.revision() + 1))).has_value();
  }
  // Zero if the call has no answer.
  uint32_t status_after(KeyedAttempt& own, uint32_t status) {
    const auto stored = world.run(process("portal"), attempt(own.finish(status, "")));
    return stored ? stored->status() : 0;
  }

  bool reaches_old = false;

 private:
  std::optional<rpc::Network> network_;
  std::optional<admin::Client> client_;
};

TEST_F(RepeatsInAnUpgrade, GoOnUntilThereIsAnAnswerIfTheyGotNoTurn) {
  begun();
  reaches_old = true;
  KeyedAttempt repeat = begun();
  KeyedAttempt late = begun();
  reaches_old = false;
  EXPECT_TRUE(may_use_new_era(repeat));
  EXPECT_EQ(status_after(repeat, 200), 200U);
  EXPECT_FALSE(may_use_new_era(late));
}

TEST_F(RepeatsInAnUpgrade, GetNoAnswerFromAnAttemptThatHasLostItsTurn) {
  KeyedAttempt first = begun();
  KeyedAttempt repeat = begun();
  ASSERT_FALSE(may_use_new_era(first));
  reaches_old = true;
  EXPECT_EQ(status_after(first, 409), 0U);
  reaches_old = false;
  EXPECT_EQ(status_after(repeat, 200), 200U);
}

TEST_F(Repeats, GetAnAnswerThatIsLongerThanACommit) {
  const KeyedWork removal = work_of(admin::kRemoveDisks, about<pb::RemoveRequest>("d"));
  const std::string refusal = answer_to("k", removal, "", 3 * kMiB);
  create("d");
  EXPECT_TRUE(answer_to("k", removal) == refusal);
  EXPECT_GT(refusal.size(), 3 * kMiB);
  EXPECT_EQ(records(meta::disks()).size(), 1);
}

TEST_F(Repeats, AreNotTakenForThoseOfALaterTenantOfTheSameName) {
  const KeyedWork removal = work_of(admin::kRemoveTenant, about<pb::RemoveTenantRequest>("acme"));
  ask(admin::kCreateTenant, about<pb::TenantRequest>("acme"));
  EXPECT_EQ(answer_to("k", removal, "acme"), "done by second");
  EXPECT_EQ(answer_to("k", removal, "acme"), "done by second");
  ask(admin::kCreateTenant, about<pb::TenantRequest>("acme"));
  EXPECT_EQ(answer_to("k", removal, "acme"), "reused");
  EXPECT_EQ(records(meta::tenants()).size(), 1);
}

}  // namespace
}  // namespace millpond::manager
