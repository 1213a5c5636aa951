#include "host/role/clients.h"

#include "protocol/cluster/level.h"
#include "protocol/meta/former_clients.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/vms.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::host {
namespace {

// Whether both use one attachment, at once or in turn.
bool share_attachment(const pb::Client& a, const pb::Client& b) {
  return a.id().empty() ? meta::is_same(a, b) : a.id() == b.id();
}

Task<> update_alone(std::shared_ptr<OwnedDisk> owned, OwnedDisks::Edit edit, meta::Era era) {
  const Semaphore::Permit turn = co_await owned->choosing_writer.acquire();
  co_await owned->disk->update(std::move(edit), era);
}

// Whoever opens it next is a new client.
void free_for_next_tool(pb::Attachment& attachment) {
  attachment.mutable_client()->clear_process();
  attachment.clear_program();
  attachment.clear_role();
  attachment.clear_unwritten_at();
}

}  // namespace

Clients::Use::Use(Clients& clients, DiskId disk, const pb::Attachment& attachment, uint64_t socket)
    : clients_(clients),
      disk_(disk),
      attachment_(attachment),
      socket_(socket),
      presence_(clients.find(disk, attachment.client())) {
  if (!presence_) {
    presence_ = clients.present_[disk].emplace_back(
        new Presence{{}, attachment.client(), clients.disks_.ref(disk)});
  }
  presence_->uses.push_back(this);
  presence_->sockets.insert(socket);
}

Clients::Use::Use(Clients& clients, DiskId disk, const PackedUse& packed)
    : Use(clients, disk, packed.attachment, packed.socket) {
  static_cast<Activity&>(*presence_) = packed.activity;
}

Clients::Use::~Use() {
  presence_->uses.remove(this);
  clients_.changed_.notify_all();
  if (!presence_->uses.empty()) return;
  if (presence_->outcome == Outcome::kStays) {
    clients_.forget(disk_, presence_);
  } else {
    clients_.tasks_.spawn(clients_.commit_parting(disk_, presence_));
  }
}

void Clients::Use::note_opening(const pb::Disk& disk) {
  const pb::Attachment* own = meta::find_attachment(disk, attachment_.client());
  if (own != nullptr && meta::is_in_use(disk, *own)) return;
  const bool keeps_it = own != nullptr || meta::kind_of(attachment_) != pb::Attachment::TOOL;
  presence_->outcome = keeps_it ? Outcome::kIdle : Outcome::kLetsGo;
  presence_->is_unsure = true;
}

// A relayed client's connection may have been closed only by its proxy. A process's can seem lost
// only if this host has failed. A VM that hangs up and runs on may come back.
void Clients::Use::note_parting(nbd::Parting parting) {
  using enum nbd::Parting;
  const pb::Attachment::Kind kind = meta::kind_of(attachment_);
  const bool leaves =
      parting == kGoodbye || parting == (kind == pb::Attachment::RELAYED ? kLost : kHungUp);
  const bool may_return =
      kind == pb::Attachment::RELAYED || (kind == pb::Attachment::VM && parting == kHungUp);
  presence_->is_unsure = false;
  presence_->is_lost = leaves && parting == kLost;
  presence_->outcome = !leaves ? Outcome::kStays : may_return ? Outcome::kIdle : Outcome::kLetsGo;
  if (!leaves) presence_->sockets.erase(socket_);
}

Task<> Clients::Use::until_dropped_or(Task<> event) {
  const Promise<> over;
  TaskGroup watchers(clients_.context_.env);
  watchers.spawn(relay(std::move(event), over));
  watchers.spawn(relay(dropped_.get(), over));
  co_await over.get();
}

std::shared_ptr<Clients::Presence> Clients::find(DiskId disk, const pb::Client& client) const {
  const auto here = present_.find(disk);
  if (here == present_.end()) return nullptr;
  for (const auto& presence : here->second) {
    if (meta::is_same(presence->client, client)) return presence;
  }
  return nullptr;
}

void Clients::forget(DiskId disk, const std::shared_ptr<Presence>& presence) {
  present_.at(disk).remove(presence);
  if (present_.at(disk).empty()) present_.erase(disk);
  changed_.notify_all();
}

bool Clients::has_exited(const pb::Client& client) const {
  return host::has_exited(context_.env, client);
}

