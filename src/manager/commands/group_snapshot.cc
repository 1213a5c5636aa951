// A snapshot of several disks at one instant.
//
// Their owners all stop committing, then all pause writes, then all resume and say where they were.
// The manager commits every cut in one transaction, so its death leaves all the snapshots or none.
// host/disk/shared_cut.h is the owners' side.
#include "manager/commands/group_snapshot.h"

#include "manager/commands/commands.h"
#include "manager/commands/orders.h"
#include "manager/commands/quotas.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

static_assert(4 * kMostDisksAtOnce < meta::kMaxOperations);
// One disk that cannot pause must not have the others paused again and again.
constexpr int kMostPauses = 4;
constexpr Duration kStepTimeout = 2s;
constexpr Duration kBetweenSignsOfLife = 400ms;

class GroupSnapshot {
 public:
  struct Member {
    std::string snapshot;
    uint64_t intent = 0;
    meta::Versioned<pb::Disk> disk;
    meta::Versioned<pb::Layer> top{};
    std::string locked_at{};  // a host, or empty
    Seq through = 0;
  };

  GroupSnapshot(Context& context, std::vector<Member> members)
      : context_(context), members_(std::move(members)) {}

  Task<bool> try_once() {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    for (Member& member : members_) {
      if (co_await has_taken(reader, member.intent, member.disk.record, member.snapshot)) {
        co_return true;
      }
    }
    for (Member& member : members_) {
      member.disk = co_await reread(reader, member.disk.record);
      const pb::Disk& disk = member.disk.record;
      if (!disk.owner().empty() && co_await rescue(context_, disk)) co_return false;
    }
    attempt_ = meta::new_id(context_.env());
    const Result<bool> taken = co_await attempt(take());
    co_await run_on_locked([this](Member& member) { return release(member); });
    co_return unwrap(taken);
  }

 private:
  Task<bool> take() {
    context_.require_room();
    // A clone opens only once its parent is destaged, which a lock on the parent would hold up.
    co_await wait_until_open();
    TaskGroup signs_of_life(context_.env());
    // One at a time and in order, so that two commands cannot each hold what the other wants.
    for (Member& member : members_) {
      member.locked_at = member.disk.record.owner();
      if (member.locked_at.empty()) continue;
      signs_of_life.spawn(keep_locked(member));
      co_await step(member, pb::CutOrder::LOCK);
    }
    // Before the pause: the commit then proves that disks with no owner had none throughout.
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    for (Member& member : members_) {
      member.disk = co_await reread(reader, member.disk.record);
      if (member.disk.record.owner() != member.locked_at) co_return false;
      co_await check_snapshot_quota(reader, member.disk.record);
      member.top = co_await read_layer(reader, member.disk.record.layer());
    }
    if (++pauses_ > kMostPauses) {
      throw Error(Code::kBusy,
                  "no snapshot was taken, because the disks' writes could not be paused together; "
                  "see `millpond status`, and try again");
    }
    for (const pb::CutOrder::Step next : {pb::CutOrder::PAUSE, pb::CutOrder::RESUME}) {
      co_await run_on_locked([this, next](Member& member) { return step(member, next); });
    }
    check_cut_in_time(context_);
    co_return co_await commit();
  }

  // An owner that hears nothing takes this manager for dead. A copy's answers change nothing.
  Task<> keep_locked(Member copy) {
    for (;;) {
      co_await context_.env().sleep(kBetweenSignsOfLife);
      co_await attempt(step(copy, pb::CutOrder::OPEN));
    }
  }

  Task<> wait_until_open() {
    std::vector<Task<>> tasks;
    for (Member& member : members_) {
      if (!member.disk.record.owner().empty()) tasks.push_back(step(member, pb::CutOrder::OPEN));
    }
    return run_all(context_.env(), std::move(tasks));
  }

  Task<bool> commit() {
    meta::Transaction transaction(context_.meta, meta::Urgency::kUrgent);
    for (const Member& member : members_) {
      pb::Disk disk = member.disk.record;
      const pb::Layer& top = member.top.record;
      transaction.expect(meta::disks() / disk.id(), member.disk.revision);
      if (member.locked_at.empty()) {
        finish_layer(transaction, member.top);
      } else {
        pb::Cut& cut = *disk.add_cuts();
        cut.set_layer(top.id());
        cut.set_through(member.through);
        transaction.expect(meta::layers() / top.id(), member.top.revision);
      }
      meta::add_snapshot(context_.env(), transaction, disk, top, member.snapshot,
                         meta::new_id(context_.env()), member.intent);
      transaction.put(meta::disks() / disk.id(), disk);
    }
    const bool applied = (co_await transaction.commit()).has_value();
    if (!applied) probe("manager.group_snapshot_overtaken");
    co_return applied;
  }

  Task<> run_on_locked(const std::function<Task<>(Member&)>& work) {
    std::vector<Task<>> tasks;
    for (Member& member : members_) {
      if (!member.locked_at.empty()) tasks.push_back(work(member));
    }
    return run_all(context_.env(), std::move(tasks));
  }

  Task<> step(Member& member, pb::CutOrder::Step step) {
    pb::CutOrder order;
    order.set_disk(member.disk.record.id());
    order.set_attempt(attempt_);
    order.set_step(step);
    order.set_term(member.disk.record.term());
    const std::string host =
        step == pb::CutOrder::OPEN ? member.disk.record.owner() : member.locked_at;
    member.through = (co_await with_timeout(context_.env(), kStepTimeout,
                                            context_.hosts.ask(host, control::kCut, order)))
                         .through();
  }

  // An owner that misses this stops waiting by itself.
  Task<> release(Member& member) {
    co_await attempt(step(member, pb::CutOrder::END));
    member.locked_at.clear();
  }

  Context& context_;
  std::vector<Member> members_;  // by disk id
  uint64_t attempt_ = 0;
  int pauses_ = 0;
};

}  // namespace

Task<> snapshot_together(Context& context, std::vector<SnapshotWanted> wanted) {
  std::ranges::sort(wanted, {}, [](const SnapshotWanted& each) { return each.disk.id(); });
  std::vector<GroupSnapshot::Member> members;
  members.reserve(wanted.size());
  for (auto& [disk, name, intent] : wanted) members.push_back({name, intent, {std::move(disk)}});
  GroupSnapshot group(context, std::move(members));
  co_await converge(context, [&] { return group.try_once(); });
}

Task<pb::AdminDone> create_snapshots(Context& context, pb::GroupSnapshotRequest request) {
  if (request.names().empty() || request.names_size() > kMostDisksAtOnce) {
    throw Error(Code::kInvalid, "one command takes snapshots of 1 to {} disks", kMostDisksAtOnce);
  }
  std::set<DiskId> named;
  std::vector<SnapshotWanted> wanted;
  for (const std::string& name : request.names()) {
    const meta::Path path = parse_snapshot_path(name);
    pb::Disk disk = co_await resolve(context, request.intent(), path.disk);
    if (!named.insert(disk.id()).second) {
      throw Error(Code::kInvalid, "disk {} is named twice", path.disk);
    }
    wanted.push_back({std::move(disk), path.snapshot, request.intent().id()});
  }
  co_await snapshot_together(context, std::move(wanted));
  co_return {};
}

}  // namespace millpond::manager
