// Resumes the VMs that libvirt has paused because their host was away.
//
// Before 9.2, libvirt cannot tell QEMU to wait for an NBD server. It can have QEMU pause the VM at
// a failed request, and send the request again when the VM is resumed.
#pragma once

#include <string>
#include <vector>

namespace millpond::libvirt {

// Watches the libvirt that `virsh` reaches by default, through its restarts, for ever. A VM is left
// paused if a user paused it, or a disk that failed has no space, or has neither a token nor one of
// `sockets`.
[[noreturn]] void resume_vms(const std::vector<std::string>& sockets);

}  // namespace millpond::libvirt
