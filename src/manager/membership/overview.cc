#include "manager/membership/overview.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "manager/membership/pool_limit.h"
#include "protocol/cluster/impairment.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kForgetInterval = 1min;
// Space in use changes all the time. It goes out when it has moved by this part of a pool, or else
// at this interval.
constexpr uint64_t kNotableShare = 256;
constexpr Duration kUsageInterval = 2s;
// A large site's hosts and nodes are gone through less often than each tick.
constexpr Duration kDiagnosisPerHost = 500us;
constexpr Duration kUpdatePerNode = 1ms;
constexpr size_t kEditionsKept = 64;
// When thousands of hosts lack the groups at once, answers that all came too late would only be
// asked for again. So they take turns, at this cost for each byte.
constexpr Duration kPausePerListByte = 20ns;
constexpr Duration kListBurst = 50ms;

// Hosts rest so that each manager has about as many heartbeats at any size. One that has just
// started must have heard from them all by kReconnection.
Duration rest_among(ptrdiff_t hosts, bool relied_on) {
  const Duration rest =
      relied_on ? std::min<Duration>(hosts * 1ms, 1s)
                : std::min<Duration>(hosts * 4ms, kReconnection - 3 * cluster::kPulseInterval);
  return rest > cluster::kPulseInterval ? rest : 0s;
}

uint64_t tag_of(const pb::ClusterView& part, bool informed) {
  const std::string bytes = part.SerializeAsString();
  return uint64_t{bytes.size() + 1} << 32 | checksum(bytes_in(bytes), informed ? 1 : 0);
}

uint64_t distance(uint64_t a, uint64_t b) { return std::max(a, b) - std::min(a, b); }

bool differs_notably(const pb::NodeView& a, const pb::NodeView& b) {
  const uint64_t moved = distance(a.pool_used_bytes(), b.pool_used_bytes()) +
                         distance(a.log_debt_bytes(), b.log_debt_bytes());
  return a.up() != b.up() || a.impairment() != b.impairment() ||
         a.pool_capacity_bytes() != b.pool_capacity_bytes() ||
         moved > a.pool_capacity_bytes() / kNotableShare;
}

void log_changes(const cluster::Directory& before, const pb::ClusterView& after, bool informed) {
  for (const pb::NodeView& node : after.nodes()) {
    const pb::NodeView* known = before.node(node.node().id());
    const bool was_up = known != nullptr && known->up();
    if (node.up() && !was_up) spdlog::info("node {} is up", node.node().name());
    if (!node.up() && was_up && informed) spdlog::warn("node {} is down", node.node().name());
    if (!node.up() || node.impairment() == (was_up ? known->impairment() : pb::SOUND)) continue;
    spdlog::log(node.impairment() == pb::SOUND ? spdlog::level::info : spdlog::level::warn,
                "node {} is {}", node.node().name(), cluster::word_for(node.impairment()));
  }
}

}  // namespace

Overview::Overview(Env& env, Roster& roster, Liveness& liveness, const WatchedStore& store,
                   Peers& peers, Duration repair_delay)
    : env_(env),
      roster_(roster),
      liveness_(liveness),
      store_(store),
      peers_(peers),
      repair_delay_(repair_delay),
      tasks_(env) {
  tasks_.spawn(keep_current());
}

pb::ClusterView Overview::plain_view(const Diagnoses& diagnoses) const {
  pb::ClusterView view = nodes_part(diagnoses);
  view.set_hosts(count_hosts_up());
  add_groups(view);
  view.set_revision(roster_.records().revision);
  return view;
}

uint32_t Overview::gaps() const {
  constexpr uint32_t kWithoutEtcd = 1'000'000;
  const Roster::Records& records = roster_.records();
  if (records.revision == 0) return UINT32_MAX;
  uint32_t gaps = store_.outage() ? kWithoutEtcd : 0;
  for (const pb::Node& node : records.nodes) gaps += liveness_.node_up(node.boot()) ? 0 : 1;
  for (const auto& [name, host] : records.hosts) gaps += liveness_.host_up(host.session()) ? 0 : 1;
  return gaps;
}

