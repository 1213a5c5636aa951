// What `tenant rm --erase` does to the metadata, before any key is destroyed.
#include <absl/container/flat_hash_map.h>

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/protection.h"
#include "manager/commands/tenants.h"
#include "manager/commands/trash.h"
#include "manager/health/problems.h"
#include "manager/keys/erasure.h"
#include "protocol/admin/client.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {
namespace {

constexpr size_t kDisksAtOnce = 128;

// The tenants that have had one name, and what they have.
struct TenantAssets {
  std::string name;
  Revision revision = 0;
  bool is_present = false;
  std::vector<pb::FormerTenant> tenants{};
  std::vector<pb::Disk> disks{};
  std::vector<std::string> snapshots{};

  bool has(uint32_t number) const {
    return std::ranges::count(tenants, number, &pb::FormerTenant::number) != 0;
  }
};

Task<TenantAssets> resolve_tenant_assets(Context& context, const pb::EraseTenantRequest& request) {
  meta::check_tenant_name(request.name());
  if (request.name() == meta::kDefaultTenantName) {
    throw Error(Code::kInvalid, "the tenant {} cannot be erased", request.name());
  }
  TenantAssets tenant_assets{.name = request.name()};
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  for (const auto& former : co_await reader.list(meta::former_tenants(tenant_assets.name))) {
    tenant_assets.tenants.push_back(former.record);
  }
  const auto present = co_await attempt(meta::find_tenant(reader, tenant_assets.name));
  if (!present && present.error().code() == Code::kNotFound && !tenant_assets.tenants.empty()) {
    co_return tenant_assets;
  }
  pb::FormerTenant& tenant = tenant_assets.tenants.emplace_back();
  tenant.set_name(tenant_assets.name);
  tenant.set_number(unwrap(present).record.number());
  tenant_assets.is_present = true;
  co_return tenant_assets;
}

// Which chains have a layer that needs one of those tenants' keys.
class Dependents {
 public:
  void add(const pb::Layer& layer, const TenantAssets& tenant_assets) {
    const auto is_its = [&](const pb::KeyName& key) { return tenant_assets.has(key.tenant()); };
    links_[layer.id()] = {layer.parent(), tenant_assets.has(layer.tenant()) ||
                                              std::ranges::any_of(layer.keys(), is_its)};
  }
  bool has(LayerId top) {
    std::vector<Link*> way;
    bool needs_key = false;
    for (auto at = links_.find(top); at != links_.end() && !needs_key;) {
      way.push_back(&at->second);
      needs_key = at->second.needs_key;
      at = links_.find(std::exchange(at->second.parent, 0));
    }
    for (Link* link : way) link->needs_key = needs_key;
    return needs_key;
  }

 private:
  struct Link {
    LayerId parent;  // zero once `needs_key` is of the whole chain
    bool needs_key;
  };
  absl::flat_hash_map<LayerId, Link> links_;
};

// Fills in its disks and snapshots. Throws kBusy if one is protected, or others read its layers.
Task<> survey_tenant_assets(Context& context, TenantAssets& tenant_assets) {
  meta::Reader reader = meta::Reader::certain(context.meta);
  Dependents dependents;
  co_await reader.scan<pb::Layer>(
      meta::layers(), [&](const pb::Layer& layer) { dependents.add(layer, tenant_assets); });
  tenant_assets.revision = reader.revision();
  tenant_assets.disks.clear();
  tenant_assets.snapshots.clear();
  std::vector<std::string> readers;
  absl::flat_hash_map<DiskId, std::string> names;
  std::set<DiskId> own;
  // Until its flattening has ended, hosts may still read a disk through its source.
  std::set<DiskId> leaving;
  for (const auto& [flattening, revision] : co_await reader.list(meta::flattenings())) {
    if (dependents.has(flattening.source())) leaving.insert(flattening.disk());
  }
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    names[disk.id()] = disk.name();
    if (disk.removed()) return;
    if (tenant_assets.has(disk.tenant())) {
      own.insert(tenant_assets.disks.emplace_back(disk).id());
    } else if (dependents.has(disk.layer()) || leaving.contains(disk.id())) {
      readers.push_back(disk.name());
    }
  });
  std::set<DiskId> trashed;
  for (const pb::Disk& disk : tenant_assets.disks) {
    if (disk.trashed()) trashed.insert(disk.id());
  }
  std::vector<meta::Key<pb::Protection>> protections;
  co_await reader.scan<pb::Snapshot>(meta::all_snapshots(), [&](const pb::Snapshot& snapshot) {
    if (trashed.contains(snapshot.disk())) return;  // it is purged with its disk
    const bool is_own = own.contains(snapshot.disk());
    if (!is_own && !dependents.has(snapshot.layer())) return;
    (is_own ? tenant_assets.snapshots : readers)
        .push_back(names[snapshot.disk()] + "@" + snapshot.name());
    if (is_own) protections.push_back(meta::protections() / snapshot.layer());
  });
  if (!readers.empty()) {
    std::ranges::sort(readers);
    throw Error(Code::kBusy,
                "other tenants' clones read the images of tenant {}: first flatten or remove {}",
                tenant_assets.name, names_text("disk", readers));
  }
  std::ranges::for_each(tenant_assets.disks, require_unprotected);
  const auto found = co_await reader.get_all(std::move(protections));
  for (size_t i = 0; i < found.size(); ++i) {
    if (found[i]) throw is_protected(tenant_assets.snapshots[i]);
  }
}

