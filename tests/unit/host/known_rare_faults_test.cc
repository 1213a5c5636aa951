// Open bugs that take two troubles at once. The last line of each test states what should hold.
#include "protocol/control/host_methods.h"
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"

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

class KnownAbsenceFaults : public ClientsSite {
 protected:
  KnownAbsenceFaults() : ClientsSite(/*open_by_name=*/false) {}
};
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

class KnownTrimFaults : public Site {
 protected:
  KnownTrimFaults() : Site(32 * kMiB) {}

  uint64_t used_at_rest() {
    world.run_for(3min);
    return command(admin::kStatus, {}).pool().used_bytes();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownTrimFaults, testing::Values(1));

// Each trim frees two blocks that compress to almost nothing, and stores its two ends anew.
TEST_P(KnownTrimFaults, LongUnalignedTrimsTakeNoRoomPastTheReserve) {
  constexpr uint32_t kStep = 128;
  constexpr uint64_t kTrimmed = 1024;
  create("big", 1 << 20);
  const auto big = open(0, "big");
  uint64_t end = 0;
  for (; end < 4096; end += kStep) ASSERT_TRUE(big->succeeds(big->send_write(end, 1, kStep)));
  snapshot("big@s");
  for (uint64_t at = 0; at < kTrimmed; at += kStep) {
    big->write_bytes((at + 1) * kBlockBytes, Bytes::copy(std::string(2 * kBlockBytes, 'x')));
  }
  for (uint64_t last = 0; std::exchange(last, end) != end; world.run_for(20s)) {
    while (big->succeeds(big->send_write(end, 1, 64))) end += 64;
  }
  for (uint64_t at = kTrimmed; big->succeeds(big->send_trim(at * kBlockBytes + 512, 512));) {
    ASSERT_LT(++at, 4096) << "the reserve should run out";
  }

  const uint64_t before = used_at_rest();
  for (uint64_t at = 0; at < kTrimmed; at += kStep) {
    const auto trim = big->send_trim(at * kBlockBytes + 512, (kStep - 1) * kBlockBytes);
    std::ignore = big->succeeds(trim, 10min);
  }
  const uint64_t used = used_at_rest();
  expect_to_fail("they free as much as they take", used <= before);
}

}  // namespace
}  // namespace millpond::host