pb::PulseReply Overview::answer(const pb::Pulse& pulse, SessionId session) {
  pb::PulseReply reply;
  peers_.introduce(pulse, reply);
  reply.set_reaches_store(!store_.outage());
  reply.set_informed(informed_);
  reply.set_nodes_heard(nodes_heard_);
  const pb::Host* listed = roster_.host(pulse.host());
  reply.set_unlisted(!pulse.host().empty() && pulse.revision() <= revision_ &&
                     (listed == nullptr || listed->session() != session));
  if (pulse.may_rest()) {
    reply.set_rest_ms(rest_among(std::ssize(roster_.records().hosts), pulse.want_view()) / 1ms);
  }
  if (!pulse.want_view() || revision_ == 0) return reply;
  if (pulse.nodes_tag() == nodes_tag_ && pulse.groups_tag() == groups_tag_) return reply;
  if (pulse.revision() > revision_) {
    roster_.want(pulse.revision());
    return reply;
  }
  const bool lacks_groups = pulse.groups_tag() != groups_tag_;
  if (lacks_groups && !pulse.host().empty() && lists_sent_by_ > env_.now() + kListBurst) {
    probe("manager.view_put_off");
    reply.set_view_put_off(true);
    return reply;
  }
  reply.set_nodes_tag(nodes_tag_);
  reply.set_groups_tag(groups_tag_);
  pb::ClusterView& view = *reply.mutable_view() = head_;
  view.set_revision(revision_);
  if (!nodes_.add_changes(pulse.nodes_tag(), reply)) {
    cluster::add_to_view(reply, encoded_nodes_);
  }
  if (const pb::Hand* hand = hand_in(assignment_.record, pulse.host())) {
    *view.mutable_logs() = hand->logs();
    view.set_hand(hand->number());
  }
  if (!lacks_groups) return reply;
  const std::string* changes = groups_since(pulse.groups_tag());
  reply.set_changed_groups_only(changes != nullptr);
  cluster::add_to_view(reply, changes != nullptr ? *changes : encoded_groups_);
  lists_sent_by_ = std::max(lists_sent_by_, env_.now()) +
                   kPausePerListByte * static_cast<int64_t>(reply.ByteSizeLong());
  return reply;
}

void Overview::note_edition() {
  encoded_groups_ = groups_.SerializeAsString();
  for (Edition& earlier : editions_) earlier.changes.reset();
  Edition& edition = editions_.emplace_front(groups_tag_);
  for (const pb::GroupView& each : groups_.groups())
    edition.groups.emplace_back(each.group().id(), each.revision());
  if (editions_.size() > kEditionsKept) editions_.pop_back();
}

// An encoded view with those that have changed. Null if changes cannot make the present list out of
// that one.
const std::string* Overview::groups_since(uint64_t tag) {
  const auto edition = std::ranges::find(editions_, tag, &Edition::tag);
  if (edition == editions_.end()) return nullptr;
  if (edition->changes) return &*edition->changes;
  const auto& then = edition->groups;
  const auto& now = editions_.front().groups;
  // A store that went back in time may have fewer.
  if (!std::ranges::equal(then | std::views::keys,
                          now | std::views::keys | std::views::take(then.size())))
    return nullptr;
  pb::ClusterView view;
  for (size_t i = 0; i < now.size(); ++i) {
    if (i >= then.size() || then[i] != now[i])
      *view.add_groups() = groups_.groups(static_cast<int>(i));
  }
  return &edition->changes.emplace(view.SerializeAsString());
}

Task<> Overview::keep_current() {
  for (Time forget_at = env_.now();; co_await roster_.changed().wait_until(env_.now() + kTick)) {
    liveness_.tick();
    if (roster_.records().revision == 0) continue;
    liveness_.allow_rest(rest_among(std::ssize(roster_.records().hosts), false));
    update();
    if (env_.now() < forget_at) continue;
    forget_at = env_.now() + kForgetInterval;
    std::set<BootId> boots;
    std::set<SessionId> sessions;
    for (const pb::Node& node : roster_.records().nodes) boots.insert(node.boot());
    for (const auto& [name, host] : roster_.records().hosts) sessions.insert(host.session());
    liveness_.forget_others(boots, sessions);
  }
}

bool Overview::has_been_refusing() const {
  return full_since_ <= env_.now() - admission::kRefuseAfter;
}

