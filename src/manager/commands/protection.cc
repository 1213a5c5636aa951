#include "manager/commands/protection.h"

#include "manager/commands/clients.h"
#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/commands/lookup.h"
#include "manager/commands/repeats.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

Task<> refuse_temporary(meta::Reader& reader, uint64_t intent, std::string path) {
  if (!co_await reader.get(meta::temporaries() / intent)) co_return;
  throw Error(Code::kInvalid, "{} belongs to an import or an export, and goes with it", path);
}

// An erasure looks for what is protected once it has closed the tenant, and never again.
Task<> expect_lasting_tenant(meta::Reader& reader, meta::Transaction& transaction,
                             std::string path) {
  const std::string name(meta::tenant_of(path));
  if (name == meta::kDefaultTenantName) co_return;
  const auto [tenant, revision] = co_await meta::find_tenant(reader, name);
  if (tenant.closed()) {
    throw Error(Code::kBusy,
                "tenant {0} is being removed. If that was interrupted and it is to stay, run "
                "`millpond tenant rm {0}` without --erase, which keeps a tenant that has disks",
                name);
  }
  transaction.expect(meta::tenants() / name, revision);
}

Task<bool> try_protect_disk(Context& context, const pb::Disk& seen, bool wanted) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  if (wanted) co_await refuse_temporary(reader, present.record.intent(), seen.name());
  if (wanted && present.record.has_on_stop()) {
    throw Error(Code::kBusy,
                "disk {0} is to be reset when its VM stops; first run `millpond disk on-stop {0} "
                "--keep`",
                seen.name());
  }
  meta::Transaction guard(context.meta);
  if (wanted && !present.record.is_protected())
    co_await expect_lasting_tenant(reader, guard, present.record.name());
  co_return co_await try_set(
      context, present, [wanted](pb::Disk& disk) { disk.set_is_protected(wanted); }, &guard);
}

Task<bool> try_protect_snapshot(Context& context, const SeenSnapshot& seen, bool wanted) {
  meta::Reader reader(context.meta);
  meta::Transaction transaction(context.meta);
  if (co_await has_receipt(context, reader, transaction, seen.snapshot.layer())) co_return true;
  co_await expect_snapshot(reader, transaction, seen);
  const meta::Key<pb::Protection> key = meta::protections() / seen.snapshot.layer();
  const auto present = co_await reader.get(key);
  if (present.has_value() == wanted) co_return true;
  if (wanted) co_await refuse_temporary(reader, seen.snapshot.intent(), seen.path);
  if (wanted) co_await expect_lasting_tenant(reader, transaction, seen.path);
  transaction.expect(key, present ? present->revision : 0);
  pb::Protection protection;
  protection.set_disk(seen.snapshot.disk());
  protection.set_snapshot(seen.snapshot.name());
  wanted ? transaction.put(key, protection) : transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

Task<> protect_one(Context& context, const pb::ProtectRequest& request, std::string path) {
  const bool wanted = request.is_protected();
  if (path.contains('@')) {
    const SeenSnapshot seen = co_await resolve_snapshot(context, request.intent(), path);
    co_await converge(context, [&] { return try_protect_snapshot(context, seen, wanted); });
  } else {
    const pb::Disk seen = co_await resolve(context, request.intent(), path);
    co_await converge(context, [&] { return try_protect_disk(context, seen, wanted); });
  }
}

}  // namespace

Task<pb::Outcomes> protect(Context& context, pb::ProtectRequest request) {
  if (request.is_protected()) require_tenants_level(context, "protected disks and snapshots");
  const std::vector names = to_vector(request.names());
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return protect_one(context, request, names[i]);
  });
}

Error is_protected(std::string_view path) {
  return {Code::kBusy, "{0} {1} is protected; first run `millpond {0} unprotect {1}`",
          path.contains('@') ? "snapshot" : "disk", path};
}

Task<> expect_unprotected(meta::Reader& reader, meta::Transaction& transaction, LayerId snapshot,
                          std::string path) {
  if (co_await reader.get(meta::protections() / snapshot)) throw is_protected(path);
  transaction.expect(meta::protections() / snapshot, 0);
}

}  // namespace millpond::manager
