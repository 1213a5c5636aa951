#include "node/role/succession.h"

#include "node/log/device.h"
#include "node/pool/superblock.h"
#include "node/role/inheritance.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/loss_finding.h"
#include "protocol/pool/blank_member.h"
#include "runtime/base/address.h"
#include "runtime/io/usual_time.h"

namespace millpond::node {
namespace {

constexpr Duration kBetweenQuestions = 250ms;
constexpr Duration kFormerDriveAnswersWithin = 2s;
constexpr int kRestPerReading = 10;
// A pool reports what it could not be given a heartbeat after it counts as filled.
constexpr Duration kUnneededFor = 2s;

Task<NodeId> owner_of_pool_at(Env& env, std::string path) {
  const std::unique_ptr<File> pool = co_await env.open_to_read(std::move(path));
  co_return co_await poolstore::owner_of(*pool);
}

Task<bool> is_still_in_place(const Surroundings& surroundings, pb::Node former) {
  if (former.draining() || surroundings.failed_pools.contains(former.drive())) co_return false;
  Env& env = surroundings.env;
  const Result<NodeId> owner = co_await attempt(
      with_timeout(env, kFormerDriveAnswersWithin, owner_of_pool_at(env, former.drive())));
  co_return owner.value_or(0) == former.id();
}

// A record is on any `copies` members of its epoch.
bool may_have_last_records(const pb::Disk& disk, NodeId node, const std::set<NodeId>& left,
                           uint32_t copies) {
  return std::ranges::any_of(disk.epochs(), [&](const pb::Epoch& epoch) {
    const auto is_lost = [&](const pb::Member& member) {
      return !member.needless() && !left.contains(member.node());
    };
    return std::ranges::count(epoch.members(), node, &pb::Member::node) > 0 &&
           std::ranges::count_if(epoch.members(), is_lost) >= copies;
  });
}

// In place of a member's boot in its groups. It means nothing once that drive has started again.
std::string mark_of_replaced(const pb::Node& node) { return "replaced " + node.boot(); }

// For a drive whose log is blank too, and which will therefore join under a new id. Of several that
// start together, each records that it is blank before it looks at the others for the last time.
Task<bool> is_last_keeper(meta::Client meta, pb::Node former) {
  const NodeId node = former.id();
  while (true) {
    const Time began = meta.env.now();
    meta::Reader reader = meta::Reader::certain(meta);
    const auto groups = co_await reader.list(meta::groups());
    std::set<NodeId> listed;
    std::map<NodeId, std::string> marks{{node, mark_of_replaced(former)}};
    for (const auto& other : co_await reader.list(meta::nodes())) {
      listed.insert(other.record.id());
      marks.emplace(other.record.id(), mark_of_replaced(other.record));
    }
    const auto is_blank = [&](const pb::Group& group, NodeId member) {
      return pool::is_blank_member(group, member) ||
             (marks.contains(member) && std::ranges::count(group.boots(), marks.at(member)) > 0);
    };
    listed.erase(node);
    std::set<NodeId> left = listed;
    bool has_owned_up = true;
    for (const auto& each : groups) {
      const pb::Group& group = each.record;
      bool has_other_copy = false;
      for (const NodeId member : group.nodes()) {
        if (is_blank(group, member)) left.erase(member);
        has_other_copy |= listed.contains(member) && !is_blank(group, member);
      }
      if (std::ranges::count(group.nodes(), node) == 0) continue;
      if (!has_other_copy) co_return true;
      has_owned_up &= is_blank(group, node);
    }
    const auto cluster = co_await reader.get(meta::cluster_key());
    bool is_last = false;
    co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
      is_last |= cluster && may_have_last_records(disk, node, left, cluster->record.copies());
    });
    if (is_last)
      co_await meta.env.sleep(kRestPerReading * UsualTime(1s).after(meta.env.now() - began));
    if (is_last || has_owned_up) co_return is_last;
    co_await own_up(meta, groups, node, marks.at(node));
  }
}

// Its registration will be refused.
Task<bool> is_name_taken(const Surroundings& surroundings, const DriveOptions& parts,
                         const pb::Node& former) {
  const std::string& address =
      parts.log_address.empty() ? surroundings.options.address : parts.log_address;
  co_return host_of(address) != host_of(former.log_address()) ||
      co_await surroundings.uplink.is_running(former.boot());
}

