#include "host/role/readers.h"

#include "host/role/opening.h"
#include "host/role/owned_disks.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/given.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::host {
namespace {

constexpr Duration kSweepInterval = 10s;

template <class Items, class Filter>
void erase_all(Items& items, Filter doomed) {
  items.erase(std::remove_if(items.begin(), items.end(), doomed), items.end());
}

// Whether `fresh` may be the client of `broken`, come back. A drive keeps the socket of a broken
// connection until it reconnects, so a process's other drives do not pass for it.
bool takes_over(const Env& env, const pb::Attachment& fresh, const pb::Attachment& broken) {
  if (!broken.client().has_process())
    return !fresh.client().has_process() && fresh.route() == broken.route();
  return meta::is_same_process(fresh.client().process(), broken.client().process()) &&
         std::ranges::none_of(broken.sockets(), [&](uint64_t each) { return env.is_open(each); });
}

Error is_being_read(const std::string& path, const pb::Attachment& reader, bool connected) {
  const std::string who = reader.client().has_process()      ? meta::client_text(reader)
                          : is_known_proxy(reader.program()) ? "a client behind " + reader.program()
                          : reader.route().empty()           ? "an unknown process"
                                                             : "a client at " + reader.route();
  return {Code::kBusy,
          "snapshot {0} is in use on {1} by {2}{3}. Stop that client first, or cut it off with "
          "`millpond snapshot rm {0} --force`",
          path,
          reader.client().host(),
          who,
          connected ? "" : ", which may reconnect at any time"};
}

}  // namespace

Readers::Use::Use(Readers& readers, const pb::Snapshot& snapshot, const Peer& peer)
    : readers_(readers),
      name_(snapshot.disk(), snapshot.name()),
      attachment_(
          meta::new_attachment(readers.context_.env, readers.context_.host, pb::Attachment::TOOL)) {
  attachment_.set_state(pb::Attachment::ACTIVE);
  attachment_.set_snapshot_id(meta::id_of(snapshot));
  attachment_.set_route(peer.address);
  attachment_.set_program(printable(peer.program));
  if (peer.socket != 0) attachment_.add_sockets(peer.socket);
  // A proxy may exit with its connection, though its client comes back.
  if (peer.process.pid != 0 && !is_known_proxy(peer.program))
    *attachment_.mutable_client()->mutable_process() = meta::to_record(peer.process);
  readers.present_[name_].uses[attachment_.client().id()] = this;
}

Readers::Use::~Use() {
  Presence& presence = readers_.present_.at(name_);
  presence.uses.erase(attachment_.client().id());
  if (!may_return_) presence.left.insert(attachment_.client().id());
  readers_.changed_.notify_all();
}

// Those who open together share one commit.
Task<> Readers::Use::open() {
  if (!readers_.may_record()) co_return;
  const Semaphore::Permit turn = co_await readers_.committing_.acquire();
  if (!is_recorded_) co_await readers_.commit(name_);
  if (!is_recorded_) throw Error(Code::kNotFound, "snapshot {} has been removed", name_.second);
}

// A process's connection can seem lost only if this host has failed. A remote or proxied reader's
// may have been closed by something on the way.
void Readers::Use::note_parting(nbd::Parting parting) {
  const bool is_relayed = !attachment_.route().empty() || is_known_proxy(attachment_.program());
  may_return_ = parting == nbd::Parting::kCutOff ||
                (parting == nbd::Parting::kHungUp && is_relayed) ||
                (parting == nbd::Parting::kLost && attachment_.client().has_process());
}

bool Readers::may_record() const {
  return context_.directory.view().level() >= cluster::kTenantsLevel;
}

// `id` is of the snapshot that has the name now, or zero.
void Readers::tidy(const Name& name, uint64_t id, Attachments& attachments) const {
  const auto found = present_.find(name);
  const Presence none;
  const Presence& presence = found == present_.end() ? none : found->second;
  const auto is_broken = [&](const pb::Attachment& each) {
    return !presence.uses.contains(each.client().id());
  };
  erase_all(attachments, [&](const pb::Attachment& each) {
    return each.snapshot_id() != id || presence.left.contains(each.client().id()) ||
           (is_broken(each) && has_exited(context_.env, each.client()));
  });
  for (const auto& [own_id, use] : presence.uses) {
    const auto is_own = [&](const pb::Attachment& each) { return each.client().id() == own_id; };
    if (use->attachment_.snapshot_id() != id || std::ranges::any_of(attachments, is_own)) continue;
    const auto former = std::ranges::find_if(attachments, [&](const pb::Attachment& each) {
      return is_broken(each) && takes_over(context_.env, use->attachment_, each);
    });
    (former == attachments.end() ? *attachments.Add() : *former) = use->attachment_;
  }
}

