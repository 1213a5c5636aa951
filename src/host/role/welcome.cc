#include "host/role/welcome.h"

#include <algorithm>

#include "host/role/client.h"
#include "protocol/meta/barring.h"
#include "protocol/meta/migration.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

const pb::Hold* live_hold(const pb::Disk& disk, const pb::Client& client) {
  const pb::Hold* hold = meta::find_hold(disk, client);
  return hold != nullptr && meta::is_live(disk, *hold) ? hold : nullptr;
}

// The QEMU that has the client's token on this host, if that is another process.
const pb::Process* find_lender(const pb::Disk& disk, const Arrival& arrival) {
  const pb::Hold* hold = live_hold(disk, arrival.who.client());
  if (hold == nullptr || hold->witness().pid() == 0) return nullptr;
  const pb::Process& own = arrival.as_process.client().process();
  return meta::is_same_process(hold->witness(), own) ? nullptr : &hold->witness();
}

bool borrows_token(const pb::Disk& disk, const Arrival& arrival) {
  const uint64_t token = arrival.who.client().token();
  if (token == 0 || needs_token(arrival.as_process)) return false;
  const pb::Hold* own = meta::find_hold(disk, arrival.as_process.client());
  const pb::Hold* shared = live_hold(disk, arrival.who.client());
  const bool looks_on = is_tool(arrival.who) && shared != nullptr && may_be_a_vms(*shared);
  return (own != nullptr && own->borrowed_token() == token) || looks_on ||
         find_lender(disk, arrival) != nullptr;
}

// For a client that cannot borrow it, since it has no name of its own.
Error token_in_use(const pb::Disk& disk, const Arrival& arrival, const std::string& program,
                   const pb::Process& process) {
  return {Code::kDenied,
          "that token of disk {} is in use by {} on {} (pid {}). Stop that first, or open a "
          "snapshot",
          disk.name(),
          program,
          arrival.who.client().host(),
          process.pid()};
}

void check_token_unused(const pb::Disk& disk, const Arrival& arrival) {
  const pb::Process* lender = find_lender(disk, arrival);
  if (lender != nullptr) throw token_in_use(disk, arrival, "a QEMU", *lender);
}

void borrow(Arrival& arrival) {
  probe("host.token_borrowed");
  const uint64_t token = arrival.who.client().token();
  (arrival.who = arrival.as_process).set_borrowed_token(token);
}

// One that an older release let in keeps its hold.
void check_identifiable(const pb::Disk& disk, const Arrival& arrival) {
  const pb::Hold& who = arrival.who;
  const pb::Client& client = who.client();
  if (client.token() != 0 || !needs_token(who)) return;
  if (live_hold(disk, client) != nullptr) return;
  // Only its import knows that name, and a token's hold would outlive an import that is killed.
  if (disk.made_temporary() && disk.name().starts_with("importing-")) return;
  probe("host.nameless_client_refused");
  throw Error(Code::kDenied,
              "{0} cannot be told from other VMs, so it needs a token. Open the name that "
              "`millpond disk attach {1} --host {2} --token` prints, or a snapshot",
              meta::client_text(who), disk.name(), client.host());
}