void Overview::update() {
  const Roster::Records& records = roster_.records();
  const bool news = records.revision != revision_;
  if (!news && env_.now() < updated_ + kUpdatePerNode * std::ssize(records.nodes)) return;
  updated_ = env_.now();
  if (records.edition != records_edition_) liveness_.set_nodes(records.nodes);
  if (env_.now() >= diagnosed_ + kDiagnosisPerHost * std::ssize(records.hosts)) {
    diagnoses_ = diagnose_now();
    hosts_up_ = count_hosts_up();
    diagnosed_ = env_.now();
  }
  if (admission::is_full(directory_.view())) {
    full_since_ = std::min(full_since_, env_.now());
  } else if (!has_been_refusing() || !admission::is_full_but_for_margins(directory_.view())) {
    full_since_ = kNever;
  }
  pb::ClusterView next = nodes_part(diagnoses_);
  next.set_hosts(hosts_up_);
  next.set_level(level());
  next.set_tenant(roster_.records().cluster.keystore().tenant());
  nodes_heard_ = static_cast<uint32_t>(std::ranges::count_if(next.nodes(), &pb::NodeView::up));
  const bool informed =
      std::cmp_equal(nodes_heard_, next.nodes().size()) ||
      liveness_.reported_for(std::min<size_t>(next.copies(), liveness_.domains())) >= kSilence;
  // A process that has no view yet would take a first one at its word.
  if (revision_ == 0 && !informed && !liveness_.settled()) return;

  const bool changed = std::exchange(informed_, informed) != informed || worth_sending(next);
  if (follow_records() || changed) publish(std::move(next));
  absences_.note(directory_.view(), env_.now());
}

// Whether the groups or the assignment have changed.
bool Overview::follow_records() {
  const Roster::Records& records = roster_.records();
  revision_ = records.revision;
  bool changed = false;
  if (std::exchange(records_edition_, records.edition) != records.edition) {
    groups_.Clear();
    add_groups(groups_);
    const uint64_t tag = tag_of(groups_, true);
    changed = std::exchange(groups_tag_, tag) != tag;
    if (changed) note_edition();
    if (records.assignment.revision != assignment_.revision) {
      assignment_ = records.assignment;
      changed = true;
    }
  }
  return changed;
}

void Overview::publish(pb::ClusterView next) {
  published_ = env_.now();
  nodes_tag_ = tag_of_nodes(next);
  head_ = next;
  pb::ClusterView list;
  list.mutable_nodes()->Swap(head_.mutable_nodes());
  encoded_nodes_ = list.SerializeAsString();
  nodes_.publish(nodes_tag_, std::move(*list.mutable_nodes()));
  log_changes(directory_, next, informed_);
  next.set_revision(revision_);
  // The directory ignores a view from before a restore's, and so may have missed those groups.
  const bool same_groups = own_groups_tag_ == groups_tag_;
  if (!directory_.is_ahead_of(next)) own_groups_tag_ = groups_tag_;
  if (!same_groups) *next.mutable_groups() = groups_.groups();
  using Groups = cluster::Directory::Groups;
  directory_.update(std::move(next), informed_, same_groups ? Groups::kChanged : Groups::kAll);
}

uint64_t Overview::tag_of_nodes(const pb::ClusterView& part) const {
  return mix(assignment_.revision, tag_of(part, informed_));
}

bool Overview::worth_sending(const pb::ClusterView& next) const {
  if (env_.now() - published_ >= kUsageInterval) return tag_of_nodes(next) != nodes_tag_;
  if (roster_.records().edition != records_edition_ && tag_of_nodes(next) != nodes_tag_)
    return true;
  return next.cluster() != head_.cluster() || next.hosts() > head_.hosts() ||
         next.passed_over() != head_.passed_over() || next.level() != head_.level() ||
         next.leap() != head_.leap() || next.pool_limit_bytes() != head_.pool_limit_bytes() ||
         !std::ranges::equal(next.nodes(), nodes_.nodes(), std::not_fn(differs_notably));
}

