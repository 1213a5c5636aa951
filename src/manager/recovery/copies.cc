#include "manager/recovery/copies.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/store/voters.h"
#include "protocol/cluster/history.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {
namespace {

// A node that has just started reads its whole copy first.
constexpr Duration kCopyTimeout = 20s;
constexpr Duration kMemoTimeout = 1s;

std::string name_in(const Contents& contents, NodeId id) {
  const auto node = std::ranges::find(contents.nodes, id, &pb::Node::id);
  return node == contents.nodes.end() ? fmt::format("{:016x}", id) : node->name();
}

bool shows_later_state(const pb::Memo& memo, const Contents& contents) {
  const pb::Sight taken = contents.standing.sight();
  const pb::Memo::Counted& counted = memo.counted();
  return memo.cluster() == contents.cluster.id() &&
         (std::pair(taken.leap(), taken.revision()) <
              std::pair(counted.leap(), counted.revision()) ||
          !cluster::knows_forced(contents.cluster, counted.forced()));
}

}  // namespace

Task<> Copies::ask_for_memo(std::string address) {
  Result<pb::Memo> memo = co_await attempt(
      network_.peer(address, cluster::kQuietLane).call(cluster::kShowMemo, {}, kMemoTimeout));
  if (memo) memos_[address] = std::move(*memo);
}

Task<> Copies::ask(std::string address, uint32_t least_leap) {
  pb::HistoryQuery query;
  query.set_least_leap(least_leap);
  Result<pb::HistoryState> state =
      co_await attempt(network_.peer(address, cluster::kQuietLane)
                           .call(cluster::kDescribeHistory, query, kCopyTimeout));
  if (!state) co_return;
  answers_[state->node()] = {address, *state};
  co_await ask_for_memo(std::move(address));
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
  questions.reserve(addresses.size() + managers_.addresses.size());
  memos_[managers_.own_address] = *managers_.own_memo;
  for (const std::string& address : managers_.addresses) {
    if (address != managers_.own_address) questions.push_back(ask_for_memo(address));
  }
  for (const std::string& address : addresses) questions.push_back(ask(address, least_leap));
  co_await run_all(network_.env(), std::move(questions));
  require_one_cluster();
  co_await read_latest();
  if (!std::ranges::includes(ignored_, rivals())) co_await choose_branch();
  co_await go_forward();
  co_await read_forced_recoveries();
  require_one_history();
}

Task<> Copies::read_forced_recoveries() {
  if (has_found()) forced_[sight_.leap()] = cluster::last_forced(found_.cluster.revocations());
  const std::string key = meta::cluster_key().text;
  for (const auto& [node, answer] : answers_) {
    if (!answer.state.has_sight() || forced_.contains(answer.state.sight().leap())) continue;
    pb::HistoryRead request;
    *request.mutable_sight() = answer.state.sight();
    request.set_after(key.substr(0, key.size() - 1));
    const Result<pb::HistoryPage> page = co_await attempt(
        network_.peer(answer.address).call(cluster::kReadHistory, request, kCopyTimeout));
    if (!page || page->entries().empty() || page->entries(0).key() != key) continue;
    pb::Cluster record;
    meta::decode_value(page->entries(0), record);
    forced_[request.sight().leap()] = cluster::last_forced(record.revocations());
  }
}

// A recovery that is forced cannot see the leaps of the nodes that it goes without. So theirs may
// be the higher, though it is the earlier.
void Copies::require_one_history() const {
  if (!has_found() || has_gone_forward()) return;
  std::vector<std::string> others;
  for (const auto& [node, answer] : answers_) {
    const auto forced = forced_.find(answer.state.sight().leap());
    if (answer.state.has_sight() && forced != forced_.end() &&
        !cluster::knows_forced(found_.cluster, forced->second)) {
      others.push_back(name_in(found_, node));
    }
  }
  if (others.empty()) return;
  probe("recovery.missed_a_forced_one");
  throw Error(Code::kInvalid,
              "there are two histories: that of {} comes of a forced recovery, which that of {} "
              "knows nothing of. Stop the nodes whose history you give up, and run this again",
              fmt::join(others, ", "), source());
}

std::set<uint64_t> Copies::forced_recoveries(uint64_t cluster) const {
  std::set<uint64_t> all;
  for (const auto& [leap, forced] : forced_) all.insert(forced);
  for (const auto& [address, memo] : memos_) {
    if (memo.cluster() == cluster) all.insert({memo.forced(), memo.counted().forced()});
  }
  return all;
}

