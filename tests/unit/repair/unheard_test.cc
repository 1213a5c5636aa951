// Groups that were called whole without a node that had more than the others, and that comes back.
#include "node/pool/format.h"
#include "unit/pool/rig.h"

namespace millpond::repair {
namespace {

class Unheard : public testing::Test, protected pool::Rig {
 protected:
  // Leaves `keeper` with the only copy of a segment, and both nodes stopped.
  void write_and_put_partner_back() {
    std::map<const Node*, sim::Drive::Image> old;
    for (const Node& node : nodes) old.emplace(&node, node.drive().save());
    const std::vector<Node*> pair = holders(write(8));
    keeper = pair[0];
    partner = pair[1];
    for (Node* node : pair) node->process.kill();
    partner->drive().restore(old.at(partner));
  }
  void rebuild_without_keeper() {
    write_and_put_partner_back();
    remove(*keeper);
    start(*partner);
    wait_until_whole();
  }
  // The errors are over by its next start.
  void start_with_unreadable_index() {
    write_and_put_partner_back();
    keeper->drive().bad_byte = poolstore::index_block(0, 0) * kBlockBytes;
    start(*keeper);
    start(*partner);
    world.run_for(2min);
    ASSERT_THAT(reports[keeper->id].failure(), testing::HasSubstr("index"));
    keeper->drive().bad_byte = UINT64_MAX;
    restart(*keeper);
  }
  void expect_handed_over() {
    wait_until_whole();
    expect_all_copies();
    wait_until([&] { return used_bytes(*keeper) == 0; });
  }

  Node* keeper = nullptr;
  Node* partner = nullptr;
};

TEST_F(Unheard, ARemovedNodeGivesWhatItsOldPartnerLackedAndThenDropsIt) {
  start_cluster(3);
  rebuild_without_keeper();
  start(*keeper);
  expect_handed_over();
}

TEST_F(Unheard, SoDoesOneThatIsStillAMember) {
  start_cluster(2);
  write_and_put_partner_back();
  remove(*keeper);
  start(*partner);
  world.run_for(30s);
  start(*keeper);
  wait_until_whole();
  expect_all_copies();
}

TEST_F(Unheard, OneKeepsItsCopyUntilItCanBeTaken) {
  start_cluster(3);
  rebuild_without_keeper();
  for (Node* member : holders(committed.back())) member->drive().full = true;
  start(*keeper);
  world.run_for(2min);
  EXPECT_FALSE(assess().whole);
  for (Node& node : nodes) node.drive().full = false;
  wait_until_whole();
  expect_all_copies();
}

TEST_F(Unheard, AFormerMemberKeepsItsCopyWhileNoMemberIsKnownToBeWhole) {
  start_cluster(3);
  const Written written = write(8);
  Node& former = *holders(written)[0];
  former.process.kill();
  wait_until_whole();
  const std::vector<Node*> pair = holders(written);
  pair[0]->process.kill();
  restart(*pair[1]);
  start(former);
  world.run_for(30s);
  EXPECT_GT(used_bytes(former), 0U);
  start(*pair[0]);
  wait_until_whole();
  wait_until([&] { return used_bytes(former) == 0; });
}

TEST_F(Unheard, ANodeThatWasReplacedForItsIndexGivesWhatItDidNotList) {
  start_cluster(3);
  start_with_unreadable_index();
  expect_handed_over();
}

TEST_F(Unheard, ANodeThatCannotReadItsIndexVouchesForNoPartner) {
  start_cluster(2);
  start_with_unreadable_index();
  wait_until_whole();
  expect_all_copies();
}

TEST_F(Unheard, NodesThatComeBackJustAsTheirGroupIsReusedFillItsNewMembers) {
  while (nodes.size() < 4) add_node();
  world.run_for(300ms);
  sim::Process& manager = start_manager();
  wait_until_whole();
  const std::vector<Node*> pair = holders(write(8));
  keeper = pair[0];
  manager.kill();
  for (Node* node : pair) {
    node->process.kill();
    remove(*node);
  }
  world.run_for(1s);
  const pb::ClusterView before_walk = directory.view();
  for (Node* node : pair) start(*node);
  world.run_for(1s);
  world.run(host, reuse_lost_groups(before_walk, {host.env(), store}));
  world.run_for(5s);
  start_manager();
  expect_handed_over();
}

}  // namespace
}  // namespace millpond::repair
