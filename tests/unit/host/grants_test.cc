// What an owner needs to write reaches it, however it learns that it has a disk.
#include "protocol/cluster/methods.h"
#include "protocol/meta/keys.h"
#include "protocol/pool/protocol.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class OwnersGrants : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, OwnersGrants, testing::Values(1));

// A host whose claim was in doubt finds out by reading, and may have had no other answer.
TEST_P(OwnersGrants, ComeWithAReadOfTheDisksRecord) {
  cluster.handshake().credentials["twin"] = cluster.handshake().credentials.at("host0");
  sim::Process& twin = world.process("twin");
  const sim::OpenHandshake handshake{cluster.handshake(), "twin"};
  rpc::Network network{twin.env(), handshake};
  pb::ReadRequest request;
  request.add_ranges()->set_begin((meta::disks() / record().id()).text);
  world.run(twin, network.peer(cluster.manager_addresses()[0]).call(cluster::kRead, request, 5s));

  const pb::Layer layer = cluster.store().records(meta::layers()).at(0);
  ASSERT_GT(layer.term(), 1);
  const rpc::Right needed = pool::right_to({layer.id(), layer.term()});
  EXPECT_EQ(handshake.trust().find(needed.name()).value_or(rpc::Grant()).right.term, needed.term);
}

}  // namespace
}  // namespace millpond::host
