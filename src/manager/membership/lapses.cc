#include "manager/membership/lapses.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/away.h"
#include "protocol/meta/keys.h"

namespace millpond::manager {
namespace {

// When each node's orders end, by this manager's own clock.
class Lapses {
 public:
  Lapses(Env& env, const Liveness& liveness) : env_(env), liveness_(liveness) {}

  // Each record that is out of date, and what it should be.
  std::vector<std::pair<pb::Node, pb::Node>> review(std::span<const pb::Node> nodes) {
    earlier_ = std::exchange(ends_, {});
    std::vector<std::pair<pb::Node, pb::Node>> changes;
    for (const pb::Node& node : nodes) {
      const std::optional<int64_t> until = next_format_limit(node);
      const std::optional<uint32_t> away = next_count(node);
      const bool is_back = node.is_skipped() && liveness_.node_up(node.boot());
      if (!until && !away && !is_back) continue;
      pb::Node& next = changes.emplace_back(node, node).second;
      if (is_back) next.clear_is_skipped();
      if (until) {
        next.set_may_format_log(*until != 0);
        next.set_may_format_until(*until);
      }
      if (away) meta::set_seconds_away(next, *away);
    }
    return changes;
  }

 private:
  enum class Kind : uint8_t { kAway, kReplacement };
  using Order = std::tuple<BootId, Kind, int64_t>;  // with the end that its record gives

  uint32_t seconds_left(const Order& order, Duration at_most) {
    Time& end = ends_[order] = env_.now() + at_most;
    if (earlier_.contains(order)) end = std::clamp(earlier_.at(order), env_.now(), end);
    return static_cast<uint32_t>(std::chrono::ceil<std::chrono::seconds>(end - env_.now()).count());
  }

  // Stored once, for a manager that starts later. Zero when the time is up.
  std::optional<int64_t> next_format_limit(const pb::Node& node) {
    if (!node.may_format_log() || !liveness_.node_up(node.boot())) return std::nullopt;
    const int64_t until = node.may_format_until();
    if (until == 0) return env_.unix_seconds() + kReplacementLapses / 1s;
    const int64_t left =
        std::clamp<int64_t>(until - env_.unix_seconds(), 0, kReplacementLapses / 1s);
    if (seconds_left({node.boot(), Kind::kReplacement, until}, left * 1s) != 0) return std::nullopt;
    return 0;
  }

  // The record follows once a minute, for a manager that starts later.
  std::optional<uint32_t> next_count(const pb::Node& node) {
    if (!meta::is_away(node)) return std::nullopt;
    const uint32_t left = seconds_left({node.boot(), Kind::kAway, node.away_until()},
                                       meta::seconds_away(node, env_.unix_seconds()) * 1s);
    const auto minutes = [](uint64_t seconds) { return (seconds + 59) / 60; };
    if (meta::is_counted(node) && minutes(left) == minutes(node.away_seconds()))
      return std::nullopt;
    return left;
  }

  Env& env_;
  const Liveness& liveness_;
  std::map<Order, Time> ends_;
  std::map<Order, Time> earlier_;  // as of the review before
};

Task<> store_lapse(meta::Client meta, pb::Node seen, pb::Node next) {
  const meta::Key<pb::Node> key = meta::nodes() / seen.name();
  meta::Reader reader(meta);
  const auto node = co_await reader.get(key);
  if (!node || node->record.SerializeAsString() != seen.SerializeAsString()) co_return;
  meta::Transaction transaction(meta);
  transaction.expect(key, node->revision);
  transaction.put(key, next);
  const bool is_stored = (co_await transaction.commit()).has_value();
  if (is_stored && seen.may_format_log() != next.may_format_log()) {
    spdlog::info("`node replace {}` has lapsed, since the node has kept its log", seen.name());
  }
}

}  // namespace

Task<> let_orders_lapse(meta::Client meta, const Roster& roster, const Liveness& liveness,
                        std::function<bool()> is_mine) {
  for (Lapses lapses(meta.env, liveness);; co_await meta.env.sleep(1s)) {
    const auto changes = lapses.review(roster.records().nodes);
    if (!is_mine()) continue;
    for (const auto& [seen, next] : changes) {
      std::ignore = co_await attempt(store_lapse(meta, seen, next));
    }
  }
}

}  // namespace millpond::manager
