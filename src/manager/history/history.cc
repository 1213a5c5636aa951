#include "manager/history/history.h"

#include <set>

#include "manager/health/problems.h"
#include "protocol/cluster/history.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/serials.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

constexpr Duration kHistoryTick = 250ms;
// Long enough to find that a holder is silent, and for one that has just started to catch up.
constexpr Duration kLongestWaitForCopy = 3s;
constexpr Duration kShortestShortage = 1s;
// Long enough to ask each failing holder again, and to choose anew.
constexpr Duration kSecondLook = 600ms;
constexpr Duration kBetweenDrops = 5s;
constexpr Duration kBetweenSearches = 1s;

// New nodes stand in for voters whose pools are blank, and for one that is down where the voters
// have no domain to spare. Otherwise a single loss would stop such a cluster for good. The
// copies that are left behind cannot show that, so the memo must.
size_t voters_to_await(const Roster::Records& records, const Liveness& liveness) {
  const auto stopped = liveness.stopped_drives();
  std::set<std::string_view> all;
  std::set<std::string_view> with_pools;
  std::set<std::string_view> up;
  for (const pb::Node& node : records.nodes) {
    if (!is_voter(records.cluster, node)) continue;
    all.insert(node.domain());
    const auto drive = stopped.find(node.name());
    if (drive == stopped.end() || drive->second.awaited() != pb::StoppedDrive::POOL)
      with_pools.insert(node.domain());
    if (!liveness.settled() || liveness.node_up(node.boot())) up.insert(node.domain());
  }
  size_t needed = voters_needed(records.cluster, records.nodes);
  if (needed > 1 && all.size() == needed && up.size() < needed) --needed;
  return std::min(needed, with_pools.size());
}

}  // namespace

// A disk that is given up has been destaged, by an earlier commit.
bool may_lead_to_deletion(const pb::CommitRequest& request) {
  return std::ranges::any_of(request.puts(), [](const pb::Entry& put) {
    if (!put.key().starts_with(meta::disks().text))
      return put.key().starts_with(meta::layers().text);
    pb::Disk disk;
    meta::decode_value(put, disk);
    return !disk.owner().empty();
  });
}

History::History(Parts parts)
    : parts_(parts), env_(parts_.network.env()), enough_at_(env_.now()), tasks_(env_) {
  const pb::Memo& memo = parts_.memo.memo();
  parts_.store.remember(memo.cluster(), memo.counted().leap(), memo.counted().revision());
  tasks_.spawn(run());
  tasks_.spawn(follow_roster());
  tasks_.spawn(keep_memo());
  tasks_.spawn(drop_old_copies());
  tasks_.spawn(find_later_copies());
}

bool History::is_in_leap(const pb::Sight& sight) const {
  return source_ && source_->leap == sight.leap();
}

bool History::has(const pb::Sight& sight) const {
  return is_in_leap(sight) && counted_ >= sight.revision();
}

void History::want(Revision revision) {
  if (revision <= source_->wanted) return;
  source_->wanted = revision;
  source_->wanted_more.notify_all();
}

Task<bool> History::await(pb::Sight sight, bool needs_copy) {
  for (const Time deadline = env_.now() + kLongestWaitForCopy; !has(sight);) {
    if (is_in_leap(sight)) {
      if (!is_awaited_) co_return false;
      want(sight.revision());
      if (!enough_answer_) {
        probe("history.too_few_holders");
        if (needs_copy) break;
        co_return false;
      }
    } else {
      if (sight.leap() != parts_.store.leap()) break;
      hurry_.notify_all();
    }
    if (!co_await changed_.wait_until(deadline)) break;
  }
  if (has(sight)) co_return is_awaited_;
  if (!is_in_leap(sight)) throw Error(Code::kUnavailable, "etcd may have gone back in time");
  throw Error(Code::kUnavailable, "too few nodes have a copy of the metadata's last changes");
}

Task<bool> History::insist(pb::Sight sight) {
  // Nodes that have seen a later leap would say yes, though it may lack that state.
  if (!is_awaited_) co_return co_await parts_.notaries.insist(sight);
  if (is_in_leap(sight)) want(sight.revision());
  const Time deadline = env_.now() + kLongestWaitForCopy;
  while (!has(sight) && co_await changed_.wait_until(deadline)) {
  }
  co_return has(sight);
}

