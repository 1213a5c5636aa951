// Letting a running VM's disks follow it to another host.

#include "protocol/meta/migration.h"

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {
namespace {

bool is_next(const pb::Attachment& attachment) {
  return attachment.state() == pb::Attachment::NEXT;
}

// The attachment that is next, if a migration to `host` must leave it alone. A relayed one that was
// killed seems in use for ever, but no VM moves to its own host: that is the retry of a failure.
Task<std::optional<pb::Attachment>> find_next_in_use(Context& context, pb::Disk disk,
                                                     std::string host) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const Result<bool> unused =
      co_await attempt(check_unused(context, reader, disk, {}, std::not_fn(is_next)));
  if (unused || unused.error().code() != Code::kBusy) {
    if (!unwrap(unused)) throw Error(Code::kStale, "the last destination has gone");
    co_return std::nullopt;
  }
  const pb::Attachment& next = *meta::find_next(disk);
  if (next.client().host() != host || next.client().has_process()) co_return next;
  pb::ClientsQuery query;
  pb::ClientsQuery::Entry& entry = *query.add_entries();
  entry.set_disk(disk.id());
  *entry.mutable_client() = next.client();
  const std::vector<ProbeResult> probe_results = co_await find_clients(context, std::move(query));
  co_return probe_results.front() == pb::Whereabouts::AWAY ? std::nullopt : std::optional(next);
}

// A VM may have moved without having written. If its source has let go, even unnoticed so far, its
// migration is over, and is not to be called off. Gives the disk's record after that.
Task<meta::Versioned<pb::Disk>> finish_if_moved(Context& context, pb::Disk seen) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  const pb::Attachment* next = meta::find_next(present.record);
  if (next == nullptr || next->unconfirmed()) co_return present;
  if (meta::has_source(present.record, *next)) {
    co_await attempt(check_unused(context, reader, present.record, {}, is_next));
    meta::Reader later(context.meta, meta::Urgency::kUrgent);
    present = co_await reread(later, seen);
    next = meta::find_next(present.record);
    if (next == nullptr || next->unconfirmed() || meta::has_source(present.record, *next)) {
      co_return present;
    }
  }
  co_await try_change(context, present, [migration = next->migration()](pb::Disk& disk) {
    meta::finish_migration(disk, migration, std::nullopt);
  });
  throw Error(Code::kStale, "the last migration has been finished");
}

bool is_for_relayed(const pb::MigrateRequest& request, const pb::Disk& disk) {
  const auto is_relayed = [&](const pb::Attachment& source) {
    return meta::is_active(disk, source) && source.role() == pb::Attachment::WRITER &&
           meta::kind_of(source) == pb::Attachment::RELAYED;
  };
  return request.token() || std::ranges::any_of(disk.attachments(), is_relayed);
}

void begin(Env& env, pb::Disk& disk, const pb::MigrateRequest& request, const std::string& host) {
  meta::cancel_migration(disk);
  const auto is_there = [&](const pb::Attachment& attachment) {
    return meta::is_in_use(disk, attachment) && attachment.client().host() == host;
  };
  if (std::ranges::any_of(disk.attachments(), is_there)) {
    throw Error(Code::kBusy, "disk {} is in use on {} already: name another host", disk.name(),
                host);
  }
  const auto kind = is_for_relayed(request, disk) ? pb::Attachment::RELAYED : pb::Attachment::VM;
  meta::begin_migration(disk, request.intent().id(), meta::new_attachment(env, host, kind));
}

Task<bool> try_cancel(Context& context, pb::Disk seen) {
  const auto cancel = [migration = seen.migration().id()](pb::Disk& disk) {
    std::string moved_to = disk.migration().moved_to();
    meta::call_off(disk, migration);
    // A host of 0.8.0 leaves only this sign.
    if (const auto* moved = meta::find_destination(disk, migration))
      moved_to = moved->client().host();
    if (moved_to.empty()) return;
    throw Error(Code::kBusy, "disk {} has already moved to {}, so its source cannot go on",
                disk.name(), moved_to);
  };
  co_return co_await try_change(context, co_await finish_if_moved(context, seen), cancel);
}

Task<bool> try_migrate(Context& context, const pb::MigrateRequest& request, pb::Disk seen,
                       pb::Outcome& outcome) {
  const pb::Disk asked = (co_await finish_if_moved(context, seen)).record;
  const auto next = co_await find_next_in_use(context, asked, request.host());
  // A host that is asked commits the record.
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  if (present.record.migration().SerializeAsString() != asked.migration().SerializeAsString()) {
    co_return false;
  }
  if (context.roster.host(request.host()) == nullptr) throw no_such_member("host", request.host());
  const pb::Host host = *context.roster.host(request.host());
  pb::Disk disk = present.record;
  // Sent again, the command must not renew a migration that has been used since.
  const bool is_done = disk.migration().id() == request.intent().id();
  if (!is_done &&
      (disk.migration().id() != seen.migration().id() || disk.intent() != seen.intent())) {
    throw Error(Code::kBusy, "another command changed disk {} meanwhile; look at it and try again",
                disk.name());
  }
  if (!is_done && next) {
    throw Error(
        Code::kBusy,
        "disk {0} is still migrating to {1}. If its VM has moved there, quit the source. To "
        "cut the destination off, run `millpond disk migrate {0} --cancel`",
        disk.name(), next->client().host());
  }
  if (!is_done) begin(context.env(), disk, request, host.name());
  if (!disk.given_to().empty()) disk.set_given_to(host.name());
  const pb::Attachment* destination = meta::find_destination(disk, disk.migration().id());
  if (destination == nullptr) throw left_open(meta::migration_over(disk));
  give_directions(outcome, host, meta::export_name(disk, *destination));
  co_return co_await try_change(context, present, [&](pb::Disk& record) { record = disk; });
}

}  // namespace

Task<pb::Outcomes> migrate(Context& context, pb::MigrateRequest request) {
  co_await require_host(context, request.host());
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
    return converge(context, [&, i] {
      return request.host().empty() ? try_cancel(context, unwrap(disks[i]))
                                    : try_migrate(context, request, unwrap(disks[i]), outcome);
    });
  });
}

}  // namespace millpond::manager
