// Open bugs in who may use a disk. The last line of each test states what should hold.
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownFaultsByName : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaultsByName, testing::Values(1));

TEST_P(KnownFaultsByName, AReaderDoesNotReconnectToAnotherSnapshot) {
  const ProcessName reader = newcomer();
  ASSERT_EQ(open(0, "d@s", reader)->read(0), 1);
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
  snapshot("d@s");
  const auto again = try_open(0, "d@s", reader);
  expect_to_fail("it is refused, or reads as before", !again || again->read(0) == 1);
}

}  // namespace
}  // namespace millpond::host
