#include "manager/commands/clients.h"

#include <map>
#include <set>

#include "manager/commands/lookup.h"
#include "manager/commands/repeats.h"
#include "protocol/admin/uri.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kProbeResultPatience = 1s;
constexpr Duration kRestartPatience = 2s;
constexpr Duration kForgetInterval = 1min;
constexpr size_t kParallelHosts = 64;

Task<Result<pb::Whereabouts>> ask_briefly(Context& context, std::string host,
                                          pb::ClientsQuery query) {
  co_return co_await attempt(with_timeout(context.env(), kProbeResultPatience,
                                          context.hosts.ask(host, control::kFindClients, query)));
}

Task<> ask_host(Context& context, std::string host, const pb::ClientsQuery& all,
                std::vector<int> places, std::vector<ProbeResult>& probe_results) {
  pb::ClientsQuery query;
  for (const int place : places) *query.add_entries() = all.entries(place);
  const Result<pb::Whereabouts> found = co_await ask_briefly(context, host, query);
  if (!found || found->answers_size() != query.entries_size()) co_return;
  for (int i = 0; i < found->answers_size(); ++i) probe_results[places[i]] = found->answers(i);
}

// A command that met a host out of reach can no longer say that it did nothing. So this question is
// repeated here while the host restarts. It also returns once the host is silent.
Task<> require_unused(Context& context, std::string host, SessionId session,
                      pb::UnusedOrder order) {
  const Time deadline = context.env().now() + kRestartPatience;
  while (!context.hosts.is_silent(session)) {
    const Result<> done =
        co_await attempt(context.hosts.order(host, control::kRequireUnused, order));
    if (done) co_return;
    if (done.error().code() != Code::kUnavailable || context.env().now() >= deadline) {
      throw Error(done.error());
    }
    co_await context.env().sleep(50ms);
  }
}

// Otherwise it asks the first that is not.
Task<bool> are_all_silent(Context& context, meta::Reader& reader, std::set<std::string> hosts,
                          pb::UnusedOrder order) {
  for (const std::string& host : hosts) {
    // The roster may not know yet that the host has restarted.
    const auto registered = co_await reader.get(meta::hosts() / host);
    if (!registered || context.hosts.is_silent(registered->record.session())) continue;
    co_await require_unused(context, host, registered->record.session(), order);
    co_return false;
  }
  co_return true;
}

Task<> forget_once(Context& context) {
  meta::Reader reader(context.meta);
  const auto lists = co_await reader.list(meta::pins());
  pb::ClientsQuery query;
  for (const auto& list : lists) {
    for (const pb::Attachment& pin : list.record.attachments()) {
      *query.add_entries()->mutable_client() = pin.client();
    }
  }
  const std::vector<ProbeResult> probe_results = co_await find_clients(context, std::move(query));
  auto probe_result = probe_results.begin();
  for (const auto& [list, revision] : lists) {
    pb::Pins left;
    left.set_name(list.name());
    for (const pb::Attachment& pin : list.attachments()) {
      if (*probe_result++ != pb::Whereabouts::GONE) *left.add_attachments() = pin;
    }
    if (left.attachments_size() == list.attachments_size()) continue;
    probe("manager.former_client_forgotten");
    const meta::Key<pb::Pins> key = meta::pins() / list.name();
    meta::Transaction transaction(context.meta);
    transaction.expect(key, revision);
    left.attachments().empty() ? transaction.erase(key) : transaction.put(key, left);
    co_await attempt(transaction.commit());
  }
}

}  // namespace

Task<bool> check_unused(Context& context, meta::Reader& reader, pb::Disk disk,
                        pb::UnusedOrder order, meta::AttachmentFilter ignored) {
  std::set<std::string> hosts;
  for (const pb::Attachment& each : disk.attachments()) {
    if (meta::is_in_use(disk, each) && !(ignored && ignored(each)))
      hosts.insert(each.client().host());
  }
  order.set_disk(disk.id());
  co_return co_await are_all_silent(context, reader, std::move(hosts), std::move(order));
}

Task<bool> check_unread(Context& context, meta::Reader& reader, pb::Snapshot snapshot,
                        std::string path) {
  pb::UnusedOrder order;
  order.set_disk(snapshot.disk());
  order.set_snapshot(std::move(path));
  std::set<std::string> hosts(snapshot.read_on().begin(), snapshot.read_on().end());
  co_return co_await are_all_silent(context, reader, std::move(hosts), std::move(order));
}

