// The service's work for each VM that has a Millpond disk. It stamps the VM with its process, and
// anew after each copy of its memory, so that it can vouch for a save. It tells the host when a
// migration has arrived, when its source has stopped, and when that goes on after all.
//
// All follows from libvirt's files. A restart costs only a save that is under way its save token.
#pragma once

#include "tools/config/config.h"

namespace millpond::libvirt {

// For ever. It also does the work of resumer.h and freezer.h.
[[noreturn]] void watch_vms(const config::Config& config);

}  // namespace millpond::libvirt