Task<bool> History::await_unless_nodes_are_down(pb::Sight sight) {
  for (const Time began = env_.now();
       !co_await await(sight, /*needs_copy=*/false) && is_awaited_;) {
    if (env_.now() - began >= kSecondLook && !is_copy_coming()) {
      probe("history.nodes_are_down");
      co_return false;
    }
    if (env_.now() - began >= kLongestWaitForCopy)
      throw Error(Code::kUnavailable, "the nodes' copy of the metadata has yet to be made");
    co_await changed_.wait_until(env_.now() + kHistoryTick);
  }
  co_return true;
}

Task<> History::run() {
  for (;; co_await hurry_.wait_until(env_.now() + kHistoryTick)) {
    const std::optional<pb::Sight> sight = parts_.store.sight();
    if (!sight || !is_in_leap(*sight)) {
      holders_.clear();
      source_.reset();
      counted_ = on_enough_ = 0;
      lineup_ = 0;
      unnoted_.reset();
      enough_at_ = env_.now();
    }
    if (sight) co_await attempt(tick(*sight));
  }
}

Task<> History::begin(pb::Sight sight) {
  const meta::Client etcd{env_, parts_.etcd, 0s};
  meta::Reader reader(etcd, meta::Urgency::kUrgent);
  is_awaited_ = is_recorded_ = (co_await reader.get(cluster::history_key())).has_value();
  const uint32_t leap = sight.leap();
  source_.reset(new Holder::Source{// NOLINT(modernize-make-unique): a Feed cannot be moved
                                   .network = parts_.network,
                                   .etcd = etcd,
                                   .leap = leap,
                                   .feed = {etcd, parts_.store, std::move(sight)},
                                   .on_change = std::bind_front(&History::count, this),
                                   .on_conflict = std::bind_front(&History::refute, this),
                                   .on_fork =
                                       [this, leap](std::string_view evidence) {
                                         if (parts_.store.leap() == leap)
                                           parts_.store.doubt(evidence);
                                       },
                                   .may_fill = std::bind_front(&History::may_fill, this)});
}

Task<> History::tick(pb::Sight sight) {
  if (!source_) co_await begin(sight);
  want(sight.revision());
  choose_holders();
  if (counted_ != 0 && !is_recorded_) co_await record_first_copy();
}

Task<> History::record_first_copy() {
  pb::CommitRequest request;
  request.add_compares()->set_key(cluster::history_key().text);
  pb::Entry& put = *request.add_puts();
  put.set_key(cluster::history_key().text);
  put.set_value(meta::encode_value(0, pb::Ticket()));
  co_await parts_.store.commit(std::move(request));
  is_recorded_ = true;
}

Task<> History::refute(pb::Sight sight) {
  co_await meta::refute({env_, parts_.store, 0s}, std::move(sight));
}

Task<> History::follow_roster() {
  for (;;) {
    co_await parts_.roster.changed().wait();
    if (source_) choose_holders();
  }
}

void History::watch_lineup() {
  const Roster::Records& records = parts_.roster.records();
  has_stand_ins_ = voters_needed_ < voters_needed(records.cluster, records.nodes);
  if (records.revision == 0 || records.leap != source_->leap) return;
  uint64_t lineup = 1;
  for (const pb::Node& node : records.nodes) {
    lineup = mix(mix(lineup, node.id()), (is_voter(records.cluster, node) ? 1 : 0) +
                                             (is_written_off(records.cluster, node) ? 2 : 0));
  }
  if (std::exchange(lineup_, lineup) == lineup) return;
  unnoted_.emplace().set_leap(records.leap);
  unnoted_->set_revision(records.revision);
  unnoted_->set_forced(cluster::last_forced(records.cluster.revocations()));
  want(records.revision);
}

Task<> History::keep_memo() {
  for (;; co_await memo_due_.wait_until(env_.now() + kHistoryTick)) {
    const Roster::Records& records = parts_.roster.records();
    if (!source_ || records.revision == 0 || records.leap != source_->leap) continue;
    co_await parts_.memo.note_seen(records.cluster, records.leap);
    while (unnoted_ && on_enough_ >= unnoted_->revision()) {
      const Revision revision = unnoted_->revision();
      co_await parts_.memo.note_counted(*unnoted_);
      if (!unnoted_ || unnoted_->revision() != revision) continue;
      unnoted_.reset();
      count();
    }
  }
}

