// Where disks are served.

#include <absl/cleanup/cleanup.h>

#include "manager/commands/attach_notices.h"
#include "manager/commands/attach_reads.h"
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/lost_hosts.h"
#include "manager/commands/orders.h"
#include "manager/commands/undone_attach.h"
#include "protocol/admin/attaching.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/given.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/readers.h"
#include "protocol/meta/standby.h"
#include "runtime/base/address.h"

namespace millpond::manager {
namespace {

bool is_served(const Context& context, const pb::Disk& disk) {
  // An owner that this manager has yet to hear may have a client.
  if (!context.liveness.settled()) return !disk.owner().empty();
  return is_in_touch(context, disk.owner());
}

// Whether it may stay where it is, if the operator names no host.
bool is_well_placed(const Context& context, const pb::Disk& disk) {
  const pb::Host* owner = context.roster.host(disk.owner());
  return is_served(context, disk) && (owner == nullptr || !owner->draining());
}

// One name of an attach command.
struct Wanted {
  std::string snapshot;
  Result<pb::Disk> seen;
  std::string named;      // the operator's host for it, if any
  pb::Excerpt records;    // for the first try
  std::string planned;    // the host for it, if it needs one and the operator named none
  std::string reached;    // the host that has obeyed
  pb::Attached attached;  // its answer
};

// The host of the disk's active clients, if that is up. A failover may have taken the disk away.
std::string clients_host(const Context& context, const pb::Disk& disk) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    const std::string& host = attachment.client().host();
    if (meta::is_active(disk, attachment) && is_in_touch(context, host)) return host;
  }
  return "";
}

// One step. Gives the reason if the clients are gone, but the disk must stay with its owner.
Task<std::string> release_by_force(Context& context, pb::Disk disk, Clients clients, bool& begun) {
  const Result<bool> released = co_await attempt(release(context, std::move(disk), clients));
  const bool obstructed = !released && released.error().code() == Code::kNoSpace;
  if (obstructed || unwrap(released)) begun = true;
  co_return obstructed ? released.error().what() : "";
}

// For a forced attach to `host`. Returns true if nothing is left to do but to take the disk there,
// which ends the attachments on its present owner.
Task<bool> take_for(Context& context, const pb::AttachRequest& request, const std::string& host,
                    const pb::Disk& seen, meta::Versioned<pb::Disk> present, bool& begun) {
  const pb::Disk& disk = present.record;
  const auto is_anothers = [&](const pb::Attachment& each) {
    const bool asks =
        each.client().host() == host && meta::is_among(each.client(), request.requesters());
    return meta::is_live(disk, each) && !asks;
  };
  const auto is_meant = [&, was_seen = seen_in(seen)](const pb::Attachment& each) {
    return is_anothers(each) && was_seen(each);
  };
  // Only the owner can close an active one's connections.
  const auto needs_no_owner = [&](const pb::Attachment& each) {
    return is_meant(each) && (each.client().host() != disk.owner() || !meta::is_active(disk, each));
  };
  if (std::ranges::any_of(disk.attachments(), needs_no_owner)) {
    context.hosts.check_can_serve(host);
    begun |= co_await try_change(
        context, present, [&](pb::Disk& record) { meta::end_attachments(record, needs_no_owner); });
    co_return false;
  }
  if (disk.owner() != host || std::ranges::none_of(disk.attachments(), is_meant)) co_return true;
  // The term is no guide, since a host that restarts takes its own disks in a new one.
  const auto is_newcomer = [&](const pb::Attachment& each) {
    return is_anothers(each) && !is_meant(each) && meta::is_in_use(disk, each);
  };
  if (std::ranges::any_of(disk.attachments(), is_newcomer)) {
    throw Error(Code::kBusy,
                "disk {} changed hands during the command, and is in use on {}. To cut its clients "
                "off, run it again",
                disk.name(), host);
  }
  co_await release_by_force(context, disk, Clients::kEnd, begun);
  co_return false;
}

