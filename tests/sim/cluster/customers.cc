#include "sim/cluster/customers.h"

#include "protocol/admin/tenants.h"
#include "protocol/meta/tenants.h"
#include "protocol/packing/key.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::sim {
namespace {

constexpr const char* kCustomer = "acme";
constexpr uint64_t kQuotaBytes = 64 * kMiB;
constexpr uint64_t kQuotaDisks = 40;
constexpr int kRequesters = 4;

bool has_customer(Stage& stage) { return !stage.cluster.store().records(meta::tenants()).empty(); }

std::vector<pb::Disk> customers_disks(Stage& stage) {
  std::vector<pb::Disk> disks = stage.cluster.store().records(meta::disks());
  std::erase_if(disks,
                [](const pb::Disk& disk) { return packing::customer_of(disk.tenant()) == 0; });
  return disks;
}

void require_within_quota(Stage& stage) {
  const std::vector<pb::Disk> disks = customers_disks(stage);
  uint64_t bytes = 0;
  for (const pb::Disk& disk : disks) bytes += disk.size();
  if (bytes <= kQuotaBytes && disks.size() <= kQuotaDisks) return;
  throw Error(Code::kDamaged, "a tenant is over its quota, with {} bytes in {} disks", bytes,
              disks.size());
}

template <class Request, class Reply>
Task<> ask_for(Stage& stage, admin::Client& client, rpc::Method<Request, Reply> method) {
  Random& random = stage.random;
  const auto any_disk = [&] { return fmt::format("{}:d{}", kCustomer, random.below(5)); };
  Request request;
  if constexpr (requires { request.name(); }) request.set_name(any_disk());
  if constexpr (requires { request.names(); }) request.add_names(any_disk());
  if constexpr (requires { request.snapshot(); }) request.set_snapshot(any_disk() + "@s");
  if constexpr (requires { request.size(); })
    request.set_size(random.one_of({1, 1, 12, 30}) * kMiB);
  if constexpr (requires { request.count(); }) request.set_count(random.one_of({0, 0, 3, 35}));
  if constexpr (std::same_as<Request, pb::ResetRequest>) request.set_force(true);
  if constexpr (std::same_as<Request, pb::RemoveRequest>) {
    for (const pb::Disk& disk : customers_disks(stage)) {
      if (disk.name().contains('-')) request.add_names(disk.name());
    }
    if (method.id == admin::kRemoveSnapshots.id) *request.mutable_names(0) += "@s";
  }
  const Result<Reply> reply = co_await attempt(client.call(method, std::move(request)));
  if (!reply && reply.error().code() == Code::kOverQuota) probe("sim.over_quota");
}

// Each keeps to one manager, so that managers race too.
Task<> keep_asking(Stage& stage, std::string manager) {
  admin::Client client(stage.network, {std::move(manager)}, 2s);
  const auto command = [&](auto method) {
    return std::function<Task<>()>([&, method] { return ask_for(stage, client, method); });
  };
  const std::vector commands{command(admin::kCreateDisk),  command(admin::kCreateSnapshot),
                             command(admin::kClone),       command(admin::kResize),
                             command(admin::kRollback),    command(admin::kReset),
                             command(admin::kRemoveDisks), command(admin::kRemoveSnapshots)};
  while (!stage.calm) {
    co_await stage.random.pick(commands)();
    require_within_quota(stage);
    co_await stage.idle(50ms);
  }
}

Task<> empty_customer(Stage& stage) {
  pb::RemoveRequest disks;
  pb::RemoveRequest snapshots;
  for (const pb::Disk& disk : customers_disks(stage)) {
    disks.add_names(disk.name());
    snapshots.add_names(disk.name() + "@s");
  }
  co_await stage.admin.call(admin::kRemoveSnapshots, snapshots);
  admin::require_success(co_await stage.admin.call(admin::kRemoveDisks, disks));
}

}  // namespace

Task<> race_for_quota(Stage& stage) {
  pb::TenantRequest request;
  request.set_name(kCustomer);
  request.mutable_quota()->set_bytes(kQuotaBytes);
  request.mutable_quota()->set_disks(kQuotaDisks);
  while (!stage.calm && !has_customer(stage)) {
    co_await attempt(stage.admin.call(admin::kCreateTenant, request));
    co_await stage.idle(50ms);
  }
  const std::vector<std::string> managers = stage.cluster.manager_addresses();
  std::vector<Task<>> requesters;
  requesters.reserve(kRequesters);
  for (int i = 0; i < kRequesters; ++i)
    requesters.push_back(keep_asking(stage, managers[i % managers.size()]));
  co_await run_all(stage.env, std::move(requesters));
}

Task<> dismiss_customer(Stage& stage) {
  if (!has_customer(stage)) co_return;
  require_within_quota(stage);
  co_await empty_customer(stage);
  pb::CreateDiskRequest whole;
  whole.set_name(meta::full_name(kCustomer, "whole"));
  whole.set_size(kQuotaBytes);
  co_await stage.admin.call(admin::kCreateDisk, whole);
  co_await empty_customer(stage);
  pb::RemoveTenantRequest removal;
  removal.set_name(kCustomer);
  co_await stage.admin.call(admin::kRemoveTenant, removal);
}

}  // namespace millpond::sim
