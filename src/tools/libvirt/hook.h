// What libvirt's hook does. It never calls libvirt, which is waiting for it.
//
// libvirt does not say at `start` whether a VM boots, is restored or migrates in. So `restore` and
// `migrate` leave a note. A note may be left over, as by an offline migration, so `started`, which
// can see the truth, refuses a VM whose disks were attached on a wrong belief. Until then it can
// write to no disk that is another's, or that does not fit its memory.
#pragma once

#include <string>

#include "tools/config/config.h"
#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

// `operation` is libvirt's: migrate, restore, start, started, stopped or release. Throws to
// refuse it.
void run_hook(const config::Config& config, const std::string& operation, const Domain& domain);

// The next start of `vm` on this machine, within ten minutes, takes its memory to fit its disks.
void allow_resume(const std::string& vm);

// Throws kInvalid, naming them, if a restart of the host would harm VMs that run on this machine.
void check_running_vms(const config::Config& config);

// Throws kNotFound unless `vm` runs on this machine.
Status require_running(const std::string& vm);
// For a disk that is about to be plugged into such a VM. Unless it is known to outlast a restart
// by its own XML, every drive that it could be copied into must.
void attach_to_running(const config::Config& config, const std::string& vm, const NbdDisk& disk);

}  // namespace millpond::libvirt
