// One VM's Millpond disks, and the orders about them to this machine's host. The calls block.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/control/host.pb.h"
#include "runtime/rpc/network.h"
#include "tools/config/config.h"
#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

// Whose memory a VM starts with.
struct Memory {
  bool migrating = false;
  std::optional<Stamp> resumes{};  // none if it boots, or is not to be checked
};

struct Attached {
  std::string in_use;  // "disk a is in use on b", if one stays another's until it is confirmed
  Snapshots snapshots;
};

class VmDisks {
 public:
  // Those that `domain` opens by their plain names. A printed name has an attachment of its own.
  VmDisks(const config::Config& config, const Domain& domain);

  bool empty() const { return disks_.empty(); }
  // Whether any is a disk, and no snapshot, that it may write.
  bool has_writable() const;

  // These four wait a little for a host that is restarting. The first throws as control::kAttachVm
  // does, also for a snapshot that has been replaced.
  Attached attach(const Memory& memory) const;
  void attach_to_running(const pb::Process& process) const;
  void confirm(const pb::Process& process) const;
  // Those before the serial of `process`.
  void void_stamps(const pb::Process& process) const;
  // For a VM that has stopped with no save. A host that is away is not waited for.
  void void_all_stamps(pb::Process process) const;
  // A host that misses this sees the process exit.
  void release() const;

 private:
  struct Disk {
    const host::Options* host;
    pb::VmOrder order;
  };

  void send_once(rpc::Method<pb::VmOrder, pb::Done> method, const pb::Process& resumes = {}) const;
  // For all the disks at once. Each is tried, and then the first failure is thrown.
  void for_each(const std::function<Task<>(rpc::Network&, Disk)>& order) const;

  const config::Config& config_;
  std::vector<Disk> disks_;
};

}  // namespace millpond::libvirt
