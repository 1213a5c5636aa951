// The part of the key service that makes and finds the keys in the key table. Each is wrapped by
// the key that `default` had at the time. The second keystore has both of those, so whichever
// master key is in use opens every entry.
#include "manager/health/problems.h"
#include "manager/keys/key_service.h"
#include "manager/keys/unused_keys.h"
#include "protocol/keys/methods.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr Duration kSearchTime = 1s;
constexpr Duration kSpreadingTime = 5s;
constexpr Duration kSlowNodePatience = 500ms;

}  // namespace

bool KeyService::has_customers() const {
  return !std::ranges::all_of(table_.table().entries(), &keys::TableEntry::is_erased);
}

Task<> KeyService::look_for_customers() {
  co_await table_.spread({}, kSearchTime);
  std::set<uint32_t> numbers;
  std::vector<keys::TableEntry> erasures;
  for (const keys::TableEntry& entry : table_.table().entries()) {
    if (entry.is_erased()) continue;
    numbers.insert(entry.tenant);
    erasures.push_back(keys::TableEntry::erasure(entry.tenant));
  }
  if (numbers.empty() || !co_await condemn_keys_if_unused(meta_, std::move(numbers))) co_return;
  co_await make_durable(keys::Table(std::move(erasures)));
}

// Another manager may have made their keys.
Task<> KeyService::look_for_tenants(const pb::KeyNames& names) {
  const auto are_known = [&] {
    return std::ranges::all_of(names.names(), [this](const pb::KeyName& name) {
      return packing::customer_of(name.tenant()) == packing::kDefaultTenant ||
             tenants_.contains(name.tenant()) || table_.table().find(name.tenant()) != nullptr;
    });
  };
  if (are_known()) co_return;
  const Time began = meta_.env.now();
  table_.survey();
  while (!are_known() && !table_.lacking({}, began).empty()) {
    if (!co_await table_.answered().wait_until(began + kSearchTime)) break;
  }
  if (!are_known() && !table_.are_durable({}, began)) {
    throw Error(Code::kUnavailable, "too few nodes answer to find a tenant's key");
  }
}

// Throws if another manager may be able to give it.
Result<keys::Secret> KeyService::key_of(uint32_t tenant) const {
  if (tenants_.contains(tenant)) return tenants_.at(tenant);
  const keys::TableEntry* entry = table_.table().find(tenant);
  if (entry == nullptr) {
    return std::unexpected(
        Error(Code::kNoKey, "the nodes that answer have no key for that tenant"));
  }
  if (entry->is_erased()) return std::unexpected(Error(Code::kNoKey, "that tenant was erased"));
  for (const auto& [number, wrapper] : tenants_) {
    if (const auto key = keys::unwrap_key(wrapper, tenant, entry->wrapped)) return *key;
  }
  throw locked_error();
}

Task<KeyService::Secrets> KeyService::secrets_of(uint32_t tenant) {
  pb::KeyNames names;
  names.add_names()->set_tenant(tenant);
  co_await wait_until_open();
  co_await look_for_tenants(names);
  const keys::Secret* master = key_in_use();
  if (master == nullptr) throw locked_error();
  co_return Secrets{*master, unwrap(key_of(tenant))};
}

// A tenant's key is never replaced, so the former master key would go on opening its data.
void KeyService::require_no_replacement() const {
  const bool is_due = trouble_.empty() && *master_ && (*master_)->is_on_every_machine;
  if (!is_due && manager_ahead() == nullptr && find_second(0).empty()) return;
  throw Error(
      Code::kBusy, "{}, which cannot be done once there are tenants: see `millpond status`",
      is_due ? "the master key must first be replaced" : "the master key is being replaced");
}

Task<uint32_t> KeyService::make_tenant_key() {
  const pb::TenantNumbers made =
      co_await here_or_at_peer(&KeyService::make_key_here, keys::kMakeKeyForPeer, {});
  if (made.numbers_size() != 1) throw Error(Code::kInvalid, "a manager made no key");
  co_return made.numbers(0);
}

Task<pb::TenantNumbers> KeyService::make_key_here(pb::TenantNumbers reply) {
  co_await wait_until_open();
  // `key replace` returns as soon as the file is written.
  master_ = co_await attempt(compute(meta_.env, source_));
  note_trouble();
  require_no_replacement();
  // Even a key that is given up takes its place in the table.
  co_await make_durable({});
  if (!serves() || !tenants_.contains(record().tenant())) throw locked_error();
  if (table_.table().entries().size() >= table_.room()) {
    throw Error(Code::kNoSpace,
                "the smallest pool has room for the keys of only {} tenants, former ones included",
                table_.room());
  }
  uint32_t tenant = packing::kDefaultTenant;
  while (packing::customer_of(tenant) == packing::kDefaultTenant ||
         table_.table().find(tenant) != nullptr) {
    tenant = static_cast<uint32_t>(meta_.env.random());
  }
  std::array<uint64_t, 4> drawn{};
  std::ranges::generate(drawn, std::ref(meta_.env));
  const auto entry = keys::TableEntry::wrap(tenant, std::bit_cast<keys::Secret>(drawn),
                                            tenants_.at(record().tenant()), record().tenant());
  explicit_bzero(drawn.data(), sizeof drawn);
  if (const Result<> kept = co_await attempt(keep_new_key(entry)); !kept) {
    table_.merge(keys::Table({keys::TableEntry::erasure(tenant)}));
    throw Error(kept.error());
  }
  reply.add_numbers(tenant);
  co_return reply;
}

// A replacement that begins after these checks finds the key on the nodes.
Task<> KeyService::keep_new_key(keys::TableEntry entry) {
  co_await make_durable(keys::Table({entry}));
  require_no_replacement();
  if (entry.generation != record().tenant()) {
    throw Error(Code::kUnavailable, "the master key was replaced meanwhile");
  }
}

Task<> KeyService::make_durable(keys::Table entries) {
  const Time began = co_await table_.spread(entries, kSlowNodePatience);
  while (!table_.are_durable(entries, began)) {
    if (co_await table_.answered().wait_until(began + kSpreadingTime)) continue;
    throw Error(Code::kUnavailable, "too few nodes answer to keep a new key");
  }
}

void KeyService::describe_table(pb::ClusterStatus& status) const {
  for (const auto& [node, why] : table_.refusals()) {
    add(status, "key-change", pb::Problem::WARNING,
        fmt::format("node {} does not take tenants' keys", node), why, "replace its drive");
  }
  const auto exposed = std::ranges::count_if(
      table_.table().entries(),
      [this](const keys::TableEntry& entry) { return entry.generation < record().tenant(); });
  if (exposed == 0) return;
  add(status, "key-exposed", pb::Problem::WARNING,
      fmt::format("the former master key opens the data of {}", count_text(exposed, "tenant")),
      "they were made while it was being replaced", "erase them, and make them again");
}

}  // namespace millpond::manager