// Nothing if libvirt's hook is to make one.
std::optional<pb::NewAttachment> attachment_for(const pb::AttachRequest& request) {
  if (request.for_libvirt() && !request.token()) return std::nullopt;
  pb::NewAttachment attachment;
  attachment.set_kind(request.token() ? pb::Attachment::RELAYED : request.kind());
  attachment.set_must_write(request.kind() == pb::Attachment::VM);
  // Only Millpond's own tools ask for an id.
  attachment.set_one_connection(attachment.kind() == pb::Attachment::TOOL &&
                                !request.many_connections() && !request.needs_id());
  return attachment;
}

Task<std::optional<pb::Attached>> try_bring(Context& context, const pb::AttachRequest& request,
                                            std::string host, const pb::Disk& seen,
                                            meta::Reader& reader, meta::Versioned<pb::Disk> present,
                                            pb::Excerpt records, bool& begun) {
  const pb::Disk& disk = present.record;
  if (request.force() && !co_await take_for(context, request, host, seen, present, begun)) {
    co_return std::nullopt;
  }
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_term(disk.term());
  // Force is meant for the owner and the clients that the operator saw.
  if (request.force() && disk.owner() != host && !has_changed_hands(disk, seen)) {
    order = takeover_of(disk);
    *order.mutable_meant() = present_clients(disk);
  } else {
    pb::UnusedOrder question;
    *question.mutable_requesters() = request.requesters();
    question.set_overtaken(request.force());
    // Attaching a disk where it is in use is how a tool gets to read it.
    const bool stays = clients_host(context, disk) == host;
    const auto is_there = [&](const pb::Attachment& each) {
      return stays || each.client().host() == host;
    };
    const Time judged = context.env().now();
    if (!co_await check_unused(context, reader, disk, question, is_there)) co_return std::nullopt;
    const auto silent = stays ? std::set<std::string>() : hosts_of_clients(disk, host);
    if (admin::only_prints(request) && !silent.empty()) co_return pb::Attached();
    *order.mutable_verdict() = verdict_for(context, host, disk, silent, judged);
  }
  *order.mutable_records() = std::move(records);
  order.set_names(request.names_size());
  order.set_forced(request.force());
  order.set_seen_term(seen.term());
  if (const auto attachment = attachment_for(request)) {
    *order.mutable_attachment() = *attachment;
  }
  pb::Attached attached = co_await give_order(context, host, control::kAttach, order);
  begun = true;
  co_return attached;
}

// A host with the cluster's key needs to be given nothing. But one with no node beside it may be
// moved to a credential, and must not lose its clients' disks and snapshots then.
bool must_be_given(const Context& context, const pb::Host& host) {
  if (host.credential() != 0) return true;
  const auto is_beside = [machine = host_of(host.address())](const pb::Node& node) {
    return host_of(node.log_address()) == machine;
  };
  return context.overview.level() >= cluster::kTenantsLevel &&
         std::ranges::none_of(context.roster.records().nodes, is_beside);
}

// What is left once the disk is on its host. Returns false if the command must go round again.
Task<bool> try_finish_attach(Context& context, const pb::AttachRequest& request, Wanted& wanted,
                             const pb::Host& target) {
  const pb::Disk& seen = *wanted.seen;
  const std::string& host = target.name();
  // With no attachment, nothing else would let the host take the disk again.
  const bool is_for_hook = !attachment_for(request);
  const std::string given_to = !is_for_hook                     ? seen.given_to()
                               : must_be_given(context, target) ? host
                                                                : "";
  const bool may_have_left_some = request.force() && !seen.attachments().empty();
  if (!may_have_left_some && seen.given_to() == given_to &&
      (!is_for_hook || seen.attachments().empty())) {
    co_return true;
  }
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  // The order ends no attachment if the disk had changed hands.
  const auto is_left = [&, was_seen = seen_in(seen)](const pb::Attachment& each) {
    return each.client().host() != host && meta::is_live(present.record, each) && was_seen(each);
  };
  if (request.force() && std::ranges::any_of(present.record.attachments(), is_left)) {
    wanted.planned = std::exchange(wanted.reached, {});
    co_return false;
  }
  co_return !is_for_hook || co_await try_change(context, present, [&](pb::Disk& record) {
    record.set_given_to(given_to);
  });
}

