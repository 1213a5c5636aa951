// A site with so many hosts that they rest between heartbeats, and are sent differences.
#include "protocol/cluster/methods.h"
#include "protocol/images/images.h"
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

class LargeSite : public Site {
 protected:
  static constexpr int kHosts = 600;

  LargeSite() {
    start(2, 3, kHosts);
    world.run_for(2s);
  }

  ptrdiff_t hosts_up() {
    const pb::ClusterStatus status = ask(admin::kStatus);
    return std::ranges::count(status.hosts(), true, &pb::HostStatus::up);
  }
};

TEST_F(LargeSite, RestingHostsAreUpKeepTheirNamesAndFailOverAsQuickly) {
  const Duration asked = world.now();
  EXPECT_EQ(hosts_up(), kHosts);
  EXPECT_LT(world.now() - asked, 600ms);

  // At any point of their rest.
  for (int i = 10; i < 20; ++i, world.run_for(250ms)) {
    start_host(fmt::format("twin{}", i), fmt::format("h{}", i));
  }
  world.run_for(3s);
  for (int i = 10; i < 20; ++i) EXPECT_TRUE(hosts[fmt::format("twin{}", i)].refusal) << i;

  desktops(30, "h0");
  process("h0").cut_power();
  world.run_for(1900ms);
  EXPECT_EQ(owned("h0"), 0);
  EXPECT_EQ(hosts_up(), kHosts - 1);

  process("m0").kill();
  start_manager("m0");
  world.run_for(3100ms);
  process("m1").kill();
  EXPECT_EQ(hosts_up(), kHosts - 1);
}

TEST_F(LargeSite, HostsThatAllLackTheGroupsTakeTurns) {
  pb::CommitRequest request;
  for (GroupId id = 1000; id < 1100; ++id) {
    pb::Group group;
    group.set_id(id);
    group.add_boots(std::string(2000, 'x'));
    pb::Entry& put = *request.add_puts();
    put.set_key((meta::groups() / id).text);
    put.set_value(meta::encode_value(1, group));
  }
  const ProbeCount put_off("manager.view_put_off");
  store.commit_now(request);
  world.run_for(15s);
  EXPECT_GT(put_off(), 0);
  for (const auto& [name, host] : hosts) EXPECT_TRUE(host.uplink->directory().group(1099)) << name;
  EXPECT_EQ(hosts_up(), kHosts);
}

using Following = Site;

TEST_F(Following, StatusReadsOnlyChangedDisksAndNoticesWhatWentThroughNoManager) {
  start(2, 3, 1);
  desktops(40, "h0");
  world.run_for(5s);
  const ProbeCount read_all("manager.census_read_all");
  process("h0").kill();
  world.run_for(5s);
  EXPECT_EQ(ask(admin::kStatus).stranded_disks(), 40);
  EXPECT_EQ(read_all(), 0);

  pb::CommitRequest behind_their_backs;
  behind_their_backs.add_erases((meta::disks() / disk("desk-0007").id()).text);
  store.commit_now(behind_their_backs);
  EXPECT_EQ(ask(admin::kStatus).stranded_disks(), 39);
  EXPECT_EQ(read_all(), 0);
}

using Outage = Site;

TEST_F(Outage, DoesNotUseUpThePatienceThatACommandNeedsAfterIt) {
  start(1, 3, 1);
  create("a");
  process("m0").kill();
  process("h0").kill();
  world.after(9s, [&] { start_manager("m0"); });
  world.after(12s, [&] { process("m0").kill(); });
  world.after(13s, [&] { start_manager("m0"); });
  world.after(14s, [&] { start_host("h0", "h0"); });
  EXPECT_EQ(attach({"a"}).outcomes(0).host(), "h0");
}

using Crowd = Site;

TEST_F(Crowd, OfRequestersSharesAFewReportsThatBeginAfterTheirQuestions) {
  start(1, 3, 3);
  const ProbeCount composed("manager.status_composed");
  Env& env = process("operator").env();
  const auto after = [](Env& clock, Duration delay,
                        Task<pb::ClusterStatus> question) -> Task<pb::ClusterStatus> {
    co_await clock.sleep(delay);
    co_return co_await std::move(question);
  };
  std::vector<Task<pb::ClusterStatus>> requesters;
  requesters.reserve(900);
  for (int i = 0; i < 900; ++i) requesters.push_back(after(env, i * 1ms, call(admin::kStatus, {})));
  world.after(880ms, [&] { process("n0").kill(); });
  const auto reports = world.run(process("operator"), gather(env, std::move(requesters)));
  EXPECT_EQ(reports.front().health(), "ok");
  EXPECT_EQ(reports.back().health(), "degraded");
  EXPECT_LT(composed(), 50);
}

