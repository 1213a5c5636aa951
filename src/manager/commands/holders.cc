#include "manager/commands/holders.h"

#include <map>
#include <set>

#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kSightingPatience = 1s;
constexpr Duration kForgetInterval = 1min;
constexpr size_t kParallelHosts = 64;

Task<Result<pb::Whereabouts>> ask_briefly(Context& context, std::string host,
                                          pb::ClientsQuery query) {
  co_return co_await attempt(with_timeout(context.env(), kSightingPatience,
                                          context.hosts.ask(host, control::kFindClients, query)));
}

Task<> ask_host(Context& context, std::string host, const pb::ClientsQuery& all,
                std::vector<int> places, std::vector<Sighting>& sightings) {
  pb::ClientsQuery query;
  for (const int place : places) *query.add_entries() = all.entries(place);
  const Result<pb::Whereabouts> found = co_await ask_briefly(context, host, query);
  if (!found || found->answers_size() != query.entries_size()) co_return;
  for (int i = 0; i < found->answers_size(); ++i) sightings[places[i]] = found->answers(i);
}

Task<> forget_once(Context& context) {
  meta::Reader reader(context.meta);
  const auto lists = co_await reader.list(meta::former_clients());
  pb::ClientsQuery query;
  for (const auto& list : lists) {
    for (const pb::Hold& hold : list.record.holds()) {
      *query.add_entries()->mutable_client() = hold.client();
    }
  }
  const std::vector<Sighting> sightings = co_await find_clients(context, std::move(query));
  auto sighting = sightings.begin();
  for (const auto& [list, revision] : lists) {
    pb::FormerClients left;
    left.set_name(list.name());
    for (const pb::Hold& hold : list.holds()) {
      if (*sighting++ != pb::Whereabouts::GONE) *left.add_holds() = hold;
    }
    if (left.holds_size() == list.holds_size()) continue;
    probe("manager.former_client_forgotten");
    const meta::Key<pb::FormerClients> key = meta::former_clients() / list.name();
    meta::Transaction transaction(context.meta);
    transaction.expect(key, revision);
    left.holds().empty() ? transaction.erase(key) : transaction.put(key, left);
    co_await attempt(transaction.commit());
  }
}

}  // namespace

Task<bool> check_unheld(Context& context, meta::Reader& reader, pb::Disk disk, pb::HoldsOrder order,
                        HoldFilter ignored) {
  std::set<std::string> hosts;
  for (const pb::Hold& hold : disk.holds()) {
    if (meta::stands(disk, hold) && !(ignored && ignored(hold))) hosts.insert(hold.client().host());
  }
  order.set_disk(disk.id());
  for (const std::string& host : hosts) {
    // The roster may not know yet that the host has restarted.
    const auto registered = co_await reader.get(meta::hosts() / host);
    if (!registered || context.hosts.is_silent(registered->record.session())) continue;
    co_await context.hosts.order(host, control::kRequireNoHolds, order);
    co_return false;
  }
  co_return true;
}

HoldFilter held_when(const pb::Disk& seen) {
  return [seen](const pb::Hold& hold) {
    const pb::Hold* then = meta::find_hold(seen, hold.client());
    return then != nullptr && meta::is_live(seen, *then);
  };
}

bool has_changed_hands(const pb::Disk& disk, const pb::Disk& seen) {
  const auto is_new = [&, was_held = held_when(seen)](const pb::Hold& hold) {
    return meta::is_live(disk, hold) && !was_held(hold);
  };
  return disk.term() != seen.term() || std::ranges::any_of(disk.holds(), is_new);
}

pb::MeantClients present_clients(const pb::Disk& disk) {
  pb::MeantClients meant;
  for (const pb::Hold& hold : disk.holds()) {
    if (meta::is_live(disk, hold)) *meant.add_clients() = hold.client();
  }
  return meant;
}

void pardon(pb::Disk& disk, const pb::Disk& seen, const std::string& host, bool forced,
            const meta::Processes& askers) {
  for (const pb::Process& asker : askers) meta::let_move(disk, asker, host);
  const auto is_meant = [&](const pb::Hold& hold) {
    const pb::Hold* then = meta::find_hold(seen, hold.client());
    return hold.client().host() == host && !meta::is_live(disk, hold) && then != nullptr &&
           (forced || !meta::is_live(seen, *then));
  };
  meta::erase_holds(disk, [&](const pb::Hold& hold) {
    return is_meant(hold) && hold.client().token() == 0 &&
           (!hold.client().has_process() || meta::is_among(hold.client(), askers));
  });
  for (pb::Hold& hold : *disk.mutable_holds()) {
    if (!is_meant(hold) || !meta::bars_host(disk, hold)) continue;
    // A token that is pardoned would be let in on other hosts.
    hold.client().token() == 0 ? hold.set_state(pb::Hold::PARDONED) : hold.clear_witness();
  }
}

void let_tokens_return(pb::Disk& disk, const pb::Disk& seen, const std::string& host) {
  meta::pardon_moved_tokens(disk);
  meta::erase_holds(disk, [&, was_held = held_when(seen)](const pb::Hold& hold) {
    // A VM that was replaced may still run. One with a witness is forgotten when that exits.
    const bool has_migrated = hold.migration() != 0 && !hold.has_witness();
    return hold.client().host() == host && hold.client().token() != 0 &&
           hold.state() == pb::Hold::PARDONED && has_migrated && !was_held(hold);
  });
}

Task<bool> try_change(Context& context, meta::Versioned<pb::Disk> present,
                      std::function<void(pb::Disk&)> edit) {
  pb::Disk disk = present.record;
  edit(disk);
  if (disk.SerializeAsString() == present.record.SerializeAsString()) co_return true;
  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  transaction.expect(meta::disks() / disk.id(), present.revision);
  transaction.put(meta::disks() / disk.id(), disk);
  if (!co_await transaction.commit()) co_return false;
  co_await context.hosts.nudge(disk.owner(), std::array{disk.id()});
  co_return true;
}

Task<std::vector<Sighting>> find_clients(Context& context, pb::ClientsQuery query) {
  std::map<std::string, std::vector<int>> places;
  for (int i = 0; i < query.entries_size(); ++i) {
    places[query.entries(i).client().host()].push_back(i);
  }
  std::vector<Sighting> sightings(query.entries_size());
  std::vector<Task<>> questions;
  questions.reserve(places.size());
  for (auto& [host, own] : places) {
    questions.push_back(ask_host(context, host, query, std::move(own), sightings));
  }
  co_await run_all(context.env(), std::move(questions), kParallelHosts);
  co_return sightings;
}

Task<int64_t> time_on(Context& context, std::string host) {
  const Result<pb::Whereabouts> answer = co_await ask_briefly(context, std::move(host), {});
  const bool has_said = answer && answer->unix_seconds() != 0;
  co_return has_said ? answer->unix_seconds() : context.env().unix_seconds();
}

Task<> forget_former_clients(Context& context, std::function<bool()> is_mine) {
  for (;;) {
    co_await context.env().sleep(kForgetInterval);
    if (is_mine()) co_await attempt(forget_once(context));
  }
}

}  // namespace millpond::manager
