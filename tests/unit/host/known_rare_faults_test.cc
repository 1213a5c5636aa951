// Two troubles at once.
#include "protocol/control/host_methods.h"
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class KnownStorageFaults : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownStorageFaults, testing::Values(1));

TEST_P(KnownStorageFaults, ACopyIsMendedThoughItsFileSystemHasJustFilled) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, kDiskBlocks)));
  const Bytes stored = as_stored(0, client->read_bytes(0));
  client.reset();
  detach();
  world.run_for(10s);
  const auto place = [&](const sim::Member* node) {
    return node->pool().peek(0, 16 * kMiB).text().find(stored.text());
  };
  sim::Member* holder = place(first) == std::string::npos ? second : first;
  ASSERT_NE(place(holder), std::string::npos);
  holder->pool().flip_bit(place(holder));
  for (sim::Member* node : nodes()) restart(*node);
  world.run_for(5s);
  for (const sim::Member* node : nodes()) node->pool().full = true;
  const pb::CheckReport report = unwrap(try_command(admin::kCheck, {}));
  EXPECT_EQ(report.mended(), 1);
}

TEST_P(KnownStorageFaults, ACheckShouldFindADamagedCopyOfTheMetadata) {
  create("early");
  create("later");  // damage to the last change would pass for a torn write
  world.run_for(5s);
  const auto place = [](const sim::Member* node) {
    return node->pool().peek(0, 16 * kMiB).text().find("early");
  };
  sim::Member* holder = place(first) == std::string::npos ? second : first;
  ASSERT_NE(place(holder), std::string::npos);
  holder->pool().flip_bit(place(holder));

  const ProbeCount found{"history.damaged"};
  command(admin::kCheck, {});
  const bool by_check = found() > 0;
  restart(*holder);
  ASSERT_TRUE(eventually([&] { return found() > 0; }));
  expect_to_fail("a check reads the nodes' copies of the metadata", by_check);
}

class KnownAbsenceFaults : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownAbsenceFaults, testing::Values(1));

// `host ls` calls a draining host drained once it has neither disks nor clients.
TEST_P(KnownAbsenceFaults, AHostIsNotListedAsDrainedWhileAnIdleVmNeedsIt) {
  restart_host(0, 10s);
  pb::MemberRequest drain;
  drain.set_name(host(0).name());
  ASSERT_THAT(command(admin::kDrainHost, drain).DebugString(), HasSubstr("in use on host0"));
  const pb::HostStatus listed = command(admin::kStatus, {}).hosts(0);
  ASSERT_TRUE(listed.draining());
  EXPECT_TRUE(listed.has_clients());
}

TEST_P(KnownAbsenceFaults, ADetachIsRefusedWhileAToolWaitsForItsHost) {
  stop_vm();
  const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  tool->write(0, 3);
  host(0).pause();
  world.run_for(10s);
  ASSERT_TRUE(tool->is_open());
  EXPECT_THAT(run(admin::kDetach), HasSubstr("--force"));
}

}  // namespace
}  // namespace millpond::host
