#include "manager/access/commands.h"

#include <algorithm>
#include <set>

#include "manager/commands/converge.h"
#include "manager/commands/repeats.h"
#include "manager/health/problems.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/lineage.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/address.h"

namespace millpond::access {
namespace {

constexpr size_t kMostPatterns = 1000;

// As disks' records spell their names.
std::string parse_pattern(const std::string& pattern) {
  if (!pattern.ends_with('*')) return meta::parse_full_name(pattern);
  std::string start = meta::parse_full_name(pattern.substr(0, pattern.size() - 1) + "x");
  start.back() = '*';
  if (start != pattern && start == "*")
    throw Error(Code::kInvalid, "'{}' would cover every tenant: name the disks, or their starts",
                pattern);
  return start;
}

Task<bool> try_allow(manager::Context& context, const pb::AllowRequest& request,
                     pb::Allowance& result) {
  const meta::Key<pb::Allowance> key = meta::allowances() / request.name();
  meta::Reader reader(context.meta);
  const auto old = (co_await reader.get(key)).value_or(meta::Versioned<pb::Allowance>{});
  result = old.record;
  result.set_host(request.name());
  meta::Transaction transaction(context.meta);
  if (request.patterns().empty() || co_await has_receipt(context, reader, transaction))
    co_return true;
  std::set<std::string> patterns(result.patterns().begin(), result.patterns().end());
  for (const std::string& text : request.patterns()) {
    if (request.remove()) {
      patterns.erase(parse_pattern(text));
    } else {
      patterns.insert(parse_pattern(text));
    }
  }
  if (patterns.size() > kMostPatterns)
    throw Error(Code::kInvalid, "a host may have at most {} patterns: end one with a star",
                kMostPatterns);
  if (std::ranges::equal(patterns, result.patterns())) co_return true;
  result.mutable_patterns()->Assign(patterns.begin(), patterns.end());
  transaction.expect(key, old.revision);
  transaction.put(key, result);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_revoke(manager::Context& context, const pb::RevokeRequest& request, uint64_t now) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  if (co_await has_receipt(context, reader, transaction)) co_return true;
  const auto host = co_await reader.get(meta::hosts() / request.name());
  const uint64_t in_use = host ? host->record.credential() : 0;
  if (in_use == 0 && !request.force()) {
    throw Error(host ? Code::kInvalid : Code::kNotFound,
                "{} {}. To revoke an invitation that has not been used, add --force",
                request.name(),
                host ? "has the cluster's key, which only `millpond cluster-key` takes back"
                     : "is no registered host");
  }
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster) co_return false;
  const uint32_t leap = (co_await meta::read_standing(reader)).sight().leap();
  const uint64_t serial = cluster::present_serial(cluster->record, leap, now);
  auto& all = *cluster->record.mutable_revocations();
  const auto found = std::ranges::find(all, request.name(), &pb::Revocation::host);
  pb::Revocation& revocation = found == all.end() ? *all.Add() : *found;
  revocation.set_host(request.name());
  revocation.set_through(std::max({revocation.through(), in_use, serial}));
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  transaction.erase(meta::allowances() / request.name());
  co_return (co_await transaction.commit()).has_value();
}

}  // namespace

Task<pb::Allowance> allow_host(manager::Context& context, pb::AllowRequest request) {
  meta::check_name(request.name());
  pb::Allowance result;
  co_await manager::converge(context, [&] { return try_allow(context, request, result); });
  co_return result;
}

Task<pb::AdminDone> revoke_host(manager::Context& context, pb::RevokeRequest request) {
  meta::check_name(request.name());
  const uint64_t now =
      std::max<uint64_t>(request.now_us(), context.env().unix_seconds() * 1'000'000);
  co_await manager::converge(context, [&] { return try_revoke(context, request, now); });
  co_await context.roster.refresh(manager::kOperatorPatience);
  co_return {};
}

void warn_of_keys(pb::ClusterStatus& status, const manager::Context& context,
                  const manager::Peers& managers) {
  if (context.overview.directory().view().level() < cluster::kTenantsLevel) return;
  std::set<std::string> members;
  for (const auto& peer : managers.all()) members.insert(host_of(peer.address));
  for (const pb::Node& node : context.roster.records().nodes)
    members.insert(host_of(node.log_address()));
  std::vector<std::string> names;
  for (const auto& [name, host] : context.roster.records().hosts) {
    if (host.credential() == 0 && !members.contains(host_of(host.address()))) names.push_back(name);
  }
  if (names.empty()) return;
  manager::add(status, "key-exposed", pb::Problem::WARNING,
               "the cluster's key is on " + manager::names_text("host", std::move(names)),
               "whoever breaks into such a machine can read or delete every disk",
               "give each a credential of its own, with `millpond invite NAME --host-only` and "
               "`millpond join --keys`; then change the key with `millpond cluster-key`");
}

}  // namespace millpond::access