// Brings both records up to date for one snapshot, and gives its attachments. Hold `committing_`.
Task<Readers::Attachments> Readers::commit(Name name) {
  const meta::Key<pb::Readers> own_key = meta::readers() / context_.host;
  const meta::Key<pb::Snapshot> key = meta::snapshots(name.first) / name.second;
  for (Backoff backoff(2ms, 200ms);; co_await backoff.wait(context_.env)) {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    const auto before = (co_await reader.get(own_key)).value_or(meta::Versioned<pb::Readers>());
    auto snapshot = co_await reader.get(key);

    pb::Readers after = before.record;
    auto& all = *after.mutable_snapshots();
    const auto found = std::ranges::find_if(
        all, [&](const auto& each) { return Name(each.disk(), each.name()) == name; });
    pb::Readers::OfSnapshot& own = found == all.end() ? *all.Add() : *found;
    own.set_disk(name.first);
    own.set_name(name.second);
    tidy(name, snapshot ? meta::id_of(snapshot->record) : 0, *own.mutable_attachments());
    Attachments attachments = own.attachments();
    erase_all(all, [](const auto& each) { return each.attachments().empty(); });

    meta::Transaction transaction(context_.meta, meta::Urgency::kUrgent);
    transaction.expect(own_key, before.revision);
    transaction.put(own_key, after);
    const bool was_listed =
        snapshot && std::ranges::count(snapshot->record.read_on(), context_.host) != 0;
    const bool changes_list = was_listed == attachments.empty();
    if (changes_list) {
      auto& hosts = *snapshot->record.mutable_read_on();
      erase_all(hosts, [&](const std::string& host) { return host == context_.host; });
      if (!was_listed) {
        *hosts.Add() = context_.host;
        if (context_.directory.view().level() >= cluster::kRecordedFactsLevel)
          meta::give(snapshot->record, context_.host);
      }
      transaction.expect(key, snapshot->revision);
      transaction.put(key, snapshot->record);
    }
    // The opening of one who has left may still be on its way, and a commit makes that fail.
    const std::set<std::string> left = present_[name].left;
    if (changes_list || !left.empty() ||
        after.SerializeAsString() != before.record.SerializeAsString()) {
      may_have_any_ = true;
      const auto done = co_await attempt(transaction.commit());
      if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
      if (!done || !*done) continue;
    }
    Presence& presence = present_[name];
    for (const std::string& id : left) presence.left.erase(id);
    for (const pb::Attachment& each : attachments) {
      if (const auto use = presence.uses.find(each.client().id()); use != presence.uses.end())
        use->second->is_recorded_ = true;
    }
    co_return attachments;
  }
}

Task<Readers::Attachments> Readers::commit_in_turn(Name name) {
  const Semaphore::Permit turn = co_await committing_.acquire();
  co_return co_await commit(std::move(name));
}

Task<> Readers::require_unused(pb::UnusedOrder order) {
  const Name name(order.disk(), order.snapshot().substr(order.snapshot().rfind('@') + 1));
  const Time deadline = context_.env.now() + kClientGrace;
  while (!present_[name].uses.empty() && co_await changed_.wait_until(deadline)) {
  }
  const Attachments attachments = co_await commit_in_turn(name);
  if (attachments.empty()) co_return;
  const bool connected = present_[name].uses.contains(attachments[0].client().id());
  if (!connected) probe("host.absent_reader_in_the_way");
  throw is_being_read(order.snapshot(), attachments[0], connected);
}

// It also records those who came during an upgrade, or whom the metadata has forgotten.
Task<> Readers::sweep() {
  std::set<Name> names;
  if (may_have_any_) {
    const Semaphore::Permit turn = co_await committing_.acquire();
    meta::Reader reader(context_.meta);
    if (const auto own = co_await reader.get(meta::readers() / context_.host)) {
      for (const auto& each : own->record.snapshots()) names.emplace(each.disk(), each.name());
    }
    may_have_any_ = !names.empty();
  }
  for (const auto& [name, presence] : present_) names.insert(name);
  for (const Name& name : names) co_await attempt(commit_in_turn(name));
}

Task<> Readers::keep_tidy() {
  for (Time due = context_.env.now() + kSweepInterval;;) {
    const auto parted =
        std::ranges::find_if(present_, [](const auto& each) { return !each.second.left.empty(); });
    if (parted != present_.end() && !may_record()) {
      parted->second.left.clear();
    } else if (context_.env.now() >= due) {
      if (may_record()) co_await attempt(sweep());
      due = context_.env.now() + kSweepInterval;
    } else if (parted == present_.end()) {
      co_await changed_.wait_until(due);
    } else if (!co_await attempt(commit_in_turn(parted->first))) {
      co_await context_.env.sleep_until(due);
    }
    std::erase_if(present_, [](const auto& each) {
      return each.second.uses.empty() && each.second.left.empty();
    });
  }
}

}  // namespace millpond::host
