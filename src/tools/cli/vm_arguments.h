// An attached disk, as QEMU and libvirt want to be told of it. Both are set to wait for a host that
// restarts, where by default they would fail the guest's requests at once.
#pragma once

#include <string>

namespace millpond::cli {

struct Attachment {
  std::string name;  // of the export
  std::string socket;
};

// `index` tells a VM's disks apart, from zero.
std::string qemu_arguments(const Attachment& disk, size_t index);
// Unless this machine's libvirt can have QEMU wait, the VM pauses, for `libvirt resume` to find.
std::string libvirt_xml(const Attachment& disk, size_t index);

}  // namespace millpond::cli
