// Where disks are served.

#include "manager/commands/commands.h"
#include "manager/commands/holders.h"
#include "manager/commands/orders.h"
#include "protocol/admin/uri.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/barring.h"
#include "protocol/meta/migration.h"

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
  std::string reached;  // the host that has obeyed
};

// The host of a client that holds the disk, if that is up. A failover may have taken the disk away.
std::string holders_host(const Context& context, const pb::Disk& disk) {
  for (const pb::Hold& hold : disk.holds()) {
    const pb::Host* host = context.roster.host(hold.client().host());
    if (hold.state() == pb::Hold::HELD && host != nullptr &&
        context.liveness.host_up(host->session()) && !context.hosts.is_silent(host->session())) {
      return host->name();
    }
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
// which takes the holds on its present owner.
Task<bool> take_for(Context& context, const pb::AttachRequest& request, const std::string& host,
                    const pb::Disk& seen, meta::Versioned<pb::Disk> present, bool& begun) {
  const pb::Disk& disk = present.record;
  const auto is_anothers = [&](const pb::Hold& hold) {
    const bool asks =
        hold.client().host() == host && meta::is_among(hold.client(), request.askers());
    return meta::is_live(disk, hold) && !asks;
  };
  const auto is_meant = [&, was_held = held_when(seen)](const pb::Hold& hold) {
    return is_anothers(hold) && was_held(hold);
  };
  const auto is_elsewhere = [&](const pb::Hold& hold) {
    return is_meant(hold) &&
           (hold.client().host() != disk.owner() || hold.state() == pb::Hold::VISITING);
  };
  if (std::ranges::any_of(disk.holds(), is_elsewhere)) {
    context.hosts.check_can_serve(host);
    begun |= co_await try_change(context, present, [&](pb::Disk& record) {
      for (pb::Hold& hold : *record.mutable_holds()) {
        if (is_elsewhere(hold)) meta::take(record, hold);
      }
    });
    co_return false;
  }
  if (disk.owner() != host || std::ranges::none_of(disk.holds(), is_meant)) co_return true;
  // The term is no guide, since a host that restarts takes its own disks in a new one.
  const auto is_newcomer = [&](const pb::Hold& hold) {
    return is_anothers(hold) && !is_meant(hold);
  };
  if (std::ranges::any_of(disk.holds(), is_newcomer)) {
    throw Error(Code::kBusy,
                "disk {} changed hands during the command, and is in use on {}. To cut its clients "
                "off, run it again",
                disk.name(), host);
  }
  co_await release_by_force(context, disk, Clients::kBar, begun);
  co_return false;
}

Task<bool> try_bring(Context& context, const pb::AttachRequest& request, const std::string& host,
                     const pb::Disk& seen, meta::Reader& reader, bool& begun) {
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  const pb::Disk& disk = present.record;
  if (request.force() && !co_await take_for(context, request, host, seen, present, begun)) {
    co_return false;
  }
  pb::AttachOrder order;
  order.set_disk(disk.id());
  // Force is meant for the owner and the clients that the operator saw.
  if (request.force() && disk.owner() != host && !has_changed_hands(disk, seen)) {
    order = takeover_of(disk);
    *order.mutable_meant() = present_clients(disk);
  } else {
    pb::HoldsOrder question;
    *question.mutable_askers() = request.askers();
    question.set_overtaken(request.force());
    // Attaching a disk where it is held is how its clients learn their URI.
    const bool stays = holders_host(context, disk) == host;
    const auto is_there = [&](const pb::Hold& hold) {
      return stays || hold.client().host() == host;
    };
    if (!co_await check_unheld(context, reader, disk, question, is_there)) co_return false;
  }
  order.set_forced(request.force());
  order.set_unbar_before(seen.term());
  co_await give_order(context, host, control::kAttach, order);
  begun = true;
  co_return true;
}

bool takes_pinned_snapshots(const Context& context) {
  return std::ranges::all_of(context.roster.records().hosts, [](const auto& host) {
    return host.second.level() >= cluster::kPinnedSnapshotsLevel;
  });
}

Task<bool> try_attach(Context& context, const pb::AttachRequest& request, Attachment& attachment,
                      pb::Outcome& outcome, bool& begun) {
  const pb::Disk seen = unwrap(attachment.seen);
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const pb::Disk disk = (co_await reread(reader, seen)).record;
  uint64_t token = 0;
  if (!attachment.snapshot.empty()) {
    const auto snapshot = co_await meta::find_snapshot(reader, disk, attachment.snapshot);
    if (takes_pinned_snapshots(context)) token = snapshot.record.layer();
  } else if (request.token()) {
    token = meta::make_token(disk, context.env().random());
  }

  std::string host = attachment.reached.empty() ? request.host() : attachment.reached;
  if (host.empty()) host = holders_host(context, disk);
  if (host.empty() && is_served(context, disk)) host = disk.owner();
  if (host.empty()) host = std::exchange(attachment.planned, {});
  if (host.empty()) host = context.hosts.place({&disk, 1}).front();
  // Any host serves a snapshot when it is opened, and a migrating disk moves when it is written.
  const bool visits = host == disk.migration().to() && !request.force() &&
                      meta::has_leave(disk, context.env().unix_seconds()) &&
                      !meta::is_barred(disk, host);
  if (attachment.snapshot.empty()) {
    if (!visits && attachment.reached.empty()) {
      if (!co_await try_bring(context, request, host, seen, reader, begun)) co_return false;
      attachment.reached = host;
    }
    const auto let_in = [&](pb::Disk& record) {
      pardon(record, seen, host, request.force(), request.askers());
    };
    if (!seen.holds().empty()) {
      meta::Reader later(context.meta, meta::Urgency::kUrgent);
      const meta::Versioned<pb::Disk> present = co_await reread(later, seen);
      // The order takes no hold if the disk was on its way to that host already.
      const auto is_left = [&, was_held = held_when(seen)](const pb::Hold& hold) {
        return hold.client().host() != host && meta::is_live(present.record, hold) &&
               was_held(hold);
      };
      if (request.force() && std::ranges::any_of(present.record.holds(), is_left)) {
        attachment.planned = std::exchange(attachment.reached, {});
        co_return false;
      }
      if (!co_await try_change(context, present, let_in)) co_return false;
    }
  }
  const pb::Host* record = context.roster.host(host);
  if (record == nullptr) {
    attachment.reached.clear();
    co_return false;
  }
  if (token != 0) outcome.set_export_name(meta::with_token(outcome.name(), token));
  outcome.set_host(host);
  outcome.set_socket(record->socket());
  const std::string& name = outcome.export_name().empty() ? outcome.name() : outcome.export_name();
  outcome.set_uri(admin::nbd_uri(name, record->socket()));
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

Task<bool> try_detach(Context& context, pb::Disk seen, bool force, pb::Outcome& outcome,
                      bool& begun) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  const pb::Disk& disk = present.record;
  if (!force && !co_await check_unheld(context, reader, disk)) co_return false;
  if (!disk.owner().empty() && force) {
    const Clients clients = has_changed_hands(disk, seen) ? Clients::kSpare : Clients::kCutOff;
    outcome.set_warning(co_await release_by_force(context, disk, clients, begun));
    co_return !outcome.warning().empty();
  }
  if (!disk.owner().empty()) {
    if (co_await release(context, disk, Clients::kRefuse)) begun = true;
    co_return false;
  }
  co_return co_await try_change(context, present,
                                [&, was_held = held_when(seen)](pb::Disk& record) {
                                  for (pb::Hold& hold : *record.mutable_holds()) {
                                    if (force && was_held(hold)) meta::suspend(record, hold);
                                  }
                                });
}

// A takeover would wait for it, perhaps for longer than the operator does.
Task<> require_logs_up(Context& context, const pb::Disk& disk) {
  const auto is_awaited = [&](const pb::Node& node) {
    const auto has_it = [&](const pb::Epoch& epoch) {
      return std::ranges::count(epoch.members(), node.id(), &pb::Member::node) > 0;
    };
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
    if (!co_await attempt(context.attempt.asker->confirm())) co_return;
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
  order.set_accept_loss(true);
  const std::string host =
      is_served(context, disk) ? disk.owner() : context.hosts.place({&disk, 1}).front();
  TaskGroup renewals(context.env());
  if (is_watched) renewals.spawn(renew_acceptance(context, host, disk.id()));
  co_await give_order(context, host, control::kAttach, order);
  co_return true;
}

// `under_way`: a visitor is connected, and goes on under the leave that it has.
void give_leave(pb::Disk& disk, const pb::MigrateRequest& request, bool under_way, int64_t now,
                int64_t now_there) {
  const std::string& host = request.host();
  const bool held_elsewhere = std::ranges::any_of(disk.holds(), [&](const pb::Hold& hold) {
    return meta::stands(disk, hold) && hold.client().host() != host;
  });
  pb::Migration& leave = *disk.mutable_migration();
  if (host.empty() || (host == disk.owner() && !held_elsewhere)) return leave.clear_to();
  if (!under_way) {
    leave.set_id(request.intent().id());
    leave.set_to(host);
    leave.clear_client();
    leave.set_incoming_only(request.incoming_only());
  }
  // Clocks need not agree, so an owner times it by its own. The next owner would start again.
  leave.set_lapses_there(now_there + meta::kLeaveSeconds);
  leave.set_lapses(disk.owner().empty() ? now + meta::kLeaveSeconds : 0);
}

// The record still shows a visitor that died with its host.
Task<bool> is_under_way(Context& context, pb::Disk disk, std::string host) {
  if (disk.migration().to() != host || !meta::is_visited(disk)) co_return false;
  pb::ClientsQuery query;
  pb::ClientsQuery::Entry& entry = *query.add_entries();
  entry.set_disk(disk.id());
  *entry.mutable_client() = disk.migration().client();
  const std::vector<Sighting> sightings = co_await find_clients(context, std::move(query));
  co_return sightings.front() == pb::Whereabouts::CONNECTED;
}

Task<bool> try_migrate(Context& context, const pb::MigrateRequest& request, pb::Disk seen) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const std::string& host = request.host();
  const int64_t now_there = host.empty() ? 0 : co_await time_on(context, host);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  const bool under_way = co_await is_under_way(context, present.record, host);
  co_return co_await try_change(context, present, [&](pb::Disk& disk) {
    // Sent again, the command must not renew a leave that has been used since.
    if (disk.migration().id() == request.intent().id()) return;
    // If another leave has been given since the command began, the command counts as of then. So it
    // does if the destination has had the disk, and lost it.
    const bool was_there = meta::evicted_since(disk, host, seen.term());
    if (disk.migration().id() == seen.migration().id()) {
      was_there ? disk.mutable_migration()->clear_to()
                : give_leave(disk, request, under_way, context.env().unix_seconds(), now_there);
    }
    if (!was_there) meta::unbar(disk, host);
    pardon(disk, seen, host, false, request.askers());
    let_tokens_return(disk, seen, host);
  });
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
    try {
      meta::Path path = meta::parse_path(name);
      disk_names.push_back(std::move(path.disk));
      attachments.push_back({.snapshot = std::move(path.snapshot)});
    } catch (const Error& error) {
      disk_names.emplace_back();
      attachments.push_back({.seen = std::unexpected(error)});
    }
  }
  auto disks = co_await resolve_all(context, request.intent(), std::move(disk_names));
  for (size_t i = 0; i < disks.size(); ++i) {
    if (attachments[i].seen) attachments[i].seen = std::move(disks[i]);
  }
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
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
    return converge(context, [&, i](bool& begun) {
      return try_detach(context, unwrap(disks[i]), request.force(), outcome, begun);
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
  const bool is_watched = context.attempt.asker != nullptr && request.intent().asker() != 0;
  co_await converge(context, [&] { return try_accept_loss(context, seen, is_watched); });
  co_return {};
}

}  // namespace millpond::manager