void check_not_lost(const pb::Disk& disk, const Arrival& arrival) {
  const pb::Client& client = arrival.who.client();
  if (client.token() != 0 && !meta::token_fits(disk, client.token())) {
    probe("host.token_refused");
    throw Error(Code::kDenied,
                "that token is for another disk, or for {0} as it was before a reset or a "
                "rollback. `millpond disk attach {0} --token` prints a new one",
                disk.name());
  }
  const pb::Hold* hold = meta::find_hold(disk, client);
  if (hold == nullptr) hold = meta::find_lost(disk, client);
  if (hold == nullptr || meta::is_live(disk, *hold)) return;
  if (hold->state() == pb::Hold::RENAMED && arrival.knows_of_rename) return;
  probe("host.former_client_refused");
  const bool is_left_behind = hold->state() == pb::Hold::PARDONED && hold->has_witness() &&
                              !meta::is_same_process(hold->witness(), arrival.who.witness());
  if (is_left_behind) {
    throw Error(Code::kDenied,
                "that token of disk {} has moved on from {}, where the QEMU that had it (pid {}) "
                "still runs. Quit that QEMU, and try again",
                disk.name(), client.host(), hold->witness().pid());
  }
  throw Error(Code::kDenied,
              "the disk that {0} knew as {1} has been {2}. Start the client afresh, with what "
              "`millpond disk attach {1} --host {3}{4}` prints",
              meta::client_text(*hold), disk.name(),
              hold->state() == pb::Hold::RENAMED ? "renamed" : "taken from it, reset or removed",
              client.host(), client.token() != 0 ? " --token" : "");
}

void check_host_not_barred(const pb::Disk& disk, const Arrival& arrival) {
  const pb::Client& client = arrival.who.client();
  const pb::Hold* own = live_hold(disk, client);
  for (const pb::Hold& hold : disk.holds()) {
    if (own != nullptr) break;
    if (hold.client().host() != client.host() || !meta::bars_host(disk, hold)) continue;
    probe("host.barred_by_former_client");
    throw Error(Code::kDenied,
                "disk {0} was taken from {1} on {2}, which may still be running. Stop it, or use "
                "`millpond disk attach {0} --host {2}`",
                disk.name(), meta::client_text(hold), client.host());
  }
  if (!meta::is_barred(disk, client.host())) return;
  if (own != nullptr ? own->passed_bar() : client.token() != 0 || arrival.is_young) return;
  probe("host.barred");
  throw Error(Code::kDenied,
              "disk {0} was taken from {1} and has been used elsewhere since. If no VM from before "
              "is still running here, use `millpond disk attach {0} --host {1}`",
              disk.name(), client.host());
}

// A visitor may be running already, so it is in the way of all but the clients that it came after.
// Once its migration is off, and its token is still in use at the source, it is in nobody's there.
bool is_in_the_way(const pb::Disk& disk, const pb::Hold& hold, const pb::Client& client) {
  if (hold.client().host() == client.host() || !meta::stands(disk, hold)) return false;
  // The source may itself have come as a visitor, and not have written since.
  const auto is_source = [&](const pb::Hold& here) {
    const bool is_pending = meta::is_pending(disk, hold.migration());
    const uint64_t token = hold.client().token();
    const bool has_stayed = !is_pending && token != 0 && here.client().token() == token &&
                            meta::stands(disk, here) && !here.hung_up();
    const bool counts =
        meta::is_same(here.client(), client) ? meta::is_live(disk, here) : has_stayed;
    return here.client().host() == client.host() && counts &&
           (here.state() != pb::Hold::VISITING || is_pending);
  };
  return hold.state() != pb::Hold::VISITING || std::ranges::none_of(disk.holds(), is_source);
}

bool is_held_by_writer(const pb::Disk& disk, const pb::Hold& hold) {
  return meta::is_live(disk, hold) && hold.role() == pb::Hold::WRITER;
}

}  // namespace

void tell_from_witness(const pb::Disk& disk, Arrival& arrival) {
  if (borrows_token(disk, arrival)) borrow(arrival);
}

void tell_from_tool(const pb::Disk& disk, const pb::Hold& tool, Arrival& arrival) {
  if (may_be_one_run(tool, arrival.as_process)) return;
  if (needs_token(arrival.as_process)) {
    throw token_in_use(disk, arrival, tool.program(), tool.client().process());
  }
  borrow(arrival);
}

bool gives_way_to(const pb::Hold& who, const pb::Hold& hold) {
  return who.borrowed_token() != 0 && who.borrowed_token() == hold.client().token() &&
         who.client().host() == hold.client().host() && is_tool(who) && may_be_a_vms(hold);
}

