// An attached disk, as QEMU and libvirt want to be told of it. Both are set to wait for a host that
// restarts, where by default they would fail the guest's requests at once.
#pragma once

#include <cstdint>
#include <string>

namespace millpond::cli {

struct Attachment {
  std::string name;  // of the export
  std::string socket;
  // Its guest is told of 4 KiB blocks, and of the serial if there is one. A guest that has known
  // the disk without must not be, so only its operator can choose this.
  bool is_tuned = false;
  std::string serial{};
};

// Every write is durable already, so a new device has no write cache, and its guest sends no
// flushes. A migration's source may have been started with one, and its destination must offer all
// that the guest has accepted.
enum class Start : uint8_t { kNew, kIncoming };

// Whether this machine has a libvirt that knows <reconnect>.
bool libvirt_can_wait();

// `index` tells a VM's disks apart, from zero.
std::string qemu_arguments(const Attachment& disk, size_t index, Start start);
// Unless this machine's libvirt can have QEMU wait, the VM pauses, for `libvirt resume` to find.
std::string libvirt_xml(const Attachment& disk, size_t index);

}  // namespace millpond::cli
