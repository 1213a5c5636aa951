// Changes to a disk's own record, and its removal.
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/offers.h"
#include "manager/commands/orders.h"
#include "manager/commands/quotas.h"
#include "manager/commands/receiving.h"
#include "manager/commands/repeats.h"
#include "manager/commands/sites.h"
#include "manager/commands/trash.h"
#include "protocol/meta/doubt.h"
#include "protocol/meta/former_clients.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/obstacle.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/tenants.h"
#include "protocol/pool/absent_keepers.h"

namespace millpond::manager {
namespace {

// Changes the record, and returns whether anything is left to commit.
using Edit = std::function<bool(pb::Disk&)>;

Task<bool> try_edit(Context& context, pb::Disk& disk, const Edit& edit) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, disk);
  disk = present.record;
  meta::Transaction transaction(context.meta);
  if (co_await has_receipt(context, reader, transaction, disk.id()) || !edit(disk)) co_return true;
  const Quotas::Charge charge =
      co_await context.quotas->charge_growth(reader, transaction, present.record, disk.size());
  transaction.expect(meta::disks() / disk.id(), present.revision);
  transaction.put(meta::disks() / disk.id(), disk);
  if (!disk.owner().empty()) meta::list_as_owned(transaction, disk);
  co_return (co_await transaction.commit()).has_value();
}

// A silent owner is not waited for. Whoever takes the disk over reads the record, and an owner that
// returns first finds its list of disks changed.
Task<> tell_owner(Context& context, const pb::Disk& disk) {
  constexpr Duration kTellingTimeout = 2s;
  if (disk.owner().empty() || context.hosts.is_silent(disk.owner_session())) co_return;
  pb::RefreshOrder order;
  order.set_disk(disk.id());
  const Result<> told = co_await attempt(with_timeout(
      context.env(), kTellingTimeout, context.hosts.order(disk.owner(), control::kRefresh, order)));
  if (told) co_return;
  throw Error(Code::kUnavailable, "host {} has not heard of the change to disk {} ({})",
              disk.owner(), disk.name(), told.error().what());
}

Task<bool> try_edit_and_tell(Context& context, pb::Disk& disk, const Edit& edit) {
  if (!co_await try_edit(context, disk, edit)) co_return false;
  co_await tell_owner(context, disk);
  co_return true;
}

// For the fields that others may change under an owner.
Task<> edit_disk(Context& context, pb::Disk disk, Edit edit) {
  co_await converge(context, [&] { return try_edit_and_tell(context, disk, edit); });
}

[[noreturn]] void refuse_overtaken(const pb::Disk& disk) {
  throw Error(Code::kBusy, "another command changed disk {} meanwhile; look at it and try again",
              disk.name());
}

Task<bool> try_rename(Context& context, pb::Disk& disk, const pb::RenameRequest& request,
                      bool is_follower) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, disk);
  const auto is_renamed = [&](const pb::Disk& then) { return then.name() == request.new_name(); };
  if (co_await was_done_before(context, meta::disks() / disk.id(), present.revision, is_renamed)) {
    co_return true;
  }
  const auto holder = co_await reader.get(meta::disk_names() / request.new_name());
  if (holder && holder->record.disk() != disk.id()) throw meta::disk_exists(request.new_name());
  disk = present.record;
  if (disk.name() == request.new_name()) co_return true;
  if (disk.name() != request.name()) refuse_overtaken(disk);
  require_made_by(disk, request.name(), request.made_by());
  meta::Transaction transaction(context.meta);
  if (is_follower) co_await expect_following(reader, transaction, meta::tenant_of(disk.name()));
  refuse_if_waiting(context, disk);
  // Its clients reconnect by name.
  if (!co_await check_unused(context, reader, disk)) co_return false;
  // An owner that is cut off opens disks by the names that it remembers, and this one may be
  // reused.
  if (!disk.owner().empty() && disk.loss().empty()) {
    if (co_await rescue(context, disk)) co_return false;
    pb::RenameOrder order;
    order.set_disk(disk.id());
    order.set_name(request.name());
    order.set_revision(present.revision);
    co_await give_order(context, disk.owner(), control::kForgetName, order, Effect::kPreparatory);
  }
  // A saved VM knows its disks by name, and the new one may be another of them.
  co_await meta::forget_stops_in_snapshots(context.meta, disk.id());
  meta::end_attachments(disk);
  meta::forget_stops(disk);
  meta::cancel_migration(disk);
  meta::give_up_name(transaction, disk);
  disk.set_name(request.new_name());
  meta::take_name(transaction, disk);
  co_await meta::inherit_pins(reader, transaction, disk);
  transaction.expect(meta::disks() / disk.id(), present.revision);
  transaction.put(meta::disks() / disk.id(), disk);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_remove(Context& context, const pb::Disk& seen, uint64_t made_by, bool is_follower,
                      uint64_t trash_seconds, Discarding& discarding) {
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(meta::disks() / seen.id());
  if (!present || meta::is_gone(present->record)) co_return true;
  if (trash_seconds != 0 && co_await was_done_before(context, meta::disks() / seen.id(),
                                                     present->revision, meta::is_gone)) {
    co_return true;
  }
  if (present->record.name() != seen.name()) throw meta::no_such_disk(seen.name());
  require_made_by(present->record, seen.name(), made_by);
  if (trash_seconds != 0) {
    co_return co_await try_trash_disk(context, reader, *present, trash_seconds, discarding);
  }
  meta::Transaction transaction(context.meta);
  if (is_follower) co_await expect_following(reader, transaction, meta::tenant_of(seen.name()));
  co_return co_await try_erase_disk(context, reader, *present, std::move(transaction), discarding);
}