void check_welcome(const pb::Disk& disk, const Arrival& arrival) {
  if (borrows_token(disk, arrival)) throw Error(Code::kStale, "a QEMU has taken the token up");
  check_token_unused(disk, arrival);
  check_identifiable(disk, arrival);
  check_not_lost(disk, arrival);
  check_host_not_barred(disk, arrival);
}

bool would_visit(const pb::Disk& disk, const Arrival& arrival, int64_t now) {
  const pb::Client& client = arrival.who.client();
  const pb::Migration& leave = disk.migration();
  if (leave.incoming_only() && arrival.starts_afresh) return false;
  if (leave.to() != client.host() || !meta::has_leave(disk, now)) return false;
  if (leave.lapses_there() != 0 && now > leave.lapses_there() && !meta::is_visited(disk)) {
    return false;
  }
  const pb::Hold* own = live_hold(disk, client);
  if (own != nullptr && own->state() != pb::Hold::VISITING) {
    // Any client that is served elsewhere takes a suspended hold, unless that is a failed
    // visitor's.
    const bool retries = own->state() == pb::Hold::SUSPENDED && own->migration() != 0 &&
                         !hosts_in_the_way(disk, client).empty();
    if (!retries) return false;
  }
  return !leave.has_client() || meta::is_same(leave.client(), client);
}

std::set<std::string> hosts_in_the_way(const pb::Disk& disk, const pb::Client& client) {
  std::set<std::string> hosts;
  for (const pb::Hold& hold : disk.holds()) {
    if (is_in_the_way(disk, hold, client)) hosts.insert(hold.client().host());
  }
  return hosts;
}

// The first to come is taken for the writer, so that its first write needs no commit.
pb::Hold& add_hold(pb::Disk& disk, const pb::Hold& who, std::optional<Seq> last) {
  if (live_hold(disk, who.client()) != nullptr) {
    pb::Hold& hold = *meta::find_hold(disk, who.client());
    // A witness's exit ends the hold, so there is none once a proxy may have had the token.
    const bool is_vacant = hold.has_witness() ? hold.witness().pid() == 0 : is_direct_tool(hold);
    if (is_vacant) hold.set_program(who.program());
    if (is_vacant && who.has_witness()) {
      *hold.mutable_witness() = who.witness();
    } else if (is_vacant ||
               hold.witness().SerializeAsString() != who.witness().SerializeAsString()) {
      hold.clear_witness();
    }
    for (const uint64_t socket : who.sockets()) {
      if (std::ranges::count(hold.sockets(), socket) == 0) hold.add_sockets(socket);
    }
    return hold;
  }
  meta::erase_holds(
      disk, [&](const pb::Hold& hold) { return meta::is_same(hold.client(), who.client()); });
  const bool has_writer =
      std::ranges::any_of(disk.holds(), std::bind_front(is_held_by_writer, std::cref(disk)));
  pb::Hold& hold = *disk.add_holds() = who;
  hold.set_role(has_writer ? pb::Hold::READER : pb::Hold::WRITER);
  if (!has_writer && last) hold.set_unwritten_at(*last);
  hold.set_incarnation(disk.intent());
  hold.set_passed_bar(meta::is_barred(disk, who.client().host()));
  return hold;
}

void grant_hold(pb::Disk& disk, const Arrival& arrival, std::optional<Seq> last) {
  check_welcome(disk, arrival);
  const pb::Client& client = arrival.who.client();
  if (!last && live_hold(disk, client) == nullptr) {
    throw Error(Code::kStale, "the disk's log has not been recovered");
  }
  for (pb::Hold& other : *disk.mutable_holds()) {
    const std::string& host = other.client().host();
    if (is_in_the_way(disk, other, client)) {
      if (!arrival.silent.contains(host)) throw Error(Code::kStale, "it is held on {}", host);
      probe("host.took_hold_of_silent_host");
      meta::take(disk, other);
    } else if (host != client.host() && other.state() == pb::Hold::SUSPENDED) {
      meta::take(disk, other);
    }
  }
  meta::bar_displaced(disk, client.host());
  pb::Hold& hold = add_hold(disk, arrival.who, last);
  if (hold.state() != pb::Hold::HELD) hold.clear_migration();
  hold.set_state(pb::Hold::HELD);
  meta::pardon_moved_tokens(disk);
  meta::let_move(disk, client.process(), client.host());
}

