#include "protocol/meta/holds.h"

#include <fmt/core.h>

#include <algorithm>

#include "runtime/base/mix.h"

namespace millpond::meta {
namespace {

// A new incarnation takes every hold, whoever made it.
pb::Hold::State state_of(const pb::Disk& disk, const pb::Hold& hold) {
  const bool outdated = hold.state() < pb::Hold::TAKEN && hold.incarnation() != disk.intent();
  return outdated ? pb::Hold::TAKEN : hold.state();
}

bool has_moved(const pb::Disk& disk, const pb::Hold& hold) {
  const uint64_t token = hold.client().token();
  return token != 0 && std::ranges::any_of(disk.holds(), [&](const pb::Hold& other) {
           return other.client().token() == token && stands(disk, other);
         });
}

bool is_lost_by(const pb::Disk& disk, const pb::Hold& hold, const pb::Process& process) {
  return process.pid() != 0 && is_same_process(hold.client().process(), process) &&
         !is_live(disk, hold) && hold.state() != pb::Hold::RENAMED;
}

void demote(pb::Disk& disk, pb::Hold& hold, pb::Hold::State state) {
  if (!is_live(disk, hold)) return;
  if (hold.state() == pb::Hold::VISITING && hold.migration() == disk.migration().id()) {
    disk.mutable_migration()->clear_to();
  }
  hold.set_state(state);
}

}  // namespace

pb::Process to_record(const ProcessName& process) {
  pb::Process record;
  record.set_boot(process.boot);
  record.set_pid(process.pid);
  record.set_started(process.started);
  return record;
}

ProcessName from_record(const pb::Process& process) {
  return {process.boot(), process.pid(), process.started()};
}

bool is_same_process(const pb::Process& a, const pb::Process& b) {
  return a.pid() == b.pid() && a.started() == b.started() && a.boot() == b.boot();
}

bool is_same(const pb::Client& a, const pb::Client& b) {
  return is_same_process(a.process(), b.process()) && a.token() == b.token() &&
         a.host() == b.host() && a.address() == b.address();
}

bool is_among(const pb::Client& client, const Processes& processes) {
  return client.has_process() && std::ranges::any_of(processes, [&](const pb::Process& process) {
           return is_same_process(process, client.process());
         });
}

std::string client_text(const pb::Hold& hold) {
  const pb::Client& client = hold.client();
  if (client.token() != 0) return fmt::format("the client with the token {:016x}", client.token());
  if (!client.address().empty()) return "a client at " + client.address();
  if (client.has_process()) {
    return fmt::format("{} (pid {})", hold.program().empty() ? "a process" : hold.program(),
                       client.process().pid());
  }
  return hold.program().empty() ? "an unknown process" : "a client behind " + hold.program();
}

const pb::Hold* find_hold(const pb::Disk& disk, const pb::Client& client) {
  for (const pb::Hold& hold : disk.holds()) {
    if (is_same(hold.client(), client)) return &hold;
  }
  return nullptr;
}

pb::Hold* find_hold(pb::Disk& disk, const pb::Client& client) {
  return const_cast<pb::Hold*>(find_hold(std::as_const(disk), client));
}

bool is_live(const pb::Disk& disk, const pb::Hold& hold) {
  return state_of(disk, hold) < pb::Hold::TAKEN;
}

bool stands(const pb::Disk& disk, const pb::Hold& hold) {
  return state_of(disk, hold) < pb::Hold::SUSPENDED;
}

bool has_attended_hold(const pb::Disk& disk, const std::string& host) {
  return std::ranges::any_of(disk.holds(), [&](const pb::Hold& hold) {
    return hold.client().host() != host && stands(disk, hold) && !hold.hung_up();
  });
}

bool bars_host(const pb::Disk& disk, const pb::Hold& hold) {
  return state_of(disk, hold) == pb::Hold::TAKEN &&
         (hold.client().token() == 0 || hold.witness().pid() != 0);
}

const pb::Hold* find_lost(const pb::Disk& disk, const pb::Client& client) {
  for (const pb::Hold& hold : disk.holds()) {
    if (is_lost_by(disk, hold, client.process()) && !hold.may_move()) return &hold;
    if (client.token() == 0) continue;
    const bool taken = hold.client().token() == client.token() && hold.state() == pb::Hold::TAKEN;
    if (taken && !has_moved(disk, hold)) return &hold;
  }
  return nullptr;
}

void let_move(pb::Disk& disk, const pb::Process& process, const std::string& host) {
  for (pb::Hold& hold : *disk.mutable_holds()) {
    if (hold.client().host() != host && is_lost_by(disk, hold, process)) hold.set_may_move(true);
  }
}

void pardon_moved_tokens(pb::Disk& disk) {
  for (pb::Hold& hold : *disk.mutable_holds()) {
    if (hold.state() == pb::Hold::TAKEN && has_moved(disk, hold))
      hold.set_state(pb::Hold::PARDONED);
  }
}

void suspend(pb::Disk& disk, pb::Hold& hold) { demote(disk, hold, pb::Hold::SUSPENDED); }

void take(pb::Disk& disk, pb::Hold& hold) {
  // From here on it names the migration that the hold gave way to, or that it failed in, if any.
  const bool has_failed = hold.state() == pb::Hold::SUSPENDED && has_moved(disk, hold);
  const bool forgets = is_live(disk, hold) && !has_failed;
  demote(disk, hold, pb::Hold::TAKEN);
  if (forgets) hold.clear_migration();
  pardon_moved_tokens(disk);
}

void take_holds(pb::Disk& disk, const std::string& unless_on) {
  for (pb::Hold& hold : *disk.mutable_holds()) {
    if (hold.client().host() == unless_on || !is_live(disk, hold)) continue;
    take(disk, hold);
    // Only a migration spares a host: its destination.
    if (!unless_on.empty()) hold.set_migration(disk.migration().id());
  }
}

pb::FormerClients clients_to_keep_out(const pb::Disk& disk) {
  pb::FormerClients former;
  former.set_name(disk.name());
  for (const pb::Hold& hold : disk.holds()) {
    if (hold.client().token() != 0) continue;
    (*former.add_holds() = hold).set_state(std::max(state_of(disk, hold), pb::Hold::TAKEN));
  }
  return former;
}

void inherit(pb::Disk& disk, const pb::FormerClients& former) {
  for (const pb::Hold& hold : former.holds()) {
    const bool is_back = hold.state() == pb::Hold::RENAMED && hold.disk() == disk.id();
    if (!is_back && find_hold(disk, hold.client()) == nullptr) *disk.add_holds() = hold;
  }
}

uint64_t make_token(const pb::Disk& disk, uint32_t chance) {
  const uint64_t upper = uint64_t{std::max(chance, 1U)} << 32;
  return upper | static_cast<uint32_t>(mix(mix(disk.id(), disk.intent()), upper));
}

bool token_fits(const pb::Disk& disk, uint64_t token) {
  return make_token(disk, token >> 32) == token;
}

}  // namespace millpond::meta