pb::ClusterView Overview::nodes_part(const Diagnoses& diagnoses) const {
  pb::ClusterView view;
  view.set_cluster(roster_.records().cluster.id());
  *view.mutable_revocations() = roster_.records().cluster.revocations();
  view.set_passed_over(passed_over_);
  view.set_leap(roster_.records().leap);
  view.set_copies(roster_.records().cluster.copies());
  view.set_pool_limit_bytes(roster_.records().cluster.pool_limit_bytes());
  view.set_repair_delay_ms(repair_delay_ / 1ms);
  view.set_stored_bytes(stored_bytes(roster_.records(), liveness_));
  for (const pb::Node& record : roster_.records().nodes) {
    pb::NodeView& node = *view.add_nodes();
    *node.mutable_node() = record;
    node.set_up(liveness_.node_up(record.boot()));
    if (const auto found = diagnoses.find(record.id()); found != diagnoses.end()) {
      node.set_impairment(found->second.impairment);
    }
    if (const auto* log = liveness_.log(record.boot())) {
      node.set_log_used_bytes(log->report.used_bytes());
      node.set_log_capacity_bytes(log->report.capacity_bytes());
      node.set_log_debt_bytes(log->report.debt_bytes());
    }
    const auto pool = liveness_.last_pool_reports().find(record.id());
    if (pool != liveness_.last_pool_reports().end()) {
      node.set_pool_used_bytes(pool->second.used_bytes());
      node.set_pool_capacity_bytes(pool->second.capacity_bytes());
      if (pool->second.size_bytes() > pool->second.capacity_bytes()) {
        node.set_pool_size_bytes(pool->second.size_bytes());
      }
    }
    if (const auto promised = promised_.find(record.id()); promised != promised_.end()) {
      node.set_pool_used_bytes(node.pool_used_bytes() + promised->second);
    }
    node.set_overdue(overdue_.contains(record.id()) && !cluster::is_readable(node));
    // The rebuild may be long in noticing that a node is back.
    const bool is_lost = lost_.contains(record.id()) && !cluster::is_readable(node);
    if (is_lost || (has_been_refusing() && admission::is_awaited(node))) {
      node.set_pool_used_bytes(std::max<uint64_t>(node.pool_capacity_bytes(), 1));
    }
  }
  return view;
}

uint32_t Overview::count_hosts_up() const {
  return std::ranges::count_if(roster_.records().hosts, [this](const auto& each) {
    return liveness_.host_up(each.second.session());
  });
}

// One that returns cannot read the cluster's record, and so does nothing.
uint32_t Overview::programs_level() const {
  const auto is_current = [](const Peers::Peer& peer) {
    return peer.up && peer.level >= cluster::kOwnLevel;
  };
  const bool are_most =
      2 * std::ranges::count_if(peers_.all(), is_current) > std::ssize(peers_.all());
  return are_most && least_level(true) >= cluster::kOwnLevel ? cluster::kOwnLevel
                                                             : least_level(false);
}

uint32_t Overview::least_level(bool passes_over_gone) const {
  constexpr Duration kGoneAfter = 5min;
  uint32_t level = cluster::kOwnLevel;
  for (const Peers::Peer& peer : peers_.all()) {
    const bool is_gone = !peer.up && env_.now() > std::max(peer.answered, began_) + kGoneAfter;
    if (!is_gone || !passes_over_gone) level = std::min(level, peer.level);
  }
  for (const pb::Node& node : roster_.records().nodes) level = std::min(level, node.level());
  for (const auto& [name, host] : roster_.records().hosts) level = std::min(level, host.level());
  return level;
}

bool Overview::knows_one_below(uint32_t level) const {
  const auto is_below = [level](const auto& record) { return record.level() < level; };
  const auto said_so = [level](const Peers::Peer& peer) {
    return peer.answered != Time::min() && peer.level < level;
  };
  return std::ranges::any_of(peers_.all(), said_so) ||
         std::ranges::any_of(roster_.records().nodes, is_below) ||
         std::ranges::any_of(roster_.records().hosts | std::views::values, is_below);
}

uint32_t Overview::level() const {
  const pb::Cluster& record = roster_.records().cluster;
  uint32_t reached = std::max({head_.level(), record.level(), cluster::kOldestLevel});
  // Metadata that has gone back may be from before an upgrade.
  for (const auto& [node, report] : liveness_.last_pool_reports()) {
    if (report.sight().cluster() == record.id())
      reached = std::max(reached, report.sight().level());
  }
  const bool is_unknown = record.deletion_stopped() && liveness_.last_pool_reports().empty();
  if (reached >= cluster::kOwnLevel || is_unknown) return reached;
  return std::max(programs_level(), reached);
}

void Overview::add_groups(pb::ClusterView& view) const {
  for (const auto& [record, revision] : roster_.records().groups) {
    pb::GroupView& group = *view.add_groups();
    *group.mutable_group() = record;
    group.set_revision(revision);
  }
}

}  // namespace millpond::manager