// A host may ask for a snapshot that it had when the command began, and must not get a namesake.
Task<bool> try_give_snapshot(Context& context, meta::Versioned<pb::Snapshot> present,
                             const pb::Host& host, Revision began) {
  pb::Snapshot& snapshot = present.record;
  if (!must_be_given(context, host) || std::ranges::count(snapshot.given_to(), host.name()) != 0)
    co_return true;
  const meta::Key<pb::Snapshot> key = meta::snapshots(snapshot.disk()) / snapshot.name();
  if (present.revision > began) {
    meta::Reader then(context.meta, meta::Urgency::kUrgent, began);
    const auto meant = co_await then.get(key);
    if (meant && meta::id_of(meant->record) != meta::id_of(snapshot))
      throw Error(Code::kNotFound, "snapshot {} has been removed meanwhile", snapshot.name());
  }
  meta::give(snapshot, host.name());
  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  transaction.expect(key, present.revision);
  transaction.put(key, snapshot);
  co_return (co_await transaction.commit()).has_value();
}

// libvirt takes a VM's XML from host to host, and a host of 0.8.4 knows a snapshot only by its id.
uint64_t token_for(const Context& context, const pb::AttachRequest& request,
                   const std::string& host, const pb::Snapshot& snapshot) {
  const bool is_for_all = host.empty() || request.any_host() || request.for_libvirt() ||
                          context.overview.level() < cluster::kTenantsLevel;
  return is_for_all ? meta::id_of(snapshot) : meta::token_on(host, snapshot);
}

// An order would wait as long, but time out with no word of the cause.
void put_off_if_waiting(Context& context, const pb::Disk& disk) {
  try {
    refuse_if_waiting(context, disk);
  } catch (const Error& why) {
    throw Error(Code::kUnavailable, "{}", why.what());
  }
}

// Empty if it needs a new one, and the operator has named none.
std::string settled_host(const Context& context, const Wanted& wanted, const pb::Disk& disk) {
  const std::string name = wanted.named.empty() ? clients_host(context, disk) : wanted.named;
  return name.empty() && is_well_placed(context, disk) ? disk.owner() : name;
}

Task<bool> try_attach(Context& context, const pb::AttachRequest& request, Wanted& wanted,
                      pb::Outcome& outcome, bool& begun) {
  const pb::Disk seen = unwrap(wanted.seen);
  pb::Excerpt records = std::exchange(wanted.records, {});
  auto reader = meta::Reader::knowing(context.meta, meta::Urgency::kUrgent, records);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  const pb::Disk& disk = present.record;
  if (wanted.snapshot.empty()) meta::refuse_standby(disk);
  std::string name = wanted.reached.empty() ? settled_host(context, wanted, disk) : wanted.reached;
  if (name.empty()) name = std::exchange(wanted.planned, {});
  if (name.empty()) name = context.hosts.place({&disk, 1}).front();
  if (context.roster.host(name) == nullptr) {
    wanted.reached.clear();
    throw Error(Code::kUnavailable, "host {} has not registered", name);
  }
  const pb::Host host = *context.roster.host(name);

  // Any host that has been given a snapshot serves it when it is opened.
  if (!wanted.snapshot.empty()) {
    const auto snapshot = co_await meta::find_snapshot(reader, disk, wanted.snapshot);
    if (!co_await try_give_snapshot(context, snapshot, host, request.intent().revision()))
      co_return false;
    give_directions(outcome, host,
                    meta::with_token(outcome.name(),
                                     token_for(context, request, wanted.named, snapshot.record)));
    co_return true;
  }
  if (wanted.reached.empty() && disk.owner() != name) {
    std::function<bool(const pb::Disk&)> is_ready_for_hook;
    if (!attachment_for(request)) {
      is_ready_for_hook = [&](const pb::Disk& earlier) {
        const pb::Host* owner = context.roster.host(earlier.owner());
        return owner != nullptr && (wanted.named.empty() || wanted.named == owner->name()) &&
               earlier.given_to() == (must_be_given(context, *owner) ? owner->name() : "");
      };
    }
    if (const auto first = co_await find_undone_attach(context, present, is_ready_for_hook)) {
      const pb::Host* former = context.roster.host(first->host);
      give_directions(outcome, former != nullptr ? *former : host, first->export_name);
      co_return true;
    }
  }
  // A migrating disk moves when it is written.
  const bool visits = name == disk.migration().to() && !request.force() &&
                      !attachment_for(request) && meta::find_next(disk) != nullptr;
  if (!visits && wanted.reached.empty()) {
    if (name == disk.owner() && !request.force()) put_off_if_waiting(context, disk);
    const auto attached = co_await try_bring(context, request, name, seen, reader, present,
                                             std::move(records), begun);
    if (!attached) co_return false;
    wanted.reached = name;
    wanted.attached = *attached;
  }
  if (!co_await try_finish_attach(context, request, wanted, host)) co_return false;
  const std::string& export_name = wanted.attached.export_name();
  give_directions(outcome, host, export_name.empty() ? outcome.name() : export_name);
  if (wanted.attached.is_reader()) {
    outcome.set_warning(fmt::format(
        "disk {} has a writer, so this name only reads it. To cut that off, add --force",
        disk.name()));
  }
  co_return true;
}

