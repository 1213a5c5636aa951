#include "manager/repair/repair.h"

#include <spdlog/spdlog.h>

#include "manager/repair/group_size.h"
#include "manager/repair/plan.h"
#include "manager/repair/resync.h"
#include "protocol/cluster/impairment.h"
#include "protocol/meta/away.h"
#include "protocol/meta/lineage.h"
#include "protocol/pool/space.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"

namespace millpond::repair {

namespace {

constexpr Duration kMinInterval = 100ms;
constexpr Duration kMaxInterval = 1s;
// A round goes through every group several times, so one that finds nothing to do is followed by a
// rest.
constexpr Duration kRestPerGroup = 1ms;
// Writers even out a passing imbalance by themselves.
constexpr Duration kRebalanceAfter = 10s;
// A slow node is the emptiest because hosts spare it, and for that reason looks sound now and then.
constexpr Duration kImpairmentLasts = 2min;
constexpr Duration kMaxRetryPause = 10s;
// A move that has copied nothing for this long is given up, and its nodes are paired last for a
// while.
constexpr Duration kStuckAfter = 10s;
constexpr Duration kFailureCounts = 10min;

// Whether much of the pool's room is where too few failure domains share it. Writers cannot even
// that out, and will be refused when the rest is gone.
bool has_stranded_room(const pb::ClusterView& view) {
  uint64_t all = 0;
  const pool::Takers takers = pool::takers_in(view);
  for (const pb::NodeView* node : takers) all += pool::room_on(*node, pool::Purpose::kDestage);
  const std::optional<uint64_t> usable = pool::destage_room(takers, view.copies());
  return usable && *usable * view.copies() < all / 4 * 3;
}

class Maintainer {
 public:
  Maintainer(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
             Options options)
      : env_(network.env()),
        peers_(network, directory),
        meta_(meta),
        options_(std::move(options)) {}

  Task<> run() {
    while (true) {
      const uint64_t edition = peers_.directory().edition();
      const std::set<NodeId> overdue = track_absences();
      Picture picture(view(), options_.reports(), overdue);
      picture.wants_third_copies =
          view().copies() + 1 == pool::kImageCopies && options_.has_images();
      options_.note_overdue(overdue);
      options_.note_lost(lost_in(picture));
      options_.promise(room_to_rebuild(picture));
      options_.pass_over(groups_to_pass_over(picture));
      options_.split(surplus_in(picture));
      Result<bool> acted = false;
      if (options_.leads() && view().copies() > 0) {
        acted = co_await attempt(act(std::move(picture)));
      } else {
        jobs_.clear();
      }
      // A move that has been given up has no job until it has been begun again.
      if (jobs_.empty() && acted && !*acted) options_.complain("");
      const int rests = acted.value_or(false) ? 0 : view().groups_size();
      co_await env_.sleep(std::max(kMinInterval, kRestPerGroup * rests));
      // A move begins, and makes way for the next, only in the round that sees its commit.
      const bool is_moving = acted.value_or(false) || !jobs_.empty();
      if (is_moving && peers_.directory().edition() != edition) continue;
      co_await peers_.directory().changed().wait_until(env_.now() + kMaxInterval);
    }
  }

 private:
  const pb::ClusterView& view() const { return peers_.directory().view(); }

  std::set<NodeId> track_absences() {
    std::map<NodeId, Time> down_since;
    std::set<NodeId> excused;
    std::set<NodeId> overdue;
    for (const pb::NodeView& node : view().nodes()) {
      if (cluster::is_readable(node) && node.pool_capacity_bytes() > 0) continue;
      const NodeId id = node.node().id();
      // A node that starts has ended its time away a moment before it is seen to be up.
      if (node.node().away_until() == 0 && excused_.contains(id)) down_since_.erase(id);
      down_since[id] = down_since_.try_emplace(id, env_.now()).first->second;
      if (meta::is_away(node.node())) {
        excused.insert(id);
      } else if (env_.now() >= down_since[id] + options_.delay && !options_.spares(id)) {
        overdue.insert(id);
      }
    }
    excused_ = std::move(excused);
    down_since_ = std::move(down_since);
    return overdue;
  }

