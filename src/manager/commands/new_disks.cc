#include "manager/commands/new_disks.h"

#include <algorithm>

#include "manager/commands/converge.h"
#include "manager/commands/offers.h"
#include "manager/commands/quotas.h"
#include "manager/commands/release.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/former_clients.h"
#include "protocol/meta/receipts.h"

namespace millpond::manager {
namespace {

// A disk is three puts, and an erase if its name has former clients. The commit's ticket takes one,
// and so does its receipt.
constexpr size_t kDisksPerCommit = (meta::kMaxOperations - 2) / 4;
constexpr size_t kParallelCommits = 16;
constexpr size_t kParallelRemovals = 128;

using Receipts = std::vector<std::optional<meta::Versioned<pb::Receipt>>>;

Task<Receipts> read_receipts(meta::Reader& reader, const NewDisks& new_disks) {
  std::vector<meta::Key<pb::Receipt>> keys;
  keys.reserve(new_disks.pieces());
  for (size_t i = 0; i < new_disks.pieces(); ++i) keys.push_back(meta::receipt(new_disks.id, i));
  co_return co_await reader.get_all(std::move(keys));
}

Task<bool> commit_piece(Context& context, meta::Reader& reader, const NewDisks& new_disks,
                        const pb::Layer* parent, const Piece& piece, const meta::Transaction& guard,
                        uint32_t tenant) {
  if (!new_disks.prototype.made_temporary()) context.require_room();
  const meta::Client& client = context.meta;
  meta::Transaction transaction(client);
  transaction.include(guard);
  pb::Receipt receipt;
  for (const std::string& name : piece.names) {
    pb::Disk disk = new_disks.prototype;
    disk.set_id(meta::new_id(client.env));
    disk.set_name(name);
    disk.set_tenant(tenant);
    disk.set_created(client.env.unix_seconds());
    const pb::Layer layer = meta::new_layer(client.env, disk, parent);
    disk.set_layer(layer.id());
    meta::take_name(transaction, disk);
    if (context.roster.records().cluster.level() < cluster::kTenantsLevel)
      co_await meta::inherit_pins(reader, transaction, disk);
    transaction.put(meta::disks() / disk.id(), disk);
    transaction.put(meta::layers() / layer.id(), layer);
    if (disk.made_temporary()) meta::mark_temporary(transaction, disk.intent(), disk);
    receipt.add_disks(disk.id());
  }
  transaction.expect(meta::receipt(new_disks.id, piece.index), 0);
  transaction.put(meta::receipt(new_disks.id, piece.index), receipt);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_unmake(Context& context, DiskId id, Revision made, size_t& kept) {
  meta::Reader reader(context.meta);
  const auto disk = co_await reader.get(meta::disks() / id);
  if (!disk) co_return true;
  if (disk->revision != made) {
    ++kept;
    co_return true;
  }
  Discarding discarding;
  co_return co_await try_erase_disk(context, reader, *disk, meta::Transaction(context.meta),
                                    discarding);
}

}  // namespace

size_t NewDisks::pieces() const { return ceil_div(names.size(), kDisksPerCommit); }

Task<std::vector<Piece>> unmade_pieces(meta::Reader& reader, const NewDisks& new_disks) {
  const Receipts receipts = co_await read_receipts(reader, new_disks);
  std::vector<size_t> open;
  std::vector<meta::Key<pb::DiskRef>> keys;
  for (size_t i = 0; i < new_disks.names.size(); ++i) {
    if (receipts[i / kDisksPerCommit]) continue;
    open.push_back(i);
    keys.push_back(meta::disk_names() / new_disks.names[i]);
  }
  std::vector<Piece> pieces;
  std::vector<meta::Key<pb::Disk>> taken;
  for (auto i = open.begin(); const auto& ref : co_await reader.get_all(std::move(keys))) {
    const size_t place = *i++;
    if (ref) {
      taken.push_back(meta::disks() / ref->record.disk());
      continue;
    }
    const size_t index = place / kDisksPerCommit;
    if (pieces.empty() || pieces.back().index != index) pieces.push_back({.index = index});
    pieces.back().names.push_back(new_disks.names[place]);
  }
  // The disk outlasts its receipt.
  const uint64_t intent = new_disks.prototype.intent();
  for (const auto& disk : co_await reader.get_all(std::move(taken))) {
    if (disk && (intent == 0 || disk->record.intent() != intent)) {
      throw meta::disk_exists(disk->record.name());
    }
  }
  co_return pieces;
}

Task<bool> create_pieces(Context& context, meta::Reader& reader, const NewDisks& new_disks,
                         std::vector<Piece> pieces, const meta::Transaction& guard, bool& begun) {
  if (pieces.empty()) co_return true;
  meta::Transaction expectations = guard;
  const std::string tenant(meta::tenant_of(new_disks.names.front()));
  std::optional<pb::Layer> parent;
  if (new_disks.origin) {
    // Before the quota, whose refusal would give the image's size.
    co_await expect_offered(reader, expectations, *new_disks.origin, tenant);
    co_await expect_snapshot(reader, expectations, *new_disks.origin);
    parent = (co_await read_layer(reader, new_disks.origin->snapshot.layer())).record;
  }
  uint64_t disks = 0;
  for (const Piece& piece : pieces) disks += piece.names.size();
  const Quotas::Charge charge = co_await context.quotas->charge(
      reader, expectations, tenant, {disks * new_disks.prototype.size(), disks});
  std::vector<Task<bool>> commits;
  commits.reserve(pieces.size());
  for (const Piece& piece : pieces) {
    commits.push_back(commit_piece(context, reader, new_disks, parent ? &*parent : nullptr, piece,
                                   expectations, charge.tenant));
  }
  const auto applied = co_await gather(context.env(), std::move(commits), kParallelCommits);
  if (std::ranges::count(applied, true) != 0) begun = true;
  co_return std::ranges::count(applied, false) == 0;
}

Task<size_t> undo_creation(Context& context, const NewDisks& new_disks) {
  meta::Reader reader = meta::Reader::certain(context.meta);
  size_t kept = 0;
  std::vector<Task<>> removals;
  for (const auto& receipt : co_await read_receipts(reader, new_disks)) {
    if (!receipt) continue;
    for (const DiskId id : receipt->record.disks()) {
      removals.push_back(converge(context, [&context, &kept, id, made = receipt->revision] {
        return try_unmake(context, id, made, kept);
      }));
    }
  }
  co_await run_all(context.env(), std::move(removals), kParallelRemovals);
  co_return kept;
}

}  // namespace millpond::manager