// Placing all the disks at once spreads them evenly, and keeps each image's clones together.
Task<bool> plan(Context& context, std::vector<Wanted>& all) {
  std::vector<Wanted*> homeless;
  std::vector<pb::Disk> disks;
  for (Wanted& wanted : all) {
    if (!wanted.seen || !wanted.named.empty() || is_well_placed(context, *wanted.seen)) continue;
    homeless.push_back(&wanted);
    disks.push_back(*wanted.seen);
  }
  const std::vector<std::string> hosts = context.hosts.place(disks);
  for (size_t i = 0; i < hosts.size(); ++i) homeless[i]->planned = hosts[i];
  co_return true;
}

// All that a lost rack's disks have in common is done once.
Task<> prepare(Context& context, const pb::AttachRequest& request, std::vector<Wanted>& all,
               AttachNotices& notices) {
  std::vector<Wanted*> disks;
  std::vector<Move> moves;
  for (Wanted& wanted : all) {
    if (!wanted.seen || !wanted.snapshot.empty()) continue;
    disks.push_back(&wanted);
    moves.push_back({*wanted.seen, wanted.named});
  }
  if (!request.force()) co_await await_verdicts(context, moves);
  co_await converge(context, [&] { return plan(context, all); });
  for (size_t i = 0; i < moves.size(); ++i) {
    moves[i].to = settled_host(context, *disks[i], moves[i].disk);
    if (admin::only_prints(request)) continue;
    notices.add(disks[i] - all.data(), moves[i].disk,
                moves[i].to.empty() ? disks[i]->planned : moves[i].to);
  }
  notices.give();
  std::vector<pb::Excerpt> records = co_await read_for_attaches(context, moves);
  for (size_t i = 0; i < moves.size(); ++i) disks[i]->records = std::move(records[i]);
}

// Other commands end the attachments of a silent host. A detach is no reason to cut a client off.
// An import detaches its disk once its own client has ended.
void require_no_waiting_client(const pb::Disk& disk) {
  if (meta::is_being_imported(disk)) return;
  for (const pb::Attachment& each : disk.attachments()) {
    if (!meta::is_in_use(disk, each)) continue;
    throw Error(Code::kBusy,
                "{} has disk {} on {}, which is down, and may go on once that is back. To cut it "
                "off, run `millpond disk detach {} --force`",
                meta::client_text(each), disk.name(), each.client().host(), disk.name());
  }
}

