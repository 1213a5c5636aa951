#include "manager/recovery/copies.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cluster/history.h"
#include "protocol/cluster/methods.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {
namespace {

// A node that has just started reads its whole copy first.
constexpr Duration kCopyTimeout = 20s;

}  // namespace

Task<> Copies::ask(std::string address, uint32_t least_leap) {
  pb::HistoryQuery query;
  query.set_least_leap(least_leap);
  Result<pb::HistoryState> state =
      co_await attempt(network_.peer(address, cluster::kQuietLane)
                           .call(cluster::kDescribeHistory, query, kCopyTimeout));
  if (state) answers_[state->node()] = {std::move(address), *state};
}

Task<> Copies::survey(uint32_t least_leap) {
  std::set<std::string> addresses;
  for (const auto& [node, report] : liveness_.last_pool_reports()) {
    if (!report.address().empty()) addresses.insert(report.address());
  }
  for (const pb::Node& node : listed_) addresses.insert(node.pool_address());
  for (const pb::Node& node : found_.nodes) addresses.insert(node.pool_address());
  answers_.clear();
  std::vector<Task<>> questions;
  questions.reserve(addresses.size());
  for (const std::string& address : addresses) questions.push_back(ask(address, least_leap));
  co_await run_all(network_.env(), std::move(questions));
  require_one_cluster();
  co_await read_latest();
  if (!std::ranges::includes(passed_over_, rivals())) co_await choose_branch();
}

Task<> Copies::read_latest() {
  while (Answer* holder = latest()) {
    const pb::Sight& sight = holder->state.sight();
    if (meta::is_as_late(sight_, sight)) co_return;
    const Result<> done = co_await attempt(read(*holder));
    if (done) co_return;
    probe("recovery.copy_unreadable");
    spdlog::warn("the copy at {} cannot be read: {}", holder->address, done.error().what());
    holder->state.clear_sight();
    holder->state.set_damaged(true);
  }
}

Contents& Copies::found() {
  if (has_found()) return found_;
  throw Error(Code::kNotFound,
              "no copy of the metadata was found on the {} drives that answer. Start the other "
              "nodes. If they are lost too, or never ran release 0.9.0, add `--from FILE`, with an "
              "old backup or the file member/snap/db of a member of etcd",
              answers_.size());
}

void Copies::require_one_cluster() const {
  std::map<uint64_t, std::vector<std::string>> holders;
  for (const auto& [node, answer] : answers_) {
    if (answer.state.has_sight()) holders[answer.state.sight().cluster()].push_back(answer.address);
  }
  if (holders.size() < 2) return;
  throw Error(Code::kInvalid,
              "the pools at {} belong to another cluster than those at {}: stop the ones that are "
              "not this cluster's",
              fmt::join(holders.begin()->second, ", "), fmt::join(holders.rbegin()->second, ", "));
}

Copies::Answer* Copies::latest() {
  Answer* best = nullptr;
  for (auto& [node, answer] : answers_) {
    if (!answer.state.has_sight() || passed_over_.contains(node)) continue;
    if (best == nullptr || !meta::is_as_late(best->state.sight(), answer.state.sight())) {
      best = &answer;
    }
  }
  return best;
}

Task<> Copies::read(const Answer& holder) {
  Entries entries;
  pb::HistoryRead request;
  *request.mutable_sight() = holder.state.sight();
  for (bool more = true; more;) {
    pb::HistoryPage page =
        co_await network_.peer(holder.address).call(cluster::kReadHistory, request, kCopyTimeout);
    for (pb::Entry& entry : *page.mutable_entries()) entries.push_back(std::move(entry));
    if (!entries.empty()) request.set_after(entries.back().key());
    more = page.more();
  }
  found_ = Contents::of(std::move(entries), request.sight().revision());
  sight_ = request.sight();
  source_ = holder.state.node();
}

std::set<NodeId> Copies::rivals() const {
  std::set<NodeId> found;
  for (const auto& [node, answer] : answers_) {
    const pb::Sight& theirs = answer.state.sight();
    if (theirs.leap() == sight_.leap() && found_.standing.contradicts(theirs)) {
      found.insert(node);
    }
  }
  return found;
}

bool Copies::may_have_counted(const std::set<NodeId>& holders) const {
  std::set<std::string> domains = unheard(found_).domains;
  for (const NodeId id : holders) {
    const auto node = std::ranges::find(found_.nodes, id, &pb::Node::id);
    domains.insert(node != found_.nodes.end() ? node->domain() : std::to_string(id));
  }
  return domains.size() >= found_.cluster.copies();
}

// A store that was put back goes on feeding a node that was as far behind, until another refutes
// it. That branch may be the longer one.
Task<> Copies::choose_branch() {
  probe("recovery.two_branches");
  const std::set<NodeId> shorter = rivals();
  const bool shorter_may_count = may_have_counted(shorter);
  const std::string longer_source = source();
  for (const auto& [node, answer] : answers_) {
    if (!shorter.contains(node)) passed_over_.insert(node);
  }
  sight_.Clear();
  source_ = 0;
  co_await read_latest();
  passed_over_.clear();
  if (!has_found()) co_return;
  if (!may_have_counted(rivals())) {
    passed_over_ = rivals();
    co_return;
  }
  if (shorter_may_count) {
    throw Error(Code::kInvalid,
                "nodes {} and {} have different histories, as if an old copy of etcd had been in "
                "use. Stop the nodes that ran with that copy, and use --force",
                longer_source, source());
  }
  passed_over_ = shorter;
  co_await read_latest();
}

std::string Copies::source() const {
  const auto node = std::ranges::find(found_.nodes, source_, &pb::Node::id);
  return node == found_.nodes.end() ? fmt::format("{:016x}", source_) : node->name();
}

uint32_t Copies::last_leap() const {
  uint32_t last = sight_.leap();
  for (const auto& [node, answer] : answers_) last = std::max(last, answer.state.least_leap());
  for (const auto& [node, sight] : liveness_.sights()) last = std::max(last, sight.leap());
  return last;
}

bool Copies::are_strangers_to(uint64_t cluster) const {
  std::set<uint64_t> clusters;
  for (const auto& [node, answer] : answers_) clusters.insert(answer.state.cluster());
  clusters.erase(0);
  return !clusters.empty() && !clusters.contains(cluster);
}

Copies::Unheard Copies::unheard(const Contents& contents) const {
  Unheard unheard;
  std::set<std::string_view> all;
  for (const pb::Node& node : contents.nodes) {
    all.insert(node.domain());
    const auto answer = answers_.find(node.id());
    if (answer == answers_.end() || answer->second.state.cluster() != contents.cluster.id()) {
      unheard.has_silent = true;
      unheard.nodes[node.name()] = "does not answer, or is blank";
    } else if (answer->second.state.damaged()) {
      unheard.nodes[node.name()] = "has a damaged copy";
    } else {
      continue;
    }
    unheard.domains.insert(node.domain());
  }
  unheard.may_hide_changes =
      unheard.domains.size() >= std::min<size_t>(contents.cluster.copies(), all.size());
  return unheard;
}

}  // namespace millpond::manager
