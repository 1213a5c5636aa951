// What one run of the hook leaves for a later one, or for the service, on this machine and until it
// reboots. Private to src/tools/libvirt.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "runtime/base/units.h"
#include "runtime/os/descriptor.h"
#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

// One VM's note of one kind.
class Note {
 public:
  Note(const std::string& kind, const std::string& vm, Duration life = Duration::max());

  void leave(const std::string& text) const;
  std::optional<std::string> read() const;
  // Reads and removes it.
  std::optional<std::string> take() const;
  // Whether both exist, and `file` has been written since this was left.
  bool predates(const std::filesystem::path& file) const;

 private:
  std::filesystem::path path_;
  Duration life_;
};

// The snapshots that a VM was given by their plain names as it started.
void note_snapshots(const std::string& vm, const Snapshots& snapshots);
Snapshots noted_snapshots(const std::string& vm);
void forget_snapshots(const std::string& vm);

// Leaves it in a file that the host may read.
void show_number(const std::string& file, uint32_t number);

// The service holds this for as long as it runs. A second one waits here.
[[nodiscard]] os::Descriptor take_service_lock();
bool is_service_running();

}  // namespace millpond::libvirt
