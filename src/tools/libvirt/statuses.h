// How the service learns of the statuses that libvirt saves. libvirt's own events come later, and
// tell nothing of a memory image. Private to src/tools/libvirt.
#pragma once

#include <functional>
#include <set>

#include "runtime/os/descriptor.h"
#include "tools/libvirt/domain.h"

namespace millpond::libvirt {

class Statuses {
 public:
  // `after_gap`: earlier statuses of that VM may have been missed.
  using Reader = std::function<void(const Status&, bool after_gap)>;

  // A new file in `also` ends a wait too.
  explicit Statuses(const std::filesystem::path& also);

  // Waits for at most a second, and gives the names of the VMs whose status has been replaced.
  std::set<std::string> await_changes();
  // Passes on every status since the last call, though it has been replaced, and however late that
  // was. Two that were saved within moments may come in either order. At first, and if the kernel
  // has dropped some, it then calls `forget`, and passes on each VM's present one.
  void read_history(const Reader& reader, const std::function<void()>& forget);

 private:
  os::Descriptor changes_;  // of inotify
  os::Descriptor history_;  // of fanotify, whose events keep their files
  int watch_ = -1;
  bool has_gap_ = true;
};

}  // namespace millpond::libvirt
