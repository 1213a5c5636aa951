#include "manager/commands/offers.h"

#include <algorithm>

#include "manager/commands/converge.h"
#include "manager/commands/repeats.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

Error not_offered(std::string_view path) {
  return {Code::kNotFound, "no image {} is on offer; `millpond image offers` lists those that are",
          meta::local_name("", path)};
}

bool is_offered_to(const pb::Offer& offer, uint32_t tenant) {
  return offer.to_all() || std::ranges::count(offer.tenants(), tenant) != 0;
}

Task<meta::Versioned<pb::Offer>> read_offer(meta::Reader& reader, pb::Snapshot snapshot) {
  if (auto stored = co_await reader.get(meta::offers() / snapshot.layer())) co_return *stored;
  meta::Versioned<pb::Offer> none;
  none.record.set_layer(snapshot.layer());
  none.record.set_disk(snapshot.disk());
  none.record.set_snapshot(snapshot.name());
  co_return none;
}

Task<pb::Offer> as_requested(meta::Reader& reader, pb::Offer offer, pb::OfferRequest request) {
  if (request.withdraw() && !request.all() && offer.to_all()) {
    throw Error(Code::kInvalid,
                "{} is offered to all tenants: withdraw it from all, and then offer it to some",
                request.snapshot());
  }
  std::set<uint32_t> numbers;
  if (!request.all()) numbers.insert(offer.tenants().begin(), offer.tenants().end());
  for (const std::string& name : request.tenants()) {
    const uint32_t number = (co_await meta::find_tenant(reader, name)).record.number();
    numbers.insert(number);
    if (request.withdraw()) numbers.erase(number);
  }
  offer.mutable_tenants()->Assign(numbers.begin(), numbers.end());
  if (request.all()) offer.set_to_all(!request.withdraw());
  co_return offer;
}

Task<bool> try_offer(Context& context, const SeenSnapshot& snapshot, const pb::Offer& seen,
                     const pb::Offer& wanted) {
  meta::Reader reader(context.meta);
  const auto [present, revision] = co_await read_offer(reader, snapshot.snapshot);
  if (present.SerializeAsString() == wanted.SerializeAsString()) co_return true;
  meta::Transaction transaction(context.meta);
  if (co_await has_receipt(context, reader, transaction)) co_return true;
  co_await expect_snapshot(reader, transaction, snapshot);
  if (present.SerializeAsString() != seen.SerializeAsString()) {
    throw Error(Code::kBusy, "another command changed the offer of {} meanwhile; try again",
                snapshot.path);
  }
  const meta::Key<pb::Offer> key = meta::offers() / wanted.layer();
  transaction.expect(key, revision);
  transaction.put(key, wanted);
  if (!wanted.to_all() && wanted.tenants().empty()) transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

// Those whose snapshots are still there.
Task<std::vector<std::pair<pb::Offer, pb::OfferInfo>>> read_offers(meta::Reader& reader) {
  const auto offers = co_await reader.list(meta::offers());
  std::vector<meta::Key<pb::Disk>> disk_keys;
  std::vector<meta::Key<pb::Snapshot>> snapshot_keys;
  for (const auto& [offer, revision] : offers) {
    disk_keys.push_back(meta::disks() / offer.disk());
    snapshot_keys.push_back(meta::snapshots(offer.disk()) / offer.snapshot());
  }
  const auto disks = co_await reader.get_all(std::move(disk_keys));
  const auto snapshots = co_await reader.get_all(std::move(snapshot_keys));
  std::vector<std::pair<pb::Offer, pb::OfferInfo>> all;
  for (size_t i = 0; i < offers.size(); ++i) {
    if (!disks[i] || !snapshots[i]) continue;
    const pb::Snapshot& snapshot = snapshots[i]->record;
    if (snapshot.layer() != offers[i].record.layer()) continue;
    pb::OfferInfo& info = all.emplace_back(offers[i].record, pb::OfferInfo()).second;
    info.set_snapshot(disks[i]->record.name() + "@" + snapshot.name());
    info.set_size(snapshot.size());
    info.set_created(snapshot.created());
  }
  std::ranges::sort(all, {}, [](const auto& each) { return each.second.snapshot(); });
  co_return all;
}

}  // namespace

Task<pb::AdminDone> offer(Context& context, pb::OfferRequest request) {
  if (request.all() != request.tenants().empty()) {
    throw Error(Code::kInvalid, "name some tenants, or else all");
  }
  const SeenSnapshot snapshot =
      co_await resolve_snapshot(context, request.intent(), request.snapshot());
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  const pb::Offer seen = (co_await read_offer(reader, snapshot.snapshot)).record;
  const pb::Offer wanted = co_await as_requested(reader, seen, request);
  co_await converge(context, [&] { return try_offer(context, snapshot, seen, wanted); });
  co_return {};
}

Task<pb::OfferList> list_offers(Context& context, pb::ListOffersRequest request) {
  meta::Reader reader(context.meta);
  uint32_t requester = 0;
  if (!request.tenant().empty()) {
    requester = (co_await meta::find_tenant(reader, request.tenant())).record.number();
  }
  const std::vector<pb::Tenant> tenants = co_await meta::all_tenants(reader);
  pb::OfferList list;
  for (auto& [offer, info] : co_await read_offers(reader)) {
    if (request.tenant().empty() || request.tenant() == meta::tenant_of(info.snapshot())) {
      info.set_to_all(offer.to_all());
      for (const pb::Tenant& tenant : tenants) {
        if (!offer.to_all() && is_offered_to(offer, tenant.number()))
          info.add_tenants(tenant.name());
      }
    } else if (!is_offered_to(offer, requester)) {
      continue;
    }
    *list.add_offers() = std::move(info);
  }
  co_return list;
}

void require_same_tenant(std::string_view name, std::string_view other) {
  if (meta::tenant_of(name) == meta::tenant_of(other)) return;
  throw Error(Code::kInvalid,
              "{} and {} belong to different tenants. To move a disk, export and import it", name,
              other);
}

SeenSnapshot seen_by(std::string_view name, std::string_view path, Result<SeenSnapshot> found) {
  const bool is_foreign = meta::tenant_of(name) != meta::tenant_of(path);
  if (!found && is_foreign && found.error().code() == Code::kNotFound) throw not_offered(path);
  return unwrap(std::move(found));
}

Task<> require_offered(Context& context, pb::Intent intent, SeenSnapshot seen, std::string name) {
  meta::Reader reader(context.meta, meta::Urgency::kNormal, intent.revision());
  meta::Transaction unsent(context.meta);
  co_await expect_offered(reader, unsent, std::move(seen), std::string(meta::tenant_of(name)));
}

Task<> expect_offered(meta::Reader& reader, meta::Transaction& transaction, SeenSnapshot seen,
                      std::string tenant) {
  if (meta::tenant_of(seen.path) == tenant) co_return;
  const uint32_t number = (co_await meta::find_tenant(reader, tenant)).record.number();
  const auto [offer, revision] = co_await read_offer(reader, seen.snapshot);
  if (!is_offered_to(offer, number)) throw not_offered(seen.path);
  transaction.expect(meta::offers() / offer.layer(), revision);
  const std::string maker(meta::tenant_of(seen.path));
  if (maker == meta::kDefaultTenantName) co_return;  // it is never erased
  const auto owner = co_await meta::find_tenant(reader, maker);
  if (owner.record.closed()) throw not_offered(seen.path);
  transaction.expect(meta::tenants() / maker, owner.revision);
}

}  // namespace millpond::manager