Task<std::string> claim_of_former_pool(const Surroundings& surroundings, const pb::Node& self,
                                       const DriveOptions& parts, NodeId log_owner) {
  cluster::Uplink& uplink = surroundings.uplink;
  meta::Reader reader(uplink.meta(), meta::Urgency::kUrgent);
  const auto listed = co_await reader.get(meta::nodes() / self.name());
  if (!listed || listed->record.may_format_log()) co_return "";
  const pb::Node& former = listed->record;
  if (log_owner != 0 && log_owner != former.id()) co_return "";
  if (log_owner == 0 && co_await is_name_taken(surroundings, parts, former)) co_return "";
  if (former.drive() != self.drive() && co_await is_still_in_place(surroundings, former)) {
    co_return fmt::format("which is still at {}: correct the path", former.drive());
  }
  const Result<bool> is_needed = co_await attempt(uplink.needs_former_pool(former.id(), false));
  const bool is_manager_old = !is_needed && is_needed.error().reason() == Error::Reason::kNotServed;
  if ((!is_manager_old && unwrap(is_needed)) ||
      (log_owner == 0 && co_await is_last_keeper(uplink.meta(), former))) {
    co_return "which may have the last copy of some data: mount that or put it back";
  }
  co_return "";
}

Task<bool> has_blank_pool(Env& env, const DriveOptions& parts) {
  const std::unique_ptr<File> pool =
      co_await env.open(parts.pool_path, round_down(parts.pool_bytes, kBlockBytes));
  co_return co_await poolstore::is_blank_pool(*pool);
}

// Zero if it is blank. What is no log is refused, without waiting for a manager.
Task<NodeId> owner_of_log(Env& env, const DriveOptions& parts) {
  using logstore::Device;
  const NodeId owner = co_await Device::owner(env, parts.log_path, parts.log_bytes);
  if (owner == 0 && !co_await Device::is_blank(env, parts.log_path, parts.log_bytes)) {
    co_await Device::open(env, parts.log_path, parts.log_bytes, owner);
  }
  co_return owner;
}

}  // namespace

Task<std::string> obstacle_to_blank_pool(const Surroundings& surroundings, pb::Node self,
                                         DriveOptions parts) {
  Env& env = surroundings.env;
  for (; co_await has_blank_pool(env, parts); co_await env.sleep(kBetweenQuestions)) {
    const NodeId log_owner = co_await owner_of_log(env, parts);
    const Result<std::string> claim =
        co_await attempt(claim_of_former_pool(surroundings, self, parts, log_owner));
    if (!claim && claim.error().code() == Code::kDenied) throw Error(claim.error());
    if (!claim) continue;
    const std::string blank =
        fmt::format("its pool {} is blank, and may not replace the former one", self.drive());
    if (!claim->empty()) {
      co_return fmt::format("{}, {}, or give it up with `millpond node replace {}`", blank, *claim,
                            self.name());
    }
    if (log_owner == 0) break;
    const Result<std::string> lack = co_await attempt(
        lack_of_partners(surroundings.network, surroundings.uplink.meta(), parts, log_owner));
    if (!lack || lack->empty()) break;
    co_return fmt::format("{}, since {}", blank, *lack);
  }
  co_return "";
}

void require_own_pool(const cluster::Directory& directory, NodeId owner, const std::string& name) {
  if (const pb::NodeView* listed = directory.node(owner);
      listed != nullptr && listed->node().name() != name) {
    throw Error(Code::kExists, "this pool belongs to the node {}: start it under that name",
                listed->node().name());
  }
}

Task<> refuse_pool_of_another(const Surroundings& surroundings, DriveOptions parts) {
  const cluster::Directory& directory = surroundings.uplink.directory();
  if (directory.view().nodes().empty()) co_return;
  const Result<NodeId> owner =
      co_await attempt(owner_of_pool_at(surroundings.env, parts.pool_path));
  require_own_pool(directory, owner.value_or(0), parts.name);
}

Task<> outlast_former_pool(cluster::Uplink& uplink, NodeId node) {
  Env& env = uplink.meta().env;
  // The pool may be an old one that looks whole, as may its partners. Only the maps can tell.
  while (!co_await attempt(meta::suspect_loss(uplink.meta()))) co_await env.sleep(kUnneededFor);
  for (Duration unneeded{}; unneeded < kUnneededFor;) {
    const bool is_needed = (co_await attempt(uplink.needs_former_pool(node, true))).value_or(true);
    unneeded = is_needed ? 0ns : unneeded + kBetweenQuestions;
    co_await env.sleep(is_needed ? kUnneededFor : kBetweenQuestions);
  }
}

}  // namespace millpond::node
