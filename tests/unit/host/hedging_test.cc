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

}  // namespace
}  // namespace millpond::host
