// Commands for the libvirt that `virsh` reaches by default. Private to src/tools/libvirt.
#pragma once

#include <initializer_list>
#include <stop_token>
#include <string>

#include "runtime/process/spawn.h"

namespace millpond::libvirt {

// In English, since what it prints is read.
process::Command virsh(std::initializer_list<std::string> words);

// What that prints. Throws kIo if it fails, and kUnavailable if it hangs.
std::string ask(std::initializer_list<std::string> words);
// For as long as libvirt takes. Its worker would stay at the command even if virsh were killed.
void ask_patiently(std::initializer_list<std::string> words, const std::stop_token& stop);

}  // namespace millpond::libvirt
