// The saves that libvirt is reading or writing. A hook is given the XML of `virsh restore --xml` in
// place of the one that was saved with the memory, and is never told the file. Private to
// src/tools/libvirt.
#pragma once

#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

struct Save {
  Domain domain;
  uint64_t memory = 0;  // as in pb::Process. No edit of the XML changes it
  int64_t written = 0;  // last, in Unix milliseconds
};

// All of that VM's that the libvirt which runs this hook has open, itself or through a helper.
// Throws kExists if there is none.
std::vector<Save> read_open_saves(const std::string& uuid);

// For the service: notes the files that the libvirtd `daemon` writes, until the VM's save is over.
void follow_save(const Status& vm, int daemon);
// For the hook, as that save stops the VM: adds to `stamp` what tells the save from any other. It
// gets no checksum if the service missed the file, or root cannot find it.
void describe_save(const Status& vm, pb::Process& stamp);

}  // namespace millpond::libvirt