pb::Whereabouts::Answer Clients::whereabouts(DiskId disk, const pb::Client& client) const {
  const std::shared_ptr<Presence> presence = find(disk, client);
  if (presence && !presence->uses.empty()) return pb::Whereabouts::CONNECTED;
  return has_exited(client) ? pb::Whereabouts::GONE : pb::Whereabouts::AWAY;
}

// A drive keeps the socket of a connection that has broken, until it has a request to make.
Clients::Outcome Clients::outcome_of(DiskId disk, const pb::Attachment& attachment) const {
  const pb::Client& client = attachment.client();
  if (client.host() != context_.host) return Outcome::kStays;
  const std::shared_ptr<Presence> presence = find(disk, client);
  if (presence && !presence->uses.empty()) return Outcome::kStays;
  if (attachment.has_peer() && meta::is_qemu_itself(attachment.program()) &&
      !context_.env.age_of(meta::from_record(attachment.peer()))) {
    return Outcome::kIdle;
  }
  const bool is_unseen_tool =
      meta::kind_of(attachment) == pb::Attachment::TOOL && !client.has_process();
  if (has_exited(client) || (is_unseen_tool && !client.id().empty())) return Outcome::kLetsGo;
  const auto is_kept = [&](uint64_t socket) {
    return !presence->sockets.contains(socket) && context_.env.is_open(socket);
  };
  if (!presence || std::ranges::any_of(attachment.sockets(), is_kept)) return Outcome::kStays;
  return presence->outcome;
}

void Clients::tidy_connected(pb::Disk& disk, meta::LastRecord last) const {
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    const std::shared_ptr<Presence> presence = find(disk.id(), attachment.client());
    if (!presence || presence->uses.empty() || !meta::is_in_use(disk, attachment)) continue;
    if (attachment.role() == pb::Attachment::WRITER && presence->wrote) {
      attachment.clear_unwritten_at();
    } else if (attachment.role() == pb::Attachment::WRITER && last &&
               has_exited(presence->client)) {
      // Its connection may only seem open, or may have been handed on.
      meta::make_idle(disk, attachment, last);
      attachment.set_state(pb::Attachment::ACTIVE);
      attachment.set_unwritten_at(*last);
    }
    auto& sockets = *attachment.mutable_sockets();
    const auto is_closed = [&](uint64_t socket) { return !context_.env.is_open(socket); };
    sockets.erase(std::remove_if(sockets.begin(), sockets.end(), is_closed), sockets.end());
  }
}

void Clients::tidy(pb::Disk& disk) const {
  const meta::LastRecord last = disks_.last_record(disk);
  meta::call_off_if_source_stayed(context_.env, disk, context_.host);
  tidy_connected(disk, last);
  std::vector<pb::Client> gone;
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    const pb::Client& client = attachment.client();
    const Outcome outcome = outcome_of(disk.id(), attachment);
    if (!meta::is_live(disk, attachment)) {
      const bool is_pin = meta::leaves_pin(attachment) &&
                          context_.directory.view().level() < cluster::kTenantsLevel &&
                          (outcome == Outcome::kStays || !has_exited(client));
      if (!is_pin) gone.push_back(client);
      continue;
    }
    if (outcome == Outcome::kStays) continue;
    if (&attachment == meta::find_resumable_source(disk, disk.migration().id()) &&
        !meta::has_left(context_.env, attachment)) {
      continue;
    }
    const bool is_reused = !client.id().empty() && attachment.kind() == pb::Attachment::TOOL;
    const bool is_next = attachment.state() == pb::Attachment::NEXT;
    // An idle destination would miss its confirmation, so a VM that may come back stays next.
    if (is_next && outcome == Outcome::kIdle && attachment.kind() == pb::Attachment::VM) continue;
    // An outage of its network says nothing of whether its VM has moved.
    const std::shared_ptr<Presence> presence = find(disk.id(), client);
    if (presence && presence->is_lost && attachment.role() != pb::Attachment::READER) {
      attachment.set_is_lost(true);
    }
    if (is_next && attachment.is_lost()) {
      attachment.set_state(pb::Attachment::IDLE);
      continue;
    }
    if (is_next || (outcome == Outcome::kLetsGo && !is_reused)) {
      gone.push_back(client);
      continue;
    }
    if (attachment.state() == pb::Attachment::ACTIVE) meta::make_idle(disk, attachment, last);
    if (is_reused) free_for_next_tool(attachment);
  }
  const auto is_gone = [&](const pb::Attachment& attachment) {
    return std::ranges::any_of(gone,
                               std::bind_front(meta::is_same, std::cref(attachment.client())));
  };
  meta::erase_attachments(disk, is_gone, last);
}

