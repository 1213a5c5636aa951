// The people around a cluster. They give it commands at random, two at a time, and keep starting
// virtual machines on its disks: mostly one after another, but also on other hosts and twice over.
#pragma once

#include <set>
#include <vector>

#include "sim/cluster/guest.h"
#include "sim/cluster/libvirt.h"

namespace millpond::sim {

class Operator {
 public:
  explicit Operator(Stage& stage) : stage_(stage), random_(stage.random) {}

  // Until the stage is calm, and all that was started has finished.
  Task<> run();

  // Those that surely exist, by their index in the history.
  const std::set<size_t>& disks() const { return disks_; }
  const std::set<size_t>& snapshots() const { return snapshots_; }

  // What a client is to open, if the command took effect. With no `kind` it is for libvirt.
  using Kind = History::Attachment::Kind;
  Task<std::optional<Target>> attach(size_t disk, size_t host, bool force,
                                     std::optional<Kind> kind = Kind::kVm);
  Task<std::optional<Target>> attach_snapshot(size_t snapshot, size_t host);

 private:
  // kRefusedLate: after a step that may have had an effect.
  enum class Fate : uint8_t { kDone, kRefused, kRefusedLate, kUnknown };
  using Command = Task<> (Operator::*)();

  // Fails the run if the command ends with an error that is not among `refusals`, and does not
  // leave its fate unknown. Where space may run out, it may also lack that for the reason `lack`.
  template <class Request, class Reply>
  Task<Fate> command(rpc::Method<Request, Reply> method, Request request,
                     std::vector<Code> refusals, std::string_view lack = "",
                     Reply* reply = nullptr);
  // For one that may end the disk's attachments. It begins at `time`, which is given its end.
  template <class Request, class Reply>
  Task<Fate> command_on(size_t disk, Interval& time, rpc::Method<Request, Reply> method,
                        Request request, std::vector<Code> refusals, std::string_view lack = "",
                        Reply* reply = nullptr);

  Task<> give_commands(std::vector<Command> enabled);
  Task<> create();
  Task<> clone();
  Task<> snapshot();
  Task<std::optional<size_t>> take_snapshot(size_t disk);
  Task<> snapshot_group();
  void add_snapshot(size_t index);
  Task<> roll_back();
  Task<> roll_back_to(size_t snapshot);
  Task<> reset();
  Task<> flatten();
  Task<> resize();
  Task<> set_limits();
  Task<> detach();
  Task<> move();
  Task<> move_disk(size_t disk);
  // Names a destination and starts a machine there, whether or not the source is going to stop.
  Task<> migrate();
  Task<std::optional<Target>> allow_migration(size_t disk, std::optional<size_t> host);
  // Starts machines again elsewhere when a host seems dead, as a hasty hypervisor would.
  Task<> restart_stranded();
  Task<> remove_disk();
  Task<> remove_snapshot();
  Task<> read_snapshot();
  Task<> check();

  bool room_for_disk() const { return disks_.size() < stage_.plan.max_disks; }
  void adopt(size_t disk, uint64_t size);
  void record_restore(History::Restore restore, Fate fate);
  Task<> keep_in_use(size_t disk);
  // Starts a client of any kind in `group`. It may do without an attach, unless that is forced.
  Task<> start_client(TaskGroup& group, size_t disk, size_t host, bool force);
  // Keeps a saved machine's disk in a snapshot, lets another run, and goes back to the first.
  Task<> return_to_save(size_t disk);
  // Adds the attachment to the history, unless it is there or the name is plain.
  Target note_name(History::Attachment printed, std::optional<size_t> snapshot = std::nullopt);
  // Has the disk's virtual machine shut down and stay away for a moment, or else does not.
  Task<> maybe_vacate(size_t disk);
  size_t any_host() { return random_.below(stage_.plan.hosts); }

  struct DiskUse {
    uint64_t size = 0;  // that the disk has at most
    Time vacant_until;
    std::unique_ptr<TaskGroup> machines;
  };

  Stage& stage_;
  Random& random_;
  std::set<size_t> disks_;
  std::set<size_t> snapshots_;
  std::set<size_t> forced_snapshots_;  // whose removal by force has been asked for
  std::map<size_t, uint64_t> snapshot_sizes_;
  Libvirt libvirt_{stage_};
  std::map<size_t, DiskUse> disk_uses_;
  TaskGroup tasks_{stage_.env};
};

}  // namespace millpond::sim
