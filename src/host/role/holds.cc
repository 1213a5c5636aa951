#include "host/role/holds.h"

#include "host/role/client.h"
#include "protocol/meta/holds.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

// A client that has just hung up may not have been noticed yet.
constexpr Duration kSeatGrace = 2s;

template <class T>
const std::shared_ptr<T>& made(std::shared_ptr<T>& slot) {
  if (!slot) slot = std::make_shared<T>();
  return slot;
}

// Without a token, a process is taken for the client, unless an older release let a proxy or a
// remote client in.
bool may_be_proxy(const pb::Hold& who) {
  if (who.client().token() != 0 || who.borrowed_token() != 0) return !is_direct(who);
  return is_known_proxy(who) || !who.client().address().empty();
}

}  // namespace

// A token outlives the process whose connection has merely ended.
bool Holds::Presence::has_let_go() const {
  const bool hung_up = parting == nbd::Parting::kHungUp && who.client().token() == 0;
  return connections == 0 && (parting == nbd::Parting::kGoodbye || hung_up);
}

Holds::Use::Use(Holds& holds, const pb::Disk& disk, const Arrival& arrival)
    : holds_(holds),
      disk_(disk.id()),
      tenants_(made(holds.disks_[disk.id()])),
      who_(arrival.who),
      process_(arrival.as_process),
      may_be_proxy_(may_be_proxy(arrival.who)),
      is_remote_(arrival.is_remote),
      is_exclusive_(may_be_proxy_ && !is_remote_),
      is_onlooker_(who_.client().token() != 0 && is_tool(who_)) {
  const pb::Hold& who = arrival.who;
  auto& present = tenants_->present;
  const auto known = std::ranges::find_if(
      present, [&](const auto& other) { return meta::is_same(other->who.client(), who.client()); });
  const bool returns = known != present.end();
  presence_ = returns ? *known : present.emplace_back(std::make_shared<Presence>(who));
  // A newcomer that is never served leaves nothing behind.
  if (returns ? presence_->has_let_go() : meta::find_hold(disk, who.client()) == nullptr) {
    *presence_ = {.who = who,
                  .partings = presence_->partings,
                  .parting = nbd::Parting::kGoodbye,
                  .untouched = true};
  }
  presence_->away |= presence_->connections == 0 && presence_->stays();
  presence_->is_remote = arrival.is_remote;
  ++presence_->connections;
  for (const Use* other : tenants_->uses) {
    if (other->presence_ != presence_ || !ousts(*other)) continue;
    other->ousted_.set();
    presence_->away = true;
  }
  tenants_->uses.push_back(this);
}

// Of two connections of one client. A remote one that does not oust the other waits for its seat.
bool Holds::Use::ousts(const Use& older) const {
  if (is_onlooker_ || older.is_onlooker_) return false;
  if (older.is_exclusive_) return true;
  return is_remote_ ? !older.is_remote_ && !older.changes_ : older.is_remote_;
}

// A program that is seen to write with the token keeps it. A tool that had it first and has not
// written gives way to any VM, even one that is away.
bool Holds::Use::has_twin() const {
  if (is_onlooker_ && presence_->away && std::ranges::none_of(tenants_->uses, &Use::changes_)) {
    const pb::Hold* own = recorded();
    if (own != nullptr && may_be_a_vms(*own)) return true;
  }
  return std::ranges::any_of(tenants_->uses, [this](const Use* other) {
    if (other->presence_ != presence_ || other->is_ousted() || other->is_outdone_) return false;
    if (is_onlooker_ && !other->is_onlooker_) return true;
    return other->changes_ && !other->may_be_proxy_ && !may_be_one_run(process_, other->process_);
  });
}

