// The part of the key service that changes keys: a new tenant's, and the master key.
#include <spdlog/spdlog.h>

#include "manager/commands/audited_store.h"
#include "manager/health/problems.h"
#include "manager/keys/key_service.h"
#include "protocol/cluster/level.h"
#include "protocol/keys/methods.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {
namespace {

constexpr Duration kSpreadingTime = 5s;
constexpr Duration kSlowNodePatience = 500ms;

void name_master(pb::KeystoreRecord& record, const keys::TableEntry& default_key) {
  record.add_former_masters(record.master());
  record.set_master(default_key.master);
  record.set_generation(default_key.generation);
  record.set_default_key(default_key.wrapped.data(), default_key.wrapped.size());
}

}  // namespace

// The metadata may be older than the table, and the table than the metadata.
Task<> KeyService::follow_rotation() {
  if (record().default_key().size() == sizeof(keys::Wrapped)) {
    table_.merge(keys::Table({{packing::kDefaultTenant, record().generation(), record().master(),
                               load<keys::Wrapped>(bytes_in(record().default_key()))}}));
  }
  const keys::TableEntry* found = table_.table().find(packing::kDefaultTenant);
  if (found == nullptr) co_return;
  const keys::TableEntry latest = *found;
  const auto is_behind = [latest](const pb::KeystoreRecord& stored) {
    return std::pair(stored.generation(), stored.master()) <
           std::pair(latest.generation, latest.master);
  };
  if (!is_behind(record())) co_return rewrap();
  co_await change_record([&](pb::KeystoreRecord& stored) {
    if (stored.digest().empty() || !is_behind(stored)) return false;
    name_master(stored, latest);
    return true;
  });
}

void KeyService::rewrap() {
  const auto master = masters_.find(record().master());
  if (master == masters_.end()) return;
  std::vector<keys::TableEntry> renewed;
  for (const keys::TableEntry& entry : table_.table().entries()) {
    if (entry.generation >= record().generation()) continue;
    if (const std::optional<keys::Secret> key = unwrap_entry(entry)) {
      renewed.push_back(
          keys::TableEntry::wrap(entry.tenant, *key, master->second, record().generation()));
    }
  }
  table_.merge(keys::Table(std::move(renewed)));
}

Task<uint32_t> KeyService::make_tenant_key() {
  const pb::TenantNumbers made =
      co_await here_or_at_peer(&KeyService::make_key_here, keys::kMakeKeyForPeer, {});
  if (made.numbers_size() != 1) throw Error(Code::kInvalid, "a manager made no key");
  co_return made.numbers(0);
}

Task<pb::TenantNumbers> KeyService::make_key_here(pb::TenantNumbers reply) {
  co_await wait_until_open();
  // Even a key that is given up takes its place in the table.
  co_await make_durable({});
  if (!masters_.contains(record().master())) throw locked_error();
  // One place is kept for the key of `default`.
  if (table_.table().entries().size() + 1 >= table_.room()) {
    throw Error(Code::kNoSpace,
                "the smallest pool has room for the keys of only {} tenants, former ones included",
                table_.room() - 1);
  }
  uint32_t tenant = packing::kDefaultTenant;
  while (tenant == packing::kDefaultTenant || table_.table().find(tenant) != nullptr) {
    tenant = static_cast<uint32_t>(meta_.env.random());
  }
  std::array<uint64_t, 4> drawn{};
  std::ranges::generate(drawn, std::ref(meta_.env));
  const auto entry = keys::TableEntry::wrap(tenant, std::bit_cast<keys::Secret>(drawn),
                                            masters_.at(record().master()), record().generation());
  explicit_bzero(drawn.data(), sizeof drawn);
  if (const Result<> kept = co_await attempt(keep_new_key(entry)); !kept) {
    table_.merge(keys::Table({keys::TableEntry::erasure(tenant)}));
    throw Error(kept.error());
  }
  reply.add_numbers(tenant);
  co_return reply;
}

