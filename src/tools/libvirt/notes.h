// What one run of the hook leaves for a later one, on this machine and until it reboots.
// Private to src/tools/libvirt.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "runtime/os/descriptor.h"

namespace millpond::libvirt {

// One VM's note of one kind. It lapses after ten minutes.
class Note {
 public:
  Note(const std::string& kind, const std::string& vm);

  void leave(const std::string& text) const;
  // Removes it.
  std::optional<std::string> take() const;

 private:
  std::filesystem::path path_;
};

// The service holds this for as long as it runs. A second one waits here.
[[nodiscard]] os::Descriptor take_service_lock();
bool is_service_running();

}  // namespace millpond::libvirt