void grant_visit(pb::Disk& disk, const Arrival& arrival, int64_t now) {
  check_welcome(disk, arrival);
  const pb::Client& client = arrival.who.client();
  if (!would_visit(disk, arrival, now) || disk.migration().id() != arrival.migration) {
    throw Error(Code::kStale, "the migration has changed");
  }
  *disk.mutable_migration()->mutable_client() = client;
  pb::Hold& hold = add_hold(disk, arrival.who, std::nullopt);
  hold.set_state(pb::Hold::VISITING);
  hold.set_role(pb::Hold::READER);
  hold.set_migration(arrival.migration);
  // Its host may be displaced, and be barred when the source reconnects.
  hold.set_passed_bar(true);
}

void end_visit(pb::Disk& disk, const Arrival& arrival) {
  check_welcome(disk, arrival);
  const pb::Client& client = arrival.who.client();
  pb::Hold* hold = meta::find_hold(disk, client);
  if (hold == nullptr || hold->migration() != arrival.migration) throw meta::migration_over(disk);
  // By another of its connections.
  if (hold->state() == pb::Hold::HELD) return;
  if (!meta::is_pending(disk, arrival.migration)) throw meta::migration_over(disk);
  disk.mutable_migration()->clear_to();
  hold->set_state(pb::Hold::HELD);
  meta::take_holds(disk, client.host());
  meta::bar_displaced(disk, client.host());
  meta::let_move(disk, client.process(), client.host());
  if (std::ranges::none_of(disk.holds(), std::bind_front(is_held_by_writer, std::cref(disk)))) {
    hold->set_role(pb::Hold::WRITER);
  }
}

bool may_have_written(const pb::Hold& hold, Seq last) {
  return hold.role() == pb::Hold::WRITER &&
         (!hold.has_unwritten_at() || last > hold.unwritten_at());
}

// Records that were never acknowledged can be lost with their host, and their numbers used again.
bool is_writer(const pb::Disk& disk, const pb::Client& client, Seq last) {
  const pb::Hold* own = live_hold(disk, client);
  return own != nullptr && may_have_written(*own, last + 1) &&
         std::ranges::none_of(disk.holds(), [&](const pb::Hold& hold) {
           return &hold != own && hold.state() == pb::Hold::SUSPENDED;
         });
}

void promote_lone_reader(pb::Disk& disk, const std::string& host, Seq last) {
  const auto is_live = std::bind_front(meta::is_live, std::cref(disk));
  if (std::ranges::count_if(disk.holds(), is_live) != 1) return;
  pb::Hold& hold = *std::ranges::find_if(*disk.mutable_holds(), is_live);
  if (hold.client().host() != host || hold.state() != pb::Hold::HELD) return;
  if (hold.role() != pb::Hold::READER) return;
  hold.set_role(pb::Hold::WRITER);
  hold.set_unwritten_at(last);
}

void make_writer(pb::Disk& disk, const pb::Client& client) {
  if (live_hold(disk, client) == nullptr) throw Error(Code::kStale, "the hold has been taken");
  for (pb::Hold& hold : *disk.mutable_holds()) {
    hold.clear_unwritten_at();
    if (meta::is_same(hold.client(), client)) {
      hold.set_role(pb::Hold::WRITER);
      continue;
    }
    if (hold.state() == pb::Hold::SUSPENDED) meta::take(disk, hold);
    if (hold.role() == pb::Hold::WRITER) hold.set_role(pb::Hold::READER);
  }
}

}  // namespace millpond::host