std::vector<const pb::Node*> History::ranked_nodes() const {
  std::vector<const pb::Node*> nodes;
  for (const pb::Node& node : parts_.roster.records().nodes) nodes.push_back(&node);
  std::ranges::sort(nodes, {}, [this](const pb::Node* node) {
    return std::tuple(!is_voter(parts_.roster.records().cluster, *node), node->draining(),
                      mix(node->id(), 0));
  });
  return nodes;
}

// A node that ranks higher is tried even while it seems down: it answers before it registers.
void History::choose_holders() {
  const size_t copies = parts_.roster.records().cluster.copies();
  const bool is_due = is_awaited_ || parts_.directory.view().level() >= cluster::kTenantsLevel;
  std::set<std::string_view> domains;
  std::set<std::string_view> served;
  std::set<std::string_view> kept;
  bool are_current = true;
  for (const pb::Node* node : is_due ? ranked_nodes() : std::vector<const pb::Node*>()) {
    domains.insert(node->domain());
    if (served.size() > copies || served.contains(node->domain())) continue;
    kept.insert(node->boot());
    const Holder& holder = holders_.try_emplace(node->boot(), *source_, *node).first->second;
    const bool may_be_up = parts_.liveness.node_up(node->boot()) || !parts_.liveness.settled();
    if (holder.is_failing() || !may_be_up) continue;
    if (holder.is_cramped() && !is_pool_spent()) continue;
    served.insert(node->domain());
    are_current &= holder.is_current();
  }
  // Those that are being replaced go on until their successors have caught up.
  for (const pb::Node& node : parts_.roster.records().nodes) {
    const auto found = are_current ? holders_.end() : holders_.find(node.boot());
    if (found != holders_.end() && found->second.is_current()) kept.insert(node.boot());
  }
  std::erase_if(holders_, [&](const auto& each) { return !kept.contains(each.first); });
  needed_ = std::max<size_t>(std::min(copies, domains.size()), 1);
  voters_needed_ = voters_to_await(parts_.roster.records(), parts_.liveness);
  watch_lineup();
  if (domains.empty() || are_enough(&Holder::is_current)) enough_at_ = env_.now();
  enough_answer_ = are_enough(&Holder::is_worth_awaiting);
  answering_ = domains_of(&Holder::is_worth_awaiting);
  count();
  changed_.notify_all();
}

// After a power cut etcd may have come back old, and only the last holders could tell.
bool History::may_fill() const {
  return may_fill_once_up([](const pb::Node& /*node*/) { return false; });
}

bool History::may_fill_once_up(const NodeFilter& comes_up) const {
  if (!is_recorded_ || source_->has_found_copy) return true;
  const Roster::Records& records = parts_.roster.records();
  return !may_hide_changes(records.cluster, records.nodes, [&](const pb::Node& node) {
    return !parts_.liveness.node_up(node.boot()) && !comes_up(node);
  });
}

bool History::is_copy_coming() const {
  const auto answers = [this](const Holder& each) {
    if (each.is_spared()) return false;
    return each.is_worth_awaiting() || each.is_held_back() ||
           parts_.liveness.node_up(each.node().boot());
  };
  const auto comes_up = [&](const pb::Node& node) {
    const auto found = holders_.find(node.boot());
    return found == holders_.end() || answers(found->second);
  };
  return !source_ || (are_enough(answers) && may_fill_once_up(comes_up));
}

// Then no other node could take a cramped one's place.
bool History::is_pool_spent() const {
  const std::optional<admission::Room> room = admission::Room::of(parts_.directory.view());
  return room && room->is_spent();
}

void History::require_room() const {
  const auto has_room = [](const Holder& each) { return !each.is_cramped() && !each.is_failing(); };
  for (const auto& [boot, holder] : holders_) {
    if (!holder.is_cramped()) continue;
    if (are_enough(has_room) && !is_pool_spent()) return;
    probe("history.no_room");
    throw Error(Code::kNoSpace,
                "node {} has no room for its copy of more metadata: remove disks or snapshots, "
                "purge any trash, or add a node",
                holder.node().name());
  }
}

size_t History::domains_of(const std::function<bool(const Holder&)>& counts) const {
  absl::InlinedVector<std::string_view, 4> domains;
  for (const auto& [boot, holder] : holders_) {
    const std::string_view domain = holder.node().domain();
    if (counts(holder) && std::ranges::count(domains, domain) == 0) domains.push_back(domain);
  }
  return domains.size();
}

