// What libvirt's description of a VM says of its disks.
#pragma once

#include <string>
#include <vector>

namespace millpond::libvirt {

// An export of an NBD server on a unix socket, which need not be a host's.
struct NbdDisk {
  std::string target;  // "vda"
  std::string name;
  std::string socket;

  bool is_served_at(const std::string& path) const;
};

// Those that are the backing of another disk too. Throws kInvalid unless `domain` is XML.
std::vector<NbdDisk> nbd_disks(const std::string& domain);

}  // namespace millpond::libvirt
