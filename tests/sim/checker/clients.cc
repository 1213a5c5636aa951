#include "sim/checker/clients.h"

#include <algorithm>

namespace millpond::sim {

namespace {

using Session = History::Session;

bool is_acknowledged_write(const History::Access& access) {
  return access.kind == History::Kind::kWrite && access.outcome == History::Outcome::kDone;
}

}  // namespace

Clients::Clients(const History& history) : history_(history) {
  for (const Session& session : history.sessions) {
    if (session.client && !session.snapshot && history.clients[*session.client].steady) {
      held_since_.try_emplace(*session.client, session.opened);
    }
  }
  // For each disk and client. Accesses are in the order of their sending.
  std::map<size_t, std::map<size_t, Tick>> first_written;
  for (const History::Access& access : history.accesses) {
    const Session& session = history.sessions[access.session];
    if (!is_acknowledged_write(access) || !session.client) continue;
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

bool Clients::is_proxied(const Session& session) const {
  return session.client && history_.clients[*session.client].proxied;
}

bool Clients::had_exited(const Session& session, Tick by) const {
  return session.client && history_.clients[*session.client].life.end < by;
}

bool Clients::may_have_had_a_rival(const Session& session, Tick by) const {
  if (!session.client) return false;
  return std::ranges::any_of(history_.accesses, [&](const History::Access& access) {
    const Session& other = history_.sessions[access.session];
    return access.kind == History::Kind::kWrite && access.time.start < by &&
           other.disk == session.disk && other.host == session.host &&
           other.client != session.client &&
           ((is_proxied(other) && !history_.clients[*other.client].let_go) ||
            !had_exited(other, history_.clients[*session.client].life.start));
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