bool History::are_enough(const std::function<bool(const Holder&)>& counts) const {
  const auto votes = [&](const Holder& each) {
    return counts(each) && is_voter(parts_.roster.records().cluster, each.node());
  };
  return domains_of(counts) >= needed_ && domains_of(votes) >= voters_needed_;
}

void History::count() {
  bool is_news = false;
  for (const auto& [boot, holder] : holders_) {
    const Revision revision = holder.revision();
    const auto has_it = [revision](const Holder& each) { return each.revision() >= revision; };
    if (revision <= counted_ || !are_enough(has_it)) continue;
    on_enough_ = std::max(on_enough_, revision);
    if (unnoted_ && has_stand_ins_) continue;
    counted_ = revision;
    parts_.store.note_copied(revision);
    is_awaited_ = is_news = true;
  }
  if (is_news) changed_.notify_all();
  if (unnoted_ && on_enough_ >= unnoted_->revision()) memo_due_.notify_all();
  if (domains_of(&Holder::is_worth_awaiting) != answering_) hurry_.notify_all();
}

Task<> History::drop_old_copies() {
  for (size_t turn = env_.random() % 1024;; ++turn) {
    co_await env_.sleep(kBetweenDrops);
    const std::vector<pb::Node>& nodes = parts_.roster.records().nodes;
    std::optional<pb::Sight> sight = parts_.store.sight();
    if (nodes.empty() || !sight || !has(*sight)) continue;
    const Roster::Records& records = parts_.roster.records();
    if (records.leap != sight->leap() || spares_copies(records.cluster)) continue;
    const pb::Node& node = nodes[turn % nodes.size()];
    if (holders_.contains(node.boot()) || !parts_.liveness.node_up(node.boot())) continue;
    co_await attempt(parts_.network.peer(node.pool_address(), cluster::kQuietLane)
                         .call(cluster::kDropHistory, *sight, kBetweenDrops));
  }
}

Task<> History::find_later_copies() {
  for (;; co_await env_.sleep(kBetweenSearches)) {
    const Roster::Records& records = parts_.roster.records();
    std::vector<std::string> names;
    std::vector<Task<Result<pb::HistoryState>>> calls;
    for (const pb::Node& node : records.nodes) {
      if (!spares_copies(records.cluster)) break;
      names.push_back(node.name());
      calls.push_back(attempt(parts_.network.peer(node.pool_address(), cluster::kQuietLane)
                                  .call(cluster::kDescribeHistory, {}, kBetweenSearches)));
    }
    const auto states = co_await gather(env_, std::move(calls));
    with_later_copies_.clear();
    for (size_t i = 0; i < names.size(); ++i) {
      if (states[i] && passed_over(parts_.roster.records().cluster, states[i]->sight()) != nullptr)
        with_later_copies_.push_back(names[i]);
    }
  }
}

void History::describe(pb::ClusterStatus& status) const {
  const pb::Cluster& cluster = parts_.roster.records().cluster;
  if (!with_later_copies_.empty() && spares_copies(cluster)) {
    add(status, "later-copy", pb::Problem::DEGRADED,
        "a later copy of the metadata is on " + names_text("node", with_later_copies_),
        "the forced recovery went without it",
        "to take it, and lose what has changed since that recovery, run `millpond metadata recover "
        "--force`. `millpond resume-deletion` destroys it");
  }
  if (are_enough(&Holder::is_current) || env_.now() - enough_at_ < kShortestShortage) return;
  const size_t domains = domains_of(&Holder::is_current);
  if (domains >= needed_) {
    add(status, "metadata-copy-behind", pb::Problem::DEGRADED,
        "too few of the older nodes have an up-to-date copy of the metadata",
        "a new node's copy counts only once those have heard of it",
        "start the nodes that are down, or give them up with `millpond node remove --force`");
    return;
  }
  std::string why = "it is being made";
  for (const auto& [boot, holder] : holders_) {
    if (holder.is_worth_awaiting()) continue;
    why = fmt::format("node {}: {}", holder.node().name(), holder.trouble());
  }
  add(status, "metadata-copy-behind", is_awaited_ ? pb::Problem::DEGRADED : pb::Problem::WARNING,
      fmt::format("the nodes' copy of the metadata is up to date in {} of {} failure domains",
                  domains, needed_),
      std::move(why),
      "start the nodes that are down. Until then the loss of etcd would lose its last changes");
}

}  // namespace millpond::manager
