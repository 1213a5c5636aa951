#include "manager/membership/log_replacements.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/keys.h"

namespace millpond::manager {
namespace {

Task<> end_replacement(meta::Client meta, pb::Node seen) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader(meta);
  auto node = co_await reader.get(key);
  if (!node || node->record.boot() != seen.boot() || !node->record.may_format_log()) co_return;
  node->record.clear_may_format_log();
  meta::Transaction transaction(meta);
  transaction.expect(key, node->revision);
  transaction.put(key, node->record);
  if (co_await transaction.commit()) {
    spdlog::info("`node replace-log {}` has lapsed, since the node has kept its log", seen.name());
  }
}

}  // namespace

Task<> end_unused_replacements(meta::Client meta, const Roster& roster, const Liveness& liveness,
                               std::function<bool()> is_mine) {
  for (std::map<BootId, Time> lapses;; co_await meta.env.sleep(5s)) {
    const Time now = meta.env.now();
    std::map<BootId, Time> known = std::exchange(lapses, {});
    std::vector<pb::Node> due;
    for (const pb::Node& node : roster.records().nodes) {
      if (!node.may_format_log() || !liveness.node_up(node.boot())) continue;
      const auto lapse = known.try_emplace(node.boot(), now + kReplacementLapses).first;
      lapses.insert(*lapse);
      if (lapse->second <= now && is_mine()) due.push_back(node);
    }
    for (const pb::Node& node : due) std::ignore = co_await attempt(end_replacement(meta, node));
  }
}

}  // namespace millpond::manager
