// Faults that take both copies of a write. None can be survived, and none may go unreported.
#include <gmock/gmock.h>

#include "protocol/cluster/figures.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::Contains;
using testing::HasSubstr;

class BothCopies : public Site {
 protected:
  using Logs = std::vector<sim::Drive::Image>;

  // Every node and host stops at once, and starts again.
  void crash(const std::function<void()>& meanwhile) {
    std::vector<sim::Member*> members = cluster.members(sim::Role::kHost);
    std::ranges::copy(nodes(), back_inserter(members));
    for (sim::Member* member : members) member->process.kill();
    client.reset();
    meanwhile();
    for (sim::Member* member : members) cluster.start(*member);
    world.run_for(10s);
  }
  // The first nodes start again on `logs`, which become those that they had.
  void swap_logs(Logs& logs) {
    crash([&] {
      for (size_t i = 0; i < logs.size(); ++i) {
        sim::Drive& drive = nodes()[i]->log();
        drive.restore(std::exchange(logs[i], drive.save()));
      }
    });
  }
  // An operator takes the logs for lost. Returns the new ones, which the mount has hidden.
  Logs write_before_the_mount(size_t late_nodes) {
    client->write(0, 1);
    put_away();
    Logs logs(late_nodes);
    swap_logs(logs);
    client = open(0);
    client->write(0, 2);
    swap_logs(logs);
    return logs;
  }
  void put_away() {
    client.reset();
    detach(/*force=*/true);
    world.run_for(20s);
  }

  // Whether the drive's first bytes had the block.
  static bool rot(sim::Drive& drive, uint64_t within, const Bytes& block) {
    const size_t at = drive.peek(0, within).text().find(block.text().substr(0, kSectorBytes));
    if (at != std::string::npos) drive.flip_bit(at + 100);
    return at != std::string::npos;
  }
  // The last write's copy on `first` rots, and the other is lost with the host.
  void lose_the_last_write(Duration after) {
    client->write(0, 1);
    client->write(0, 2);
    const Bytes block = as_stored(0, client->read_bytes(0));
    world.run_for(after);
    second->damaged = true;
    crash([&] {
      ASSERT_TRUE(rot(first->log(), plan.log_bytes, block));
      second->log().wipe();
      second->pool().wipe();
    });
  }

  // The metadata is away from before a last write until the logs have been put back or lost.
  void go_back_without_the_metadata(Duration after, bool is_partner_lost) {
    client->write(0, 1);
    const Logs old{first->log().save(), second->log().save()};
    manager().kill();
    client->write(0, 2);
    world.run_for(after);
    second->damaged = true;
    crash([&] {
      first->log().restore(old[0]);
      second->log().restore(is_partner_lost ? sim::Drive::Image() : old[1]);
      if (is_partner_lost) second->pool().wipe();
      cluster.start(*cluster.members(sim::Role::kManager)[0]);
    });
  }

