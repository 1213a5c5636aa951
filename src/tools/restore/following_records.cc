#include "tools/restore/following_records.h"

#include <algorithm>

#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/commands/quotas.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"

namespace millpond::restore {
namespace {

using MaybeFollowing = std::optional<pb::Following>;

Task<bool> try_edit_following(meta::Client meta, const std::string& tenant,
                              const FollowingEdit& edit) {
  const meta::Key<pb::Following> key = meta::followings() / tenant;
  meta::Reader reader(meta);
  const auto found = co_await reader.get(key);
  const MaybeFollowing wanted = edit(found ? MaybeFollowing(found->record) : std::nullopt);
  const auto text = [](const pb::Following& each) { return each.SerializeAsString(); };
  if (wanted ? found && text(*wanted) == text(found->record) : !found) co_return true;
  meta::Transaction transaction(meta);
  transaction.expect(key, found ? found->revision : 0);
  wanted ? transaction.put(key, *wanted) : transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_take_up(meta::Client meta, const std::string& tenant) {
  const meta::Key<pb::Following> later_key = meta::followings() / meta::kLaterTenants;
  meta::Reader reader(meta);
  const auto later = co_await reader.get(later_key);
  if (!later || std::ranges::count(later->record.promoted(), tenant) != 0) co_return true;
  if (co_await reader.get(meta::followings() / tenant)) co_return true;
  // One that came from the bucket may have been made for an image of its.
  const auto here = co_await reader.get(meta::tenants() / tenant);
  if (tenant != meta::kDefaultTenantName && here && here->record.first_id() == 0) {
    throw Error(Code::kExists,
                "the bucket has a tenant {0}, and so has this cluster. Run `millpond --tenant {0} "
                "backup follow`, or to leave it out `millpond --tenant {0} backup promote`",
                tenant);
  }
  pb::Following following;
  following.set_tenant(tenant);
  following.set_site(later->record.site());
  following.set_makes_tenant(true);
  meta::Transaction transaction(meta);
  transaction.expect(later_key, later->revision);
  transaction.expect(meta::followings() / tenant, 0);
  transaction.put(meta::followings() / tenant, following);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_adopt(meta::Client meta, const pb::FollowRequest& request) {
  meta::Reader reader(meta);
  meta::Versioned<pb::Tenant> tenant = co_await meta::find_tenant(reader, request.tenant());
  if (tenant.record.first_id() != 0) co_return true;
  tenant.record.set_first_id(request.tenant_id());
  meta::Transaction transaction(meta);
  manager::put_tenant(transaction, tenant);
  co_return (co_await transaction.commit()).has_value();
}

// The records of that tenant, or of all.
Task<std::vector<std::string>> followed_tenants(meta::Client meta, std::string tenant) {
  meta::Reader reader(meta);
  std::vector<std::string> names;
  for (const auto& each : co_await reader.list(meta::followings())) {
    if (tenant.empty() || each.record.tenant() == tenant) names.push_back(each.record.tenant());
  }
  co_return names;
}

}  // namespace

Task<> edit_following(manager::Context& context, std::string tenant, FollowingEdit edit) {
  co_await manager::converge(context,
                             [&] { return try_edit_following(context.meta, tenant, edit); });
}

Task<> take_up_tenants(manager::Context& context, std::set<std::string> tenants) {
  Result<> outcome;
  for (const std::string& tenant : tenants) {
    const auto step = [&] { return try_take_up(context.meta, tenant); };
    const Result<> taken = co_await attempt(manager::converge(context, step));
    if (outcome) outcome = taken;
  }
  unwrap(outcome);
}

Task<pb::AdminDone> follow(manager::Context& context, pb::FollowRequest request) {
  manager::require_tenants_level(context, "standby disks");
  meta::Reader reader(context.meta);
  co_await meta::find_tenant(reader, request.tenant());
  co_await edit_following(context, request.tenant(), [&](const MaybeFollowing& present) {
    pb::Following following;
    following.set_tenant(request.tenant());
    following.set_site(request.site());
    following.set_tenant_id(request.tenant_id());
    *following.mutable_masters() = request.masters();
    if (present) following.set_checked(present->checked());
    if (present && request.masters().empty()) *following.mutable_masters() = present->masters();
    return following;
  });
  co_return {};
}

Task<pb::FollowedTenants> stop_following(manager::Context& context, pb::FollowRequest request) {
  const std::string& tenant = request.tenant();
  co_await edit_following(context, std::string(meta::kLaterTenants), [&](MaybeFollowing later) {
    if (later && std::ranges::count(later->promoted(), tenant) == 0) later->add_promoted(tenant);
    return tenant.empty() ? std::nullopt : later;
  });
  pb::FollowedTenants stopped;
  for (const std::string& name : co_await followed_tenants(context.meta, tenant)) {
    MaybeFollowing ended;
    co_await edit_following(context, name, [&](MaybeFollowing present) {
      if (present) present->set_has_ended(true);
      return ended = std::move(present);
    });
    if (ended) *stopped.add_tenants() = *ended;
  }
  co_return stopped;
}

Task<pb::AdminDone> forget_following(manager::Context& context, pb::FollowRequest request) {
  for (const std::string& name : co_await followed_tenants(context.meta, request.tenant())) {
    co_await edit_following(context, name, [](const MaybeFollowing& present) {
      return present && present->has_ended() ? std::nullopt : present;
    });
  }
  co_return {};
}

Task<pb::AdminDone> adopt_tenant(manager::Context& context, pb::FollowRequest request) {
  co_await manager::converge(context, [&] { return try_adopt(context.meta, request); });
  co_return {};
}

}  // namespace millpond::restore
