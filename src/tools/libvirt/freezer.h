// The service's part of protocol/control/freezes.h.
//
// Before a VM is frozen it gets a mark in its live XML, which a migration or a save carries along.
// Any service that finds a mark which is not that of its own present freeze thaws the guest.
#pragma once

#include "tools/config/config.h"
#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

// Carries out that host's orders, for ever.
[[noreturn]] void freeze_guests(const config::Config& config, const host::Options& host);

// Thaws the guest and takes the mark off, unless this process has it frozen on purpose.
void thaw_if_left_frozen(const std::string& vm);
// For every VM that has the mark.
void thaw_guests();

}  // namespace millpond::libvirt
