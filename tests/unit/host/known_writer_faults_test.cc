// Open bugs in how a client becomes a disk's writer. The last line of each test states what should
// hold.
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownWriterFaults : public ClientsSite {
 protected:
  KnownWriterFaults() { stop_vm(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownWriterFaults, testing::Values(1));

TEST_P(KnownWriterFaults, AToolsFirstWriteBesideAnIdleAttachmentNeedsNoManager) {
  name_for(pb::Attachment::TOOL, 0);
  const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  manager().pause();
  const Client::Ticket write = tool->send_write(0, 3);
  const bool is_answered = tool->succeeds(write, 2s);
  manager().resume();
  ASSERT_TRUE(is_answered || tool->succeeds(write));
  expect_to_fail("it is answered meanwhile", is_answered);
}

// What a cure must keep.
TEST_P(KnownWriterFaults, ThatWriteEndsTheAttachmentThoughItsHostThenDies) {
  const std::string earlier = name_for(pb::Attachment::TOOL, 0);
  Process program = start();
  const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), program->name());
  tool->write(0, 3);
  host(0).kill();
  program.reset();
  restart_host(0, 10s);
  name_for(pb::Attachment::TOOL, 1);
  EXPECT_FALSE(try_open(0, earlier, newcomer()));
}

}  // namespace
}  // namespace millpond::host
