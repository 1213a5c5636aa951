// One VM's Millpond disks, and the orders about them to this machine's host. The calls block.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/control/host.pb.h"
#include "runtime/rpc/network.h"
#include "tools/config/config.h"
#include "tools/libvirt/save_tokens.h"

namespace millpond::libvirt {

// Whose memory a VM starts with.
struct Memory {
  bool boots = false;
  bool migrating = false;
  // None if it boots, or is not to be checked. Empty if the memory has no stamp.
  std::optional<Stamp> resumes{};
};

struct Attached {
  std::string in_use;   // "disk a is in use on b", if one stays another's until it is confirmed
  std::string unreset;  // a disk that would have been reset, had the VM been known to boot
  Snapshots snapshots;
};

// Throws kExists unless they are those that the VM of `stamp` was given.
void check_snapshots(const Snapshots& snapshots, const Stamp& stamp);

class VmDisks {
 public:
  // A snapshot's printed name needs no order, since it opens nothing else.
  VmDisks(const config::Config& config, const Domain& domain);

  bool empty() const { return disks_.empty() && remote_.empty(); }
  bool are_all_snapshots() const;
  const Drives& drives() const { return drives_; }
  const std::string& host() const { return host_; }
  // Says how memory that had the drives `before` would find other contents in one, if it would.
  // Each disk can tell only whether the VM had it at all. The second throws that, as kExists.
  std::string find_moved_drive(const Drives& before) const;
  void check_drives(const Drives& before) const;
  // For a migration, whose XML and stamp may both be from before a change of medium. Throws kExists
  // if the source's host sees the VM read another snapshot in place of one of these, or cannot show
  // that it has these media.
  void check_source_reads_the_same() const;
  uint32_t checksum_of_media() const;  // zero if it has none
  // Throws kInvalid if a restart of the host would fail a drive's requests.
  void check_outlasts_restart() const;

  // These seven wait a little for a host that is restarting. The first throws as control::kAttachVm
  // does, also for a snapshot that has been replaced, or a disk that cannot be checked.
  Attached attach(const Memory& memory) const;
  // `is_plugged`: the VM has a drive for it already, and so knows its contents.
  void attach_to_running(const pb::Process& process, bool is_plugged) const;
  void confirm(const pb::Process& process) const;
  // Calls off the migrations that it has not followed. Throws kStale if it begins another.
  void keep(const pb::Process& process) const;
  void note_drives(const Stamp& fresh) const;
  void vouch(const SaveToken& save_token) const;
  void unplug(const pb::Process& process) const;
  // As keep, for a VM that has stopped. False if its host is away.
  bool keep_stopped(const pb::Process& process) const;
  // For a VM that has migrated away. If its host is down, this ends its attachments itself.
  void leave(const pb::Process& process) const;
  // For a VM that has stopped with no save. If a host misses this, the next boot tells it.
  void end(const pb::Process& process) const;
  // A host that misses this sees the process exit.
  void release() const;

 private:
  struct Disk {
    const host::Options* host;
    pb::VmOrder order;
    bool is_remote =
        false;  // by TCP or through a proxy, so `host` may not be the one that serves it
  };

  // Empty if there is no answer.
  pb::Whereabouts ask(const pb::ClientsQuery& query) const;
  // For all the disks at once. Each is tried, and then the first failure is thrown.
  void for_each(const std::function<Task<>(rpc::Network&, Disk)>& order) const;

  const config::Config& config_;
  std::string vm_;
  std::optional<Stamp> stamp_;
  std::shared_ptr<host::Options> elsewhere_;  // with no address, if this machine has no host
  std::vector<Disk> disks_;
  Drives drives_;
  std::string host_;
  const host::Options* near_host_;  // that passes questions on
  std::string remote_;              // the name of such a disk
  Drives media_;
  std::optional<NbdDisk> impatient_;
};

bool runs_here(const host::Options& host);

// Lets a host of this machine open any disk or snapshot until it restarts, as each order does. This
// has no effect unless the machine has the cluster's key. False if the host has not answered.
bool give_every_disk(const config::Config& config, const host::Options& host);

}  // namespace millpond::libvirt