Task<> Holds::Use::until_may_change(std::string disk) {
  const Time deadline = holds_.context_.env.now() + kClientGrace;
  while (!is_outdone_ && !may_change() && co_await tenants_->closed.wait_until(deadline)) {
  }
  if (may_change()) co_return;
  probe("host.twin_refused");
  is_outdone_ = true;
  throw Error(Code::kDenied,
              "another client was using that token of disk {0}. Stop it, or run `millpond disk "
              "detach {0} --force`, and start this one afresh",
              disk);
}

void Holds::Use::note_change() {
  presence_->away = false;
  if (std::exchange(changes_, true) || is_onlooker_ || !who_.has_witness()) return;
  const pb::Hold* own = recorded();
  if (own != nullptr && own->witness().pid() == 0) {
    holds_.tasks_.spawn(holds_.commit_witness(disk_, who_));
  }
}

Holds::Use::~Use() {
  tenants_->uses.remove(this);
  tenants_->closed.notify_all();
  if (--presence_->connections > 0) return;
  ++presence_->partings;
  tenants_->parted.notify_all();
  holds_.tasks_.spawn(holds_.commit_parting(disk_, presence_));
}

Task<> Holds::Use::take_seat(pb::Disk disk) {
  const pb::Hold* own = meta::find_hold(disk, presence_->who.client());
  const bool writes = own != nullptr && meta::stands(disk, *own) && own->role() == pb::Hold::WRITER;
  const Time deadline = holds_.context_.env.now() + kSeatGrace;
  const auto is_in_the_seat = [this](const Use* use) {
    const bool looks_on = use->is_ousted() || (use->is_onlooker_ && !use->changes_);
    return use->seated_ || (use->presence_ == presence_ && !use->is_remote_ && !looks_on);
  };
  for (;;) {
    const auto seated = std::ranges::find_if(tenants_->uses, is_in_the_seat);
    if (seated == tenants_->uses.end()) break;
    const Use& other = **seated;
    const bool is_remote = other.is_remote_;
    if (writes && other.presence_ != presence_ && !other.presence_->wrote) other.ousted_.set();
    if (!co_await tenants_->closed.wait_until(deadline)) {
      throw Error(Code::kBusy, "{} has a {} already, and takes one at a time", disk.name(),
                  is_remote ? "remote client" : "local client with that token");
    }
  }
  seated_ = true;
}

Task<> Holds::Use::until_ousted_or(Task<> event) {
  const Promise<> over;
  TaskGroup watchers(holds_.context_.env);
  watchers.spawn(relay(std::move(event), over));
  watchers.spawn(relay(ousted_.get(), over));
  co_await over.get();
}

bool Holds::Use::ousted_may_write() const {
  const auto may_write = [](const Use* use) { return use->is_ousted() && use->changes_; };
  return std::ranges::any_of(tenants_->uses, may_write);
}

Task<> Holds::Use::outlast_ousted() {
  while (!is_ousted() && ousted_may_write()) {
    probe("host.waited_for_old_tunnel");
    co_await tenants_->closed.wait();
  }
}

void Holds::Use::note_grant(const pb::Disk& disk) {
  const pb::Hold* own = meta::find_hold(disk, who_.client());
  if (own != nullptr && own->state() == pb::Hold::SUSPENDED)
    presence_->parting = nbd::Parting::kLost;
}

// Null too if the disk is not serving here.
const pb::Hold* Holds::Use::recorded() const {
  const std::shared_ptr<Attachment> attachment = holds_.attachments_.find(disk_);
  return attachment ? meta::find_hold(attachment->disk->record(), who_.client()) : nullptr;
}

// A goodbye may be from a tool that was given a VM's token, or from a QEMU's second drive.
bool Holds::Use::may_speak_for_another() const {
  const bool has_token = who_.client().token() != 0;
  const pb::Hold* own = recorded();
  if (own != nullptr && is_direct_tool(*own) && is_direct_tool(who_)) return false;
  if (!is_qemu(who_)) return has_token || may_be_proxy_;
  return own == nullptr || (has_token && !own->has_witness()) ||
         may_have_written(*own, holds_.attachments_.find(disk_)->disk->numbered());
}

