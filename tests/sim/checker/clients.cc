#include "sim/checker/clients.h"

#include <algorithm>

namespace millpond::sim {

namespace {

using Session = History::Session;

// With no fault, a host has recorded a goodbye by then.
constexpr Tick kLettingGo = 3'000'000'000;

bool may_have_spared_holds(const History& history, const History::Eviction& eviction) {
  return !eviction.forced && std::ranges::any_of(history.faults, [&](const Interval& fault) {
    return fault.start < eviction.time.end && eviction.time.start - kLettingGo < fault.end;
  });
}

}  // namespace

Clients::Clients(const History& history) : history_(history) {
  for (const Session& session : history.sessions) {
    if (is_steady(session)) held_since_.try_emplace(*session.client, session.opened);
  }
  // For each disk and client. Accesses are in the order of their sending.
  std::map<size_t, std::map<size_t, Tick>> first_written;
  for (const History::Access& access : history.accesses) {
    const Session& session = history.sessions[access.session];
    if (!access.is_acknowledged_write() || !session.client) continue;
    for (const auto& [client, written] : first_written[session.disk]) {
      if (client == *session.client || written > access.time.start) continue;
      Tick& replaced = replaced_.try_emplace(client, kForever).first->second;
      replaced = std::min(replaced, access.time.end);
    }
    const auto held = held_since_.find(*session.client);
    if (held != held_since_.end() && held->second <= session.opened) {
      first_written[session.disk].try_emplace(*session.client, access.time.end);
    }
  }
}

bool Clients::is_steady(const Session& session) const {
  return session.client && !session.snapshot && history_.clients[*session.client].steady;
}

bool Clients::may_hold_unseen(size_t client, Tick at) const {
  const History::Client& gone = history_.clients[client];
  if (!gone.proxied || gone.let_go) return false;
  const auto is_since = [&](size_t disk, Interval time) {
    return disk == gone.disk && gone.life.end < time.start && time.end < at;
  };
  const auto takes = [&](const auto& command) { return is_since(command.disk, command.time); };
  const auto evicts = [&](const History::Eviction& eviction) {
    return takes(eviction) && !may_have_spared_holds(history_, eviction);
  };
  const auto writes = [&](const History::Access& access) {
    return access.is_acknowledged_write() &&
           is_since(history_.sessions[access.session].disk, access.time);
  };
  // Others write on beside a reader, and beside a migration's destination.
  const History::Attachment* own = history_.attachment_of(client);
  return std::ranges::none_of(history_.evictions, evicts) &&
         std::ranges::none_of(history_.restores, takes) &&
         ((own != nullptr && (own->is_reader || own->migration)) ||
          std::ranges::none_of(history_.accesses, writes));
}

std::set<std::string> Clients::disks_held_unseen(Tick at) const {
  std::set<std::string> names;
  for (size_t client = 0; client < history_.clients.size(); ++client) {
    if (may_hold_unseen(client, at))
      names.insert(history_.disks[history_.clients[client].disk].name);
  }
  return names;
}

bool Clients::lingered(size_t client) const {
  const Interval held = history_.clients[client].lingered;
  Tick quiet_since = held.start;
  for (const Interval& fault : history_.faults) {
    if (fault.start - quiet_since > kLettingGo) break;
    quiet_since = std::max(quiet_since, fault.end);
  }
  return held.end - quiet_since > kLettingGo;
}

bool Clients::had_exited(const Session& session, Tick by) const {
  return session.client && history_.clients[*session.client].life.end < by;
}

bool Clients::may_have_had_a_rival(const Session& session, Tick by, const Visits& visits) const {
  if (!session.client) return false;
  const Tick born = history_.clients[*session.client].life.start;
  std::set<size_t> writers;
  for (const History::Access& access : history_.accesses) {
    if (access.kind == History::Kind::kWrite && access.time.start < by) {
      writers.insert(access.session);
    }
  }
  // A migration's destination becomes the writer if its source exits, even before it writes.
  for (size_t other = 0; other < history_.sessions.size(); ++other) {
    if (visits.may_be_visitor(other) && history_.sessions[other].opened < by) writers.insert(other);
  }
  // A VM is the writer from its opening, of which it may not have heard yet.
  for (size_t other = 0; other < history_.clients.size(); ++other) {
    const History::Client& vm = history_.clients[other];
    if (history_.opens_as_writer(other) && !vm.stranger && vm.disk == session.disk &&
        history_.attachment_of(other)->host == session.host && vm.life.start < by &&
        (born < vm.life.end || may_hold_unseen(other, born))) {
      return true;
    }
  }
  return std::ranges::any_of(writers, [&](size_t writer) {
    const Session& other = history_.sessions[writer];
    return other.disk == session.disk && other.host == session.host &&
           other.client != session.client &&
           (!had_exited(other, born) || may_hold_unseen(*other.client, born));
  });
}

bool Clients::outlived_a_restore(const Session& session) const {
  const auto held = session.client ? held_since_.find(*session.client) : held_since_.end();
  return held != held_since_.end() &&
         std::ranges::any_of(history_.restores, [&](const History::Restore& restore) {
           return restore.disk == session.disk && held->second < restore.time.start &&
                  restore.time.end < session.dialled;
         });
}

bool Clients::follows_another_writer(const History::Access& write) const {
  const std::optional<size_t> client = history_.sessions[write.session].client;
  const auto replaced = client ? replaced_.find(*client) : replaced_.end();
  return replaced != replaced_.end() && replaced->second < write.time.start;
}

}  // namespace millpond::sim
