// Erasing a tenant: its disks and its record go, and then its key, from every manager, node and
// host. A record of the former tenant keeps that going until the last of them has been reached.
#pragma once

#include "manager/commands/context.h"
#include "manager/keys/table_copies.h"
#include "protocol/admin/lifecycle.pb.h"
#include "protocol/meta/lifecycle.h"

namespace millpond::manager {

// Answers admin::kEraseTenant.
Task<pb::ErasureReport> remove_and_erase_tenant(Context& context, pb::EraseTenantRequest request);

class Erasures {
 public:
  // `drop` is called with each tenant whose derived keys this manager must forget.
  Erasures(Context& context, Peers& peers, TableCopies& table,
           std::function<Task<>(uint32_t)> drop);

  void route(rpc::Router& router);
  void describe(pb::ClusterStatus& status) const;
  // One try, for tenants that are recorded as to be erased. If it is complete, it records that.
  Task<pb::ErasureReport> pursue(std::vector<pb::FormerTenant> tenants);

 private:
  Task<> run();
  Task<> look();
  Task<pb::TenantNumbers> forget(pb::TenantNumbers tenants);
  Task<bool> try_record(pb::FormerTenant& tenant);

  Context& context_;
  Peers& peers_;
  TableCopies& table_;
  std::function<Task<>(uint32_t)> drop_;
  std::vector<std::string> unfinished_;  // tenants' names
  pb::ErasureReport last_report_;        // on those
  TaskGroup tasks_;
};

}  // namespace millpond::manager
