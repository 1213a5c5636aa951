#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "sim/checker/admission.h"
#include "sim/checker/contents.h"

namespace millpond::sim {

namespace {

// For a client to see that its connection has been closed.
constexpr Tick kNoticing = 1'000'000;

class Openings {
 public:
  explicit Openings(const History& history) : history_(history) {
    for (const History::Access& access : history.accesses) {
      const std::optional<size_t> client = history.sessions[access.session].client;
      if (client && access.is_acknowledged_write()) wrote_.try_emplace(*client, access.time.end);
    }
  }

  // What is wrong with it, if anything is.
  std::string_view objection_to(const History::Session& session) const {
    const History::Attachment* own = history_.attachment_of(session.client);
    if (own == nullptr) return history_.names_attachments ? "was opened with no attachment" : "";
    if (own->host != session.host) return "was opened by an attachment of another host";
    if (own->kind == History::Attachment::kSnapshot) return "";
    if (was_ended_by_command(history_, *own, session.dialled) || was_replaced(*own, session)) {
      return "was opened by an attachment that had ended";
    }
    for (const History::Session& earlier : history_.sessions) {
      if (history_.attachment_of(earlier.client) != own || earlier.opened >= session.opened) {
        continue;
      }
      const std::string_view objection = objection_after(earlier, session);
      if (!objection.empty()) return objection;
    }
    return outlasts_a_disconnect(session) ? "stayed open through a disconnect" : "";
  }

 private:
  // By a client that came later, and wrote. A tool or a reader may stay beside that one.
  bool was_replaced(const History::Attachment& own, const History::Session& session) const {
    if (own.kind == History::Attachment::kTool || own.is_reader || own.migration) return false;
    return std::ranges::any_of(wrote_, [&](const auto& entry) {
      const auto& [client, wrote] = entry;
      const History::Client& writer = history_.clients[client];
      return writer.disk == own.disk && history_.attachment_of(client) != &own &&
             own.made.end < writer.life.start && wrote < session.dialled;
    });
  }

  // Both are by one attachment.
  std::string_view objection_after(const History::Session& earlier,
                                   const History::Session& session) const {
    const History::Client& first = history_.clients[*earlier.client];
    const History::Attachment::Kind kind = history_.attachment_of(session.client)->kind;
    const bool overlap = session.opened + kNoticing < earlier.closed;
    if (first.route != history_.clients[*session.client].route) {
      return "was opened by another route than its attachment's first";
    }
    if (overlap &&
        (kind != History::Attachment::kTool || history_.attachment_of(session.client)->is_single)) {
      return "was given a second connection";
    }
    if (earlier.client == session.client || kind == History::Attachment::kRelayed) return "";
    if (kind == History::Attachment::kVm) return "was opened by the name of another VM";
    const bool stays =
        overlap || (first.steady && session.opened < std::min(first.leaving, first.life.end));
    return stays ? "was opened by a name that another process had not let go" : "";
  }

  // The command passes over a client whose attachment has ended, which its host may not know yet.
  bool outlasts_a_disconnect(const History::Session& session) const {
    return std::ranges::any_of(history_.disconnects, [&](const History::Disconnect& order) {
      const Interval before{session.dialled, order.time.end};
      const auto migrates = [&](const History::Migration& migration) {
        return migration.disk == order.disk && migration.time.start < before.end;
      };
      const auto forces = [&](const History::Command& command) {
        return command.disk == order.disk && command.forced && command.time.overlaps(before);
      };
      return order.disk == session.disk && !session.snapshot && session.opened < order.time.start &&
             order.time.end + kNoticing < session.closed && !history_.was_troubled(before) &&
             std::ranges::none_of(history_.migrations, migrates) &&
             std::ranges::none_of(history_.commands, forces);
    });
  }

  const History& history_;
  std::map<size_t, Tick> wrote_;  // for each client, when it had surely written
};

}  // namespace

bool was_ended_by_command(const History& history, const History::Attachment& attachment, Tick by) {
  const auto ends = [&](const auto& command) {
    return command.disk == attachment.disk && attachment.made.end < command.time.start &&
           command.time.end < by;
  };
  return std::ranges::any_of(history.restores, ends) ||
         std::ranges::any_of(history.evictions, [&](const History::Eviction& eviction) {
           return eviction.forced && ends(eviction);
         });
}

std::vector<Violation> check_openings(const History& history) {
  const Openings openings(history);
  std::vector<Violation> violations;
  for (const History::Session& session : history.sessions) {
    const std::string_view objection = openings.objection_to(session);
    if (!objection.empty()) {
      violations.push_back(
          violation_on(history, session, Guarantee::kOneWriter, session.opened, objection));
    }
  }
  return violations;
}

}  // namespace millpond::sim