  bool is_down_for_a_loss() {
    return !try_open(1) && !record().loss().empty() &&
           command(admin::kStatus, {}).health() == "unavailable";
  }
  bool is_named_as_doubtful() {
    return command(admin::kStatus, {}).DebugString().contains("may be missing from disk d");
  }
  bool reads_or_reports(int value) { return is_down_for_a_loss() || open(1)->read(0) == value; }
  void expect_errors_and_an_alarm(const std::string& disk) {
    world.run_for(1min);
    const pb::ClusterStatus status = command(admin::kStatus, {});
    EXPECT_NE(status.health(), "ok");
    EXPECT_THAT(status.DebugString(),
                testing::AnyOf(HasSubstr("no copy left"), HasSubstr(disk + " has lost data")));
    EXPECT_THAT(unwrap(try_command(admin::kCheck, {})).faults(),
                Contains(testing::MatchesRegex("disk " + disk + " .*, first at byte 0")));
    client = open(1, disk);
    const Duration start = world.now();
    EXPECT_FALSE(client->succeeds(client->send_read(0), 2min));
    EXPECT_TRUE(client->is_open() && world.now() < start + 2min) << "the answer is an error";
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, BothCopies, kSeeds);

TEST_P(BothCopies, WritesThatAMountHidesKeepTheDiskDownUntilTheyAreBack) {
  Logs logs = write_before_the_mount(3);
  ASSERT_TRUE(is_down_for_a_loss());

  swap_logs(logs);
  ASSERT_TRUE(eventually([&] { return record().loss().empty(); }, 1min));
  put_away();
  swap_logs(logs);
  EXPECT_EQ(open(1)->read(0), 2);
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(BothCopies, AMountUnderARunningHostGivesNoOldBytes) {
  client->write(0, 1);
  put_away();
  Logs logs(3);
  swap_logs(logs);
  client = open(0);
  client->write(0, 2);
  for (size_t i = 0; i < logs.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(logs[i]); });
  }
  world.run_for(30s);
  crash([] {});
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(BothCopies, OneLateMountHidesNothing) {
  write_before_the_mount(1);
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(BothCopies, LogsThatAreReplacedAfterAKillAreReported) {
  snapshot("d@gold");
  make_clone("d@gold", "c");
  client = open(0, "c");
  const ProbeCount scattered("poolstore.scattered");
  for (uint64_t block = 0; block < 64; ++block) client->write(3 * block, 1);
  client->say_goodbye();
  pb::DetachRequest request;
  request.add_names("c");
  admin::require_success(command(admin::kDetach, request));
  ASSERT_EQ(scattered(), 2) << "the pools have left the blocks in the logs";
  Logs blank(3);
  swap_logs(blank);
  expect_errors_and_an_alarm("c");
}

TEST_P(BothCopies, UnreadRotAndALostPartnerAreReported) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
  const Bytes block = as_stored(0, client->read_bytes(0));
  put_away();
  crash([&] {
    int copies = 0;
    for (sim::Member* node : nodes()) {
      if (!rot(node->pool(), 16 * kMiB, block) || ++copies == 1) continue;
      node->damaged = true;
      node->log().wipe();
      node->pool().wipe();
    }
    ASSERT_EQ(copies, 2);
  });
  expect_errors_and_an_alarm("d");
}

TEST_P(BothCopies, RotInALastWriteIsReportedAfterAPause) {
  lose_the_last_write(150ms);
  EXPECT_TRUE(is_down_for_a_loss());
}

TEST_P(BothCopies, LogsThatArePutBackAreReportedUntilTheRealOnesReturn) {
  client->write(0, 1);
  Logs logs{first->log().save(), second->log().save(), spare->log().save()};
  client->write(0, 2);
  world.run_for(600ms);
  swap_logs(logs);
  ASSERT_TRUE(is_down_for_a_loss());
  crash([] {});
  ASSERT_TRUE(is_down_for_a_loss());
  swap_logs(logs);
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(BothCopies, SoTheyAreAsSoonAmongFiftyHosts) {
  while (cluster.members(sim::Role::kHost).size() < 50) cluster.add(sim::Role::kHost);
  world.run_for(3s + GetParam() * 800ms);
  client->write(0, 1);
  Logs logs{first->log().save(), second->log().save(), spare->log().save()};
  client->write(0, 2);
  world.run_for(600ms);
  swap_logs(logs);
  EXPECT_TRUE(is_down_for_a_loss());
}

TEST_P(BothCopies, ALossThatOnlyAMarkShowsCanBeAccepted) {
  client->write(0, 1);
  Logs old{first->log().save(), second->log().save()};
  client->write(0, 2);
  world.run_for(600ms);
  swap_logs(old);
  ASSERT_TRUE(is_down_for_a_loss());
  accept_loss();
  const sim::Program fresh(wires);
  EXPECT_EQ(open_as_tool(1, "d", fresh.name())->read(0), 1);
  crash([] {});
  EXPECT_EQ(open_as_tool(1, "d", fresh.name())->read(0), 1) << "the mark has ended with its epoch";
}

TEST_P(BothCopies, NodesWaitForALateMountAndSoItHidesNoWrite) {
  client->write(0, 1);
  put_away();
  Logs logs(3);
  for (sim::Member* node : nodes()) stage.log_replacer.left_waiting.insert(node);
  swap_logs(logs);
  EXPECT_THAT(command(admin::kStatus, {}).DebugString(),
              HasSubstr("millpond node replace " + first->name()));
  EXPECT_FALSE(try_open(0));
  for (size_t i = 0; i < logs.size(); ++i) {
    sim::Drive& log = nodes()[i]->log();
    EXPECT_EQ(log.allocated_bytes(), 0U);
    ASSERT_TRUE(eventually([&] { return !log.is_open(); }));
    log.restore(logs[i]);
  }
  open(0)->write(1, 2);
  crash([] {});
  client = open(1);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 2);
}

TEST_P(BothCopies, AnOperatorsWordReplacesOneLog) {
  stage.log_replacer.left_waiting.insert(first);
  const auto replace_log = [&](bool cancel) {
    pb::MemberRequest request;
    request.set_name(first->name());
    request.set_cancel(cancel);
    command(admin::kReplaceLog, request);
  };
  const auto is_formatted = [&] {
    world.run_for(10s);
    return first->log().allocated_bytes() > 0;
  };
  const auto erase = [&] { restart(*first, [&] { first->log().wipe(); }); };
  replace_log(false);
  replace_log(true);
  erase();
  EXPECT_FALSE(is_formatted());
  replace_log(false);
  EXPECT_TRUE(is_formatted());
  erase();
  EXPECT_FALSE(is_formatted());
}

TEST_P(BothCopies, AnOperatorsWordShowsInTheStatusAndLapsesWhileTheNodeRuns) {
  stage.log_replacer.left_waiting.insert(first);
  pb::MemberRequest request;
  request.set_name(first->name());
  const auto is_shown = [&] {
    return command(admin::kStatus, {}).DebugString().contains("may format a blank log");
  };
  command(admin::kReplaceLog, request);
  world.run_for(9min);
  EXPECT_TRUE(is_shown());
  world.run_for(2min);
  EXPECT_FALSE(is_shown());
  restart(*first, [&] { first->log().wipe(); });
  world.run_for(10s);
  EXPECT_EQ(first->log().allocated_bytes(), 0);
}

TEST_P(BothCopies, AnOperatorsWordLapsesThoughTheManagerKeepsRestarting) {
  pb::MemberRequest request;
  request.set_name(first->name());
  command(admin::kReplaceLog, request);
  for (const bool holds : {true, true, false}) {
    world.run_for(4min);
    restart(*cluster.members(sim::Role::kManager)[0]);
    world.run_for(10s);
    EXPECT_EQ(command(admin::kStatus, {}).DebugString().contains("may format a blank log"), holds);
  }
}

TEST_P(BothCopies, RotInALastWriteIsReportedAfterACrashAtOnce) {
  lose_the_last_write(0ms);
  EXPECT_EQ(open(1)->read(0), 1);
  crash([] {});
  EXPECT_TRUE(is_named_as_doubtful());
  accept_loss();
  EXPECT_FALSE(is_named_as_doubtful());
  open(1)->write(0, 3);
  crash([] {});
  EXPECT_FALSE(is_named_as_doubtful());
}

TEST_P(BothCopies, APowerCutThatTearsBothCopiesRaisesNoDoubt) {
  client->write(0, 1);
  client->write(0, 2);
  const Bytes block = as_stored(0, client->read_bytes(0));
  crash([&] {
    for (sim::Member* node : {first, second}) ASSERT_TRUE(rot(node->log(), plan.log_bytes, block));
  });
  EXPECT_EQ(open(1)->read(0), 1);
  EXPECT_FALSE(is_named_as_doubtful());
}

TEST_P(BothCopies, LogsThatArePutBackToBeforeALastWriteAreReported) {
  go_back_without_the_metadata(300ms, /*is_partner_lost=*/false);
  EXPECT_TRUE(is_down_for_a_loss());
}

TEST_P(BothCopies, ALogThatIsPutBackToBeforeALastWriteAndALostPartnerAreReported) {
  go_back_without_the_metadata(300ms, /*is_partner_lost=*/true);
  EXPECT_TRUE(is_down_for_a_loss());
}

// Nobody else has heard of it, so every drive is as if it had never been sent.
TEST_P(BothCopies, AWriteThatIsLostBeforeTheNextRenewalLeavesTheDiskAsItWasBefore) {
  go_back_without_the_metadata(0ms, /*is_partner_lost=*/false);
  EXPECT_TRUE(reads_or_reports(1));
}

TEST_P(BothCopies, AnIdleHostsMarksAreWrittenOnce) {
  const auto written = [&] {
    rpc::Caller& log = stage.network.peer(spare->drives[0].log_address);
    return world.run(stage.process, log.call(cluster::kFigures, {}, 1s))
        .log()
        .device_written_bytes();
  };
  world.run_for(2s);
  const uint64_t before = written();
  client->write(0, 1);
  world.run_for(5s);
  ASSERT_EQ(record().destaged(), 0U);
  EXPECT_EQ(written(), before + kBlockBytes);
}

}  // namespace
}  // namespace millpond::host
