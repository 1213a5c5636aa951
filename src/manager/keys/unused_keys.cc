#include "manager/keys/unused_keys.h"

#include <fmt/format.h>

#include "manager/commands/tenants.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/copied_store.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

std::string name_for_forgotten(uint32_t number) { return fmt::format("forgotten-{:08x}", number); }

Task<bool> has_been_forced(meta::Client client) {
  meta::Reader reader(client);
  const auto cluster = co_await reader.get(meta::cluster_key());
  co_return !cluster || cluster::last_forced(cluster->record.revocations()) != 0;
}

Task<bool> are_all_unused(meta::Client client, std::set<uint32_t> numbers) {
  meta::Reader reader = meta::Reader::certain(client);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.deletion_stopped() ||
      cluster->record.level() < cluster::kRecordedFactsLevel) {
    co_return false;
  }
  for (const pb::Tenant& tenant : co_await meta::all_tenants(reader)) {
    if (numbers.contains(tenant.number())) co_return false;
  }
  for (const auto& [former, revision] : co_await reader.list(meta::all_former_tenants())) {
    if (former.name() != kNoTenantName && numbers.contains(former.number())) co_return false;
  }
  co_return true;
}

Task<> record_former(meta::Client client, std::string name, uint32_t number, bool is_to_be_erased) {
  const auto key = meta::former_tenants(name) / number;
  for (;;) {
    meta::Reader reader(client);
    const auto present = co_await reader.get(key);
    if (present && (present->record.is_to_be_erased() || !is_to_be_erased)) co_return;
    pb::FormerTenant record;
    record.set_name(name);
    record.set_number(number);
    record.set_is_to_be_erased(is_to_be_erased);
    meta::Transaction transaction(client);
    transaction.expect(key, present ? present->revision : 0);
    transaction.put(key, record);
    if (co_await transaction.commit()) co_return;
  }
}

}  // namespace

// The first record bars the creation of its tenant, so the look after it is final.
Task<bool> condemn_keys_if_unused(meta::Client client, std::set<uint32_t> numbers) {
  const std::string no_name(kNoTenantName);
  if (!co_await are_all_unused(client, numbers)) co_return false;
  for (const uint32_t number : numbers) co_await record_former(client, no_name, number, false);
  if (!co_await are_all_unused(client, numbers)) co_return false;
  const bool may_be_tenants = co_await has_been_forced(client);
  for (const uint32_t number : numbers) {
    co_await record_former(client, may_be_tenants ? name_for_forgotten(number) : no_name, number,
                           /*is_to_be_erased=*/!may_be_tenants);
  }
  co_await meta::await_copy(client);
  co_return !may_be_tenants;
}

Task<std::vector<std::string>> forgotten_tenants(meta::Client client) {
  meta::Reader reader(client);
  std::vector<std::string> names;
  for (const auto& [former, revision] : co_await reader.list(meta::all_former_tenants())) {
    if (former.name() == name_for_forgotten(former.number()) && !former.is_to_be_erased())
      names.push_back(former.name());
  }
  co_return names;
}

}  // namespace millpond::manager
