#include "manager/membership/absences.h"

#include <algorithm>

#include "manager/membership/liveness.h"
#include "protocol/cluster/outage.h"

namespace millpond::manager {
namespace {

constexpr Duration kFirstWait = 15s;
constexpr uint32_t kMostDoublings = 8;
// How long a node must stay after its wait for its absences to be forgotten.
constexpr Duration kAbsenceMemory = 10min;
constexpr uint32_t kFlapsFrom = 3;
// A slow node looks sound now and then, because hosts spare it.
constexpr Duration kImpairmentLasts = 2min;

bool is_absent(const pb::NodeView& node) {
  return !node.up() || node.impairment() == pb::UNREACHABLE;
}

}  // namespace

bool Absences::Record::flaps(Time now) const {
  return count >= kFlapsFrom && now < trusted_at + kAbsenceMemory;
}

bool Absences::Record::is_to_be_left(Time now) const {
  return (is_absent && now >= starting_until) || (flaps(now) && now < trusted_at);
}

void Absences::note(const pb::ClusterView& view, Time now) {
  const auto absent = std::ranges::count_if(view.nodes(), is_absent);
  if (absent > 0 && 2 * absent >= view.nodes_size()) outage_until_ = now + cluster::kOutageLasts;
  std::map<NodeId, Record> next;
  for (const pb::NodeView& node : view.nodes()) {
    const bool is_new = !records_.contains(node.node().id());
    Record& record = next[node.node().id()] = of(node.node().id());
    const bool was_absent = std::exchange(record.is_absent, is_absent(node));
    const bool restarted = std::exchange(record.boot, node.node().boot()) != record.boot && !is_new;
    if (restarted && !was_absent) record.starting_until = now + kSilence;
    if ((record.is_absent || restarted) && !was_absent) {
      if (now >= record.trusted_at + kAbsenceMemory) record.count = 0;
      if (!is_new && !in_outage(now)) ++record.count;
    }
    if ((was_absent || restarted) && record.count > 0) {
      record.trusted_at = now + kFirstWait * (1 << std::min(record.count - 1, kMostDoublings));
    } else if (node.up() && node.impairment() != pb::SOUND) {
      record.trusted_at = std::max(record.trusted_at, now + kImpairmentLasts);
    }
  }
  records_ = std::move(next);
}

Absences::Record Absences::of(NodeId node) const {
  const auto found = records_.find(node);
  return found == records_.end() ? Record() : found->second;
}

}  // namespace millpond::manager
