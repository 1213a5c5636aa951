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
    if (notice.fate() != pb::DiskNotice::REMOVED || !is_of_copy(notice)) continue;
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

pb::DiskNotice next_notice(pb::DiskNotice last, uint64_t site, const pb::Disk& disk,
                           pb::DiskNotice::Fate fate, Claim claim, uint64_t taken) {
  last.set_tenant(std::string(meta::tenant_of(disk.name())));
  last.set_first_id(meta::first_id_of(disk));
  last.set_fate(fate);
  last.set_last_number(std::max(last.last_number(), disk.snapshots_taken()));
  const meta::Takeover takeover = meta::takeover_by(site, disk.ancestry());
  const bool goes_on = last.took_over() && last.generation() == takeover.generation;
  if (fate == pb::DiskNotice::HELD ? !goes_on : takeover.generation > last.generation()) {
    last.set_generation(takeover.generation);
    last.set_taken_at(takeover.number);
    last.set_taken(taken);
    // A disk with no notice is its site's own.
    last.set_took_over(fate != pb::DiskNotice::HELD);
  }
  if (claim != Claim::kAsBefore) last.set_took_over(claim == Claim::kTakesOver);
  return last;
}

Task<> leave_notice(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                    const pb::Disk& disk, pb::DiskNotice::Fate fate, Claim claim, uint64_t taken) {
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
  const meta::Key<pb::DiskNotice> key = meta::disk_notices() / meta::first_id_of(disk);
  const auto [last, revision] =
      (co_await reader.get(key)).value_or(meta::Versioned<pb::DiskNotice>());
  pb::DiskNotice notice =
      next_notice(last, context.roster.records().cluster.id(), disk, fate, claim, taken);
  notice.set_order(reader.revision() + 1);
  notice.set_written(context.env().unix_seconds());
  transaction.expect(key, revision);
  transaction.put(key, notice);
}

Task<std::optional<Error>> refusal_of_copy(meta::Reader& reader, const pb::Disk& disk) {
  if (disk.ancestry().empty() || disk.has_standby()) co_return std::nullopt;
  const auto notice = co_await reader.get(meta::disk_notices() / meta::first_id_of(disk));
  if (!notice || !is_of_copy(notice->record)) co_return std::nullopt;
  co_return Error(Code::kBusy,
                  "disk {0} is a copy of another site's, and gets no backups. If this is no "
                  "rehearsal, run `millpond backup restore --all --take-over`, or `millpond backup "
                  "promote {0}`",
                  disk.name());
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
