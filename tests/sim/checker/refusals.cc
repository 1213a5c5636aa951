#include <fmt/core.h>

#include <algorithm>

#include "sim/checker/admission.h"
#include "sim/checker/clients.h"
#include "sim/checker/contents.h"

namespace millpond::sim {

namespace {

// Looks for anything that could explain one refusal.
class Excuses {
 public:
  Excuses(const History& history, const Clients& clients, const History::Refusal& refusal)
      : history_(history),
        clients_(clients),
        refusal_(refusal),
        client_(history.clients[refusal.client]),
        own_(history.attachment_of(refusal.client)) {}

  bool exist() const {
    if (refusal_.may_pass && (history_.pool_may_fill || has_had_faults())) return true;
    if (own_ == nullptr) return hook_may_refuse();
    if (own_->kind == History::Attachment::kSnapshot || has_another_connection()) return true;
    const Tick opened = first_opened(refusal_.client);
    const Interval since{own_->made.start, refusal_.time.end};
    // Once a VM has opened its disk, only force, a migration or its host's silence takes it.
    if (opened < refusal_.time.start && client_.steady && !own_->migration &&
        history_.opens_as_writer(refusal_.client) && !history_.was_troubled(since)) {
      return may_have_been_taken(since);
    }
    return !is_alone(since, since.start);
  }

 private:
  bool has_had_faults() const { return history_.was_troubled({0, refusal_.time.end}); }

  bool hook_may_refuse() const {
    if (client_.resumes) return !save_fits();
    if (!client_.migrates) return !is_alone(refusal_.time);
    // A VM that has exited has nothing to migrate.
    if (history_.clients[*client_.migrates].life.end < refusal_.time.end) return true;
    const Tick since = writer_since(*client_.migrates);
    return since > refusal_.time.start || !is_alone({since, refusal_.time.end});
  }

  // Of a VM that libvirt started.
  Tick writer_since(size_t client) const {
    const std::optional<Interval>& confirmed = history_.attachment_of(client)->confirmed;
    return confirmed ? confirmed->end : first_opened(client);
  }

  Tick first_opened(size_t client) const {
    const auto first = std::ranges::find(history_.sessions, client, &History::Session::client);
    return first == history_.sessions.end() ? kForever : first->opened;
  }

  bool has_another_connection() const {
    const auto is_open = [&](const History::Session& session) {
      return history_.attachment_of(session.client) == own_ &&
             refusal_.time.overlaps({session.dialled, session.closed});
    };
    // It may never open. Of two that keep each other out, the later has no excuse.
    const auto waits = [&](const History::Handshake& other) {
      return other.client == refusal_.client && other.time.start != refusal_.time.start &&
             other.time.start < refusal_.time.end && refusal_.time.end < other.time.end;
    };
    return (own_->kind != History::Attachment::kTool || own_->is_single) &&
           (std::ranges::any_of(history_.sessions, is_open) ||
            std::ranges::any_of(history_.handshakes, waits));
  }

  // Whether any other client of the disk that `counts` may have been there in that time.
  template <class Predicate>
  bool had_company(Interval time, Predicate counts) const {
    for (size_t index = 0; index < history_.clients.size(); ++index) {
      const History::Client& other = history_.clients[index];
      if (index == refusal_.client || other.disk != client_.disk || other.stranger ||
          other.life.start > time.end || !counts(index)) {
        continue;
      }
      if (other.life.end > time.start || clients_.may_hold_unseen(index, time.start)) return true;
    }
    return false;
  }

  bool may_have_been_taken(Interval time) const {
    const auto forces = [&](const History::Command& command) {
      return command.disk == client_.disk && command.forced && command.time.overlaps(time) &&
             command.time.start != own_->made.start;
    };
    return std::ranges::any_of(history_.commands, forces) || had_company(time, [&](size_t other) {
             const History::Attachment* its = history_.attachment_of(other);
             if (its == nullptr) return false;
             return its == own_ || (its->migration && history_.may_write_from(other) < time.end);
           });
  }

  // No other client and no command, but for the one that began at `except`, came near the disk.
  bool is_alone(Interval time, Tick except = 0) const {
    const auto meddles = [&](const History::Command& command) {
      return command.disk == client_.disk && command.time.overlaps(time) &&
             command.time.start != except && command.time.start != refusal_.time.start;
    };
    return std::ranges::none_of(history_.commands, meddles) &&
           !had_company(time, [&](size_t other) {
             return client_.resumes != other && (own_ != nullptr || client_.migrates != other);
           });
  }

  // The disk is as the saved VM left it, or has been rolled back to a snapshot of that.
  bool save_fits() const {
    const Tick opened = writer_since(*client_.resumes);
    const Tick saved = history_.clients[*client_.resumes].saved;
    if (opened > saved) return false;
    return is_alone({opened, refusal_.time.end}) ||
           std::ranges::any_of(history_.restores, [&](const History::Restore& rollback) {
             const Interval taken = history_.snapshots[rollback.snapshot].taken;
             return rollback.disk == client_.disk && !rollback.is_reset && saved < taken.start &&
                    rollback.time.end < refusal_.time.start && is_alone({opened, taken.end}) &&
                    is_alone({rollback.time.start, refusal_.time.end}, rollback.time.start) &&
                    !has_unstamped_heir(rollback.time.start);
           });
  }

  // Later memory may then carry the save's stamp. Here only a VM that is saved is stamped anew.
  bool has_unstamped_heir(Tick by) const {
    return std::ranges::any_of(history_.clients, [&](const History::Client& heir) {
      return heir.resumes == client_.resumes && heir.attachment && heir.life.start < by &&
             heir.saved > by && may_seem_written({heir.life.start, by});
    });
  }

  bool may_seem_written(Interval time) const {
    const auto writes = [&](const History::Access& access) {
      return access.kind != History::Kind::kRead && access.time.overlaps(time) &&
             history_.sessions[access.session].disk == client_.disk;
    };
    const auto forces = [&](const History::Command& command) {
      return command.disk == client_.disk && command.forced && command.time.overlaps(time);
    };
    return history_.was_troubled(time) || std::ranges::any_of(history_.accesses, writes) ||
           std::ranges::any_of(history_.commands, forces);
  }

  const History& history_;
  const Clients& clients_;
  const History::Refusal& refusal_;
  const History::Client& client_;
  const History::Attachment* own_;  // null if it was the hook that was refused
};

}  // namespace

std::vector<Violation> check_refusals(const History& history) {
  const Clients clients(history);
  std::vector<Violation> violations;
  for (const History::Refusal& refusal : history.refusals) {
    if (Excuses(history, clients, refusal).exist()) continue;
    violations.push_back(
        {Guarantee::kOneWriter, refusal.time.end,
         fmt::format("at {}, {} was refused to a client that nothing was in the way of: {}",
                     seconds(refusal.time.end),
                     history.disks[history.clients[refusal.client].disk].name, refusal.reason)});
  }
  return violations;
}

}  // namespace millpond::sim
