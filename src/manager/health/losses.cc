#include "manager/health/losses.h"

#include "manager/commands/pointers.h"
#include "manager/health/problems.h"
#include "manager/repair/check.h"
#include "manager/repair/loss_finding.h"
#include "protocol/meta/keys.h"
#include "protocol/pool/absent_keepers.h"
#include "protocol/pool/protocol.h"
#include "protocol/pool/unrecoverable.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {
namespace {

constexpr Duration kWatchInterval = 500ms;
constexpr Duration kLeastBetweenLooks = 5s;
constexpr int kRestPerLook = 20;
constexpr Duration kLongestRest = 10min;

bool may_omit_segments(const std::pair<const NodeId, pb::PoolReport>& reported) {
  return pool::decode_segments(reported.second.unrecoverable()).size() >=
         pool::kMostUnrecoverableReported;
}

}  // namespace

Losses::Losses(Context& context) : context_(context), tasks_(context.env()) {
  tasks_.spawn(keep_looking());
  tasks_.spawn(keep_looking_for_missing());
  tasks_.spawn(keep_looking_at_survivors());
}

Losses::Segments Losses::reported() const {
  Segments segments;
  for (const auto& [node, report] : context_.liveness.last_pool_reports()) {
    for (const pool::StoredSegment& each : pool::decode_segments(report.unrecoverable())) {
      segments.insert(each.id);
    }
  }
  return segments;
}

Losses::Unheard Losses::unheard() const {
  const cluster::Directory& directory = context_.overview.directory();
  Unheard all;
  for (const pb::GroupView& listed : directory.view().groups()) {
    for (const NodeId node : pool::awaited_keepers(listed.group(), directory)) {
      all.emplace(node, listed.group().id());
    }
  }
  return all;
}

Task<> Losses::keep_looking() {
  Env& env = context_.env();
  Segments tried;
  UsualTime looking;
  for (Time due = env.now();; co_await env.sleep(kWatchInterval)) {
    Segments segments = reported();
    if (segments == tried &&
        ((segments == examined_ && found_.problems.empty()) || env.now() < due))
      continue;
    const Time began = env.now();
    const Result<> mapped = co_await attempt(map_pointers_to(context_, segments));
    Result<cleaner::MapReport> found;
    if (!segments.empty()) {
      found = co_await attempt(context_.cleaner.check_maps(
          repair::suspects_of(context_.network, context_.overview.directory(), context_.meta,
                              {.damaged = segments}),
          cleaner::Scope::kSuspects));
    }
    if (!found) continue;
    found_ = std::move(*found);
    if (mapped) examined_ = segments;
    tried = std::move(segments);
    due = env.now() + std::max(kLeastBetweenLooks, kRestPerLook * looking.after(env.now() - began));
  }
}

// Returns whether what it found stands. Until deletion resumes, logs may still add to the maps.
Task<bool> Losses::look_for_missing() {
  const std::optional<pb::Cluster> before = co_await repair::begin_reading_maps(context_.meta);
  if (!before) co_return false;
  const cleaner::MapReport found = co_await context_.cleaner.check_maps();
  const uint64_t earlier = before->loss_finding();
  if (earlier == 0) co_await repair::record_loss_finding(context_.meta, found);
  co_await repair::clear_loss_finding(context_.meta, earlier, found);
  examined_finding_ = earlier;
  co_return !before->deletion_stopped();
}

Task<> Losses::keep_looking_for_missing() {
  Env& env = context_.env();
  // Health waits for such a look, so it does not wait for a rest.
  const auto is_awaited = [this] {
    return (finding() != 0 && finding() != examined_finding_) ||
           (leap() != examined_leap_ && !context_.roster.records().cluster.deletion_stopped());
  };
  UsualTime looking;
  for (Time rested = env.now();; co_await env.sleep(kWatchInterval)) {
    const uint32_t present = leap();
    if (present == examined_leap_ && finding() == 0 && context_.cleaner.last_victims().empty())
      continue;
    const Time began = env.now();
    if (began < rested && !is_awaited()) continue;
    const Result<bool> stands = co_await attempt(look_for_missing());
    if (stands) tried_leap_ = present;
    if (stands.value_or(false)) examined_leap_ = present;
    const Duration usual = looking.after(env.now() - began);
    rested = env.now() + kLeastBetweenLooks + std::min(kRestPerLook * usual, kLongestRest);
    if (!stands) co_await env.sleep(usual);
  }
}

