// The real roles in a simulated cluster, with three managers and four nodes.
#pragma once

#include <gmock/gmock.h>

#include "protocol/cluster/methods.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/methods.h"
#include "protocol/keys/names.h"
#include "sim/cluster/stage.h"
#include "unit/keys/plan.h"

namespace millpond::keys {

using sim::Member;
using sim::Role;
using testing::HasSubstr;

class KeyServiceTest : public testing::TestWithParam<int> {
 protected:
  static constexpr Secret kOtherMaster{9};

  template <class Request, class Reply>
  Result<Reply> call(const std::string& address, rpc::Method<Request, Reply> method,
                     Request request) {
    return world.run(stage.process,
                     attempt(stage.network.peer(address).call(method, std::move(request), 20s)));
  }
  Result<pb::DerivedKey> ask(size_t manager, uint32_t tenant = 0) {
    pb::KeyNames names;
    *names.add_names() = stored({.owner = 5, .tenant = tenant});
    const auto reply = call(address_of(manager), cluster::kDeriveKeys, names);
    if (!reply) return std::unexpected(reply.error());
    return reply->keys(0);
  }
  bool gives_the_key(size_t manager) {
    const auto key = ask(manager);
    return key && key->secret() == derive_key(tenant_key, stored({.owner = 5})).secret();
  }
  std::string address_of(size_t manager) const { return cluster.manager_addresses()[manager]; }
  // As an operator does if too few nodes can confirm it.
  void trust_metadata(size_t manager) {
    world.run_for(1s);
    unwrap(call(address_of(manager), admin::kTrustMetadata, {}));
  }
  pb::ClusterStatus status(size_t manager = 0) {
    return unwrap(call(address_of(manager), admin::kStatus, {}));
  }

  static bool holds(const Member& node, const std::string& bytes, uint64_t home = 0) {
    return node.pool().peek(home * kBlockBytes, kBlockBytes).text().contains(bytes);
  }
  ptrdiff_t holders() const {
    return std::ranges::count_if(nodes, [&](const Member* node) { return holds(*node, keystore); });
  }
  void give_managers(std::optional<Secret> key) {
    for (Member* manager : managers) manager->master_key = key;
  }
  void cut_power() {
    for (Member* member : cluster.members()) member->process.cut_power();
  }
  void start(const std::vector<Member*>& members, Duration wait = 5s) {
    for (Member* member : members) cluster.start(*member);
    world.run_for(wait);
    // The first call finds that its connection broke with the power.
    for (Member* member : members) {
      if (member->role == Role::kManager) {
        std::ignore = call(sim::Cluster::address_of(member->name()), admin::kHello, {});
      }
    }
  }
  pb::Cluster record() const {
    return cluster.store().records(meta::Prefix<pb::Cluster>{meta::cluster_key().text}).front();
  }
  void forget_keystore() {
    pb::Cluster changed = record();
    changed.clear_keystore();
    put_record(changed);
  }
  void put_record(const pb::Cluster& changed) {
    pb::CommitRequest request;
    request.add_puts()->set_key(meta::cluster_key().text);
    request.mutable_puts(0)->set_value(meta::encode_value(1, changed));
    cluster.store().commit_now(request);
  }

  sim::World world{static_cast<uint64_t>(GetParam())};
  const sim::Plan plan = make_plan(/*nodes=*/4, /*managers=*/3);
  sim::Stage stage{world, plan};
  sim::Cluster& cluster = stage.cluster;
  const std::vector<Member*> managers = cluster.members(Role::kManager);
  const std::vector<Member*> nodes = cluster.members(Role::kNode);
  const Secret master = *managers[0]->master_key;
  const std::string keystore = first_keystore(master);
  const Secret tenant_key = unwrap_keys(master, keystore).at(0);
};

}  // namespace millpond::keys