Task<bool> try_detach(Context& context, pb::Disk seen, bool force, pb::Outcome& outcome,
                      bool& begun) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  const pb::Disk& disk = present.record;
  refuse_if_waiting(context, disk);
  if (!force && !co_await check_unused(context, reader, disk)) co_return false;
  if (!force) require_no_waiting_client(disk);
  if (!disk.owner().empty() && force) {
    const Clients clients = has_changed_hands(disk, seen) ? Clients::kSpare : Clients::kEnd;
    outcome.set_warning(co_await release_by_force(context, disk, clients, begun));
    co_return !outcome.warning().empty();
  }
  if (!disk.owner().empty()) {
    if (co_await release(context, disk, Clients::kRefuse)) begun = true;
    co_return false;
  }
  co_return co_await try_change(context, present, [&](pb::Disk& record) {
    if (!force) return;
    meta::end_attachments(record, seen_in(seen));
    if (record.given_to() == seen.given_to()) record.clear_given_to();
  });
}

// The command does not fail with it, and so ends no era: the order must lapse by itself.
Task<> disconnect_if_up(Context& context, std::string host, pb::DisconnectOrder order) {
  constexpr Duration kPatience = 1s;
  const Time deadline = context.env().now() + kPatience;
  const std::optional<int64_t> until = context.hosts.on_clock_of(host, deadline);
  if (!until) co_return;
  order.set_session(context.roster.host(host)->session());
  order.set_until_ns(*until);
  co_await attempt(with_timeout(context.env(), kPatience,
                                context.hosts.order(host, control::kDisconnect, order)));
}

Task<bool> try_disconnect(Context& context, pb::Disk seen) {
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await reread(reader, seen)).record;
  const std::set<std::string> hosts = hosts_of_clients(disk, "");
  pb::DisconnectOrder order;
  order.set_disk(disk.id());
  if (context.attempt.era) order.set_era(context.attempt.era->number);
  for (const std::string& host : hosts) {
    co_await await_order(context, host, context.hosts.order(host, control::kDisconnect, order),
                         Effect::kPreparatory);
  }
  order.clear_era();
  // A connection can outlast its attachment, as a migration's source does.
  std::vector<Task<>> others;
  for (const auto& [host, record] : context.roster.records().hosts) {
    if (!hosts.contains(host)) others.push_back(disconnect_if_up(context, host, order));
  }
  co_await run_all(context.env(), std::move(others));
  co_return true;
}

// A takeover would wait for it, perhaps for longer than the operator does.
Task<> require_logs_up(Context& context, const pb::Disk& disk) {
  const auto is_awaited = [&](const pb::Node& node) {
    const auto has_it = [&](const pb::Epoch& epoch) { return meta::needs_log(epoch, node.id()); };
    return !context.liveness.node_up(node.boot()) && std::ranges::any_of(disk.epochs(), has_it);
  };
  const Time deadline = context.env().now() + kOperatorPatience;
  for (;; co_await context.env().sleep(100ms)) {
    const std::vector<pb::Node>& nodes = context.roster.records().nodes;
    const auto down = std::ranges::find_if(nodes, is_awaited);
    if (down == nodes.end()) co_return;
    if (context.env().now() < deadline) continue;
    throw Error(Code::kBusy,
                "node {} is down, and its log may hold writes of disk {}: start it, or remove it "
                "if it is gone for good",
                down->name(), disk.name());
  }
}

Task<> renew_acceptance(Context& context, std::string host, DiskId disk) {
  pb::RefreshOrder renewal;
  renewal.set_disk(disk);
  for (;;) {
    co_await context.env().sleep(1s);
    if (!co_await attempt(context.attempt.requester->confirm())) co_return;
    co_await attempt(context.hosts.order(host, control::kRenewAcceptance, renewal));
  }
}

