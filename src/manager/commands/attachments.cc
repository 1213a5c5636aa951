// Where disks are served.

#include "manager/commands/commands.h"
#include "manager/commands/orders.h"
#include "protocol/admin/uri.h"
#include "protocol/meta/barring.h"

namespace millpond::manager {
namespace {

bool is_served(const Context& context, const pb::Disk& disk) {
  // An owner that this manager has yet to hear may have a client.
  if (!context.liveness.settled()) return !disk.owner().empty();
  const pb::Host* owner = context.roster.host(disk.owner());
  return owner != nullptr && context.liveness.host_up(owner->session()) &&
         !context.hosts.is_silent(owner->session());
}

// One name of an attach command.
struct Attachment {
  std::string snapshot;
  Result<pb::Disk> seen;
  std::string planned;  // the host for it, if it needs one and the operator named none
};

Task<bool> try_attach(Context& context, const pb::AttachRequest& request, Attachment& attachment,
                      pb::Outcome& outcome, bool& begun) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const pb::Disk disk = (co_await reread(reader, unwrap(attachment.seen))).record;
  if (!attachment.snapshot.empty()) co_await meta::find_snapshot(reader, disk, attachment.snapshot);

  std::string host = request.host();
  if (host.empty() && is_served(context, disk)) host = disk.owner();
  if (host.empty()) host = std::exchange(attachment.planned, {});
  if (host.empty()) host = context.hosts.place({&disk, 1}).front();
  // Any host serves a snapshot when it is opened, and a migrating disk moves when it is written.
  const bool visits =
      host == disk.migration().to() && !request.force() && !meta::is_barred(disk, host);
  if (attachment.snapshot.empty() && !visits) {
    pb::AttachOrder order;
    order.set_disk(disk.id());
    // Force is meant for the owner that the operator saw.
    if (request.force() && disk.owner() != host && disk.term() == attachment.seen->term()) {
      order = takeover_of(disk);
    }
    order.set_forced(request.force());
    order.set_unbar_before(attachment.seen->term());
    co_await give_order(context, host, control::kAttach, order);
    begun = true;
  }
  const pb::Host* record = context.roster.host(host);
  if (record == nullptr) co_return false;
  outcome.set_host(host);
  outcome.set_socket(record->socket());
  outcome.set_uri(admin::nbd_uri(outcome.name(), record->socket()));
  co_return true;
}

// Placing all the disks at once spreads them evenly, and keeps each image's clones together.
Task<bool> plan(Context& context, std::vector<Attachment>& attachments) {
  std::vector<Attachment*> homeless;
  std::vector<pb::Disk> disks;
  for (Attachment& attachment : attachments) {
    if (!attachment.seen || is_served(context, *attachment.seen)) continue;
    homeless.push_back(&attachment);
    disks.push_back(*attachment.seen);
  }
  const std::vector<std::string> hosts = context.hosts.place(disks);
  for (size_t i = 0; i < hosts.size(); ++i) homeless[i]->planned = hosts[i];
  co_return true;
}

Task<bool> try_detach(Context& context, pb::Disk seen, bool force, bool& begun) {
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await reread(reader, seen)).record;
  if (disk.owner().empty()) co_return true;
  const Clients forced = disk.term() == seen.term() ? Clients::kCutOff : Clients::kSpare;
  if (co_await release(context, disk, force ? forced : Clients::kRefuse)) begun = true;
  co_return false;
}

Task<bool> try_accept_loss(Context& context, pb::Disk seen) {
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await reread(reader, seen)).record;
  if (disk.loss().empty()) co_return true;
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_accept_loss(true);
  const std::string host =
      is_served(context, disk) ? disk.owner() : context.hosts.place({&disk, 1}).front();
  co_await give_order(context, host, control::kAttach, order);
  co_return true;
}

Task<bool> try_migrate(Context& context, const pb::MigrateRequest& request, pb::Disk seen) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  auto [disk, revision] = co_await reread(reader, seen);
  pb::Migration& migration = *disk.mutable_migration();
  const uint64_t intent = request.intent().id();
  // Sent again, the command must not renew a leave that has been used since.
  if (migration.id() == intent) co_return true;
  // If the destination has owned the disk since the command began, the command counts as of then.
  const bool was_there = meta::evicted_since(disk, request.host(), seen.term());
  if (was_there && migration.id() != seen.migration().id()) co_return true;
  if (request.host().empty() || request.host() == disk.owner() || was_there) {
    migration.clear_to();
  } else if (migration.to() != request.host()) {
    migration.set_id(intent);
    migration.set_to(request.host());
  }
  if (!was_there) meta::unbar(disk, request.host());

  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  transaction.expect(meta::disks() / disk.id(), revision);
  transaction.put(meta::disks() / disk.id(), disk);
  if (!co_await transaction.commit()) co_return false;
  const DiskId id = disk.id();
  co_await context.hosts.nudge(disk.owner(), {&id, 1});
  co_return true;
}

// An empty name passes.
Task<> require_host(Context& context, std::string name) {
  if (name.empty() || context.roster.host(name) != nullptr) co_return;
  co_await context.roster.refresh(kOperatorPatience);
  if (context.roster.host(name) == nullptr) throw no_such_member("host", name);
}

}  // namespace

Task<pb::Outcomes> attach(Context& context, pb::AttachRequest request) {
  co_await require_host(context, request.host());
  std::vector<Attachment> attachments;
  std::vector<std::string> disk_names;
  for (const std::string& name : request.names()) {
    meta::Path path = meta::parse_path(name);
    disk_names.push_back(std::move(path.disk));
    attachments.push_back({.snapshot = std::move(path.snapshot)});
  }
  auto disks = co_await resolve_all(context, request.intent(), std::move(disk_names));
  for (size_t i = 0; i < disks.size(); ++i) attachments[i].seen = std::move(disks[i]);
  if (request.host().empty())
    co_await converge(context, [&] { return plan(context, attachments); });

  const auto work = [&](size_t i, pb::Outcome& outcome) {
    return converge(context, [&, i](bool& begun) {
      return try_attach(context, request, attachments[i], outcome, begun);
    });
  };
  co_return co_await for_each_name(context, to_vector(request.names()), work);
}

Task<pb::Outcomes> detach(Context& context, pb::DetachRequest request) {
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return converge(context, [&, i](bool& begun) {
      return try_detach(context, unwrap(disks[i]), request.force(), begun);
    });
  });
}

Task<pb::Outcomes> migrate(Context& context, pb::MigrateRequest request) {
  co_await require_host(context, request.host());
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return converge(context, [&, i] { return try_migrate(context, request, unwrap(disks[i])); });
  });
}

Task<pb::AdminDone> accept_loss(Context& context, pb::AcceptLossRequest request) {
  const pb::Disk seen = co_await resolve(context, request.intent(), request.name());
  if (seen.loss().empty()) {
    throw Error(Code::kInvalid, "disk {} has lost nothing, so there is nothing to accept",
                seen.name());
  }
  co_await converge(context, [&] { return try_accept_loss(context, seen); });
  co_return {};
}

}  // namespace millpond::manager