// A drive keeps the socket of a connection that has broken, until it has a request to make.
bool Holds::Use::has_idle_drive() const {
  const pb::Hold* own = recorded();
  return own != nullptr && std::ranges::any_of(own->sockets(), [&](uint64_t socket) {
           const auto has_it = [&](const Use* use) {
             return std::ranges::count(use->who_.sockets(), socket) != 0;
           };
           return std::ranges::none_of(tenants_->uses, has_it) &&
                  holds_.context_.env.is_open(socket);
         });
}

void Holds::Use::note_parting(nbd::Parting parting, bool yielded) {
  // The client may still come back on the connection that we broke, or that its proxy did. A remote
  // one that vanishes lets go.
  const bool hung_up = parting == nbd::Parting::kHungUp && may_be_proxy_;
  const bool is_not_its_own = presence_->away && may_speak_for_another();
  const bool died_with_token = parting == nbd::Parting::kHungUp && who_.client().token() != 0;
  const bool stays = parting == nbd::Parting::kGoodbye
                         ? is_not_its_own || has_idle_drive()
                         : hung_up || is_exclusive_ || (died_with_token && is_not_its_own);
  presence_->hung_up = hung_up && !is_ousted();
  presence_->parting = stays || is_ousted() ? nbd::Parting::kCutOff : parting;
  presence_->away |= presence_->parting == nbd::Parting::kCutOff;
  presence_->away |= is_remote_ && parting == nbd::Parting::kLost;
  presence_->yielded = yielded;
}

const Holds::Presence* Holds::find(DiskId disk, const pb::Client& client) const {
  const auto tenants = disks_.find(disk);
  if (tenants == disks_.end()) return nullptr;
  for (const auto& presence : tenants->second->present) {
    if (meta::is_same(presence->who.client(), client)) return presence.get();
  }
  return nullptr;
}

const pb::Hold* Holds::find_writing_tool(DiskId disk, const pb::Client& token) const {
  const auto tenants = disks_.find(disk);
  if (tenants == disks_.end()) return nullptr;
  for (const Use* use : tenants->second->uses) {
    const bool writes = use->is_onlooker_ && use->changes_ && use->presence_->wrote;
    if (writes && meta::is_same(use->who_.client(), token) &&
        !is_gone(context_.env, use->process_.client())) {
      return &use->process_;
    }
  }
  return nullptr;
}

pb::Whereabouts::Answer Holds::whereabouts(DiskId disk, const pb::Client& client) const {
  const Presence* presence = find(disk, client);
  if (presence != nullptr && presence->connections > 0) return pb::Whereabouts::CONNECTED;
  return is_gone(context_.env, client) ? pb::Whereabouts::GONE : pb::Whereabouts::AWAY;
}

// A client whose hold was taken may have hung up only because its host had stopped answering. A
// migration's source had answers, and its hanging up stands for its exit where that cannot be seen.
void Holds::tidy(pb::Disk& disk) const {
  meta::erase_holds(disk, [&](const pb::Hold& hold) {
    const pb::Client& client = hold.client();
    if (client.token() != 0 && !meta::token_fits(disk, client.token()))
      return !meta::bars_host(disk, hold);
    if (client.host() != context_.host) return false;
    const Presence* presence = find(disk.id(), client);
    const bool let_go =
        presence != nullptr && presence->has_let_go() &&
        (meta::is_live(disk, hold) ||
         (!client.has_process() && (presence->yielded || hold.state() == pb::Hold::PARDONED)));
    return let_go || whereabouts(disk.id(), client) == pb::Whereabouts::GONE;
  });
  for (pb::Hold& hold : *disk.mutable_holds()) {
    const Presence* presence = find(disk.id(), hold.client());
    if (presence == nullptr || !meta::is_live(disk, hold)) continue;
    if (presence->connections > 0) {
      auto& sockets = *hold.mutable_sockets();
      const auto is_closed = [&](uint64_t socket) { return !context_.env.is_open(socket); };
      sockets.erase(std::remove_if(sockets.begin(), sockets.end(), is_closed), sockets.end());
    }
    hold.set_hung_up(presence->connections == 0 && presence->hung_up);
    // Its source keeps the disk, and its leave must not wait for a second start.
    const bool has_failed = hold.hung_up() && presence->is_remote &&
                            hold.state() == pb::Hold::VISITING &&
                            meta::has_attended_hold(disk, context_.host);
    if (!presence->stays() || has_failed) meta::suspend(disk, hold);
  }
  forget_exited_witnesses(disk);
}