OwnedDisks::Edit Clients::tidying(OwnedDisks::Edit edit) const {
  return [this, edit = std::move(edit)](pb::Disk& disk) {
    if (const auto here = present_.find(disk.id()); here != present_.end()) {
      for (const auto& presence : here->second)
        presence->may_be_committed |= presence->uses.empty();
    }
    tidy(disk);
    edit(disk);
  };
}

Task<> Clients::update(std::shared_ptr<OwnedDisk> owned, OwnedDisks::Edit edit, meta::Era era) {
  return disks_.see_through(owned, update_alone(owned, std::move(edit), std::move(era)));
}

bool Clients::is_parting(DiskId disk, const pb::Client& client) const {
  const auto here = present_.find(disk);
  return here != present_.end() && std::ranges::any_of(here->second, [&](const auto& presence) {
           return presence->uses.empty() && share_attachment(presence->client, client);
         });
}

Task<> Clients::outlast_parting(DiskId disk, pb::Client client) {
  while (is_parting(disk, client)) co_await changed_.wait();
}

void Clients::take_parting_back(const pb::Disk& disk, const Caller& caller) try {
  const std::shared_ptr<Presence> presence = find(disk.id(), find_for(disk, caller).client());
  if (!presence || !presence->uses.empty() || !presence->is_lost || presence->is_unsure ||
      presence->may_be_committed) {
    return;
  }
  probe("host.parting_taken_back");
  presence->outcome = Outcome::kStays;
  forget(disk.id(), presence);
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): its opening will be refused
}

void Clients::check_may_connect(const pb::Disk& disk, const pb::Attachment& attachment) const {
  const auto here = present_.find(disk.id());
  if (here == present_.end()) return;
  for (const auto& presence : here->second) {
    if (!share_attachment(presence->client, attachment.client())) continue;
    if (!takes_one_connection(attachment) && meta::is_same(presence->client, attachment.client())) {
      continue;
    }
    probe("host.second_connection_refused");
    throw Error(Code::kBusy,
                "that name of disk {0} has a connection already, and takes one at a time. If that "
                "one is dead, drop it with `millpond disk disconnect {0}`{1}",
                disk.name(),
                attachment.one_connection() ? ". For a tool that needs several, and is behind no "
                                              "proxy, attach the disk with --multi-conn"
                                            : "");
  }
}