Task<> KeyService::keep_new_key(keys::TableEntry entry) {
  co_await make_durable(keys::Table({entry}));
  // A rotation that commits after this read finds the key on the nodes. An earlier one may not.
  meta::Reader reader = meta::Reader::certain(meta_, meta::Urgency::kUrgent);
  const auto cluster = co_await reader.get(meta::cluster_key());
  const keys::TableEntry* latest = table_.table().find(packing::kDefaultTenant);
  if (!cluster || cluster->record.keystore().master() != entry.master ||
      (latest != nullptr && latest->master != entry.master)) {
    throw Error(Code::kUnavailable, "the master key was changed meanwhile");
  }
}

Task<> KeyService::make_durable(keys::Table entries) {
  const Time began = co_await table_.spread(entries, kSlowNodePatience);
  while (!table_.are_durable(entries, began)) {
    if (co_await table_.answered().wait_until(began + kSpreadingTime)) continue;
    throw Error(Code::kUnavailable, "too few nodes answer to keep a new key");
  }
}

Task<> KeyService::spread_to_all() {
  const keys::Table entries = table_.table();
  const Time began = co_await table_.spread(entries, kSpreadingTime);
  std::vector<std::string> names;
  for (const pb::Node* node : table_.lacking(entries, began)) names.push_back(node->name());
  if (names.empty() && table_.are_durable(entries, began)) co_return;
  throw Error(Code::kBusy, "a change of the master key needs every node; {}",
              names.empty() ? "start them"
                            : fmt::format("bring back or remove {}", names_text("node", names)));
}

Task<pb::MasterKeyCheck> KeyService::rotate(pb::MasterKeyCheck request) {
  return here_or_at_peer(&KeyService::rotate_here, keys::kRotateForPeer, std::move(request));
}

Task<pb::MasterKeyCheck> KeyService::rotate_here(pb::MasterKeyCheck request) {
  co_await read_master_key();
  co_await roster_.refresh(*meta_.patience);
  co_await wait_until_open();
  if (overview_.directory().view().level() < cluster::kTenantsLevel) {
    throw Error(Code::kBusy, "the master key can be changed once every machine runs 0.9.0");
  }
  if (!masters_.contains(request.master())) {
    throw Error(Code::kNoKey, "no running manager has both the new master key and the present one");
  }
  if (record().master() != request.master()) {
    co_await spread_to_all();
    co_await follow_rotation();
  }
  const bool is_new = record().master() != request.master();
  if (is_new) co_await commit_master(request);
  const Result<> done = co_await attempt(finish_rotation());
  if (!done) throw is_new ? left_open(done.error()) : done.error();
  co_return co_await check(request);
}

// That decides between rotations.
Task<> KeyService::commit_master(const pb::MasterKeyCheck& request) {
  const uint64_t master = request.master();
  if (!masters_.contains(record().master()) || !masters_.contains(master) || !serves()) {
    throw locked_error();
  }
  if (std::ranges::count(record().former_masters(), master) != 0) {
    throw Error(Code::kInvalid, "that has been the master key before");
  }
  const uint64_t former = record().master();
  const auto entry =
      keys::TableEntry::wrap(packing::kDefaultTenant, tenants_.at(packing::kDefaultTenant),
                             masters_.at(master), record().generation() + 1);
  const auto change = [&](pb::KeystoreRecord& stored) {
    if (stored.master() != former) return false;
    name_master(stored, entry);
    return true;
  };
  pb::AuditEntry logged;
  logged.set_actor(request.actor());
  logged.set_source(request.source());
  logged.set_operation("key rotate");
  logged.set_details(fmt::format("fingerprint: {:016x}", master));
  AuditedStore audited(meta_.env, meta_.store, std::move(logged));
  co_await change_record(change, &audited);
  if (record().master() != master) {
    throw Error(Code::kBusy, "another command has changed the master key meanwhile");
  }
  spdlog::info("the master key now has the fingerprint {:016x}", master);
}

// The first round finds the keys that other managers made before the commit.
Task<> KeyService::finish_rotation() {
  co_await spread_to_all();
  co_await follow_rotation();
  co_await spread_to_all();
}

}  // namespace millpond::manager
