#include "tools/libvirt/domain.h"

#include <filesystem>
#include <pugixml.hpp>

#include "runtime/base/error.h"

namespace millpond::libvirt {

bool NbdDisk::is_served_at(const std::string& path) const {
  std::error_code unreadable;
  const auto real = std::filesystem::weakly_canonical(socket, unreadable);
  return !real.empty() && real == std::filesystem::weakly_canonical(path, unreadable);
}

std::vector<NbdDisk> nbd_disks(const std::string& domain) {
  pugi::xml_document document;
  if (const auto parsed = document.load_string(domain.c_str()); !parsed) {
    throw Error(Code::kInvalid, "that is not libvirt's XML for a VM: {}", parsed.description());
  }
  std::vector<NbdDisk> disks;
  for (const pugi::xml_node disk : document.child("domain").child("devices").children("disk")) {
    for (auto layer = disk; !layer.empty(); layer = layer.child("backingStore")) {
      const pugi::xml_node source = layer.find_child_by_attribute("source", "protocol", "nbd");
      const pugi::xml_node host = source.find_child_by_attribute("host", "transport", "unix");
      if (host.empty()) continue;
      disks.push_back({.target = disk.child("target").attribute("dev").value(),
                       .name = source.attribute("name").value(),
                       .socket = host.attribute("socket").value()});
    }
  }
  return disks;
}

}  // namespace millpond::libvirt