Task<> Copies::go_forward() {
  uint32_t first = 0;
  for (const auto& [node, answer] : answers_) {
    if (const pb::PassedOver* span = passed_over(found_.cluster, answer.state.sight()))
      first = first == 0 ? span->before_leap() : std::min(first, span->before_leap());
  }
  if (first == 0) co_return;
  const pb::Cluster forced = found_.cluster;
  first_given_up_ = first;
  sight_.Clear();
  source_ = 0;
  co_await read_latest();
  if (has_found() && passed_over(forced, sight_) != nullptr) {
    probe("recovery.later_copy");
    if (!std::ranges::includes(ignored_, rivals())) co_await choose_branch();
    co_return;
  }
  // It has turned out to be damaged.
  first_given_up_ = 0;
  co_await read_latest();
}

pb::PassedOver Copies::passed_over_by(const Contents& contents, uint32_t leap) const {
  const pb::Sight taken = contents.standing.sight();
  if (has_gone_forward()) leap = first_given_up_;
  for (const auto& [node, answer] : answers_) {
    const pb::Sight& theirs = answer.state.sight();
    if (!meta::is_as_late(taken, theirs)) leap = std::min(leap, theirs.leap());
  }
  pb::PassedOver span;
  span.set_leap(taken.leap());
  span.set_revision(taken.revision());
  span.set_before_leap(leap);
  return span;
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
    if (!answer.state.has_sight() || ignored_.contains(node)) continue;
    if (has_gone_forward() && answer.state.sight().leap() >= first_given_up_) continue;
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
    if (!shorter.contains(node)) ignored_.insert(node);
  }
  sight_.Clear();
  source_ = 0;
  co_await read_latest();
  ignored_.clear();
  if (!has_found()) co_return;
  if (!may_have_counted(rivals())) {
    ignored_ = rivals();
    co_return;
  }
  if (shorter_may_count) {
    throw Error(Code::kInvalid,
                "nodes {} and {} have different histories, as if an old copy of etcd had been in "
                "use. Stop the nodes that ran with that copy, and use --force",
                longer_source, source());
  }
  ignored_ = shorter;
  co_await read_latest();
}

std::string Copies::source() const { return name_in(found_, source_); }

uint32_t Copies::last_leap() const {
  uint32_t last = sight_.leap();
  for (const auto& [node, answer] : answers_) last = std::max(last, answer.state.least_leap());
  for (const auto& [node, sight] : liveness_.sights()) last = std::max(last, sight.leap());
  for (const auto& [address, memo] : memos_) last = std::max(last, memo.last_leap());
  return last;
}

bool Copies::are_strangers_to(uint64_t cluster) const {
  std::set<uint64_t> clusters;
  for (const auto& [node, answer] : answers_) clusters.insert(answer.state.cluster());
  clusters.erase(0);
  return !clusters.empty() && !clusters.contains(cluster);
}

// Release 0.9.0 dropped a copy without a trace, so for one of its time the drive's note must do.
// That is also a little ahead of the last holders, but one failure does not leave so few of them.
bool Copies::has_seen_later(const Answer& answer, const Contents& contents) const {
  const pb::HistoryState& state = answer.state;
  if (state.has_sight() || state.cluster() != contents.cluster.id()) return false;
  const pb::Sight taken = contents.standing.sight();
  if (state.has_dropped_for()) return !meta::is_as_late(taken, state.dropped_for());
  const auto note = liveness_.sights().find(state.node());
  if (&contents != &found_ || !contents.cluster.voters().empty() || state.damaged() ||
      note == liveness_.sights().end() || meta::is_as_late(taken, note->second)) {
    return false;
  }
  const auto has_copy = [](const auto& each) { return each.second.state.has_sight(); };
  return std::cmp_less(std::ranges::count_if(answers_, has_copy), contents.cluster.copies());
}

Copies::Unheard Copies::unheard(const Contents& contents) const {
  Unheard unheard;
  for (const pb::Node& node : contents.nodes) {
    const auto answer = answers_.find(node.id());
    if (is_written_off(contents.cluster, node)) continue;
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
      may_hide_changes(contents.cluster, contents.nodes,
                       [&](const pb::Node& node) { return unheard.nodes.contains(node.name()); });
  for (const auto& [id, answer] : answers_) {
    if (!has_seen_later(answer, contents)) continue;
    probe("recovery.copy_is_behind");
    unheard.witness = name_in(contents, id);
    unheard.may_hide_changes = unheard.has_silent = true;
  }
  for (const auto& [address, memo] : memos_) {
    if (&contents != &found_ || !shows_later_state(memo, contents)) continue;
    probe("recovery.memo_is_later");
    unheard.manager = address;
    unheard.may_hide_changes = unheard.has_silent = true;
  }
  return unheard;
}

}  // namespace millpond::manager
