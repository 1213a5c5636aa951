// The same cluster, once it serves, for tests of tenants' keys.
#pragma once

#include "protocol/keys/table.h"
#include "sim/cluster/key_replacement.h"
#include "unit/keys/key_service_test.h"

namespace millpond::keys {

class KeyTableTest : public KeyServiceTest {
 protected:
  void SetUp() override { world.run_for(5s); }

  Task<Result<pb::TenantNumbers>> making(size_t manager) {
    return attempt(stage.network.peer(address_of(manager)).call(kMakeKeyForPeer, {}, 20s));
  }
  uint32_t make(size_t manager = 0) {
    return unwrap(world.run(stage.process, making(manager))).numbers(0);
  }
  // Empty if it is refused.
  std::string secret_of(uint32_t tenant, size_t manager = 0) {
    return ask(manager, tenant).value_or(pb::DerivedKey()).secret();
  }
  Result<pb::KeyTableCopy> offer(size_t node, const Table& entries = {}) {
    const pb::Node record = cluster.store().records(meta::nodes())[node];
    pb::KeyTableOffer request;
    request.set_node(record.id());
    request.set_entries(std::string(entries.bytes()));
    request.set_wants_entries(true);
    std::ignore = call(record.pool_address(), kOfferKeystore, {});
    return call(record.pool_address(), kMergeKeyTable, request);
  }
  Table table_on(size_t node) { return Table::parse(bytes_in(unwrap(offer(node)).entries())); }
  ptrdiff_t drives_with(const Wrapped& wrapped) const {
    return std::ranges::count_if(nodes, [&](const Member* node) {
      std::string all;
      for (const auto& [index, block] : node->pool().save().blocks) all += block.text();
      return all.contains(Bytes::copy(wrapped).text());
    });
  }
  static void wipe(Member& node) {
    node.process.kill();
    node.damaged = true;
    for (sim::Drive* file : node.files()) file->wipe();
  }
  void give_second_key() {
    for (Member* manager : managers) sim::give_second_master_key(*manager);
  }
  void restart_with_only(const Secret& key) {
    cut_power();
    give_managers(key);
    for (Member* manager : managers) manager->former_master_key.reset();
    start(cluster.members());
  }
};

}  // namespace millpond::keys
