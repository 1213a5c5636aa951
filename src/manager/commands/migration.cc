// Letting a running VM's disks follow it to another host.

#include "protocol/meta/migration.h"

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/vms.h"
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
  co_await try_change(context, present, [&, migration = next->migration()](pb::Disk& disk) {
    meta::finish_migration(disk, migration, std::nullopt,
                           context.overview.level() >= cluster::kRecordedFactsLevel);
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

// Null also if libvirt runs it, since the hook names a VM's disks itself.
const pb::Attachment* find_plain_source(const pb::Disk& disk) {
  const pb::Attachment* writer = meta::find_writer(disk);
  return writer != nullptr && writer->pid_file().empty() ? writer : nullptr;
}

// For each of `named`, its VM's other disks. A failover may have taken an idle one to any host, and
// the command need not name it, so only the disks' own records show them.
Task<std::vector<std::vector<std::string>>> find_companions(Context& context,
                                                            std::vector<Result<pb::Disk>> named) {
  std::vector<std::vector<std::string>> companions(named.size());
  std::map<size_t, const pb::Attachment*> seen;
  std::map<size_t, const pb::Attachment*> hidden;
  for (size_t i = 0; i < named.size(); ++i) {
    const pb::Attachment* source = named[i] ? find_plain_source(*named[i]) : nullptr;
    if (source != nullptr) (meta::is_hidden(*source) ? hidden : seen).emplace(i, source);
  }
  const auto offer = [&](const auto& sources, const pb::Disk& other) {
    const pb::Attachment* writer = find_plain_source(other);
    if (writer == nullptr) return;
    for (const auto& [i, source] : sources) {
      if (other.id() != named[i]->id() && meta::may_be_one_vm(*source, *writer) &&
          companions[i].size() < meta::kMostDisksOfVm &&
          std::ranges::count(companions[i], other.name()) == 0) {
        companions[i].push_back(other.name());
      }
    }
  };
  for (const auto& [i, source] : hidden) offer(hidden, *named[i]);
  meta::Reader reader(context.meta);
  if (!seen.empty()) {
    co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& each) { offer(seen, each); });
  }
  // Whatever has so many is no one VM.
  for (std::vector<std::string>& each : companions) {
    if (each.size() == meta::kMostDisksOfVm) each.clear();
  }
  co_return companions;
}

void begin(Env& env, pb::Disk& disk, const pb::MigrateRequest& request, const std::string& host,
           const std::vector<std::string>& companions) {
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
  disk.mutable_migration()->mutable_with()->Assign(companions.begin(), companions.end());
}

Error has_moved(const pb::Disk& disk, const std::string& host) {
  return {Code::kBusy, "disk {} has already moved to {}, so its source cannot go on", disk.name(),
          host};
}

// For all of the VM's disks, or for none.
Task<bool> try_cancel(Context& context, pb::Disk seen) {
  std::vector disks{co_await finish_if_moved(context, seen)};
  const pb::Disk first = disks[0].record;
  const uint64_t migration = seen.migration().id();
  if (!first.migration().moved_to().empty()) throw has_moved(first, first.migration().moved_to());
  if (!meta::is_pending(first, migration)) {
    // A host of 0.8.0 leaves only this sign.
    if (const auto* moved = meta::find_destination(first, migration))
      throw has_moved(first, moved->client().host());
    co_return true;
  }
  const std::string& to = first.migration().to();
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  // Under libvirt the source's host decides for all, and moves none once one has been called off.
  std::vector<meta::Versioned<pb::Disk>> companions;
  if (meta::find_resumable_source(first, migration) == nullptr)
    companions = co_await meta::read_companions(reader, first);
  for (const auto& companion : companions) {
    meta::Versioned<pb::Disk> other = co_await finish_if_moved(context, companion.record);
    const pb::Attachment* writer = meta::find_writer(other.record);
    if (other.record.migration().moved_to() == to && writer != nullptr &&
        writer->client().host() == to) {
      throw has_moved(other.record, to);
    }
    if (other.record.migration().to() == to) disks.push_back(std::move(other));
  }
  for (meta::Versioned<pb::Disk>& each : disks) meta::cancel_migration(each.record);
  if (!co_await meta::commit_together(context.meta, disks)) co_return false;
  for (const auto& [disk, revision] : disks)
    co_await context.hosts.nudge(disk.owner(), std::array{disk.id()});
  co_return true;
}

Task<bool> try_migrate(Context& context, const pb::MigrateRequest& request, pb::Disk seen,
                       const std::vector<std::string>& companions, pb::Outcome& outcome) {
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
  if (!is_done) begin(context.env(), disk, request, host.name(), companions);
  // A host of 0.9.0 would not do it as the disk moves.
  if (!disk.given_to().empty() && context.overview.level() < cluster::kRecordedFactsLevel)
    disk.set_given_to(host.name());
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
  std::vector<std::vector<std::string>> companions;
  if (!request.host().empty()) companions = co_await find_companions(context, disks);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
    return converge(context, [&, i] {
      return request.host().empty()
                 ? try_cancel(context, unwrap(disks[i]))
                 : try_migrate(context, request, unwrap(disks[i]), companions[i], outcome);
    });
  });
}

}  // namespace millpond::manager