// `is_watched`: the client keeps saying that it is there, which the oldest do not.
Task<bool> try_accept_loss(Context& context, pb::Disk seen, bool is_watched) {
  meta::Reader reader(context.meta);
  // One that has been removed may still hold a part of its clones.
  const auto present = co_await reader.get(meta::disks() / seen.id());
  if (!present) throw meta::no_such_disk(seen.name());
  const pb::Disk& disk = present->record;
  if (disk.loss().empty()) co_return true;
  co_await require_logs_up(context, disk);
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_term(disk.term());
  order.set_accept_loss(true);
  const std::string host =
      is_served(context, disk) ? disk.owner() : context.hosts.place({&disk, 1}).front();
  TaskGroup renewals(context.env());
  if (is_watched) renewals.spawn(renew_acceptance(context, host, disk.id()));
  co_await give_order(context, host, control::kAttach, order);
  co_return true;
}

Task<> end_notice_after(Task<> attaching, AttachNotices& notices, size_t index) {
  const absl::Cleanup finished = [&] { notices.finish(index); };
  co_await attaching;
}

}  // namespace

Task<pb::Outcomes> attach(Context& context, pb::AttachRequest request) {
  if (!request.hosts().empty() &&
      (request.hosts_size() != request.names_size() || !request.host().empty())) {
    throw Error(Code::kInvalid, "give either one host, or one for each name");
  }
  co_await require_host(context, request.host());
  for (const std::string& host : request.hosts()) co_await require_host(context, host);
  std::vector<Wanted> all;
  std::vector<std::string> disk_names;
  for (const std::string& name : request.names()) {
    try {
      meta::Path path = meta::parse_path(name);
      disk_names.push_back(std::move(path.disk));
      all.push_back({.snapshot = std::move(path.snapshot)});
    } catch (const Error& error) {
      disk_names.emplace_back();
      all.push_back({.seen = std::unexpected(error)});
    }
  }
  auto disks = co_await resolve_all(context, request.intent(), std::move(disk_names));
  for (size_t i = 0; i < disks.size(); ++i) {
    if (all[i].seen) all[i].seen = std::move(disks[i]);
    all[i].named = admin::host_for(request, static_cast<int>(i));
  }
  AttachNotices notices(context);
  co_await prepare(context, request, all, notices);
  notices.keep_giving();

  LostHosts lost(context);
  for (const Wanted& wanted : all) lost.add_name({wanted.named});
  const auto work = [&](size_t i, pb::Outcome& outcome) {
    const auto step = [&, i](bool& begun) {
      return lost.excuse(i, try_attach(context, request, all[i], outcome, begun), outcome, begun);
    };
    return end_notice_after(converge(context, step), notices, i);
  };
  pb::Outcomes outcomes =
      co_await for_each_name(context, to_vector(request.names()), work, kConcurrentTakeovers);
  co_await lost.void_orders();
  co_return outcomes;
}

Task<pb::Outcomes> detach(Context& context, pb::DetachRequest request) {
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
    return converge(context, [&, i](bool& begun) {
      return try_detach(context, unwrap(disks[i]), request.force(), outcome, begun);
    });
  });
}

Task<pb::Outcomes> disconnect(Context& context, pb::DetachRequest request) {
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  LostHosts lost(context);
  for (const Result<pb::Disk>& disk : disks)
    lost.add_name(disk ? hosts_of_clients(*disk, "") : std::set<std::string>());
  pb::Outcomes outcomes =
      co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
        return converge(context, [&, i](bool& begun) {
          return lost.excuse(i, try_disconnect(context, unwrap(disks[i])), outcome, begun);
        });
      });
  co_await lost.void_orders();
  co_return outcomes;
}

Task<pb::AdminDone> accept_loss(Context& context, pb::AcceptLossRequest request) {
  const pb::Disk seen = co_await resolve(context, request.intent(), request.name());
  if (seen.loss().empty()) {
    throw Error(Code::kInvalid, "disk {} has lost nothing, so there is nothing to accept",
                seen.name());
  }
  const bool is_watched = context.attempt.requester != nullptr && request.intent().requester() != 0;
  co_await converge(context, [&] { return try_accept_loss(context, seen, is_watched); });
  co_return {};
}

}  // namespace millpond::manager
