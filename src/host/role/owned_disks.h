// The disks that one loop of this host owns, and how it gets and gives them up.
#pragma once

#include <map>
#include <set>

#include "host/role/handover.h"
#include "host/role/owned_disk.h"
#include "host/role/places.h"
#include "protocol/cluster/uplink.h"
#include "protocol/control/host.pb.h"
#include "protocol/meta/attachments.h"

namespace millpond::host {

// A client that has just hung up may not have been noticed yet.
inline constexpr Duration kClientGrace = 500ms;

// The disk has changed hands, or its record has changed, so the work must begin again.
inline bool is_lost_race(const Error& error) {
  const Code code = error.code();
  return code == Code::kFenced || code == Code::kStale || code == Code::kUndecided;
}

// Runs the task that `begin` gives, and another for as long as they lose races.
template <class Begin>
std::invoke_result_t<Begin> despite_lost_races(Begin begin) {
  for (;;) {
    auto done = co_await attempt(begin());
    if (done || !is_lost_race(done.error())) co_return unwrap(std::move(done));
  }
}

class OwnedDisks {
 public:
  using Edit = std::function<void(pb::Disk&)>;

  // What a client adds to the order that fetches its disk.
  struct Wish {
    // Once it is set, no owner is asked to give way to the order's migration, which would cut its
    // VM off for nobody.
    Promise<> unwanted;
    // Joins the commit that claims the disk, if there is one and it does not throw.
    Edit edit;
    enum Aim : uint8_t {
      kOther,
      kAttach,  // the takeover pauses, if its claim has left `edit` nothing to do
      kOpen,    // `edit` also joins the last commit of a takeover that pauses
    } aim;
  };

  OwnedDisks(rpc::Network& network, cluster::Uplink& uplink, disk::Context& context, Here here)
      : network_(network), uplink_(uplink), context_(context), here_(here), tasks_(context.env) {}

  // Whoever calls anything here about a disk must have one. Throws Elsewhere.
  Places::Ref ref(DiskId disk) const { return here_.ref(disk); }

  size_t size() const { return held_.size(); }
  void add_figures(pb::Figures& figures) const;
  const disk::TakeoverTimes& takeover_times() const { return takeover_times_; }
  // Null unless the disk is serving here.
  std::shared_ptr<OwnedDisk> find(DiskId disk) const;
  std::shared_ptr<OwnedDisk> find(const std::string& name) const;

  // Null unless its takeover waits for a client.
  std::shared_ptr<OwnedDisk> find_paused(const std::string& name) const;
  // When an attachment was last made or opened on this loop. Until a platform has attached all its
  // disks, or started all their VMs, that is never long ago, however slow the machines are.
  Time attended_at = Time::min();

  // The number of a disk's last record, unless its log is elsewhere or still to be recovered.
  std::optional<Seq> last_record(const pb::Disk& disk) const;

  // Gives the disk, serving or, to Wish::kAttach, paused. The work goes on if the caller is
  // cancelled.
  Task<std::shared_ptr<OwnedDisk>> attach(pb::AttachOrder order, Wish wish = {});
  // As attach, for the destination of `migration`, which it finishes.
  Task<std::shared_ptr<OwnedDisk>> take_by_migration(DiskId disk, uint64_t migration,
                                                     Promise<> unwanted = {});
  // As attach, but throws kStale unless the metadata names this host as the owner.
  Task<std::shared_ptr<OwnedDisk>> require_owned(DiskId disk);
  // One that has come from another loop, and is open.
  std::shared_ptr<OwnedDisk> adopt(std::unique_ptr<disk::Disk> disk);
  // Commits an edit, for which a client's first write waits.
  using Update = std::function<Task<>(std::shared_ptr<OwnedDisk>, Edit, meta::Era)>;
  Task<> detach(pb::DetachOrder order, Update update);
  // As require_owned, but throws kBusy unless the disk admits the destination of `migration`.
  Task<std::shared_ptr<OwnedDisk>> visited(DiskId disk, uint64_t migration);

