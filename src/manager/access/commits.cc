#include "manager/access/commits.h"

#include <algorithm>
#include <array>

#include "manager/access/disk_rules.h"
#include "manager/access/grants.h"
#include "manager/access/reads.h"
#include "manager/membership/hosts.h"
#include "protocol/cluster/usage.h"
#include "protocol/images/images.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/given.h"
#include "protocol/meta/marks.h"
#include "protocol/meta/readers.h"

namespace millpond::access {
namespace {

// The rules for keys that start so depend on what is stored there.
constexpr auto kCompared = std::to_array<std::string_view>(
    {"disk/", "layer/", "snapshot/", "host/", "image/", "temporary/", "audit/"});

Revision revision_of(const std::optional<pb::Entry>& entry) {
  return entry ? entry->revision() : 0;
}

// One that expects another revision than is present.
const pb::Compare* find_failing(const pb::CommitRequest& request, const Changes::Entries& present) {
  for (const pb::Compare& compare : request.compares()) {
    const auto found = present.find(compare.key());
    if (found != present.end() && revision_of(found->second) != compare.revision()) return &compare;
  }
  return nullptr;
}

// With `recent`, a record may be the one that the commit expects and not the present one. Without,
// all are of one revision, and those that the commit only compares are among them.
Task<Changes::Entries> read_present(meta::Reader reader, const pb::CommitRequest& request,
                                    const manager::Follower* recent) {
  std::vector<std::string> keys(request.erases().begin(), request.erases().end());
  for (const pb::Entry& put : request.puts()) keys.push_back(put.key());
  std::erase_if(keys, [](const std::string& key) {
    return std::ranges::none_of(kCompared,
                                [&](std::string_view start) { return key.starts_with(start); });
  });
  Changes::Entries present;
  for (const pb::Compare& compare : request.compares()) {
    if (recent == nullptr) {
      if (std::ranges::count(keys, compare.key()) == 0) keys.push_back(compare.key());
      continue;
    }
    std::optional<pb::Entry> expected = recent->find(compare.key(), compare.revision());
    if ((expected || compare.revision() == 0) && std::erase(keys, compare.key()) != 0)
      present[compare.key()] = std::move(expected);
  }
  if (keys.empty()) co_return present;
  auto entries = co_await reader.get_entries(keys);
  for (size_t i = 0; i < keys.size(); ++i) present[keys[i]] = std::move(entries[i]);
  if (const pb::Compare* failing = find_failing(request, present);
      recent != nullptr && failing != nullptr && failing->revision() > reader.revision()) {
    throw Error(Code::kStale, "etcd may have answered from an older state");
  }
  co_return present;
}

void check_registration(Changes& changes, const manager::Roster& roster) {
  const HostCaller& host = changes.host;
  const auto change = changes.take(meta::hosts() / host.name());
  if (!change) return;
  const pb::Host before = change->before.value_or(pb::Host());
  const pb::Host after = change->after.value_or(pb::Host());
  if (change->after && change->before && after.SerializeAsString() == before.SerializeAsString())
    return;
  host.require(after.name() == host.name() && after.credential() == host.connection.peer().serial &&
                   after.draining() == before.draining(),
               "register like that");
  require_own_session(host, roster, after.session());
}

// They concern no other host.
void take_own_records(Changes& changes) {
  const HostCaller& host = changes.host;
  changes.take(meta::marks() / host.name());
  changes.take(meta::readers() / host.name());
  changes.take(cluster::host_usages() / host.name());
  for (const std::string& key : changes.keys_under(meta::tickets().text)) {
    changes.require_same_but(
        {}, changes.take(meta::Key<pb::Ticket>{key})->after.value_or(pb::Ticket()), {});
  }
  for (const std::string& key : changes.keys_under(meta::pins().text)) {
    if (!is_own_pin(host, key)) continue;
    const std::optional<pb::Pins> pins = changes.take(meta::Key<pb::Pins>{key})->after;
    host.require(
        !pins || (key == (meta::pins() / pins->name()).text && pins->attachments_size() == 1),
        "store such a pin");
  }
}

// To have had its layer is not enough, since another host may have gone on filling that.
Task<bool> may_read_snapshot(HostCaller& host, const pb::Snapshot& snapshot, KeyRights& keys) {
  if (meta::is_given(snapshot, host.name())) co_return true;
  meta::Reader reader = host.reader();
  const auto disk = co_await reader.get(meta::disks() / snapshot.disk());
  if (disk && co_await host.is_given(disk->record)) co_return true;
  co_return co_await keys.has_child_of(host, snapshot.layer());
}

// A host speaks only of its own readers, and has none of what it cannot read. What it has read
// stays given to it, which this notes in `before`.
Task<> check_readers(HostCaller& host, pb::Snapshot& before, const pb::Snapshot& after,
                     KeyRights& keys) {
  std::multiset<std::string> old(before.read_on().begin(), before.read_on().end());
  std::multiset<std::string> now(after.read_on().begin(), after.read_on().end());
  const size_t was_listed = old.erase(host.name());
  const size_t is_listed = now.erase(host.name());
  host.require(old == now && is_listed <= 1, "speak for another host's readers");
  if (is_listed <= was_listed) co_return;
  if (!co_await may_read_snapshot(host, before, keys)) {
    throw Error(
        Code::kNotGiven,
        "{0} has not been given that snapshot. Run `millpond disk attach --host {0}` for it",
        host.name());
  }
  if (after.given_to_size() > before.given_to_size()) meta::give(before, host.name());
}

// Any host may void a save, since the disk may have left it by then. Only one that has the disk may
// vouch for a save, and none may list another VM.
Task<> check_snapshot(Changes& changes, meta::Key<pb::Snapshot> key, KeyRights& keys) {
  HostCaller& host = changes.host;
  auto [before, after] = changes.take_edit(key);
  co_await check_readers(host, before, after, keys);
  changes.require_set_by<Setter::kGivenHost>(before, after);
  bool vouches = false;
  for (const pb::Process& vm : after.stopped_vms()) {
    const auto old = std::ranges::find_if(before.stopped_vms(),
                                          std::bind_front(meta::is_same_process, std::cref(vm)));
    host.require(old != before.stopped_vms().end(), "make a save fit a snapshot");
    vouches = vouches || old->SerializeAsString() != vm.SerializeAsString();
  }
  if (!vouches) co_return;
  meta::Reader reader = host.reader();
  const auto disk = co_await reader.get(meta::disks() / before.disk());
  if (!disk) throw Error(Code::kStale, "the snapshot's disk has been removed");
  if (!host.is_named_in(disk->record) && !co_await host.is_given(disk->record))
    throw meta::not_given(disk->record.name(), host.name());
}

Task<> check_boots(Changes& changes, meta::Key<pb::Image> key, KeyRights& keys) {
  const auto [before, after] = changes.take_edit(key);
  if (!co_await keys.has_layer(changes.host, before.layer()))
    throw Error(Code::kNotGiven, "{} has no clone of that image", changes.host.name());
  changes.require_same_but(before, after, {pb::Image::kBootsFieldNumber});
  changes.host.require(after.boots_size() <= 2 * images::kMostBoots, "report so many boots");
  for (const pb::Image* image : {&before, &after}) {
    for (const pb::Boot& boot : image->boots()) {
      changes.host.require(boot.parts() <= images::kMostParts, "report so long a boot");
      for (uint32_t part = 0; part < boot.parts(); ++part)
        changes.take(images::part_key(image->layer(), boot.id(), part));
    }
  }
}

// Each must be, byte for byte, one that came with an order.
void check_audit_entries(Changes& changes, const rpc::Handshake& handshake) {
  for (const std::string& key : changes.keys_under("audit/new/")) {
    const std::string entry = changes.take_new(meta::Key<pb::Done>{key}).SerializeAsString();
    changes.host.require(manager::is_signed_entry(handshake, entry), "write its own audit entry");
  }
}

// A disk that was given for its plain name goes on to where a migration takes it.
void check_gift(const HostCaller& host, const DiskChange& disk) {
  const std::string& given_to = disk.after.given_to();
  host.require(
      given_to == disk.before.given_to() || (!disk.before.given_to().empty() && !given_to.empty() &&
                                             given_to == disk.before.migration().to() &&
                                             given_to == disk.after.migration().moved_to()),
      "change Disk.given_to");
}

Task<std::vector<DiskChange>> check_all(Changes& changes, const CommitContext& context) {
  std::vector<DiskChange> disks;
  for (const std::string& key : changes.keys_under(meta::disks().text))
    disks.push_back(co_await check_disk(changes, {key}));
  for (const DiskChange& disk : disks) check_gift(changes.host, disk);
  if (!disks.empty()) check_audit_entries(changes, context.handshake);
  for (const std::string& key : changes.keys_under(meta::all_snapshots().text))
    co_await check_snapshot(changes, {key}, context.keys);
  for (const std::string& key : changes.keys_under(images::records().text))
    co_await check_boots(changes, {key}, context.keys);
  check_registration(changes, context.roster);
  take_own_records(changes);
  for (const std::string& key : changes.keys_under(""))
    changes.host.require(false, fmt::format("change {:?}", key));
  co_return disks;
}

struct Checked {
  pb::CommitRequest request;
  std::vector<meta::Key<pb::Disk>> disks;
  std::vector<DiskChange> changed;
};

// A commit is applied only to the records that it was checked against. So one that expects others
// needs no check: it contradicts itself.
Task<Checked> check_against(HostCaller& host, pb::CommitRequest request, meta::Reader reader,
                            const manager::Follower* recent, const CommitContext& context) {
  Changes::Entries present = co_await read_present(std::move(reader), request, recent);
  const bool must_fail = find_failing(request, present) != nullptr;
  Checked checked;
  for (const auto& [key, entry] : present) {
    if (key.starts_with(meta::disks().text)) checked.disks.push_back({key});
    if (!must_fail && std::ranges::count(request.compares(), key, &pb::Compare::key) != 0) continue;
    pb::Compare& compare = *request.add_compares();
    compare.set_key(key);
    compare.set_revision(revision_of(entry));
  }
  if (!must_fail) {
    Changes changes(host, request, std::move(present));
    checked.changed = co_await check_all(changes, context);
  }
  checked.request = std::move(request);
  co_return checked;
}

// Records of different ages will do to pass a commit, since the store compares them all. They will
// not do to refuse one: a late copy of a commit that was applied would be judged against a mixture
// of the states before and after it.
Task<Checked> check(HostCaller& host, pb::CommitRequest request, const CommitContext& context) {
  host.is_provisional = true;
  Result<Checked> passed =
      co_await attempt(check_against(host, request, host.reader(), &context.recent, context));
  host.is_provisional = false;
  if (passed || passed.error().code() == Code::kUnavailable) co_return unwrap(std::move(passed));
  co_return co_await check_against(
      host, std::move(request), meta::Reader::certain(host.meta, host.urgency), nullptr, context);
}

// It may have failed on an earlier copy of itself, whose answer and grants were lost.
Task<> grant_after_failure(HostCaller& host, std::vector<meta::Key<pb::Disk>> keys,
                           Revision revision) {
  meta::Reader reader = host.reader(revision);
  for (const auto& disk : co_await reader.get_all(std::move(keys))) {
    if (disk) co_await grant_all(host, disk->record, revision);
  }
}

}  // namespace

void require_own_session(const HostCaller& host, const manager::Roster& roster, SessionId session) {
  if (const pb::Host* own = roster.host(host.name()); own != nullptr && own->session() == session)
    return;
  for (const auto& [name, other] : roster.records().hosts)
    host.require(other.session() != session, "use another host's session");
}

Task<pb::CommitReply> commit_for(HostCaller& host, pb::CommitRequest request,
                                 const CommitContext& context) {
  host.require(std::max(request.compares_size(), request.puts_size() + request.erases_size()) <=
                   meta::kMaxOperations,
               "change so much");
  auto [checked, disks, changed] = co_await check(host, std::move(request), context);
  const pb::CommitReply reply = co_await context.commit(checked);
  if (!reply.applied()) {
    if (!disks.empty()) co_await grant_after_failure(host, std::move(disks), reply.revision());
    co_return reply;
  }
  for (const auto& [before, after, filling] : changed) {
    if (after.term() != before.term()) {
      context.keys.note_owned(host, after, *filling);
      co_await grant_all(host, after, reply.revision(), &*filling);
    } else if (after.layer() != before.layer()) {
      grant_new_layers(host, after);
    }
  }
  co_return reply;
}

}  // namespace millpond::access