Task<> Losses::keep_looking_at_survivors() {
  Env& env = context_.env();
  for (UsualTime looking;; co_await env.sleep(kWatchInterval)) {
    Unheard present = unheard();
    const Time began = env.now();
    bool stands = std::ranges::includes(examined_unheard_, present);
    if (!stands) {
      const Result<> mapped = co_await attempt(map_all_pointers(context_));
      const Result<cleaner::MapReport> found = co_await attempt(context_.cleaner.check_maps());
      stands = mapped && found && std::ranges::none_of(found->victims, [](const auto& victim) {
                 return victim.second.kind == cleaner::Harm::kOutOfReach;
               });
    }
    if (stands) {
      examined_unheard_ = std::move(present);
    } else {
      co_await env.sleep(kLeastBetweenLooks + looking.after(env.now() - began));
    }
  }
}

std::set<std::string> Losses::victims() const {
  std::set<std::string> lost;
  const auto note = [&](const std::map<std::string, cleaner::Harm>& victims) {
    for (const auto& [name, harm] : victims) {
      if (harm.kind == cleaner::Harm::kLost) lost.insert(name);
    }
  };
  note(context_.cleaner.last_victims());
  if (!reported().empty()) note(found_.victims);
  return lost;
}

Task<pb::LostSnapshots> Losses::lost_snapshots(pb::AdminDone /*request*/) const {
  constexpr std::string_view kKind = "snapshot ";
  pb::LostSnapshots lost;
  for (const std::string& name : victims()) {
    if (name.starts_with(kKind)) lost.add_names(name.substr(kKind.size()));
  }
  const bool is_on_trial = context_.roster.records().cluster.deletion_stopped();
  lost.set_may_be_more(leap() != (is_on_trial ? tried_leap_ : examined_leap_) ||
                       !std::ranges::includes(examined_, reported()) ||
                       (finding() != 0 && finding() != examined_finding_));
  co_return lost;
}

bool Losses::are_ruled_out() const {
  pb::ClusterStatus status;
  judge(status);
  return status.problems().empty() && finding() == 0;
}

void Losses::judge(pb::ClusterStatus& status) const {
  const Segments segments = reported();
  const Unheard awaited = unheard();
  const pb::NodeView* node =
      awaited.empty() ? nullptr : context_.overview.directory().node(awaited.begin()->first);
  const std::string keeper = node == nullptr ? "" : node->node().name();
  const std::set<std::string> lost = victims();
  if (!lost.empty()) {
    const size_t others = lost.size() - 1;
    add(status, "data-lost", pb::Problem::DEGRADED,
        fmt::format("{}{} lost data", *lost.begin(),
                    others == 0 ? " has" : fmt::format(" and {} more have", others)),
        "no good copy is left of some blocks, so reads of them fail",
        node == nullptr || node->up()
            ? "run `millpond check`, which names them all; write those blocks again, or restore or "
              "remove what it names"
            : fmt::format("start {0}, which may have them: reads wait for it until you run "
                          "`millpond node remove {0}`",
                          keeper));
  } else if (!segments.empty() &&
             (!found_.problems.empty() || !std::ranges::includes(examined_, segments))) {
    add(status, "loss-unknown", pb::Problem::DEGRADED, "some blocks have no good copy",
        "it is not yet known whether a disk needs them", "wait, or run `millpond check`");
  } else if (std::ranges::any_of(context_.liveness.last_pool_reports(), may_omit_segments)) {
    add(status, "loss-unknown", pb::Problem::DEGRADED, "some blocks have no good copy",
        "they are too many to list, so a disk may need one", "run `millpond check`");
  } else if (finding() != 0 && finding() != examined_finding_) {
    add(status, "loss-unknown", pb::Problem::DEGRADED,
        "it is not yet known whether any disk has lost data",
        "a drive was replaced or a loss was found, and this manager is still reading the maps",
        "wait, or run `millpond check`");
  } else if (!std::ranges::includes(examined_unheard_, awaited)) {
    add(status, "loss-unknown", pb::Problem::DEGRADED,
        "it is not yet known whether any disk has lost data",
        fmt::format("{} was lost with what may be the only good copies, and this manager is still "
                    "reading the maps",
                    keeper),
        "wait");
  } else if (leap() != examined_leap_ && !status.deletion_stopped()) {
    add(status, "loss-unknown", pb::Problem::DEGRADED,
        "it is not yet known whether any disk has lost data",
        "the metadata once went back in time, and this manager is still reading the maps", "wait");
  }
}

}  // namespace millpond::manager