TEST_F(LargeSite, ACrowdTakesTurnsForItsReports) {
  std::vector<Task<pb::ClusterStatus>> requesters;
  requesters.reserve(500);
  pb::StatusRequest request;
  request.set_hosts_only(true);
  for (int i = 0; i < 500; ++i) requesters.push_back(call(admin::kStatus, request));
  const Duration start = world.now();
  world.run(process("operator"), gather(process("operator").env(), std::move(requesters)));
  EXPECT_GT(world.now() - start, 1400ms);
}

Task<> put_parts(meta::Client meta, int count) {
  pb::BootPart part;
  part.mutable_ranges()->Resize(20'000, 1);
  meta::Transaction transaction(meta);
  for (int i = 0; i < count; ++i) {
    transaction.expect(images::part_key(1, 1, i), 0);
    transaction.put(images::part_key(1, 1, i), part);
  }
  co_await transaction.commit();
}

TEST_F(Crowd, OfHostsIsSentBootSetsAtALimitedRate) {
  start(1, 3, 1);
  Env& env = process("operator").env();
  world.run(process("operator"), put_parts({env, store}, 20));
  pb::HelloRequest hello;
  hello.set_want_revision(true);
  pb::ReadRequest request;
  request.set_revision(ask(admin::kHello, hello).revision());
  for (int i = 0; i < 20; ++i) request.add_ranges()->set_begin(images::part_key(1, 1, i).text);

  std::vector<Task<Result<pb::ReadReply>>> requesters;
  requesters.reserve(200);
  for (int i = 0; i < 200; ++i) requesters.push_back(attempt(call(cluster::kRead, request)));
  const Duration began = world.now();
  double bytes = 0;
  for (const auto& reply : world.run(process("operator"), gather(env, std::move(requesters)))) {
    EXPECT_TRUE(reply || reply.error().code() == Code::kBusy);
    if (reply) bytes += static_cast<double>(reply->ByteSizeLong());
  }
  EXPECT_LT(world.now() - began, 3s);
  EXPECT_NEAR(bytes / in_seconds(world.now() - began) / kMiB, 12, 1);
}

using Differences = Site;

TEST_F(Differences, AProcessWithARecentListOfNodesIsSentUsageAndThoseThatChanged) {
  start(1, 12, 1);
  world.run_for(5s);
  pb::Pulse pulse;
  pulse.set_want_view(true);
  const pb::PulseReply first = ask(cluster::kPulse, pulse);
  pulse.set_nodes_tag(first.nodes_tag());
  for (auto& [name, node] : nodes) node.used_bytes = node.id * kGiB;
  process("n3").kill();
  world.run_for(5s);

  pb::Pulse newcomer = pulse;
  newcomer.clear_nodes_tag();
  const pb::PulseReply whole = ask(cluster::kPulse, newcomer);
  ASSERT_EQ(whole.view().nodes_size(), 12);
  const pb::PulseReply changes = ask(cluster::kPulse, pulse);
  ASSERT_EQ(changes.view().nodes_size(), 1);
  EXPECT_EQ(changes.view().nodes(0).node().name(), "n3");

  const pb::ClusterView& followed = hosts["h0"].uplink->directory().view();
  ASSERT_EQ(followed.nodes_size(), 12);
  for (int i = 0; i < 12; ++i) {
    EXPECT_EQ(followed.nodes(i).SerializeAsString(), whole.view().nodes(i).SerializeAsString());
  }
  start_node("n12", "n12");
  world.run_for(1s);
  EXPECT_EQ(ask(cluster::kPulse, pulse).view().nodes_size(), 13);
}

TEST_F(Differences, AManagerNoticesARemovalThatComesWithAnArrival) {
  start(2, 3, 3);
  pb::Host arrival;
  arrival.set_name("new");
  process("h1").kill();
  meta::Transaction transaction({process("operator").env(), store});
  transaction.erase(meta::hosts() / "h1");
  transaction.put(meta::hosts() / "new", arrival);
  world.run(process("operator"), transaction.commit());
  const pb::ClusterStatus status = ask(admin::kStatus);
  std::string names;
  for (const pb::HostStatus& host : status.hosts()) names += host.name() + " ";
  EXPECT_EQ(names, "h0 h2 new ");
}

}  // namespace
}  // namespace millpond::manager