Task<bool> check_snapshots_unread(Context& context, meta::Reader& reader, pb::Disk disk) {
  if (disk.trashed()) co_return true;  // no command could name one, to force its removal
  bool is_current = true;
  for (const auto& [snapshot, revision] : co_await reader.list(meta::snapshots(disk.id()))) {
    is_current &=
        co_await check_unread(context, reader, snapshot, disk.name() + "@" + snapshot.name());
  }
  co_return is_current;
}

meta::AttachmentFilter seen_in(const pb::Disk& seen) {
  return [seen](const pb::Attachment& attachment) {
    // One with an id stays the same attachment, whichever process has it by now.
    const std::string& id = attachment.client().id();
    return std::ranges::any_of(seen.attachments(), [&](const pb::Attachment& then) {
      return meta::is_live(seen, then) &&
             (id.empty() ? meta::is_same(then.client(), attachment.client())
                         : then.client().id() == id);
    });
  };
}

bool has_changed_hands(const pb::Disk& disk, const pb::Disk& seen) {
  const auto is_new = [&, was_seen = seen_in(seen)](const pb::Attachment& attachment) {
    return meta::is_in_use(disk, attachment) && !was_seen(attachment);
  };
  return disk.term() != seen.term() || std::ranges::any_of(disk.attachments(), is_new);
}

pb::MeantClients present_clients(const pb::Disk& disk) {
  pb::MeantClients meant;
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (meta::is_live(disk, attachment)) *meant.add_clients() = attachment.client();
  }
  return meant;
}

void give_directions(pb::Outcome& outcome, const pb::Host& host, const std::string& export_name) {
  if (export_name != outcome.name()) outcome.set_export_name(export_name);
  outcome.set_host(host.name());
  outcome.set_socket(host.socket());
  outcome.set_uri(admin::nbd_uri(export_name, host.socket()));
}

Task<> require_host(Context& context, std::string name) {
  if (name.empty() || context.roster.host(name) != nullptr) co_return;
  co_await context.roster.refresh(kOperatorPatience);
  if (context.roster.host(name) == nullptr) throw no_such_member("host", name);
}

Task<bool> try_change(Context& context, meta::Versioned<pb::Disk> present,
                      std::function<void(pb::Disk&)> edit, const meta::Transaction* guard) {
  pb::Disk disk = present.record;
  edit(disk);
  if (disk.SerializeAsString() == present.record.SerializeAsString()) co_return true;
  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  if (guard != nullptr) transaction.include(*guard);
  transaction.expect(meta::disks() / disk.id(), present.revision);
  transaction.put(meta::disks() / disk.id(), disk);
  if (!co_await transaction.commit()) co_return false;
  co_await context.hosts.nudge(disk.owner(), std::array{disk.id()});
  co_return true;
}

Task<bool> try_set(Context& context, meta::Versioned<pb::Disk> present,
                   std::function<void(pb::Disk&)> edit, const meta::Transaction* guard) {
  const auto needs_no_edit = [&](const pb::Disk& earlier) {
    pb::Disk edited = earlier;
    try {
      edit(edited);
    } catch (const Error&) {
      return false;
    }
    return edited.SerializeAsString() == earlier.SerializeAsString();
  };
  const meta::Key<pb::Disk> key = meta::disks() / present.record.id();
  if (co_await was_done_before(context, key, present.revision, needs_no_edit)) co_return true;
  co_return co_await try_change(context, std::move(present), std::move(edit), guard);
}

Task<std::vector<ProbeResult>> find_clients(Context& context, pb::ClientsQuery query) {
  std::map<std::string, std::vector<int>> places;
  for (int i = 0; i < query.entries_size(); ++i) {
    places[query.entries(i).client().host()].push_back(i);
  }
  std::vector<ProbeResult> probe_results(query.entries_size());
  std::vector<Task<>> questions;
  questions.reserve(places.size());
  for (auto& [host, own] : places) {
    questions.push_back(ask_host(context, host, query, std::move(own), probe_results));
  }
  co_await run_all(context.env(), std::move(questions), kParallelHosts);
  co_return probe_results;
}

Task<> forget_pins(Context& context, std::function<bool()> is_mine) {
  for (;;) {
    co_await context.env().sleep(kForgetInterval);
    if (is_mine()) co_await attempt(forget_once(context));
  }
}

}  // namespace millpond::manager
