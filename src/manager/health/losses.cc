#include "manager/health/losses.h"

#include "manager/health/problems.h"
#include "manager/repair/check.h"
#include "protocol/pool/protocol.h"

namespace millpond::manager {
namespace {

constexpr Duration kWatchInterval = 500ms;
constexpr Duration kLeastBetweenLooks = 5s;
constexpr int kRestPerLook = 20;

}  // namespace

Losses::Losses(Context& context) : context_(context), tasks_(context.env()) {
  tasks_.spawn(keep_looking());
}

Losses::Segments Losses::reported() const {
  Segments segments;
  for (const auto& [node, report] : context_.liveness.last_pool_reports()) {
    for (const pool::StoredSegment& each : pool::decode_segments(report.hopeless())) {
      segments.insert(each.id);
    }
  }
  return segments;
}

Task<> Losses::keep_looking() {
  Env& env = context_.env();
  for (Time due = env.now();; co_await env.sleep(kWatchInterval)) {
    Segments segments = reported();
    if (segments == examined_ && (found_.problems.empty() || env.now() < due)) continue;
    const Time began = env.now();
    Result<cleaner::MapReport> found;
    if (!segments.empty()) {
      found = co_await attempt(context_.cleaner.check_maps(
          repair::suspects_of(context_.network, context_.overview.directory(), context_.meta,
                              {.damaged = segments}),
          cleaner::Scope::kSuspects));
    }
    if (!found) continue;
    found_ = std::move(*found);
    examined_ = std::move(segments);
    due = env.now() + std::max(kLeastBetweenLooks, kRestPerLook * (env.now() - began));
  }
}

void Losses::judge(pb::ClusterStatus& status) const {
  const Segments segments = reported();
  if (segments.empty()) return;
  const auto is_lost = [](const auto& each) { return each.second.kind == cleaner::Harm::kLost; };
  const auto lost = std::ranges::find_if(found_.victims, is_lost);
  if (lost != found_.victims.end()) {
    const auto others = std::ranges::count_if(found_.victims, is_lost) - 1;
    add(status, pb::Problem::DEGRADED,
        fmt::format("{}{} lost data", lost->first,
                    others == 0 ? " has" : fmt::format(" and {} more have", others)),
        "no good copy is left of some blocks, so reads of them fail",
        "run `millpond check`, which names them all; write those blocks again, or restore or "
        "remove what it names");
  } else if (!found_.problems.empty() || !std::ranges::includes(examined_, segments)) {
    add(status, pb::Problem::DEGRADED, "some blocks have no good copy",
        "it is not yet known whether a disk needs them", "wait, or run `millpond check`");
  }
}

}  // namespace millpond::manager
