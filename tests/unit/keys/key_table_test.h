// The same cluster, once it serves, for tests of tenants' keys.
#pragma once

#include "protocol/keys/table.h"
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
  // As `key rotate` does on the machine of `manager`.
  Task<Result<pb::MasterKeyCheck>> rotating(size_t manager, const Secret& key, size_t through) {
    Member& own = *managers[manager];
    if (own.master_key != key) own.previous_master_key = std::exchange(own.master_key, key);
    pb::MasterKeyCheck request;
    request.set_master(fingerprint_of(key));
    return attempt(stage.network.peer(address_of(through)).call(kRotateMasterKey, request, 1min));
  }
  Result<pb::MasterKeyCheck> rotate(size_t manager, const Secret& key, size_t through = 0) {
    return world.run(stage.process, rotating(manager, key, through));
  }
  void restart_with_only(const Secret& key) {
    cut_power();
    give_managers(key);
    for (Member* manager : managers) manager->previous_master_key.reset();
    start(cluster.members());
  }
};

}  // namespace millpond::keys
