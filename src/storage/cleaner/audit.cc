#include "storage/cleaner/audit.h"

#include <set>

#include "runtime/io/task_group.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/liveness.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kLayersInFlight = 8;

// Something wrong, in words that are the same each time that it is seen.
using Findings = std::map<LayerId, std::set<std::string>>;

// The floor says nothing here. It stays below a batch that is still being written, and the batch
// before may have committed segments above it.
bool may_name(const pb::Layer& layer, pool::SegmentId segment) {
  if (is_settled(layer, segment)) return true;
  return segment.layer == layer.id() && segment.writer_term() <= layer.term();
}

Task<> examine(Tools tools, const Census& census, const Inventory& inventory,
               const Suspects& suspects, LayerId id, Findings& findings) {
  const Census::Layer& layer = *census.find(id);
  const auto report = [&](std::string_view what) {
    findings[id].insert(fmt::format("layer {:016x}: {}", id, what));
  };
  if (layer.record.parent() != 0 && census.find(layer.record.parent()) == nullptr) {
    report("its parent is gone");
  }
  const Result<Tally> tally = co_await attempt(
      with_timeout(tools.meta.env, kWorkTimeout, take_tally(tools.pages, layer.record)));
  if (!tally) {
    co_return report(fmt::format("its map at revision {} cannot be read: {}", layer.revision,
                                 tally.error().what()));
  }
  for (const auto& [segment, use] : tally->segments) {
    const auto stored =
        std::ranges::lower_bound(inventory.segments, pool::StoredSegment{segment, use.group, 1});
    std::string fault;
    if (!may_name(layer.record, segment)) {
      fault = "is not its own";
    } else if (!inventory.answered.contains(use.group)) {
      fault = "is out of reach";
    } else if (stored == inventory.segments.end() || stored->id != segment ||
               stored->group != use.group) {
      fault = "is missing";
    } else if (suspects.contains(segment)) {
      fault = co_await suspects.at(segment)();
    }
    if (fault.empty()) continue;
    report(fmt::format("segment {:016x}.{}.{} of group {} {}", segment.layer, segment.term,
                       segment.counter, use.group, fault));
  }
}

// Examines the layers in use, or only those with `earlier` findings.
Task<Findings> examine_all(Tools tools, const cluster::Directory& directory,
                           const Suspects& suspects, const Findings* earlier, MapReport& report) {
  // In this order, a committed segment is absent only if it has been deleted.
  const Census census = co_await take_census(tools.meta);
  const Inventory inventory = co_await take_inventory(tools, directory);
  Findings findings;
  std::vector<Task<>> tasks;
  for (const auto& [id, layer] : census.layers) {
    if (!layer.in_use || (earlier != nullptr && !earlier->contains(id))) continue;
    tasks.push_back(examine(tools, census, inventory, suspects, id, findings));
  }
  if (earlier == nullptr) report.layers = tasks.size();
  co_await run_all(tools.meta.env, std::move(tasks), kLayersInFlight);
  co_return findings;
}

}  // namespace

Task<MapReport> audit_maps(Tools tools, const cluster::Directory& directory,
                           const Suspects& suspects) {
  constexpr size_t kMaxProblems = 100;
  MapReport report;
  // What a cleaner deleted after the first census, no map names by the second.
  Findings first = co_await examine_all(tools, directory, suspects, nullptr, report);
  if (first.empty()) co_return report;
  for (const auto& [id, problems] :
       co_await examine_all(tools, directory, suspects, &first, report)) {
    std::ranges::set_intersection(first[id], problems, back_inserter(report.problems));
  }
  if (const size_t count = report.problems.size(); count > kMaxProblems) {
    report.problems.resize(kMaxProblems);
    report.problems.push_back(fmt::format("and {} more faults in maps", count - kMaxProblems));
  }
  co_return report;
}

}  // namespace millpond::cleaner