Task<pb::Outcomes> remove_as(Context& context, pb::RemoveRequest request, bool is_follower) {
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  const uint64_t trash_seconds = co_await trash_seconds_for(context, request);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return converge(context, [&, seen = unwrap(disks[i]), discarding = Discarding()] mutable {
      return try_remove(context, seen, request.made_by(), is_follower, trash_seconds, discarding);
    });
  });
}

Task<pb::AdminDone> rename_as(Context& context, pb::RenameRequest request, bool is_follower) {
  request.set_name(meta::parse_full_name(request.name()));
  request.set_new_name(meta::parse_full_name(request.new_name()));
  require_same_tenant(request.name(), request.new_name());
  pb::Disk disk = co_await resolve(context, request.intent(), request.name());
  co_await converge(context, [&] { return try_rename(context, disk, request, is_follower); });
  co_await context.hosts.nudge(disk.owner(), std::array{disk.id()});
  co_return {};
}

}  // namespace

Task<pb::Outcomes> remove_disks(Context& context, pb::RemoveRequest request) {
  return remove_as(context, std::move(request), /*is_follower=*/false);
}

Task<pb::Outcomes> remove_followed(Context& context, pb::RemoveRequest request) {
  return remove_as(context, std::move(request), /*is_follower=*/true);
}

Task<pb::AdminDone> resize(Context& context, pb::ResizeRequest request) {
  meta::check_size(request.size());
  const pb::Disk seen = co_await resolve(context, request.intent(), request.name());
  if (request.size() < seen.size()) {
    throw Error(Code::kInvalid, "disk {} has {} bytes, and disks only grow", seen.name(),
                seen.size());
  }
  co_await edit_disk(context, seen, [&](pb::Disk& disk) {
    if (disk.size() >= request.size()) return false;
    meta::refuse_standby(disk);
    if (disk.intent() != seen.intent()) refuse_overtaken(disk);
    disk.set_size(request.size());
    return true;
  });
  co_return {};
}

Task<pb::AdminDone> rename(Context& context, pb::RenameRequest request) {
  return rename_as(context, std::move(request), /*is_follower=*/false);
}

Task<pb::AdminDone> rename_followed(Context& context, pb::RenameRequest request) {
  return rename_as(context, std::move(request), /*is_follower=*/true);
}

Task<pb::Limits> set_limits(Context& context, pb::LimitsRequest request) {
  constexpr uint32_t kMaxWeight = 1000;
  if (request.weight() > kMaxWeight) {
    throw Error(Code::kInvalid, "a weight is at most {}", kMaxWeight);
  }
  const pb::Disk seen = co_await resolve(context, request.intent(), request.name());
  pb::Limits wanted = seen.limits();
  if (request.has_weight()) wanted.set_weight(request.weight());
  if (request.has_operations_per_second()) {
    wanted.set_operations_per_second(request.operations_per_second());
  }
  if (request.has_bytes_per_second()) wanted.set_bytes_per_second(request.bytes_per_second());
  co_await edit_disk(context, seen, [&](pb::Disk& disk) {
    const std::string present = disk.limits().SerializeAsString();
    if (present == wanted.SerializeAsString()) return false;
    if (present != seen.limits().SerializeAsString()) refuse_overtaken(disk);
    *disk.mutable_limits() = wanted;
    return true;
  });
  co_return wanted;
}

Task<pb::AcceptLossReply> accept_any_loss(Context& context, pb::AcceptLossRequest request) {
  const pb::Disk seen = co_await resolve(context, request.intent(), request.name());
  meta::refuse_standby(seen);
  std::set<NodeId> absent;
  if (seen.loss().empty() && !meta::obstacle_of(seen).empty()) {
    refuse_if_waiting(context, seen);
    const cluster::Directory& directory = context.overview.directory();
    for (const pb::GroupView& listed : directory.view().groups()) {
      absent.merge(pool::absent_keepers(listed.group(), directory));
    }
  }
  pb::AcceptLossReply reply;
  if (!absent.empty()) {
    co_await edit_disk(context, seen, [&](pb::Disk& disk) {
      if (std::ranges::equal(absent, disk.given_up_nodes())) return false;
      disk.mutable_given_up_nodes()->Assign(absent.begin(), absent.end());
      return true;
    });
  } else if (seen.loss().empty() && seen.doubtful_term() != 0) {
    co_await edit_disk(context, seen, [&](pb::Disk& disk) {
      if (disk.doubtful_term() != seen.doubtful_term()) return false;
      disk.clear_doubtful_term();
      return true;
    });
    reply.set_loss(std::string(meta::kDoubtWords));
  } else {
    co_await accept_loss(context, std::move(request));
    reply.set_loss(seen.loss());
  }
  co_return reply;
}

}  // namespace millpond::manager