  // These three are for vm_moves.h. The first waits for a migration's source to stop, if its disk
  // is here. The second gives last_record. Writes go on once their disk has read its record again.
  Task<> await_source(DiskId disk, uint64_t migration);
  meta::LastRecord suspend_writes(const pb::Disk& disk, uint64_t ticket);
  void resume_writes(uint64_t ticket);

  // Takes back the disks of this host's earlier runs. It goes on looking, since a claim that one of
  // them sent may be applied at any later time.
  // One loop does so, and has `on_its_loop` call the second for each disk.
  using Reclaim = std::function<Task<>(meta::Versioned<pb::DiskRef>)>;
  Task<> keep_reclaiming(Reclaim on_its_loop);
  Task<> reclaim(meta::Versioned<pb::DiskRef> listed);

  // Commits a change to any disk's attachments or migration, and gives the record if there is one.
  // If there is nothing to change, only `surely` makes sure that no earlier commit is still to
  // come.
  Task<std::optional<pb::Disk>> edit(DiskId disk, Edit change, bool surely = false);

  // From now on it detaches each disk that has had no client for `time`. One that stayed would wait
  // for a dead node's log after a power cut.
  void detach_unused(Duration time) { tasks_.spawn(keep_detaching_unused(time)); }
  // For a host that stops: see Disk::end_epochs.
  Task<> end_epochs();

  // Runs a call on a disk to its end, even if the caller is cancelled.
  Task<> see_through(std::shared_ptr<OwnedDisk> owned, Task<> call);
  std::vector<pb::DiskIo> take_io() { return tenancies_.take_io(); }

 private:
  Task<> ask_absent_source(DiskId disk, uint64_t migration);
  Task<> await_handover(std::shared_ptr<OwnedDisk> owned, uint64_t migration);
  Task<> commit_giving_way(std::shared_ptr<OwnedDisk> owned, const pb::DetachOrder& order);
  Task<> give_way(std::shared_ptr<OwnedDisk> owned, pb::DetachOrder order);
  Task<> leave_for_destination(std::shared_ptr<OwnedDisk> owned);
  Task<> resume_once_current(std::shared_ptr<OwnedDisk> owned);
  Task<> close_connections(std::shared_ptr<OwnedDisk> owned, const pb::DetachOrder& order,
                           const Update& update);
  Task<> keep_detaching_unused(Duration time);
  Task<> detach_if_settled(std::shared_ptr<OwnedDisk> owned);
  Task<bool> abandon_unopened(const pb::DetachOrder& order);
  void abandon(disk::Disk& disk);
  Task<> follow_abandoned(pb::Disk before);
  void spawn_for(DiskId disk, Task<> work);
  Task<> open(OwnedDisk& owned, pb::AttachOrder order, Wish wish);
  Task<Edit> await_client(OwnedDisk& owned, Edit attach, uint32_t names,
                          disk::TakeoverTimes::Stopwatch& stopwatch);
  Task<> keep(std::shared_ptr<OwnedDisk> owned, DiskId disk, std::optional<Task<>> opening);
  Task<disk::Claim> acquire(pb::AttachOrder order, Wish wish);
  Task<std::optional<disk::Claim>> try_to_acquire(const pb::AttachOrder& order, Asking& asking,
                                                  const Edit& edit);
  Task<> reclaim_after_silences();
  Task<> outlast_loss(DiskId disk);
  Task<> outlast_stuck_image(pb::Disk record);
  Task<> reclaim();
  Task<> take_back(DiskId disk, SessionId from);

  rpc::Network& network_;
  cluster::Uplink& uplink_;
  disk::Context& context_;
  const Here here_;
  Reclaim reclaim_on_its_loop_;
  disk::TakeoverTimes takeover_times_;
  Tenancies tenancies_{context_.meta, context_.directory};
  std::map<DiskId, std::shared_ptr<OwnedDisk>> held_;
  std::map<uint64_t, std::vector<std::shared_ptr<OwnedDisk>>> suspended_;  // by ticket
  std::set<DiskId> down_;      // those that outlast_loss is at work on
  std::set<DiskId> unopened_;  // and outlast_stuck_image
  TaskGroup tasks_;
};

}  // namespace millpond::host
