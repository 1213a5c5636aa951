#include "sim/checker/visits.h"

#include <algorithm>

namespace millpond::sim {

Visits::Visits(const History& history)
    : history_(history),
      first_sent_(history.sessions.size(), kForever),
      first_done_(history.sessions.size(), {.start = kForever}) {
  for (const History::Access& access : history.accesses) {
    if (access.kind != History::Kind::kWrite) continue;
    first_sent_[access.session] = std::min(first_sent_[access.session], access.time.start);
    Interval& first = first_done_[access.session];
    if (access.outcome == History::Outcome::kDone && access.time.end < first.end) {
      first = access.time;
    }
  }
  for (const History::Session& session : history.sessions) {
    visitors_.push_back(may_visit(session, session.dialled));
    claims_.push_back(visitors_.back() ? first_done_[claims_.size()]
                                       : Interval{session.dialled, session.opened});
  }
}

bool Visits::may_visit(const History::Session& session, Tick at) const {
  if (const History::Attachment* own = history_.attachment_of(session.client)) {
    return own->migration && !is_over(history_.migrations[*own->migration], at);
  }
  return !session.snapshot &&
         std::ranges::any_of(history_.migrations, [&](const History::Migration& migration) {
           return migration.disk == session.disk && migration.host == session.host &&
                  migration.time.start < session.opened && !is_over(migration, at);
         });
}

// Whether it had surely been withdrawn, replaced or used up.
bool Visits::is_over(const History::Migration& migration, Tick by) const {
  for (size_t i = 0; i < history_.sessions.size(); ++i) {
    const History::Session& user = history_.sessions[i];
    if (user.disk == migration.disk && user.host == migration.host &&
        user.dialled > migration.time.end && first_done_[i].end < by) {
      return true;
    }
  }
  return std::ranges::any_of(history_.migrations, [&](const History::Migration& later) {
    return later.disk == migration.disk && later.host != migration.host &&
           later.time.start > migration.time.end && later.time.end < by;
  });
}

bool Visits::has_had_its_turn(size_t session, Tick by) const {
  if (claims_[session].end < by) return true;
  const History::Session& visitor = history_.sessions[session];
  return visitors_[session] && by != kForever && visitor.closed < by && !may_visit(visitor, by);
}

bool Visits::has_had_a_visitor(size_t session, Tick by) const {
  const History::Session& source = history_.sessions[session];
  for (size_t i = 0; i < history_.sessions.size(); ++i) {
    const History::Session& other = history_.sessions[i];
    if (visitors_[i] && other.disk == source.disk && other.host != source.host &&
        std::max(other.opened, history_.may_write_from(other.client)) < by) {
      return true;
    }
  }
  return false;
}

bool Visits::may_have_yielded(size_t session, Tick by) const {
  const History::Session& source = history_.sessions[session];
  if (source.snapshot) return false;
  for (size_t i = 0; i < history_.sessions.size(); ++i) {
    const History::Session& other = history_.sessions[i];
    if (visitors_[i] && other.disk == source.disk && other.host != source.host &&
        std::max(first_sent_[i], history_.may_write_from(other.client)) < by) {
      return true;
    }
  }
  return std::ranges::any_of(history_.attachments, [&](const History::Attachment& next) {
    return next.disk == source.disk && next.host != source.host && next.confirmed &&
           next.confirmed->start < by;
  });
}

}  // namespace millpond::sim
