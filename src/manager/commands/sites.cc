#include "manager/commands/sites.h"

#include "manager/commands/converge.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/pieces.h"

namespace millpond::manager {
namespace {

Task<bool> try_take_over_removals(Context& context, std::span<uint64_t> first_ids) {
  meta::Reader reader(context.meta);
  std::vector<meta::Key<pb::DiskNotice>> keys;
  for (const uint64_t id : first_ids) keys.push_back(meta::disk_notices() / id);
  meta::Transaction transaction(context.meta);
  bool has_changes = false;
  for (auto& found : co_await reader.get_all(std::move(keys))) {
    if (!found) continue;
    auto& [notice, revision] = *found;
    const bool is_of_copy = notice.generation() != 0 && !notice.took_over();
    if (notice.fate() != pb::DiskNotice::REMOVED || !is_of_copy) continue;
    notice.set_took_over(true);
    notice.set_order(reader.revision() + 1);
    transaction.expect(meta::disk_notices() / notice.first_id(), revision);
    transaction.put(meta::disk_notices() / notice.first_id(), notice);
    has_changes = true;
  }
  if (!has_changes) co_return true;
  co_return (co_await transaction.commit()).has_value();
}

}  // namespace

Task<> take_over_removals(Context& context, std::vector<uint64_t> first_ids) {
  constexpr size_t kInCommit = 32;
  for (const auto some : in_pieces(first_ids, kInCommit)) {
    co_await converge(context, [&] { return try_take_over_removals(context, some); });
  }
}

Task<> leave_notice(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                    const pb::Disk& disk, pb::DiskNotice::Fate fate, bool takes_over) {
  // A standby is only a copy of the disk, and one that is gone has had its notice.
  if (fate == pb::DiskNotice::REMOVED && (disk.has_standby() || disk.removed() || disk.trashed())) {
    co_return;
  }
  if (fate == pb::DiskNotice::HELD && disk.ancestry().empty()) co_return;
  const bool has_bucket = static_cast<bool>(context.announce_backups);
  if (!has_bucket || disk.snapshots_taken() == 0) {
    if (!has_bucket && disk.snapshots_taken() == 0) co_return;
    if (!co_await reader.get(meta::last_backups() / disk.id())) co_return;
  }
  const meta::Takeover takeover =
      meta::takeover_by(context.roster.records().cluster.id(), disk.ancestry());
  pb::DiskNotice notice;
  notice.set_tenant(std::string(meta::tenant_of(disk.name())));
  notice.set_first_id(meta::first_id_of(disk));
  notice.set_fate(fate);
  notice.set_generation(takeover.generation);
  notice.set_taken_at(takeover.number);
  notice.set_order(reader.revision() + 1);
  notice.set_written(context.env().unix_seconds());
  notice.set_took_over(takes_over);
  const meta::Key<pb::DiskNotice> key = meta::disk_notices() / notice.first_id();
  if (fate == pb::DiskNotice::REMOVED && takeover.generation != 0) {
    const auto last = co_await reader.get(key);
    transaction.expect(key, last ? last->revision : 0);
    notice.set_took_over(last && last->record.took_over());
  }
  transaction.put(key, notice);
}

Task<> expect_following(meta::Reader& reader, meta::Transaction& transaction,
                        std::string_view tenant) {
  if (tenant.empty()) co_return;
  const auto following = co_await reader.get(meta::followings() / tenant);
  if (!following || following->record.has_ended()) {
    throw Error(Code::kBusy, "tenant {} is not followed any more", tenant);
  }
  transaction.expect(meta::followings() / tenant, following->revision);
}

}  // namespace millpond::manager
