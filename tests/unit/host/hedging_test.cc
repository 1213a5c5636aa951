// When a write goes to the spare log, and when it must not.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using Hedging = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, Hedging, kSeeds);

TEST_P(Hedging, AddsNoLoadWhileEveryLogIsSlow) {
  client->write(0, 1);
  delay_writes(first->log(), 300ms);
  delay_writes(second->log(), 400ms);
  delay_writes(spare->log(), 400ms);
  const ProbeCount hedges("appender.hedged");
  client->write(1, 2);
  EXPECT_EQ(hedges(), 0U);
}

TEST_P(Hedging, PassesAFrozenNodeOnceItsSlowPartnerHasAnswered) {
  client->write(0, 1);
  delay_writes(first->log(), 100ms);
  second->process.pause();
  EXPECT_TRUE(client->succeeds(client->send_write(1, 2), 300ms));
}

TEST_P(Hedging, AReadStopsWaitingForTheLogsOnceItsBlockIsInThePool) {
  client->write(0, 1);
  client->write(1, 2);
  delay_destage(200ms);
  attach(1, true);
  const std::unique_ptr<Client> successor = open(1);
  world.run_for(50ms);
  for (const sim::Member* node : nodes()) node->log().read_latency = {2500ms, 2500ms};
  const ProbeCount overtaken("disk.log_read_overtaken");
  EXPECT_TRUE(successor->succeeds(successor->send_read(0), 2s));
  EXPECT_GT(overtaken(), 0U);
}

}  // namespace
}  // namespace millpond::host