  // Returns whether there was anything to commit.
  Task<bool> act(Picture picture) {
    std::erase_if(ailing_until_, [&](const auto& each) { return each.second < env_.now(); });
    for (const pb::NodeView& node : view().nodes()) {
      if (node.impairment() != pb::SOUND)
        ailing_until_[node.node().id()] = env_.now() + kImpairmentLasts;
    }
    const bool is_urgent = has_stranded_room(view());
    for (auto& [id, node] : picture.nodes) node.ails = !is_urgent && ailing_until_.contains(id);
    std::erase_if(failed_links_,
                  [&](const auto& each) { return each.second + kFailureCounts < env_.now(); });
    picture.failed_links = failed_links_;
    picture.pairs_in_use = options_.pairs_in_use();
    for (const GroupState& group : picture.groups) {
      if (group.is_moving()) copied_[group.record.id()] = group.copied;
    }
    Plan plan =
        make_plan(std::move(picture), env_.now() > last_even_ + kRebalanceAfter || is_urgent);
    if (!plan.uneven) last_even_ = env_.now();
    std::erase_if(
        jobs_, [&](const auto& job) { return std::ranges::count(plan.to_resync, job.first) == 0; });
    for (const GroupId id : plan.to_resync) {
      TaskGroup& job = jobs_.try_emplace(id, env_).first->second;
      if (job.empty()) job.spawn(keep_resyncing(id));
    }
    std::vector<Task<>> commits;
    if (!plan.new_groups.empty()) commits.push_back(create(std::move(plan.new_groups)));
    for (Change& change : plan.changes) commits.push_back(apply(std::move(change)));
    const bool any = !commits.empty();
    co_await run_all(env_, std::move(commits));
    co_return any;
  }

  Task<> create(std::vector<pb::Group> records) {
    const auto known = static_cast<uint32_t>(view().groups_size());
    meta::Reader reader(meta_);
    auto cluster = co_await reader.get(meta::cluster_key());
    // Groups that the plan did not know of may have been all that was needed.
    if (!cluster || cluster->record.last_group() != known) co_return;
    meta::Transaction transaction(meta_);
    transaction.expect(meta::cluster_key(), cluster->revision);
    for (pb::Group& record : records) {
      cluster->record.set_last_group(cluster->record.last_group() + 1);
      record.set_id(cluster->record.last_group());
      // Nodes may still have a group of this id from before a restore.
      record.set_version(meta::first_count(view().leap()) + 1);
      transaction.expect(meta::groups() / record.id(), 0);
      transaction.put(meta::groups() / record.id(), record);
    }
    transaction.put(meta::cluster_key(), cluster->record);
    if (co_await transaction.commit()) spdlog::info("created {} placement groups", records.size());
  }

  Task<> apply(Change change) {
    if (co_await change_group(meta_, change.record, change.revision)) {
      probe(change.record.closed() ? "repair.move_started" : "repair.move_given_up");
      spdlog::info("group {} {}: {}", change.record.id(),
                   change.record.closed() ? "closes" : "is open", change.reason);
    }
  }

  Task<> keep_resyncing(GroupId id) {
    std::string reported;
    std::vector<uint64_t> copied;
    Time progressed = env_.now();
    for (Backoff backoff(250ms, kMaxRetryPause);;) {
      const Result<> result = co_await attempt(resync(peers_, meta_, id));
      if (!result && backoff.pause() > 1s && reported != result.error().what()) {
        reported = result.error().what();
        spdlog::warn("group {} cannot get its copies yet: {}", id, reported);
      }
      if (std::exchange(copied, copied_[id]) != copied_[id]) progressed = env_.now();
      const bool stuck = !result && env_.now() - progressed >= kStuckAfter;
      if (stuck) options_.complain(result.error().what());
      if (!result && result.error().code() == Code::kNoSpace) {
        co_await attempt(give_up(id, "its new node is full"));
      } else if (stuck && result.error().code() == Code::kUnavailable) {
        note_failed_links(id);
        progressed = env_.now();
        co_await attempt(give_up(id, "its nodes do not reach each other"));
      }
      co_await backoff.wait(env_);
      if (result) co_return;
    }
  }

  void note_failed_links(GroupId id) {
    const pb::GroupView* listed = peers_.directory().group(id);
    if (listed == nullptr) return;
    for (const NodeId joining : listed->group().joining()) {
      for (const NodeId member : listed->group().nodes()) {
        failed_links_[std::minmax(joining, member)] = env_.now();
      }
    }
  }

  Task<> give_up(GroupId id, std::string reason) {
    const pb::GroupView* listed = peers_.directory().group(id);
    if (listed == nullptr || !listed->group().closed()) co_return;
    co_await apply(give_up_move(listed->group(), listed->revision(), std::move(reason)));
  }

  Env& env_;
  pool::Peers peers_;
  meta::Client meta_;
  Options options_;
  std::map<NodeId, Time> down_since_;
  std::set<NodeId> excused_;  // of those
  Time last_even_ = env_.now();
  std::map<NodeId, Time> ailing_until_;
  FailedLinks failed_links_;
  std::map<GroupId, std::vector<uint64_t>>
      copied_;                         // by the joining nodes, when last they reported
  std::map<GroupId, TaskGroup> jobs_;  // each is cancelled when the plan no longer wants it
};

}  // namespace

Task<> maintain(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
                Options options) {
  Maintainer maintainer(network, directory, meta, std::move(options));
  co_await maintainer.run();
}

}  // namespace millpond::repair
