// The saves that libvirt is reading. A hook is given the XML of `virsh restore --xml` in place of
// the one that was saved with the memory, and is not told the file. Private to src/tools/libvirt.
#pragma once

#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

// Of all of that VM's that the libvirt which runs this hook has open, itself or through a helper.
// Throws kExists if there is none, but a file that cannot be read.
std::vector<Domain> read_open_saves(const std::string& uuid);

}  // namespace millpond::libvirt
