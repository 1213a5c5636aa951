// Tenants' names, offers and quotas, with commands that race on several managers.
#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "protocol/admin/tenants.h"
#include "protocol/cluster/usage.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/tenants.h"
#include "protocol/packing/key.h"
#include "runtime/io/task_group.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Tenants : public Site {
 protected:
  using Refusal = std::optional<Error>;

  void SetUp() override {
    start(3, 3, 1);
    for (const char* name : {"acme", "beta"})
      ask(admin::kCreateTenant, about<pb::TenantRequest>(name));
  }

  void set_quota(uint64_t bytes, const std::string& tenant = "acme") {
    auto request = about<pb::TenantRequest>(tenant);
    request.mutable_quota()->set_bytes(bytes);
    ask(admin::kSetTenant, request);
  }
  uint64_t provisioned(const std::string& tenant = "acme") const {
    uint64_t bytes = 0;
    for (const pb::Disk& each : records(meta::disks())) {
      if (meta::tenant_of(each.name()) == tenant) bytes += each.size();
    }
    return bytes;
  }
  std::vector<std::string> listed(const std::string& tenant) {
    pb::ListDisksRequest request;
    request.set_tenant(tenant);
    const pb::DiskList list = ask(admin::kListDisks, request);
    std::vector<std::string> names;
    for (const pb::DiskInfo& each : list.disks()) names.push_back(each.name());
    return names;
  }
  void offer(const std::string& snapshot, const std::string& tenant, bool withdraw = false) {
    auto request = about<pb::OfferRequest>(snapshot);
    request.set_all(tenant.empty());
    if (!tenant.empty()) request.add_tenants(tenant);
    request.set_withdraw(withdraw);
    ask(admin::kOffer, request);
  }

  template <class Request>
  static Request sized(const std::string& name, uint64_t size = kGiB) {
    auto request = about<Request>(name);
    request.set_size(size);
    return request;
  }
  template <class Request>
  static Request from(const std::string& snapshot, const std::string& name) {
    auto request = about<Request>(name);
    request.set_snapshot(snapshot);
    if constexpr (requires { request.force(); }) request.set_force(true);
    return request;
  }

  // Through each manager in turn.
  template <class Request, class Reply>
  Task<Refusal> send(rpc::Method<Request, Reply> method, Request request) {
    admin::Client client(network_, {fmt::format("m{}:1", sent_++ % 3)});
    const Result<Reply> reply = co_await attempt(client.call(method, std::move(request)));
    if (!reply) co_return reply.error();
    if constexpr (std::same_as<Reply, pb::Outcomes>) {
      const pb::Outcome& outcome = reply->outcomes(0);
      if (outcome.code() != 0)
        co_return Error(static_cast<Code>(outcome.code()), "{}", outcome.error());
    }
    co_return std::nullopt;
  }
  // Empty if it succeeds.
  template <class Request, class Reply>
  std::string said(rpc::Method<Request, Reply> method, Request request) {
    const Refusal error = world.run(process("operator"), send(method, std::move(request)));
    return error ? error->what() : "";
  }
  std::vector<Refusal> race(std::vector<Task<Refusal>> commands) {
    Env& env = process("operator").env();
    return world.run(process("operator"), gather(env, std::move(commands), 10'000));
  }
  // Makes a disk after `delay`, and removes it.
  Task<Refusal> come_and_go(std::string name, Duration delay, Duration& longest) {
    Env& env = process("operator").env();
    co_await env.sleep(delay);
    const Time began = env.now();
    if (Refusal error = co_await send(admin::kCreateDisk, sized<pb::CreateDiskRequest>(name))) {
      co_return error;
    }
    longest = std::max(longest, env.now() - began);
    co_return co_await send(admin::kRemoveDisks, about<pb::RemoveRequest>(name));
  }
  Task<Refusal> create_and_resume(std::string name, sim::Process& paused) {
    co_await process("operator").env().sleep(100ms);
    const Refusal error = co_await send(admin::kCreateDisk, sized<pb::CreateDiskRequest>(name));
    paused.resume();
    co_return error;
  }

 private:
  sim::OpenHandshake handshake_;
  rpc::Network network_{process("operator").env(), handshake_};
  int sent_ = 0;
};

TEST_F(Tenants, EachHasItsOwnNames) {
  for (const char* name : {"acme:d", "beta:d", "default:d"}) create(name);
  EXPECT_THAT(listed("acme"), ElementsAre("acme:d"));
  EXPECT_THAT(listed("default"), ElementsAre("d"));
  EXPECT_THAT(listed(""), ElementsAre("acme:d", "beta:d", "d"));
  EXPECT_NE(disk("acme:d").tenant(), disk("beta:d").tenant());
  EXPECT_EQ(refusal(admin::kCreateDisk, sized<pb::CreateDiskRequest>("d")), Code::kExists);
  EXPECT_EQ(refusal(admin::kCreateDisk, sized<pb::CreateDiskRequest>("none:d")), Code::kNotFound);
  for (const char* name : {":d", "acme:", "default:acme:d", "acme:beta:d"}) {
    EXPECT_EQ(refusal(admin::kCreateDisk, sized<pb::CreateDiskRequest>(name)), Code::kInvalid);
  }
  for (const char* name : {"acme", "default"}) {
    EXPECT_EQ(refusal(admin::kCreateTenant, about<pb::TenantRequest>(name)), Code::kExists);
  }
}

TEST_F(Tenants, NothingCrossesAndRefusalsRevealNothing) {
  create("beta:d");
  set_quota(kGiB, "beta");
  const auto try_all = [&] {
    auto rename = about<pb::RenameRequest>("beta:d");
    rename.set_new_name("acme:golden");
    auto adopt = about<pb::AdoptRequest>("beta:new@v1");
    adopt.set_staged("acme:golden");
    auto diff = about<pb::AdoptRequest>("beta:d@v2");
    diff.set_base("acme:golden@v1");
    return std::vector{said(admin::kClone, from<pb::CloneRequest>("acme:golden@v1", "beta:c")),
                       said(admin::kReset, from<pb::ResetRequest>("acme:golden@v1", "beta:d")),
                       said(admin::kRename, rename), said(admin::kAdopt, adopt),
                       said(admin::kAdopt, diff)};
  };
  const std::vector<std::string> while_absent = try_all();
  EXPECT_THAT(while_absent, testing::Each(testing::Ne("")));
  create("acme:golden", 2 * kGiB);
  EXPECT_EQ(try_all(), while_absent);
  snapshot("acme:golden@v1");
  offer("acme:golden@v1", "default");
  EXPECT_EQ(try_all(), while_absent);
}

TEST_F(Tenants, ClonesOutlastTheOffer) {
  create("acme:golden");
  snapshot("acme:golden@v1");
  offer("acme:golden@v1", "");
  pb::ListOffersRequest request;
  request.set_tenant("beta");
  const pb::OfferList list = ask(admin::kListOffers, request);
  ASSERT_EQ(list.offers_size(), 1);
  EXPECT_FALSE(list.offers(0).to_all());
  EXPECT_EQ(said(admin::kClone, from<pb::CloneRequest>("acme:golden@v1", "beta:c")), "");

  offer("acme:golden@v1", "", true);
  EXPECT_EQ(ask(admin::kListOffers, request).offers_size(), 0);
  EXPECT_THAT(said(admin::kClone, from<pb::CloneRequest>("acme:golden@v1", "beta:e")),
              HasSubstr("is on offer"));
  EXPECT_EQ(said(admin::kReset, about<pb::ResetRequest>("beta:c")), "");
}

TEST_F(Tenants, AnOfferIsNotForTheNextSnapshotOfItsName) {
  create("golden");
  snapshot("golden@v1");
  offer("golden@v1", "beta");
  EXPECT_EQ(said(admin::kRemoveSnapshots, about<pb::RemoveRequest>("golden@v1")), "");
  EXPECT_THAT(records(meta::offers()), testing::IsEmpty());
  snapshot("golden@v1");
  EXPECT_THAT(said(admin::kClone, from<pb::CloneRequest>("golden@v1", "beta:c")),
              HasSubstr("no image default:golden@v1"));
}

TEST_F(Tenants, ClonesInheritLimitsWithinTheirTenant) {
  create("acme:golden");
  auto limits = about<pb::LimitsRequest>("acme:golden");
  limits.set_operations_per_second(500);
  ask(admin::kSetLimits, limits);
  snapshot("acme:golden@v1");
  offer("acme:golden@v1", "beta");
  for (const char* name : {"acme:c", "beta:c"}) {
    ask(admin::kClone, from<pb::CloneRequest>("acme:golden@v1", name));
  }
  EXPECT_EQ(disk("acme:c").limits().operations_per_second(), 500);
  EXPECT_EQ(disk("beta:c").limits().operations_per_second(), 0);
}

TEST_F(Tenants, EveryWayToGrowMeetsTheQuota) {
  create("acme:d");
  snapshot("acme:d@small");
  ask(admin::kCreateDisk, sized<pb::CreateDiskRequest>("acme:big", 3 * kGiB));
  snapshot("acme:big@large");
  set_quota(kGiB / 2);
  EXPECT_EQ(said(admin::kRollback, about<pb::SnapshotRequest>("acme:d@small")), "");
  EXPECT_THAT(
      (std::vector{said(admin::kCreateDisk, sized<pb::CreateDiskRequest>("acme:e", 512)),
                   said(admin::kClone, from<pb::CloneRequest>("acme:d@small", "acme:e")),
                   said(admin::kResize, sized<pb::ResizeRequest>("acme:d", 2 * kGiB)),
                   said(admin::kReset, from<pb::ResetRequest>("acme:big@large", "acme:d"))}),
      testing::Each(HasSubstr("has a quota")));
  set_quota(6 * kGiB);
  EXPECT_EQ(said(admin::kReset, from<pb::ResetRequest>("acme:big@large", "acme:d")), "");
  EXPECT_EQ(provisioned(), 6 * kGiB);
}

// The model is each disk's size and its snapshots', and a command must succeed exactly if it fits.
TEST_F(Tenants, ADiskCountsAsTheLargestOfItselfAndItsSnapshots) {
  constexpr uint64_t kQuota = 9 * kGiB;
  using Sizes = std::map<std::string, uint64_t>;  // by name, the disk's own among them
  std::map<std::string, Sizes> model;
  for (const char* name : {"acme:a", "acme:b", "acme:c"}) {
    create(name);
    model[name][name] = kGiB;
  }
  set_quota(kQuota);
  const auto counted = [](const std::map<std::string, Sizes>& disks) {
    uint64_t bytes = 0;
    for (const auto& [name, sizes] : disks) bytes += std::ranges::max(sizes | std::views::values);
    return bytes;
  };
  std::mt19937 random(1);
  const auto any_of = [&](const auto& map) {
    return *std::next(map.begin(), random() % map.size());
  };
  int refusals = 0;
  for (int step = 0; step < 300; ++step) {
    const std::string name = any_of(model).first;
    auto wanted = model;
    Sizes& sizes = wanted[name];
    std::string answer;
    const auto [other, size] = any_of(any_of(model).second);
    if (const uint32_t kind = random() % 4; kind == 0) {
      answer = said(admin::kResize, sized<pb::ResizeRequest>(name, sizes[name] += kGiB));
    } else if (kind == 1) {
      const std::string path = fmt::format("{}@s{}", name, step);
      sizes[path] = sizes[name];
      snapshot(path);
    } else if (!other.contains('@')) {
      continue;
    } else if (kind == 2) {
      sizes[name] = size;
      answer = said(admin::kReset, from<pb::ResetRequest>(other, name));
    } else {
      wanted[other.substr(0, other.find('@'))].erase(other);
      answer = said(admin::kRemoveSnapshots, about<pb::RemoveRequest>(other));
    }
    ASSERT_EQ(answer.empty(), counted(wanted) <= kQuota) << step << answer;
    if (answer.empty()) model = wanted;
    refusals += int{!answer.empty()};
    const auto listed = ask(admin::kListTenants, about<pb::ListTenantsRequest>("acme"));
    ASSERT_EQ(listed.tenants(0).provisioned_bytes(), counted(model)) << step;
  }
  EXPECT_GT(refusals, 0);
}

TEST_F(Tenants, RacingCommandsFillTheQuotaExactly) {
  store.latency = {1ms, 20ms};
  for (int round = 1; round <= 8; ++round) {
    set_quota(20 * kGiB * round);
    std::vector<Task<Refusal>> commands;
    commands.reserve(45);
    for (int i = 0; i < 45; ++i) {
      const std::string name = fmt::format("acme:d{}-{}", round, i);
      commands.push_back(send(admin::kCreateDisk, sized<pb::CreateDiskRequest>(name)));
    }
    for (const Refusal& error : race(std::move(commands))) {
      if (error) EXPECT_EQ(error->code(), Code::kOverQuota) << error->what();
    }
    ASSERT_EQ(provisioned(), 20 * kGiB * round);
  }
}

TEST_F(Tenants, AManagerThatStallsWithRoomInHandCannotSpendItInTheNextRound) {
  set_quota(kGiB);
  store.on_commit = [&, stalled = false](const pb::CommitRequest& commit) mutable {
    const std::string room = (meta::quota_rooms() / "acme").text;
    if (std::ranges::count(commit.puts(), room, &pb::Entry::key) == 0) return;
    if (!std::exchange(stalled, true)) process("m0").pause();
  };
  std::vector<Task<Refusal>> commands;
  commands.push_back(send(admin::kCreateDisk, sized<pb::CreateDiskRequest>("acme:a")));
  commands.push_back(create_and_resume("acme:b", process("m0")));
  race(std::move(commands));
  EXPECT_THAT(listed("acme"), ElementsAre("acme:b"));
}

TEST_F(Tenants, OfRacingPoolsOneIsMadeWhole) {
  create("acme:golden");
  snapshot("acme:golden@v1");
  auto limit = about<pb::TenantRequest>("acme");
  limit.mutable_quota()->set_disks(1500);
  ask(admin::kSetTenant, limit);
  store.latency = {1ms, 10ms};
  std::vector<Task<Refusal>> commands;
  for (const char* name : {"acme:a", "acme:b", "acme:c"}) {
    auto request = from<pb::CloneRequest>("acme:golden@v1", name);
    request.set_count(1000);
    commands.push_back(send(admin::kClone, request));
  }
  EXPECT_EQ(std::ranges::count(race(std::move(commands)), false, &Refusal::has_value), 1);
  EXPECT_EQ(provisioned(), 1001 * kGiB);
}

TEST_F(Tenants, AThousandCallsASecondKeepUpThoughTheRoomIsRecounted) {
  set_quota(200 * kGiB);
  store.latency = {1ms, 2ms};
  Duration longest{};
  std::vector<Task<Refusal>> commands;
  commands.reserve(1500);
  for (int i = 0; i < 1500; ++i) {
    commands.push_back(come_and_go(fmt::format("acme:d{}", i), i * 2ms, longest));
  }
  EXPECT_EQ(std::ranges::count(race(std::move(commands)), true, &Refusal::has_value), 0);
  EXPECT_LT(longest, 500ms);
}

TEST_F(Tenants, SnapshotsOfADiskAreLimited) {
  create("acme:d");
  create("acme:e");
  auto limit = about<pb::TenantRequest>("acme");
  limit.mutable_quota()->set_snapshots_per_disk(2);
  ask(admin::kSetTenant, limit);
  std::vector<Task<Refusal>> commands;
  for (const char* name : {"acme:d@1", "acme:d@2", "acme:d@3", "acme:d@4"}) {
    commands.push_back(send(admin::kCreateSnapshot, about<pb::SnapshotRequest>(name)));
  }
  race(std::move(commands));
  auto both = about<pb::GroupSnapshotRequest>("acme:d@5");
  both.add_names("acme:e@5");
  EXPECT_EQ(refusal(admin::kCreateSnapshots, both), Code::kOverQuota);
  EXPECT_EQ(records(meta::all_snapshots()).size(), 2);
}

TEST_F(Tenants, ARemovalLeavesNoDiskWithoutATenant) {
  store.latency = {1ms, 30ms};
  int removed = 0;
  for (int i = 0; i < 40; ++i) {
    const std::string name = fmt::format("t{}", i);
    ask(admin::kCreateTenant, about<pb::TenantRequest>(name));
    std::vector<Task<Refusal>> commands;
    commands.push_back(send(admin::kCreateDisk, sized<pb::CreateDiskRequest>(name + ":d")));
    commands.push_back(send(admin::kRemoveTenant, about<pb::RemoveTenantRequest>(name)));
    const std::vector<Refusal> errors = race(std::move(commands));
    ASSERT_NE(errors[0].has_value(), errors[1].has_value());
    if (errors[1]) create(name + ":more");
    removed += errors[1] ? 0 : 1;
  }
  EXPECT_THAT(removed, testing::AllOf(testing::Gt(0), testing::Lt(40)));
}

TEST_F(Tenants, TheBusiestDisksAreRememberedForADay) {
  const auto record_on_host = [&](const std::string& name) {
    pb::HostUsage usage;
    pb::BusyPeriod& period = *usage.add_periods();
    period.set_start(cluster::busy_period_of(process("operator").env().unix_seconds()));
    pb::DiskIo& busy = *period.add_disks();
    busy.set_name(name);
    busy.mutable_io()->set_writes(7);
    pb::CommitRequest commit;
    pb::Entry& entry = *commit.add_puts();
    entry.set_key((cluster::host_usages() / "h0").text);
    entry.set_value(meta::encode_value(1, usage));
    store.commit_now(commit);
    return period.start();
  };
  pb::BusiestRequest then;
  then.set_since(record_on_host("early"));
  then.set_until(then.since() + 1);
  world.run_for(5min);
  record_on_host("late");
  const pb::BusiestReply reply = ask(admin::kBusiestDisks, then);
  ASSERT_EQ(reply.disks_size(), 1);
  EXPECT_EQ(reply.disks(0).name(), "early");
  EXPECT_EQ(reply.disks(0).io().writes(), 7);

  for (const char* name : {"m0", "m1", "m2"}) process(name).clock_lead = 26h;
  world.run_for(3min);
  EXPECT_THAT(records(cluster::busy_periods()), testing::IsEmpty());
}

TEST_F(Tenants, ADiskUnderTheSecondKeyIsStillOneOfDefaults) {
  create("d");
  pb::Disk converted = disk("d");
  converted.set_tenant(packing::kSecondTenant);
  pb::CommitRequest commit;
  pb::Entry& entry = *commit.add_puts();
  entry.set_key((meta::disks() / converted.id()).text);
  entry.set_value(meta::encode_value(1, converted));
  store.commit_now(commit);
  snapshot("d@s");

  const pb::TenantInfo info =
      ask(admin::kListTenants, about<pb::ListTenantsRequest>("default")).tenants(0);
  EXPECT_EQ(info.disks(), 1);
  EXPECT_EQ(info.provisioned_bytes(), kGiB);
  // Bills go by layers.
  for (const pb::Layer& layer : records(meta::layers())) EXPECT_EQ(layer.tenant(), 0);
  set_quota(kGiB, "default");
  EXPECT_EQ(refusal(admin::kCreateDisk, sized<pb::CreateDiskRequest>("e")), Code::kOverQuota);
}

}  // namespace
}  // namespace millpond::manager
