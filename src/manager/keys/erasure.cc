#include "manager/keys/erasure.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "manager/commands/audited_store.h"
#include "manager/commands/converge.h"
#include "manager/health/problems.h"
#include "protocol/keys/methods.h"
#include "protocol/meta/copied_store.h"

namespace millpond::manager {
namespace {

constexpr Duration kErasureInterval = 5s;
constexpr Duration kErasurePatience = 3s;
constexpr size_t kToldAtOnce = 128;

keys::Table erasures_of(const pb::TenantNumbers& tenants) {
  std::vector<keys::TableEntry> entries;
  for (const uint32_t tenant : tenants.numbers()) {
    if (packing::customer_of(tenant) == packing::kDefaultTenant) continue;
    entries.push_back(keys::TableEntry::erasure(tenant));
  }
  return keys::Table(std::move(entries));
}

Task<> note_unless_told(Env& env, std::string who, Task<pb::TenantNumbers> telling,
                        std::set<std::string>& outstanding) {
  if (!co_await attempt(with_timeout(env, kErasurePatience, std::move(telling)))) {
    outstanding.insert(std::move(who));
  }
}

}  // namespace

Erasures::Erasures(Context& context, Peers& peers, TableCopies& table,
                   std::function<Task<>(uint32_t)> drop)
    : context_(context),
      peers_(peers),
      table_(table),
      drop_(std::move(drop)),
      tasks_(context.env()) {
  tasks_.spawn(run());
}

void Erasures::route(rpc::Router& router) {
  router.on(keys::kForgetTenants, std::bind_front(&Erasures::forget, this));
}

Task<pb::TenantNumbers> Erasures::forget(pb::TenantNumbers tenants) {
  const keys::Table erased = erasures_of(tenants);
  table_.merge(erased);
  for (const keys::TableEntry& entry : erased.entries()) co_await drop_(entry.tenant);
  co_return tenants;
}

// Managers come first, so that none can give a key to a node or a host that has been told.
Task<pb::ErasureReport> Erasures::pursue(std::vector<pb::FormerTenant> tenants) {
  co_await meta::await_copy(context_.meta);
  Env& env = context_.env();
  pb::TenantNumbers numbers;
  for (const pb::FormerTenant& tenant : tenants) numbers.add_numbers(tenant.number());
  co_await forget(numbers);
  std::set<std::string> outstanding;
  std::vector<Task<>> tellings;
  for (const Peers::Peer& peer : peers_.all()) {
    if (&peer == &peers_.self()) continue;
    tellings.push_back(note_unless_told(
        env, "the manager at " + peer.address,
        context_.network.peer(peer.address).call(keys::kForgetTenants, numbers, kErasurePatience),
        outstanding));
  }
  co_await run_all(env, std::exchange(tellings, {}));
  co_await context_.roster.refresh(kErasurePatience);
  const keys::Table erased = erasures_of(numbers);
  const Time began = co_await table_.spread(erased, kErasurePatience);
  for (const pb::Node* node : table_.lacking(erased, began)) {
    outstanding.insert("node " + node->name());
  }
  for (const auto& [name, host] : context_.roster.records().hosts) {
    tellings.push_back(note_unless_told(
        env, "host " + name, context_.hosts.ask(name, keys::kForgetTenants, numbers), outstanding));
  }
  co_await run_all(env, std::move(tellings), kToldAtOnce);

  pb::ErasureReport report;
  report.mutable_outstanding()->Assign(outstanding.begin(), outstanding.end());
  if (!outstanding.empty()) co_return report;
  for (pb::FormerTenant& tenant : tenants) {
    co_await converge(context_, [&] { return try_record(tenant); });
    report.set_completed(std::max(report.completed(), tenant.erased()));
  }
  co_return report;
}

Task<bool> Erasures::try_record(pb::FormerTenant& tenant) {
  const auto key = meta::former_tenants(tenant.name()) / tenant.number();
  meta::Reader reader(context_.meta);
  const auto present = co_await reader.get(key);
  if (!present) throw Error(Code::kUnavailable, "the metadata has gone back in time");
  tenant = present->record;
  if (tenant.erased() != 0) co_return true;
  tenant.set_erased(context_.env().unix_seconds());
  OwnWork work(context_, "tenant erased");
  meta::Transaction transaction(work.context.meta);
  transaction.expect(key, present->revision);
  transaction.put(key, tenant);
  if (!co_await transaction.commit()) co_return false;
  spdlog::info("tenant {} is erased: nothing in the cluster has its key", tenant.name());
  co_return true;
}

Task<> Erasures::run() {
  for (;; co_await context_.env().sleep(kErasureInterval)) co_await attempt(look());
}

// Finished ones count too, in case this manager hears only a node with an old drive.
Task<> Erasures::look() {
  meta::Reader reader(context_.meta, meta::Urgency::kAtLeisure, context_.roster.lately());
  pb::TenantNumbers unknown;
  std::vector<pb::FormerTenant> pending;
  for (const auto& [tenant, revision] : co_await reader.list(meta::all_former_tenants())) {
    if (!tenant.is_to_be_erased()) continue;
    if (tenant.erased() == 0) pending.push_back(tenant);
    if (!table_.table().covers(keys::TableEntry::erasure(tenant.number()))) {
      unknown.add_numbers(tenant.number());
    }
  }
  if (!unknown.numbers().empty()) co_await meta::await_copy(context_.meta);
  co_await forget(std::move(unknown));
  last_report_ = pending.empty() ? pb::ErasureReport() : co_await pursue(pending);
  unfinished_.clear();
  std::ranges::transform(pending, back_inserter(unfinished_), &pb::FormerTenant::name);
}

void Erasures::describe(pb::ClusterStatus& status) const {
  if (last_report_.outstanding().empty()) return;
  add(status, "erasure-incomplete", pb::Problem::WARNING,
      fmt::format("the erasure of {} is not complete", names_text("tenant", unfinished_)),
      fmt::format("these may still have a key: {}", fmt::join(last_report_.outstanding(), ", ")),
      "start them, or remove them from the cluster and destroy their drives");
}

}  // namespace millpond::manager