// A token outlives its QEMU, so one that was taken is remembered still.
void Holds::forget_exited_witnesses(pb::Disk& disk) const {
  const auto has_exited = [&](const pb::Hold& hold) {
    return hold.client().host() == context_.host && hold.has_witness() &&
           !context_.env.age_of(meta::from_record(hold.witness()));
  };
  const auto is_connected = [&](const pb::Hold& hold) {
    return whereabouts(disk.id(), hold.client()) == pb::Whereabouts::CONNECTED;
  };
  for (pb::Hold& hold : *disk.mutable_holds()) {
    if (has_exited(hold) && meta::bars_host(disk, hold)) hold.clear_witness();
    if (!has_exited(hold) || !meta::is_live(disk, hold)) continue;
    // An empty witness leaves the place to whoever is opening the disk: see add_hold.
    is_connected(hold) ? hold.mutable_witness()->Clear() : meta::suspend(disk, hold);
  }
  meta::erase_holds(disk, [&](const pb::Hold& hold) {
    return has_exited(hold) && (hold.state() == pb::Hold::PARDONED ||
                                (meta::is_live(disk, hold) && !is_connected(hold)));
  });
}

Attachments::Edit Holds::tidying(Attachments::Edit edit) {
  return [this, edit = std::move(edit)](pb::Disk& disk) {
    tidy(disk);
    edit(disk);
  };
}

Task<Arrival> Holds::greet(pb::Disk disk, Arrival arrival, bool without_metadata) {
  Env& env = context_.env;
  tell_from_witness(disk, arrival);
  // A client of its own needs a hold of its own, and so a commit.
  const pb::Hold* tool = find_writing_tool(disk.id(), arrival.who.client());
  if (tool != nullptr && !without_metadata) tell_from_tool(disk, *tool, arrival);
  const pb::Client& client = arrival.who.client();
  if (client.has_process()) {
    const std::optional<Duration> age = env.age_of(meta::from_record(client.process()));
    arrival.is_young = age && *age < env.now() - started_;
  }
  const pb::Hold* hold = meta::find_hold(disk, client);
  if (hold != nullptr && hold->state() == pb::Hold::RENAMED) {
    // It is not trying to get back to the renamed disk if it is connected to that, or has let it
    // go.
    arrival.knows_of_rename = whereabouts(hold->disk(), client) == pb::Whereabouts::CONNECTED;
    if (!arrival.knows_of_rename && !without_metadata) {
      meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
      auto renamed = co_await reader.get(meta::disks() / hold->disk());
      if (renamed) tidy(renamed->record);
      arrival.knows_of_rename = renamed && meta::find_hold(renamed->record, client) == nullptr;
    }
  }
  check_welcome(disk, arrival);
  co_return arrival;
}

Task<> Holds::commit_parting(DiskId disk, std::shared_ptr<Presence> presence) {
  const auto promote = [this](pb::Disk& record) {
    const std::optional<Seq> last = attachments_.last_record(record);
    if (last && record.owner() == context_.host) promote_lone_reader(record, context_.host, *last);
  };
  co_await attempt(attachments_.edit(disk, tidying(promote)));
  if (--presence->partings > 0 || presence->connections > 0) co_return;
  auto& present = disks_.at(disk)->present;
  present.remove(presence);
  if (present.empty()) disks_.erase(disk);
}