Task<> require_no_client(Context& context, const pb::Disk& disk) {
  meta::Reader reader(context.meta);
  co_await check_unused(context, reader, disk);
  co_await check_snapshots_unread(context, reader, disk);
}

Task<> remove_tenant_assets(Context& context, pb::Intent intent,
                            const TenantAssets& tenant_assets) {
  pb::RemoveTenantRequest tenant;
  *tenant.mutable_intent() = intent;
  tenant.set_name(tenant_assets.name);
  pb::RemoveRequest removal;
  (*removal.mutable_intent() = std::move(intent)).set_revision(tenant_assets.revision);
  removal.set_skip_trash(true);
  removal.mutable_names()->Assign(tenant_assets.snapshots.begin(), tenant_assets.snapshots.end());
  admin::require_success(co_await remove_snapshots(context, removal));
  removal.clear_names();
  std::vector<Task<>> purges;
  for (const pb::Disk& disk : tenant_assets.disks) {
    if (disk.trashed()) {
      purges.push_back(purge(context, disk.id(), tenant_assets.revision));
    } else {
      removal.add_names(disk.name());
    }
  }
  co_await run_all(context.env(), std::move(purges), kDisksAtOnce);
  admin::require_success(co_await remove_disks(context, removal));
  if (tenant_assets.is_present) co_await remove_tenant(context, std::move(tenant));
}

Task<bool> try_condemn(Context& context, pb::FormerTenant& tenant) {
  const auto key = meta::former_tenants(tenant.name()) / tenant.number();
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(key);
  if (!present) co_return false;
  tenant = present->record;
  if (tenant.is_to_be_erased()) co_return true;
  tenant.set_is_to_be_erased(true);
  meta::Transaction transaction(context.meta);
  transaction.expect(key, present->revision);
  transaction.put(key, tenant);
  co_return (co_await transaction.commit()).has_value();
}

Task<pb::ErasureReport> erase_tenant_assets(Context& context, pb::Intent intent,
                                            TenantAssets& tenant_assets) {
  if (tenant_assets.is_present) {
    co_await remove_tenant_assets(context, std::move(intent), tenant_assets);
    // A manager of 0.9.0 clones a closed tenant's images.
    co_await survey_tenant_assets(context, tenant_assets);
  }
  for (pb::FormerTenant& tenant : tenant_assets.tenants) {
    co_await converge(context, [&] { return try_condemn(context, tenant); });
  }
  co_return co_await context.erasures->pursue(tenant_assets.tenants);
}

Task<> require_erasable(Context& context, TenantAssets& tenant_assets) {
  co_await survey_tenant_assets(context, tenant_assets);
  std::vector<Task<>> checks;
  checks.reserve(tenant_assets.disks.size());
  for (const pb::Disk& disk : tenant_assets.disks)
    checks.push_back(require_no_client(context, disk));
  co_await run_all(context.env(), std::move(checks), kDisksAtOnce);
}

// A clone may have been made since the first survey. None can be after this one.
Task<> close_and_survey(Context& context, TenantAssets& tenant_assets) {
  const uint32_t number = tenant_assets.tenants.back().number();
  co_await set_closed(context, tenant_assets.name, number, true);
  const Result<> surveyed = co_await attempt(survey_tenant_assets(context, tenant_assets));
  if (!surveyed) co_await set_closed(context, tenant_assets.name, number, false);
  unwrap(surveyed);
}

}  // namespace

Task<pb::ErasureReport> remove_and_erase_tenant(Context& context, pb::EraseTenantRequest request) {
  TenantAssets tenant_assets = co_await resolve_tenant_assets(context, request);
  // Restored metadata may lack clones that the present one has.
  if (context.roster.records().cluster.deletion_stopped()) {
    throw Error(Code::kBusy, "nothing is erased after a restore until `millpond resume-deletion`");
  }
  co_await require_erasable(context, tenant_assets);
  if (tenant_assets.is_present) co_await close_and_survey(context, tenant_assets);
  Result<pb::ErasureReport> report =
      co_await attempt(erase_tenant_assets(context, request.intent(), tenant_assets));
  if (!report) throw left_open(report.error());
  co_return std::move(*report);
}

}  // namespace millpond::manager
