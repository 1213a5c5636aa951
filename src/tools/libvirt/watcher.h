// The service's work for each VM that has a Millpond disk. It tells the host when a migration has
// arrived, and stamps the VM with its process, by which a save of it is later checked.
//
// It keeps nothing of its own: both follow from libvirt's files, so a restart loses neither.
#pragma once

#include "tools/config/config.h"

namespace millpond::libvirt {

// For ever. It also does the work of resumer.h.
[[noreturn]] void watch_vms(const config::Config& config);

}  // namespace millpond::libvirt