void Holds::record_later(const Use& use) {
  use.presence_->unrecorded = true;
  tasks_.spawn(commit_presence(use.disk_, use.presence_, use.who_));
}

Task<> Holds::commit_presence(DiskId disk, std::shared_ptr<Presence> presence, pb::Hold who) {
  const auto record = [this, presence, who](pb::Disk& record) {
    const pb::Hold* known = meta::find_hold(record, presence->who.client());
    const bool lost =
        known != nullptr && known->state() != pb::Hold::RENAMED && !meta::is_live(record, *known);
    if (record.owner() != context_.host || lost || presence->has_let_go()) return;
    pb::Hold& hold = add_hold(record, who, attachments_.last_record(record));
    if (hold.state() == pb::Hold::SUSPENDED && presence->stays()) hold.set_state(pb::Hold::HELD);
    if (presence->refused) hold.set_role(pb::Hold::REFUSED);
    if (presence->wrote) make_writer(record, presence->who.client());
  };
  co_await attempt(attachments_.edit(disk, tidying(record)));
  presence->unrecorded = false;
}

// A QEMU that writes is the token's VM, whoever had it before. Its exit will end the hold, so it
// must still be connected when this is committed.
Task<> Holds::commit_witness(DiskId disk, pb::Hold who) {
  const auto adopt = [this, disk, who](pb::Disk& record) {
    pb::Hold* hold = meta::find_hold(record, who.client());
    const auto tenants = disks_.find(disk);
    const auto is_its = [&](const Use* use) {
      return use->changes_ && meta::is_same_process(use->who_.witness(), who.witness());
    };
    if (hold == nullptr || !meta::stands(record, *hold) || hold->witness().pid() != 0 ||
        tenants == disks_.end() || std::ranges::none_of(tenants->second->uses, is_its)) {
      return;
    }
    *hold->mutable_witness() = who.witness();
    hold->set_program(who.program());
  };
  co_await attempt(attachments_.edit(disk, adopt));
}

// After a restart of this host, only `last` tells whether the recorded writer has written.
const pb::Hold* Holds::find_rival(const pb::Disk& disk, Seq last, const Presence& presence) const {
  for (const auto& other : disks_.at(disk.id())->present) {
    const pb::Hold* hold = meta::find_hold(disk, other->who.client());
    const bool pending = other->unrecorded && (hold == nullptr || meta::is_live(disk, *hold));
    const bool holds = pending || (hold != nullptr && meta::stands(disk, *hold));
    if (other.get() != &presence && other->wrote && holds && other->stays()) return &other->who;
  }
  for (const pb::Hold& hold : disk.holds()) {
    if (!meta::stands(disk, hold)) continue;
    const Presence* other = find(disk.id(), hold.client());
    if (other == &presence || (other != nullptr && other->has_let_go())) continue;
    const bool wrote = may_have_written(hold, last) && (other == nullptr || !other->untouched);
    if (wrote ? !is_gone(context_.env, hold.client()) : gives_way_to(presence.who, hold)) {
      return &hold;
    }
  }
  return nullptr;
}

bool Holds::try_begin_writing(const Use& use, const disk::Disk& disk) {
  Presence& presence = *use.presence_;
  if (presence.refused || use.tenants_->choosing_writer.held() > 0) return false;
  if (use.ousted_may_write()) return false;
  if (!is_writer(disk.record(), presence.who.client(), disk.numbered()) ||
      find_rival(disk.record(), disk.numbered(), presence) != nullptr) {
    return false;
  }
  presence.wrote = true;
  presence.untouched = false;
  return true;
}

Task<> Holds::begin_writing(const Use& use, std::shared_ptr<Attachment> attachment) {
  const Promise<> chosen;
  tasks_.spawn(relay(choose_writer(use.tenants_, use.presence_, std::move(attachment)), chosen));
  co_await chosen.get();
}

