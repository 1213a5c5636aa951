// Nodes that lose their pool, or are given up.
#include "sim/cluster/audit.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class LostNodes : public Site {
 protected:
  std::optional<Code> refusal_to_remove(const sim::Member& node) {
    pb::MemberRequest request;
    request.set_name(node.name());
    const auto reply = try_command(admin::kRemoveNode, request);
    return reply ? std::nullopt : std::optional(reply.error().code());
  }

  // Leaves one block in the pool, and no epoch.
  void write_and_detach() {
    client->write(0, 1);
    client.reset();
    pb::DetachRequest request;
    request.add_names("d");
    admin::require_success(command(admin::kDetach, request));
  }

  void wipe_pool(sim::Member& node) {
    restart(node, [&] { node.pool().wipe(); });
  }
  void await_health() { world.run(stage.process, sim::await_health(stage)); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostNodes, kSeeds);

TEST_P(LostNodes, OneIsRemovedIfItsPartnersAnswer) {
  write_and_detach();
  first->process.kill();
  world.run_for(3s);
  EXPECT_EQ(refusal_to_remove(*first), std::nullopt);
}

TEST_P(LostNodes, NoneIsRemovedJustAfterAPartnerDied) {
  write_and_detach();
  first->process.kill();
  world.run_for(3s);
  second->process.cut_power();
  EXPECT_EQ(refusal_to_remove(*first), Code::kBusy);
}

TEST_P(LostNodes, NoneIsRemovedJustAfterAPartnerCameBackOnAnOldPool) {
  const sim::Drive::Image old = second->pool().save();
  write_and_detach();
  first->process.kill();
  world.run_for(3s);
  wires.cut_one_way(manager(), second->process);
  restart(*second, [&] { second->pool().restore(old); });
  EXPECT_EQ(refusal_to_remove(*first), Code::kBusy);
}

TEST_P(LostNodes, NoneIsRemovedWhileAPartnersLogMayBeOld) {
  const sim::Drive::Image old = second->log().save();
  client->write(0, 1);
  // No host is left to replace the epoch, while the pools are compared as usual.
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  restart(*second, [&] { second->log().restore(old); });
  world.run_for(10s);
  first->process.kill();
  world.run_for(3s);
  EXPECT_EQ(refusal_to_remove(*first), Code::kBusy);
}

TEST_P(LostNodes, ABlankPoolIsFilledAgain) {
  write_and_detach();
  for (sim::Member* node : nodes()) {
    wipe_pool(*node);
    world.run_for(3s);
    await_health();
  }
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(LostNodes, TheLogOutlivesThePool) {
  const sim::Drive::Image empty = second->log().save();
  client->write(0, 1);
  host(0).kill();
  restart(*second, [&] { second->log().restore(empty); });
  wipe_pool(*first);
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(LostNodes, BlankPoolsDoNotVouchForEachOther) {
  write_and_detach();
  std::vector<sim::Drive::Image> unmounted;
  for (sim::Member* node : nodes()) unmounted.push_back(node->pool().save());
  for (sim::Member* node : nodes()) wipe_pool(*node);
  world.run_for(30s);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "unavailable");
  for (size_t i = 0; i < unmounted.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->pool().restore(unmounted[i]); });
  }
  await_health();
  EXPECT_EQ(open(1)->read(0), 1);
}

}  // namespace
}  // namespace millpond::host