Task<> Clients::commit_parting(DiskId disk, std::shared_ptr<Presence> presence) {
  const OwnedDisks::Edit edit = tidying([this](pb::Disk& record) {
    const meta::LastRecord last = disks_.last_record(record);
    if (last && hosts_in_the_way(record, context_.host, false).empty()) {
      prefer_lone_client(record, *last);
    }
  });
  // A commit that waited for the metadata would keep a client out that is back before it.
  for (Backoff backoff(10ms, 2s); presence->is_lost && !presence->may_be_committed;) {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    const bool answers = (co_await attempt(reader.get(meta::disks() / disk))).has_value();
    if (!answers) co_await backoff.wait(context_.env);
    if (presence->outcome == Outcome::kStays && find(disk, presence->client) != presence) co_return;
    if (answers) break;
  }
  presence->may_be_committed = true;
  for (Backoff backoff(10ms, 2s);
       !co_await attempt(disks_.edit(disk, edit, presence->is_unsure));) {
    co_await backoff.wait(context_.env);
  }
  forget(disk, presence);
  // A VM that exits hangs up first.
  if (presence->outcome != Outcome::kIdle || !presence->client.has_process()) co_return;
  for (const Duration pause : {100ms, 1000ms, 10'000ms}) {
    co_await context_.env.sleep(pause);
    if (!has_exited(presence->client)) continue;
    co_await attempt(disks_.edit(disk, edit));
    break;
  }
}

bool Clients::try_begin_writing(const Use& use, const OwnedDisk& owned) {
  Presence& presence = *use.presence_;
  const pb::Disk& record = owned.disk->record();
  const Seq last = owned.disk->numbered();
  const pb::Attachment* own = meta::find_attachment(record, presence.client);
  if (presence.refused || own == nullptr || !is_writer(record, *own, last)) return false;
  // A commit that is under way may be counting on this client to yield.
  const bool may_yield = !presence.wrote && find_firm_writer(record, last) != own;
  if (may_yield && owned.choosing_writer.held() > 0) return false;
  presence.wrote = true;
  return true;
}

Task<> Clients::begin_writing(const Use& use, std::shared_ptr<OwnedDisk> owned) {
  return disks_.see_through(owned, choose_writer(use.presence_, owned));
}

// kBusy if it may pass, and else kDenied. `disk` is tidy.
std::optional<Error> Clients::objection_to_write(const pb::Disk& disk, const Presence& presence,
                                                 Seq last) const {
  const pb::Attachment* own = meta::find_attachment(disk, presence.client);
  if (presence.uses.empty() || own == nullptr || !meta::is_active(disk, *own)) {
    throw Error(Code::kStale, "the client's attachment has ended");
  }
  // A VM that has left its source is still the disk's writer, though it has not taken it yet.
  const pb::Attachment* next = meta::find_next(disk);
  const bool may_write = !presence.refused &&
                         (may_become_writer(*own, last) || may_commit_into(disk, *own)) &&
                         (next == nullptr || meta::may_be_source(*own, *next));
  const pb::Attachment* writer = find_firm_writer(disk, last);
  if (writer != nullptr && writer != own) {
    return Error(may_write ? Code::kBusy : Code::kDenied,
                 "disk {0} is being written by {1}. If that has closed it or gone, run `millpond "
                 "disk detach {0} --force`, and start this client afresh",
                 disk.name(), meta::client_text(*writer));
  }
  if (const pb::Attachment* vm = find_overlay(disk, *own); vm != nullptr && writer != own) {
    return Error(Code::kDenied, "disk {} backs an overlay of {}", disk.name(),
                 meta::client_text(*vm));
  }
  if (may_write) return std::nullopt;
  return Error(Code::kDenied, "another client was writing disk {}: start this one afresh",
               disk.name());
}

// It is not cancelled with the write, since the recorded writer must wait for its commit.
Task<> Clients::choose_writer(std::shared_ptr<Presence> presence,
                              std::shared_ptr<OwnedDisk> owned) {
  disk::Disk& disk = *owned->disk;
  const Time deadline = context_.env.now() + kClientGrace;
  for (;; co_await changed_.wait_until(deadline)) {
    const Semaphore::Permit turn = co_await owned->choosing_writer.acquire();
    if (!owned->serving()) throw Error(Code::kStale, "the disk is leaving this host");
    pb::Disk tidied = disk.record();
    tidy(tidied);
    if (const std::optional<Error> why = objection_to_write(tidied, *presence, disk.numbered())) {
      if (why->code() == Code::kBusy && context_.env.now() < deadline) continue;
      probe("host.second_writer_refused");
      // A commit into a backing disk may be tried again.
      const bool is_final = !meta::find_attachment(tidied, presence->client)->is_backing();
      if (is_final && !std::exchange(presence->refused, true)) {
        tasks_.spawn(commit_refusal(tidied.id(), presence->client));
      }
      throw Error(Code::kDenied, "{}", why->what());
    }
    const pb::Attachment* own = meta::find_attachment(disk.record(), presence->client);
    if (!is_writer(disk.record(), *own, disk.numbered())) {
      probe("host.writer_changed");
      co_await disk.amend(tidying([&](pb::Disk& record) {
        if (objection_to_write(record, *presence, disk.numbered())) {
          throw Error(Code::kStale, "the clients of disk {} have changed", record.name());
        }
        make_writer(record, presence->client, disk.numbered());
      }));
    }
    presence->wrote = true;
    co_return;
  }
}

// What it believes of the disk is wrong from now on, on any later connection too.
Task<> Clients::commit_refusal(DiskId disk, pb::Client client) {
  co_await attempt(disks_.edit(disk, [client](pb::Disk& record) {
    pb::Attachment* own = meta::find_attachment(record, client);
    if (own != nullptr && own->role() == pb::Attachment::CANDIDATE) {
      own->set_role(pb::Attachment::READER);
    }
  }));
}

void Clients::note_confirmed(DiskId disk, const pb::Client& client) {
  if (const std::shared_ptr<Presence> presence = find(disk, client)) {
    for (const Use* use : presence->uses) use->confirmed.set();
  }
}

void Clients::note_arrived(const pb::Process& vm) {
  for (const auto& [disk, presences] : present_) {
    for (const auto& presence : presences) {
      if (meta::is_same_process(presence->client.process(), vm)) {
        note_confirmed(disk, presence->client);
      }
    }
  }
}

Task<> Clients::disconnect(DiskId disk) {
  const auto any_use = [&](const std::function<bool(const Use*)>& test) {
    return present_.contains(disk) && std::ranges::any_of(present_.at(disk), [&](const auto& each) {
             return std::ranges::any_of(each->uses, test);
           });
  };
  any_use([](const Use* use) {
    use->dropped_.set();
    return false;
  });
  while (any_use(&Use::is_dropped)) co_await changed_.wait();
}

Task<> Clients::await_departures(DiskId disk, std::function<bool(const pb::Client&)> awaited) {
  const auto is_there = [&](const auto& presence) {
    return !presence->uses.empty() && (!awaited || awaited(presence->client));
  };
  const Time deadline = context_.env.now() + kClientGrace;
  while (present_.contains(disk) && std::ranges::any_of(present_.at(disk), is_there) &&
         co_await changed_.wait_until(deadline)) {
  }
}

Task<> Clients::require_unused(pb::UnusedOrder order) {
  const DiskId id = order.disk();
  co_await await_departures(id);
  const auto is_connected = [this, id](const pb::Attachment& attachment) {
    return whereabouts(id, attachment.client()) == pb::Whereabouts::CONNECTED;
  };
  const auto excuse = [this, order, is_connected](pb::Disk& record) {
    const pb::Attachment* source = meta::find_resumable_source(record, order.migration());
    for (pb::Attachment& each : *record.mutable_attachments()) {
      if (each.client().host() == context_.host && meta::is_active(record, each) &&
          !is_connected(each) &&
          (meta::is_among(each.client(), order.requesters()) ||
           (&each == source && meta::has_left(context_.env, each)))) {
        meta::make_idle(record, each, disks_.last_record(record));
      }
    }
  };
  const std::optional<pb::Disk> disk = co_await disks_.edit(id, tidying(excuse), true);
  if (!disk) co_return;
  for (const pb::Attachment& each : disk->attachments()) {
    if (each.client().host() != context_.host || !meta::is_in_use(*disk, each)) continue;
    if (!is_connected(each)) probe("host.absent_client_in_the_way");
    throw in_use(*disk, context_.host, &each, is_connected(each), order.overtaken());
  }
}

std::optional<size_t> Clients::count_if_all_connected(DiskId disk, size_t connections) const {
  const auto here = present_.find(disk);
  if (here == present_.end()) return 0;
  size_t uses = 0;
  for (const auto& presence : here->second) {
    if (presence->uses.empty() || std::ranges::any_of(presence->uses, &Use::is_dropped))
      return std::nullopt;
    uses += presence->uses.size();
  }
  return uses == connections ? std::optional(here->second.size()) : std::nullopt;
}

void Clients::let_go(DiskId disk) {
  if (!present_.contains(disk)) return;
  for (const auto& presence : present_.at(disk)) presence->outcome = Outcome::kStays;
}

// Only a tool's or a backing disk's role can change, and what a client is told must not.
//
// A flush has nothing to do, but on a broken connection it fails a migration or a save. Only plain
// QEMU needs one: it reconnects for it as it closes a disk, and so can say goodbye.
nbd::ExportInfo export_info(const pb::Disk& disk, const pb::Attachment& attachment) {
  return {.size = disk.size(),
          .read_only = attachment.kind() != pb::Attachment::TOOL &&
                       attachment.role() == pb::Attachment::READER && !attachment.is_backing(),
          .id = disk.id(),
          .exclusive = takes_one_connection(attachment),
          .offers_flush = attachment.pid_file().empty()};
}

}  // namespace millpond::host