// It is not cancelled with the write, since the recorded writer must wait for its commit.
Task<> Holds::choose_writer(std::shared_ptr<Tenants> tenants, std::shared_ptr<Presence> presence,
                            std::shared_ptr<Attachment> attachment) {
  const Semaphore::Permit turn = co_await tenants->choosing_writer.acquire();
  disk::Disk& disk = *attachment->disk;
  const pb::Client client = presence->who.client();
  const Time deadline = context_.env.now() + kClientGrace;
  for (;; co_await tenants->parted.wait_until(deadline)) {
    if (presence->connections == 0 || !attachment->serving()) {
      throw Error(Code::kStale, "the disk is leaving this host");
    }
    const pb::Hold* own = meta::find_hold(disk.record(), client);
    presence->refused |= own != nullptr && own->role() == pb::Hold::REFUSED;
    if (presence->refused) {
      throw Error(Code::kDenied, "another client was writing disk {}: start this one afresh",
                  disk.record().name());
    }
    const pb::Hold* rival = find_rival(disk.record(), disk.numbered(), *presence);
    if (rival == nullptr) break;
    if (context_.env.now() < deadline) continue;
    probe("host.second_writer_refused");
    presence->refused = true;
    tasks_.spawn(commit_presence(disk.record().id(), presence, presence->who));
    throw Error(
        Code::kDenied,
        "disk {0} is being written by {1}. If that has closed it or gone, run `millpond disk "
        "detach {0} --force`, and start this client afresh",
        disk.record().name(), meta::client_text(*rival));
  }
  if (presence->unrecorded) {
    tasks_.spawn(commit_presence(disk.record().id(), presence, presence->who));
  } else if (!is_writer(disk.record(), client, disk.numbered())) {
    probe("host.writer_changed");
    co_await disk.amend(tidying([&](pb::Disk& record) {
      // A writer whose hold was suspended may have come back ahead of this commit.
      if (presence->connections == 0 || find_rival(record, disk.numbered(), *presence) != nullptr) {
        throw Error(Code::kStale, "the clients of disk {} have changed", record.name());
      }
      make_writer(record, client);
    }));
  }
  presence->wrote = true;
  presence->untouched = false;
}

Task<> Holds::require_none(pb::HoldsOrder order) {
  const DiskId id = order.disk();
  if (const auto found = disks_.find(id); found != disks_.end()) {
    const std::shared_ptr<Tenants> tenants = found->second;
    const auto is_connected = [](const auto& presence) { return presence->connections > 0; };
    const Time deadline = context_.env.now() + kClientGrace;
    while (std::ranges::any_of(tenants->present, is_connected) &&
           co_await tenants->parted.wait_until(deadline)) {
    }
  }
  const auto is_connected = [this, id](const pb::Hold& hold) {
    return whereabouts(id, hold.client()) == pb::Whereabouts::CONNECTED;
  };
  const auto excuse = [this, order, is_connected](pb::Disk& record) {
    for (pb::Hold& hold : *record.mutable_holds()) {
      if (hold.client().host() != context_.host || is_connected(hold)) continue;
      // A VM that has crashed starts elsewhere. Behind a known proxy a crash is not likely enough.
      const bool restarts = hold.hung_up() && !is_known_proxy(hold) && order.token() != 0 &&
                            order.token() == hold.client().token();
      if (restarts || meta::is_among(hold.client(), order.askers())) meta::suspend(record, hold);
    }
  };
  const std::optional<pb::Disk> disk = co_await attachments_.edit(id, tidying(excuse), true);
  if (!disk) co_return;
  for (const pb::Hold& hold : disk->holds()) {
    if (hold.client().host() != context_.host || !meta::stands(*disk, hold)) continue;
    if (!is_connected(hold)) probe("host.absent_client_holds");
    throw in_use(*disk, context_.host, &hold, is_connected(hold), order.overtaken());
  }
}

}  // namespace millpond::host
